// Package detection finds the ranks that a neighbor slows, and measures the pace of the whole job.
//
// Timing alone cannot tell noise from a rank that has more work. So a rank loses time only by
// evidence from its host: run-queue delay, steal, or slower progress together with a host signal.
//
// The package performs no I/O, reads no clock and knows no remedy. docs/stragglers.md describes its rules.
package detection

import (
	"time"

	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

const (
	// The nominal span, which is the detector's unit of time, is spanSteps steps, within these limits.
	minSpanSeconds = 0.1
	maxSpanSeconds = 2
	spanSteps      = 1.5

	// The time between two comparisons of the ranks grows with their number, up to maxBaselineSeconds.
	baselineSecondsPerRank = 50e-6
	maxBaselineSeconds     = 0.35

	// pauseMargin covers the delivery of a sample.
	pauseMargin = 20 * time.Millisecond
	// MaxSampleAge is the time without a sample after which a rank is left out. Its host may have failed.
	MaxSampleAge = time.Second
)

// Detector holds the history of one job. It is not safe for concurrent use.
type Detector struct {
	ranks []rankHistory
	// guestPIDs has the last MPI process of each rank.
	guestPIDs   []uint64
	hosts       map[string]*hostHistory
	pace        paceMeter
	pauseEnd    time.Time
	spanSeconds float64
	sensitivity memorySensitivity
	// paceSource is that of new baselines, and stragglerTime when the job last had a straggler.
	paceSource    paceSource
	stragglerTime time.Time
	// baseline and load, the result of computeLoad, are as of baselineTime.
	baseline     baseline
	load         float64
	baselineTime time.Time
}

// NewDetector returns a Detector that ignores samples until SetPlacement is called.
func NewDetector(rankCount int) *Detector {
	return &Detector{ranks: make([]rankHistory, rankCount), guestPIDs: make([]uint64, rankCount), spanSeconds: minSpanSeconds}
}

// SetPlacement sets the host of each rank. A rank whose host changes loses its history.
func (d *Detector) SetPlacement(hostNames []string) {
	hosts := map[string]*hostHistory{}
	for rank, name := range hostNames[:min(len(hostNames), len(d.ranks))] {
		if hosts[name] == nil {
			hosts[name] = d.hosts[name]
			if hosts[name] == nil {
				hosts[name] = &hostHistory{name: name}
			}
			hosts[name].ranks = nil
		}
		host := hosts[name]
		host.ranks = append(host.ranks, rank)
		if d.ranks[rank].host != host {
			d.ranks[rank] = rankHistory{host: host}
		}
	}
	d.hosts = hosts
}

// SetTransferring says whether a save or a pre-copy runs. Their load is then no evidence of noise, and
// the job's pace is compared only with its pace during earlier transfers.
func (d *Detector) SetTransferring(isTransferring bool) { d.pace.isTransferring = isTransferring }

// Observe records one host's report. It keeps the messages, so the caller must not modify them.
func (d *Detector) Observe(now time.Time, hostName string, samples []*stragglerpb.RankSample, signals *stragglerpb.HostSignals) {
	host := d.hosts[hostName]
	if host == nil {
		return
	}
	host.observe(signals, d.pace.isTransferring)
	for _, sample := range samples {
		// The source of a migration can still report a rank that has left it.
		if int(sample.GetRank()) >= len(d.ranks) || d.ranks[sample.GetRank()].host != host {
			continue
		}
		d.observeProgram(sample)
		rank := &d.ranks[sample.GetRank()]
		if u, ok := subtractSamples(rank.sample, sample); ok && rank.sampleTime.After(d.pauseEnd) {
			rank.openSpan = rank.openSpan.addScaled(u, 1).addScaled(host.rates, u[elapsed])
			if rank.hasCallSincePause {
				d.pace.addCalls(int(sample.GetRank()), len(d.ranks), u[callCount], u[callSpan])
			}
			rank.hasCallSincePause = rank.hasCallSincePause || u[callCount] > 0
		}
		rank.sample, rank.sampleTime = sample, now
	}
}

// observeProgram forgets the history of a rank, and the job's pace, when the rank runs another program.
func (d *Detector) observeProgram(sample *stragglerpb.RankSample) {
	index, pid := sample.GetRank(), sample.GetGuestPid()
	if pid == 0 || pid == d.guestPIDs[index] {
		return
	}
	d.guestPIDs[index], d.ranks[index] = pid, rankHistory{host: d.ranks[index].host}
	if len(d.pace.series[0])+len(d.pace.series[1]) > 0 {
		d.pace, d.sensitivity, d.paceSource = paceMeter{isTransferring: d.pace.isTransferring}, memorySensitivity{}, paceSource{}
		for _, host := range d.hosts {
			host.onset = nil
		}
	}
}

// RecordPause drops the usage that may overlap a pause. The tests continue after it, so frequent
// checkpoints do not hide a straggler.
func (d *Detector) RecordPause(start, end time.Time) {
	if end = end.Add(pauseMargin); end.After(d.pauseEnd) {
		d.pauseEnd = end
	}
	d.pace.discardSince(start)
	for index := range d.ranks {
		d.ranks[index].openSpan, d.ranks[index].hasCallSincePause = usage{}, false
	}
}

// AcceptAsQuiet makes the current behavior of the host and its ranks their history.
func (d *Detector) AcceptAsQuiet(hostName string) {
	if host := d.hosts[hostName]; host != nil {
		host.acceptLoad()
		for _, rank := range host.ranks {
			d.ranks[rank].acceptAsQuiet()
		}
	}
}

// CountHosts returns the number of hosts that have ranks.
func (d *Detector) CountHosts() int { return len(d.hosts) }

// ListRanks returns the ranks of a host, in order. The caller must not modify them.
func (d *Detector) ListRanks(hostName string) []int {
	if host := d.hosts[hostName]; host != nil {
		return host.ranks
	}
	return nil
}

// GetSignals returns the newest signals of a host, or nil.
func (d *Detector) GetSignals(hostName string) *stragglerpb.HostSignals {
	if host := d.hosts[hostName]; host != nil {
		return host.signals
	}
	return nil
}

// GetCoreNoise returns the share of time that other work has recently taken from the rank's cores.
func (d *Detector) GetCoreNoise(rank int) float64 {
	return float64(d.ranks[rank].sample.GetCoreNoise())
}

// ComputeStepSeconds returns the median rank's recent step time, or 0 if it is unknown.
func (d *Detector) ComputeStepSeconds() float64 {
	stepTimes := make([]float64, 0, len(d.ranks))
	for index := range d.ranks {
		if u := &d.ranks[index].progress; u[stepCount] > 0 {
			stepTimes = append(stepTimes, u[elapsed]/u[stepCount])
		}
	}
	if len(stepTimes) == 0 {
		return 0
	}
	return selectQuantile(stepTimes, 0.5)
}

// GetWindow returns the time over which a loss is measured: 9 steps, and from 0.6 to 12 s.
func (d *Detector) GetWindow() time.Duration { return toDuration(windowSpanCount * d.spanSeconds) }

// Evaluate tests the spans that are complete, and returns the ranks that lose time to a neighbor.
func (d *Detector) Evaluate(now time.Time) (findings []Finding) {
	d.pace.closeBucket(now, d.spanSeconds, d.load)
	current, updated, indexes := make([]*rankHistory, 0, len(d.ranks)), make([]*rankHistory, 0, len(d.ranks)), make([]int, 0, len(d.ranks))
	for index := range d.ranks {
		rank := &d.ranks[index]
		if rank.isSpanComplete(d.spanSeconds) {
			rank.closeSpan(d.spanSeconds, &d.sensitivity)
			updated = append(updated, rank)
		}
		if rank.spanCount > 0 && rank.sample.GetEpoch() != 0 && now.Sub(rank.sampleTime) <= MaxSampleAge {
			current, indexes = append(current, rank), append(indexes, index)
		}
	}
	if len(updated) > 0 && len(current) > 0 {
		d.updateBaseline(now, current)
		for _, rank := range updated {
			rank.testSpan(d.spanSeconds, d.baseline)
		}
	}
	quietBusyShare := computeQuietBusyShare(current)
	for position, rank := range current {
		if rank.loss.cause != "" {
			findings = append(findings, rank.buildFinding(now, indexes[position], quietBusyShare, d.pace.isTransferring))
		}
	}
	d.updatePaceSource(now, current, findings)
	findings = append(findings, d.testHosts(now, findings)...)
	if len(findings) == 0 && d.baselineTime.Equal(now) {
		limit := float64(maxSpanSeconds)
		if d.pace.isTransferring {
			limit = d.spanSeconds // Steps that a save has slowed must not delay detection.
		}
		d.spanSeconds = max(minSpanSeconds, min(spanSteps*d.ComputeStepSeconds(), limit))
	}
	return findings
}

// updateBaseline compares the ranks at most once in a span, although the reports of a large job's hosts end spans at every evaluation.
// It sorts their means over a window, so a large job does it less often still.
func (d *Detector) updateBaseline(now time.Time, ranks []*rankHistory) {
	if now.Sub(d.baselineTime).Seconds() >= min(max(minSpanShare*minSpanSeconds, baselineSecondsPerRank*float64(len(ranks))), maxBaselineSeconds) {
		d.baseline, d.baselineTime, d.load = computeBaseline(ranks, d.sensitivity), now, computeLoad(ranks)
		for _, host := range d.hosts {
			host.updateSlowness(now, d.baseline)
		}
	}
	d.baseline.isTransferring = d.pace.isTransferring
}

func (r *rankHistory) buildFinding(now time.Time, rank int, quietBusyShare float64, isTransferring bool) Finding {
	stallShare, isUpperBound := r.estimateStall(quietBusyShare, isTransferring)
	return Finding{
		Rank: rank, Host: r.host.name, Cause: r.loss.cause, Onset: now.Add(-toDuration(min(r.suspicion.total[elapsed], r.sumSpans(windowSpanCount)[elapsed]))),
		LostShare: r.loss.share, StallShare: stallShare, IsUpperBound: isUpperBound,
		IsOngoing: r.isOngoing, IsDedicated: r.sample.GetDedicatedCpus(),
		HasVisibleSource: r.loss.cause != CauseSlowHost && (r.loss.cause != CauseMemory || r.host.onset != nil),
		rates:            r.window, probeRatio: r.window.getProbeRatio(&r.quiet),
	}
}
