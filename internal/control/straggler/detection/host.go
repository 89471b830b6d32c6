package detection

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

const (
	// The time constants of a host's recent and usual load.
	recentLoadSeconds = 0.25
	usualLoadSeconds  = 5
	// minOutsideCPURise is above the changes in a host's own system work, such as its network stack.
	minOutsideCPURise = 0.5
	// New load is compared with the job's pace over up to lossWindowCount windows. If that has shown no
	// loss after as long, the load becomes the usual one.
	lossWindowCount = 5
	// A loss that develops after the load has begun shows in the last lateWindowCount windows alone.
	lateWindowCount = 2
	// Work that takes 5% of a rank's CPU does about as much harm as one busy CPU beside the ranks.
	rankCPUWeight = 20
)

// Neighbor is the recent usage of a workload that its host can restrain.
type Neighbor struct {
	Name                     string
	CPUs, DiskBytesPerSecond float64
	// AgeSeconds is the time since the host first reported it to this job.
	AgeSeconds float64
}

// loadOnset is a rise in the load of a host's CPUs without ranks.
type loadOnset struct {
	start    time.Time
	baseline PaceBaseline
	// stallShare is positive once the job's loss since start has been significant.
	stallShare float64
}

// hostHistory is what the detector knows about one host since the job has had ranks there.
type hostHistory struct {
	name    string
	ranks   []int
	signals *stragglerpb.HostSignals
	// rates is of the newest report, and recent and usual are its moving averages.
	rates, recent, usual usage
	neighbors            []Neighbor
	// onset is nil unless recent is far above usual.
	onset *loadOnset
	// acceptSeconds is the remaining time for which any load becomes the usual one at once.
	acceptSeconds float64
	// slowness is how many times as long its speed probes take as the median host's, and fastTime when that was last below minHostSlowness.
	slowness float64
	fastTime time.Time
}

func (h *hostHistory) observe(signals *stragglerpb.HostSignals, isTransferring bool) {
	previous := h.signals
	h.signals = signals
	rates, ok := computeHostRates(previous, signals)
	if !ok {
		return
	}
	seconds := toSeconds(signals.ElapsedNanoseconds - previous.ElapsedNanoseconds)
	h.rates = rates
	h.observeNeighbors(previous, seconds)
	if rates[elapsed] = 1; h.recent[elapsed] == 0 {
		h.recent, h.usual = rates, rates
	}
	if isTransferring {
		rates[neighborCPU] = min(rates[neighborCPU], h.recent[neighborCPU]) // The transfer itself raises it.
	}
	rates[neighborCPU] = max(0, rates[neighborCPU])
	h.recent = h.recent.moveToward(rates, computeWeight(seconds, recentLoadSeconds))
	if h.acceptSeconds -= seconds; h.acceptSeconds > 0 {
		h.usual = h.recent
	} else if h.onset == nil && !isTransferring {
		h.usual = h.usual.moveToward(rates, computeWeight(seconds, usualLoadSeconds))
	}
}

// computeWeight returns the weight of a value that held for seconds, in a moving average with that time constant.
func computeWeight(seconds, timeConstantSeconds float64) float64 {
	return 1 - math.Exp(-seconds/timeConstantSeconds)
}

func (h *hostHistory) observeNeighbors(previous *stragglerpb.HostSignals, seconds float64) {
	var neighbors []Neighbor
	for _, after := range h.signals.Neighbors {
		index := slices.IndexFunc(previous.Neighbors, func(before *stragglerpb.NeighborUsage) bool { return before.Name == after.Name })
		if index < 0 {
			continue
		}
		before, neighbor, weight := previous.Neighbors[index], Neighbor{Name: after.Name}, 1.0
		if known := slices.IndexFunc(h.neighbors, func(n Neighbor) bool { return n.Name == after.Name }); known >= 0 {
			neighbor, weight = h.neighbors[known], computeWeight(seconds, recentLoadSeconds)
		}
		neighbor.CPUs += weight * (max(0, toSeconds(after.CpuNanoseconds-before.CpuNanoseconds))/seconds - neighbor.CPUs)
		neighbor.DiskBytesPerSecond += weight * (max(0, float64(after.DiskBytes-before.DiskBytes))/seconds - neighbor.DiskBytesPerSecond)
		neighbor.AgeSeconds += seconds
		neighbors = append(neighbors, neighbor)
	}
	h.neighbors = neighbors
}

// ListNeighbors returns the workloads that a host can restrain. The caller must not modify them.
func (d *Detector) ListNeighbors(hostName string) []Neighbor {
	if host := d.hosts[hostName]; host != nil {
		return host.neighbors
	}
	return nil
}

// HasNewLoad reports whether the CPUs without ranks of any host have recently become busy.
func (d *Detector) HasNewLoad() bool {
	for _, host := range d.hosts {
		if host.onset != nil {
			return true
		}
	}
	return false
}

// GetLoad returns the most foreign work on any host, in CPUs.
func (d *Detector) GetLoad() float64 { return d.load }

// computeLoad weighs work on a rank's own CPU by rankCPUWeight.
func computeLoad(ranks []*rankHistory) (load float64) {
	for _, rank := range ranks {
		host := &rank.host.recent
		load = max(load, max(host[commodityCPU], host[neighborCPU])+rankCPUWeight*(rank.recent.getLostCPU()+rank.recent[steal]))
	}
	return load
}

// findNewLoad returns the cause to which a loss would be attributed, or "" if the load is the usual one.
func (h *hostHistory) findNewLoad() Cause {
	switch {
	case hasBecomeBusy(h.recent, h.usual, commodityCPU, minCPURise):
		return CauseCommodity
	case hasBecomeBusy(h.recent, h.usual, neighborCPU, minOutsideCPURise):
		return CauseNeighbor
	}
	return ""
}

// acceptLoad also covers the load that returns when a throttle is lifted.
func (h *hostHistory) acceptLoad() {
	h.usual, h.onset, h.acceptSeconds = h.recent, nil, usualLoadSeconds/2
}

// testHosts returns a finding for each host whose new load has slowed the whole job, unless a rank's
// own loss explains that. Load on CPUs without ranks can slow the network and no rank's computation.
func (d *Detector) testHosts(now time.Time, rankFindings []Finding) (findings []Finding) {
	isExplained := slices.ContainsFunc(rankFindings, Finding.IsStraggler)
	for _, host := range d.hosts {
		cause := host.findNewLoad()
		// A host whose slots have no step delays nothing.
		position := slices.IndexFunc(host.ranks, func(rank int) bool { return d.ranks[rank].sample.GetEpoch() != 0 })
		if cause == "" || position < 0 {
			host.onset = nil
			continue
		}
		if host.onset == nil {
			start := now.Add(-toDuration(recentLoadSeconds))
			host.onset = &loadOnset{start: start, baseline: d.pace.computeBaseline(paceSource{}, start)}
		}
		if d.testOnset(now, host, isExplained); host.onset == nil || host.onset.stallShare == 0 || isExplained {
			continue
		}
		findings = append(findings, Finding{
			Rank: host.ranks[position], Host: host.name, Cause: cause, Onset: host.onset.start, LostShare: host.onset.stallShare, StallShare: host.onset.stallShare,
			IsOngoing: true, IsDedicated: d.ranks[host.ranks[position]].sample.GetDedicatedCpus(), HasVisibleSource: true, rates: host.recent, probeRatio: 1,
		})
	}
	slices.SortFunc(findings, func(a, b Finding) int { return cmp.Compare(a.Rank, b.Rank) })
	return findings
}

func (d *Detector) testOnset(now time.Time, host *hostHistory, isExplained bool) {
	onset, longest := host.onset, lossWindowCount*d.GetWindow()
	age := now.Sub(onset.start)
	loss := d.MeasureLoss(onset.baseline, now.Add(-min(age, longest)))
	if late := d.MeasureLoss(onset.baseline, now.Add(-min(age, lateWindowCount*d.GetWindow()))); late.IsSignificant && !loss.IsSignificant {
		loss = late
	}
	switch {
	case age < d.GetWindow() || !loss.IsKnown && age < longest || isExplained:
	case loss.IsSignificant && host.findNewLoad() == CauseNeighbor && d.hasMoreWork(host, loss.Share):
		host.acceptLoad()
	case loss.IsSignificant, onset.stallShare > 0 && loss.Share >= driftShare:
		onset.stallShare = loss.Share
	case onset.stallShare > 0 && !loss.IsKnown:
	case age >= longest:
		host.acceptLoad()
	default:
		onset.stallShare = 0
	}
}

// hasMoreWork reports whether a rank's own work explains half of the job's lossShare since the onset on host.
// The host's load can slow the work of most of its ranks, but not that of a few, nor that on another host.
func (d *Detector) hasMoreWork(host *hostHistory, lossShare float64) bool {
	earliest := host.onset.start.Add(-recentWindowCount * d.GetWindow())
	var localCount, otherCount int
	for index := range d.ranks {
		switch rank := &d.ranks[index]; {
		case rank.workRiseTime.Before(earliest) || 2*rank.workRiseShare < lossShare:
		case rank.host == host:
			localCount++
		default:
			otherCount++
		}
	}
	if 2*localCount > len(host.ranks) {
		return otherCount > localCount
	}
	return localCount+otherCount > 0
}
