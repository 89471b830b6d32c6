package straggler

import (
	"slices"
	"testing"
	"time"
)

// newLargeJob has ranks of 8 GB, of which 3 GB keep changing, on links of 150 MB/s.
func newLargeJob() *simulation {
	s := newSimulation(1, 4, 1, true)
	s.isMoveSlow = true
	s.mitigator.RecordLinkRate(150e6)
	s.mitigator.RecordCheckpoint(slices.Repeat([]uint64{8e9}, 4), 4*8e9, 2*time.Minute)
	s.mitigator.RecordPresave(4 * 5e9)
	s.run(onset)
	return s
}

// runEpisode disturbs host for duration, and then lets the episode end.
func (s *simulation) runEpisode(host string, duration time.Duration) {
	s.disturbHost(host, s.now, disturbance{cpu: 3})
	s.run(duration)
	s.disturbHost(host, 0, disturbance{})
	s.run(onset)
}

func TestMoveThatWouldOutlastItsNoiseDoesNotStart(t *testing.T) {
	s := newLargeJob()
	if s.runEpisode("host-1", 45*time.Second); len(s.actions) > 0 {
		t.Errorf("actions are %v, expected none, because a preparation takes 33 s", s.actions)
	}
	if s.runEpisode("host-2", 90*time.Second); len(s.actions) != 1 || !s.actions[0].IsDirect || s.actions[0].PredictedCost.Round(time.Second) != 20*time.Second {
		t.Errorf("actions are %v, expected one direct move with a blackout of 20 s", s.actions)
	}
}

func TestEarlierLongNoiseStartsALongMoveAtOnce(t *testing.T) {
	s := newLargeJob()
	s.mitigator.config.Enabled = false
	s.runEpisode("host-1", 2*time.Minute)
	s.mitigator.config.Enabled = true
	if s.runEpisode("host-2", 2*time.Second); len(s.actions) != 1 {
		t.Errorf("actions are %v, expected a move within 2 s", s.actions)
	}
}

func TestMoveFromAHostWithRecurringNoiseOutlastsItsEpisode(t *testing.T) {
	s := newLargeJob()
	s.runEpisode("host-1", 50*time.Second)
	s.run(time.Minute)
	if s.runEpisode("host-1", 10*time.Second); len(s.actions) != 1 {
		t.Fatalf("actions are %v, expected a move in the second episode", s.actions)
	}
	s.run(30 * time.Second)
	now, action := traceStart.Add(s.now), s.actions[0].Action
	if err := s.mitigator.ReviewMove(now, action, MoveMeasurement{PredictedBlackout: 20 * time.Second}); err != nil || !s.mitigator.BeginBlackout(now, action) {
		t.Errorf("the review gives %v, expected the blackout to begin", err)
	}
}

func TestRepeatedBurstsMoveTheRank(t *testing.T) {
	for _, c := range []struct{ burst, period time.Duration }{{1200 * time.Millisecond, 2900 * time.Millisecond}, {800 * time.Millisecond, 3 * time.Second}, {time.Second, 5 * time.Second}} {
		s := newSimulation(1, 4, 1, true)
		s.getDisturbance = func(now time.Duration, _ int, host string) (d disturbance) {
			if host == "host-1" && now >= onset && (now-onset)%c.period < c.burst {
				d.cpu = 4
			}
			return d
		}
		if s.run(time.Minute); len(s.actions) != 1 || s.actions[0].Kind != Migrate || s.actions[0].time > onset+2*c.period {
			t.Errorf("bursts %+v: actions are %v, expected one migration in the second burst", c, s.actions)
		}
	}
}
