package leader

import (
	"cmp"
	"fmt"

	"github.com/dustin/go-humanize"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/scheduler"
)

func getBatchUsage(spec *gangpb.JobSpec) scheduler.BatchUsage {
	return scheduler.NewBatchUsage(spec.GetBatchCpuCount(), spec.GetBatchMemoryBytes())
}

// getSavedBatchUsage is getBatchUsage for a job whose input is saved.
func getSavedBatchUsage(record *gangpb.Job) scheduler.BatchUsage {
	usage := getBatchUsage(record.GetSpec())
	usage.DirectoryBytes = int64(min(record.GetCheckpoint().GetInputMemoryBytes(), maxHostCapacity))
	return usage
}

// checkBatchAdmission refuses a batch job that cannot be accepted. Otherwise it returns the upload hosts.
func (c *Core) checkBatchAdmission(spec *gangpb.JobSpec) (uploadHosts []string, err error) {
	if err := validateBatchSettings(spec); err != nil {
		return nil, convertSpecError(err)
	}
	if spec.GetHost() != "" {
		if _, err := c.findHost(spec.GetHost()); err != nil {
			return nil, err
		}
	}
	request := scheduler.BatchRequest{Usage: getBatchUsage(spec), Host: spec.GetHost(), HostNeeds: getInitialHostNeeds(spec)}
	switch target := c.buildCluster((*host).isSchedulable).SelectBatchHost(request); {
	case target != nil:
		uploadHosts = []string{target.Name}
	case len(c.hosts) > 0 && c.buildCluster(func(*host) bool { return true }).CloneEmpty().SelectBatchHost(request) == nil:
		return nil, status.Errorf(codes.ResourceExhausted, "the job can never fit: no host that it may use has %s for batch jobs", describeBatchUsage(request.Usage))
	case spec.GetNoQueue():
		return nil, status.Errorf(codes.ResourceExhausted, "the job cannot start now: %s", explainBatchShortage(request))
	}
	// A draining host still takes a second copy.
	upCount := len(c.listHostNames((*host).isLive))
	if uploadHosts = c.selectUploadHosts(uploadHosts); len(uploadHosts) == 0 || upCount < c.countRequiredCopies(spec) {
		return nil, c.newUploadError(fmt.Sprintf("it needs %d hosts, one of them ready; hosts that are up: %d", c.countRequiredCopies(spec), upCount))
	}
	return uploadHosts, nil
}

func (c *Core) buildBatchRequest(j *job) scheduler.BatchRequest {
	request := scheduler.BatchRequest{Usage: getSavedBatchUsage(j.Job), AvoidHosts: c.listSuspects(j), HostNeeds: c.getHostNeeds(j)}
	if j.GetIncarnation() == 0 || !j.GetSpec().GetMayLeaveHost() {
		request.Host = j.GetSpec().GetHost()
	}
	if len(j.GetCheckpoint().GetRanks()) > 0 {
		request.CPUClass = new(j.record.GetCpuClass())
	}
	return request
}

func (c *Core) startBatchJobs(cluster *scheduler.Cluster, quotas quotaSet, jobs []*job) {
	if len(jobs) == 0 {
		return
	}
	loads := map[string]int64{}
	for _, j := range c.jobs {
		if j.isPlaced() && j.isBatch() {
			loads[j.GetOwner().GetName()] += getBatchUsage(j.GetSpec()).Load
		}
	}
	ready, queue := make([]*job, 0, len(jobs)), make([]scheduler.QueuedBatchJob, 0, len(jobs))
	for _, j := range jobs {
		if input := c.findUnreachableInput(j); input != nil {
			c.keepQueued(j, "waiting for a host that holds the input: "+formatAwaitedHolders(input))
		} else if reason := cmp.Or(c.findUnreachableImage(j), c.explainScheduledDrain(j)); reason != "" {
			c.keepQueued(j, reason)
		} else if c.hasReached(j.startAt) {
			ready = append(ready, j)
			queue = append(queue, scheduler.QueuedBatchJob{Request: c.buildBatchRequest(j), Precedence: c.getPrecedence(j), Quota: quotas.getJobDemand(j)})
		}
	}
	excludedHost := c.describeExcludedHost()
	for index, admission := range cluster.AdmitBatchJobs(queue, loads) {
		switch {
		case admission.Host != "":
			c.startJob(ready[index], []string{admission.Host})
		case admission.AwaitedQuota != nil:
			c.keepQueuedForQuota(ready[index], queue[index].Quota, admission.AwaitedQuota)
		default:
			c.keepQueued(ready[index], joinClauses("; ", explainBatchShortage(queue[index].Request), excludedHost))
		}
	}
}

func explainBatchShortage(request scheduler.BatchRequest) string {
	return mentionConstraint(describeMissingBatchHost(request), request.Constraint)
}

func describeMissingBatchHost(request scheduler.BatchRequest) string {
	switch demand := describeBatchUsage(request.Usage); {
	case demand != "" && request.Host != "":
		return fmt.Sprintf("host %s is not ready, or does not have %s free for batch jobs", request.Host, demand)
	case demand != "":
		return fmt.Sprintf("no host that is ready has %s free for batch jobs", demand)
	case request.Host != "":
		return fmt.Sprintf("host %s is not ready, or runs %d batch jobs, or is kept for an earlier one", request.Host, scheduler.MaxBatchJobsPerHost)
	}
	return fmt.Sprintf("no host is ready with fewer than %d batch jobs, or it is kept for an earlier one", scheduler.MaxBatchJobsPerHost)
}

// describeBatchUsage returns what a job has declared, or "".
func describeBatchUsage(usage scheduler.BatchUsage) string {
	var cpus, memory, directory string
	if usage.CPUs > 0 {
		cpus = fmt.Sprintf("%d CPUs", usage.CPUs)
	}
	if usage.MemoryBytes > 0 {
		memory = humanize.IBytes(uint64(usage.MemoryBytes))
	}
	if usage.DirectoryBytes > 0 {
		directory = humanize.IBytes(uint64(usage.DirectoryBytes)) + " for the names of input files"
	}
	return joinClauses(" and ", cpus, memory, directory)
}

func validateBatchSettings(spec *gangpb.JobSpec) error {
	switch memoryBytes := spec.GetBatchMemoryBytes(); {
	case spec.GetBatchCpuCount() > MaxCPUsPerRank:
		return fmt.Errorf("batch_cpu_count %d is %w of %d", spec.GetBatchCpuCount(), errAboveLimit, MaxCPUsPerRank)
	case memoryBytes > MaxMemoryBytesPerRank:
		return fmt.Errorf("batch_memory_bytes %s is %w of %s", humanize.IBytes(memoryBytes), errAboveLimit, humanize.IBytes(MaxMemoryBytesPerRank))
	case memoryBytes != 0 && memoryBytes < MinMemoryBytesPerRank:
		return fmt.Errorf("batch_memory_bytes %s is below the minimum of %s", humanize.IBytes(memoryBytes), humanize.IBytes(MinMemoryBytesPerRank))
	}
	return nil
}
