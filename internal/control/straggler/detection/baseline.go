package detection

import "slices"

const (
	// minSpreadHostCount hosts are enough to estimate their quartiles.
	minSpreadHostCount = 8
	// fenceFactor is that of Tukey's fence for far outliers. Among hundreds of jittery hosts, some
	// always lie beyond the usual 1.5.
	fenceFactor = 3
	// transferFenceFactor covers the spread of the hosts' most delayed ranks during a transfer.
	transferFenceFactor = 3
)

// baseline is what is normal among a job's hosts now.
type baseline struct {
	// contention is that of the quieter ranks. Up to contentionFence, it is within the hosts' usual spread.
	contention, contentionFence float64
	// transferFence is the contention that a transfer can explain. The agent and the network stack then fill
	// the CPUs without ranks on all hosts, so that system work overflows onto one rank after another.
	transferFence float64
	// work, longTermWork, steal and probeSeconds are absolute. workRatio is to each rank's quiet history.
	work, longTermWork, steal, probeSeconds float64
	workRatio                               float64
	// memorySensitivity is the job's slowdown for each slowdown of the memory probe.
	memorySensitivity float64
	// isMemoryBound: that has been measured, and is not negligible.
	isMemoryBound bool
	// computeSpeed and memoryBytesPerSecond are the median host's results in its speed probes.
	computeSpeed, memoryBytesPerSecond float64
	isTransferring                     bool
}

// computeBaseline compares ranks, which must not be empty. On one host, they have only their history.
func computeBaseline(ranks []*rankHistory, sensitivity memorySensitivity) baseline {
	byHost := map[*hostHistory][]*rankHistory{}
	for _, rank := range ranks {
		byHost[rank.host] = append(byHost[rank.host], rank)
	}
	var rankValues, hostValues []float64
	computeRankQuantile := func(ranks []*rankHistory, fraction float64, measure func(*rankHistory) float64) float64 {
		rankValues = rankValues[:0]
		for _, rank := range ranks {
			rankValues = append(rankValues, measure(rank))
		}
		return selectQuantile(rankValues, fraction)
	}
	// A quantile of the hosts' medians keeps a host with many of the ranks from making its noise the norm.
	computeHostQuantile := func(fraction float64, measure func(*rankHistory) float64) float64 {
		hostValues = hostValues[:0]
		for _, hostRanks := range byHost {
			hostValues = append(hostValues, computeRankQuantile(hostRanks, 0.5, measure))
		}
		return selectQuantile(hostValues, fraction)
	}
	getContention := func(r *rankHistory) float64 { return r.measures.contention }
	b := baseline{
		contention: min(computeRankQuantile(ranks, 0.25, getContention), computeHostQuantile(0.25, getContention)),
		workRatio:  1, memorySensitivity: sensitivity.getSlope(), isMemoryBound: sensitivity.isMemoryBound(),
	}
	if len(byHost) >= minSpreadHostCount {
		lower, upper := computeHostQuantile(0.25, getContention), computeHostQuantile(0.75, getContention)
		b.contentionFence = upper + fenceFactor*(upper-lower)
	}
	if len(byHost) > 1 {
		hostValues = hostValues[:0]
		for _, hostRanks := range byHost {
			hostValues = append(hostValues, computeRankQuantile(hostRanks, 1, getContention))
		}
		b.transferFence = 1 + transferFenceFactor*(selectQuantile(hostValues, 0.5)-1)
		b.work = computeHostQuantile(0.5, func(r *rankHistory) float64 { return r.measures.work })
		b.longTermWork = computeHostQuantile(0.5, func(r *rankHistory) float64 { return r.measures.longTermWork })
		b.steal = computeHostQuantile(0.5, func(r *rankHistory) float64 { return r.recent[steal] })
		b.probeSeconds = computeHostQuantile(0.5, func(r *rankHistory) float64 { return r.measures.probeSeconds })
		// Of two hosts, the negation selects the faster.
		b.computeSpeed = -computeHostQuantile(0.5, func(r *rankHistory) float64 { return -r.host.signals.GetComputeSpeed() })
		b.memoryBytesPerSecond = -computeHostQuantile(0.5, func(r *rankHistory) float64 { return -r.host.signals.GetMemoryBytesPerSecond() })
		b.workRatio = max(1, computeHostQuantile(0.5, func(r *rankHistory) float64 { return r.measures.workRatio }))
	}
	return b
}

// selectQuantile returns the element of values at that fraction of their sorted order, rounded down.
// It sorts values, which must not be empty.
func selectQuantile(values []float64, fraction float64) float64 {
	slices.Sort(values)
	return values[int(fraction*float64(len(values)-1))]
}
