// Package retry repeats an attempt until it is final or its context ends.
package retry

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"
)

// Until calls attempt until it reports that its result is final, and returns that result's error.
// Between attempts it waits for delay, varied by half so that many callers spread out. If ctx ends
// first, it returns the last attempt's error, or the context's if that was nil.
func Until(ctx context.Context, delay time.Duration, attempt func() (final bool, err error)) error {
	for {
		final, err := attempt()
		if final {
			return err
		}
		if Sleep(ctx, delay/2+rand.N(delay)) != nil {
			return cmp.Or(err, ctx.Err())
		}
	}
}

// UntilSuccess calls attempt until it returns nil or ctx ends.
func UntilSuccess(ctx context.Context, delay time.Duration, attempt func() error) error {
	return Until(ctx, delay, func() (bool, error) {
		err := attempt()
		return err == nil, err
	})
}

// Poll calls check every period until it returns true or an error. If ctx ends first, it returns the cause.
func Poll(ctx context.Context, period time.Duration, check func() (isDone bool, err error)) error {
	for {
		if isDone, err := check(); isDone || err != nil {
			return err
		}
		if err := Sleep(ctx, period); err != nil {
			return err
		}
	}
}

// Sleep waits for duration. If ctx ends first, it returns the cause.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(duration):
		return nil
	}
}
