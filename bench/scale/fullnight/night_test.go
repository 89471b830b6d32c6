package main

import (
	"math"
	"testing"
	"time"
)

func runShortNight(t *testing.T, mitigates bool) *night {
	n, err := newNight(&settings{
		seed: 1, hostCount: 24, slotCount: 2, jobCount: 2, rankCount: 16, crashCount: 1, mitigates: mitigates,
		duration: 15 * time.Minute, interval: time.Minute, episodeGap: time.Minute,
		rankBytes: 256e6, dirtyShare: 0.4, linkBytesPerSecond: 1e9, diskBytesPerSecond: 1e9, copyTime: 300 * time.Millisecond,
	})
	if err == nil {
		err = n.run()
	}
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func TestLossesExplainTheWallTime(t *testing.T) {
	n := runShortNight(t, true)
	for index, j := range n.jobs {
		seconds := n.duration.Seconds()
		for _, lostSeconds := range j.lostSeconds {
			seconds += lostSeconds
		}
		if math.Abs(seconds-j.endTime.Seconds()) > tick.Seconds() {
			t.Errorf("job %d: work and losses are %.2f s, expected its wall time of %v", index, seconds, j.endTime)
		}
	}
	for _, h := range n.hosts {
		if h.Used.CPUs != 0 {
			t.Errorf("%s has %d CPUs in use after all jobs ended", h.Name, h.Used.CPUs)
		}
	}
}

func TestMitigationReducesTheLossToNoise(t *testing.T) {
	sumNoise := func(n *night) float64 { return n.jobs[0].lostSeconds[lossNoise] + n.jobs[1].lostSeconds[lossNoise] }
	if with, without := sumNoise(runShortNight(t, true)), sumNoise(runShortNight(t, false)); with > without/2 {
		t.Errorf("noise cost %.1f s with mitigation and %.1f s without, expected less than half", with, without)
	}
}
