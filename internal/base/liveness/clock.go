package liveness

import "time"

// maxGap is the most that one Advance adds. A longer gap means that the observer was stalled, and
// could not have heard from anyone.
const maxGap = 250 * time.Millisecond

// Clock measures an observer's uptime: the time during which it was responsive. Peers are timed by
// it. The observer advances it at least every 200 ms.
type Clock struct {
	now    time.Time
	uptime time.Duration
}

// NewClock returns a clock whose uptime is 0 at now.
func NewClock(now time.Time) Clock {
	return Clock{now: now}
}

// Advance records that the observer runs at now, and returns its uptime.
func (c *Clock) Advance(now time.Time) time.Duration {
	c.uptime += min(max(now.Sub(c.now), 0), maxGap)
	c.now = now
	return c.uptime
}
