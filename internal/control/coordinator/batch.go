package coordinator

import (
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// A batch job takes a cut only on demand. State that cannot be saved fails that cut or move, and the job runs on.

// recordUnsavableState reports whether owner has failed for state that cannot be saved, and the job survives that. An MPI job
// survives only a move, because the state may be gone by its next cut.
func (c *Coordinator) recordUnsavableState(owner protocol, failure *workerpb.Failure) bool {
	isCut, isMove := c.cut != nil && owner == c.cut, c.migration != nil && owner == c.migration && c.migration.phase < migrationPlacing
	if !isCut && !isMove || failure.Kind != workerpb.Fatal && !failure.IsMomentary {
		return false
	}
	if !c.job.Spec.IsBatch() {
		return isMove
	}
	c.hasUnsavableState = c.hasUnsavableState || failure.Kind == workerpb.Fatal || c.schedule.abortCount >= maxTaskAttemptCount
	return true
}

// needsOnlyDirectory reports whether a cut that is due may omit the ranks, because no restart would use them.
func (c *Coordinator) needsOnlyDirectory() bool {
	return c.job.Spec.IsBatch() && len(c.checkpointTasks) == 0 && !c.isHeld() && (!c.job.Spec.RestartsAfterFault() || c.hasUnsavableState)
}
