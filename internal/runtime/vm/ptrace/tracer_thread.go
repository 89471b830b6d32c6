package ptrace

import (
	"errors"
	"fmt"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/osthread"
)

const (
	// idleTimeout is how long a tracer without tracees keeps its thread.
	idleTimeout = time.Second
	// wakeSignal ends a tracer's wait4. It is repeated after wakeRetryDelay, because it can precede that call.
	wakeSignal     = unix.Signal(63)
	wakeRetryDelay = 200 * time.Microsecond
)

// requestQueue passes functions to the tracer's thread, which exists only while it has requests or tracees.
type requestQueue struct {
	// added has an element after a change of the queue, and closing is closed by Close.
	added, closing chan struct{}

	mu sync.Mutex
	// urgent requests also run while a request waits for a tracee.
	requests, urgent    []func()
	hasThread, isClosed bool
	// waitingTID is the tracer's thread while it is in wait4, which it has entered waitCount times.
	waitingTID int
	waitCount  uint64
}

// StartDisposableThread is osthread.StartDisposableThread.
func StartDisposableThread(function func()) { osthread.StartDisposableThread(function) }

// Do runs function on the tracer's thread and returns its result.
func (t *Tracer) Do(function func() error) error { return t.run(&t.queue.requests, function) }

// run appends function to list, and waits for its result.
func (t *Tracer) run(list *[]func(), function func() error) error {
	q, result, isStarted := &t.queue, make(chan error, 1), false
	q.mu.Lock()
	*list = append(*list, func() {
		q.mu.Lock()
		isStarted = !q.isClosed
		if q.mu.Unlock(); isStarted {
			result <- function()
		}
	})
	if !q.hasThread && !q.isClosed {
		q.hasThread = true
		StartDisposableThread(t.serveRequests)
	}
	q.wakeLocked()
	q.mu.Unlock()
	select {
	case err := <-result:
		return err
	case <-q.closing:
	}
	q.mu.Lock()
	mustWait := isStarted
	if q.mu.Unlock(); mustWait {
		return <-result
	}
	return ErrClosed
}

// Close makes the tracer's thread exit after the current call of Do, and does not wait for that.
// The kernel then kills each tracee that had stopped and was not resumed, and detaches the others.
func (t *Tracer) Close() {
	q := &t.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.isClosed {
		q.isClosed = true
		close(q.closing)
		q.wakeLocked()
	}
}

func (q *requestQueue) wakeLocked() {
	select {
	case q.added <- struct{}{}:
	default:
	}
	if q.waitingTID == 0 {
		return
	}
	_ = unix.Tgkill(unix.Getpid(), q.waitingTID, wakeSignal) // The thread cannot exit during its wait.
	waitCount := q.waitCount
	time.AfterFunc(wakeRetryDelay, func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		if q.waitCount == waitCount {
			q.wakeLocked()
		}
	})
}

// runNext runs the first function of list, if there is one.
func (q *requestQueue) runNext(list *[]func()) (hasRun bool) {
	q.mu.Lock()
	if len(*list) == 0 {
		q.mu.Unlock()
		return false
	}
	request := (*list)[0]
	(*list)[0], *list = nil, (*list)[1:]
	q.mu.Unlock()
	request()
	return true
}

func (q *requestQueue) runUrgentRequests() {
	for q.runNext(&q.urgent) {
		continue
	}
}

func (q *requestQueue) hasWorkLocked() bool { return len(q.requests)+len(q.urgent) > 0 || q.isClosed }

func (t *Tracer) serveRequests() {
	q := &t.queue
	makeWakeSignalInterrupt()
	setWakeSignalMask(unix.SIG_BLOCK)
	for {
		q.runUrgentRequests()
		q.runNext(&q.requests)
		select {
		case <-q.closing:
			return
		default:
		}
		t.continueStoppedThreads()
		if err := t.waitForEventOrRequest(true); err == nil {
			continue
		}
		clear(t.threads) // The only possible error is that no tracee is left.
		if !q.waitWhileIdle() {
			return
		}
	}
}

// waitWhileIdle returns false if the thread must exit.
func (q *requestQueue) waitWhileIdle() bool {
	select {
	case <-q.added:
		return true
	case <-time.After(idleTimeout):
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.hasThread = q.hasWorkLocked()
	return q.hasThread
}

// waitForEventOrRequest records at most one event. It also returns for an urgent request and, with isIdle, for any other.
func (t *Tracer) waitForEventOrRequest(isIdle bool) error {
	q := &t.queue
	setWakeSignalMask(unix.SIG_UNBLOCK) // It must interrupt no other call.
	defer setWakeSignalMask(unix.SIG_BLOCK)
	options := 0
	q.mu.Lock()
	if len(q.urgent) > 0 || isIdle && q.hasWorkLocked() {
		options = unix.WNOHANG
	} else {
		q.waitingTID = unix.Gettid()
	}
	q.mu.Unlock()
	_, err := t.receiveEvent(options)
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waitingTID, q.waitCount = 0, q.waitCount+1
	if errors.Is(err, unix.ECHILD) && isIdle && q.hasWorkLocked() {
		return nil
	}
	return err
}

// waitUntil records events until isDone. A tracee can wait for Intercept, so it serves that meanwhile.
func (t *Tracer) waitUntil(isDone func() bool) error {
	for t.queue.runUrgentRequests(); !isDone(); t.queue.runUrgentRequests() {
		if err := t.waitForEventOrRequest(false); err != nil {
			return err
		}
	}
	return nil
}

func setWakeSignalMask(how int) {
	var signals unix.Sigset_t
	signals.Val[0] = 1 << (wakeSignal - 1)
	_ = unix.PthreadSigmask(how, &signals, nil) // It cannot fail with these arguments.
}

// makeWakeSignalInterrupt removes SA_RESTART from the runtime's handler, which ignores the signal.
var makeWakeSignalInterrupt = sync.OnceFunc(func() {
	const restartFlag, maskBytes = 0x10000000, 8
	var action struct{ handler, flags, restorer, mask uint64 }
	_, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(wakeSignal), 0, uintptr(unsafe.Pointer(&action)), maskBytes, 0, 0)
	if action.flags &^= restartFlag; errno == 0 {
		_, _, errno = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(wakeSignal), uintptr(unsafe.Pointer(&action)), 0, maskBytes, 0, 0)
	}
	if errno != 0 {
		panic(fmt.Errorf("change the handler of signal %d: %w", wakeSignal, errno))
	}
})
