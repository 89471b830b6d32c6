package scheduler

import (
	"slices"
	"testing"
)

func TestRanksGetDifferentCPUsWhereHostsShareThem(t *testing.T) {
	slot := Resources{CPUs: 1, MemoryBytes: 1, StorageBytesPerSecond: 1}
	var hosts []Host
	for index := range 4 {
		cpu := int32(index % 2)
		hosts = append(hosts, Host{Name: formatHostName(index), Capacity: slot, CPUs: CPUSet{"127.0.0.1", cpu}, Noise: 0.2 * float64(cpu)})
	}
	placement, err := NewCluster(hosts).Place(Request{RankCount: 2, Demand: slot})
	if expected := []string{hosts[0].Name, hosts[1].Name}; err != nil || !slices.Equal(placement, expected) {
		t.Errorf("placement is %v with error %v, expected %v", placement, err, expected)
	}
}
