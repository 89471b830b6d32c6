package straggler

import (
	"time"

	"github.com/gang-cluster/gang/internal/straggler/stragglerpb"
)

const (
	// The nominal span, which is the detector's unit of time, is spanSteps steps, within these limits.
	minSpanSeconds = 0.1
	maxSpanSeconds = 2
	spanSteps      = 1.5

	// A rank is named when it costs the job this share of its time. A 20% slowdown costs 0.167.
	minStallShare = 0.08

	// pauseMargin covers the delivery of a sample.
	pauseMargin = 20 * time.Millisecond
	// A rank without a sample for this long is left out. Its host may have failed.
	maxSampleAge = time.Second
)

// finding is a rank that loses time to a neighbor.
type finding struct {
	rank  int
	host  string
	cause Cause
	// lostShare is the share of time that the rank loses, and stallShare the share that the job
	// loses because of it. The difference is time that the rank would have spent waiting.
	lostShare, stallShare float64
	rates                 usage
	// probeRatio is the time of a memory probe relative to the rank's history.
	probeRatio float64
	// isOngoing: the noise has not ended as of the newest sample.
	isOngoing   bool
	isDedicated bool
}

func (f finding) isStraggler() bool { return f.stallShare >= minStallShare }

type hostHistory struct {
	signals *stragglerpb.HostSignals
	rates   usage
}

// detector finds ranks that a neighbor slows, and that slow the job.
//
// Timing alone cannot tell noise from a rank that has more work. So a rank loses time only by
// evidence from its host: run-queue delay, steal, or slower work together with a host signal.
type detector struct {
	ranks       []rankHistory
	hosts       map[string]*hostHistory
	pauseEnd    time.Time
	spanSeconds float64
	sensitivity memorySensitivity
}

func newDetector(rankCount int) *detector {
	return &detector{ranks: make([]rankHistory, rankCount), hosts: map[string]*hostHistory{}, spanSeconds: minSpanSeconds}
}

func (d *detector) setPlacement(hosts []string) {
	for rank, host := range hosts[:min(len(hosts), len(d.ranks))] {
		if d.ranks[rank].host != host {
			d.ranks[rank] = rankHistory{host: host}
		}
	}
}

func (d *detector) observe(now time.Time, hostName string, samples []*stragglerpb.RankSample, signals *stragglerpb.HostSignals) {
	host := d.hosts[hostName]
	if host == nil {
		host = &hostHistory{}
		d.hosts[hostName] = host
	}
	if rates, ok := getHostRates(host.signals, signals); ok {
		host.rates = rates
	}
	host.signals = signals
	for _, sample := range samples {
		// The source of a migration can still report a rank that has left it.
		if int(sample.GetRank()) >= len(d.ranks) || d.ranks[sample.GetRank()].host != hostName {
			continue
		}
		rank := &d.ranks[sample.GetRank()]
		if u, ok := subtractSamples(rank.sample, sample); ok && rank.sampleTime.After(d.pauseEnd) {
			rank.openSpan = rank.openSpan.addScaled(u, 1).addScaled(host.rates, u[elapsed])
		}
		rank.sample, rank.sampleTime = sample, now
	}
}

// notePause drops the usage that may overlap a pause. The tests continue after it, so frequent
// checkpoints do not hide a straggler.
func (d *detector) notePause(end time.Time) {
	if end = end.Add(pauseMargin); end.After(d.pauseEnd) {
		d.pauseEnd = end
	}
	for index := range d.ranks {
		d.ranks[index].openSpan = usage{}
	}
}

// acceptAsQuiet makes the current behavior of the host's ranks their history.
func (d *detector) acceptAsQuiet(host string) {
	for _, rank := range d.listRanks(host) {
		d.ranks[rank].acceptAsQuiet()
	}
}

func (d *detector) listRanks(host string) (ranks []int) {
	for index := range d.ranks {
		if d.ranks[index].host == host {
			ranks = append(ranks, index)
		}
	}
	return ranks
}

// getStepSeconds returns the median rank's recent step time, or 0 if it is unknown.
func (d *detector) getStepSeconds() float64 {
	stepTimes := make([]float64, 0, len(d.ranks))
	for index := range d.ranks {
		if u := &d.ranks[index].progress; u[stepCount] > 0 {
			stepTimes = append(stepTimes, u[elapsed]/u[stepCount])
		}
	}
	if len(stepTimes) == 0 {
		return 0
	}
	return getQuantile(stepTimes, 0.5)
}

// getPace returns the MPI calls a second of a typical rank in the last window, or 0 if that is unknown.
func (d *detector) getPace() float64 {
	paces := make([]float64, len(d.ranks))
	for index := range d.ranks {
		paces[index] = d.ranks[index].recent.getPace()
	}
	return getQuantile(paces, 0.5)
}

func (d *detector) getWindowSeconds() float64 { return windowSpanCount * d.spanSeconds }

// evaluate tests the spans that are complete, and returns the ranks that lose time to a neighbor, in
// rank order.
func (d *detector) evaluate(now time.Time) (findings []finding) {
	var current, updated []*rankHistory
	var indexes []int
	for index := range d.ranks {
		rank := &d.ranks[index]
		if rank.isSpanComplete(d.spanSeconds) {
			rank.closeSpan(d.spanSeconds, &d.sensitivity)
			updated = append(updated, rank)
		}
		if rank.spanCount > 0 && rank.sample.GetEpoch() != 0 && now.Sub(rank.sampleTime) <= maxSampleAge {
			current, indexes = append(current, rank), append(indexes, index)
		}
	}
	if len(updated) > 0 && len(current) > 0 {
		b := getBaseline(current, d.sensitivity)
		for _, rank := range updated {
			rank.testSpan(d.spanSeconds, b)
		}
	}
	quietPace := getQuietPace(current)
	for position, rank := range current {
		if rank.loss.cause != "" {
			findings = append(findings, rank.getFinding(indexes[position], quietPace))
		}
	}
	if len(findings) == 0 {
		d.spanSeconds = max(minSpanSeconds, min(spanSteps*d.getStepSeconds(), maxSpanSeconds))
	}
	return findings
}

func (r *rankHistory) getFinding(rank int, quietPace float64) finding {
	return finding{
		rank: rank, host: r.host, cause: r.loss.cause, rates: r.window, probeRatio: r.window.getProbeRatio(r.quiet),
		lostShare: r.loss.share, stallShare: max(0, min(r.loss.share, r.window.getBusy()-quietPace)),
		isOngoing: r.isOngoing, isDedicated: r.sample.GetDedicatedCpus(),
	}
}

// getQuietPace returns the busy share of the rank that would set the job's pace without noise.
func getQuietPace(ranks []*rankHistory) (pace float64) {
	for _, rank := range ranks {
		pace = max(pace, rank.paceShare-rank.loss.share)
	}
	return pace
}
