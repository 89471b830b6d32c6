package liveness

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/gang-cluster/gang/internal/base/cadence"
)

const watchdogInterval = 2 * cadence.Quantum

// Watchdog times the silence of one peer by the uptime of this process. Its zero value is ready for use.
type Watchdog struct {
	hasAnswer atomic.Bool
}

// RecordAnswer ends the silence.
func (w *Watchdog) RecordAnswer() {
	w.hasAnswer.Store(true)
}

// WaitForSilence returns true once the silence has lasted getTimeout, or false when ctx ends.
func (w *Watchdog) WaitForSilence(ctx context.Context, getTimeout func() time.Duration) bool {
	clock := NewClock(time.Now())
	for {
		select {
		case <-ctx.Done():
			return false
		case <-cadence.After(watchdogInterval):
		}
		if now := time.Now(); w.hasAnswer.Swap(false) {
			clock = NewClock(now)
		} else if clock.Advance(now) >= getTimeout() {
			return true
		}
	}
}
