package leader

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// A host that is alive but faulty is quarantined: it gets no new work, and returns by itself once the fault has
// been absent for a while. Quarantine is stored, and is independent of the host's state and of its drain.

const (
	// Quarantine takes at most one host in quarantineRatio, or minQuarantineLimit hosts if that is more.
	quarantineRatio    = 10
	minQuarantineLimit = 3
	// Each quarantine doubles the host's probation up to maxProbation, until it has served for that long.
	maxProbation = time.Hour
)

// faultPolicy is what the leader does about one kind of fault.
type faultPolicy struct {
	kind gangpb.HostFaultKind
	// delay lets a fault that is about to appear on many hosts do so, before it quarantines the first.
	delay time.Duration
	// probation is the time without the fault after which the host returns.
	probation time.Duration
	// evacuates: ranks and coordinators leave the host.
	evacuates bool
	// avoidsDisk: its copies do not count, and its ranks leave without the disk.
	avoidsDisk bool
	// isProven: the fault cannot be a false signal, so it may take up to half of the hosts.
	isProven bool
	// yields: a job on the host is better than one that waits, so the host returns if a job needs it.
	yields bool
}

// faultPolicies has the gravest fault first.
var faultPolicies = []faultPolicy{
	{kind: gangpb.FaultDiskFailed, probation: 30 * time.Second, evacuates: true, avoidsDisk: true, isProven: true},
	{kind: gangpb.FaultDiskStalled, delay: time.Second, probation: 10 * time.Second, evacuates: true, avoidsDisk: true},
	{kind: gangpb.FaultHealthCheck, delay: 2 * time.Second, probation: 5 * time.Second, evacuates: true},
	{kind: gangpb.FaultLink, probation: 10 * time.Second, evacuates: true, yields: true},
	{kind: gangpb.FaultFlapping, probation: 5 * time.Minute, evacuates: true, yields: true},
	{kind: gangpb.FaultMountMissing},
}

// findFaultPolicy returns the zero policy for a kind that has none.
func findFaultPolicy(kind gangpb.HostFaultKind) faultPolicy {
	for _, policy := range faultPolicies {
		if policy.kind == kind {
			return policy
		}
	}
	return faultPolicy{}
}

// hostHealth is this term's evidence about one host. Times are uptimes.
type hostHealth struct {
	reported *gangpb.HostHealth
	// faults is the result of the newest listFaults, and faultTimes holds when each of their kinds appeared.
	faults     []*gangpb.HostFault
	faultTimes map[gangpb.HostFaultKind]time.Duration
	// outageTimes holds the ends of the host's recent outages.
	outageTimes []time.Duration
	link        linkEvidence
	// probationAt is the last time at which the quarantined host was faulty, or was not heard.
	probationAt time.Duration
	// releaseCount counts the releases in a row, the newest of which was at releasedAt.
	releaseCount int
	releasedAt   time.Duration
	// mayStop is that of the host's gangpb.HealthDirective.
	mayStop bool
}

func (h *host) isQuarantined() bool { return h.record.GetQuarantine() != nil }

func (h *host) getQuarantinePolicy() faultPolicy {
	if !h.isQuarantined() {
		return faultPolicy{}
	}
	return findFaultPolicy(h.record.GetQuarantine().GetFault().GetKind())
}

func (h *host) avoidsDisk() bool { return h.getQuarantinePolicy().avoidsDisk }

// isInService reports whether the host may get new work, as far as that does not depend on its liveness.
func (h *host) isInService() bool { return !h.isDraining() && !h.isQuarantined() && !h.isStopping() }

func (h *host) findFault(kind gangpb.HostFaultKind) *gangpb.HostFault {
	if index := slices.IndexFunc(h.health.faults, func(fault *gangpb.HostFault) bool { return fault.GetKind() == kind }); index >= 0 {
		return h.health.faults[index]
	}
	return nil
}

// recordHealth takes the fields of a heartbeat that concern the host's health. It precedes recordReport.
func (c *Core) recordHealth(h *host, report *gangpb.HostReport) {
	c.recordOutage(h)
	current, previous := report.GetHealth(), h.health.reported
	if current == nil && report.GetDescription() == nil {
		return
	}
	h.health.reported = current
	if !current.GetIsStopping() {
		h.health.mayStop = false
	}
	if len(current.GetFaults()) != len(previous.GetFaults()) || current.GetIsStopping() != previous.GetIsStopping() ||
		len(current.GetPathPresence()) != len(previous.GetPathPresence()) {
		c.requestReconcile()
	}
}

func (c *Core) buildHealthDirective(h *host) *gangpb.HealthDirective {
	if !h.avoidsDisk() && !h.health.mayStop && len(c.watchedPaths) == 0 {
		return nil
	}
	return &gangpb.HealthDirective{AvoidsDisk: h.avoidsDisk(), MayStop: h.health.mayStop, WatchedPaths: c.listWatchedPaths()}
}

// reviewHealth quarantines and releases hosts.
func (c *Core) reviewHealth() {
	c.surveyMounts()
	c.surveyLinks()
	census := c.collectFaults()
	for _, h := range c.hosts {
		if h.isQuarantined() {
			c.reviewQuarantine(h, census)
		}
	}
	yielding := slices.DeleteFunc(slices.Clone(c.hosts), func(h *host) bool { return !h.getQuarantinePolicy().yields })
	for _, h := range c.listNeededHosts(yielding) {
		c.releaseHost(h, "a job cannot run without it")
	}
	for _, policy := range faultPolicies {
		for _, h := range census.faultyHosts {
			if fault := h.findFault(policy.kind); fault != nil && c.mayQuarantine(h, policy, census) {
				c.quarantineHost(h, fault)
			}
		}
	}
}

// faultCensus counts the faults of the whole cluster.
type faultCensus struct {
	faultyHosts []*host
	// affectedCounts holds, for each kind, the hosts that have such a fault or share a disk that has.
	affectedCounts map[gangpb.HostFaultKind]int
}

// collectFaults brings each host's faults up to date.
func (c *Core) collectFaults() faultCensus {
	census := faultCensus{affectedCounts: map[gangpb.HostFaultKind]int{}}
	stalledDisks, meanOutageCount := map[string]bool{}, c.computeMeanOutageCount()
	for _, h := range c.hosts {
		previousTimes := h.health.faultTimes
		h.health.faults, h.health.faultTimes = nil, nil
		if !h.isDown() {
			h.health.faults = slices.Concat(h.health.reported.GetFaults(), h.listLinkFaults(), h.listFlappingFaults(meanOutageCount), c.listMountFaults(h))
		}
		if len(h.health.faults) == 0 {
			continue
		}
		census.faultyHosts, h.health.faultTimes = append(census.faultyHosts, h), map[gangpb.HostFaultKind]time.Duration{}
		for _, fault := range h.health.faults {
			since, isKnown := previousTimes[fault.GetKind()]
			if !isKnown {
				since = c.uptime
			}
			h.health.faultTimes[fault.GetKind()] = since
		}
		for kind := range h.health.faultTimes {
			census.affectedCounts[kind]++
		}
		if id := h.health.reported.GetDiskId(); id != "" && h.findFault(gangpb.FaultDiskStalled) != nil {
			stalledDisks[id] = true
		}
	}
	for _, h := range c.hosts {
		if stalledDisks[h.health.reported.GetDiskId()] && h.findFault(gangpb.FaultDiskStalled) == nil {
			census.affectedCounts[gangpb.FaultDiskStalled]++
		}
	}
	return census
}

// computeQuarantineLimit returns how many of hostCount hosts may be quarantined. The others can still save checkpoints.
func computeQuarantineLimit(hostCount int, policy faultPolicy) int {
	limit := min(hostCount/2, hostCount-requiredCopyCount)
	if policy.isProven {
		return limit
	}
	return min(limit, max(hostCount/quarantineRatio, minQuarantineLimit))
}

// isWidespread reports whether so many hosts have the fault that its cause is probably none of them.
func (c *Core) isWidespread(policy faultPolicy, census faultCensus) bool {
	return census.affectedCounts[policy.kind] > max(computeQuarantineLimit(len(c.hosts), policy), 0)
}

func (c *Core) mayQuarantine(h *host, policy faultPolicy, census faultCensus) bool {
	if !h.isLive() || c.isWidespread(policy, census) || !c.hasReached(h.health.faultTimes[policy.kind]+policy.delay) {
		return false
	}
	if h.isQuarantined() {
		current := h.getQuarantinePolicy()
		return current != policy && (h.findFault(current.kind) == nil || slices.Index(faultPolicies, policy) < slices.Index(faultPolicies, current))
	}
	var availableCount, quarantinedCount int // The former includes the latter.
	for _, other := range c.hosts {
		if other == h || other.isQuarantined() || !other.isDown() && !other.isDraining() {
			if availableCount++; other.isQuarantined() {
				quarantinedCount++
			}
		}
	}
	return quarantinedCount < computeQuarantineLimit(availableCount, policy) && (!policy.yields || c.listNeededHosts([]*host{h}) == nil)
}

func (c *Core) quarantineHost(h *host, fault *gangpb.HostFault) {
	fault = proto.CloneOf(fault)
	fault.Reason = truncateText(fault.GetReason(), maxReasonLength)
	if !h.isQuarantined() && c.uptime-h.health.releasedAt >= maxProbation {
		h.health.releaseCount = 0
	}
	h.health.probationAt = c.uptime
	c.setQuarantine(h, &gangpb.Quarantine{Fault: fault, StartTime: timestamppb.New(c.now)}, &gangpb.Event{
		Type: gangpb.EventHostQuarantined, Host: h.name, Labels: map[string]string{"fault": fault.GetKind().FormatName()},
		Message: fmt.Sprintf("host %s is quarantined: %s", h.name, fault.GetReason()),
	})
}

func (c *Core) reviewQuarantine(h *host, census faultCensus) {
	policy := h.getQuarantinePolicy()
	switch {
	case c.isWidespread(policy, census):
		c.releaseHost(h, fmt.Sprintf("%d hosts have the same fault", census.affectedCounts[policy.kind]))
	case !h.isLive() || h.findFault(policy.kind) != nil || c.isMountSurveyPending(h.record.GetQuarantine().GetFault().GetPath()):
		h.health.probationAt = c.uptime
	case c.hasReached(h.health.probationAt + retry.ComputeBackoff(policy.probation, h.health.releaseCount, maxProbation)):
		c.releaseHost(h, "its fault has ended")
	}
}

// releaseHost ends the host's quarantine. Past outages and measurements do not count against it again.
func (c *Core) releaseHost(h *host, reason string) {
	kind := h.record.GetQuarantine().GetFault().GetKind()
	h.health.releaseCount, h.health.releasedAt = h.health.releaseCount+1, c.uptime
	h.health.outageTimes, h.health.link.fault = nil, nil
	h.health.faults = slices.DeleteFunc(h.health.faults, func(fault *gangpb.HostFault) bool { return findFaultPolicy(fault.GetKind()).yields })
	c.setQuarantine(h, nil, &gangpb.Event{
		Type: gangpb.EventHostReleased, Host: h.name, Labels: map[string]string{"fault": kind.FormatName()},
		Message: fmt.Sprintf("host %s has left quarantine: %s", h.name, reason),
	})
}

func (c *Core) setQuarantine(h *host, quarantine *gangpb.Quarantine, event *gangpb.Event) {
	c.updateHost(h, func(record *statepb.HostRecord) { record.Quarantine = quarantine }, event)
	c.staleHosts[h.name] = true
}
