package zone

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
)

func TestDivideCPUs(t *testing.T) {
	for name, test := range map[string]struct {
		config   Config
		expected cpuLayout
	}{
		"dedicated":        {Config{CPUs: []int{4, 5, 6}, ReservedCPUCount: 2}, cpuLayout{[]int{4, 5}, []int{6}, true, false}},
		"no commodity CPU": {Config{CPUs: []int{4, 5}, ReservedCPUCount: 2}, cpuLayout{[]int{4, 5}, []int{4, 5}, true, true}},
		"repeated":         {Config{CPUs: []int{1, 1, 1, 0}, ReservedCPUCount: 2}, cpuLayout{[]int{1, 1}, []int{0}, false, false}},
		"oversubscribed":   {Config{CPUs: []int{0, 1}, ReservedCPUCount: 3, SharedCPUs: true}, cpuLayout{[]int{0, 1, 0}, []int{0, 1}, false, true}},
	} {
		layout, err := divideCPUs(test.config, topology{})
		if difference := cmp.Diff(test.expected, layout, cmp.AllowUnexported(cpuLayout{})); err != nil || difference != "" {
			t.Errorf("%s: error %v, layout (-expected +actual):\n%s", name, err, difference)
		}
	}
	for _, config := range []Config{{}, {CPUs: []int{-1}}, {CPUs: []int{0}, ReservedCPUCount: 2}} {
		if _, err := divideCPUs(config, topology{}); err == nil {
			t.Errorf("%+v was accepted", config)
		}
	}
}

const (
	exampleMemberships = "4:memory:/docker/a/b\n3:cpu,cpuacct:/\n2:freezer:/\n1:pids:/outside\n0::/system.slice/gang.service\n"
	exampleMounts      = `30 25 0:26 /docker/a /sys/fs/cgroup/memory rw shared:4 - cgroup cgroup rw,memory
31 25 0:27 / /sys/fs/cgroup/cpu,cpuacct rw - cgroup cgroup rw,cpu,cpuacct
32 25 0:28 / /sys/fs/cgroup/freezer rw - cgroup cgroup rw,freezer
33 25 0:29 /docker/a /sys/fs/cgroup/pids rw - cgroup cgroup rw,pids
34 25 0:30 / /sys/fs/cgroup/unified rw - cgroup2 cgroup2 rw
`
)

func TestParseHierarchies(t *testing.T) {
	expected := []hierarchy{
		{"/sys/fs/cgroup/memory/b", false, []controller{controllerMemory}},
		{"/sys/fs/cgroup/cpu,cpuacct", false, []controller{controllerCPU, controllerAccounting}},
		{"/sys/fs/cgroup/unified/system.slice/gang.service", true, nil},
	}
	if difference := cmp.Diff(expected, parseHierarchies(exampleMemberships, exampleMounts), cmp.AllowUnexported(hierarchy{})); difference != "" {
		t.Errorf("hierarchies (-expected +actual):\n%s", difference)
	}
}

func writeFiles(t *testing.T, directory string, files map[string]string) {
	t.Helper()
	for name, contents := range files {
		path := filepath.Join(directory, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), writeSetting(path, contents)); err != nil {
			t.Fatal(err)
		}
	}
}

func checkFiles(t *testing.T, directory string, expected map[string]string) {
	t.Helper()
	for name, contents := range expected {
		if actual := readSetting(filepath.Join(directory, name)); actual != contents {
			t.Errorf("%s is %q, expected %q", name, actual, contents)
		}
	}
}

// A directory of plain files stands in for v2, whose controllers a machine with v1 cannot enable.
func TestUnifiedControlFiles(t *testing.T) {
	directory := t.TempDir()
	group := cgroup{{directory, true, allControllers}}
	writeFiles(t, directory, map[string]string{
		"cpuset.cpus.effective": "0-2,5", "cpu.stat": "usage_usec 1500\nuser_usec 1000", "memory.events": "oom 3\noom_kill 2\noom_group_kill 0",
	})
	err := errors.Join(group.setCPUs([]int{0, 1, 2, 5}), group.limitMemory(1<<30+1), group.limitCPU(0.5), group.limitTasks(9),
		group.setIdleCPUWeight(), group.limitIO([]string{"8:0"}, 1000, 10))
	if err != nil {
		t.Error(err)
	}
	checkFiles(t, directory, map[string]string{
		"cpuset.cpus": "0-2,5", "memory.max": "1073741824", "memory.swap.max": "0", "cpu.max": "5000 10000", "pids.max": "9",
		"cpu.idle": "1", "io.max": "8:0 rbps=1000 wbps=1000 riops=10 wiops=10",
	})
	if cpuTime, kills := group.getCPUTime(&counterFile{}), group.countOOMKills(); cpuTime != 1500*time.Microsecond || kills != 2 {
		t.Errorf("CPU time is %s and OOM kills are %d, expected 1.5ms and 2", cpuTime, kills)
	}
	if err := group.setCPUs([]int{7}); err == nil {
		t.Error("CPUs that are not effective were reported as in force")
	}
}

func TestUnifiedCgroupWithOtherProgramsIsLeftAlone(t *testing.T) {
	directory := t.TempDir()
	other := startScript(t, "exec sleep 60", func(int) error { return nil })
	writeFiles(t, directory, map[string]string{"cgroup.type": "domain"})
	if err := addMember(directory, other.Process.Pid); err != nil {
		t.Fatal(err)
	}
	h := prepareUnifiedHierarchy(directory)
	if len(h.controllers) != 1 || len(listDirectories(directory)) != 1 {
		t.Errorf("controllers are %v and directories %v, expected accounting only and no leaf", h.controllers, listDirectories(directory))
	}
}

func TestCachePartition(t *testing.T) {
	root, config := t.TempDir(), newConfig(t)
	writeFiles(t, root, map[string]string{"info/L3/cbm_mask": "fff", "info/L3/min_cbm_bits": "1", "schemata": "    MB:0=100;1=100\n    L3:0=fff;1=fff"})
	if _, err := createCachePartition(root, config, cpuLayout{commodity: []int{2, 3}}); err != nil {
		t.Fatal(err)
	}
	checkFiles(t, filepath.Join(root, getGroupName(config, "commodity")), map[string]string{"schemata": "L3:0=7;1=7", "cpus_list": "2-3"})
}

func TestParseProcFiles(t *testing.T) {
	cpus := parseCPUTimes("cpu  9 9 9 9 9 9 9 9\ncpu3 1 0 1 100 20 0 0 5 0 0\nintr 1 2 3 4 5 6 7 8 9\n")
	if expected := (cpuTimes{idle: 1200 * time.Millisecond, steal: 50 * time.Millisecond}); len(cpus) != 1 || cpus[3] != expected {
		t.Errorf("CPU times are %v, expected %v for CPU 3", cpus, expected)
	}
}

func FuzzParseKernelFiles(f *testing.F) {
	f.Add(exampleMemberships, exampleMounts)
	f.Add(readSetting("/proc/self/stat"), "L3:0=f\ncpu0 1 2 3 4 5 6 7 8\nsome total=1")
	f.Fuzz(func(t *testing.T, first, second string) {
		for _, h := range parseHierarchies(first, second) {
			if h.directory == "" || !h.isUnified && len(h.controllers) == 0 {
				t.Errorf("hierarchy %v has no directory or no controller", h)
			}
		}
		parseCPUTimes(second)
		parseDiskBytes(second, []string{first, "8:0"})
		buildCacheSchema(second, 1)
	})
}

func TestReleaseOwnCgroupDisablesItsControllers(t *testing.T) {
	stateDirectory, own := t.TempDir(), t.TempDir()
	control := filepath.Join(own, "cgroup.subtree_control")
	err := errors.Join(
		writeSetting(filepath.Join(own, "cgroup.type"), "domain"), writeSetting(control, "cpu memory\n"),
		recordDirectories(stateDirectory, filepath.Join(own, agentsLeaf)))
	if err := errors.Join(err, ReleaseOwnCgroup(stateDirectory)); err != nil {
		t.Fatal(err)
	}
	if actual := readSetting(control); actual != "-cpu -memory" {
		t.Errorf("cgroup.subtree_control got %q, expected \"-cpu -memory\"", actual)
	}
}
