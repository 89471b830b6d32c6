package detection

import "math"

// The rises in a host's signals that can explain slower work.
const (
	// A group of neighbors has become busy if it uses minCPURise CPUs more, and minCPURiseShare of
	// its use is new.
	minCPURise      = 0.3
	minCPURiseShare = 0.3
	minStealRise    = 0.08
	minQueueRise    = 0.3
	// minPeerProbeRatio is the least time of a memory probe relative to other hosts', whose memory may be faster by nature.
	minPeerProbeRatio = 1.6
	// A slower probe explains up to probeMargin times the slowdown that the sensitivity predicts.
	probeMargin = 2
	// Probes are compared absolutely only after this long, in which the sensitivity can be learned.
	minPeerComparisonSeconds = 5
)

// loss is the share of time that a rank loses to neighbors, and its main cause.
type loss struct {
	share float64
	cause Cause
}

// getLostShare returns the share of time that work would save if it were ratio times as fast.
func getLostShare(work, ratio float64) float64 { return work * (1 - 1/ratio) }

func hasBecomeBusy(rates, quiet usage, cpus counter, minRise float64) bool {
	return rates[cpus]-quiet[cpus] >= max(minRise, minCPURiseShare*rates[cpus])
}

// explainSlowWork returns the part of the slowdown of a rank's own work, in rates, that a signal of
// its host explains.
func (r *rankHistory) explainSlowWork(rates usage, b baseline) (result loss) {
	quiet := r.quietRates
	if rates.isOutputPhase(&quiet) {
		return result
	}
	consider := func(cause Cause, ratio float64) {
		work := rates.getWork()
		if cause == CauseMemory {
			work = min(work, rates[onCPU])
		}
		// A later cause has weaker evidence, so it counts only if the earlier ones make no straggler.
		if share := getLostShare(work, ratio); share > result.share && result.share < MinStallShare {
			result = loss{share, cause}
		}
	}
	workRatio := rates.getWorkRatio(&quiet)
	// A save lengthens the disk queues too, so it starts no finding that only a migration could end.
	isDiskForeign := !b.isTransferring || r.loss.cause != "" || len(r.host.neighbors) > 0
	if isDiskForeign && rates[diskQueue]-quiet[diskQueue] >= minQueueRise && rates.getSleep()-quiet.getSleep()/workRatio >= driftShare {
		consider(CauseIO, workRatio)
	}
	if rise := rates[steal] - quiet[steal]; rise >= minStealRise {
		consider(CauseCPU, limitToSteal(workRatio, rise))
	}
	consider(r.compareWithFasterHosts(rates, b))
	switch {
	case hasBecomeBusy(rates, quiet, commodityCPU, minCPURise):
		consider(CauseCommodity, workRatio/b.workRatio)
	case b.isTransferring && r.loss.cause == "":
		// The transfer itself makes other CPUs busy.
	case hasBecomeBusy(rates, quiet, neighborCPU, minCPURise) && b.isMemoryBound:
		consider(CauseMemory, workRatio)
	}
	return result
}

// compareWithFasterHosts returns the slowdown by a host that was slow from the start, which leaves a
// rank no quiet history, only quiet peers.
func (r *rankHistory) compareWithFasterHosts(rates usage, b baseline) (cause Cause, ratio float64) {
	switch {
	case b.work <= 0:
	case r.recent[steal]-b.steal >= minStealRise:
		return CauseCPU, limitToSteal(rates.getWork()/b.work, r.recent[steal]-b.steal)
	case r.ageSeconds >= longTermSeconds && min(r.host.slowness, r.measures.longTermWork/b.longTermWork) >= minHostSlowness:
		return CauseSlowHost, min(r.host.slowness, r.measures.longTermWork/b.longTermWork)
	case b.probeSeconds > 0 && r.measures.probeSeconds >= minPeerProbeRatio*b.probeSeconds && r.ageSeconds >= minPeerComparisonSeconds:
		return CauseMemory, b.limitToProbe(rates.getWork()/b.work, r.measures.probeSeconds/b.probeSeconds)
	}
	return "", 1
}

// limitToSteal returns as much of workRatio as that share of steal time can explain.
func limitToSteal(workRatio, stealShare float64) float64 {
	return max(1, min(workRatio, 1/max(1-stealShare, minCPUShare)))
}

// limitToProbe returns as much of workRatio as probeRatio can explain.
func (b baseline) limitToProbe(workRatio, probeRatio float64) float64 {
	if b.memorySensitivity < minSensitivity {
		return 1
	}
	return max(1, min(workRatio, 1+probeMargin*b.memorySensitivity*(probeRatio-1)))
}

const (
	// A change of the probe by less than this, as a logarithm, may be its own jitter.
	minProbeChange = 0.25
	// priorWeight is that of the assumption that the job is bound by memory: about one change.
	priorWeight      = 0.1
	sensitivityDecay = 0.98
	// minSensitivity is above what chance gives a job that does not depend on memory.
	minSensitivity = 0.25
	// From this weight on, about ten changes, the slope is a measurement and not an assumption.
	minMeasuredWeight = 10 * priorWeight
)

// memorySensitivity regresses changes in a job's work on changes in its memory probes. On a shared
// server the probes change all the time. That must not turn the natural imbalance of a job that is
// bound by its CPUs into noise.
type memorySensitivity struct{ products, squares float64 }

// add takes the rates of two consecutive windows of one rank.
func (s *memorySensitivity) add(before, after usage) {
	probeChange := math.Log(after.getProbeRatio(&before))
	if limit := math.Abs(probeChange); limit >= minProbeChange {
		workChange := max(-limit, min(math.Log(after.getWorkRatio(&before)), limit))
		s.products = sensitivityDecay*s.products + probeChange*workChange
		s.squares = sensitivityDecay*s.squares + probeChange*probeChange
	}
}

func (s memorySensitivity) getSlope() float64 {
	return (priorWeight + s.products) / (priorWeight + s.squares)
}

func (s memorySensitivity) isMemoryBound() bool {
	return s.squares >= minMeasuredWeight && s.getSlope() >= minSensitivity
}
