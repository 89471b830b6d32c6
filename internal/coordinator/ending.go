package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/worker/workerpb"
)

const (
	// abnormalExitGracePeriod lets the other ranks print their own errors after one has failed.
	abnormalExitGracePeriod = time.Second
	// terminationGracePeriod separates SIGTERM from SIGKILL when a job is canceled.
	terminationGracePeriod = 2 * time.Second
	// maxFinalSaveCount is the number of attempts to save a finished job's output.
	maxFinalSaveCount = 8
)

// ending tracks why and how the job ends.
//
// A rank's exit is not trusted at once, because a peer's crash makes healthy ranks fail too. It
// becomes the job's result only after every host has answered Stop with its streams intact.
type ending struct {
	exits map[uint32]*workerpb.RankExit
	// abnormalExitTime is when the first abnormal exit was reported.
	abnormalExitTime time.Time
	result           *gangpb.JobResult
	gracePeriod      time.Duration
	// sharedStateOpen is set once there is a job directory to save.
	sharedStateOpen bool
	// stopped is set once every host has answered Stop.
	stopped   bool
	saveCount int
}

func (e *ending) isPending() bool {
	return e.result != nil || !e.abnormalExitTime.IsZero()
}

// decide sets the job's result, unless it has one.
func (e *ending) decide(result *gangpb.JobResult, gracePeriod time.Duration) {
	if e.result == nil {
		e.result, e.gracePeriod = result, gracePeriod
	}
}

func (e *ending) fail(exitCode int32, reason string) {
	e.decide(&gangpb.JobResult{State: gangpb.JobState_JOB_STATE_FAILED, ExitCode: exitCode, Reason: reason}, 0)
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
	e.fail(cmp.Or(decisive.Code, 1), fmt.Sprintf("rank %d %s", decisive.Rank, decisive.Description))
}

func (c *Coordinator) advanceEnding() {
	e := &c.ending
	graceExpired := !e.abnormalExitTime.IsZero() && c.now.Sub(e.abnormalExitTime) >= abnormalExitGracePeriod
	if e.result == nil && c.started && (len(e.exits) == len(c.job.Ranks) || graceExpired) {
		e.decideFromExits()
	}
	if e.result == nil {
		return
	}
	if c.active != nil && c.active.interruptible {
		c.endOperation(ErrEnding)
	}
	switch {
	case c.done || c.active != nil:
	case !e.sharedStateOpen || !c.started && len(c.job.Checkpoint.GetRanks()) > 0:
		// A commit would replace a checkpoint that may be restorable once the cause is removed.
		c.endWithoutSaving("")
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
		c.ending.stopped, c.schedule.retryTime = true, time.Time{}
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

// retrySavingOutput handles a failed save. A job that succeeded never ends without its output: it
// waits for a second host, or restarts elsewhere.
func (c *Coordinator) retrySavingOutput(cause error) {
	if c.done {
		return
	}
	c.backOffAfterAbort(cause)
	c.ending.saveCount++
	switch {
	case c.ending.saveCount < maxFinalSaveCount:
	case c.ending.result.State != gangpb.JobState_JOB_STATE_SUCCEEDED:
		c.endWithoutSaving(fmt.Sprintf("; its last output could not be saved: %v", cause))
	case !errors.Is(cause, ErrRefused):
		c.requestRestart(fmt.Sprintf("the output could not be saved: %v", cause), c.job.Coordinator)
	}
}

func (c *Coordinator) endWithoutSaving(reasonSuffix string) {
	result := proto.CloneOf(c.ending.result)
	result.Reason += reasonSuffix
	c.finish(ErrEnding)
	c.callLeader(&gangpb.EndJobRequest{Job: c.getIncarnation(), Result: result}, func(Reply) {})
}
