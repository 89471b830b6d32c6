package scheduler

import "testing"

func TestDestinationWithLowDiskIsLastChoice(t *testing.T) {
	slot := Resources{CPUs: 1, MemoryBytes: 1}
	cluster := NewCluster([]Host{{Name: "low", Capacity: slot, IsDiskLow: true}, {Name: "noisy", Capacity: slot, Noise: 0.5}})
	for excluded, expected := range map[string]string{"": "noisy", "noisy": "low"} {
		actual := cluster.SelectDestination(MigrationRequest{RankCount: 1, Demand: slot, ExcludedHosts: []string{excluded}})
		if actual == nil || actual.Name != expected {
			t.Errorf("the destination without host %q is %+v, expected %s", excluded, actual, expected)
		}
	}
}
