package leader

import (
	"fmt"

	"github.com/dustin/go-humanize/english"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/scheduler"
)

// A cluster with MaxActiveJobs still accepts extraJobCount jobs of users who have fewer than minJobCountPerUser,
// so that one user's queue does not refuse everyone else's jobs.
const (
	extraJobCount      = 1000
	minJobCountPerUser = 100
)

// checkActiveJobCount takes the numbers of jobs that may not expire: the cluster's, and the submitter's.
func checkActiveJobCount(totalCount, ownCount int) error {
	if totalCount < MaxActiveJobs || ownCount < minJobCountPerUser && totalCount < MaxActiveJobs+extraJobCount {
		return nil
	}
	return status.Errorf(codes.ResourceExhausted, "the cluster has reached its limit of %d jobs that are unfinished or have unfetched output; fetch or remove some", MaxActiveJobs)
}

// isActive reports whether the job counts against its owner's limits and usage. One that recovers keeps its
// part of the limits, so it never waits for them.
func isActive(record *gangpb.Job) bool {
	return holdsHosts(record) || record.GetState() == stateRecovering
}

// countCPUs returns what an MPI job reserves, or what a batch job declares.
func countCPUs(spec *gangpb.JobSpec) int64 {
	if spec.IsBatch() {
		return getBatchUsage(spec).Load
	}
	return int64(spec.CountVMs()*spec.GetVMSize()) * int64(spec.GetCpusPerRank())
}

// quotaSet has the quotas of one pass over the queue.
type quotaSet struct {
	limits limitTable
	// quotas has nil for a subject without a limit.
	quotas map[quotaKey]*scheduler.Quota
}

type quotaKey struct {
	subject subjectKey
	isBatch bool
}

// newQuotaSet charges the jobs that are active.
func (c *Core) newQuotaSet() quotaSet {
	set := quotaSet{limits: c.limits, quotas: map[quotaKey]*scheduler.Quota{}}
	if len(c.limits) > 0 {
		for _, j := range c.jobs {
			if isActive(j.Job) {
				set.getDemand(j.GetOwner(), j.GetSpec()).Charge()
			}
		}
	}
	return set
}

// getDemand has the user's quota before the group's, so that a job that waits for the first holds up no other member.
func (s quotaSet) getDemand(owner *gangpb.Owner, spec *gangpb.JobSpec) scheduler.QuotaDemand {
	if len(s.limits) == 0 {
		return scheduler.QuotaDemand{}
	}
	demand, field, unit := scheduler.QuotaDemand{Amount: countCPUs(spec)}, selectReservedCPUs, "reserved CPU"
	if spec.IsBatch() {
		demand.Amount, field, unit = 1, selectBatchJobs, "batch job"
	}
	for _, subject := range []subjectKey{getUserKey(owner), getGroupKey(owner)} {
		key := quotaKey{subject, spec.IsBatch()}
		quota, isKnown := s.quotas[key]
		if !isKnown {
			quota = newQuota(subject, s.limits.getMaxCount(field, subject), unit)
			s.quotas[key] = quota
		}
		if quota != nil {
			demand.Quotas = append(demand.Quotas, quota)
		}
	}
	return demand
}

// newQuota returns nil if limit is gangpb.Unlimited.
func newQuota(key subjectKey, limit int32, unit string) *scheduler.Quota {
	if limit == gangpb.Unlimited {
		return nil
	}
	subject := gangpb.NewUserSubject(key.user)
	if key.isGroup {
		subject = gangpb.NewGroupSubject(key.gid)
	}
	return &scheduler.Quota{Limit: int64(limit), Description: fmt.Sprintf("the limit of %s for %s", english.Plural(int(limit), unit, ""), subject.Format())}
}

// getJobDemand returns what the job would add to its quotas if it started.
func (s quotaSet) getJobDemand(j *job) scheduler.QuotaDemand {
	if isActive(j.Job) {
		return scheduler.QuotaDemand{}
	}
	return s.getDemand(j.GetOwner(), j.GetSpec())
}

// checkNewJob refuses a job that exceeds a limit even alone, or that has no_queue and would wait for one. Otherwise it charges the job.
func (s quotaSet) checkNewJob(owner *gangpb.Owner, spec *gangpb.JobSpec) error {
	demand := s.getDemand(owner, spec)
	if quota := demand.FindExceededQuota(); quota != nil {
		return status.Errorf(codes.ResourceExhausted, "the job can never fit: %s", explainQuota(demand, quota))
	}
	if quota := demand.FindAwaitedQuota(); quota == nil {
		demand.Charge()
	} else if spec.GetNoQueue() {
		return status.Errorf(codes.ResourceExhausted, "the job cannot start now: %s", explainQuota(demand, quota))
	}
	return nil
}

// explainQuota omits what is in use, whose every change would otherwise change the reason of each waiting job.
func explainQuota(demand scheduler.QuotaDemand, quota *scheduler.Quota) string {
	if demand.Amount > quota.Limit {
		return fmt.Sprintf("it needs %d, which exceeds %s", demand.Amount, quota.Description)
	}
	return "it waits for other jobs under " + quota.Description
}

// keepQueuedForQuota is keepQueued for a job that waits for quota.
func (c *Core) keepQueuedForQuota(j *job, demand scheduler.QuotaDemand, quota *scheduler.Quota) {
	c.keepQueued(j, explainQuota(demand, quota))
	// The time until then gives the job no precedence in the queue.
	j.isWaitReasonQuota, j.waitingSince = true, c.uptime
}

func (j *job) waitsForLimit() bool { return j.isWaitReasonQuota && j.waitReason != "" }
