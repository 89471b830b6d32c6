package zone

import (
	"fmt"
	"slices"
	"testing"
)

// writeFakeTopology returns a sysfs directory in which core N has the CPUs N and N+coreCount, and the
// cores are divided evenly between the nodes.
func writeFakeTopology(t *testing.T, coreCount, nodeCount int) (directory string, cpus []int) {
	directory = t.TempDir()
	for cpu := range 2 * coreCount {
		core := cpu % coreCount
		writeFiles(t, fmt.Sprintf("%s/cpu%d", directory, cpu), map[string]string{
			"topology/thread_siblings_list": fmt.Sprintf("%d,%d\n", core, core+coreCount), fmt.Sprint("node", core*nodeCount/coreCount): "",
		})
		cpus = append(cpus, cpu)
	}
	return directory, cpus
}

func readFakeTopology(t *testing.T, coreCount, nodeCount int) topology {
	return readTopology(writeFakeTopology(t, coreCount, nodeCount))
}

func TestZonesConsistOfWholeCores(t *testing.T) {
	directory, all := writeFakeTopology(t, 4, 2)
	for name, test := range map[string]struct {
		cpus, reserved, commodity []int
		hasWholeCores             bool
	}{
		"even count":            {all, []int{0, 4, 1, 5, 2, 6}, []int{3, 7}, true},
		"odd count":             {all, []int{0, 4, 1}, []int{2, 3, 6, 7}, true},
		"no core left":          {all, []int{0, 4, 1, 5, 2, 6, 3}, []int{7}, false},
		"siblings of no host's": {all[:4], []int{0, 1, 2}, []int{3}, false},
	} {
		z := Zones{config: Config{CPUs: test.cpus, ReservedCPUCount: len(test.reserved)}, topology: readTopology(directory, test.cpus)}
		z.home, _ = divideCPUs(z.config, z.topology)
		if cpus := z.ListCPUs(); !slices.Equal(cpus[:len(test.reserved)], test.reserved) || !slices.Equal(toSet(cpus), test.cpus) {
			t.Errorf("%s: the CPUs are %v, expected all of %v, with %v first", name, cpus, test.cpus, test.reserved)
		}
		if err := z.checkWholeCores(); !slices.Equal(z.home.reserved, test.reserved) || !slices.Equal(z.home.commodity, test.commodity) || (err == nil) != test.hasWholeCores {
			t.Errorf("%s: the layout is %v with error %v, expected %+v", name, z.home, err, test)
		}
	}
}

func TestSlotsSpreadOverCoresAndNodesAndKeepToOneNode(t *testing.T) {
	state := coreState{topology: readFakeTopology(t, 4, 2), layout: cpuLayout{reserved: []int{0, 4, 1, 5, 2, 6}, isDedicated: true}}
	free := []int{0, 1, 2, 3, 4, 5}
	for _, expected := range [][]int{{0}, {2}, {1, 5}, {6}, {4}} {
		indexes := state.selectIndexes(free, len(expected))
		cpus := state.layout.listSlotCPUs(indexes)
		if free, state.taken = subtractSet(free, indexes), append(state.taken, cpus...); !slices.Equal(cpus, expected) {
			t.Errorf("the slot has CPUs %v, expected %v", cpus, expected)
		}
	}
}

func TestWeightHoldsOnlyIfTheAncestorsHaveIt(t *testing.T) {
	root := t.TempDir()
	group := cgroup{{root + "/slice/unit/reserved", true, allControllers}}
	for sliceWeight, isInForce := range map[string]bool{"100": false, "10000": true} {
		writeFiles(t, root, map[string]string{"slice/cpu.weight": sliceWeight, "slice/unit/cpu.weight": "10000", "slice/unit/reserved/cpu.weight": "10000"})
		if err := group.checkAncestors(controllerCPU, "cpu.shares", "cpu.weight"); (err == nil) != isInForce {
			t.Errorf("with a slice of weight %s, the error is %v", sliceWeight, err)
		}
	}
}

func TestSpeedIsTheMedianOfRecentProbes(t *testing.T) {
	var monitor speedMonitor
	monitor.probe()
	if compute, memory := monitor.getSpeeds(); compute != 0 || memory != 0 {
		t.Errorf("speeds after one probe are %v and %v, expected zeros", compute, memory)
	}
	for range speedHistoryLength {
		monitor.probe()
	}
	if compute, memory := monitor.getSpeeds(); compute <= 0 || memory <= 0 || len(monitor.memorySpeeds) != speedHistoryLength {
		t.Errorf("speeds are %v and %v from %d probes, expected positive ones from %d", compute, memory, len(monitor.memorySpeeds), speedHistoryLength)
	}
	monitor.computeSpeeds = []float64{5, 1, 100, 4, 6}
	if compute, _ := monitor.getSpeeds(); compute != 5 {
		t.Errorf("the speed is %v, expected the median 5", compute)
	}
}

func BenchmarkSpeedProbe(b *testing.B) {
	var monitor speedMonitor
	for b.Loop() {
		monitor.probe()
	}
	compute, memory := monitor.getSpeeds()
	b.ReportMetric(compute/1e9, "Gflop/s")
	b.ReportMetric(memory/1e9, "GB/s")
}
