package straggler

import (
	"testing"
	"time"
)

func TestUntimedRanksMoveOnlyIfNoiseSlowsTheJob(t *testing.T) {
	for name, test := range map[string]struct {
		cpuNoise, workSeconds float64
		expectedMoveCount     int
	}{
		"noise":               {cpuNoise: 0.5, workSeconds: 0.05, expectedMoveCount: 1},
		"noise within slack":  {cpuNoise: 0.5, workSeconds: 0.02},
		"more work, no noise": {workSeconds: 0.1},
	} {
		for seed := range uint64(5) {
			s := newSimulation(seed, 4, 1, true)
			s.isUntimed = true
			s.getWork = func(rank, _ int) float64 {
				if rank == 2 && s.now >= 20*time.Second {
					return test.workSeconds
				}
				return 0.05
			}
			s.disturbHost("host-2", 20*time.Second, disturbance{cpu: test.cpuNoise})
			s.run(2 * time.Minute)
			if moves := s.listActions(Migrate); len(moves) != test.expectedMoveCount || len(moves) > 0 && moves[0].time > 24*time.Second {
				t.Errorf("%s, seed %d: the moves are %v, expected %d, within 4 s", name, seed, moves, test.expectedMoveCount)
			}
		}
	}
}
