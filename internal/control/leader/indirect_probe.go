package leader

import (
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

// A coordinator that has lost only the managers cannot tell the leader that its job still runs. So the leader asks
// another host of that job whether it reaches the silent one.

// maxProberAttemptCount bounds the search for a live host of a job, which would otherwise visit every rank for each silent host.
const maxProberAttemptCount = 16

// getReachedAt returns the uptime at which the leader or a prober last heard the host.
func (h *host) getReachedAt() time.Duration { return max(h.liveness.heardAt, h.liveness.probedAt) }

// probeIndirectly starts a probe of the silent host h from another host, if one is due and could save a job.
func (c *Core) probeIndirectly(h *host) {
	if h.liveness.probe != 0 || c.uptime < h.liveness.nextProbeAt || len(h.jobs) == 0 || c.detector.limits.Final == c.detector.limits.Min {
		return
	}
	h.liveness.nextProbeAt = c.uptime + maxPingInterval
	if prober := c.selectProber(h); prober != nil {
		request := &gangpb.ProbeHostRequest{Address: h.getAddress()}
		h.liveness.probe = c.startCall(prober, request, c.detector.timeouts.Ping, func(result CallResult) {
			if h.liveness.probe = 0; result.Err == nil {
				h.liveness.probedAt = c.uptime
			}
		})
	}
}

// selectProber returns a random live host that has a rank or a copy of the directory of one of h's jobs, or nil.
func (c *Core) selectProber(h *host) *host {
	jobs := h.listJobs()
	for range maxProberAttemptCount {
		j := jobs[c.random.Uint64()%uint64(len(jobs))]
		holders, name := j.GetCheckpoint().GetDirectory().GetHolders(), j.GetCoordinator()
		if index := int(c.random.Uint64() % uint64(len(j.GetRanks())+len(holders)+1)); index < len(holders) {
			name = holders[index].GetHost()
		} else if index -= len(holders); index < len(j.GetRanks()) {
			name = j.GetRanks()[index].GetHost()
		}
		if c.isHostLive(name) {
			return c.hostsByName[name]
		}
	}
	return nil
}
