package leader

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/scheduler"
)

// requiredCopyCount is the number of hosts that must hold each image (P1).
const requiredCopyCount = 2

// scheduleJobs starts what can start: recovering jobs first, and then the queue.
func (c *Core) scheduleJobs() {
	var recovering, waiting, queued, batch []*job
	c.blockedJobs = nil
	gate := c.newStartGate()
	for _, j := range c.jobs {
		switch {
		case j.wait.plansRestart || j.wait.standby.hosts != nil:
			waiting = append(waiting, j)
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
	if len(recovering)+len(waiting)+len(queued)+len(batch) == 0 {
		return
	}
	cluster := c.buildCluster((*host).isSchedulable)
	for _, j := range c.jobs {
		if j.vacatedSlots != nil {
			cluster.Reserve(j.vacatedSlots, j.getDemand())
		}
	}
	c.recoverWithSpareSlots(cluster, recovering, waiting)
	c.protectRecoveries(cluster, waiting)
	for _, j := range recovering {
		if slots := c.listHeldSlots(j); len(slots) > 0 && slices.ContainsFunc(queued, func(urgent *job) bool { return c.mayPreempt(urgent, j) }) {
			// Its slots are free only for jobs with a higher priority.
			cluster.Release(slots, j.getDemand())
			c.blockQueue(cluster, j)
		}
	}
	quotas := c.newQuotaSet()
	c.admitJobs(cluster, quotas, queued)
	c.startBatchJobs(cluster, quotas, batch)
}

func (c *Core) mayPreempt(urgent, victim *job) bool {
	return !urgent.waitsForLimit() && c.getVictimFilter(urgent).Matches(scheduler.PlacedJob{Precedence: c.getPrecedence(victim)})
}

func (c *Core) admitJobs(cluster *scheduler.Cluster, quotas quotaSet, jobs []*job) {
	queue := make([]*scheduler.QueuedJob, 0, len(jobs))
	for _, j := range jobs {
		if blockingReason := c.findBlockingReason(j); blockingReason != "" {
			c.keepQueued(j, blockingReason)
			continue
		}
		timeLimit, _ := c.getRemainingTime(j)
		request, filter := c.buildRequest(j), c.getVictimFilter(j)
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
	if j.GetSpec().GetNoQueue() && j.GetIncarnation() == 0 && !c.IsStarting() && !slices.ContainsFunc(c.hosts, (*host).isUnheardWithRanks) {
		c.endJob(j, &gangpb.JobResult{State: stateFailed, ExitCode: exitCodeRefused, Reason: "the job cannot start now: " + reason, Cause: &gangpb.Cause{Kind: gangpb.CauseRefused}})
		return
	}
	c.setWaitReason(j, reason)
}

// findBlockingReason returns what, other than a lack of slots, keeps the job from starting, or "".
func (c *Core) findBlockingReason(j *job) string {
	if reason := c.undoneRestore.findWaitReason(j); reason != "" {
		return reason
	}
	if reason := c.findUnreachableImage(j); reason != "" {
		return reason
	}
	if input := c.findUnreachableInput(j); input != nil {
		return "waiting for a host that holds a shared input: " + formatAwaitedHolders(input)
	}
	return c.mentionFullDisks(c.checkCopyHosts(j))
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

// buildRequest describes the job's next incarnation.
func (c *Core) buildRequest(j *job) scheduler.Request {
	request := scheduler.Request{
		RankCount:     j.GetSpec().CountVMs(),
		RanksPerVM:    j.GetSpec().GetVMSize(),
		Demand:        j.getDemand(),
		Disk:          c.buildDiskNeed(j),
		HostNeeds:     c.getHostNeeds(j),
		PreviousHosts: j.record.GetPreviousHosts(),
		AvoidHosts:    c.listSuspects(j),
		CPUClass:      j.getRequiredCPUClass(),
		KeepSpare:     !isActive(j.Job),
	}
	if j.isPlaced() {
		request.PreviousHosts = listRankHosts(j.Job)
	}
	for _, image := range j.GetCheckpoint().GetRanks() {
		request.Holders = append(request.Holders, listHolderHosts(image))
		request.ImageBytes = max(request.ImageBytes, image.GetSizeBytes())
	}
	return request
}

// getRequiredCPUClass returns the only class that can resume the job's checkpoint, or nil.
func (j *job) getRequiredCPUClass() *string {
	if len(j.GetCheckpoint().GetRanks()) == 0 {
		return nil
	}
	return proto.String(j.record.GetCpuClass())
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
