package main

import (
	"math/rand/v2"
	"strings"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

// target is the hosts on which the noise of an episode runs.
type target int

const (
	// onHost: the host that has the episode's rank at its start.
	onHost target = iota
	// followingRank: the same, but the noise moves whenever the rank does.
	followingRank
	onAllHosts
)

// episode is a quiet gap and then noise.
type episode struct {
	Gap, Duration time.Duration
	Target        target
	Rank          int
	// Kind is that of a harness.Load on the ranks' CPUs, or of a neighbor on the host's other CPUs.
	Kind string
	// Level is the intended slowdown for CPU noise, and otherwise the share of the most load.
	Level       float64
	IsCommodity bool
}

// scenario is a job, its local cluster and a distribution of episodes.
type scenario struct {
	rankCount, ranksPerHost, spareHostCount int
	workloadArguments                       string
	kind                                    string
	// adjust, if not nil, turns the standard episode into one of this scenario.
	adjust func(e *episode, random *rand.Rand)
}

// Each has steps of about 50 ms.
const (
	cpuBound    = "--compute-ms 48"
	memoryBound = "--sweep-mib 256 --sweeps 3"
	diskBound   = "--compute-ms 35 --reads 32"
)

func removeNoise(e *episode, _ *rand.Rand) { e.Gap, e.Duration = e.Gap+e.Duration, 0 }

// scenarios also exist with commoditySuffix, in which the noise is a batch job.
var scenarios = map[string]scenario{
	"cpu":   {2, 1, 1, cpuBound, harness.KindCPU, nil},
	"cache": {2, 1, 0, memoryBound, harness.KindCache, nil},
	"io":    {2, 1, 0, diskBound, harness.KindIO, nil},

	"collectives":    {3, 1, 1, cpuBound + " --collectives 100", harness.KindCPU, nil},
	"no-collectives": {4, 1, 0, cpuBound + " --collectives 0", harness.KindCPU, nil},
	"split":          {4, 1, 0, cpuBound + " --groups 2 --collectives 10", harness.KindCPU, nil},
	"output":         {3, 1, 1, cpuBound + " --output-interval 100", harness.KindCPU, nil},
	"writers": {4, 1, 0, cpuBound + " --writers 1 --output-interval 100", harness.KindCPU, func(e *episode, _ *rand.Rand) {
		e.Rank %= 3
	}},

	// On 8 CPUs, no host of these two has a spare core.
	"moves":        {2, 1, 6, cpuBound + " --sweep-mib 64 --sweeps 1", harness.KindCPU, nil},
	"memory-quiet": {4, 1, 4, memoryBound, harness.KindCPU, removeNoise},

	"imbalance":     {3, 1, 1, cpuBound + " --imbalance-percent 50", harness.KindCPU, removeNoise},
	"no-spare":      {3, 1, 0, cpuBound, harness.KindCPU, nil},
	"several-ranks": {4, 2, 1, cpuBound, harness.KindCPU, nil},
	"everywhere":    {3, 1, 1, cpuBound, harness.KindCPU, func(e *episode, _ *rand.Rand) { e.Target = onAllHosts }},
	"bursts": {2, 1, 1, cpuBound, harness.KindCPU, func(e *episode, random *rand.Rand) {
		e.Duration = time.Duration(100+random.IntN(2900)) * time.Millisecond
	}},
	"following": {2, 1, 2, cpuBound, harness.KindCPU, func(e *episode, _ *rand.Rand) {
		e.Target, e.Rank, e.Duration = followingRank, 0, 30*time.Second
	}},
}

const commoditySuffix = "-commodity"

func (s scenario) countHosts() int { return s.rankCount/s.ranksPerHost + s.spareHostCount }

func findScenario(name string) (s scenario, exists bool) {
	s, exists = scenarios[strings.TrimSuffix(name, commoditySuffix)]
	return s, exists
}

// drawEpisodes returns episodes of the named scenario that together last at least o.duration.
func drawEpisodes(o options, name string, rankCount int) (episodes []episode) {
	s, _ := findScenario(name)
	random := rand.New(rand.NewPCG(o.seed, 0))
	for remaining := o.duration; remaining > 0; {
		e := episode{
			Gap: o.gap + time.Duration(random.IntN(500))*time.Millisecond, Duration: o.episodeDuration, Target: onHost, Rank: random.IntN(rankCount),
			// Half of the episodes are of the weakest level, which is the hardest to detect.
			Kind: s.kind, Level: []float64{0.2, 0.2, 0.5, 1}[random.IntN(4)], IsCommodity: strings.HasSuffix(name, commoditySuffix),
		}
		if o.host == "" && s.kind != harness.KindCPU {
			e.Target = onAllHosts // Hosts on one machine share its memory and disks.
		}
		if e.IsCommodity && s.kind != harness.KindCPU {
			e.Level = 1 // The zones let little of a weaker load through.
		}
		if s.adjust != nil {
			s.adjust(&e, random)
		}
		episodes, remaining = append(episodes, e), remaining-e.Gap-e.Duration
	}
	return episodes
}
