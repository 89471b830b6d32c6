package nightplan

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

const (
	// blockEpisodeCount consecutive episodes of one origin have the stated distributions exactly. With
	// independent draws, a run's goodput would depend more on its seed than on the coverage.
	blockEpisodeCount = 6
	// blockHotEpisodeCount of them are on hot hosts.
	blockHotEpisodeCount = 4
	// durationSigma is the standard deviation of the logarithm of a duration.
	durationSigma = 0.7
	// RealTimeSlowdown takes 80% of a CPU. With 67%, a coverage of 0.9 cost a memory-bound model only 23%.
	RealTimeSlowdown = 4
)

// Only a move cures harness.KindAllCPUs, which is a third of all episodes.
var (
	batchKinds = [blockEpisodeCount]string{
		harness.KindSort, harness.KindSort, harness.KindCompress, harness.KindCompress, harness.KindQuery, harness.KindQuery,
	}
	outsideKinds = [blockEpisodeCount]string{
		harness.KindAllCPUs, harness.KindAllCPUs, harness.KindAllCPUs, harness.KindAllCPUs, harness.KindCPU, harness.KindSort,
	}
)

// DrawCalibratedEpisodes returns the episodes that start before horizon, in that order. Batch jobs
// and outside load are two independent sequences, each of which is active for the share coverage of
// the time. Episodes of one sequence never overlap. HostCount must be at least 2.
func (n Night) DrawCalibratedEpisodes(coverage float64, medianDuration, horizon time.Duration) (episodes []Episode) {
	hosts := n.shuffleHosts(rand.New(rand.NewPCG(n.Seed, 0)))
	for sequenceIndex, kinds := range [][blockEpisodeCount]string{outsideKinds, batchKinds} {
		random := rand.New(rand.NewPCG(n.Seed, uint64(2+sequenceIndex)))
		for periodStart := time.Duration(0); periodStart < horizon; {
			hostIndexes, quantileIndexes := drawBlockHosts(random, hosts), random.Perm(blockEpisodeCount)
			for index, kindIndex := range random.Perm(blockEpisodeCount) {
				duration := time.Duration(computeLogNormalQuantile(quantileIndexes[index]) * float64(medianDuration))
				idleTime := time.Duration(float64(duration) * (1/coverage - 1))
				start := periodStart + time.Duration(random.Float64()*float64(idleTime))
				episodes = append(episodes, Episode{
					HostIndex: hostIndexes[index], IsCommodity: kinds == batchKinds, Kind: kinds[kindIndex], Slowdown: RealTimeSlowdown, Start: start, End: start + duration,
				})
				periodStart += duration + idleTime
			}
		}
	}
	slices.SortStableFunc(episodes, func(a, b Episode) int { return cmp.Compare(a.Start, b.Start) })
	return slices.DeleteFunc(episodes, func(e Episode) bool { return e.Start >= horizon })
}

// drawBlockHosts returns the host of each episode of a block. hosts starts with the hot ones.
func drawBlockHosts(random *rand.Rand, hosts []int) (hostIndexes []int) {
	hotHostCount := CountHotHosts(len(hosts))
	otherHosts := hosts[hotHostCount:]
	otherOrder := random.Perm(len(otherHosts))
	for _, index := range random.Perm(blockEpisodeCount) {
		if index < blockHotEpisodeCount {
			hostIndexes = append(hostIndexes, hosts[random.IntN(hotHostCount)])
		} else {
			hostIndexes = append(hostIndexes, otherHosts[otherOrder[index%len(otherOrder)]])
		}
	}
	return hostIndexes
}

// computeLogNormalQuantile returns the middle of one of blockEpisodeCount equally likely ranges, for a median of 1.
func computeLogNormalQuantile(quantileIndex int) float64 {
	probability := (float64(quantileIndex) + 0.5) / blockEpisodeCount
	return math.Exp(durationSigma * math.Sqrt2 * math.Erfinv(2*probability-1))
}
