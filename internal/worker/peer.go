package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/gang-cluster/gang/internal/liveness"
	"github.com/gang-cluster/gang/internal/worker/workerpb"
)

const peerPingInterval = 250 * time.Millisecond

// watchPeer returns a context that ends when host has been silent for timeout, or for the failure
// timeout if that is 0. A transfer may rightly take minutes, so its own progress cannot tell a slow
// peer from a paused one. The coordinator does not watch a replica host, and cannot see a partition
// between two other hosts.
func (c *Config) watchPeer(ctx context.Context, host, address string, timeout time.Duration) (context.Context, context.CancelFunc) {
	timeout = cmp.Or(timeout, c.FailureTimeout.Get())
	ctx, cancel := context.WithCancelCause(ctx)
	var watchdog liveness.Watchdog
	go c.pingRepeatedly(ctx, address, watchdog.NoteAnswer)
	go func() {
		if watchdog.WaitForSilence(ctx, func() time.Duration { return timeout }) {
			cancel(workerpb.NewHostFailure(workerpb.Transient, host, fmt.Errorf("no answer to host %s for %v", c.Name, timeout)))
		}
	}()
	return ctx, func() { cancel(nil) }
}

func (c *Config) pingRepeatedly(ctx context.Context, address string, noteAnswer func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(peerPingInterval):
		}
		if c.Ping(ctx, address) == nil {
			noteAnswer()
		}
	}
}

// getCause returns the failure with which watchPeer ended ctx, or else err.
func getCause(ctx context.Context, err error) error {
	if failure, ok := errors.AsType[*workerpb.Failure](context.Cause(ctx)); ok && err != nil {
		return failure
	}
	return err
}
