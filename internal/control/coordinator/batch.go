package coordinator

import (
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

// A batch job takes a cut on demand, and periodically if a restart would use it. It is never held, so state that cannot be saved
// fails only that cut or move, and the job runs on.

// batchCutPeriod leaves a save one minute of the default checkpoint interval.
const batchCutPeriod = 9 * time.Minute

// schedulePeriodicBatchCut requests each cut like a user, so that one which keeps failing is given up until the next period.
func (c *Coordinator) schedulePeriodicBatchCut() {
	c.runAfter(batchCutPeriod, func() {
		if len(c.checkpointTasks) == 0 && !c.ending.isPending() {
			c.checkpointTasks, c.hasUnsavableState = []Task{{Checkpoint: &gangpb.CheckpointRequest{}}}, false
		}
		c.schedulePeriodicBatchCut()
	})
}

// needsOnlyDirectory reports whether a cut that is due may omit the ranks, because no restart would use them.
func (c *Coordinator) needsOnlyDirectory() bool {
	return c.job.Spec.IsBatch() && len(c.checkpointTasks) == 0 && !c.isHeld() && (!c.job.Spec.RestartsAfterFault() || c.hasUnsavableState)
}
