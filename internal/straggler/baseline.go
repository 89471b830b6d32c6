package straggler

import "slices"

const (
	// minSpreadHostCount hosts are enough to estimate their quartiles.
	minSpreadHostCount = 8
	// fenceFactor is that of Tukey's fence for far outliers. Among hundreds of jittery hosts, some
	// always lie beyond the usual 1.5.
	fenceFactor = 3
)

// baseline is what is normal among a job's hosts now.
type baseline struct {
	// contention is that of the quieter ranks. Up to contentionFence, it is within the hosts' usual spread.
	contention, contentionFence float64
	// work, steal and probeSeconds are absolute. workRatio and probeRatio are to each rank's quiet history.
	work, steal, probeSeconds float64
	workRatio, probeRatio     float64
	// memorySensitivity is the job's slowdown for each slowdown of the memory probe.
	memorySensitivity float64
	// isMemoryBound: that has been measured, and is not negligible.
	isMemoryBound bool
}

// getBaseline compares ranks, which must not be empty. On one host, they have only their history.
func getBaseline(ranks []*rankHistory, sensitivity memorySensitivity) baseline {
	byHost := map[string][]*rankHistory{}
	for _, rank := range ranks {
		byHost[rank.host] = append(byHost[rank.host], rank)
	}
	var rankValues, hostValues []float64
	getRankQuantile := func(ranks []*rankHistory, fraction float64, measure func(*rankHistory) float64) float64 {
		rankValues = rankValues[:0]
		for _, rank := range ranks {
			rankValues = append(rankValues, measure(rank))
		}
		return getQuantile(rankValues, fraction)
	}
	// A quantile of the hosts' medians keeps a host with many of the ranks from making its noise the norm.
	getHostQuantile := func(fraction float64, measure func(*rankHistory) float64) float64 {
		hostValues = hostValues[:0]
		for _, hostRanks := range byHost {
			hostValues = append(hostValues, getRankQuantile(hostRanks, 0.5, measure))
		}
		return getQuantile(hostValues, fraction)
	}
	getContention := func(r *rankHistory) float64 { return r.measures.contention }
	b := baseline{
		contention: min(getRankQuantile(ranks, 0.25, getContention), getHostQuantile(0.25, getContention)),
		workRatio:  1, probeRatio: 1, memorySensitivity: sensitivity.getSlope(), isMemoryBound: sensitivity.isMemoryBound(),
	}
	if len(byHost) >= minSpreadHostCount {
		lower, upper := getHostQuantile(0.25, getContention), getHostQuantile(0.75, getContention)
		b.contentionFence = upper + fenceFactor*(upper-lower)
	}
	if len(byHost) > 1 {
		b.work = getHostQuantile(0.5, func(r *rankHistory) float64 { return r.measures.work })
		b.steal = getHostQuantile(0.5, func(r *rankHistory) float64 { return r.recent[steal] })
		b.probeSeconds = getHostQuantile(0.5, func(r *rankHistory) float64 { return r.measures.probeSeconds })
		b.workRatio = max(1, getHostQuantile(0.5, func(r *rankHistory) float64 { return r.measures.workRatio }))
		b.probeRatio = max(1, getHostQuantile(0.5, func(r *rankHistory) float64 { return r.measures.probeRatio }))
	}
	return b
}

// getQuantile returns the element of values at that fraction of their sorted order, rounded down.
// It sorts values, which must not be empty.
func getQuantile(values []float64, fraction float64) float64 {
	slices.Sort(values)
	return values[int(fraction*float64(len(values)-1))]
}
