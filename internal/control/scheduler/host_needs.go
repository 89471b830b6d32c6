package scheduler

import (
	"time"

	"github.com/gang-cluster/gang/internal/base/label"
)

// HostNeeds is what a job asks of its hosts besides resources.
type HostNeeds struct {
	// Constraint excludes the hosts that do not meet it.
	Constraint label.Constraint
	// RunTime is the longest time for which the job can still run, or 0 without a limit. The job prefers hosts that do not drain within it.
	RunTime time.Duration
}

// Outlasts reports whether the job may still run at a drain that starts after drainDelay, which is nil if none is scheduled.
func (n HostNeeds) Outlasts(drainDelay *time.Duration) bool {
	return drainDelay != nil && (n.RunTime == 0 || n.RunTime > *drainDelay)
}

func (n HostNeeds) permits(host *Host) bool { return n.Constraint.IsMetBy(host.Labels) }

// compareDrains orders first the hosts that the job would not have to leave.
func (n HostNeeds) compareDrains(a, b *Host) int {
	return CompareTrueFirst(!n.Outlasts(a.DrainDelay), !n.Outlasts(b.DrainDelay))
}
