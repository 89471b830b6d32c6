package main

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

func createLayout(t *testing.T, cpuCount int) layout {
	t.Helper()
	l, err := newLayout(make([]int, cpuCount), 64<<30)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func TestLayoutFitsTheMachineAndKeepsSpareHosts(t *testing.T) {
	for cpuCount := minCPUCount; cpuCount <= 256; cpuCount++ {
		l := createLayout(t, cpuCount)
		spareCount := l.hostCount - l.jobCount*l.rankCount
		if l.hostCount+len(l.poolCPUs) != cpuCount || len(l.poolCPUs) == 0 || l.jobCount < 1 || 10*spareCount < l.hostCount {
			t.Errorf("%d CPUs: layout is %+v", cpuCount, l)
		}
	}
}

func TestEpisodesHaveTheStatedDistribution(t *testing.T) {
	const minuteCount = 5000
	l := createLayout(t, 12)
	episodes := drawEpisodes(l, 1, minuteCount*time.Minute)
	var commodityCount float64
	var seconds []float64
	countByHost := make([]float64, l.hostCount)
	for _, e := range episodes {
		countByHost[e.hostIndex]++
		seconds = append(seconds, (e.end - e.start).Seconds())
		if e.isCommodity {
			commodityCount++
		}
	}
	count := float64(len(episodes))
	for name, ratio := range map[string]float64{
		"rate":            count / float64(minuteCount*l.jobCount),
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

func TestStrongestEpisodeAppliesWhereTheyOverlap(t *testing.T) {
	p := plan{episodes: removeOverlaps([]episode{
		{slowdown: 0.25, start: 0, end: 30 * time.Second},
		{slowdown: 1, start: 10 * time.Second, end: 20 * time.Second},
		{slowdown: 0.5, start: 0, end: 40 * time.Second, isCommodity: true},
		{slowdown: 1, start: 31 * time.Second, end: 40 * time.Second},
	})}
	const expected = 5*0.2 + 10*0.5 + 10*0.2
	if actual := p.getCuredStall(0, 5*time.Second, time.Hour); math.Abs(actual-expected) > 1e-9 {
		t.Errorf("cured stall is %v s, expected %v s, in episodes %+v", actual, expected, p.episodes)
	}
}
