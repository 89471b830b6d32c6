package leader

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
)

// Jobs leave a quarantined host, and one whose agent stops, by the steps of a drain. Unlike a drain, neither can wait forever.

const (
	// maxStopAttemptCount failed moves and cuts of a batch job let the agent stop without saving it, once they have failed
	// for minStopRetryTime. A short fault would otherwise use them up. Only the agent's timeout gives up an MPI job.
	maxStopAttemptCount = 4
	minStopRetryTime    = time.Minute
)

// evacuation is the state of one incarnation's departure from hosts.
type evacuation struct {
	// failureCount counts the steps that have failed since one succeeded, while a host of the job was stopping or evicting.
	failureCount int
	// failedAt is the uptime of the first of those failures.
	failedAt time.Duration
	// hasFailedStep is set if the latest step has failed.
	hasFailedStep bool
	// diskDeadline is the uptime at which the job gives up its present step away from a faulty disk, or 0.
	diskDeadline time.Duration
}

func (h *host) isStopping() bool { return h.health.reported.GetIsStopping() }

// isLeftUrgently reports whether a job that has no room elsewhere must leave the host too.
func (h *host) isLeftUrgently() bool { return h.isStopping() || h.isEvicting }

// isEvacuated reports whether ranks and coordinators must leave the host.
func (h *host) isEvacuated() bool {
	return h.isDraining() || h.isStopping() || h.getQuarantinePolicy().evacuates
}

// describeEvacuation returns a noun phrase.
func (h *host) describeEvacuation() string {
	switch {
	case h.isStopping():
		return "the stop of host " + h.name
	case h.getQuarantinePolicy().evacuates:
		return fmt.Sprintf("the move off the quarantined host %s (%s)", h.name, h.record.GetQuarantine().GetFault().GetReason())
	default:
		return "the drain of host " + h.name
	}
}

// findHostName returns the first of names whose host matches, or "".
func (s *hostSet) findHostName(names []string, matches func(*host) bool) string {
	for _, name := range names {
		if h := s.hostsByName[name]; h != nil && matches(h) {
			return name
		}
	}
	return ""
}

// findJobHost returns a host that matches and has the job's coordinator or a rank, or "".
func (s *hostSet) findJobHost(j *job, matches func(*host) bool) string {
	return s.findHostName(append(listRankHosts(j.Job), j.GetCoordinator()), matches)
}

// planStopStep is planDrainStep for a job on the stopping or evicting host source. If the ranks cannot move, the job restarts
// from a fresh cut, and waits for hosts with no work lost.
func (c *Core) planStopStep(j *job, source string) (proto.Message, error) {
	if j.evacuation.failureCount == 0 && !c.hostsByName[j.GetCoordinator()].isLeftUrgently() {
		// A host that is between sessions may be about to have room.
		if request, err := c.planEvacuation(j, source); err == nil || slices.ContainsFunc(c.hosts, (*host).isUndecided) {
			return request, err
		}
	}
	return &gangpb.CheckpointRequest{Job: j.buildFence(), Continuation: gangpb.Continuation_CONTINUATION_RESTART}, nil
}

// recordEvacuationStep takes the result of a move or cut for a drain, a quarantine or a stop.
func (c *Core) recordEvacuationStep(j *job, err error) {
	if j.evacuation.hasFailedStep = err != nil; err == nil {
		j.evacuation.diskDeadline = 0
	}
	if j.evacuation.failureCount == 0 {
		j.evacuation.failedAt = c.uptime
	}
	if j.evacuation.failureCount++; err == nil || c.findJobHost(j, (*host).isLeftUrgently) == "" {
		j.evacuation.failureCount = 0
	}
}

func (c *Core) hasExhaustedEvacuation(j *job) bool {
	return j.evacuation.failureCount >= maxStopAttemptCount && c.hasReached(j.evacuation.failedAt+minStopRetryTime)
}

// permitStops tells the agents that are stopping when they may.
func (c *Core) permitStops() {
	for _, h := range c.hosts {
		if h.isStopping() && !h.health.mayStop && h.isLive() && !c.isStopBlocked(h) {
			h.health.mayStop, c.staleHosts[h.name] = true, true
		}
	}
}

// isStopBlocked reports whether the stop of h would now cost a job work that can still be saved.
func (c *Core) isStopBlocked(h *host) bool {
	// A suspected host counts, because hosts return one by one after an outage.
	upCount := len(c.listHostNames(func(other *host) bool { return !other.isDown() && !other.health.mayStop }))
	if upCount < requiredCopyCount {
		return false
	}
	stayingCount := len(c.listHostNames(func(other *host) bool { return other.isLive() && !other.isStopping() }))
	return slices.ContainsFunc(c.jobs, func(j *job) bool {
		if !j.isPlaced() || j.GetSpec().IsPinned() || j.isBatch() && c.hasExhaustedEvacuation(j) {
			return false
		}
		// The last cut of a job on another stopping host may need this one for its second copies.
		isReplica := stayingCount == 0 || slices.Contains(j.listPlannedReplicas(), h.name)
		return h.jobs[j.GetId()] != nil || isReplica && c.findJobHost(j, (*host).isStopping) != ""
	})
}
