package timedcall

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAFunctionThatStopsAdvancingTimesOut(t *testing.T) {
	for stall, expected := range map[time.Duration]error{0: nil, time.Hour: context.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			var progress atomic.Uint64
			start := time.Now()
			err := RunWhileAdvancing(t.Context(), time.Minute, progress.Load, func(context.Context) error {
				for range 10 {
					time.Sleep(50 * time.Second)
					progress.Add(1)
				}
				time.Sleep(stall)
				return nil
			})
			if elapsed := time.Since(start); !errors.Is(err, expected) || elapsed < 500*time.Second || elapsed > 620*time.Second {
				t.Errorf("error %v after %v, expected %v after 500s to 620s", err, elapsed, expected)
			}
			time.Sleep(stall)
		})
	}
}
