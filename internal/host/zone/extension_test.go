package zone

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

func startSleepIn(t *testing.T, attach func(pid int) error) int {
	t.Helper()
	command := exec.Command("sleep", "600")
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	if err := attach(command.Process.Pid); err != nil {
		t.Fatal(err)
	}
	return command.Process.Pid
}

func TestBatchJobsHaveTheReservedCPUsOnlyWhileNoRankDoes(t *testing.T) {
	forEachBackend(t, func(t *testing.T, hierarchies []hierarchy) {
		config := newConfig(t)
		z := mustOpen(t, config, hierarchies)
		batch, err := z.NewBatchGroup("job")
		if err != nil {
			t.Fatal(err)
		}
		pid := startSleepIn(t, batch.Attach)
		if cpus := getAffinity(t, pid); !slices.Equal(cpus, config.CPUs) {
			t.Errorf("without a rank, the batch job has CPUs %v, expected %v", cpus, config.CPUs)
		}
		slot, err := z.Reserve(1, 16<<20)
		if err != nil {
			t.Fatal(err)
		}
		if cpus := getAffinity(t, pid); !slices.Equal(cpus, z.home.commodity) {
			t.Errorf("beside a rank, the batch job has CPUs %v, expected %v", cpus, z.home.commodity)
		}
		slot.Release()
		waitUntil(t, "the batch job has all CPUs again", func() bool { return slices.Equal(getAffinity(t, pid), config.CPUs) })
	})
}

func TestNeighborCgroupPaths(t *testing.T) {
	const mounts = "30 20 0:26 / /sys/fs/cgroup rw - cgroup2 cgroup2 rw\n"
	own := cgroup{{directory: "/sys/fs/cgroup/system.slice/gang.service", isUnified: true, controllers: []controller{controllerAccounting}}}
	for name, expected := range map[string]string{
		"/kubepods.slice": "/sys/fs/cgroup/kubepods.slice/cpu.max", "/system.slice": "contains the agent", "/": "contains the agent",
		"kubepods.slice": "expected a path", "/sys/fs/cgroup/kubepods.slice": "expected a path",
	} {
		neighbor, err := findNeighborCgroup(name, own, mounts)
		result, _ := neighbor.getPath(controllerCPU, "", "cpu.max")
		if err != nil {
			result = err.Error()
		}
		if !strings.Contains(result, expected) {
			t.Errorf("%s gives %q, expected %q", name, result, expected)
		}
	}
}

func TestThrottleOfANeighborCgroupIsUndone(t *testing.T) {
	config, own := newConfig(t), cgroup(findHierarchies())
	z := mustOpen(t, config, own)
	if !z.hasQuota {
		t.Skip("the test needs cgroups with a CPU quota")
	}
	leaf, err := own.selectControllers(controllerAccounting, controllerCPU).getChild(getGroupName(config, "neighbor")).create()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		for _, h := range leaf {
			_ = removeCgroup(h.directory)
		}
	})
	startSleepIn(t, leaf.attach)
	neighbor := z.buildBatchGroup("/neighbor", leaf)
	neighbor.isForeign, z.neighborCgroups = true, []*BatchGroup{neighbor}
	if err := leaf.limitCPU(0.5); err != nil {
		t.Fatal(err)
	}
	original := leaf.listCPULimit()
	throttle := func(cpus float64, isChangeExpected bool) {
		t.Helper()
		z.Throttle("mpi", &stragglerpb.Restraint{Neighbor: "/neighbor", Cpus: cpus}, time.Hour)
		if current := leaf.listCPULimit(); slices.Equal(current, original) == isChangeExpected {
			t.Fatalf("after a throttle to %v CPUs, the limit is %v; its owner has set %v", cpus, current, original)
		}
	}
	throttle(2, false)
	throttle(0.05, true)
	throttle(0, false)
	throttle(0.1, true)
	// This is what the successor of a killed agent does.
	if err := restoreRecordedLimits(config.StateDirectory); err != nil || !slices.Equal(leaf.listCPULimit(), original) {
		t.Errorf("the limit is %v (error: %v) after reading %s, expected %v", leaf.listCPULimit(), err, filepath.Join(config.StateDirectory, originalsFileName), original)
	}
}
