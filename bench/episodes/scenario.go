package main

import (
	"math/rand/v2"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

// target is where the noise of an episode runs.
type target int

const (
	// onHost: every reserved CPU of the host that has the episode's rank at its start.
	onHost target = iota
	// followingRank: the same, but the noise moves whenever the rank does.
	followingRank
	onAllHosts
	// inCommodityZone: batch jobs on the host that has the rank, one for each commodity CPU.
	inCommodityZone
)

// saturatingSlowdown makes a load ask for nearly all of a CPU.
const saturatingSlowdown = 99

// episode is a quiet gap and then noise.
type episode struct {
	Gap, Duration time.Duration
	Target        target
	Rank          int
	Kind          string
	Slowdown      float64
}

// scenario is a cluster, a job and a distribution of episodes.
type scenario struct {
	rankCount, ranksPerHost, spareHostCount int
	modelArguments                          []string
	// adjust turns the standard episode into one of this scenario.
	adjust func(e *episode, random *rand.Rand)
}

var scenarios = map[string]scenario{
	"outside": {rankCount: 2, ranksPerHost: 1, spareHostCount: 1, adjust: func(*episode, *rand.Rand) {}},
	"commodity": {rankCount: 2, ranksPerHost: 1, spareHostCount: 1, adjust: func(e *episode, _ *rand.Rand) {
		e.Target = inCommodityZone
	}},
	// The model is bound by memory bandwidth, which the zones share. Hosts on one machine share it too,
	// so this job has one host and is compared with its history. It needs about 8 CPUs a host.
	"bandwidth": {
		rankCount: 1, ranksPerHost: 1, spareHostCount: 1,
		modelArguments: []string{"--step-ms", "0", "--memory-mib", "384", "--dirty-percent", "100", "--sweep-mib", "384"},
		adjust: func(e *episode, _ *rand.Rand) {
			e.Gap, e.Target, e.Kind, e.Slowdown = e.Gap+6*time.Second, inCommodityZone, harness.KindCache, saturatingSlowdown
		},
	},
	"imbalance": {
		rankCount: 3, ranksPerHost: 1, spareHostCount: 1,
		modelArguments: []string{"--imbalance-percent", "50", "--imbalance-period", "100"},
		adjust:         func(e *episode, _ *rand.Rand) { e.Gap, e.Duration = e.Gap+e.Duration, 0 },
	},
	"bursts": {rankCount: 2, ranksPerHost: 1, spareHostCount: 1, adjust: func(e *episode, random *rand.Rand) {
		e.Duration = time.Duration(100+random.IntN(1400)) * time.Millisecond
	}},
	"following": {rankCount: 2, ranksPerHost: 1, spareHostCount: 2, adjust: func(e *episode, _ *rand.Rand) {
		e.Target, e.Rank, e.Duration = followingRank, 0, 30*time.Second
	}},
	"everywhere": {rankCount: 3, ranksPerHost: 1, spareHostCount: 1, adjust: func(e *episode, _ *rand.Rand) {
		e.Target = onAllHosts
	}},
	"no-spare":      {rankCount: 3, ranksPerHost: 1, adjust: func(*episode, *rand.Rand) {}},
	"several-ranks": {rankCount: 4, ranksPerHost: 2, spareHostCount: 1, adjust: func(*episode, *rand.Rand) {}},
}

func (s scenario) countHosts() int { return s.rankCount/s.ranksPerHost + s.spareHostCount }

// drawEpisodes returns episodes that together last at least duration.
func (s scenario) drawEpisodes(seed uint64, duration time.Duration) (episodes []episode) {
	random := rand.New(rand.NewPCG(seed, 0))
	for duration > 0 {
		e := episode{
			Target: onHost, Gap: time.Duration(2000+random.IntN(500)) * time.Millisecond, Duration: 4 * time.Second, Rank: random.IntN(s.rankCount),
			Kind: harness.Kinds[random.IntN(len(harness.Kinds))], Slowdown: harness.Slowdowns[random.IntN(len(harness.Slowdowns))],
		}
		s.adjust(&e, random)
		episodes, duration = append(episodes, e), duration-e.Gap-e.Duration
	}
	return episodes
}
