package main

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

const (
	stepTime           = 50 * time.Millisecond
	checkpointInterval = time.Minute
	// rebootTime is how long the crashed host is absent. A large cluster keeps nearly all of its
	// spare capacity after a crash, and a small one does so only if the host returns.
	rebootTime = 30 * time.Second

	episodeGapPerJob      = time.Minute
	medianEpisodeDuration = 45 * time.Second
	hotEpisodeShare       = 0.8
	hotHostShare          = 0.05
)

// episode is one period of noise. Its times count from the start of the run.
type episode struct {
	hostIndex   int
	isCommodity bool
	kind        string
	slowdown    float64
	start, end  time.Duration
}

// plan is everything that a seed decides. For a shorter duration, the episodes are a prefix.
type plan struct {
	// episodes do not overlap within one zone of one host.
	episodes  []episode
	crashTime time.Duration
	// The host that crashes is the one that runs this rank at crashTime.
	crashJob, crashRank int
}

// newPlan draws episodes until horizon, which lies after duration because noise prolongs a run.
func newPlan(l layout, seed uint64, duration, horizon time.Duration) plan {
	random := rand.New(rand.NewPCG(seed, 1))
	return plan{
		episodes:  removeOverlaps(drawEpisodes(l, seed, horizon)),
		crashTime: time.Duration((0.25 + 0.5*random.Float64()) * float64(duration)),
		crashJob:  random.IntN(l.jobCount), crashRank: random.IntN(l.rankCount),
	}
}

func drawEpisodes(l layout, seed uint64, horizon time.Duration) (episodes []episode) {
	random := rand.New(rand.NewPCG(seed, 0))
	// Hot hosts are among those that start with a rank, which is the harder case.
	hosts := random.Perm(l.jobCount * l.rankCount)
	for index := len(hosts); index < l.hostCount; index++ {
		hosts = append(hosts, index)
	}
	drawGap := func() time.Duration {
		return time.Duration(random.ExpFloat64() * float64(episodeGapPerJob) / float64(l.jobCount))
	}
	for start := drawGap(); start < horizon; start += drawGap() {
		candidates := hosts[l.hotHostCount:]
		if random.Float64() < hotEpisodeShare {
			candidates = hosts[:l.hotHostCount]
		}
		episodes = append(episodes, episode{
			hostIndex: candidates[random.IntN(len(candidates))], isCommodity: random.IntN(2) == 0,
			kind: harness.Kinds[random.IntN(len(harness.Kinds))], slowdown: harness.Slowdowns[random.IntN(len(harness.Slowdowns))],
			start: start, end: start + time.Duration(math.Exp(random.NormFloat64())*float64(medianEpisodeDuration)),
		})
	}
	return episodes
}

// removeOverlaps keeps, wherever episodes overlap in one zone of one host, only the strongest.
// Their sum could take the whole CPU, which is beyond the stated slowdowns.
func removeOverlaps(episodes []episode) (kept []episode) {
	episodes = slices.Clone(episodes)
	slices.SortStableFunc(episodes, func(a, b episode) int { return int(100 * (b.slowdown - a.slowdown)) })
	for _, next := range episodes {
		parts := []episode{next}
		for _, stronger := range kept {
			if stronger.hostIndex == next.hostIndex && stronger.isCommodity == next.isCommodity {
				parts = subtractEpisode(parts, stronger)
			}
		}
		kept = append(kept, parts...)
	}
	slices.SortStableFunc(kept, func(a, b episode) int { return int(a.start - b.start) })
	return kept
}

func subtractEpisode(parts []episode, other episode) (remainder []episode) {
	for _, part := range parts {
		before, after := part, part
		before.end, after.start = min(part.end, other.start), max(part.start, other.end)
		remainder = append(remainder, before, after)
	}
	return slices.DeleteFunc(remainder, func(part episode) bool { return part.end <= part.start })
}

// getCuredStall returns the time that a rank would have lost by staying on a host from start on,
// until the host is next free of outside noise, or until end.
func (p plan) getCuredStall(hostIndex int, start, end time.Duration) (seconds float64) {
	for _, e := range p.episodes {
		if e.hostIndex == hostIndex && !e.isCommodity && e.start <= start && start < min(e.end, end) {
			seconds += harness.Load{Slowdown: e.slowdown}.GetShare() * (min(e.end, end) - start).Seconds()
			start = e.end
		}
	}
	return seconds
}

// isNoisy reports whether an episode of the given zone covers instant on any of hostIndexes.
func (p plan) isNoisy(hostIndexes []int, isCommodity bool, instant time.Duration) bool {
	return slices.ContainsFunc(p.episodes, func(e episode) bool {
		return e.isCommodity == isCommodity && e.start <= instant && instant < e.end && slices.Contains(hostIndexes, e.hostIndex)
	})
}
