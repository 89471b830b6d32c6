package leader

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/internal/base/liveness"
)

// termClock is the time of a term, and the schedule of Core.reconcile.
type termClock struct {
	now time.Time
	// uptime is the newest reading of clock.
	clock  liveness.Clock
	uptime time.Duration
	// logicalOffset is how far the logical time is ahead of now.
	logicalOffset time.Duration
	// reconcileAt is the uptime at which reconcile runs next.
	reconcileAt time.Duration
}

// maxLogicalTime keeps a damaged report from causing an overflow.
const maxLogicalTime = 1 << 62

// GetLogicalTime returns the Unix time in nanoseconds, advanced past every logical time that a host has seen. So a
// decision follows those of all earlier managers with which this one shares a host, however their clocks differ.
func (c *termClock) GetLogicalTime() uint64 {
	return uint64(c.now.Add(c.logicalOffset).UnixNano())
}

func (c *termClock) observeLogicalTime(seen uint64) {
	if current := c.GetLogicalTime(); current < seen && seen < maxLogicalTime {
		c.logicalOffset += time.Duration(seen - current)
	}
}

func (c *termClock) requestReconcile() {
	c.reconcileAt = 0
}

// hasReached reports whether the uptime has reached deadline. If not, reconcile runs when it does.
func (c *termClock) hasReached(deadline time.Duration) bool {
	if c.uptime >= deadline {
		return true
	}
	c.reconcileAt = min(c.reconcileAt, deadline)
	return false
}

// hasReachedTime is hasReached for a time of the wall clock.
func (c *termClock) hasReachedTime(deadline *timestamppb.Timestamp) bool {
	return c.hasReached(c.uptime + min(deadline.AsTime().Sub(c.now), MaxDuration))
}
