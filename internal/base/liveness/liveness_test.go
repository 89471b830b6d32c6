package liveness_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gang-cluster/gang/internal/base/liveness"
)

func TestClockOmitsStalls(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	clock := liveness.NewClock(now)
	clock.Advance(now.Add(100 * time.Millisecond))
	if uptime := clock.Advance(now.Add(time.Minute)); uptime != 350*time.Millisecond {
		t.Errorf("the uptime is %v, expected 350ms", uptime)
	}
}

func TestOverload(t *testing.T) {
	// Each answer is its time and the silence before it, in seconds.
	for name, test := range map[string]struct {
		answers        [][2]time.Duration
		expectedFactor time.Duration
	}{
		"heartbeats":               {[][2]time.Duration{{10, 1}, {10, 1}, {10, 1}}, 1},
		"two slow peers":           {[][2]time.Duration{{10, 5}, {10, 5}}, 1},
		"consecutive pauses":       {[][2]time.Duration{{5, 4}, {10, 4}, {15, 4}}, 1},
		"three slow peers":         {[][2]time.Duration{{10, 2}, {10, 2}, {11, 9}}, 2},
		"three very slow peers":    {[][2]time.Duration{{30, 20}, {31, 20}, {32, 20}}, liveness.MaxFactor},
		"evidence that expired":    {[][2]time.Duration{{10, 2}, {10, 2}, {10, 2}, {40, 0}}, 1},
		"an overload that lessens": {[][2]time.Duration{{10, 9}, {10, 9}, {10, 9}, {30, 2}, {30, 2}, {30, 2}, {45, 0}}, 2},
	} {
		var overload liveness.Overload
		var now time.Duration
		for _, answer := range test.answers {
			now = answer[0] * time.Second
			overload.RecordAnswer(now, answer[1]*time.Second, liveness.DefaultTimeout)
		}
		if factor := overload.GetFactor(now); factor != test.expectedFactor {
			t.Errorf("%s: the factor is %d, expected %d", name, factor, test.expectedFactor)
		}
	}
}

func TestWatchdogWaitsForSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var watchdog liveness.Watchdog
		var timeout *liveness.Timeout
		startTime := time.Now()
		time.AfterFunc(2*time.Second, watchdog.RecordAnswer)
		if !watchdog.WaitForSilence(t.Context(), timeout.Get) || time.Since(startTime).Round(time.Second) != 5*time.Second {
			t.Errorf("WaitForSilence returned after %v, expected true after 5s", time.Since(startTime))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if watchdog.WaitForSilence(ctx, timeout.Get) {
			t.Error("WaitForSilence returned true before the timeout")
		}
	})
}
