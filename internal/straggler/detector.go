package straggler

import (
	"math"
	"time"

	"github.com/gang-cluster/gang/internal/straggler/stragglerpb"
)

const (
	// The window is windowSteps steps long, within these limits.
	minWindowSeconds = 0.6
	maxWindowSeconds = 10
	windowSteps      = 8
	historySeconds   = 12

	// A rank is named when it costs the job this share of its time. A 20% slowdown costs 0.167.
	minStallShare = 0.08
	// It must also lose this share in every third of the window, which excludes short bursts.
	minPartShare = 0.04

	// Batch work can take this long to reach its full effect. The baseline must not learn it meanwhile.
	commodityOnsetTime = 2 * time.Second

	// pauseMargin covers the delivery of a sample, and the page faults after a pause.
	pauseMargin = 100 * time.Millisecond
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
	// isConfirmed: every evaluation for a third of a window has had this finding.
	isConfirmed bool
	isDedicated bool
}

func (f finding) isStraggler() bool { return f.isConfirmed && f.stallShare >= minStallShare }

// rankHistory is what the detector knows about one rank since it came to its host.
type rankHistory struct {
	host       string
	sample     *stragglerpb.RankSample
	sampleTime time.Time
	series     series
	// quiet is the moving average of the rank's rates while nothing disturbs it. It is valid once
	// quietTime is set.
	quiet     usage
	quietTime time.Time
	// riseTime is the last time at which the commodity zone was no busier than in quiet.
	riseTime time.Time
	// cause is that of the previous evaluation's finding, if any. They began with the sample at findingTime.
	cause       Cause
	findingTime time.Time
}

type hostHistory struct {
	signals *stragglerpb.HostSignals
	rates   usage
}

// detector finds ranks that a neighbor slows, and that slow the job.
//
// Timing alone cannot tell noise from a rank that has more work. So a rank loses time only by
// evidence from its host: run-queue delay, steal, or slower work together with a host signal.
type detector struct {
	ranks    []rankHistory
	hosts    map[string]*hostHistory
	pauseEnd time.Time
	// windows is indexed by rank, and overwritten by each evaluation.
	windows []rankWindow
}

func newDetector(rankCount int) *detector {
	return &detector{ranks: make([]rankHistory, rankCount), windows: make([]rankWindow, rankCount), hosts: map[string]*hostHistory{}}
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
			rank.series.add(now, u.addScaled(host.rates, u[elapsed]))
		}
		rank.sample, rank.sampleTime = sample, now
	}
}

func (d *detector) notePause(start, end time.Time) {
	if end = end.Add(pauseMargin); end.After(d.pauseEnd) {
		d.pauseEnd = end
	}
	for index := range d.ranks {
		d.ranks[index].series.dropAfter(start)
	}
}

// acceptAsQuiet makes the current behavior of the host's ranks their baseline.
func (d *detector) acceptAsQuiet(host string) {
	for _, rank := range d.listRanks(host) {
		d.ranks[rank].quietTime, d.ranks[rank].cause = time.Time{}, ""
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

// getStepSeconds returns the median rank's step time over the last seconds, or 0 if it is unknown.
func (d *detector) getStepSeconds(seconds float64) float64 {
	var stepTimes []float64
	for index := range d.ranks {
		if u := d.ranks[index].series.getRecent(seconds); u[stepCount] > 0 {
			stepTimes = append(stepTimes, u[elapsed]/u[stepCount])
		}
	}
	if len(stepTimes) == 0 {
		return 0
	}
	return getQuantile(stepTimes, 0.5)
}

func (d *detector) getWindowSeconds() float64 {
	return max(minWindowSeconds, min(windowSteps*d.getStepSeconds(historySeconds), maxWindowSeconds))
}

// evaluate returns the ranks that lose time to a neighbor, in rank order, and updates baselines.
func (d *detector) evaluate(now time.Time) []finding {
	seconds := d.getWindowSeconds()
	job := d.getJobWindow(now, seconds)
	if len(job.ranks) == 0 {
		return nil
	}
	baselines := job.getBaselines()

	var findings []finding
	var quietPace float64 // the busy share of the rank that would set the pace without noise
	for _, rank := range job.ranks {
		losses := rank.estimateLosses(baselines)
		rates := rank.window[whole]
		// A rank that sleeps outside MPI, such as an idle writer, does not set the pace.
		quietPace = max(quietPace, min(rates.getBusy(), rates[onCPU]+rates[runDelay]+rates[steal])-losses[whole].share)

		rank.updateHistory(now, losses, seconds)
		if rank.cause != "" {
			findings = append(findings, finding{
				rank: rank.rank, host: rank.host, cause: rank.cause, lostShare: losses[whole].share, rates: rates,
				isDedicated: rank.sample.GetDedicatedCpus(),
				isConfirmed: rank.sampleTime.Sub(rank.findingTime).Seconds() >= 0.9*seconds/partCount,
			})
		}
	}
	for index := range findings {
		f := &findings[index]
		f.stallShare = max(0, min(f.lostShare, f.rates.getBusy()-quietPace))
	}
	return findings
}

func (r *rankWindow) updateHistory(now time.Time, losses [1 + partCount]loss, windowSeconds float64) {
	if r.cause == "" {
		r.findingTime = r.sampleTime
	}
	r.cause = ""
	if isPersistent(losses) {
		r.cause = losses[newestPart].cause
	}
	if r.window[newestPart][commodityCPU]-r.quiet[commodityCPU] < minCommodityRise {
		r.riseTime = now
	}
	isAtOnset := r.riseTime.Before(now) && now.Sub(r.riseTime) < commodityOnsetTime
	// A rank without progress may be in a pause that is not reported yet.
	if max(losses[whole].share, losses[newestPart].share) < minPartShare && !isAtOnset && r.window[newestPart][callCount] > 0 {
		weight := 1 - math.Exp(-now.Sub(r.quietTime).Seconds()/(2*windowSeconds))
		r.quiet = r.quiet.addScaled(r.window[whole].addScaled(r.quiet, -1), weight)
		// Commodity work that did no harm at its onset cannot explain a later slowdown.
		r.quiet[commodityCPU] = max(r.quiet[commodityCPU], min(r.window[oldestPart][commodityCPU], r.window[newestPart][commodityCPU]))
	}
	r.quietTime = now
}

func isPersistent(losses [1 + partCount]loss) bool {
	for _, part := range losses {
		if part.share < minPartShare {
			return false
		}
	}
	return losses[whole].share >= minStallShare
}

func (d *detector) getJobWindow(now time.Time, seconds float64) jobWindow {
	job := jobWindow{byHost: map[string][]*rankWindow{}}
	for index := range d.ranks {
		history := &d.ranks[index]
		if history.sample.GetEpoch() == 0 || now.Sub(history.sampleTime) > maxSampleAge {
			continue
		}
		w, ok := history.series.getWindow(seconds)
		if !ok {
			continue
		}
		if history.quietTime.IsZero() {
			history.quiet, history.quietTime = w[whole], now
		}
		rank := &d.windows[index]
		*rank = rankWindow{rankHistory: history, rank: index, window: w}
		job.ranks = append(job.ranks, rank)
		job.byHost[history.host] = append(job.byHost[history.host], rank)
	}
	return job
}
