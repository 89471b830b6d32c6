package leader

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/liveness"
)

const (
	// startupPeriod is the time for which a new leader delays answers that need all hosts.
	startupPeriod   = time.Second
	maxPingInterval = 500 * time.Millisecond
	// The silence of more than one host in massSilenceRatio, and of more than minMassSilenceCount, is
	// a mass silence. So is that of more than half.
	massSilenceRatio    = 20
	minMassSilenceCount = 4
	// backoffFailureCount restarts in a row for broken links double the failure timeout of the job's
	// hosts until its next commit, and so does each further one.
	backoffFailureCount = 3
)

// hostLiveness is the evidence about one host. Times are uptimes.
type hostLiveness struct {
	// isConfirmed is set once the host has reported in this term.
	isConfirmed bool
	reportedAt  time.Duration
	// heardAt is the time of the newest report or reply to a ping.
	heardAt time.Duration
	ping    CallID
	pingAt  time.Duration
	// hasRefusedPing is set if the newest ping found no process at the address.
	hasRefusedPing bool
	// probe is the outstanding probe from another host, and probedAt the time of the newest that succeeded.
	probe                 CallID
	probedAt, nextProbeAt time.Duration
	// isAbandoned is set once a job has restarted without the suspected host.
	isAbandoned bool
}

type failureDetector struct {
	// configuredTimeout is the operator's failure timeout. timeouts derive from it, extended by overload.
	configuredTimeout time.Duration
	overload          liveness.Overload
	timeouts          liveness.Timeouts
	limits            liveness.EvictionLimits
	checkAt           time.Duration
	// graceUntil suspends timeouts.Failure.
	graceUntil time.Duration
	// hasSurvivor is set once an agent process from before this term has connected.
	hasSurvivor bool
}

func newFailureDetector(failureTimeout, evictionTimeout time.Duration) failureDetector {
	initial := liveness.ComputeTimeouts(cmp.Or(failureTimeout, liveness.DefaultTimeout))
	limits := liveness.ComputeEvictionLimits(initial.Failure, cmp.Or(evictionTimeout, liveness.DefaultEvictionTimeout))
	return failureDetector{configuredTimeout: initial.Failure, timeouts: initial, limits: limits, graceUntil: initial.FailoverGrace}
}

// adaptTimeouts derives the timeouts from the overload at uptime, and reports whether they changed.
func (d *failureDetector) adaptTimeouts(uptime time.Duration) (hasChanged bool) {
	failureTimeout := d.configuredTimeout * d.overload.GetFactor(uptime)
	if failureTimeout == d.timeouts.Failure {
		return false
	}
	d.timeouts = liveness.ComputeTimeouts(failureTimeout)
	return true
}

// recordSilence extends the grace period if many hosts are silent at once, because the fault is then
// more likely the leader's or the network's.
func (d *failureDetector) recordSilence(uptime time.Duration, undecidedCount, memberCount int) {
	if undecidedCount > min(max(memberCount/2, 1), max(memberCount/massSilenceRatio, minMassSilenceCount)) {
		d.graceUntil = max(d.graceUntil, uptime+d.timeouts.MassSilenceGrace)
	}
}

// isColdStart reports whether the whole cluster may be returning from a shutdown or a power loss,
// in which case a missing host is more likely slow than lost.
func (c *Core) isColdStart() bool {
	return !c.detector.hasSurvivor && c.uptime < c.detector.timeouts.Session
}

// IsStarting reports whether this leader is so new that agents are still on their way to it.
func (c *Core) IsStarting() bool {
	return c.uptime < startupPeriod && slices.ContainsFunc(c.hosts, (*host).isUndecided)
}

// isAwaited reports whether it will soon be known if the host is there.
func (c *Core) isAwaited(name string) bool {
	h := c.hostsByName[name]
	return h != nil && (h.isUndecided() || !h.liveness.isConfirmed && c.isColdStart())
}

func (c *Core) recordReport(h *host) {
	c.cancelCall(&h.liveness.ping)
	c.cancelCall(&h.liveness.probe)
	if h.isSilent() {
		c.requestReconcile()
	}
	if h.isSilent() || !h.liveness.isConfirmed {
		h.returnedAt = c.uptime
	}
	silence := c.uptime - h.liveness.reportedAt
	if h.liveness.isConfirmed {
		c.detector.overload.RecordAnswer(c.uptime, silence, c.detector.configuredTimeout)
	}
	h.liveness = hostLiveness{isConfirmed: true, reportedAt: c.uptime, heardAt: c.uptime}
	var events []*gangpb.Event
	if h.isDown() {
		events = append(events, &gangpb.Event{Type: gangpb.EventHostJoined, Host: h.name, Message: fmt.Sprintf("host %s joined", h.name)})
	} else if h.isSuspected() {
		events = append(events, &gangpb.Event{
			Type: gangpb.EventHostReturned, Host: h.name, Numbers: map[string]float64{"silence_seconds": silence.Seconds()},
			Message: fmt.Sprintf("host %s returned after %v", h.name, silence.Round(100*time.Millisecond)),
		})
	}
	c.changeHostState(h, triggerReport, events...)
}

// adaptTimeouts extends the timeouts during an overload, also those of the hosts that run jobs.
func (c *Core) adaptTimeouts() {
	if !c.detector.adaptTimeouts(c.uptime) {
		return
	}
	for _, h := range c.hosts {
		if len(h.jobs) > 0 {
			c.staleHosts[h.name] = true
		}
	}
}

// getFailureTimeout returns the timeout that the host applies to its peers. If the hosts of a job keep
// giving up on each other while the leader hears them all, they are more likely slow than partitioned.
func (c *Core) getFailureTimeout(h *host) time.Duration {
	var failureCount uint32
	for _, j := range h.jobs {
		failureCount = max(failureCount, j.saved.GetLinkFailureCount())
	}
	factor := time.Duration(1) << min(max(int(failureCount)+1-backoffFailureCount, 0), liveness.MaxFactor)
	return liveness.Extend(c.detector.configuredTimeout, c.detector.timeouts.Failure, factor)
}

func (c *Core) detectFailures() {
	if c.uptime < c.detector.checkAt {
		return
	}
	c.detector.checkAt = c.uptime + TickInterval/2
	c.adaptTimeouts()
	var unheard []*host
	memberCount, undecidedCount := 0, 0
	for _, h := range c.hosts {
		if h.isDown() {
			continue
		}
		memberCount++
		switch isOverdue := c.uptime-h.liveness.reportedAt >= c.detector.timeouts.Suspicion; {
		case isOverdue && !h.isSilent():
			c.changeHostState(h, triggerBeginSilence)
		case !isOverdue && h.isSilent() && !h.isSuspected():
			c.changeHostState(h, triggerExtendTimeout)
		}
		if h.isUndecided() {
			undecidedCount++
		}
		if !h.isLive() {
			unheard = append(unheard, h)
		}
	}
	c.detector.recordSilence(c.uptime, undecidedCount, memberCount)
	c.updateIsolation(unheard, memberCount)
	for _, h := range unheard {
		c.checkUnheardHost(h)
	}
}

func (c *Core) checkUnheardHost(h *host) {
	isInGracePeriod := c.uptime < c.detector.graceUntil || !h.liveness.isConfirmed && c.isColdStart()
	switch limits := c.detector.timeouts; {
	case h.isUndecided() && c.uptime-h.liveness.heardAt >= limits.Failure && !isInGracePeriod:
		c.suspectHost(h)
	case h.isUndecided() && c.uptime-h.liveness.reportedAt >= limits.Session:
		c.suspectOrResign(h)
	case c.uptime >= h.liveness.pingAt && (h.liveness.isConfirmed || c.uptime >= startupPeriod):
		c.pingHost(h)
	}
	if h.isSilent() {
		c.probeIndirectly(h)
	}
}

// suspectHost begins the wait for a silent host, or evicts it if nothing would wait.
func (c *Core) suspectHost(h *host) {
	if c.isEvictionDue(h) {
		c.failHost(h, c.describeSilence(h))
		return
	}
	c.changeHostState(h, triggerSuspect, &gangpb.Event{
		Type: gangpb.EventHostSuspected, Host: h.name, Message: fmt.Sprintf("host %s is suspected: %s", h.name, c.describeSilence(h)),
	})
	c.requestReconcile()
}

func (c *Core) pingHost(h *host) {
	if h.liveness.ping == 0 {
		h.liveness.ping = c.startCall(h, &emptypb.Empty{}, c.detector.timeouts.Ping, func(result CallResult) { c.completePing(h, result) })
	}
}

func (c *Core) completePing(h *host, result CallResult) {
	h.liveness.ping, h.liveness.hasRefusedPing = 0, result.Refused
	// A dying process may close its session before its listener, so the first pings follow quickly.
	h.liveness.pingAt = c.uptime + min((c.uptime-h.liveness.reportedAt)/10, maxPingInterval)
	switch {
	case result.Refused && (h.liveness.isConfirmed || !c.isColdStart()):
		c.failHost(h, "its agent refuses connections")
	case result.Err != nil:
	case result.InstanceID != h.record.GetDescription().GetInstanceId():
		c.recordNewInstance(h)
	default:
		h.liveness.heardAt = c.uptime
	}
}
