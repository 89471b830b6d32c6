package step

import (
	"context"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/internal/host/signalpacing"
)

// termination is the terminationTimeout after the newest signal to terminate, in which processes may be saving their work.
type termination struct {
	// expired is nil before the first signal.
	expired atomic.Pointer[<-chan struct{}]
}

func (t *termination) begin() {
	t.expired.Store(new(runClock.After(context.Background(), terminationTimeout)))
}

func (t *termination) isActive() bool {
	expired := t.expired.Load()
	if expired == nil {
		return false
	}
	select {
	case <-*expired:
		return false
	default:
		return true
	}
}

// watchTerminations lets each SIGTERM to the server begin a termination of its slot and of its current tasks.
func (s *server) watchTerminations() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM)
	s.flushRequests = make(chan chan struct{})
	begin := func() {
		s.termination.begin()
		for t := range s.tasks.Range {
			t.(*task).termination.begin()
		}
	}
	go func() {
		for {
			select {
			case <-signals:
				begin()
			case flushed := <-s.flushRequests:
				if len(signals) > 0 {
					<-signals
					begin()
				}
				close(flushed)
			}
		}
	}()
}

// flushTerminations follows the exit of a child, which can overtake the server's own copy of the SIGTERM that caused it.
func (s *server) flushTerminations() {
	for signalpacing.IsPending(os.Getpid(), syscall.SIGTERM) {
		time.Sleep(time.Millisecond)
	}
	barrier := make(chan os.Signal, 1)
	signal.Notify(barrier, syscall.SIGTERM)
	signal.Stop(barrier) // It returns once the runtime has passed on every signal that it has taken.
	flushed := make(chan struct{})
	s.flushRequests <- flushed
	<-flushed
}
