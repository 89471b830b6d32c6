package straggler

import (
	"errors"
	"slices"
	"testing"
	"time"
)

// recordImages gives each rank an image of imageBytes, of which 400 MB keep changing.
func (s *simulation) recordImages(imageBytes uint64) {
	s.mitigator.RecordCheckpoint(slices.Repeat([]uint64{imageBytes}, len(s.ranks)), uint64(len(s.ranks))*4e8, time.Minute)
}

func TestMoveIsDirectOnlyIfAPrecopyWouldCostMore(t *testing.T) {
	for name, c := range map[string]struct {
		slowdown   float64
		imageBytes uint64
		isDirect   bool
		cost       time.Duration
	}{
		"strong noise": {3, 4e9, true, 400 * time.Millisecond},
		"weak noise":   {0.3, 1e9, false, 400 * time.Millisecond},
	} {
		s := newSimulation(1, 4, 1, true)
		s.recordImages(c.imageBytes)
		s.disturbHost("host-1", onset, disturbance{cpu: c.slowdown})
		s.run(onset + 4*time.Second)
		if len(s.actions) != 1 || s.actions[0].IsDirect != c.isDirect || s.actions[0].PredictedCost != c.cost+fixedMigrationCost {
			t.Errorf("%s: actions are %v, expected one with IsDirect %t and a transfer of %v", name, s.actions, c.isDirect, c.cost)
		}
	}
}

func TestDirectMoveOverASlowLinkIsAbortedAndNotRepeated(t *testing.T) {
	s := newSimulation(1, 4, 1, true)
	s.isMoveSlow = true
	s.recordImages(1e9)
	s.disturbHost("host-1", onset, disturbance{cpu: 3})
	s.run(onset + 3*time.Second)
	now, measured := traceStart.Add(s.now), MoveMeasurement{BytesPerSecond: 1e8, PredictedBlackout: 40 * time.Second}
	if err := s.mitigator.ReviewBlackout(now, s.actions[0].Action, measured, 5*time.Second); err != nil {
		t.Errorf("error with 5 s left is %v, expected none", err)
	}
	err := s.mitigator.ReviewBlackout(now, s.actions[0].Action, measured, 38*time.Second)
	if !errors.Is(err, ErrTooCostly) {
		t.Fatalf("error with 38 s left is %v, expected %v", err, ErrTooCostly)
	}
	s.mitigator.ReportOutcome(now, s.actions[0].Action, Outcome{Err: err, JobTimeLost: 2 * time.Second})
	if s.run(2 * time.Second); len(s.actions) != 2 || s.actions[1].IsDirect {
		t.Errorf("actions are %v, expected a second move, with a pre-copy", s.actions)
	}
}

// Moves take 4% of the time here, and each of them pays.
func TestMovesThatKeepPayingAreRarelyDelayed(t *testing.T) {
	const episodeCount, period = 30, 100 * time.Second
	s := newSimulation(1, 4, 1, true)
	s.moveCost = 4 * time.Second
	s.recordImages(4e9)
	delayedCount := 0
	for range episodeCount {
		start := s.now + onset
		s.disturbHost(s.ranks[1].host, start, disturbance{cpu: 3})
		s.run(period)
		if s.actions[len(s.actions)-1].time > start+4*time.Second {
			delayedCount++
		}
	}
	if len(s.actions) != episodeCount || delayedCount > 3 {
		t.Errorf("%d of %d moves were delayed, expected at most 3 of %d", delayedCount, len(s.actions), episodeCount)
	}
}

func TestNoiseOnMostRanksOfAHostMovesAllOfThem(t *testing.T) {
	for noisyCount, expectedCount := range map[int]int{2: 2, 5: 6} {
		s := newSimulation(1, 4, 6, true)
		s.harmlessCPUs = 0.05
		s.getDisturbance = func(now time.Duration, rank int, host string) (d disturbance) {
			if now >= onset && host == "host-0" && rank < noisyCount {
				d.cpu = 3
			}
			return d
		}
		if s.run(2 * onset); len(s.actions) != 1 || s.actions[0].Kind != Migrate || len(s.actions[0].Ranks) != expectedCount {
			t.Errorf("%d noisy ranks: actions are %v, expected only a move of %d ranks", noisyCount, s.actions, expectedCount)
		}
	}
}

func TestHostThatWasJustLeftIsTheLastResortUnderStrongNoise(t *testing.T) {
	s := newSimulation(14, 4, 1, true)
	s.disturbHost("host-1", onset, disturbance{cpu: 3})
	s.run(2 * onset)
	s.moveErr = ErrNoDestination
	s.disturbHost("host-2", s.now, disturbance{cpu: 3})
	s.run(onset)
	if len(s.actions) < 3 || !slices.Contains(s.actions[1].AvoidHosts, "host-1") || !slices.Equal(s.actions[2].AvoidHosts, []string{"host-2"}) {
		t.Errorf("actions are %v, expected one that avoids host-1 and then one that does not", s.actions)
	}
}

func TestCostlyDirectMoveIsPreparedAtOnceButStopsNoJobForABurst(t *testing.T) {
	for duration, isExpected := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
		s := newSimulation(1, 4, 1, true)
		s.isMoveSlow = true
		s.recordImages(4e9)
		s.getDisturbance = func(now time.Duration, rank int, _ string) (d disturbance) {
			if rank == 1 && now >= onset && now < onset+duration {
				d.cpu = 3
			}
			return d
		}
		if s.run(onset + time.Second); len(s.actions) != 1 {
			t.Fatalf("actions are %v, expected a move within 1 s", s.actions)
		}
		var mayBegin bool
		for action := s.actions[0].Action; !mayBegin && s.now < 2*onset && s.mitigator.IsMoveNeeded(action); s.run(sampleInterval) {
			mayBegin = s.mitigator.BeginBlackout(traceStart.Add(s.now), action)
		}
		if mayBegin != isExpected || mayBegin && s.now < onset+minEpisodeAge {
			t.Errorf("noise of %v: the blackout may begin at %v: %t, expected %t and not before %v", duration, s.now, mayBegin, isExpected, onset+minEpisodeAge)
		}
	}
}

func TestRankWithSlackLeavesANoisyCoreWithTheOthers(t *testing.T) {
	s := newSimulation(1, 4, 6, true)
	s.hasSpareCores, s.spareCoreNoise = true, 0.75
	s.getDisturbance = func(now time.Duration, rank int, host string) (d disturbance) {
		if now >= onset && host == "host-0" {
			if s.ranks[rank].sample.CoreNoise = 0.75; rank < 3 {
				d.cpu = 3
			}
		}
		return d
	}
	if s.run(2 * onset); len(s.actions) != 1 || s.actions[0].Kind != Migrate || len(s.actions[0].Ranks) != 6 {
		t.Errorf("actions are %v, expected only a move of 6 ranks", s.actions)
	}
}

func TestBlackoutDoesNotEndAnEpisode(t *testing.T) {
	s := newSimulation(1, 4, 1, true)
	s.isMoveSlow = true
	s.disturbHost("host-1", onset, disturbance{cpu: 3})
	s.run(2 * onset)
	s.mitigator.BeginBlackout(traceStart.Add(s.now), s.actions[0].Action)
	s.disturbHost("host-1", 0, disturbance{})
	if s.run(onset); !s.mitigator.IsMoveNeeded(s.actions[0].Action) {
		t.Errorf("the events are %v, expected no end of the noise", s.events)
	}
}

func TestLateSamplesDoNotEndTheEpisodeOfADirectMove(t *testing.T) {
	for coreNoise, isNeeded := range map[float32]bool{0.75: true, 0: false} {
		s := newSimulation(1, 4, 1, true)
		s.isMoveSlow, s.ranks[1].sample.CoreNoise = true, coreNoise
		s.disturbHost("host-1", onset, disturbance{cpu: 3})
		s.run(2 * onset)
		for range 3 * time.Second / sampleInterval {
			s.now += sampleInterval
			s.decide()
		}
		if actual := s.mitigator.IsMoveNeeded(s.actions[0].Action); actual != isNeeded {
			t.Errorf("after a last sample with CoreNoise %g, IsMoveNeeded is %t, expected %t", coreNoise, actual, isNeeded)
		}
	}
}

func TestDirectMoveOfRanksThatHaveGrownIsPricedByResidentMemory(t *testing.T) {
	s := newSimulation(1, 4, 1, true)
	s.recordImages(1e9)
	for _, rank := range s.ranks {
		rank.sample.MemoryBytes = 3e9
	}
	s.disturbHost("host-1", onset, disturbance{cpu: 3})
	if s.run(2 * onset); len(s.actions) != 1 || s.actions[0].PredictedCost.Round(fixedMigrationCost) != 2400*time.Millisecond+fixedMigrationCost {
		t.Errorf("actions are %v, expected one with a transfer of 3 s, less 0.6 s for the saved stable memory", s.actions)
	}
}

func TestDirectMoveBeforeTheFirstCheckpointIsPricedByResidentMemory(t *testing.T) {
	s := newSimulation(1, 4, 1, true)
	for _, rank := range s.ranks {
		rank.sample.MemoryBytes = 3e9
	}
	s.disturbHost("host-1", onset, disturbance{cpu: 3})
	if s.run(2 * onset); len(s.actions) != 1 || s.actions[0].PredictedCost.Round(fixedMigrationCost) != 3*time.Second+fixedMigrationCost {
		t.Errorf("actions are %v, expected one with a transfer of 3 s", s.actions)
	}
}

func TestCheapMoveIsNotDelayedByTwoCostlyOnes(t *testing.T) {
	var limits moveLimits
	limits.addCost(traceStart, 7*time.Second)
	limits.addCost(traceStart, 5*time.Second)
	if limits.isExceeded(traceStart, 2*time.Second) {
		t.Errorf("the limits %+v are exceeded, expected room for a third move", limits)
	}
}
