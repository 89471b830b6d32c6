package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/worker/workerpb"
)

const (
	// abnormalExitGracePeriod lets the other ranks print their own errors after one has failed.
	abnormalExitGracePeriod = time.Second
	// terminationGracePeriod separates SIGTERM from SIGKILL after a stop request, as in Slurm.
	terminationGracePeriod = 30 * time.Second
	// maxFinalSaveCount is the number of attempts to save a finished job's output.
	maxFinalSaveCount = 8
	// finalSavePeriod is how long the attempts continue for a failed job that nobody has canceled. It
	// outlasts the restart of a replica host.
	finalSavePeriod = 10 * time.Minute
)

// ending tracks why and how the job ends.
//
// A rank's exit is not trusted at once, because a peer's crash makes healthy ranks fail too. It
// becomes the job's result only after every host has answered Stop with its streams intact.
//
// A stop request becomes the result after one more cut, from which the job can be resumed. The ranks
// stay frozen from that cut until they get SIGTERM.
type ending struct {
	stopRequest *gangpb.JobResult
	// hasQueuedStopCut is set once that cut is requested, and previousCheckpointID is the job's checkpoint then.
	hasQueuedStopCut     bool
	previousCheckpointID uint64
	exits                map[uint32]*workerpb.RankExit
	// abnormalExitTime is when the first abnormal exit was reported.
	abnormalExitTime time.Time
	result           *gangpb.JobResult
	gracePeriod      time.Duration
	// sharedStateOpen is set once there is a job directory to save.
	sharedStateOpen bool
	// stopped is set once every host has answered Stop.
	stopped   bool
	saveCount int
	// saveFailureTime is when the first attempt to save the output failed.
	saveFailureTime time.Time
}

func (e *ending) isPending() bool {
	return e.result != nil || e.stopRequest != nil || !e.abnormalExitTime.IsZero()
}

// decide sets the job's result, unless it has one.
func (e *ending) decide(result *gangpb.JobResult, gracePeriod time.Duration) {
	if e.result == nil {
		e.result, e.gracePeriod = result, gracePeriod
	}
}

// decideFromStopRequest adds note, unless it is empty, to the request's reason.
func (e *ending) decideFromStopRequest(note string) {
	result, gracePeriod := proto.CloneOf(e.stopRequest), terminationGracePeriod
	if result.IsForced {
		gracePeriod = 0
	}
	if note != "" {
		result.Reason += "; " + note
	}
	e.decide(result, gracePeriod)
}

func (e *ending) fail(failure *workerpb.Failure) {
	if e.stopRequest != nil {
		e.decideFromStopRequest(failure.Message)
	}
	e.decide(&gangpb.JobResult{State: gangpb.JobState_JOB_STATE_FAILED, ExitCode: failure.ExitCode, Reason: failure.Message, Cause: failure.BuildCause()}, 0)
}

func (e *ending) recordExit(now time.Time, exit *workerpb.RankExit) {
	e.exits[exit.Rank] = exit
	if exit.Abnormal && e.abnormalExitTime.IsZero() {
		e.abnormalExitTime = now
	}
}

// decideFromExits takes the earliest abnormal exit, since later ones are usually its consequences,
// and otherwise the highest exit code.
func (e *ending) decideFromExits() {
	exits := slices.SortedFunc(maps.Values(e.exits), func(a, b *workerpb.RankExit) int {
		return cmp.Or(a.Time.AsTime().Compare(b.Time.AsTime()), cmp.Compare(a.Rank, b.Rank))
	})
	decisive := slices.MaxFunc(exits, func(a, b *workerpb.RankExit) int { return cmp.Compare(a.Code, b.Code) })
	if index := slices.IndexFunc(exits, (*workerpb.RankExit).GetAbnormal); index >= 0 {
		decisive = exits[index]
	}
	if decisive.Code == 0 && !decisive.Abnormal {
		e.decide(&gangpb.JobResult{State: gangpb.JobState_JOB_STATE_SUCCEEDED}, 0)
		return
	}
	cause := &gangpb.Cause{Kind: gangpb.CauseRankFailed}
	if decisive.ExceededMemoryLimit {
		cause.Kind = gangpb.CauseMemoryLimit
	}
	e.decide(&gangpb.JobResult{
		State: gangpb.JobState_JOB_STATE_FAILED, ExitCode: cmp.Or(decisive.Code, 1), Reason: fmt.Sprintf("rank %d %s", decisive.Rank, decisive.Description),
		Cause: cause,
	}, 0)
}

// requestStop takes the leader's newest stop request. A forced one ends a grace period in progress.
func (c *Coordinator) requestStop(request *gangpb.JobResult) {
	e := &c.ending
	if request.IsForced && e.gracePeriod > 0 && !e.stopped && !c.done {
		e.gracePeriod = 0
		kill := &workerpb.Signal{Signal: int32(syscall.SIGKILL)}
		c.broadcast(c.listHosts(), 0, &workerpb.Command{Step: &workerpb.Command_Signal{Signal: kill}}, func(results, *workerpb.Failure) {})
	}
	e.stopRequest = request
}

// advanceStopCut takes the cut that precedes a requested stop, and then decides the result.
func (c *Coordinator) advanceStopCut() {
	e := &c.ending
	if !c.started || e.stopRequest.IsForced {
		e.decideFromStopRequest("")
		return
	}
	if !e.abnormalExitTime.IsZero() {
		// The job is failing, and a cut would replace a checkpoint from which it can run.
		return
	}
	if !e.hasQueuedStopCut {
		if c.interruptOperation(); c.done || c.active != nil {
			return
		}
		e.hasQueuedStopCut, e.previousCheckpointID, c.schedule.abortCount, c.schedule.retryTime = true, c.job.Checkpoint.GetId(), 0, time.Time{}
		c.queue = slices.Insert(c.queue, 0, Task{Checkpoint: &gangpb.CheckpointRequest{Continuation: gangpb.Continuation_CONTINUATION_STOP}})
	}
	switch {
	case c.active != nil:
	case slices.ContainsFunc(c.queue, isStopCut):
		if c.isCutDue() {
			c.startCut()
		}
	case c.job.Checkpoint.GetId() == e.previousCheckpointID:
		e.decideFromStopRequest(fmt.Sprintf("no checkpoint could be saved before the stop, so the newest is %d", e.previousCheckpointID))
	default:
		e.decideFromStopRequest("")
	}
}

func isStopCut(task Task) bool {
	return task.Checkpoint.GetContinuation() == gangpb.Continuation_CONTINUATION_STOP
}

func (c *Coordinator) interruptOperation() {
	if c.active != nil && c.active.interruptible {
		c.endOperation(ErrEnding)
	}
}

func (c *Coordinator) advanceEnding() {
	e := &c.ending
	graceExpired := !e.abnormalExitTime.IsZero() && c.now.Sub(e.abnormalExitTime) >= abnormalExitGracePeriod
	if e.result == nil && c.started && (len(e.exits) == len(c.job.Ranks) || graceExpired) {
		e.decideFromExits()
		c.reportMissedSignals()
	}
	if e.result == nil && e.stopRequest != nil {
		c.advanceStopCut()
	}
	if e.result == nil {
		return
	}
	c.interruptOperation()
	switch {
	case c.done || c.active != nil:
	case !e.sharedStateOpen || !c.started && len(c.job.Checkpoint.GetRanks()) > 0:
		// A commit would replace a checkpoint that may be restorable once the cause is removed.
		c.endWithoutSaving(e.result)
	case !e.stopped:
		c.stopRanks()
	case !c.now.Before(c.schedule.retryTime):
		c.saveOutput()
	}
}

func (c *Coordinator) stopRanks() {
	c.beginOperation(false, func(cause error) {
		if cause != nil && !c.done {
			c.restartAfter(cause)
		}
	})
	stop := &workerpb.Stop{GracePeriod: durationpb.New(c.ending.gracePeriod)}
	c.runStep(c.listHosts(), pauseTimeout, &workerpb.Command{Step: &workerpb.Command_Stop{Stop: stop}}, func(results) {
		c.ending.stopped, c.schedule.abortCount, c.schedule.retryTime = true, 0, time.Time{}
		c.endOperation(nil)
		c.saveOutput()
	})
}

// saveOutput commits the job directory and the logs together with the job's result.
func (c *Coordinator) saveOutput() {
	c.beginOperation(false, c.retrySavingOutput)
	hosts := []string{c.job.Coordinator}
	c.askLeader(c.newPlanRequest(), func(plan proto.Message) {
		c.runStep(hosts, pauseTimeout, newCaptureCommand(), func(results) {
			c.runSave(hosts, &workerpb.Save{Plan: plan.(*gangpb.CheckpointPlan)}, c.commitOutput)
		})
	})
}

func (c *Coordinator) commitOutput(saved results) {
	checkpoint, err := c.assembleCheckpoint(saved, 0)
	if err != nil {
		c.failOperation(workerpb.NewFailure(workerpb.Broken, err))
		return
	}
	c.askLeaderToCommit(&gangpb.CommitCheckpointRequest{
		Job: c.getIncarnation(), Checkpoint: checkpoint, Continuation: gangpb.Continuation_CONTINUATION_END, Result: c.ending.result,
	}, func() { c.finish(ErrEnding) })
}

// retrySavingOutput handles a failed save. A job that succeeded never ends so without its output: it
// waits for a second host, restarts elsewhere, or is canceled.
func (c *Coordinator) retrySavingOutput(cause error) {
	if c.done {
		return
	}
	e := &c.ending
	c.backOffAfterAbort(cause)
	e.saveCount++
	e.saveFailureTime = cmp.Or(e.saveFailureTime, c.now)
	switch {
	case e.saveCount < maxFinalSaveCount:
	case e.stopRequest.GetState() == gangpb.JobState_JOB_STATE_CANCELED:
		c.abandonOutput(e.stopRequest, cause)
	case e.result.State == gangpb.JobState_JOB_STATE_SUCCEEDED:
		if !errors.Is(cause, ErrRefused) {
			failure := workerpb.NewFailure(workerpb.Broken, fmt.Errorf("the output could not be saved: %w", cause))
			failure.Host = c.job.Coordinator
			c.restartAfter(failure)
		}
	case c.now.Sub(e.saveFailureTime) >= finalSavePeriod:
		c.abandonOutput(e.result, cause)
	}
}

// abandonOutput ends the job with the files and logs of its checkpoint, and says so in its reason.
func (c *Coordinator) abandonOutput(result *gangpb.JobResult, cause error) {
	result = proto.CloneOf(result)
	result.Reason += "; " + c.job.Checkpoint.DescribeUnsavedOutput(cause.Error())
	c.endWithoutSaving(result)
}

func (c *Coordinator) endWithoutSaving(result *gangpb.JobResult) {
	c.finish(ErrEnding)
	c.callLeader(&gangpb.EndJobRequest{Job: c.getIncarnation(), Result: result}, func(Reply) {})
}
