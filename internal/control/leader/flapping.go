package leader

import (
	"fmt"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

const (
	// A host flaps if it has had minFlapCount outages within flapWindow, and flapRatio more for each that the
	// other hosts have had on average. So the outages of an overloaded cluster or of its network blame nobody.
	flapWindow   = 10 * time.Minute
	minFlapCount = 3
	flapRatio    = 10
)

// recordOutage counts the silence that a report ends, if the same agent was suspected or evicted for it.
func (c *Core) recordOutage(h *host) {
	if h.isAbsent() && h.liveness.isConfirmed && c.uptime-h.liveness.reportedAt >= c.detector.timeouts.Failure {
		h.health.outageTimes = append(h.health.outageTimes, c.uptime)
	}
}

// outageMean gives the mean number of recent outages of the hosts other than one.
type outageMean struct {
	outageCount, hostCount int
}

// computeMeanOutageCount also forgets the outages before flapWindow.
func (c *Core) computeMeanOutageCount() (mean outageMean) {
	for _, h := range c.hosts {
		h.health.outageTimes = slices.DeleteFunc(h.health.outageTimes, func(at time.Duration) bool { return c.uptime-at > flapWindow })
		mean.outageCount += len(h.health.outageTimes)
	}
	mean.hostCount = len(c.hosts)
	return mean
}

func (h *host) listFlappingFaults(mean outageMean) []*gangpb.HostFault {
	count := len(h.health.outageTimes)
	// The probation of a host that is quarantined for it starts anew with each outage.
	if count < minFlapCount+flapRatio*(mean.outageCount-count)/max(mean.hostCount-1, 1) || h.getQuarantinePolicy().kind == gangpb.FaultFlapping {
		return nil
	}
	return []*gangpb.HostFault{{Kind: gangpb.FaultFlapping, Reason: fmt.Sprintf("it has had %d outages within %v", count, flapWindow)}}
}
