package zone

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/base/proctree"
)

func TestPlanRepin(t *testing.T) {
	plain := cpuLayout{reserved: []int{0, 1, 2}, commodity: []int{3, 4}, isDedicated: true}
	// CPUs 0 and 4 are siblings, and so on. Cores 0 and 1 are on node 0.
	smt, paired := readFakeTopology(t, 4, 2), cpuLayout{reserved: []int{0, 4, 1, 5, 2, 6}, commodity: []int{3, 7}, isDedicated: true}
	type noise = map[int]float64
	for name, test := range map[string]struct {
		state coreState
		// Both are nil if the rank on CPU 0 stays.
		reserved, commodity []int
	}{
		"no noise":          {coreState{layout: plain, taken: []int{0}, noiseByCPU: noise{0: 0.03}}, nil, nil},
		"free reserved CPU": {coreState{layout: plain, taken: []int{0, 1}, noiseByCPU: noise{0: 0.3}}, []int{2, 1, 0}, []int{3, 4}},
		"exchange":          {coreState{layout: plain, taken: []int{0, 1, 2}, noiseByCPU: noise{0: 0.3, 3: 0.1}}, []int{4, 1, 2}, []int{0, 3}},
		"noise on all CPUs": {coreState{layout: plain, taken: []int{0, 1}, canRaiseWeight: true, noiseByCPU: noise{0: 0.3, 1: 0.3, 2: 0.3, 3: 0.3, 4: 0.3}}, nil, nil},
		"work that yields": {
			coreState{layout: plain, taken: []int{0, 1, 2}, avoided: []int{3}, canRaiseWeight: true, noiseByCPU: noise{0: 0.3, 3: 0.3, 4: 0.5}}, []int{4, 1, 2}, []int{0, 3},
		},
		"work that does not yield": {coreState{layout: plain, taken: []int{0, 1, 2}, noiseByCPU: noise{0: 0.3, 3: 0.3, 4: 0.5}}, nil, nil},
		"the agent's last CPU":     {coreState{layout: cpuLayout{[]int{0}, []int{1}, true, false}, taken: []int{0}, noiseByCPU: noise{0: 0.95}}, nil, nil},
		"shared CPUs":              {coreState{layout: cpuLayout{[]int{0, 1}, []int{2}, false, false}, taken: []int{0}, noiseByCPU: noise{0: 0.5}}, nil, nil},
		"overlapping zones":        {coreState{layout: cpuLayout{[]int{0, 1}, []int{0, 1}, true, true}, taken: []int{0, 1}, noiseByCPU: noise{0: 0.5}}, nil, nil},
		"noise on a sibling":       {coreState{layout: paired, topology: smt, taken: []int{0}, noiseByCPU: noise{4: 0.5}}, []int{1, 4, 0, 5, 2, 6}, []int{3, 7}},
		"same node first":          {coreState{layout: paired, topology: smt, taken: []int{0, 1}, noiseByCPU: noise{0: 0.5}}, []int{5, 4, 1, 0, 2, 6}, []int{3, 7}},
		"whole cores":              {coreState{layout: paired, topology: smt, taken: paired.reserved, noiseByCPU: noise{0: 0.5}}, []int{3, 7, 1, 5, 2, 6}, []int{0, 4}},
	} {
		layout, ok := test.state.planRepin(0)
		if ok != (test.reserved != nil) || ok && (!slices.Equal(layout.reserved, test.reserved) || !slices.Equal(layout.commodity, test.commodity)) {
			t.Errorf("%s: the result is %v, %t, expected reserved CPUs %v and commodity CPUs %v", name, layout, ok, test.reserved, test.commodity)
		}
	}
}

func TestExchangeMovesAllProcessesAndIsUndone(t *testing.T) {
	forEachBackend(t, func(t *testing.T, hierarchies []hierarchy) {
		config := newConfig(t)
		if len(config.CPUs) < 2 {
			t.Skip("the test needs 2 CPUs")
		}
		z := mustOpen(t, config, hierarchies)
		stopTasks(z)
		slot, err := z.Reserve(1, 64<<20)
		if err != nil {
			t.Fatal(err)
		}
		rank := startScript(t, "sleep 60; :", slot.Attach).Process.Pid
		_, batch := startBatchJob(t, z, "1", "sleep 60; :")
		waitUntil(t, "both have a child", func() bool { return len(proctree.ListTree(rank)) == 2 && len(proctree.ListTree(batch)) == 2 })
		expectCPUs := func(rankCPU, batchCPU int) {
			t.Helper()
			for root, expected := range map[int]int{rank: rankCPU, batch: batchCPU} {
				for _, pid := range proctree.ListTree(root) {
					if cpus := getAffinity(t, pid); !slices.Equal(cpus, []int{expected}) {
						t.Errorf("process %d has CPUs %v, expected %d", pid, cpus, expected)
					}
				}
			}
		}
		z.updatePartition()
		if err := slot.repin(map[int]float64{config.CPUs[0]: 0.5}); err != nil {
			t.Fatal(err)
		}
		expectCPUs(config.CPUs[1], config.CPUs[0])
		_, batch = startBatchJob(t, z, "2", "exec sleep 60")
		z.restoreLayout(func(int) bool { return false })
		// The monitor has not seen the noise.
		z.restoreLayout(z.mayReturn)
		expectCPUs(config.CPUs[1], config.CPUs[0])
		z.restoreLayout(func(int) bool { return true })
		expectCPUs(config.CPUs[0], config.CPUs[1])
	})
}

func TestNoiseShowsWithin200MillisecondsAndDelaysTheReturn(t *testing.T) {
	config := newConfig(t)
	config.CPUs, config.ReservedCPUCount = []int{0, 1, 2}, 1
	monitor := loadMonitor{zones: mustOpen(t, config, nil)}
	reading := hostReading{time: time.Unix(1000, 0)}
	var idle [3]time.Duration
	// A batch job fills CPU 2, and CPUs 0 and 1 have the given noise.
	advance := func(duration time.Duration, noise float64) {
		const step = 100 * time.Millisecond
		for range duration / step {
			reading.time, reading.commodity, reading.cpus = reading.time.Add(step), reading.commodity+step, map[int]cpuTimes{2: {}}
			for cpu := range 2 {
				idle[cpu] += time.Duration((1 - noise) * float64(step))
				reading.cpus[cpu] = cpuTimes{idle: idle[cpu]}
			}
			monitor.addReadingLocked(loadReading{hostReading: reading})
		}
	}
	advance(time.Second, 0)
	if noise := monitor.recentNoise; noise[1] != 0 || noise[2] != 0 || monitor.neighborCPUs < 0.7 {
		t.Errorf("a batch job gives noise %v and %v busy neighbor CPUs, expected no noise and about 1", noise, monitor.neighborCPUs)
	}
	advance(200*time.Millisecond, 0.17)
	if noise := monitor.recentNoise; noise[0] < minCoreNoise || noise[1] < minCoreNoise {
		t.Errorf("noise is %v, expected at least %v on CPUs 0 and 1", noise, minCoreNoise)
	}
	if advance(time.Second, 0.17); monitor.hasCompetition([]int{0}) {
		t.Error("17% of noise counts as competition")
	}
	if advance(200*time.Millisecond, 0.5); !monitor.hasCompetition([]int{0}) {
		t.Error("50% of noise does not count as competition")
	}
	if advance(returnDelay-time.Second, 0); monitor.hasBeenQuiet(1) {
		t.Error("CPU 1 counts as quiet before returnDelay")
	}
	if advance(3*time.Second, 0); !monitor.hasBeenQuiet(1) {
		t.Error("CPU 1 does not count as quiet after returnDelay")
	}
}

// BenchmarkExchange moves a rank and a batch job in each iteration.
func BenchmarkExchange(b *testing.B) {
	z := mustOpen(b, newConfig(b), findHierarchies())
	stopTasks(z)
	slot, slotErr := z.Reserve(1, 64<<20)
	batch, batchErr := z.NewBatchGroup("1")
	if err := errors.Join(slotErr, batchErr); err != nil {
		b.Fatal(err)
	}
	startScript(b, busyLoop, slot.Attach)
	startScript(b, busyLoop, batch.Attach)
	for b.Loop() {
		if err := slot.repin(map[int]float64{slot.GetCPUs()[0]: 0.5}); err != nil {
			b.Fatal(err)
		}
	}
}
