package leader

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/scheduler"
)

const (
	// requiredCopyCount is the number of hosts that must hold each image (P1).
	requiredCopyCount = 2
	// recoveryHoldTimeout is how long a job that cannot recover keeps queued jobs off its slots.
	recoveryHoldTimeout = 10 * time.Minute
	// After repeatedFailureCount failures in a row, a restart waits for up to suspectAvoidanceTimeout
	// for slots that are not on its suspects.
	repeatedFailureCount    = 3
	suspectAvoidanceTimeout = 15 * time.Second
)

// scheduleJobs starts what can start: recovering jobs first, and then the queue.
func (c *Core) scheduleJobs() {
	var recovering, queued, batch []*job
	gate := c.newStartGate()
	for _, j := range c.jobs {
		switch {
		case j.isPlaced() || j.GetState().IsFinal() || j.GetState() == stateUploading:
		case c.failIfLost(j):
		case c.isHeldByMissingMount(j):
		case j.GetAwaitsDependencies() || c.deferJob(gate, j):
		case j.isBatch() && j.GetState() != stateSuspended:
			batch = append(batch, j)
		case j.GetState() == stateRecovering:
			recovering = append(recovering, j)
		case j.GetState() == stateQueued || j.isPreempted():
			queued = append(queued, j)
		}
	}
	if len(recovering)+len(queued)+len(batch) == 0 {
		return
	}
	cluster := c.buildCluster((*host).isSchedulable)
	firstBlocked := c.recoverWithSpareSlots(cluster, recovering)
	for _, j := range recovering {
		if slots := c.listHeldSlots(j); !j.isPlaced() && len(slots) > 0 && slices.ContainsFunc(queued, func(urgent *job) bool { return c.mayPreempt(urgent, j) }) {
			// Its slots are free only for jobs with a higher priority.
			cluster.Release(slots, j.getDemand())
			if firstBlocked == nil || c.comparePriorities(j, firstBlocked) < 0 {
				firstBlocked = j
			}
		}
	}
	quotas := c.newQuotaSet()
	c.admitJobs(cluster, quotas, queued, firstBlocked)
	c.startBatchJobs(cluster, quotas, batch)
}

// listHeldSlots returns the host of each slot that is kept for a recovering job.
func (c *Core) listHeldSlots(j *job) []string {
	if c.uptime-j.waitingSince >= recoveryHoldTimeout {
		return nil
	}
	return j.record.GetPreviousHosts()
}

func (c *Core) mayPreempt(urgent, victim *job) bool {
	return !urgent.waitsForLimit() && c.getVictimFilter(urgent).Matches(scheduler.PlacedJob{Precedence: c.getPrecedence(victim)})
}

// recoverJobs places the jobs that can restart, and leaves the previous slots of the others reserved
// in cluster. It returns the first job that the queue must wait for, or nil.
func (c *Core) recoverJobs(cluster *scheduler.Cluster, jobs []*job) (firstBlocked *job) {
	slices.SortStableFunc(jobs, c.comparePriorities)
	// unheld lacks the holds that keep one job's lost ranks off the slots of another job's survivors.
	unheld := cluster.Clone()
	for _, j := range jobs {
		cluster.Reserve(c.listHeldSlots(j), j.getDemand())
	}
	for _, j := range jobs {
		if slices.ContainsFunc(j.record.GetPreviousHosts(), c.isHostAbsent) {
			// The back-off is for failures that may repeat, and the next incarnation will not use that host.
			j.startAt = min(j.startAt, j.waitingSince+coalescingDelay)
		}
		if !c.hasReached(j.startAt) {
			firstBlocked = cmp.Or(firstBlocked, j)
			continue
		}
		if index := slices.IndexFunc(j.record.GetPreviousHosts(), c.isAwaited); index >= 0 {
			c.setWaitReason(j, fmt.Sprintf("waiting to hear from host %s", j.record.GetPreviousHosts()[index]))
			firstBlocked = cmp.Or(firstBlocked, j)
			continue
		}
		if blockingReason := c.findBlockingReason(cluster, j); blockingReason != "" {
			c.setWaitReason(j, blockingReason)
			continue
		}
		request := c.buildRequest(j)
		if j.restartHosts != nil {
			request.PreviousHosts = j.restartHosts
		}
		cluster.Release(c.listHeldSlots(j), request.Demand)
		hosts, err := c.placeRestart(cluster, j, request)
		if err != nil {
			hosts, err = c.placeRestart(unheld, j, request)
		}
		if err != nil {
			reason := c.mentionFullDisks(err.Error())
			if firstBlocked == nil {
				if victimIDs, _ := scheduler.NewPreemption(cluster, c.listPlacedJobs()).SelectVictims(request, c.getVictimFilter(j)); len(victimIDs) > 0 {
					reason = c.preemptJobs(j, victimIDs)
				}
			}
			c.setWaitReason(j, reason)
			cluster.Reserve(c.listHeldSlots(j), request.Demand)
			if _, err := cluster.CloneEmpty().Place(request); err == nil {
				firstBlocked = cmp.Or(firstBlocked, j)
			}
			continue
		}
		cluster.ReservePlacement(hosts, request)
		unheld.ReservePlacement(hosts, request)
		c.startJob(j, hosts)
	}
	return firstBlocked
}

// placeRestart is cluster.Place, except that a job never returns to both ends of a broken link, and
// that one that keeps failing waits for other jobs' slots, for up to suspectAvoidanceTimeout, before
// it returns to its newest suspect.
func (c *Core) placeRestart(cluster *scheduler.Cluster, j *job, request scheduler.Request) ([]string, error) {
	hosts, err := cluster.Place(request)
	if err == nil {
		err = c.checkLinks(j, hosts)
	}
	suspects := j.record.GetSuspectHosts()
	if err != nil || len(suspects) == 0 || j.record.GetFailureCount() < repeatedFailureCount || !slices.Contains(hosts, suspects[0]) {
		return hosts, err
	}
	if alone, _ := cluster.CloneEmpty().Place(request); slices.Contains(alone, suspects[0]) || c.hasReached(j.startAt+suspectAvoidanceTimeout) {
		return hosts, nil
	}
	return nil, fmt.Errorf("waiting for slots that avoid host %s", suspects[0])
}

func (c *Core) admitJobs(cluster *scheduler.Cluster, quotas quotaSet, jobs []*job, recovering *job) {
	queue := make([]*scheduler.QueuedJob, 0, len(jobs))
	for _, j := range jobs {
		blockingReason, filter := c.findBlockingReason(cluster, j), c.getVictimFilter(j)
		if recovering != nil && !filter.Outranks(c.getPrecedence(recovering)) {
			blockingReason = fmt.Sprintf("the recovery of job %s goes first", recovering.GetId())
		}
		if blockingReason != "" {
			c.keepQueued(j, blockingReason)
			continue
		}
		timeLimit, _ := c.getRemainingTime(j)
		request := c.buildRequest(j)
		request.LeavesNoisyHosts = true
		queue = append(queue, &scheduler.QueuedJob{
			ID:            j.GetId(),
			Request:       request,
			Precedence:    filter.Precedence,
			Quota:         quotas.getJobDemand(j),
			TimeLimit:     timeLimit,
			WaitTime:      c.uptime - j.waitingSince,
			OvertakeCount: j.overtakeCount,
			KeepsSlots:    j.keepsSlots,
			MayPreempt:    !j.GetSpec().GetNoQueue() || j.GetIncarnation() > 0,
			VictimOwner:   filter.VictimOwner,
		})
	}
	excludedHost := c.describeExcludedHost()
	for _, admission := range cluster.Admit(queue, c.listTimeLimitedJobs(), c.listPlacedJobs()...) {
		j := c.jobsByID[admission.Job.ID]
		j.overtakeCount, j.keepsSlots = admission.Job.OvertakeCount, admission.Job.KeepsSlots
		switch {
		case admission.Hosts != nil:
			c.startJob(j, admission.Hosts)
		case admission.AwaitedQuota != nil:
			c.keepQueuedForQuota(j, admission.Job.Quota, admission.AwaitedQuota)
		case admission.IsPreempting:
			c.setWaitReason(j, c.preemptJobs(j, admission.VictimIDs))
		default:
			c.keepQueued(j, joinClauses("; ", admission.Reason, excludedHost))
		}
	}
}

// keepQueued records why the job cannot start now, or refuses it if it must not wait.
func (c *Core) keepQueued(j *job, reason string) {
	if j.GetSpec().GetNoQueue() && j.GetIncarnation() == 0 && !c.IsStarting() {
		c.endJob(j, &gangpb.JobResult{State: stateFailed, ExitCode: exitCodeRefused, Reason: "the job cannot start now: " + reason, Cause: &gangpb.Cause{Kind: gangpb.CauseRefused}})
		return
	}
	c.setWaitReason(j, reason)
}

// findBlockingReason returns what, other than a lack of slots, keeps the job from starting, or "".
func (c *Core) findBlockingReason(cluster *scheduler.Cluster, j *job) string {
	if reason := c.findUnreachableImage(j); reason != "" {
		return reason
	}
	if input := c.findUnreachableInput(j); input != nil {
		return "waiting for a host that holds a shared input: " + formatAwaitedHolders(input)
	}
	return c.mentionFullDisks(checkHostCount(cluster))
}

// findUnreachableImage returns why the job waits for an image of its checkpoint, or "".
func (c *Core) findUnreachableImage(j *job) string {
	for name, image := range iterateImages(j.GetCheckpoint()) {
		if !slices.ContainsFunc(listHolderHosts(image), c.isHostLive) {
			return fmt.Sprintf("waiting for a host that holds %s of checkpoint %d: %s", name.format(j.GetSpec()), j.GetCheckpoint().GetId(), formatAwaitedHolders(image))
		}
	}
	return ""
}

// mentionFullDisks adds to a reason for waiting, unless it is empty, that a host is left out for its disk or a quarantine.
func (c *Core) mentionFullDisks(reason string) string {
	if reason == "" {
		return ""
	}
	return joinClauses("; ", reason, c.describeExcludedHost())
}

// describeExcludedHost returns "" if no host has a full disk or is quarantined.
func (c *Core) describeExcludedHost() string {
	if index := slices.IndexFunc(c.hosts, (*host).isDiskFull); index >= 0 {
		return fmt.Sprintf("the disk of host %s is full", c.hosts[index].name)
	}
	if index := slices.IndexFunc(c.hosts, (*host).isQuarantined); index >= 0 {
		return fmt.Sprintf("host %s is quarantined", c.hosts[index].name)
	}
	return ""
}

func checkHostCount(cluster *scheduler.Cluster) string {
	if cluster.CountHosts() < requiredCopyCount {
		return fmt.Sprintf("checkpoints need %d hosts; available hosts: %d", requiredCopyCount, cluster.CountHosts())
	}
	return ""
}

// failIfLost fails a job that holds no hosts if some image has no copy left, and reports if it did.
func (c *Core) failIfLost(j *job) bool {
	isSuspended := j.GetState() == stateSuspended && !j.isPreempted()
	if isSuspended && c.isRestorePending {
		// A host that the backup lacks may still connect.
		return false
	}
	for name := range iterateImages(j.GetCheckpoint()) {
		if c.repair.isImageLost(j, name) {
			reason := fmt.Sprintf("every copy of %s of checkpoint %d is lost to wiped or damaged disks", name.format(j.GetSpec()), j.GetCheckpoint().GetId())
			c.endJob(j, &gangpb.JobResult{State: stateFailed, ExitCode: exitCodeFailure, Reason: reason, Cause: buildLossCause(j.GetCheckpoint(), name)})
			return true
		}
	}
	return !isSuspended && c.failIfSharedInputIsLost(j)
}

func (c *Core) buildRequest(j *job) scheduler.Request {
	request := scheduler.Request{
		RankCount:     j.GetSpec().CountVMs(),
		RanksPerVM:    j.GetSpec().GetVMSize(),
		Demand:        j.getDemand(),
		Disk:          c.buildDiskNeed(j),
		HostNeeds:     c.getHostNeeds(j),
		PreviousHosts: j.record.GetPreviousHosts(),
		AvoidHosts:    c.listSuspects(j),
		KeepSpare:     j.GetState() != stateRecovering,
	}
	for _, image := range j.GetCheckpoint().GetRanks() {
		request.Holders = append(request.Holders, listHolderHosts(image))
		request.ImageBytes = max(request.ImageBytes, image.GetSizeBytes())
	}
	if len(request.Holders) > 0 {
		request.CPUClass = proto.String(j.record.GetCpuClass())
	}
	return request
}

func (c *Core) listTimeLimitedJobs() []scheduler.RunningJob {
	var running []scheduler.RunningJob
	for _, j := range c.jobs {
		if remaining, isLimited := c.getRemainingTime(j); isLimited && j.isPlaced() && !j.isBatch() {
			running = append(running, scheduler.RunningJob{Hosts: listRankHosts(j.Job), Demand: j.getDemand(), DiskCharges: j.listPendingDiskBytes(), RemainingTime: remaining})
		}
	}
	return running
}
