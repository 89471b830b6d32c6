package main

import (
	"math"
	"testing"
	"time"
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
	for cpuCount := minHostCount + 1; cpuCount <= 256; cpuCount++ {
		l := createLayout(t, cpuCount)
		spareCount := l.hostCount - l.jobCount*l.rankCount
		if l.hostCount+len(l.poolCPUs) != cpuCount || len(l.poolCPUs) == 0 || l.jobCount < 1 || 10*spareCount < l.hostCount {
			t.Errorf("%d CPUs: layout is %+v", cpuCount, l)
		}
	}
}

func TestStrongestEpisodeAppliesWhereTheyOverlap(t *testing.T) {
	p := plan{episodes: removeOverlaps([]episode{
		{Slowdown: 0.25, Start: 0, End: 30 * time.Second},
		{Slowdown: 1, Start: 10 * time.Second, End: 20 * time.Second},
		{Slowdown: 0.5, Start: 0, End: 40 * time.Second, IsCommodity: true},
		{Slowdown: 1, Start: 31 * time.Second, End: 40 * time.Second},
	})}
	const expected = 5*0.2 + 10*0.5 + 10*0.2
	if actual := p.getCuredStall(0, 5*time.Second, time.Hour); math.Abs(actual-expected) > 1e-9 {
		t.Errorf("cured stall is %v s, expected %v s, in episodes %+v", actual, expected, p.episodes)
	}
}
