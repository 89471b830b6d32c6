package leader

import (
	"fmt"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/scheduler"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// Silence proves nothing, so each job waits for a suspected host, or for a silent link, until the wait has cost as
// much as the rollback would. A host is evicted once no job waits for it. See journal/suspicion-and-eviction.md.

// jobWait is what the leader keeps about a job's wait. It is not stored. Times are uptimes.
type jobWait struct {
	// isStopped is false while the job may be running without the leader.
	isActive, isStopped bool
	// plansRestart is set if the job restarts only once its standby has slots.
	plansRestart bool
	// awaitsReport is set while the next report of the coordinator decides.
	awaitsReport bool
	// reason is shown as a part of the job's reason.
	reason string
	// graceUntil follows the last time at which the job could not restart. The hosts that make
	// a restart possible may be only the first to return from the same outage.
	graceUntil time.Duration
	// standby is planned again at planAt.
	standby standby
	planAt  time.Duration
}

// silence is the evidence that keeps a job from running, or the leader from knowing that it does. Times are uptimes.
type silence struct {
	// hosts are suspected. If there is none, links is not empty.
	hosts []*host
	// links have two ends that the leader hears.
	links []*statepb.Link
	// outage is the coordinator's current view, or nil.
	outage  *gangpb.Outage
	startAt time.Duration
	// reachedAt is the last time at which the job may have been running. It is not before startAt.
	reachedAt time.Duration
}

// evictSilentHosts interrupts the jobs that have waited long enough, and evicts the suspected hosts that have none left.
func (c *Core) evictSilentHosts() {
	suspected := slices.DeleteFunc(slices.Clone(c.hosts), func(h *host) bool { return !h.isSuspected() })
	hostsByJob := map[*job][]*host{}
	for _, h := range suspected {
		for _, j := range h.jobs {
			hostsByJob[j] = append(hostsByJob[j], h)
		}
	}
	var waiting []*job
	for _, j := range c.jobs {
		if hostsByJob[j] != nil || j.progress.GetOutage() != nil || j.wait.isActive {
			waiting = append(waiting, j)
		}
	}
	slices.SortStableFunc(waiting, c.comparePriorities)
	var cluster *scheduler.Cluster
	for _, j := range waiting {
		evidence := c.findSilence(j, hostsByJob[j])
		if evidence == nil {
			c.endWait(j)
			continue
		}
		if cluster == nil {
			cluster = c.buildCluster((*host).isSchedulable)
		}
		c.advanceWait(cluster, j, evidence)
	}
	for _, h := range suspected {
		if c.isEvictionDue(h) {
			c.failHost(h, c.describeSilence(h))
		}
	}
}

// findSilence returns nil unless the job has something to wait for. suspected are the hosts that the ledger charges for it.
func (c *Core) findSilence(j *job, suspected []*host) *silence {
	if !j.isPlaced() {
		return nil
	}
	coordinator, isUsed := c.hostsByName[j.GetCoordinator()], countNames(append(listRankHosts(j.Job), j.GetCoordinator()))
	suspected = slices.DeleteFunc(slices.Clone(suspected), func(h *host) bool { return isUsed[h.name] == 0 })
	hasProgress := j.progress.GetIncarnation() == j.GetIncarnation()
	switch {
	case hasProgress && coordinator.isLive():
		return c.findReportedSilence(j)
	case len(suspected) == 0 || coordinator.isUndecided():
		return nil
	}
	evidence := &silence{hosts: suspected, startAt: c.uptime, reachedAt: c.uptime}
	for _, h := range suspected {
		evidence.startAt, evidence.reachedAt = min(evidence.startAt, h.liveness.reportedAt), min(evidence.reachedAt, h.getReachedAt())
	}
	if hasProgress {
		// Until its last report, the coordinator vouched for the hosts that only the leader did not hear.
		evidence.startAt = j.progressAt - j.progress.GetOutage().GetDuration().AsDuration()
		if evidence.reachedAt = max(evidence.reachedAt, evidence.startAt); j.progress.GetOutage() != nil {
			evidence.reachedAt = evidence.startAt
		}
	}
	return evidence
}

// findReportedSilence trusts the job's coordinator: a host that it hears only gets no new work.
func (c *Core) findReportedSilence(j *job) *silence {
	outage := j.progress.GetOutage()
	startAt := j.progressAt - outage.GetDuration().AsDuration()
	evidence := &silence{outage: outage, startAt: startAt, reachedAt: startAt}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(outage.ListHosts()))) {
		if h := c.hostsByName[name]; h != nil && h.isSuspected() {
			evidence.hosts = append(evidence.hosts, h)
		}
	}
	if len(evidence.hosts) > 0 {
		return evidence
	}
	addLink := func(reporter, peer string) {
		if reporter != peer && c.isHostLive(reporter) && c.isHostLive(peer) && len(evidence.links) < maxBrokenLinkCount {
			evidence.links = append(evidence.links, j.newLink(reporter, peer))
		}
	}
	for _, name := range outage.GetSilentHosts() {
		addLink(j.GetCoordinator(), name)
	}
	for _, link := range outage.GetLinks() {
		addLink(link.GetReporter(), link.GetPeer())
	}
	if len(evidence.links) == 0 {
		return nil
	}
	return evidence
}

// advanceWait interrupts the job if its wait is over. The slots of its restart stay reserved in cluster.
func (c *Core) advanceWait(cluster *scheduler.Cluster, j *job, evidence *silence) {
	j.wait.isActive, j.wait.isStopped = true, evidence.outage != nil || c.uptime-evidence.reachedAt >= c.detector.timeouts.Failure
	finalAt := evidence.startAt + c.detector.limits.Final
	if j.GetStopRequest().GetIsForced() || c.hasReached(finalAt) {
		c.giveUpWait(j, evidence)
		return
	}
	if j.GetStopRequest() != nil {
		// No coordinator can act on the request during the wait.
		j.stopRequestedAt = c.uptime
		c.endStandby(j)
	}
	deadline := c.computeDeadline(j, evidence)
	// The other jobs have nothing to lose, or do not restart.
	if j.wait.plansRestart = j.GetState() == stateRunning && !j.isBatch() && !j.isLeavingSince(evidence.startAt); j.wait.plansRestart {
		if c.uptime >= j.wait.planAt || j.wait.standby.err == nil && c.uptime >= max(deadline, j.wait.graceUntil) {
			c.updateStandby(cluster, j, evidence)
		}
		if err := j.wait.standby.err; err != nil {
			j.wait.graceUntil = c.uptime + c.detector.timeouts.Failure
			c.setOutageReason(j, evidence, "the job cannot restart elsewhere: "+err.Error())
			return
		}
	}
	if c.hasReached(max(deadline, j.wait.graceUntil)) {
		// Only the coordinator knows of a silent link, which may have returned since its last report.
		if j.wait.awaitsReport = len(evidence.links) > 0 && j.progressAt < deadline; !j.wait.awaitsReport {
			c.giveUpWait(j, evidence)
		}
		return
	}
	c.setOutageReason(j, evidence, fmt.Sprintf("the job waits for up to %v", (min(max(deadline, j.wait.graceUntil), finalAt)-evidence.startAt).Round(time.Second)))
}

// endStandby frees the spare slots of a job that is to end. If it was waiting for such slots, its deadline may have
// passed long ago, so its hosts get one more eviction timeout.
func (c *Core) endStandby(j *job) {
	if j.wait.standby.err != nil {
		j.wait.graceUntil = c.uptime + c.detector.limits.Max
	} else if j.isStopInherited { // The previous leader may have granted that.
		j.wait.graceUntil = max(j.wait.graceUntil, c.detector.limits.Max)
	}
	c.setStandby(j, standby{})
}

// isLeavingSince reports whether the job is to end or be suspended. A preemption counts if it has failed after startAt.
func (j *job) isLeavingSince(startAt time.Duration) bool {
	return j.GetStopRequest() != nil || j.isSuspendRequested || j.suspendCall != 0 || j.suspendAt > max(startAt, 0)+preemptionRetryDelay
}

// computeDeadline returns the uptime at which the job has stood still for as long as its rollback costs.
func (c *Core) computeDeadline(j *job, evidence *silence) time.Duration {
	limits, stoppedAt := c.detector.limits, evidence.reachedAt
	wait := limits.Max
	if !j.isBatch() {
		// A job that runs without the leader is held one interval after its newest checkpoint.
		workAtRisk := c.estimateWorkAtRisk(j, evidence.startAt)
		stoppedAt = min(stoppedAt, evidence.startAt+max(j.GetSpec().GetCheckpointInterval().AsDuration()-workAtRisk, 0))
		if j.GetState() != stateRunning {
			stoppedAt = evidence.startAt
		}
		rollbackCost := workAtRisk + stoppedAt - evidence.startAt + j.startDuration
		if j.GetState() != stateRunning {
			// It would repeat the part of the launch or restore before the silence, and the detection of the silence.
			rollbackCost = max(evidence.startAt-j.placedAt, 0) + c.detector.timeouts.Failure
		}
		if !c.mayBeIsolated() {
			wait = limits.GetWait(rollbackCost)
		}
	}
	deadline := stoppedAt + wait
	if len(evidence.links) > 0 {
		// The hosts of a job find each other a moment after the leader has heard them again.
		for _, name := range append(evidence.outage.ListHosts(), j.GetCoordinator()) {
			if h := c.hostsByName[name]; h != nil {
				deadline = max(deadline, h.returnedAt+c.detector.timeouts.Failure)
			}
		}
	}
	return deadline
}

// estimateWorkAtRisk returns how long the job had run since its newest checkpoint, at the uptime startAt.
func (c *Core) estimateWorkAtRisk(j *job, startAt time.Duration) time.Duration {
	switch {
	case j.GetState() != stateRunning:
		return 0
	case j.progress.GetIncarnation() == j.GetIncarnation():
		return j.progress.GetWorkAtRisk().AsDuration()
	}
	sinceCut := min(c.now.Sub(j.GetCheckpoint().GetCutTime().AsTime()), c.now.Sub(j.record.GetStateTime().AsTime()))
	return max(sinceCut-(c.uptime-startAt), 0)
}

// giveUpWait ends the job's incarnation.
func (c *Core) giveUpWait(j *job, evidence *silence) {
	if len(evidence.hosts) > 0 {
		h := evidence.hosts[0]
		reason, _ := describeFailure(h, c.describeSilence(h))
		for _, lost := range evidence.hosts {
			lost.liveness.isAbandoned = true
		}
		c.interruptJob(j, &gangpb.Cause{Kind: gangpb.CauseHostFailed, Host: h.name}, reason, nil)
		return
	}
	reporter, peer := j.GetCoordinator(), ""
	if silentHosts := evidence.outage.GetSilentHosts(); len(silentHosts) > 0 {
		peer = silentHosts[0]
	} else {
		reporter, peer = evidence.outage.GetLinks()[0].GetReporter(), evidence.outage.GetLinks()[0].GetPeer()
	}
	j.addBrokenLinks(evidence.links)
	reason := fmt.Sprintf("host %s cannot reach host %s, and has waited for %v", reporter, peer, (c.uptime - evidence.startAt).Truncate(time.Second))
	c.interruptJob(j, &gangpb.Cause{Kind: gangpb.CauseHostUnreachable, Host: peer}, reason, nil)
}

func (c *Core) setOutageReason(j *job, evidence *silence, prospect string) {
	cause := evidence.outage.FormatCause()
	if evidence.outage == nil {
		cause = fmt.Sprintf("the leader does not hear host %s", evidence.hosts[0].name)
	}
	if j.GetStopRequest() != nil {
		prospect += " to save its work before it ends; `gang cancel --force` ends it now"
	}
	if reason := cause + ", and " + prospect; j.wait.reason != reason {
		j.wait.reason = reason
		c.effects.ChangedJobs = append(c.effects.ChangedJobs, j.GetId())
	}
}

func (c *Core) endWait(j *job) {
	if j.wait.reason != "" {
		c.effects.ChangedJobs = append(c.effects.ChangedJobs, j.GetId())
	}
	c.setStandby(j, standby{})
	j.wait = jobWait{}
}

// isEvictionDue reports whether nothing is gained by waiting for the suspected host h.
func (c *Core) isEvictionDue(h *host) bool {
	for _, j := range h.jobs {
		if !slices.Contains(j.GetMigration().ListDestinations(), h.name) || j.runsOn(h.name) {
			return false
		}
	}
	switch {
	case len(h.jobs) > 0:
		// It is the destination of a migration. The coordinator aborts that, unless it has moved the ranks already.
		return c.hasReached(h.liveness.reportedAt + c.detector.limits.Final)
	case !h.liveness.isAbandoned && (c.mayBeIsolated() || c.uptime-h.liveness.heardAt < c.detector.timeouts.Failure):
		// A host that answers pings may still be waiting for the previous leader, with a timeout that an overload had extended.
		return c.hasReached(h.liveness.reportedAt + c.detector.limits.Max)
	default:
		return true
	}
}

func (c *Core) describeSilence(h *host) string {
	if silence := c.uptime - h.liveness.heardAt; silence >= c.detector.timeouts.Failure {
		return fmt.Sprintf("no answer for %v", silence.Truncate(time.Second))
	}
	return fmt.Sprintf("no report for %v", (c.uptime - h.liveness.reportedAt).Truncate(time.Second))
}
