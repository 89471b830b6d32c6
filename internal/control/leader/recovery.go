package leader

import (
	"fmt"
	"slices"
	"time"

	"github.com/gang-cluster/gang/internal/control/scheduler"
)

// A job needs hosts while it is recovering and unplaced, and while it waits for a silent host without a standby. In both
// cases it has the same rights. It takes free slots before the queue. Until it fits, no queued job that does not outrank it
// starts on a host that it can use, and no drain moves ranks into its slots. Jobs of a lower priority are suspended for it,
// ranks are moved if that makes room, and hosts leave a quarantine that yields. See journal/rights-of-a-recovery.md.

const (
	// recoveryHoldTimeout is how long a job that cannot recover keeps other jobs off its slots.
	recoveryHoldTimeout = 10 * time.Minute
	// After repeatedFailureCount failures in a row, a restart waits for up to suspectAvoidanceTimeout
	// for slots that are not on its suspects.
	repeatedFailureCount    = 3
	suspectAvoidanceTimeout = 15 * time.Second
)

func (j *job) needsHosts() bool {
	if j.isPlaced() {
		return j.wait.plansRestart && j.wait.standby.hosts == nil
	}
	return j.GetState() == stateRecovering && !j.isBatch()
}

// releaseOwnSlots returns a copy of cluster in which the slots that the ledger charges for j are free.
func releaseOwnSlots(cluster *scheduler.Cluster, j *job) *scheduler.Cluster {
	released := cluster.Clone()
	released.Release(slices.Concat(listRankHosts(j.Job), j.GetMigration().ListDestinations(), j.wait.standby.spareSlots), j.getDemand())
	return released
}

// listHeldSlots returns the host of each slot that is kept for a recovering job. Only an administrator restores a
// missing mount, so no slots stay idle for that.
func (c *Core) listHeldSlots(j *job) []string {
	switch {
	case j.isPlaced() || !j.needsHosts() || c.uptime-j.waitingSince >= recoveryHoldTimeout || j.getMissingPath() != "":
		return nil
	case j.restartHosts != nil:
		return j.restartHosts
	}
	return j.record.GetPreviousHosts()
}

// reserveRecoverySlots charges the slots that are kept for recoveries. With reservesFreeSlots, those include all that a blocked one could use.
func (c *Core) reserveRecoverySlots(cluster *scheduler.Cluster, reservesFreeSlots bool) {
	for _, j := range c.jobs {
		cluster.Reserve(c.listHeldSlots(j), j.getDemand())
	}
	for _, j := range c.blockedJobs {
		if reservesFreeSlots && j.needsHosts() {
			cluster.ReserveFreeSlots(c.buildRequest(j))
		}
	}
}

// blockQueue keeps the hosts that j can use from the queued jobs that do not outrank it.
func (c *Core) blockQueue(cluster *scheduler.Cluster, j *job) {
	request := scheduler.Request{Demand: j.getDemand(), HostNeeds: c.getHostNeeds(j), CPUClass: j.getRequiredCPUClass()}
	cluster.AddBlockedRecovery(scheduler.BlockedRecovery{ID: j.GetId(), Request: request, Precedence: c.getPrecedence(j)})
}

// recordShortage takes a job that does not fit. If it waits for hosts to return, free slots would not help it.
func (c *Core) recordShortage(cluster *scheduler.Cluster, j *job) {
	if _, err := cluster.CloneEmpty().Place(c.buildRequest(j)); err == nil {
		c.blockQueue(cluster, j)
		c.blockedJobs = append(c.blockedJobs, j)
	}
}

// isUnheardWithRanks reports whether a job may be waiting for the host, which only the previous leader knew.
func (h *host) isUnheardWithRanks() bool {
	return !h.liveness.isConfirmed && h.isUndecided() && h.used.CPUs > 0
}

// protectRecoveries follows recoverJobs. It applies the rights of the jobs that wait for a silent host, and makes room for blocked jobs.
func (c *Core) protectRecoveries(cluster *scheduler.Cluster, waiting []*job) {
	for _, j := range waiting {
		if j.needsHosts() && c.findBlockingReason(j) == "" {
			c.recordShortage(cluster, j)
		}
	}
	for _, h := range c.hosts {
		if !h.isUnheardWithRanks() {
			continue
		}
		for _, j := range h.listJobs() {
			if !j.isBatch() {
				c.blockQueue(cluster, j)
			}
		}
	}
	slices.SortStableFunc(c.blockedJobs, c.comparePriorities)
	c.defragmentSlots(cluster)
}

// recoverJobs places the jobs that can restart, and leaves the held slots of the others reserved in cluster. A job gets
// another's held slots only if it has a higher priority, or the other cannot use them now. The result is a copy of cluster
// without such holds.
func (c *Core) recoverJobs(cluster *scheduler.Cluster, jobs []*job) (unheld *scheduler.Cluster) {
	slices.SortStableFunc(jobs, c.comparePriorities)
	unheld = cluster.Clone()
	for _, j := range jobs {
		cluster.Reserve(c.listHeldSlots(j), j.getDemand())
	}
	var remaining []*job
	for index, j := range jobs {
		if c.isRestartDelayed(j) {
			c.blockQueue(cluster, j)
			unheld.Reserve(c.listHeldSlots(j), j.getDemand())
		} else if blockingReason := c.findBlockingReason(j); blockingReason != "" {
			c.setWaitReason(j, blockingReason)
		} else if c.tryRestart(j, cluster, cluster, unheld) != nil {
			remaining = append(remaining, j)
		}
		if index+1 == len(jobs) || c.comparePriorities(j, jobs[index+1]) != 0 {
			c.recoverInHeldSlots(cluster, unheld, remaining)
			remaining = nil
		}
	}
	return unheld
}

// isRestartDelayed reports whether the recovering job waits for a few seconds, whatever slots there are.
func (c *Core) isRestartDelayed(j *job) bool {
	if slices.ContainsFunc(j.record.GetPreviousHosts(), c.isHostAbsent) {
		// The back-off is for failures that may repeat, and the next incarnation will not use that host.
		j.startAt = min(j.startAt, j.waitingSince+coalescingDelay)
	}
	if !c.hasReached(j.startAt) {
		return true
	}
	index := slices.IndexFunc(j.record.GetPreviousHosts(), c.isAwaited)
	if index >= 0 {
		c.setWaitReason(j, fmt.Sprintf("waiting to hear from host %s", j.record.GetPreviousHosts()[index]))
	}
	return index >= 0
}

// tryRestart starts the job if it fits in candidate, which is one of cluster and unheld, and charges both.
func (c *Core) tryRestart(j *job, candidate, cluster, unheld *scheduler.Cluster) error {
	request, heldSlots := c.buildRequest(j), c.listHeldSlots(j)
	if j.restartHosts != nil {
		request.PreviousHosts = j.restartHosts
	}
	cluster.Release(heldSlots, request.Demand)
	hosts, err := c.placeRestart(candidate, j, request)
	if err != nil {
		cluster.Reserve(heldSlots, request.Demand)
		return err
	}
	cluster.ReservePlacement(hosts, request)
	unheld.ReservePlacement(hosts, request)
	c.startJob(j, hosts)
	return nil
}

// recoverInHeldSlots takes jobs of one priority that do not fit in cluster. Those that do not fit in unheld either preempt others if they can.
func (c *Core) recoverInHeldSlots(cluster, unheld *scheduler.Cluster, jobs []*job) {
	var placed []scheduler.PlacedJob
	for _, j := range jobs {
		err := c.tryRestart(j, unheld, cluster, unheld)
		if err == nil {
			placed = nil
			continue
		}
		if placed == nil {
			placed = c.listPlacedJobs()
		}
		released := cluster.Clone()
		released.Release(c.listHeldSlots(j), j.getDemand())
		if victimIDs := c.selectVictims(released, placed, j, c.buildRequest(j)); len(victimIDs) > 0 {
			c.setWaitReason(j, c.preemptJobs(j, victimIDs))
			placed = nil
		} else {
			c.setWaitReason(j, c.mentionFullDisks(err.Error()))
		}
		c.recordShortage(cluster, j)
	}
}

// selectVictims returns the IDs of those of placed that j must preempt for request to fit in cluster, or nil.
func (c *Core) selectVictims(cluster *scheduler.Cluster, placed []scheduler.PlacedJob, j *job, request scheduler.Request) []string {
	filter := c.getVictimFilter(j)
	if !slices.ContainsFunc(placed, filter.Matches) {
		return nil
	}
	victimIDs, _ := scheduler.NewPreemption(cluster, placed).SelectVictims(request, filter)
	return victimIDs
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
