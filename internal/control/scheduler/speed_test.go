package scheduler

import (
	"slices"
	"testing"
	"time"
)

var unitCapacity = unitDemand

func TestSlowAndDisturbedHostsGetRanksLastAndNoRemedies(t *testing.T) {
	fast := Speed{100, 100}
	for name, bad := range map[string]Host{
		"slow CPU":         {Speed: Speed{65, 100}},
		"slow memory":      {Speed: Speed{100, 35}},
		"recent straggler": {Speed: fast, SinceStraggler: new(5 * time.Second)},
		"busy neighbor":    {Speed: fast, SinceStraggler: new(5 * time.Minute), NeighborCPUs: 1},
		"busy disk":        {Speed: fast, SinceStraggler: new(5 * time.Minute), DiskQueueLength: 2},
	} {
		bad.Name, bad.Capacity = "bad", unitCapacity
		cluster := NewCluster([]Host{
			bad,
			{Name: "a", Capacity: unitCapacity, Speed: Speed{95, 80}, SinceStraggler: new(5 * time.Minute)},
			{Name: "b", Capacity: unitCapacity, Speed: fast, NeighborCPUs: 1},
		})
		for rankCount, expected := range map[int][]string{2: {"a", "b"}, 3: {"a", "b", "bad"}} {
			if placement, err := cluster.Place(Request{RankCount: rankCount, Demand: unitDemand}); !slices.Equal(placement, expected) {
				t.Errorf("%s: the placement is %v with error %v, expected %v", name, placement, err, expected)
			}
		}
		request := MigrationRequest{RankCount: 1, Demand: unitDemand, ExcludedHosts: []string{"a", "b"}}
		if cluster.SelectDestination(request) == nil {
			t.Errorf("%s: a drain has no destination, expected the only free host", name)
		}
		if request.MaxNoise = 1; cluster.SelectDestination(request) != nil {
			t.Errorf("%s: a remedy has a destination, expected none", name)
		}
	}
}

func TestSlowHostTakesRanksThatLoseMore(t *testing.T) {
	cluster := NewCluster([]Host{{Name: "slow", Capacity: unitCapacity, Speed: Speed{65, 100}}, {Name: "a", Speed: Speed{100, 100}}, {Name: "b", Speed: Speed{100, 100}}})
	for maxNoise, isEligible := range map[float64]bool{0.3: false, 0.6: true} {
		if host := cluster.SelectDestination(MigrationRequest{RankCount: 1, Demand: unitDemand, MaxNoise: maxNoise}); (host != nil) != isEligible {
			t.Errorf("with MaxNoise %v the destination is %v, expected one: %t", maxNoise, host, isEligible)
		}
	}
}

func TestSomewhatSlowerHostIsTheSecondChoice(t *testing.T) {
	cluster := NewCluster([]Host{{Name: "slower", Capacity: unitCapacity, Speed: Speed{82, 100}}, {Name: "usual", Capacity: unitCapacity, Speed: Speed{100, 100}}})
	for _, expected := range []string{"usual", "slower"} {
		if host := cluster.SelectDestination(MigrationRequest{RankCount: 1, Demand: unitDemand, MaxNoise: 0.1}); host == nil || host.Name != expected {
			t.Fatalf("the destination is %v, expected %s", host, expected)
		}
		cluster.Reserve([]string{expected}, unitDemand)
	}
}

func TestSpeedsAreComparedOnlyWithinAClassAndBetweenMachines(t *testing.T) {
	cluster := NewCluster([]Host{
		{Name: "a", Speed: Speed{100, 100}, CPUs: CPUSet{"machine", 0}},
		{Name: "b", Speed: Speed{50, 50}, CPUs: CPUSet{"machine", 1}},
		{Name: "older", Speed: Speed{10, 10}, CPUClass: "older"},
		{Name: "unmeasured"},
	})
	for _, host := range cluster.hosts {
		if host.isSlow {
			t.Errorf("host %s is slow, expected no slow host", host.Name)
		}
	}
}

func TestBatchJobsFillHostsWithoutRanksFirst(t *testing.T) {
	cluster := NewCluster([]Host{
		{Name: "harmed", Used: Resources{CPUs: 1}, CommodityCPUCount: 2, IsThrottled: true},
		{Name: "ranks", Used: Resources{CPUs: 4}, CommodityCPUCount: 2},
		{Name: "spare 1", CommodityCPUCount: 2},
		{Name: "spare 2", CommodityCPUCount: 2},
	})
	var actual []string
	for range 8 {
		host := cluster.SelectBatchHost(BatchRequest{Usage: NewBatchUsage(0, 0)})
		host.Batch = host.Batch.Add(NewBatchUsage(0, 0), 1)
		actual = append(actual, host.Name)
	}
	if expected := []string{"spare 1", "spare 2", "spare 1", "spare 2", "ranks", "ranks", "spare 1", "spare 2"}; !slices.Equal(actual, expected) {
		t.Errorf("batch jobs go to %q, expected %q", actual, expected)
	}
}
