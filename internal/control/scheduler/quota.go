package scheduler

import "slices"

// Quota bounds what the jobs of a user or a group hold together. It serves one pass over the queue.
type Quota struct {
	// Description names the limit and its subject.
	Description string
	Limit, Used int64
	// hasWaiter is set once a job waits for the quota. Later ones wait too, so that small jobs cannot starve it.
	hasWaiter bool
}

// QuotaDemand is the amount that one job takes of each of Quotas. The zero value always fits.
type QuotaDemand struct {
	Quotas []*Quota
	Amount int64
}

// FindExceededQuota returns a quota that the job exceeds even alone, or nil.
func (d QuotaDemand) FindExceededQuota() *Quota {
	for _, quota := range d.Quotas {
		if d.Amount > quota.Limit {
			return quota
		}
	}
	return nil
}

// FindAwaitedQuota returns the quota for which the job must wait, or nil. Call it in the order of the queue.
func (d QuotaDemand) FindAwaitedQuota() *Quota {
	if quota := d.FindExceededQuota(); quota != nil {
		return quota
	}
	for _, quota := range d.Quotas {
		if quota.hasWaiter || quota.Used+d.Amount > quota.Limit {
			quota.hasWaiter = true
			return quota
		}
	}
	return nil
}

// Charge counts the job against its quotas.
func (d QuotaDemand) Charge() {
	for _, quota := range d.Quotas {
		quota.Used += d.Amount
	}
}

// countQuotaOvertakes protects each owner's first job that waits for a quota, as Admit does one that waits for slots. Once
// MaxOvertakeCount later jobs of other owners have started under that quota, it goes before them, so they wait behind it.
func countQuotaOvertakes(admissions []Admission) {
	var started []*QueuedJob
	for _, admission := range admissions {
		if admission.Hosts != nil && len(admission.Job.Quota.Quotas) > 0 {
			started = append(started, admission.Job)
		}
	}
	isCounted := map[string]bool{}
	for _, admission := range admissions {
		job := admission.Job
		if admission.AwaitedQuota == nil || isCounted[job.Owner] || job.Quota.FindExceededQuota() != nil {
			continue
		}
		isCounted[job.Owner] = true
		for _, other := range started {
			if other.Owner != job.Owner && other.Priority == job.Priority && slices.Contains(other.Quota.Quotas, admission.AwaitedQuota) && other.index > job.index {
				job.OvertakeCount++
			}
		}
		job.KeepsSlots = job.OvertakeCount >= MaxOvertakeCount
	}
}
