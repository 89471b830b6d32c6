package leader

import (
	"time"

	"github.com/gang-cluster/gang/internal/base/liveness"
)

// termClock is the time of a term, and the schedule of Core.reconcile.
type termClock struct {
	now time.Time
	// uptime is the newest reading of clock.
	clock  liveness.Clock
	uptime time.Duration
	// reconcileAt is the uptime at which reconcile runs next.
	reconcileAt time.Duration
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
