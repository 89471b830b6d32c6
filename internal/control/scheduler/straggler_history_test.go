package scheduler

import (
	"testing"
	"time"
)

func TestEpisodesCountOnceAndAreForgotten(t *testing.T) {
	var history StragglerHistory
	start := time.Unix(0, 0)
	for _, offset := range []time.Duration{0, time.Second, 2 * time.Second, 5 * time.Minute} {
		history.Add(start.Add(offset))
	}
	if soon, later := history.CountEpisodes(start.Add(time.Hour)), history.CountEpisodes(start.Add(30*time.Hour)); soon != 2 || later != 0 {
		t.Errorf("there are %d episodes after an hour and %d after 30 hours, expected 2 and 0", soon, later)
	}
}

func TestRanksAvoidHostsWithStragglersAndKeepHostsEmpty(t *testing.T) {
	demand, capacity := Resources{CPUs: 1, MemoryBytes: 1, StorageBytesPerSecond: 1}, Resources{CPUs: 4, MemoryBytes: 4}
	cluster := NewCluster([]Host{
		{Name: "vacated", Capacity: capacity, EpisodeCount: 2},
		{Name: "empty", Capacity: capacity},
		{Name: "half full", Capacity: capacity, Used: Resources{CPUs: 2}},
	})
	for rankCount, expected := range map[int]string{1: "half full", 4: "empty"} {
		if actual := cluster.SelectDestination(MigrationRequest{RankCount: rankCount, Demand: demand}).Name; actual != expected {
			t.Errorf("%d ranks move to %q, expected %q", rankCount, actual, expected)
		}
		if placement, err := cluster.Place(Request{RankCount: rankCount, Demand: demand}); err != nil || placement[0] != expected {
			t.Errorf("%d ranks start on %q with error %v, expected %q", rankCount, placement, err, expected)
		}
	}
}

func TestRemedyMayReturnToAHostWhoseNoiseHasVisiblyEnded(t *testing.T) {
	for name, c := range map[string]struct {
		lostShare, runDelayShare, noise float64
		isEligible                      bool
	}{
		"CPU noise that has ended": {0.8, 0.8, 0, true},
		"CPU noise that goes on":   {0.8, 0.8, 0.8, false},
		"weak cache noise":         {0.2, 0, 0, true},
		"strong disk noise":        {0.7, 0, 0, false},
	} {
		var history StragglerHistory
		start := time.Unix(1, 0)
		history.AddEvidence(start, map[string]float64{"lost_time_ratio": c.lostShare, "run_delay_ratio": c.runDelayShare})
		history.AddEvidence(start, map[string]float64{"lost_time_ratio": 0.1})
		cluster := NewCluster([]Host{{
			Name: "spare", Capacity: unitCapacity, Noise: c.noise, NeighborCPUs: 2,
			SinceStraggler: history.GetTimeSinceStraggler(start.Add(time.Minute)), HiddenLoss: history.GetHiddenLoss(),
		}})
		if host := cluster.SelectDestination(MigrationRequest{RankCount: 1, Demand: unitDemand, MaxNoise: 0.6}); (host != nil) != c.isEligible {
			t.Errorf("%s: the host is eligible: %t, expected %t", name, host != nil, c.isEligible)
		}
	}
}
