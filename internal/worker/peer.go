package worker

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/gang-cluster/gang/internal/worker/workerpb"
)

const (
	peerPingInterval = 500 * time.Millisecond
	peerPingTimeout  = 2500 * time.Millisecond
)

// watchPeer returns a context that ends when host stops answering. A transfer may rightly take
// minutes, so its own progress cannot tell a slow peer from a paused one. The coordinator does
// not watch a replica host, and cannot see a partition between two other hosts.
func (c *Config) watchPeer(ctx context.Context, host, address string) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(peerPingInterval):
			}
			pingCtx, cancelPing := context.WithTimeout(ctx, peerPingTimeout)
			err := c.Ping(pingCtx, address)
			cancelPing()
			if err != nil {
				cancel(workerpb.NewHostFailure(workerpb.Transient, host, fmt.Errorf("no answer to host %s: %w", c.Name, err)))
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// getCause returns the failure with which watchPeer ended ctx, or else err.
func getCause(ctx context.Context, err error) error {
	if failure, ok := errors.AsType[*workerpb.Failure](context.Cause(ctx)); ok && err != nil {
		return failure
	}
	return err
}
