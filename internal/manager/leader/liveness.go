package leader

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"
)

// Agents report every 500 ms, so a pause of 0.8 s makes a silence of at most 1.3 s. The timeouts
// count uptime. journal/host-failure-detection.md gives the reasons for them.
const (
	// suspicionTimeout is the silence after which a host is pinged and gets no new work.
	suspicionTimeout = 1500 * time.Millisecond
	// silenceTimeout is the time with neither a report nor a reply after which a host is down.
	silenceTimeout = 3 * time.Second
	// sessionTimeout is the time without a report after which a host is down in any case.
	sessionTimeout = 10 * time.Second
	// failoverGracePeriod is the time that agents have to find a new leader.
	failoverGracePeriod = 4 * time.Second
	// massSilenceGracePeriod is the time that the remaining hosts have once most answer again.
	massSilenceGracePeriod = 2 * time.Second
	// settlingPeriod is the time for which a new leader delays answers that need all hosts.
	settlingPeriod = time.Second

	pingTimeout     = time.Second
	maxPingInterval = 500 * time.Millisecond
)

// liveness is the evidence about one host. Times are uptimes.
type liveness struct {
	// isConfirmed is set once the host has reported in this term.
	isConfirmed bool
	// isSilent is set while the newest report is older than suspicionTimeout.
	isSilent   bool
	reportedAt time.Duration
	// heardAt is the time of the newest report or reply to a ping.
	heardAt time.Duration
	ping    CallID
	pingAt  time.Duration
}

type failureDetector struct {
	checkAt time.Duration
	// graceUntil suspends silenceTimeout.
	graceUntil time.Duration
	// hasSurvivor is set once an agent process from before this term has connected.
	hasSurvivor bool
}

// isColdStart reports whether the whole cluster may be returning from a shutdown or a power loss,
// in which case a missing host is more likely slow than lost.
func (c *Core) isColdStart() bool {
	return !c.detector.hasSurvivor && c.uptime < sessionTimeout
}

// IsSettling reports whether this leader is so new that agents are still on their way to it.
func (c *Core) IsSettling() bool {
	return c.uptime < settlingPeriod && slices.ContainsFunc(c.hosts, (*host).isSuspect)
}

// isAwaited reports whether it will soon be known if the host is there.
func (c *Core) isAwaited(name string) bool {
	h := c.hostsByName[name]
	return h != nil && (h.isSuspect() || !h.liveness.isConfirmed && c.isColdStart())
}

func (c *Core) noteReport(h *host) {
	c.cancelCall(&h.liveness.ping)
	if h.liveness.isSilent {
		c.requestReconcile()
	}
	h.liveness = liveness{isConfirmed: true, reportedAt: c.uptime, heardAt: c.uptime}
}

func (c *Core) detectFailures() {
	if c.uptime < c.detector.checkAt {
		return
	}
	c.detector.checkAt = c.uptime + TickInterval/2
	var suspects []*host
	memberCount := 0
	for _, h := range c.hosts {
		if h.isDown() {
			continue
		}
		memberCount++
		h.liveness.isSilent = c.uptime-h.liveness.reportedAt >= suspicionTimeout
		if h.isSuspect() {
			suspects = append(suspects, h)
		}
	}
	// If most hosts are silent at once, the fault is more likely the leader's or the network's.
	if len(suspects) > max(memberCount/2, 1) {
		c.detector.graceUntil = max(c.detector.graceUntil, c.uptime+massSilenceGracePeriod)
	}
	for _, h := range suspects {
		c.checkSuspect(h)
	}
}

func (c *Core) checkSuspect(h *host) {
	isExcused := c.uptime < c.detector.graceUntil || !h.liveness.isConfirmed && c.isColdStart()
	switch {
	case c.uptime-h.liveness.heardAt >= silenceTimeout && !isExcused:
		c.failHost(h, fmt.Sprintf("no answer for %v", silenceTimeout))
	case c.uptime-h.liveness.reportedAt >= sessionTimeout:
		c.failHost(h, fmt.Sprintf("no report for %v", sessionTimeout))
	case c.uptime >= h.liveness.pingAt && (h.liveness.isConfirmed || c.uptime >= settlingPeriod):
		c.pingHost(h)
	}
}

func (c *Core) pingHost(h *host) {
	if h.liveness.ping == 0 {
		h.liveness.ping = c.startCall(h, &emptypb.Empty{}, pingTimeout, func(result CallResult) { c.completePing(h, result) })
	}
}

func (c *Core) completePing(h *host, result CallResult) {
	h.liveness.ping = 0
	// A dying process may close its session before its listener, so the first pings follow quickly.
	h.liveness.pingAt = c.uptime + min((c.uptime-h.liveness.reportedAt)/10, maxPingInterval)
	switch {
	case result.Refused && (h.liveness.isConfirmed || !c.isColdStart()):
		c.failHost(h, "its agent refuses connections")
	case result.Err != nil:
	case result.InstanceID != h.record.GetDescription().GetInstanceId():
		c.noteNewInstance(h)
	default:
		h.liveness.heardAt = c.uptime
	}
}
