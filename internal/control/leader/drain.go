package leader

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

const (
	drainRetryDelay  = time.Second
	drainCallTimeout = 30 * time.Minute
)

// GetDrain returns how far the drain of a host has come, whether or not the host is up.
func (c *Core) GetDrain(name string) (statepb.Drain, error) {
	h, err := c.findHost(name)
	if err != nil {
		return drainNone, err
	}
	return h.record.GetDrain(), nil
}

// drainHosts moves work off draining hosts. Their copies are replaced by repairImages.
func (c *Core) drainHosts() {
	hasSource := slices.ContainsFunc(c.hosts, func(h *host) bool { return h.isStopping() || h.isEvacuated() || h.isDraining() })
	for _, j := range c.jobs {
		if j.GetState() == stateRunning && j.drainCall == 0 && !c.evictUnsavedBatchJob(j) && c.hasReached(j.drainAt) {
			if hasSource && (!j.GetSpec().IsPinned() || c.hostsByName[j.GetCoordinator()].isEvicting) {
				c.evacuateJob(j)
			} else {
				c.setWaitReason(j, "")
			}
			c.moveHarmfulBatchJob(j)
		}
	}
	for _, h := range c.hosts {
		if h.record.GetDrain() == drainInProgress && len(h.jobs) == 0 && !h.mayRunVMs() && !c.holdsNeededCopy(h) {
			c.changeDrainState(h, triggerCompleteDrain, h.record.GetMaintenance(), &gangpb.Event{Type: gangpb.EventHostDrained, Host: h.name, Message: fmt.Sprintf("host %s is drained", h.name)})
		} else if h.record.GetDrain() == drainComplete && h.isLive() && c.holdsNeededCopy(h) {
			// It has taken a copy for lack of other hosts, or another holder has failed.
			c.changeDrainState(h, triggerReopenDrain, h.record.GetMaintenance())
		}
	}
}

// mayRunVMs reports whether the host may have a VM that the ledger no longer counts. A migration needs
// its source for a moment after its commit, and the operator stops the host once it is drained. Only
// the host's own report shows that to a leader that did not see the migration.
func (h *host) mayRunVMs() bool {
	return !h.isDown() && (!h.liveness.isConfirmed || h.load.GetReservedCpusUsed() > 0)
}

// holdsNeededCopy reports whether the host holds an image that lacks its copies elsewhere, or is
// about to receive or write one.
func (c *Core) holdsNeededCopy(h *host) bool {
	isPlanned := func(j *job) bool {
		return slices.Contains(j.listPlannedReplicas(), h.name) || j.cut != nil && slices.Contains(j.cutWriters, h.name)
	}
	hasOnlyLog := func(j *job) bool { return c.findUnsavedLogHost(j) == h }
	return slices.ContainsFunc(c.jobs, isPlanned) || slices.ContainsFunc(c.jobs, hasOnlyLog) || c.holdsImage(h, c.repair.needsRepair) || c.mayHaveNeededBlocks(h)
}

// mayHaveNeededBlocks reports whether a salvage may need the host: it is a source of one, or it has a
// damaged copy of an image whose repair is in progress.
func (c *Core) mayHaveNeededBlocks(h *host) bool {
	for _, j := range c.jobs {
		if !h.storesJob(j.GetId()) {
			continue
		}
		for key, image := range iterateJobImages(j.Job) {
			switch {
			case !c.repair.needsRepair(image):
			case len(c.listLiveHolders(image)) == 0 && slices.Contains(c.repair.listSalvageSources(j, key, image), h.name):
				return true
			case slices.Contains(image.GetLostHolders(), h.name) && c.repair.copies.contains(j, key):
				return true
			}
		}
	}
	return false
}

func (c *Core) holdsImage(h *host, matches func(*gangpb.SavedImage) bool) bool {
	isOnHost := func(holder *gangpb.Holder) bool { return holder.GetHost() == h.name }
	for _, j := range c.jobs {
		for _, image := range iterateJobImages(j.Job) {
			if slices.ContainsFunc(image.GetHolders(), isOnHost) && matches(image) {
				return true
			}
		}
	}
	return false
}

// evacuateJob starts the job's next step away from draining hosts, if it needs one.
func (c *Core) evacuateJob(j *job) {
	source, request, err := c.planDrainStep(j)
	wait := func(err error) {
		c.setWaitReason(j, fmt.Sprintf("%s waits: %s", c.hostsByName[source].describeEvacuation(), status.Convert(err).Message()))
		j.drainAt = c.uptime + drainRetryDelay
	}
	if err != nil {
		wait(err)
		return
	}
	c.setWaitReason(j, "")
	if source == "" {
		return
	}
	j.drainCall = c.startCall(c.hostsByName[j.GetCoordinator()], request, drainCallTimeout, func(result CallResult) {
		if j.drainCall = 0; !j.wait.isActive {
			c.setStandby(j, standby{})
		}
		c.recordEvacuationStep(j, result.Err)
		if result.Err != nil && c.hostsByName[source] != nil {
			if wait(result.Err); j.isBatch() {
				j.drainAt = c.uptime + batchMoveRetryDelay
			}
		}
		c.requestReconcile()
	})
}

// planDrainStep returns a draining, quarantined or stopping host that the job uses, or "", and the request to its coordinator
// that ends or reduces that use.
func (c *Core) planDrainStep(j *job) (source string, request proto.Message, err error) {
	if source, request = c.planRescueStep(j); request != nil {
		return source, request, nil
	}
	if source = c.findJobHost(j, (*host).isLeftUrgently); source != "" {
		request, err = c.planStopStep(j, source)
	} else if source = c.findHostName([]string{j.GetCoordinator()}, (*host).isEvacuated); source != "" {
		request, err = c.planHandover(j)
	} else if source = c.findHostName(listRankHosts(j.Job), (*host).isEvacuated); source != "" {
		request, err = c.planEvacuation(j, source)
	} else if source = c.findDrainingHost(j.listPlannedReplicas()); source != "" {
		// The coordinator asks for a new plan for this cut, and drops the one from before the drain.
		request = &gangpb.CheckpointRequest{Job: j.buildFence()}
		j.drainAt = c.uptime + drainRetryDelay
		if reason := c.checkHostCount((*host).isSchedulable); reason != "" {
			err = errors.New(reason)
		}
	}
	return source, request, err
}

// listPlannedReplicas returns the hosts to which a cut that has not committed may send copies.
func (j *job) listPlannedReplicas() []string {
	if j.cut == nil {
		return nil
	}
	return j.replicas
}

// planHandover returns the request that restarts the job from a fresh cut, if the job fits without
// the draining hosts. It reserves the slots of that restart as the job's standby.
func (c *Core) planHandover(j *job) (*gangpb.CheckpointRequest, error) {
	if reason := c.checkHostCount((*host).mayHoldNewJobs); reason != "" {
		return nil, errors.New(reason)
	}
	handover := &gangpb.CheckpointRequest{Job: j.buildFence(), Continuation: gangpb.Continuation_CONTINUATION_RESTART}
	if j.isBatch() {
		return handover, c.checkBatchHandover(j)
	}
	// A move that has not reserved its destination yet will take the same free slots, so one job goes at a time.
	if other := c.findLeavingJob(); other != nil {
		return nil, fmt.Errorf("job %s goes first", other.GetId())
	}
	cluster := c.buildCluster((*host).isSchedulable)
	if !c.hostsByName[j.GetCoordinator()].avoidsDisk() {
		c.reserveRecoverySlots(cluster, true)
	}
	request := c.buildRequest(j)
	// The job's next cuts correct its estimates, so the drain can wait for them.
	request.CPUClass, request.Disk.GuessedShare, request.Disk.KeepsPreviousHosts = proto.String(j.record.GetCpuClass()), 0, false
	hosts, err := releaseOwnSlots(cluster, j).Place(request)
	if err == nil && !j.wait.isActive && j.GetMigration() == nil {
		c.setStandby(j, standby{hosts: hosts, spareSlots: j.listSpareSlots(hosts)})
	}
	return handover, err
}

// findLeavingJob returns an MPI job whose step away from a host is in progress, or nil.
func (c *Core) findLeavingJob() *job {
	if index := slices.IndexFunc(c.jobs, func(j *job) bool { return j.drainCall != 0 && !j.isBatch() }); index >= 0 {
		return c.jobs[index]
	}
	return nil
}

// checkHandoverFits returns an error if a commit with continuation would stop a job that may stay on its hosts and has no slots
// elsewhere. A failure, a recovery or a change of the leader may have taken them during the save.
func (c *Core) checkHandoverFits(j *job, continuation gangpb.Continuation) error {
	mayBeUrgent := func(h *host) bool { return h.isLeftUrgently() || !h.liveness.isConfirmed }
	if continuation != gangpb.Continuation_CONTINUATION_RESTART || j.isBatch() || j.GetStopRequest() != nil ||
		c.findJobHost(j, (*host).isEvacuated) == "" || c.findJobHost(j, mayBeUrgent) != "" {
		return nil
	}
	request := c.buildRequest(j)
	request.CPUClass = proto.String(j.record.GetCpuClass())
	cluster := c.buildCluster(func(h *host) bool { return !h.isAbsent() && h.isInService() && !h.isDiskFull() })
	if _, err := releaseOwnSlots(cluster, j).Place(request); err != nil {
		return fmt.Errorf("the job no longer fits on other hosts: %w", err)
	}
	return nil
}

// planEvacuation returns the request that moves all ranks from source in one freeze, to as few hosts as
// take even shares of them, or else as many as one host takes.
func (c *Core) planEvacuation(j *job, source string) (*gangpb.MigrateRequest, error) {
	var ranks []uint32
	for rank, placement := range j.GetRanks() {
		if placement.GetHost() == source {
			ranks = append(ranks, uint32(rank))
		}
	}
	isUrgent := c.hostsByName[source].isLeftUrgently() || c.hostsByName[source].avoidsDisk()
	for hostCount := uint32(1); int(hostCount) <= len(ranks); hostCount++ {
		if _, err := c.selectDestinations(j, ranks, "", &gangpb.ReserveMigrationRequest{MaxDestinationCount: hostCount}); err == nil {
			return &gangpb.MigrateRequest{Job: j.buildFence(), Ranks: j.GetSpec().ListVMRanks(ranks...), MaxDestinationCount: hostCount, IsUrgent: isUrgent}, nil
		}
	}
	for {
		_, err := c.selectDestinations(j, ranks, "", nil)
		if err == nil {
			return &gangpb.MigrateRequest{Job: j.buildFence(), Ranks: j.GetSpec().ListVMRanks(ranks...), IsUrgent: isUrgent}, nil
		}
		if ranks = ranks[:len(ranks)-1]; len(ranks) == 0 {
			return nil, err
		}
	}
}

// explainBlockedDrain returns why a drain waits for a batch job or for a copy of the job, or "".
func (c *Core) explainBlockedDrain(j *job) string {
	if j.GetSpec().IsPinned() && j.isPlaced() && c.hostsByName[j.GetCoordinator()].isDraining() {
		return fmt.Sprintf("the drain of host %s waits for the end of this batch job", j.GetCoordinator())
	}
	if !slices.ContainsFunc(c.hosts, (*host).isDraining) {
		return ""
	}
	if h := c.findUnsavedLogHost(j); h != nil && h.isDraining() {
		return joinClauses(": ", fmt.Sprintf("the drain of host %s waits until that has saved this job's log, or the job is removed", h.name), j.batchLog.lastError)
	}
	for _, image := range iterateJobImages(j.Job) {
		if !c.repair.needsRepair(image) {
			continue
		}
		holders := c.listLiveHolders(image)
		isDestination := func(h *host) bool { return h.isSchedulable() && !slices.Contains(holders, h.name) }
		if source := c.findDrainingHost(holders); source != "" && !slices.ContainsFunc(c.hosts, isDestination) {
			return fmt.Sprintf("the drain of host %s waits: no other host can take its copy of this job's data", source)
		} else if source != "" && j.disk.lacksRepairRoom {
			return fmt.Sprintf("the drain of host %s waits: no other host has the disk space for its copy of this job's data", source)
		}
	}
	return ""
}
