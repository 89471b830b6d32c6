package leader

import (
	"fmt"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// A leader that hears few hosts cannot tell whether they have failed or its own link has. So where it would
// suspect one of them, it resigns. If its successor hears few hosts too, that one waits for the eviction timeout.
// See journal/isolated-leader.md.

// isolation is the evidence that this manager may be cut off from the hosts.
type isolation struct {
	// hasOtherManagers is Config.HasOtherManagers.
	hasOtherManagers bool
	// followsResignation is set from a term's start after a resignation, until it has heard most hosts.
	followsResignation bool
	// suspectedUntil is MassSilenceGrace after the last uptime at which most hosts were unheard.
	suspectedUntil time.Duration
}

// endsWithResignation reports whether the newest term in events has resigned.
func endsWithResignation(events []*gangpb.Event) bool {
	for _, event := range slices.Backward(events) {
		if event.GetType() == gangpb.EventLeaderResigned || event.GetType() == gangpb.EventLeaderElected {
			return event.GetType() == gangpb.EventLeaderResigned
		}
	}
	return false
}

// updateIsolation takes the hosts that are not live, among the memberCount hosts that are not down.
func (c *Core) updateIsolation(unheard []*host, memberCount int) {
	unheardCount := 0
	for _, h := range unheard {
		// A refused connection shows that the leader reaches the host.
		if !h.liveness.hasRefusedPing {
			unheardCount++
		}
	}
	if unheardCount > max(memberCount/2, 1) {
		c.isolation.suspectedUntil = c.uptime + c.detector.timeouts.MassSilenceGrace
	} else if c.uptime >= c.isolation.suspectedUntil {
		c.isolation.followsResignation = false
	}
}

// mayBeIsolated reports whether most hosts are unheard, or were a moment ago.
func (c *Core) mayBeIsolated() bool { return c.uptime < c.isolation.suspectedUntil }

// suspectOrResign follows a silence of h that has lasted for timeouts.Session.
func (c *Core) suspectOrResign(h *host) {
	silence := c.detector.timeouts.Session.Round(time.Second)
	switch {
	case c.effects.HasResigned:
	case c.isolation.hasOtherManagers && !c.isolation.followsResignation && c.mayBeIsolated():
		c.effects.HasResigned = true
		c.record(&statepb.Change{}, &gangpb.Event{
			Type:    gangpb.EventLeaderResigned,
			Message: fmt.Sprintf("manager %s gives up the leadership: most hosts are silent, host %s for %v", c.managerName, h.name, silence),
			Labels:  map[string]string{"manager": c.managerName},
		})
	default:
		c.suspectHost(h)
	}
}
