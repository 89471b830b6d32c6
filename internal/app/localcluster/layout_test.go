package localcluster

import (
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
)

func listCPURange(count int) []int {
	cpus := make([]int, count)
	for index := range cpus {
		cpus[index] = index
	}
	return cpus
}

func TestCPUsAreDividedOrShared(t *testing.T) {
	type division struct {
		HostCPUs         []string
		ReservedCPUCount int
		SharesCPUs       bool
	}
	for name, test := range map[string]struct {
		options  Options
		cpuCount int
		expected division
	}{
		"large machine":  {Options{HostCount: 2}, 17, division{[]string{"0-7", "8-15"}, 6, false}},
		"two cores":      {Options{HostCount: 2}, 2, division{[]string{"0-1,0-1,0-1", "0-1,0-1,0-1"}, 4, true}},
		"exact fit":      {Options{HostCount: 2, HostCPUCount: 2}, 4, division{[]string{"0-1", "2-3"}, 1, false}},
		"reserved alone": {Options{HostCount: 2, ReservedCPUCount: 2}, 4, division{[]string{"0-2", "2-3,0"}, 2, true}},
		"one CPU":        {Options{HostCount: 2, HostCPUCount: 1}, 2, division{[]string{"0", "1"}, 1, false}},
	} {
		resources := divideResources(test.options, listCPURange(test.cpuCount), 1<<30)
		hostCPUs := []string{resources.listHostCPUs(0).String(), resources.listHostCPUs(1).String()}
		if diff := cmp.Diff(test.expected, division{hostCPUs, resources.ReservedCPUCount, resources.SharesCPUs}); diff != "" {
			t.Errorf("%s:\n%s", name, diff)
		}
	}
}

func TestDefaultMemoryHoldsADefaultRankOnEachReservedCPU(t *testing.T) {
	resources := divideResources(Options{HostCount: 5, ReservedCPUCount: 64}, listCPURange(2), 4<<30)
	if resources.ReservedMemory < 64*512<<20 {
		t.Errorf("reserved memory is %v for 64 reserved CPUs", resources.ReservedMemory)
	}
}

func TestNodesHaveDistinctAddresses(t *testing.T) {
	c := cluster{t.TempDir(), &Layout{Options: Options{HostCount: 5, ManagerCount: 3}}}
	if err := c.pickAddress(); err != nil {
		t.Fatal(err)
	}
	addresses := listAddresses(c.listNodes())
	for index := range c.listNodes() {
		addresses = append(addresses, c.getSecondAddress(index))
	}
	slices.Sort(addresses)
	if distinct := slices.Compact(addresses); len(distinct) != 16 || !c.Address.IsLoopback() {
		t.Errorf("addresses %v, expected 16 on loopback", distinct)
	}
}
