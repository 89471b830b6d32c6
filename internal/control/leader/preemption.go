package leader

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/scheduler"
)

const preemptionRetryDelay = time.Second

// isPreempted reports whether the job is suspended, and resumes once there is room.
func (j *job) isPreempted() bool { return j.GetState() == stateSuspended && j.GetPreemptedBy() != "" }

// listPlacedJobs returns the MPI jobs that hold slots.
func (c *Core) listPlacedJobs() []scheduler.PlacedJob {
	var placed []scheduler.PlacedJob
	for _, j := range c.jobs {
		if j.isPlaced() && !j.isBatch() {
			placed = append(placed, scheduler.PlacedJob{
				ID: j.GetId(), Hosts: listRankHosts(j.Job), Demand: j.getDemand(), DiskCharges: j.listPendingDiskBytes(), Precedence: c.getPrecedence(j),
				IsLeaving: j.suspendCall != 0 || j.isSuspendRequested || j.GetStopRequest() != nil,
			})
		}
	}
	return placed
}

// getVictimFilter limits a job to preempting its owner's jobs, unless the administrators have allowed more.
func (c *Core) getVictimFilter(j *job) scheduler.VictimFilter {
	filter := scheduler.VictimFilter{Precedence: c.getPrecedence(j)}
	if owner := j.GetOwner().GetName(); !j.record.GetHasAdminPriority() && !slices.Contains(c.preemptingUsers, owner) {
		filter.VictimOwner = owner
	}
	return filter
}

// preemptJobs suspends the victims for urgent, and returns the reason for which urgent waits.
func (c *Core) preemptJobs(urgent *job, victimIDs []string) string {
	for _, id := range victimIDs {
		victim := c.jobsByID[id]
		if victim.suspendCall == 0 && !victim.isSuspendRequested && victim.GetStopRequest() == nil && victim.GetState() == stateRunning && c.hasReached(victim.suspendAt) {
			c.startSuspension(victim, urgent)
		}
	}
	if len(victimIDs) == 0 {
		return "waiting for jobs with a lower priority to be suspended"
	}
	return "waiting for jobs with a lower priority to be suspended: " + strings.Join(slices.Sorted(slices.Values(victimIDs)), ", ")
}

func (c *Core) startSuspension(victim, urgent *job) {
	if victim.GetPreemptedBy() != urgent.GetId() {
		victimPriority, urgentPriority := c.getPrecedence(victim).Priority, c.getPrecedence(urgent).Priority
		if victimPriority == urgentPriority {
			// Both are of one owner, whose limit hides their difference.
			victimPriority, urgentPriority = victim.GetSpec().GetPriority(), urgent.GetSpec().GetPriority()
		}
		victim.PreemptedBy = urgent.GetId()
		c.saveJob(victim, &gangpb.Event{
			Type: gangpb.EventJobPreempted,
			Message: fmt.Sprintf("%s with priority %d gives way to %s with priority %d, and resumes when there is room",
				victim.formatReference(), victimPriority, urgent.formatReference(), urgentPriority),
			Labels: map[string]string{"preempted_by": urgent.GetId()},
		})
	}
	request := &gangpb.CheckpointRequest{Job: victim.buildFence(), Continuation: gangpb.Continuation_CONTINUATION_SUSPEND}
	victim.suspendCall = c.startCall(c.hostsByName[victim.GetCoordinator()], request, longCallTimeout, func(CallResult) {
		victim.suspendCall, victim.suspendAt = 0, c.uptime+preemptionRetryDelay
		c.requestReconcile()
	})
}
