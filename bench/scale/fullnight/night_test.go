package main

import (
	"math"
	"testing"
	"time"
)

func runShortNight(t *testing.T, mitigates bool, c costs) *night {
	n, err := newNight(&settings{
		seed: 1, hostCount: 24, slotCount: 2, jobCount: 2, rankCount: 16, crashCount: 1, outageCount: 2, grayFailureCount: 1, mitigates: mitigates,
		duration: 15 * time.Minute, interval: time.Minute, episodeGap: time.Minute,
		rankBytes: 256e6, dirtyShare: 0.4, linkBytesPerSecond: 1e9, diskBytesPerSecond: 1e9, costs: c,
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
	n := runShortNight(t, true, defaultCosts)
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
	if with, without := sumNoise(runShortNight(t, true, defaultCosts)), sumNoise(runShortNight(t, false, defaultCosts)); with > without/2 {
		t.Errorf("noise cost %.1f s with mitigation and %.1f s without, expected less than half", with, without)
	}
}

func TestDetectionTimeRaisesTheLossToFailures(t *testing.T) {
	sumLoss := func(c costs) (seconds float64) {
		for _, j := range runShortNight(t, true, c).jobs {
			seconds += j.lostSeconds[lossRestart] + j.lostSeconds[lossFault]
		}
		return seconds
	}
	raised := defaultCosts
	raised.detectionTime += 2 * time.Minute
	if before, after := sumLoss(defaultCosts), sumLoss(raised); after < 2*before {
		t.Errorf("the loss went from %.2f s to %.2f s with detectionTime %v, expected it to double", before, after, raised.detectionTime)
	}
}

func TestEachCostRaisesItsOwnLoss(t *testing.T) {
	sumLoss := func(c costs, cause lossCause) float64 {
		n := runShortNight(t, true, c)
		return n.jobs[0].lostSeconds[cause] + n.jobs[1].lostSeconds[cause]
	}
	for cause, raise := range map[lossCause]func(*costs){
		lossCut:      func(c *costs) { c.fixedPause += time.Second },
		lossTransfer: func(c *costs) { c.saveSlowdown += 0.3 },
		lossRepin:    func(c *costs) { c.repinPause += time.Second },
		lossRestart:  func(c *costs) { c.restartPause += 2 * time.Minute },
		lossFault:    func(c *costs) { c.grayDetectionTime += time.Minute },
	} {
		raised := defaultCosts
		raise(&raised)
		if before, after := sumLoss(defaultCosts, cause), sumLoss(raised, cause); before <= 0 || after < 2*before {
			t.Errorf("loss %d went from %.2f s to %.2f s with %+v, expected it to double", cause, before, after, raised)
		}
	}
}
