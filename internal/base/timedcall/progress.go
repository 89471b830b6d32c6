package timedcall

import (
	"context"
	"fmt"
	"time"
)

// RunWhileAdvancing returns the error of function. If getProgress stays the same for one period of timeout, it
// cancels function and returns an error that wraps context.DeadlineExceeded, without waiting.
func RunWhileAdvancing(ctx context.Context, timeout time.Duration, getProgress func() uint64, function func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	progress, result := getProgress(), make(chan error, 1)
	go func() { result <- function(ctx) }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(timeout):
		}
		previous := progress
		if progress = getProgress(); progress == previous {
			return fmt.Errorf("no progress for %v: %w", timeout, context.DeadlineExceeded)
		}
	}
}
