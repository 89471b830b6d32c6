package coordinator

import (
	"fmt"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/liveness"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// holdReportDelay is how long after a commit a report of a hold may still predate that commit.
const holdReportDelay = 500 * time.Millisecond

// failureDetector judges hosts by the coordinator's uptime, so that its own stalls are not their silence.
type failureDetector struct {
	clock    liveness.Clock
	uptime   time.Duration
	overload liveness.Overload
	// configuredTimeout is the managers' failure timeout, and hostTimeout what the leader has made of it.
	configuredTimeout, hostTimeout time.Duration
	ticks                          unpausedTicks
}

func (d *failureDetector) getTimeouts() liveness.Timeouts {
	return liveness.ComputeTimeouts(liveness.Extend(d.configuredTimeout, d.hostTimeout, d.overload.GetFactor(d.uptime)))
}

// hostState is what the coordinator last heard from one host.
type hostState struct {
	reportUptime time.Duration
	workAtRisk   time.Duration
	// isSuspected is set from a silence of the failure timeout until the next report.
	isSuspected bool
	// unreachableHosts is that of the newest report.
	unreachableHosts []string
	// releaseTime is when the latest commit ended the host's hold.
	releaseTime                         time.Time
	mayOverflowStaging, needsPrestaging bool
	// reportCount counts reports since output was last confirmed.
	reportCount int
	// sentSignal is the sequence of the newest signal that the host has, or that is on its way.
	sentSignal uint64
}

func (c *Coordinator) observeHost(host string, report *workerpb.Report) {
	for _, open := range c.operations {
		c.observeParticipant(open.getOperation(), host, report)
	}
	state := c.hosts[host]
	if state == nil {
		return
	}
	wasHeld := c.isHeld()
	c.detector.overload.RecordAnswer(c.detector.uptime, c.detector.uptime-state.reportUptime, c.detector.configuredTimeout)
	state.reportUptime, state.workAtRisk = c.detector.uptime, report.WorkAtRisk.AsDuration()
	state.isSuspected, state.unreachableHosts = false, report.UnreachableHosts
	state.mayOverflowStaging, state.needsPrestaging = report.MayOverflowStaging, report.NeedsPrestaging
	if host == c.job.Coordinator {
		c.publication.demand, c.publication.isOutputHeld = report.PublicationDemand, report.IsOutputHeld
	}
	c.heldHosts = slices.DeleteFunc(c.heldHosts, func(other string) bool { return other == host })
	if report.Held && c.now.Sub(state.releaseTime) > holdReportDelay {
		c.heldHosts = append(c.heldHosts, host)
	}
	if !wasHeld && c.isHeld() && c.ending.result == nil {
		c.emit(&gangpb.Event{
			Type:    gangpb.EventJobHeld,
			Host:    host,
			Message: fmt.Sprintf("the ranks ran %v past the newest saved checkpoint and wait for the next", c.getInterval()),
		})
	}
	if report.Held {
		c.mitigator.RecordPause(c.now.Add(-holdReportDelay), c.now)
	}
	c.mitigator.Observe(c.now, host, report.Samples, report.Signals)
	c.recordSamples(host, report.Samples)
	for _, exit := range report.Exits {
		if c.job.FindRankHost(exit.Rank) == host {
			c.observeExit(exit)
		}
	}
	// Once the job is ending, killed ranks break streams. The answers to Stop are the verdict then, unless
	// a full disk keeps the ranks from using their grace period.
	if report.Failure != nil && (c.ending.result == nil || c.ending.isRepeatable() && report.Failure.Cause.GetKind() == gangpb.CauseDiskFull) {
		c.handleFailure(report.Failure)
	}
	c.confirmOutput(state)
}

// observeExit records an exit. An unexplained SIGKILL usually comes from the host, so it restarts
// the job, unless one also ended the previous incarnation and no cut has committed since.
func (c *Coordinator) observeExit(exit *workerpb.RankExit) {
	isRepeated := c.savedOperation == 0 && c.job.Cause.GetKind() == gangpb.CauseUnexplainedKill
	if exit.UnexplainedKill && c.ending.result == nil && !isRepeated {
		c.endIncarnation(&gangpb.RequestRestartRequest{
			Reason: fmt.Sprintf("rank %d %s, which the cluster did not send", exit.Rank, exit.Description),
			Cause:  &gangpb.Cause{Kind: gangpb.CauseUnexplainedKill, Host: c.job.FindRankHost(exit.Rank)},
		})
	}
	c.recordExitForStall(exit)
	c.ending.recordExit(c.now, exit)
}

// confirmOutput counts a report of one host. Two more reports from every host show that all were
// alive at the previous confirmation, since at most one of the two was in flight then.
func (c *Coordinator) confirmOutput(reporter *hostState) {
	reporter.reportCount++
	if c.isOver() || c.ending.isPending() {
		return
	}
	for _, state := range c.hosts {
		if state.reportCount < 2 {
			return
		}
	}
	for _, state := range c.hosts {
		state.reportCount = 0
	}
	c.effects.OutputConfirmed = true
}

func (c *Coordinator) checkLiveness() {
	c.updateOutage()
	c.checkOperationDeadlines()
}

func (c *Coordinator) isHeld() bool {
	return len(c.heldHosts) > 0
}

func (c *Coordinator) releaseHolds() {
	c.heldHosts = nil
	for _, state := range c.hosts {
		state.releaseTime = c.now
	}
}

func (c *Coordinator) getWorkAtRisk() time.Duration {
	var longest time.Duration
	for _, state := range c.hosts {
		sinceReport := c.detector.uptime - state.reportUptime
		if c.isInOutage() {
			// The ranks only polled from the start of the silence until their pause.
			sinceReport = -min(max(state.reportUptime-c.outage.startUptime, 0), c.outage.pauseUptime-c.outage.startUptime)
		}
		longest = max(longest, state.workAtRisk+sinceReport)
	}
	return min(longest, c.getInterval())
}
