package fault

import (
	"slices"
	"time"
)

// partialStepCount allows for the steps in progress at the cut and at the fault.
const partialStepCount = 2

// rollback is a rank that resumed at an earlier step than it had reached.
type rollback struct {
	time                     time.Duration
	rank                     int
	reachedStep, resumedStep int
	// lostTime is the observed running time of the lost steps, without the first and the last.
	lostTime time.Duration
}

// rankProgress is the work of a rank that no rollback has undone.
type rankProgress struct {
	steps []*Step
	// epoch is the number of the rank's rollbacks.
	epoch int
	// newestStartTime is the earliest time at which the rank's newest process may have begun.
	newestStartTime time.Duration
}

func (p *rankProgress) getReachedStep() int {
	if len(p.steps) == 0 {
		return 0
	}
	return p.steps[len(p.steps)-1].Current
}

// rollBack undoes the steps that the process of record, its first, does not have.
func (p *rankProgress) rollBack(record Record) rollback {
	r := rollback{time: record.Time, rank: record.Step.Rank, reachedStep: p.getReachedStep(), resumedStep: record.Step.Previous}
	firstLost := slices.IndexFunc(p.steps, func(step *Step) bool { return step.Current > r.resumedStep })
	for index := firstLost + 1; index < len(p.steps)-1; index++ {
		r.lostTime += p.steps[index].RunningTime
	}
	p.steps = p.steps[:firstLost]
	p.epoch++
	return r
}

// extractRollbacks finds each process whose first step repeats one that its rank had completed. A
// process that a rollback has replaced may run on for a while, and its steps are removed. So is the
// only step of a stale process.
func (c *checker) extractRollbacks(job *jobHistory) (rollbacks []rollback) {
	ranks, epochs, stepCounts := map[int]*rankProgress{}, map[process]int{}, map[process]int{}
	for _, record := range job.steps {
		stepCounts[record.Step.getProcess()]++
		if ranks[record.Step.Rank] == nil {
			ranks[record.Step.Rank] = &rankProgress{}
		}
	}
	var currentSteps []Record
	for _, record := range job.steps {
		step := record.Step
		key, progress := step.getProcess(), ranks[step.Rank]
		if _, isKnown := epochs[key]; !isKnown {
			if step.Current < progress.getReachedStep() {
				if stepCounts[key] == 1 && c.isStale(job, record, progress.newestStartTime) {
					continue
				}
				rollbacks = append(rollbacks, progress.rollBack(record))
			}
			epochs[key], progress.newestStartTime = progress.epoch, record.Time-step.IdleTime-step.UnobservedTime
		}
		if epochs[key] == progress.epoch {
			progress.steps, currentSteps = append(progress.steps, step), append(currentSteps, record)
		}
	}
	job.steps = currentSteps
	return rollbacks
}

// isStale reports whether the process of record, its first, is older than one that began at newestStartTime,
// belongs to an ended incarnation, and outlived it because its host had a fault when it was replaced.
func (c *checker) isStale(job *jobHistory, record Record, newestStartTime time.Duration) bool {
	startTime := record.Time - record.Step.IdleTime
	return startTime < newestStartTime && job.getStatus(startTime).Incarnation < job.getStatus(record.Time).Incarnation &&
		slices.ContainsFunc(c.faults, func(fault Record) bool {
			return fault.Fault.includes(record.Step.Host) && fault.Time <= newestStartTime && newestStartTime <= fault.Fault.EndTime
		})
}

// checkLostWork requires that no rollback loses more running time than one interval. The observer's
// measurement and the steps' nominal duration are both lower bounds, so the larger one counts.
func (c *checker) checkLostWork(job *jobHistory, rollbacks []rollback) {
	for _, r := range rollbacks {
		nominalTime := time.Duration(r.reachedStep-r.resumedStep) * job.shape.StepDuration
		if lostTime := max(r.lostTime, nominalTime-partialStepCount*job.shape.StepDuration); lostTime > job.shape.Interval {
			c.addViolation(PromiseLostWork, "job %d rank %d went from step %d back to step %d at %v and lost %v of running time, expected at most %v",
				job.number, r.rank, r.reachedStep, r.resumedStep, r.time, lostTime, job.shape.Interval)
		}
		for _, fault := range c.faults {
			if fault.Fault.IsLossless && fault.Time <= r.time && r.time <= fault.Fault.EndTime {
				c.addViolation(PromiseLostWork, "job %d rank %d went from step %d back to step %d at %v, in a %q that must lose no work",
					job.number, r.rank, r.reachedStep, r.resumedStep, r.time, fault.Fault.Kind)
			}
		}
		c.MaxLostIntervals = max(c.MaxLostIntervals, max(r.lostTime, nominalTime).Seconds()/job.shape.Interval.Seconds())
		if r.rank == 0 {
			c.RollbackCount++
		}
	}
}
