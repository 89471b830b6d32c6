package rank

import (
	"context"
	"sync"
	"time"
)

// collapseSuspension outlasts a direct move.
const collapseSuspension = 30 * time.Second

// collapseControl keeps the collapse of huge pages off the few CPUs that noise leaves to a direct move.
type collapseControl struct {
	mu          sync.Mutex
	suspendTime time.Time
	// active is the context of the collapses since the last suspension, or nil.
	active context.Context
	cancel context.CancelFunc
}

// getContext returns a child of parent that has ended, or ends, with a suspension.
func (c *collapseControl) getContext(parent context.Context) context.Context {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.active == nil || c.active.Err() != nil {
		c.active, c.cancel = context.WithCancel(parent)
	}
	if time.Since(c.suspendTime) < collapseSuspension {
		c.cancel()
	}
	return c.active
}

func (c *collapseControl) suspend() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.suspendTime = time.Now(); c.cancel != nil {
		c.cancel()
	}
}

// DeferMemory implements worker.DirectMover.
func (r *Rank) DeferMemory(keepsBase bool) (end func()) {
	r.collapses.suspend()
	endPreemption, endStarvation := r.group.host.Pacer.BeginPreemption(), r.group.host.Zones.BeginStarvation()
	if machine := r.getMachine(); machine != nil {
		machine.DeferMemory(keepsBase)
	}
	return func() {
		endStarvation()
		endPreemption()
	}
}

// FollowWrites implements worker.WriteFollower.
func (s *snapshot) FollowWrites(avoidablePause time.Duration) {
	if s.machine != nil {
		s.machine.FollowWrites(avoidablePause)
	}
}
