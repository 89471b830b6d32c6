package coordinator

// A batch job takes a cut only on demand. State that cannot be saved fails that cut or move, and the job runs on.

// needsOnlyDirectory reports whether a cut that is due may omit the ranks, because no restart would use them.
func (c *Coordinator) needsOnlyDirectory() bool {
	return c.job.Spec.IsBatch() && len(c.checkpointTasks) == 0 && !c.isHeld() && (!c.job.Spec.RestartsAfterFault() || c.hasUnsavableState)
}
