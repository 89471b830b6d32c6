package fault

import (
	"context"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

const (
	accountPeriod = 100 * time.Millisecond
	// usageTolerance covers the starts and ends of jobs between two samples.
	usageTolerance = 0.03
)

// Account is a sample of what the jobs of a cluster's only user hold, and of what `gang usage` has charged for them.
type Account struct {
	// Held counts the jobs that are starting, running or recovering in one list, and Limit is the user's limits.
	Held  Resources `json:"held"`
	Limit Resources `json:"limit"`
	// Charged is in CPU-seconds.
	Charged         Resources `json:"charged"`
	ChargedJobCount int       `json:"charged_job_count"`
}

// Resources has a value for MPI jobs and one for batch jobs, each of which has one CPU.
type Resources struct {
	Reserved float64 `json:"reserved"`
	Batch    float64 `json:"batch"`
}

// RecordAccount appends a sample, unless no leader answers.
func (w *Workload) RecordAccount(ctx context.Context, limit Resources) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	list, listErr := w.Client.ListJobs(ctx, &gangpb.ListJobsRequest{})
	usage, usageErr := w.Client.GetUsage(ctx, &gangpb.GetUsageRequest{})
	if listErr != nil || usageErr != nil {
		return
	}
	account := &Account{Limit: limit}
	for _, job := range list.Jobs {
		switch {
		case job.State != gangpb.JobState_JOB_STATE_STARTING && job.State != gangpb.JobState_JOB_STATE_RUNNING && job.State != gangpb.JobState_JOB_STATE_RECOVERING:
		case job.Spec.IsBatch():
			account.Held.Batch++
		default:
			account.Held.Reserved += float64(job.Spec.CountRanks())
		}
	}
	for _, owner := range usage.Owners {
		account.Charged.Reserved += owner.Usage.ReservedCpuSeconds
		account.Charged.Batch += owner.Usage.BatchCpuSeconds
		account.ChargedJobCount += int(owner.Usage.JobCount)
	}
	w.History.Append(Record{Account: account})
}

// checkAccounts requires that no sample exceeds a limit, and that the last one has charged for each job and
// CPU-second of the others once.
func (c *checker) checkAccounts() {
	if len(c.accounts) == 0 {
		return
	}
	// A change between two samples may have been at any time.
	var minimum, maximum Resources
	for index, record := range c.accounts {
		held, limit, previous := record.Account.Held, record.Account.Limit, c.accounts[max(index-1, 0)]
		if held != previous.Account.Held && (held.Reserved > limit.Reserved || held.Batch > limit.Batch) {
			c.addViolation(PromiseLimits, "the jobs held %+v at %v, expected at most %+v", held, record.Time, limit)
		}
		seconds := (record.Time - previous.Time).Seconds()
		minimum.Reserved += seconds * min(held.Reserved, previous.Account.Held.Reserved)
		maximum.Reserved += seconds * max(held.Reserved, previous.Account.Held.Reserved)
		minimum.Batch += seconds * min(held.Batch, previous.Account.Held.Batch)
		maximum.Batch += seconds * max(held.Batch, previous.Account.Held.Batch)
	}
	isWithin := func(value, minimum, maximum float64) bool {
		return minimum*(1-usageTolerance) <= value && value <= maximum*(1+usageTolerance)
	}
	last := c.accounts[len(c.accounts)-1].Account
	if !isWithin(last.Charged.Reserved, minimum.Reserved, maximum.Reserved) || !isWithin(last.Charged.Batch, minimum.Batch, maximum.Batch) || last.ChargedJobCount != c.JobCount {
		c.addViolation(PromiseLimits, "the usage is %+v CPU-seconds of %d jobs, expected from %+v to %+v of %d", last.Charged, last.ChargedJobCount, minimum, maximum, c.JobCount)
	}
}
