package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/control/scheduler"
	"github.com/gang-cluster/gang/internal/protocol/guard"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

const (
	// The wait after an aborted cut doubles from minCutBackoff to maxCutBackoff.
	minCutBackoff = 25 * time.Millisecond
	maxCutBackoff = 2 * time.Second
	// maxHeldAbortCount aborted cuts in a row, while the job is held, lead to a restart.
	maxHeldAbortCount = 12
	// replicaAvoidancePeriod is how long a host that failed to store a copy is avoided. A disk is avoided until the next commit at least.
	replicaAvoidancePeriod = 30 * time.Second
)

// cutSchedule decides when the next cut starts.
type cutSchedule struct {
	// startTime is just before the ranks first ran in this incarnation.
	startTime time.Time
	// savedTime is when the ranks left the newest cut of this incarnation.
	savedTime time.Time
	// dueTime is the start of the next periodic cut.
	dueTime time.Time
	growth  memoryGrowth
	// retryTime is the end of the back-off after an aborted cut.
	retryTime  time.Time
	abortCount int
	// abortedOperation is the newest operation that may have stored images and was aborted, or 0 after a commit.
	abortedOperation uint64
	// wasDiskFull is set if a cut has found a disk full since the last commit.
	wasDiskFull bool
	// heldAbortCount counts aborted cuts since the job was held.
	heldAbortCount int
	// timeoutCount counts saves that timed out since the last commit.
	timeoutCount   int
	history        scheduler.CutHistory
	failedReplicas []failedReplica
	// isRefusalReported is set once an event has said why the leader plans no cut.
	isRefusalReported bool
	// targetRate is workerpb.Redirect.TargetBytesPerSecond from the newest step since the last commit that has measured it, or 0.
	targetRate uint64
	// laggingHosts has, by workerpb.PendingCopy.Index, the replica hosts of the copies that have lagged for the latter
	// half of their time or more. formerLaggingHosts is that of the last commit.
	laggingHosts, formerLaggingHosts map[uint32]string
	// unreportedSlowHosts go into the next gangpb.PlanCheckpointRequest.
	unreportedSlowHosts []string
	slowWriter          slowWriter
	unsavable           unsavableState
	// replayEndTime is the unpaused time until which cuts are advanced, and isCutAdvanced says whether the next one is.
	replayEndTime time.Duration
	isCutAdvanced bool
}

type failedReplica struct {
	host string
	// reporter is the host that could not reach it, if that was the failure.
	reporter   string
	time       time.Time
	isDiskFull bool
	// awaitsCommit is set for a fault of the host's disk, since an attempt can outlast replicaAvoidancePeriod.
	awaitsCommit bool
}

func (c *Coordinator) getInterval() time.Duration {
	return c.job.Spec.CheckpointInterval.AsDuration()
}

// isCutDue reports whether a cut should start now: by the schedule, for a task, to end a hold, or to publish files.
func (c *Coordinator) isCutDue() bool {
	switch {
	case c.now.Before(c.schedule.retryTime):
		return false
	case len(c.checkpointTasks) > 0 || c.isHeld():
		return true
	default:
		return !c.now.Before(c.schedule.unsavable.retryTime) && (!c.now.Before(c.getCutTime()) || c.isEarlyCutDue())
	}
}

// canCutWait reports whether a cut that is due by the schedule can wait for those of other jobs.
func (c *Coordinator) canCutWait() bool {
	timeLeft := getLatest(c.schedule.savedTime, c.schedule.startTime).Add(c.getInterval()).Sub(c.now)
	return len(c.checkpointTasks) == 0 && !c.isHeld() && !c.isEarlyCutDue() && !c.schedule.isCutAdvanced && timeLeft > c.schedule.history.ComputeWaitMargin(c.getInterval())
}

func (c *Coordinator) estimateCutDuration() time.Duration {
	return c.schedule.history.EstimateDuration(c.getInterval())
}

// scheduleCut asks the leader for a start time at which the next cut commits within one interval
// of savedTime, the time at which the ranks left the newest saved state.
func (c *Coordinator) scheduleCut(savedTime time.Time) {
	if c.schedule.savedTime = savedTime; c.job.Spec.IsBatch() {
		c.schedule.dueTime = savedTime.Add(c.getInterval())
		return
	}
	deadline, estimate := savedTime.Add(c.getInterval()-guard.ComputeLatencyMargin(c.getInterval())), c.schedule.history.EstimateRequiredTime(c.getInterval())
	// A cut right after the previous one would save almost no work.
	earliest := getLatest(c.now, savedTime.Add(c.getInterval()/10))
	if c.schedule.isCutAdvanced = c.GetUnpausedTime() < c.schedule.replayEndTime; c.schedule.isCutAdvanced {
		c.schedule.dueTime = earliest
		return
	}
	c.schedule.dueTime = getLatest(earliest, deadline.Add(-estimate))
	if !deadline.After(earliest) {
		return
	}
	request := c.newPlanRequest()
	request.Deadline, request.ExpectedDuration = durationpb.New(deadline.Sub(c.now)), durationpb.New(estimate)
	savedOperation, requestTime := c.savedOperation, c.now
	c.callLeader(request, func(reply Reply) {
		if plan, ok := reply.Message.(*gangpb.CheckpointPlan); ok && reply.Err == nil && c.savedOperation == savedOperation {
			c.schedule.dueTime = getLatest(earliest, requestTime.Add(plan.Delay.AsDuration()))
		}
	})
}

// newPlanRequest returns a request for the replica hosts of a cut that starts now.
func (c *Coordinator) newPlanRequest() *gangpb.PlanCheckpointRequest {
	c.schedule.failedReplicas = slices.DeleteFunc(c.schedule.failedReplicas, func(replica failedReplica) bool {
		return !replica.awaitsCommit && c.now.Sub(replica.time) > replicaAvoidancePeriod
	})
	request := &gangpb.PlanCheckpointRequest{Job: c.getIncarnation(), ExpectedDuration: durationpb.New(c.estimateCutDuration())}
	request.AbortedOperation, request.WasDiskFull = c.schedule.abortedOperation, c.schedule.wasDiskFull
	request.SlowHosts, c.schedule.unreportedSlowHosts = c.schedule.unreportedSlowHosts, nil
	// Aborted cuts may have filled those disks, and other hosts may lack the space for a further copy.
	retriesFullDisks := c.schedule.abortCount > 0 && c.schedule.abortCount%2 == 0
	for _, replica := range c.schedule.failedReplicas {
		if (!retriesFullDisks || !replica.isDiskFull) && !slices.Contains(request.AvoidHosts, replica.host) {
			request.AvoidHosts = append(request.AvoidHosts, replica.host)
		}
	}
	return request
}

func (c *Coordinator) recordCommittedCut(duration time.Duration) {
	s := &c.schedule
	s.abortCount, s.heldAbortCount, s.timeoutCount, s.isRefusalReported = 0, 0, 0, false
	s.abortedOperation, s.wasDiskFull, s.targetRate, s.unsavable = 0, false, 0, unsavableState{}
	for index := range s.failedReplicas {
		s.failedReplicas[index].awaitsCommit = false
	}
	s.laggingHosts, s.formerLaggingHosts = nil, s.laggingHosts
	c.reviewSlowWriter()
	s.history.Add(duration)
}

// backOffAfterAbort delays the next attempt and avoids the host to which the failure is attributed.
func (c *Coordinator) backOffAfterAbort(cause error) {
	s := &c.schedule
	s.retryTime = c.now.Add(retry.ComputeBackoff(minCutBackoff, s.abortCount, maxCutBackoff))
	s.abortCount++
	c.recordFailedReplica(stepfailure.Classify(cause, workerpb.Transient))
	if errors.Is(cause, ErrRefused) && !s.isRefusalReported {
		s.isRefusalReported = true
		c.emit(c.newCutEvent(gangpb.EventCheckpointAborted, "", fmt.Sprintf("waits: %v", cause)))
	}
}

// recordFailedReplica replaces an equal earlier entry, so the list is bounded however many cuts abort.
func (c *Coordinator) recordFailedReplica(failure *workerpb.Failure) {
	if failure.Host == "" || failure.IsMomentary {
		return
	}
	s, isDiskFull := &c.schedule, failure.Cause.GetKind() == gangpb.CauseDiskFull
	s.failedReplicas = slices.DeleteFunc(s.failedReplicas, func(other failedReplica) bool {
		return other.host == failure.Host && other.reporter == failure.Reporter && other.isDiskFull == isDiskFull
	})
	s.failedReplicas = append(s.failedReplicas, failedReplica{failure.Host, failure.Reporter, c.now, isDiskFull, isDiskFull || failure.IsReplicaDiskFault})
	s.wasDiskFull = s.wasDiskFull || isDiskFull
}

// avoidReplica is for a host whose disk may hang. host is empty in a cluster of one host.
func (c *Coordinator) avoidReplica(host string) {
	c.recordFailedReplica(&workerpb.Failure{Host: host, IsReplicaDiskFault: true})
}

// lacksReplicaHost reports whether cause is a refused plan, or the disk of a host that the job does not
// run on. A restart would then only lose work.
func (c *Coordinator) lacksReplicaHost(cause error) bool {
	failure := stepfailure.Classify(cause, workerpb.Transient)
	return errors.Is(cause, ErrRefused) || failure.IsReplicaDiskFault && c.hosts[failure.Host] == nil
}

// restartIfHoldCannotEnd restarts a held job whose cuts keep failing.
func (c *Coordinator) restartIfHoldCannotEnd(cause error) {
	// The leader restarts a job on a quarantined disk, once it could run elsewhere.
	if !c.isHeld() || c.lacksReplicaHost(cause) || stepfailure.Classify(cause, workerpb.Transient).IsDiskAvoided {
		return
	}
	if c.schedule.heldAbortCount++; c.schedule.heldAbortCount < maxHeldAbortCount {
		return
	}
	if failure := stepfailure.Classify(cause, workerpb.Transient); isUnsavable(failure) {
		c.endHoldOfUnsavableState(failure)
	} else {
		c.restartAfter(fmt.Errorf("no checkpoint could be saved within the interval: %w", cause))
	}
}

func getFaultyHost(cause error) string {
	return stepfailure.Classify(cause, workerpb.Transient).Host
}

func getLatest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func getEarliest(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}
