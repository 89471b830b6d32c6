package coordinator

import (
	"fmt"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// State that cannot be saved fails only the cut or the move that meets it, because its process may end. An MPI job must be rid of
// it when it is held. That can be moments after the state has appeared, so the job first replays with earlier cuts,
// which leave the state most of an interval. See journal/unsavable-state.md.
const (
	// The wait between cuts that nothing demands doubles up to 1/unsavableRetryDivisor of the interval, since each pauses the ranks.
	unsavableRetryDivisor = 20
	// replayIntervalCount is the running time, in intervals, for which a replay takes each cut as early as it may.
	replayIntervalCount = 2
)

// unsavableState describes the cuts since the last commit that have met state that cannot be saved.
type unsavableState struct {
	attemptCount int
	// message is that of the newest failure.
	message   string
	retryTime time.Time
	// workAtRisk is the job's at the newest failure. hasGap is set if the ranks ran for long without an attempt, as in an outage of the managers.
	workAtRisk time.Duration
	hasGap     bool
}

func isUnsavable(failure *workerpb.Failure) bool {
	return failure.Cause.GetKind() == gangpb.CauseUnsavableState
}

// recordUnsavableState reports whether owner has failed for state that cannot be saved, and the job survives that.
func (c *Coordinator) recordUnsavableState(owner protocol, failure *workerpb.Failure) bool {
	isCut, isMove := c.cut != nil && owner == c.cut, c.migration != nil && owner == c.migration && c.migration.phase < migrationPlacing
	switch {
	case !isCut && !isMove || failure.Kind != workerpb.Fatal && !failure.IsMomentary:
		return false
	case c.job.Spec.IsBatch():
		c.hasUnsavableState = c.hasUnsavableState || failure.Kind == workerpb.Fatal || c.schedule.abortCount >= maxTaskAttemptCount
		return true
	case isMove:
		return true
	case failure.Kind == workerpb.Fatal && !isUnsavable(failure):
		return false
	}
	u := &c.schedule.unsavable
	u.message, u.retryTime = failure.Message, c.now.Add(retry.ComputeBackoff(minCutBackoff, u.attemptCount, c.getInterval()/unsavableRetryDivisor))
	if u.attemptCount == 0 && c.isHeld() || u.attemptCount > 0 && c.getWorkAtRisk()-u.workAtRisk > c.getInterval()/4+maxCutBackoff {
		u.hasGap = true
	}
	u.attemptCount, u.workAtRisk = u.attemptCount+1, c.getWorkAtRisk()
	return true
}

// planReplay runs when the ranks start.
func (c *Coordinator) planReplay() {
	if c.job.Cause.GetKind() == gangpb.CauseUnsavableState {
		c.schedule.replayEndTime = c.GetUnpausedTime() + replayIntervalCount*c.getInterval()
	}
}

// endHoldOfUnsavableState fails the job if cuts have met the state for nearly all of the interval: from the first cut, or from an advanced one.
func (c *Coordinator) endHoldOfUnsavableState(failure *workerpb.Failure) {
	isLate := !c.schedule.isCutAdvanced && len(c.job.Checkpoint.GetRanks()) > 0
	isFutileReplay := c.job.Cause.GetKind() == gangpb.CauseUnsavableState && c.savedOperation == 0
	if (isLate || c.schedule.unsavable.hasGap && !isFutileReplay) && !c.ending.isPending() {
		reason := fmt.Sprintf("%s, so the job replays with earlier checkpoints", failure.Message)
		c.endIncarnation(&gangpb.RequestRestartRequest{Reason: reason, Cause: &gangpb.Cause{Kind: gangpb.CauseUnsavableState}})
		return
	}
	c.ending.fail(stepfailure.New(workerpb.Fatal, fmt.Errorf("%s, until the checkpoint interval of %v had passed", failure.Message, c.getInterval())))
}
