package scheduler

import (
	"cmp"
	"slices"

	"github.com/gang-cluster/gang/internal/base/label"
)

// MaxBatchJobsPerHost bounds the batch jobs that run on one host at a time.
const MaxBatchJobsPerHost = 64

// BatchUsage is what batch jobs take of commodity zones.
type BatchUsage struct {
	JobCount int
	// CPUs and MemoryBytes are what the jobs have declared. Load also counts one CPU for each job that has declared none.
	CPUs, MemoryBytes, Load int64
	// DirectoryBytes is the agent's memory for the entries of the jobs' directories.
	DirectoryBytes int64
}

// NewBatchUsage returns the usage of one job. Zeros mean undeclared.
func NewBatchUsage(cpuCount uint32, memoryBytes uint64) BatchUsage {
	return BatchUsage{JobCount: 1, CPUs: int64(cpuCount), MemoryBytes: int64(memoryBytes), Load: max(int64(cpuCount), 1)}
}

// Add returns u plus count times other. The count may be negative.
func (u BatchUsage) Add(other BatchUsage, count int) BatchUsage {
	factor := int64(count)
	return BatchUsage{u.JobCount + other.JobCount*count, u.CPUs + other.CPUs*factor, u.MemoryBytes + other.MemoryBytes*factor, u.Load + other.Load*factor,
		u.DirectoryBytes + other.DirectoryBytes*factor}
}

// BatchRequest describes a batch job that needs a host.
type BatchRequest struct {
	Usage BatchUsage
	HostNeeds
	// Host, unless it is empty, is the only candidate.
	Host string
	// CPUClass is set for a job that has state.
	CPUClass *string
	// ExcludedHosts are never selected, and AvoidHosts only if no other has room.
	ExcludedHosts, AvoidHosts []string
	// NeedsHostWithoutRanks is set for a job that is known to slow ranks.
	NeedsHostWithoutRanks bool
}

// countBatchCPUs includes the reserved CPUs while no rank runs, and the free ones if the zones share them.
func (h *Host) countBatchCPUs() int64 {
	if h.Used.CPUs == 0 || h.CommodityCPUCount <= 0 {
		return int64(max(h.CommodityCPUCount, 0)) + h.Capacity.CPUs - h.Used.CPUs
	}
	return int64(h.CommodityCPUCount)
}

func (h *Host) isCandidate(request BatchRequest) bool {
	return (request.Host == "" || h.Name == request.Host) && (request.CPUClass == nil || h.CPUClass == *request.CPUClass) &&
		!slices.Contains(request.ExcludedHosts, h.Name) && (!request.NeedsHostWithoutRanks || h.Used.CPUs == 0) && request.permits(h)
}

// hasBatchRoom reports whether the host can take a job with usage beside those with used.
func (h *Host) hasBatchRoom(used, usage BatchUsage) bool {
	total := used.Add(usage, 1)
	return total.JobCount <= MaxBatchJobsPerHost && (usage.CPUs == 0 || total.CPUs <= h.countBatchCPUs()) &&
		(usage.MemoryBytes == 0 || h.CommodityMemoryBytes == 0 || total.MemoryBytes <= h.CommodityMemoryBytes) && h.hasDirectoryRoom(used, usage)
}

// hasDirectoryRoom admits one directory of any size, so that every job can run.
func (h *Host) hasDirectoryRoom(used, usage BatchUsage) bool {
	return usage.DirectoryBytes == 0 || used.DirectoryBytes == 0 || h.BatchDirectoryBytes == 0 || used.DirectoryBytes+usage.DirectoryBytes <= h.BatchDirectoryBytes
}

func (h *Host) isHarmedByBatchWork() bool {
	return h.Used.CPUs > 0 && (h.IsThrottled || h.SinceStraggler != nil && *h.SinceStraggler < minDisturbedTime)
}

// SelectBatchHost returns the host for a batch job, or nil. It avoids hosts on which batch work slows
// ranks, and fills the CPUs of hosts without ranks first.
func (c *Cluster) SelectBatchHost(request BatchRequest) *Host {
	// getOverload is 0 while the job finds idle CPUs.
	getOverload := func(h *Host) int64 { return (h.Batch.Load + request.Usage.Load - 1) / max(1, h.countBatchCPUs()) }
	isEligible := func(h *Host) bool { return h.isCandidate(request) && h.hasBatchRoom(h.Batch, request.Usage) }
	return c.selectBest(isEligible, func(a, b *Host) int {
		return cmp.Or(
			CompareTrueFirst(!slices.Contains(request.AvoidHosts, a.Name), !slices.Contains(request.AvoidHosts, b.Name)),
			CompareTrueFirst(!a.isHarmedByBatchWork(), !b.isHarmedByBatchWork()),
			cmp.Compare(getOverload(a), getOverload(b)),
			request.compareDrains(a, b),
			CompareTrueFirst(a.Used.CPUs == 0, b.Used.CPUs == 0),
			cmp.Compare(int(a.Noise/noiseStep), int(b.Noise/noiseStep)),
			cmp.Compare(a.Batch.Load, b.Batch.Load),
			cmp.Compare(a.Used.CPUs, b.Used.CPUs),
		)
	})
}

// QueuedBatchJob is a batch job that waits for a host.
type QueuedBatchJob struct {
	Request BatchRequest
	Precedence
	Quota QuotaDemand
}

// BatchAdmission is the decision on one queued batch job. A job without a host waits.
type BatchAdmission struct {
	Host         string
	AwaitedQuota *Quota
}

// AdmitBatchJobs decides on each of jobs, and charges the hosts and quotas of those that start. jobs are in
// the order of their submission, and loads has the BatchUsage.Load of each owner's running jobs, which it raises.
//
// Among jobs of equal priority, the owner with the least load goes first. The first job that waits only for other
// batch jobs keeps later ones off one host, so that small jobs cannot starve it.
func (c *Cluster) AdmitBatchJobs(jobs []QueuedBatchJob, loads map[string]int64) []BatchAdmission {
	entries := make([]queueEntry, len(jobs))
	for index, job := range jobs {
		entries[index] = queueEntry{Precedence: job.Precedence, index: index}
	}
	admissions, pass := make([]BatchAdmission, len(jobs)), batchPass{cluster: c, isRefused: map[refusalKey]bool{}}
	for index := range iterateFairly(entries, loads) {
		job, admission := &jobs[index], &admissions[index]
		if admission.AwaitedQuota = job.Quota.FindAwaitedQuota(); admission.AwaitedQuota != nil {
			continue
		}
		if admission.Host = pass.admit(job.Request); admission.Host != "" {
			job.Quota.Charge()
			loads[job.Owner] += job.Request.Usage.Load
		}
	}
	return admissions
}

// batchPass is the state of one call of AdmitBatchJobs, in which free room only shrinks.
type batchPass struct {
	cluster   *Cluster
	heldHosts []string
	isRefused map[refusalKey]bool
}

type refusalKey struct {
	usage          BatchUsage
	host, cpuClass string
	constraint     label.Constraint
}

func (p *batchPass) admit(request BatchRequest) string {
	key := refusalKey{usage: request.Usage, host: request.Host, constraint: request.Constraint}
	if request.CPUClass != nil {
		key.cpuClass = *request.CPUClass
	}
	if p.isRefused[key] {
		return ""
	}
	request.ExcludedHosts = slices.Concat(request.ExcludedHosts, p.heldHosts)
	if target := p.cluster.SelectBatchHost(request); target != nil {
		target.Batch = target.Batch.Add(request.Usage, 1)
		return target.Name
	}
	p.isRefused[key] = true
	fitsAlone := func(h *Host) bool { return h.isCandidate(request) && h.hasBatchRoom(BatchUsage{}, request.Usage) }
	if len(p.heldHosts) == 0 {
		if held := p.cluster.selectBest(fitsAlone, func(a, b *Host) int { return cmp.Compare(a.Batch.Load, b.Batch.Load) }); held != nil {
			p.heldHosts = []string{held.Name}
		}
	}
	return ""
}
