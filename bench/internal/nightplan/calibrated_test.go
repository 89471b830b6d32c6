package nightplan

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

func TestCalibratedEpisodesHaveTheStatedDistribution(t *testing.T) {
	const coverage, horizon = 0.4, 10 * time.Hour
	night := Night{Seed: 1, HostCount: 4, BusyHostCount: 3}
	episodes := night.DrawCalibratedEpisodes(coverage, 30*time.Second, horizon)
	var commodityCount, allCPUsCount, totalSeconds, logarithmSum float64
	countByHost, endByOrigin := make([]float64, night.HostCount), map[bool]time.Duration{}
	for _, e := range episodes {
		if e.Start < endByOrigin[e.IsCommodity] {
			t.Fatalf("episode %+v starts before its predecessor ends at %v", e, endByOrigin[e.IsCommodity])
		}
		endByOrigin[e.IsCommodity] = e.End
		countByHost[e.HostIndex]++
		totalSeconds += (e.End - e.Start).Seconds()
		logarithmSum += math.Log((e.End - e.Start).Seconds())
		if e.IsCommodity {
			commodityCount++
		} else if e.Kind == harness.KindAllCPUs {
			allCPUsCount++
		}
	}
	count := float64(len(episodes))
	for name, ratio := range map[string]float64{
		"coverage":        totalSeconds / 2 / horizon.Seconds() / coverage,
		"hot share":       slices.Max(countByHost) / count * 3 / 2,
		"commodity share": commodityCount / count * 2,
		"all-cpus share":  allCPUsCount / count * 3,
		"geometric mean":  math.Exp(logarithmSum/count) / 30,
	} {
		if math.Abs(ratio-1) > 0.02 {
			t.Errorf("%s is %.3f times the stated value", name, ratio)
		}
	}
	if slices.Min(countByHost) == 0 {
		t.Errorf("the episode counts by host are %v, expected none to be 0", countByHost)
	}
}

func TestCalibratedEpisodesDependOnTheSeedAlone(t *testing.T) {
	drawEpisodes := func(seed uint64) []Episode {
		return Night{Seed: seed, HostCount: 4, BusyHostCount: 3}.DrawCalibratedEpisodes(0.5, time.Second, time.Minute)
	}
	episodes := drawEpisodes(1)
	if !slices.Equal(episodes, drawEpisodes(1)) || slices.Equal(episodes, drawEpisodes(2)) {
		t.Error("expected equal episodes for equal seeds, and different ones for seeds 1 and 2")
	}
}
