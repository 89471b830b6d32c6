package straggler

import (
	"slices"
	"testing"
	"time"
)

// addPeriodicWork gives rank 0 more work in 10 of every 40 steps.
func (s *simulation) addPeriodicWork() {
	s.getWork = func(rank, step int) float64 {
		if rank == 0 && step%40 < 10 {
			return 0.1
		}
		return 0.04
	}
}

func TestPeriodicWorkDoesNotKeepAHarmlessJobThrottled(t *testing.T) {
	const duration = 35 * time.Second
	creditedCount := 0
	for start := 3 * onset; start < 3*onset+2400*time.Millisecond; start += sampleInterval {
		s := newSimulation(1, 2, 1, true)
		s.addPeriodicWork()
		s.disturbHost("host-0", start, disturbance{commodityCPUs: 1})
		if s.run(start + duration); slices.Contains(s.listResults(), "throttle effective") {
			creditedCount++
		}
		if share := float64(s.signals["host-0"].Neighbors[0].CpuNanoseconds) / float64(duration); share < 0.8 || len(s.listActions(Migrate)) > 0 {
			t.Errorf("start %v: the batch job got %.2f of its demand after %v, expected 0.8 and no migration", start, share, s.listResults())
		}
	}
	t.Logf("%d trials were credited with the end of the work", creditedCount)
}

func TestPeriodicWorkDoesNotExcuseAHarmfulJob(t *testing.T) {
	s := newSimulation(1, 2, 1, true)
	s.addPeriodicWork()
	s.spareNoise = 1
	quietStepTime := s.measureStepTime(time.Minute)
	s.disturbHost("host-0", s.now, disturbance{memory: 1, commodityCPUs: 1, isFromCommodity: true})
	s.run(20 * time.Second)
	if stepTime := s.measureStepTime(time.Minute); stepTime > scaleDuration(quietStepTime, 1.2) {
		t.Errorf("step time is %v after %v, expected at most 1.2 times %v", stepTime, s.listResults(), quietStepTime)
	}
}

func TestThrottleTrialsEndOnceTheyHaveCostAsMuchAsAMove(t *testing.T) {
	s := newSimulation(1, 2, 1, true)
	s.getWork = func(int, int) float64 { return 0.3 }
	s.extraBatchJobs = []string{"b", "c", "d", "e", "f"}
	s.getDisturbance = func(now time.Duration, _ int, host string) (d disturbance) {
		if host == "host-0" {
			if d.commodityCPUs = 3; now >= 4*onset {
				d.cpu = 1
			}
		}
		return d
	}
	s.run(time.Minute)
	checkResults(t, s, "throttle ineffective", "migrate effective")
}
