// Package nightplan draws a night's noise and crashes. The night benchmark and its model share it, so
// that one seed gives both the same night.
package nightplan

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

const (
	// HotHostShare of the hosts have hotEpisodeShare of the episodes.
	HotHostShare    = 0.05
	hotEpisodeShare = 0.8

	medianEpisodeDuration = 45 * time.Second

	// RebootTime is how long a crashed host is absent. A large cluster keeps nearly all of its spare
	// capacity after a crash, and a small one does so only if the host returns.
	RebootTime = 30 * time.Second
)

// Night describes a cluster and its jobs. Hosts are identified by index, in the order of the first
// placement: the first BusyHostCount start with ranks.
type Night struct {
	Seed                     uint64
	HostCount, BusyHostCount int
	JobCount, RankCount      int
	// EpisodeGap is the mean time between the episodes of one job.
	EpisodeGap time.Duration
}

// Episode is one period of noise. Its times count from the start of the night.
type Episode struct {
	HostIndex   int
	IsCommodity bool
	// Kind is a value of harness.Load.Kind.
	Kind       string
	Slowdown   float64
	Start, End time.Duration
}

// Crash is that of the host that runs a rank at Time.
type Crash struct {
	Time                time.Duration
	JobIndex, RankIndex int
}

// CountHotHosts returns how many of hostCount hosts get most episodes.
func CountHotHosts(hostCount int) int {
	return max(1, int(math.Round(HotHostShare*float64(hostCount))))
}

// shuffleHosts returns the hot hosts first. They are among those that start with a rank, which is the harder case.
func (n Night) shuffleHosts(random *rand.Rand) []int {
	hosts := random.Perm(n.BusyHostCount)
	for index := len(hosts); index < n.HostCount; index++ {
		hosts = append(hosts, index)
	}
	return hosts
}

// DrawEpisodes returns the episodes that start before horizon, in that order. They can overlap. For
// an earlier horizon, the result is a prefix.
func (n Night) DrawEpisodes(horizon time.Duration) (episodes []Episode) {
	random := rand.New(rand.NewPCG(n.Seed, 0))
	hosts, hotHostCount := n.shuffleHosts(random), CountHotHosts(n.HostCount)
	drawGap := func() time.Duration {
		return time.Duration(random.ExpFloat64() * float64(n.EpisodeGap) / float64(n.JobCount))
	}
	for start := drawGap(); start < horizon; start += drawGap() {
		candidates := hosts[hotHostCount:]
		if random.Float64() < hotEpisodeShare {
			candidates = hosts[:hotHostCount]
		}
		episodes = append(episodes, Episode{
			HostIndex: candidates[random.IntN(len(candidates))], IsCommodity: random.IntN(2) == 0,
			Kind: harness.Kinds[random.IntN(len(harness.Kinds))], Slowdown: harness.Slowdowns[random.IntN(len(harness.Slowdowns))],
			Start: start, End: start + time.Duration(math.Exp(random.NormFloat64())*float64(medianEpisodeDuration)),
		})
	}
	return episodes
}

// DrawCrashes returns count crashes in the middle half of duration.
func (n Night) DrawCrashes(count int, duration time.Duration) []Crash {
	random := rand.New(rand.NewPCG(n.Seed, 1))
	crashes := make([]Crash, count)
	for index := range crashes {
		crashes[index] = Crash{
			Time:     time.Duration((0.25 + 0.5*random.Float64()) * float64(duration)),
			JobIndex: random.IntN(n.JobCount), RankIndex: random.IntN(n.RankCount),
		}
	}
	return crashes
}
