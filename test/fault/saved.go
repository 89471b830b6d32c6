package fault

import (
	"slices"
	"time"
)

const requiredHolderCount = 2

// announcement is what a client has learned about one checkpoint.
type announcement struct {
	checkpoint uint64
	// time is that of the first status with the checkpoint.
	time time.Duration
	// holders has, for each image, all hosts that a status has listed.
	holders [][]string
}

// add merges a status that has holders. One with another checkpoint begins a new announcement.
func (a *announcement) add(record Record) {
	status := record.Status
	if status.Checkpoint != a.checkpoint || len(status.Holders) != len(a.holders) {
		*a = announcement{checkpoint: status.Checkpoint, time: record.Time, holders: make([][]string, len(status.Holders))}
	}
	for index, hosts := range status.Holders {
		if index < len(status.LostHolders) {
			hosts = slices.Concat(hosts, status.LostHolders[index])
		}
		a.holders[index] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.holders[index], hosts))))
	}
}

// listHolders returns the hosts that have held an image of the checkpoint that is the newest at now.
func (j *jobHistory) listHolders(now time.Duration) []string {
	var newest announcement
	for _, record := range j.statuses {
		if record.Time <= now && len(record.Status.Holders) > 0 {
			newest.add(record)
		}
	}
	return slices.Concat(newest.holders...)
}

// checkHolders requires that no checkpoint replaces a newer one, and that each image has had two holders
// since its commit, whatever faults there are. It may lack only one that a status has named, as a
// holder or as a lost one, and whose copy a fault has destroyed.
func (c *checker) checkHolders(job *jobHistory) {
	var newest announcement
	for _, record := range job.statuses {
		status := record.Status
		if len(status.Holders) == 0 {
			continue
		}
		if status.Checkpoint < newest.checkpoint {
			c.addViolation(PromiseSaved, "job %d has checkpoint %d at %v, after checkpoint %d", job.number, status.Checkpoint, record.Time, newest.checkpoint)
			continue
		}
		newest.add(record)
		for index, hosts := range status.Holders {
			accounted := slices.DeleteFunc(slices.Clone(newest.holders[index]), func(host string) bool {
				return !slices.Contains(hosts, host) && !c.isCopyDestroyed(job, host, newest.time, record.Time)
			})
			if len(accounted) < requiredHolderCount {
				c.addViolation(PromiseSaved, "job %d checkpoint %d has image %d on %v at %v, and had it on %v; expected %d holders",
					job.number, status.Checkpoint, index, hosts, record.Time, newest.holders[index], requiredHolderCount)
			}
		}
	}
}

// isCopyDestroyed reports whether a fault destroyed the copies on host between a commit that was
// announced at announceTime and now. Later checkpoints inherit the blocks that a latent fault damaged.
func (c *checker) isCopyDestroyed(job *jobHistory, host string, announceTime, now time.Duration) bool {
	return slices.ContainsFunc(c.faults, func(record Record) bool {
		fault := record.Fault
		return fault.DestroysCopies && fault.includes(host) && record.Time <= now &&
			(announceTime <= c.getDeadline(fault.EndTime, switchoverPeriod) || fault.IsLatent && job.hasExistedAt(record))
	})
}

// checkSaved requires that no rank goes back behind a checkpoint that a client was told is saved.
func (c *checker) checkSaved(job *jobHistory, rollbacks []rollback) {
	for _, record := range job.operations {
		if record.Operation.Name != OperationCheckpoint || record.Operation.Error != "" {
			continue
		}
		for _, r := range rollbacks {
			if savedStep := job.findSavedStep(r.rank, record); r.time > record.Time && r.resumedStep < savedStep {
				c.addViolation(PromiseSaved, "job %d rank %d resumed at step %d at %v, but step %d was confirmed as saved at %v",
					job.number, r.rank, r.resumedStep, r.time, savedStep, record.Time)
			}
		}
	}
}

// findSavedStep returns a lower bound on the step that a successful checkpoint request saved: the
// rank's step at the request, or the one at which it resumed if it restarted before the reply.
func (j *jobHistory) findSavedStep(rank int, request Record) (savedStep int) {
	var incarnation uint64
	// A process can make a step after the status of the next incarnation, so the status at its start counts.
	incarnations := map[process]uint64{}
	for _, record := range j.steps {
		key := record.Step.getProcess()
		if _, isKnown := incarnations[key]; !isKnown {
			incarnations[key] = j.getStatus(record.Time - record.Step.IdleTime).Incarnation
		}
		switch step := record.Step; {
		case step.Rank != rank:
		case record.Time <= request.Operation.StartTime:
			savedStep, incarnation = step.Current, incarnations[key]
		case record.Time <= request.Time:
			savedStep, incarnation = min(savedStep, step.Previous), incarnations[key]
		case incarnation != request.Operation.Incarnation:
			return min(savedStep, step.Previous)
		default:
			return savedStep
		}
	}
	return savedStep
}
