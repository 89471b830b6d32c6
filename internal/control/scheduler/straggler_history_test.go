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
