package straggler

import (
	"errors"
	"slices"
	"testing"
	"time"
)

func TestBatchJobsThatAreHarmfulOnlyTogetherAreThrottled(t *testing.T) {
	for _, extraJobs := range [][]string{{"b", "c"}, {"b", "c", "d"}, {"b", "c", "d", "e", "f", "g", "h"}} {
		s := newSimulation(1, 4, 1, true)
		s.extraBatchJobs, s.spareNoise = extraJobs, 1
		s.disturbHost("host-1", onset, disturbance{memory: 1, commodityCPUs: 4, isFromCommodity: true})
		s.run(onset + 15*time.Second)
		checkStepTime(t, s, time.Minute, 1.15)
	}
}

func TestBatchJobsThatEachFillTheZoneAreThrottled(t *testing.T) {
	for _, extraJobs := range [][]string{{"b"}, {"b", "c", "d"}} {
		for seed := range uint64(5) {
			s := newSimulation(seed, 2, 1, true)
			s.extraBatchJobs, s.isCommoditySaturated, s.spareNoise = extraJobs, true, 1
			s.disturbHost("host-1", onset, disturbance{memory: 1, commodityCPUs: 2, isFromCommodity: true})
			s.run(onset + 15*time.Second)
			checkStepTime(t, s, time.Minute, 1.15)
		}
	}
}

func TestMoveFollowsTwoFailedOnes(t *testing.T) {
	s := newSimulation(1, 4, 1, true)
	// Images of this size make a restart cost minutes.
	s.mitigator.RecordCheckpoint(slices.Repeat([]uint64{3e11}, 4), 4e7, time.Second)
	s.mitigator.RecordLinkRate(1e12)
	s.moveErr = errors.New("the destination is unreachable")
	s.disturbHost("host-1", onset, disturbance{cpu: 1})
	for len(s.listActions(Migrate)) < maxFailedMoves && s.now < time.Minute {
		s.run(sampleInterval)
	}
	s.moveErr = nil
	s.run(15 * time.Second)
	checkResults(t, s, "migrate failed", "migrate failed", "migrate effective")
}

func TestThrottleDoesNotMoveARankThatHasLeftItsHost(t *testing.T) {
	s := newSimulation(1, 2, 2, true)
	s.getWork = func(int, int) float64 { return 0.3 }
	s.getDisturbance = func(now time.Duration, rank int, host string) (d disturbance) {
		if host == "host-0" && now >= 4*onset {
			d = disturbance{cpu: float64(1 - rank), commodityCPUs: 1, isFromCommodity: true}
		}
		return d
	}
	s.run(3 * time.Minute)
	if moves := s.listActions(Migrate); len(moves) != 1 {
		t.Errorf("migrations are %v, expected one", moves)
	}
}

func TestThrottleEndsAfterTheLastMPICall(t *testing.T) {
	s := newSimulation(1, 4, 1, true)
	s.disturbHost("host-1", onset, disturbance{memory: 0.5, commodityCPUs: 2, isFromCommodity: true})
	if s.run(2 * onset); s.computeShare("host-1", batchJob, 2) == 1 {
		t.Fatalf("actions are %v, expected a throttle", s.actions)
	}
	for _, rank := range s.ranks {
		rank.sample.Epoch = 0
	}
	s.run(20 * time.Second)
	if share := s.computeShare("host-1", batchJob, 2); share != 1 {
		t.Errorf("the batch job has a share of %v, expected 1", share)
	}
	if s.run(time.Minute); len(s.listActions(Migrate)) > 0 {
		t.Errorf("migrations are %v, expected none", s.listActions(Migrate))
	}
}

func TestNoiseOnAllRanksFromTheirStartIsFound(t *testing.T) {
	s := newSimulation(1, 1, 2, true)
	s.disturbHost("host-0", 0, disturbance{cpu: 1})
	for _, rank := range s.ranks {
		rank.sample.CoreNoise = 0.5
	}
	s.run(onset)
	checkStepTime(t, s, onset, 1.05)
	checkResults(t, s, "migrate effective")
}

// A finding outlasts its noise by up to a window, and the loss since the onset is still large then.
func TestEffectiveThrottleIsNotFollowedByAMove(t *testing.T) {
	for _, noise := range []disturbance{{io: 0.5}, {io: 1}, {cpu: 1}, {steal: 1}, {memory: 1}, {memory: 0.5, outsideCPUs: 2}, {io: 0.5, network: 0.5}} {
		for seed := range uint64(20) {
			s := newSimulation(seed, 1+int(seed%2), 1, true)
			s.getWork = func(int, int) float64 { return 0.03 * float64(1+seed%5) }
			noise.commodityCPUs, noise.isFromCommodity = 1, true
			s.disturbHost("host-0", onset, noise)
			s.run(onset + 8*time.Second)
			if results := s.listResults(); slices.Contains(results, "throttle effective") && len(s.listActions(Migrate)) > 0 {
				t.Errorf("noise %+v, seed %d: results are %v and migrations %v, expected no migration", noise, seed, results, s.listActions(Migrate))
			}
		}
	}
}
