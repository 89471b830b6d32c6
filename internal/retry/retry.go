// Package retry repeats an attempt until it is final or its context ends.
package retry

import (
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
		select {
		case <-time.After(delay/2 + rand.N(delay)):
		case <-ctx.Done():
			if err == nil {
				return ctx.Err()
			}
			return err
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
