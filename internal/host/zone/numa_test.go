//go:build numa

package zone

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// It runs in the machine of test/qemu/check-topology.
func TestExchangeOnTwoNodesMovesCoresPartitionAndMemory(t *testing.T) {
	config := newConfig(t)
	config.CPUs, config.ReservedCPUCount = []int{0, 1, 2, 3}, 2
	z, err := Open(config)
	if err != nil {
		t.Fatal(err)
	}
	defer z.Close()
	stopTasks(z)
	slot, err := z.Reserve(1, 200<<20)
	if err != nil {
		t.Fatal(err)
	}
	rank := startScript(t, `exec python3 -c 'import time; data = b"x" * 2**26; time.sleep(900)'`, slot.Attach).Process.Pid
	_, batch := startBatchJob(t, z, "1", "exec sleep 900")
	expectLayout := func(node string, rankCPU int, batchCPUs, outsideCPUs []int) {
		t.Helper()
		z.updatePartition()
		z.localizeMemory()
		waitUntil(t, "the rank's memory is on node "+node, func() bool {
			statistics := readSetting(filepath.Join(slot.group.cgroup[0].directory, "memory.numa_stat"))
			return findNumber(strings.ReplaceAll(statistics, "=", " "), node) >= 64<<20
		})
		for pid, expected := range map[int][]int{rank: {rankCPU}, batch: batchCPUs, os.Getppid(): outsideCPUs} {
			if actual := getAffinity(t, pid); !slices.Equal(actual, expected) {
				t.Errorf("process %d has CPUs %v, expected %v", pid, actual, expected)
			}
		}
	}
	expectLayout("N0", 0, []int{2, 3}, []int{2, 3, 4, 5, 6, 7})
	if err := slot.repin(map[int]float64{1: 0.5}); err != nil {
		t.Fatal(err)
	}
	expectLayout("N1", 2, []int{0, 1}, []int{0, 1, 4, 5, 6, 7})
	z.restoreLayout(func(int) bool { return true })
	expectLayout("N0", 0, []int{2, 3}, []int{2, 3, 4, 5, 6, 7})
}
