package coordinator

import (
	"time"

	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// The job has one clock of the time in which its ranks could run. It stands still in outages, holds, the pauses
// of cuts and moves, and while a call of the job waits for the cluster. Each checkpoint saves it, so a rollback turns it back. The leader gets it with the progress, and the
// hosts from Shared.WatchUnpausedTime. See journal/one-clock-of-running-time.md.

// maxReportGap is the longest silence of a host that counts as running time. Unlike the failure timeout, no overload extends it.
const maxReportGap = 1500 * time.Millisecond

// unpausedTicks measures by the coordinator's uptime, so that a pause of its host adds nothing.
type unpausedTicks struct {
	lastUptime time.Duration
	// hasLateHost is set if the newest tick found a host or a link silent for maxReportGap.
	hasLateHost bool
	// silentLinkEnd is the uptime until which a host's report of a silent link applies.
	silentLinkEnd time.Duration
	callDelays    callDelays
	// unconfirmed are the ticks after which some host has not reported yet, oldest first.
	unconfirmed []unpausedTick
}

type unpausedTick struct{ endUptime, duration time.Duration }

// countUnpausedTick lets a tick count once every host has reported after it, because an outage begins before it is detected.
func (c *Coordinator) countUnpausedTick() {
	ticks, uptime := &c.detector.ticks, c.detector.uptime
	tick, oldestReport := unpausedTick{endUptime: uptime, duration: uptime - ticks.lastUptime}, c.findOldestReport()
	ticks.lastUptime = uptime
	if ticks.hasLateHost = oldestReport < uptime-maxReportGap || uptime < ticks.silentLinkEnd; ticks.hasLateHost || c.isInOutage() {
		ticks.unconfirmed = nil
		return
	}
	// A job that is stopped during its start has a grace period too.
	if (c.isRunning() || c.ending.phase == endDecided) && !c.isHeld() && c.getPause() == noPause && !c.omitCallDelay(tick.duration) {
		ticks.unconfirmed = append(ticks.unconfirmed, tick)
	}
	for ; len(ticks.unconfirmed) > 0 && ticks.unconfirmed[0].endUptime <= oldestReport; ticks.unconfirmed = ticks.unconfirmed[1:] {
		c.ledger.AddUnpausedTime(ticks.unconfirmed[0].duration)
	}
}

// observeLinks stops the clock while host reports a silent link, which is an outage only from the failure timeout on.
func (c *Coordinator) observeLinks(host string, report *workerpb.Report) {
	const reportLifetime = 250 * time.Millisecond // It covers the gap between two reports.
	if report.HasSilentLink && c.hosts[host] != nil {
		c.detector.ticks.silentLinkEnd = c.detector.uptime + reportLifetime
	}
}

// findOldestReport returns the uptime since which every host has reported.
func (c *Coordinator) findOldestReport() time.Duration {
	oldest := c.detector.uptime
	for _, state := range c.hosts {
		oldest = min(oldest, state.reportUptime)
	}
	return oldest
}

// GetUnpausedTime returns the job's clock.
func (c *Coordinator) GetUnpausedTime() time.Duration { return c.ledger.GetUnpausedTime() }
