// Package runclock times a job's processes by the time in which they could run, so that a pause or a fault uses up none
// of their timeouts. The job's coordinator counts that time, and each agent passes it on to its VMs.
package runclock

import (
	"context"
	"time"
)

const (
	// maxExcludedWait bounds the waits for the job directory that one Stopwatch omits, because a program may wait all the time.
	maxExcludedWait = time.Minute
	// PollInterval is how often a waiting caller should read a Stopwatch. maxPollInterval bounds the time that a restore loses.
	PollInterval    = 50 * time.Millisecond
	maxPollInterval = time.Second
)

// Reading is the state of a VM's clock. Its values begin at zero again after a restore or a move.
type Reading struct {
	// Unpaused excludes outages, holds, and the pauses of cuts and moves.
	Unpaused time.Duration
	// Unblocked also excludes the VM's waits for the job directory. After an outage, they can last until TCP retransmits.
	Unblocked time.Duration
}

// Clock returns its current reading, unless it cannot be read now.
type Clock func() (reading Reading, isValid bool)

// NewWallClock returns a clock for processes that have no other.
func NewWallClock() Clock {
	startTime := time.Now()
	return func() (Reading, bool) {
		elapsed := time.Since(startTime)
		return Reading{Unpaused: elapsed, Unblocked: elapsed}, true
	}
}

// Stopwatch sums the advances of a Clock. It is not safe for concurrent use.
type Stopwatch struct {
	clock           Clock
	startTime       time.Time
	previous, total Reading
}

// StartStopwatch returns a stopwatch that runs from now.
func (c Clock) StartStopwatch() *Stopwatch {
	reading, _ := c() // Without a reading, the bound in GetElapsed applies.
	return &Stopwatch{clock: c, startTime: time.Now(), previous: reading}
}

// GetElapsed never exceeds the wall time since the start, although the clock advances in steps.
func (s *Stopwatch) GetElapsed() time.Duration {
	if reading, isValid := s.clock(); isValid {
		limit := time.Since(s.startTime)
		s.total.Unpaused = min(s.total.Unpaused+max(reading.Unpaused-s.previous.Unpaused, 0), limit)
		s.total.Unblocked = min(s.total.Unblocked+max(reading.Unblocked-s.previous.Unblocked, 0), limit)
		s.previous = reading
	}
	return max(s.total.Unblocked, s.total.Unpaused-maxExcludedWait)
}

// AfterFunc calls action on its own goroutine once timeout has elapsed on c, unless ctx has ended by then.
func (c Clock) AfterFunc(ctx context.Context, timeout time.Duration, action func()) {
	stopwatch := c.StartStopwatch()
	go func() {
		for remaining := timeout; remaining > 0; remaining = timeout - stopwatch.GetElapsed() {
			select {
			case <-ctx.Done():
				return
			case <-time.After(min(max(remaining, PollInterval), maxPollInterval)):
			}
		}
		action()
	}()
}

// After returns a channel that AfterFunc closes.
func (c Clock) After(ctx context.Context, timeout time.Duration) <-chan struct{} {
	expired := make(chan struct{})
	c.AfterFunc(ctx, timeout, func() { close(expired) })
	return expired
}
