package leader

// A job has ended once its newest run is over and the files of all its runs are written, or will not be. Dependencies,
// the limits of arrays and the reported states all use this definition.

// hasEnded reports that for the job whose newest run is j.
func (s *jobSet) hasEnded(j *job) bool {
	return j.hasRunEnded() && s.havePreviousRunsEnded(j) && !s.awaitsOtherJob(j)
}

// havePreviousRunsEnded matters for a run that was canceled while the one that it replaces was still ending.
func (s *jobSet) havePreviousRunsEnded(j *job) bool {
	previous := s.jobsByID[j.GetSpec().GetSlurm().GetPreviousRunId()]
	return previous == nil || !previous.isReplaced() || s.hasEnded(previous)
}

func (j *job) hasRunEnded() bool {
	return j.GetState().IsFinal() && !j.IsDeliveryPending() && !j.awaitsClient()
}

// awaitsClient reports whether the job has an output that is not written, and that no host was asked to write.
func (j *job) awaitsClient() bool {
	return j.GetOutputDelivery() == nil && j.GetSpec().GetOutputDirectory() != "" && j.IsOutputUnwritten()
}

// explainAwaitedClient returns "" unless awaitsClient holds.
func (j *job) explainAwaitedClient() string {
	if !j.awaitsClient() {
		return ""
	}
	return "its output is not written until its client or `gang wait " + j.GetId() + "` does that"
}

// failLostOutputs ends the wait for a client that has nothing to write.
func (c *Core) failLostOutputs() {
	for _, j := range c.jobs {
		if j.awaitsClient() && c.isDirectoryLost(j) {
			c.delivery.failDelivery(j, "no copy of it remains")
		}
	}
}
