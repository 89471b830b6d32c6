package testcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"
)

// defaultWaitTimeout is far above what load causes, and lets a test fail before its package's timeout.
const defaultWaitTimeout = 10 * time.Minute

// ErrWaitTimeout means that a wait of a test has not ended within its timeout.
var ErrWaitTimeout = errors.New("the wait has timed out")

// hasWaitTimedOut fails the package, because a test may expect an error and so accept ErrWaitTimeout.
var hasWaitTimedOut atomic.Bool

// getWaitTimeout returns $GANG_TEST_WAIT_TIMEOUT, with which a search for hangs finds them sooner, or the default.
func getWaitTimeout() time.Duration {
	if timeout, err := time.ParseDuration(os.Getenv("GANG_TEST_WAIT_TIMEOUT")); err == nil {
		return timeout
	}
	return defaultWaitTimeout
}

// limitWait returns a context that ends with the cause ErrWaitTimeout. Benchmarks have no such limit.
func limitWait(ctx context.Context) (context.Context, context.CancelFunc) {
	if !testing.Testing() {
		return context.WithCancel(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(getWaitTimeout(), func() {
		hasWaitTimedOut.Store(true)
		cancel(fmt.Errorf("%w after %v", ErrWaitTimeout, getWaitTimeout()))
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// Receive returns the next value of channel, or fails the test. description names the value.
func Receive[T any](t testing.TB, description string, channel <-chan T) (value T) {
	t.Helper()
	ctx, cancel := limitWait(t.Context())
	defer cancel()
	select {
	case value = <-channel:
	case <-ctx.Done():
		t.Fatalf("wait for %s: %v", description, context.Cause(ctx))
	}
	return value
}
