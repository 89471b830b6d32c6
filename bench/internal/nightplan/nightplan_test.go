package nightplan

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

func TestEpisodesHaveTheStatedDistribution(t *testing.T) {
	const minuteCount = 5000
	night := Night{Seed: 1, HostCount: 10, BusyHostCount: 8, JobCount: 4, RankCount: 2, EpisodeGap: time.Minute}
	episodes := night.DrawEpisodes(minuteCount * time.Minute)
	var commodityCount float64
	var seconds []float64
	countByHost := make([]float64, night.HostCount)
	for _, e := range episodes {
		countByHost[e.HostIndex]++
		seconds = append(seconds, (e.End - e.Start).Seconds())
		if e.IsCommodity {
			commodityCount++
		}
	}
	count := float64(len(episodes))
	for name, ratio := range map[string]float64{
		"rate":            count / float64(minuteCount*night.JobCount),
		"hot share":       slices.Max(countByHost) / count / 0.8,
		"commodity share": commodityCount / count / 0.5,
		"median":          harness.GetQuantile(seconds, 0.5) / 45,
		"sigma":           math.Log(harness.GetQuantile(seconds, 0.8413) / 45),
	} {
		if math.Abs(ratio-1) > 0.05 {
			t.Errorf("%s is %.3f times the stated value", name, ratio)
		}
	}
}
