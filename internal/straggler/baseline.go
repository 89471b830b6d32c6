package straggler

// rankWindow is one rank in one evaluation.
type rankWindow struct {
	*rankHistory
	rank   int
	window window
}

// jobWindow is the ranks that have enough recent samples.
type jobWindow struct {
	ranks  []*rankWindow
	byHost map[string][]*rankWindow
}

// baseline is what is normal among a job's ranks in one part of the window. What all ranks suffer
// alike, no move can cure, so only the excess over it counts.
type baseline struct {
	contention float64
	workRatio  float64
	work       float64
	latency    float64
	// Without other hosts to compare with, ranks are also compared with their own history.
	isSingleHost bool
}

func (j jobWindow) getBaselines() (baselines [1 + partCount]baseline) {
	for part := range baselines {
		getContention := func(r *rankWindow) float64 { return r.window[part].getContention() }
		b := baseline{
			contention:   min(getRankQuantile(j.ranks, 0.25, getContention), j.getHostQuantile(0.25, getContention)),
			workRatio:    j.getHostQuantile(0.5, func(r *rankWindow) float64 { return r.window[part].getWorkRatio(r.quiet) }),
			work:         j.getHostQuantile(0.5, func(r *rankWindow) float64 { return r.window[part].getWork() }),
			latency:      j.getHostQuantile(0.5, func(r *rankWindow) float64 { return r.window[part].getProbeSeconds() }),
			isSingleHost: len(j.byHost) == 1,
		}
		if b.isSingleHost {
			b.workRatio, b.latency = min(b.workRatio, 1), 0
		}
		baselines[part] = b
	}
	return baselines
}

func getRankQuantile(ranks []*rankWindow, fraction float64, measure func(*rankWindow) float64) float64 {
	values := make([]float64, len(ranks))
	for index, rank := range ranks {
		values[index] = measure(rank)
	}
	return getQuantile(values, fraction)
}

// getHostQuantile returns a quantile of the hosts' medians, so that a host with many of the ranks
// cannot make its noise the norm.
func (j jobWindow) getHostQuantile(fraction float64, measure func(*rankWindow) float64) float64 {
	var medians []float64
	for _, ranks := range j.byHost {
		medians = append(medians, getRankQuantile(ranks, 0.5, measure))
	}
	return getQuantile(medians, fraction)
}

// loss is the share of time that a rank loses to neighbors, and its main cause.
type loss struct {
	share float64
	cause Cause
}

func (r *rankWindow) estimateLosses(baselines [1 + partCount]baseline) (losses [1 + partCount]loss) {
	for part, rates := range r.window {
		cpuShare := r.estimateCPULoss(rates, baselines[part])
		work := r.estimateWorkLoss(rates, baselines[part])
		losses[part] = loss{share: cpuShare + work.share, cause: CauseCPU}
		if work.share > cpuShare {
			losses[part].cause = work.cause
		}
	}
	return losses
}

// estimateCPULoss returns the share of time that the rank waits for a CPU, beyond the baseline.
func (r *rankWindow) estimateCPULoss(rates usage, b baseline) float64 {
	normal := b.contention
	if b.isSingleHost {
		normal = min(normal, r.quiet.getContention())
	}
	if !r.sample.GetDedicatedCpus() {
		normal = max(normal, r.quiet.getContention())
		if rates.getContention() < minSharedContentionRatio*normal {
			return 0
		}
	}
	return max(0, rates.getLostCPU()-(normal-1)*max(rates[onCPU], minCPUShare))
}

// estimateWorkLoss returns the share of time by which the rank's own work has slowed, as far as a
// signal of its host explains that.
func (r *rankWindow) estimateWorkLoss(rates usage, b baseline) loss {
	ratio := rates.getWorkRatio(r.quiet) / b.workRatio
	cause := rates.explainSlowWork(r.quiet, b.latency)
	if cause == "" && r.cause != CauseCPU && rates[commodityThrottled] > 0 {
		// A throttle removes the signal. Whether it also removes the slowdown is the test.
		cause = r.cause
	}
	if cause == "" {
		ratio = 1
	}
	// A host whose memory was slow from the start has no quiet history, only quiet peers.
	if b.latency > 0 && rates.getProbeSeconds() >= minPeerLatencyRatio*b.latency && !rates.isOutputPhase(r.quiet) {
		ratio, cause = max(ratio, min(rates.getWork()/b.work, rates.getProbeSeconds()/b.latency)), CauseMemory
	}
	return loss{share: rates.getWork() * max(0, 1-1/ratio), cause: cause}
}
