package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

const (
	// abnormalExitGracePeriod lets the other ranks print their own errors after one has failed. It is wall time that
	// begins again after an outage, because no cut ends a hold of a job that is failing.
	abnormalExitGracePeriod = time.Second
	// terminationGracePeriod separates SIGTERM from SIGKILL after a stop request, as in Slurm. It is unpaused time.
	terminationGracePeriod = 30 * time.Second
)

// endPhase is how far the job's end has come.
type endPhase int

const (
	// endUndecided has no result. Ranks may have exited, and a stop may have been requested.
	endUndecided endPhase = iota
	// endCutting has queued the cut that precedes a requested stop.
	endCutting
	// endDecided has a result, and stops the ranks once no operation is open.
	endDecided
	// endStopped has every host's answer to Stop, and saves the output.
	endStopped
)

func (p endPhase) String() string {
	return [...]string{"undecided", "cutting", "decided", "stopped"}[p]
}

// ending tracks why and how the job ends.
//
// A rank's exit is not trusted at once, because a peer's crash makes healthy ranks fail too. It
// becomes the job's result only after every host has answered Stop with its streams intact.
//
// A stop request becomes the result after one more cut, from which the job can be resumed. The ranks
// stay frozen from that cut until they get SIGTERM.
type ending struct {
	phase       endPhase
	stopRequest *gangpb.JobResult
	// previousCheckpointID is the job's checkpoint when endCutting began.
	previousCheckpointID uint64
	// hasStopCut is set once the cut before the stop has committed, in this incarnation or an earlier one. A batch job never repeats its stop, and does not set it.
	hasStopCut bool
	exits      map[uint32]*workerpb.RankExit
	// abnormalExitTime is when the first abnormal exit was reported, or when a later outage ended.
	abnormalExitTime time.Time
	// result is set from endDecided on.
	result      *gangpb.JobResult
	gracePeriod time.Duration
	// graceEndTime is an unpaused time. It is 0 until the grace period has begun.
	graceEndTime time.Duration
	// taskFailureCount is that of the answers to Stop.
	taskFailureCount uint64
	// outputHosts have parts of the job directory. They are known from endStopped on.
	outputHosts []string
	saveCount   int
	// oneCopyResult is set while the output is saved with one copy of its volumes, which is tried once before it is given up.
	oneCopyResult   *gangpb.JobResult
	hasTriedOneCopy bool
	// saveFailureTime is when the first attempt to save the output failed.
	saveFailureTime time.Time
}

func (e *ending) isPending() bool {
	return e.result != nil || e.stopRequest != nil || !e.abnormalExitTime.IsZero()
}

// isRepeatable reports whether the ranks got SIGTERM right after a checkpoint, so that a restart can repeat their end.
func (e *ending) isRepeatable() bool {
	return e.hasStopCut && !e.stopRequest.GetIsForced()
}

// decide sets the job's result, unless it has one.
func (e *ending) decide(result *gangpb.JobResult, gracePeriod time.Duration) {
	if e.result == nil {
		e.phase, e.result, e.gracePeriod = endDecided, result, gracePeriod
	}
}

// decideFromStopRequest adds detail, unless it is empty, to the request's reason.
func (e *ending) decideFromStopRequest(detail string) {
	result, gracePeriod := proto.CloneOf(e.stopRequest), terminationGracePeriod
	if result.IsForced {
		gracePeriod = 0
	}
	if detail != "" {
		result.Reason += "; " + detail
	}
	e.decide(result, gracePeriod)
}

func (e *ending) fail(failure *workerpb.Failure) {
	if e.stopRequest != nil {
		e.decideFromStopRequest(failure.Message)
	}
	e.decide(buildFailedResult(failure), 0)
}

func buildFailedResult(failure *workerpb.Failure) *gangpb.JobResult {
	return &gangpb.JobResult{State: gangpb.JobState_JOB_STATE_FAILED, ExitCode: failure.ExitCode, Reason: failure.Message, Cause: stepfailure.BuildCause(failure)}
}

func (e *ending) recordExit(now time.Time, exit *workerpb.RankExit) {
	e.exits[exit.Rank] = exit
	if exit.Abnormal && e.abnormalExitTime.IsZero() {
		e.abnormalExitTime = now
	}
}

func (e *ending) decideFromExits(spec *gangpb.JobSpec) {
	decisive := workerpb.SelectDecisiveExit(slices.Collect(maps.Values(e.exits)))
	reason := spec.FormatRank(decisive.Rank) + " " + decisive.Description
	if decisive.Code == 0 && !decisive.Abnormal {
		if !spec.IsBatch() {
			reason = ""
		}
		e.decide(&gangpb.JobResult{State: gangpb.JobState_JOB_STATE_SUCCEEDED, Reason: reason}, 0)
		return
	}
	cause := &gangpb.Cause{Kind: gangpb.CauseRankFailed}
	if decisive.ExceededMemoryLimit {
		cause.Kind = gangpb.CauseMemoryLimit
	}
	e.decide(&gangpb.JobResult{
		State: gangpb.JobState_JOB_STATE_FAILED, ExitCode: cmp.Or(decisive.Code, 1), Reason: reason,
		Cause: cause,
	}, 0)
}

// requestStop takes the leader's newest stop request. A forced one ends a grace period in progress.
func (c *Coordinator) requestStop(request *gangpb.JobResult) {
	e := &c.ending
	if request.IsForced && e.gracePeriod > 0 && e.phase == endDecided && !c.isOver() {
		e.gracePeriod = 0
		kill := &workerpb.Signal{Signal: int32(syscall.SIGKILL)}
		c.broadcast(c.listHosts(), 0, &workerpb.Command{Step: &workerpb.Command_Signal{Signal: kill}}, func(results, *workerpb.Failure) {})
	}
	e.stopRequest = request
}

// advanceStopCut takes the cut that precedes a requested stop, and then decides the result.
func (c *Coordinator) advanceStopCut() {
	e := &c.ending
	if e.stopRequest.IsRepeated && !c.isRunning() {
		return
	}
	if !c.isRunning() || e.stopRequest.IsForced || e.stopRequest.IsRepeated || !c.needsStopCut() {
		e.hasStopCut = e.stopRequest.IsRepeated
		e.decideFromStopRequest("")
		return
	}
	if !e.abnormalExitTime.IsZero() {
		// The job is failing, and a cut would replace a checkpoint from which it can run.
		return
	}
	if e.phase == endUndecided {
		if c.interruptOperations(); !c.isIdle() {
			return
		}
		e.phase, e.previousCheckpointID, c.schedule.abortCount, c.schedule.retryTime = endCutting, c.job.Checkpoint.GetId(), 0, time.Time{}
		c.checkpointTasks = slices.Insert(c.checkpointTasks, 0, Task{Checkpoint: &gangpb.CheckpointRequest{Continuation: gangpb.Continuation_CONTINUATION_STOP}})
	}
	switch {
	case !c.isIdle():
	case slices.ContainsFunc(c.checkpointTasks, isStopCut):
		if c.isCutDue() {
			c.startCut()
		}
	case c.job.Checkpoint.GetId() == e.previousCheckpointID:
		e.decideFromStopRequest(fmt.Sprintf("no checkpoint could be saved before the stop, so the newest is %d", e.previousCheckpointID))
	default:
		e.hasStopCut = !c.job.Spec.IsBatch()
		e.decideFromStopRequest("")
	}
}

func isStopCut(task Task) bool {
	return task.Checkpoint.GetContinuation() == gangpb.Continuation_CONTINUATION_STOP
}

func (c *Coordinator) advanceEnding() {
	e := &c.ending
	graceExpired := !e.abnormalExitTime.IsZero() && c.now.Sub(e.abnormalExitTime) >= abnormalExitGracePeriod
	if e.result == nil && c.isRunning() && (len(e.exits) == len(c.job.Ranks) || graceExpired) {
		if c.repeatReplayForSignals() {
			return
		}
		e.decideFromExits(c.job.Spec)
		c.reportMissedSignals()
	}
	if e.result == nil && e.stopRequest != nil {
		c.advanceStopCut()
	}
	if e.result == nil {
		return
	}
	c.interruptForEnding()
	switch {
	case !c.isIdle():
	case c.phase == jobOpening || !c.isRunning() && len(c.job.Checkpoint.GetRanks()) > 0:
		// A commit would replace a checkpoint that may be restorable once the cause is removed.
		c.endWithoutSaving(e.result)
	case e.phase == endDecided:
		c.advanceStop()
	case !c.now.Before(c.schedule.retryTime):
		c.saveOutput()
	}
}

func (c *Coordinator) endWithoutSaving(result *gangpb.JobResult) {
	c.finish(ErrEnding)
	c.callLeader(&gangpb.EndJobRequest{Job: c.getIncarnation(), Result: result}, func(Reply) {})
}
