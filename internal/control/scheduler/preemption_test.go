package scheduler

import (
	"slices"
	"testing"
)

func TestPreemptionSelectsTheFewestVictimsOfTheLowestPriority(t *testing.T) {
	demand := Resources{CPUs: 1, MemoryBytes: 1, StorageBytesPerSecond: 1}
	cluster := NewCluster([]Host{{Name: "host", Capacity: Resources{CPUs: 16, MemoryBytes: 16}}})
	var placed []PlacedJob
	for _, job := range []struct {
		id        string
		rankCount int
		priority  int32
	}{{"old", 1, 0}, {"new", 1, 0}, {"medium", 2, 0}, {"large", 4, 0}, {"important", 8, 1}} {
		placed = append(placed, PlacedJob{ID: job.id, Hosts: slices.Repeat([]string{"host"}, job.rankCount), Demand: demand, Precedence: Precedence{Priority: job.priority}})
		cluster.Reserve(placed[len(placed)-1].Hosts, demand)
	}
	for _, test := range []struct {
		rankCount int
		priority  int32
		expected  []string
	}{
		{1, 2, []string{"new"}}, {2, 2, []string{"medium"}}, {3, 2, []string{"large"}}, {5, 2, []string{"large", "new"}},
		{8, 2, []string{"large", "medium", "new", "old"}}, {9, 2, []string{"important", "new"}}, {9, 1, nil}, {1, 0, nil},
	} {
		victimIDs, fits := NewPreemption(cluster, placed).SelectVictims(Request{RankCount: test.rankCount, Demand: demand}, VictimFilter{Precedence: Precedence{Priority: test.priority}})
		if slices.Sort(victimIDs); !slices.Equal(victimIDs, test.expected) || fits != (test.expected != nil) {
			t.Errorf("victims for %+v are %v, and fits is %v", test, victimIDs, fits)
		}
	}
	preemption := NewPreemption(cluster, placed)
	for _, expected := range [][]string{{"large"}, nil, {"new"}} {
		rankCount := 1
		if slices.Contains(expected, "large") {
			rankCount = 3
		}
		if victimIDs, fits := preemption.SelectVictims(Request{RankCount: rankCount, Demand: demand}, VictimFilter{Precedence: Precedence{Priority: 1}}); !fits || !slices.Equal(victimIDs, expected) {
			t.Errorf("victims for a further job are %v, and fits is %v; expected %v", victimIDs, fits, expected)
		}
	}
}
