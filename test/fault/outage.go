package fault

import (
	"slices"
	"time"
)

const (
	// maxResumeDelay separates the end of an outage from a job's next step, which takes about a second.
	maxResumeDelay = 30 * time.Second
	// waitTolerance covers the age of the work at risk that the injector read, and of a host's last report.
	waitTolerance = 5 * time.Second
)

// isWaitOver reports whether the fault has lasted for as long as a job must wait for it.
func isWaitOver(fault Record, now time.Duration) bool {
	return min(now, fault.Fault.EndTime) >= fault.Time+fault.Fault.MinWait-waitTolerance
}

// checkStalls requires each job that was running at the end of an outage to step again soon, unless it has no step left.
func (c *checker) checkStalls(job *jobHistory) {
	for _, fault := range c.faults {
		endTime := fault.Fault.EndTime
		next := slices.IndexFunc(job.steps, func(record Record) bool { return record.Time > endTime })
		if fault.Fault.MinWait > 0 && next > 0 && job.steps[next].Time > c.getDeadline(endTime, maxResumeDelay) {
			c.addViolation(PromiseRecovery, "job %d made its next step %v after the end of the fault %q, expected at most %v",
				job.number, job.steps[next].Time-endTime, fault.Fault.Kind, maxResumeDelay)
		}
	}
}
