package coordinator

// A batch job takes a cut only on demand. State that cannot be saved fails that cut or move, and the job runs on.

// needsOnlyDirectory reports whether a cut that is due may omit the ranks, because no restart would use them.
func (c *Coordinator) needsOnlyDirectory() bool {
	return c.job.Spec.IsBatch() && len(c.checkpointTasks) == 0 && !c.isHeld() && (!c.job.Spec.RestartsAfterFault() || c.hasUnsavableState)
}

// needsStopCut reports whether a cut precedes a requested stop. A batch job takes one only so that a resume does not undo the files of --publish.
// A restore resets outbound connections, so a job that may have one starts over instead, unless it restarts from checkpoints anyway.
func (c *Coordinator) needsStopCut() bool {
	spec := c.job.Spec
	return !spec.IsBatch() || len(spec.PublishedPaths) > 0 && (spec.RestartsAfterFault() || !c.job.HasOutboundDestinations())
}
