package zone

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/gang-cluster/gang/internal/base/proctree"
)

const busyLoop = "while :; do :; done"

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func getAffinity(t testing.TB, pid int) (cpus []int) {
	t.Helper()
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(pid, &set); err != nil {
		t.Fatal(err)
	}
	for cpu := range maxCPUCount {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}

// newConfig returns a host with one reserved CPU and, if there is a second, one commodity CPU.
func newConfig(t testing.TB) Config {
	cpus := getAffinity(t, 0)
	return Config{
		Name: "test", CPUs: cpus[max(0, len(cpus)-2):], ReservedCPUCount: 1, ReservedMemoryBytes: 256 << 20,
		StateDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
	}
}

func mustOpen(t testing.TB, config Config, hierarchies []hierarchy) *Zones {
	t.Helper()
	z, err := openZones(config, hierarchies, topology{}, "/nonexistent")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(z.Close)
	return z
}

// stopTasks leaves the layout to the test alone.
func stopTasks(z *Zones) {
	z.cancel()
	z.tasks.Wait()
}

// forEachBackend runs test with the system's cgroups, with v2 without controllers, and with none.
func forEachBackend(t *testing.T, test func(t *testing.T, hierarchies []hierarchy)) {
	t.Run("no cgroups", func(t *testing.T) { test(t, nil) })
	forEachCgroupBackend(t, test)
}

// forEachCgroupBackend is forEachBackend without the backend that has no cgroups.
func forEachCgroupBackend(t *testing.T, test func(t *testing.T, hierarchies []hierarchy)) {
	t.Run("system", func(t *testing.T) { test(t, findHierarchies()) })
	t.Run("v2 without controllers", func(t *testing.T) {
		for _, h := range parseHierarchies(readSetting("/proc/self/cgroup"), readSetting("/proc/self/mountinfo")) {
			if h.isUnified {
				h.controllers = []controller{controllerAccounting}
				test(t, []hierarchy{h})
				return
			}
		}
		t.Skip("cgroup v2 is not mounted")
	})
}

// requireCgroups skips the test unless this process can create a child of its cgroup that has one of the
// given files. It asks the kernel, so that a defect of this package cannot cause a skip.
func requireCgroups(t *testing.T, fileNames ...string) {
	t.Helper()
	memberships, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		t.Skipf("the kernel has no cgroups: %v", err)
	}
	for line := range strings.Lines(string(memberships)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		// Under version 2, an earlier test may have moved this process into a leaf.
		parent := filepath.Join("/sys/fs/cgroup", fields[1], strings.TrimSuffix(fields[2], agentsLeaf))
		hasFile := func(name string) bool { return unix.Access(filepath.Join(parent, name), unix.F_OK) == nil }
		if unix.Access(parent, unix.W_OK) == nil && slices.ContainsFunc(fileNames, hasFile) {
			return
		}
	}
	t.Skipf("this process has no writable cgroup with one of %v", fileNames)
}

// requireController skips the test unless children of this process's cgroup can have one of the control files.
func requireController(t *testing.T, fileNames ...string) {
	t.Helper()
	requireCgroups(t, fileNames...)
	// Under version 2, only a cgroup without other processes can pass a controller on.
	_, path, _ := strings.Cut(readSetting("/proc/self/cgroup"), "0::")
	members := strings.Fields(readSetting(filepath.Join("/sys/fs/cgroup", path, "cgroup.procs")))
	if len(members) > 1 {
		t.Skipf("cgroup %s has the processes %v, expected only this one", path, members)
	}
}

// startScript starts a shell that runs script once attach has returned.
func startScript(t testing.TB, script string, attach func(pid int) error) *exec.Cmd {
	t.Helper()
	command := exec.Command("sh", "-c", "read line; "+script)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	stdin, err := command.StdinPipe()
	if err = errors.Join(err, command.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if command.ProcessState == nil {
			_ = unix.Kill(-command.Process.Pid, unix.SIGKILL)
			_ = command.Wait()
		}
	})
	if err := errors.Join(attach(command.Process.Pid), stdin.Close()); err != nil {
		t.Fatal(err)
	}
	return command
}

func getProcessState(pid int) string {
	text := readSetting(fmt.Sprintf("/proc/%d/stat", pid))
	state, _, _ := strings.Cut(strings.TrimSpace(text[strings.LastIndexByte(text, ')')+1:]), " ")
	return state
}

func TestReservedZoneIsNeverOvercommitted(t *testing.T) {
	config := newConfig(t)
	config.CPUs, config.ReservedCPUCount, config.ReservedMemoryBytes = []int{0, 1, 2, 3, 4, 5, 6}, 6, 1000
	z := mustOpen(t, config, nil)
	stopTasks(z)
	rapid.Check(t, func(t *rapid.T) {
		var slots []*Slot
		defer func() {
			for _, slot := range slots {
				slot.Release()
			}
		}()
		var cpus []int
		var bytes uint64
		t.Repeat(map[string]func(*rapid.T){
			"reserve": func(t *rapid.T) {
				cpuCount, size := rapid.IntRange(1, 4).Draw(t, "CPUs"), rapid.Uint64Range(1, 600).Draw(t, "bytes")
				slot, err := z.Reserve(cpuCount, size)
				if fits := len(cpus)+cpuCount <= 6 && bytes+size <= 1000; fits != (err == nil) || !fits && !errors.Is(err, ErrExhausted) {
					t.Fatalf("error is %v with CPUs %v and %d bytes in use", err, cpus, bytes)
				}
				if err == nil {
					slots = append(slots, slot)
				}
			},
			"release twice": func(t *rapid.T) {
				if len(slots) > 0 {
					index := rapid.IntRange(0, len(slots)-1).Draw(t, "slot")
					slots[index].Release()
					slots[index].Release()
					slots = slices.Delete(slots, index, index+1)
				}
			},
			"re-pin": func(t *rapid.T) {
				if len(slots) > 0 {
					noiseByCPU := rapid.MapOf(rapid.IntRange(0, 6), rapid.Float64Range(0, 1)).Draw(t, "noise")
					if err := rapid.SampledFrom(slots).Draw(t, "slot").repin(noiseByCPU); err != nil {
						t.Fatal(err)
					}
				}
			},
			"restore the layout": func(*rapid.T) { z.restoreLayout(func(int) bool { return true }) },
			"": func(t *rapid.T) {
				cpus, bytes = nil, 0
				for _, slot := range slots {
					cpus, bytes = append(cpus, slot.GetCPUs()...), bytes+slot.memoryBytes
				}
				load, commodity := z.GetLoad(), z.GetHousekeepingCPUs()
				if len(toSet(cpus)) != len(cpus) || len(commodity) != 1 || slices.Contains(cpus, commodity[0]) || int(load.ReservedCpusUsed) != len(cpus) || load.ReservedMemoryBytesUsed != bytes {
					t.Fatalf("slots have CPUs %v and %d bytes, and the load is %v", cpus, bytes, load)
				}
			},
		})
	})
}

func TestProcessesRunOnTheirZonesCPUs(t *testing.T) {
	forEachBackend(t, func(t *testing.T, hierarchies []hierarchy) {
		config := newConfig(t)
		z := mustOpen(t, config, hierarchies)
		slot, slotErr := z.Reserve(1, 64<<20)
		batch, batchErr := z.NewBatchGroup("job/1")
		if err := errors.Join(slotErr, batchErr); err != nil {
			t.Fatal(err)
		}
		rank := startScript(t, "exec sleep 60", slot.Attach).Process.Pid
		if cpus := getAffinity(t, rank); !slices.Equal(cpus, config.CPUs[:1]) || !slot.IsDedicated() {
			t.Errorf("the rank has CPUs %v, expected dedicated %v", cpus, config.CPUs[:1])
		}
		worker := startScript(t, "sh -c '"+busyLoop+"'; :", batch.Attach).Process.Pid
		if cpus := getAffinity(t, worker); !slices.Equal(cpus, z.GetHousekeepingCPUs()) {
			t.Errorf("the batch job has CPUs %v, expected %v", cpus, z.GetHousekeepingCPUs())
		}
		if attributes, err := unix.SchedGetAttr(worker, 0); err != nil || attributes.Policy != unix.SCHED_IDLE {
			t.Errorf("the batch job has attributes %v and error %v, expected SCHED_IDLE", attributes, err)
		}
		waitUntil(t, "the child's CPU time is counted", func() bool {
			return batch.GetCPUTime() >= 10*time.Millisecond && z.GetSignals().CommodityNanoseconds > 0
		})
	})
}

func TestMissingCPUControllerIsReportedOnce(t *testing.T) {
	if err := (cgroup{}).limitCPU(1); err == nil || err.Error() != errNoController.Error() {
		t.Errorf("limitCPU returned %q, expected %q", err, errNoController)
	}
}

func TestMemoryLimitKillsTheRank(t *testing.T) {
	requireController(t, "memory.limit_in_bytes", "memory.max")
	z := mustOpen(t, newConfig(t), findHierarchies())
	slot, err := z.Reserve(1, 32<<20)
	if err != nil {
		t.Fatal(err)
	}
	if slot.WasOOMKilled() {
		t.Error("a new slot reports an OOM kill")
	}
	err = startScript(t, "exec dd if=/dev/zero of=/dev/null bs=128M count=1", slot.Attach).Wait()
	slot.Release()
	if err == nil || !slot.WasOOMKilled() {
		t.Errorf("exit error is %v and WasOOMKilled is %t, expected an OOM kill", err, slot.WasOOMKilled())
	}
	if slot.WasKilledBelowLimit() {
		t.Error("WasKilledBelowLimit is true, expected false for a kill at the slot's limit")
	}
}

func TestOpenRemovesLeftoversAndSparesOtherSchedulers(t *testing.T) {
	forEachCgroupBackend(t, func(t *testing.T, hierarchies []hierarchy) {
		requireCgroups(t, "cgroup.procs")
		config := newConfig(t)
		killed := mustOpen(t, config, hierarchies)
		neighbor := mustOpen(t, newConfig(t), hierarchies) // The same name in another cluster.
		slot, slotErr := killed.Reserve(1, 64<<20)
		neighborSlot, neighborErr := neighbor.Reserve(1, 64<<20)
		if err := errors.Join(slotErr, neighborErr); err != nil {
			t.Fatal(err)
		}
		stale := startScript(t, "exec sleep 60", slot.Attach)
		neighborPID := startScript(t, "exec sleep 60", neighborSlot.Attach).Process.Pid
		externalPID := startScript(t, "exec sleep 60", func(pid int) (err error) {
			for path := range strings.Lines(readSetting(filepath.Join(config.StateDirectory, JoinFileName))) {
				err = errors.Join(err, writeSetting(strings.TrimSpace(path), strconv.Itoa(pid)))
			}
			return err
		}).Process.Pid
		if members := killed.external.group.listProcesses(); !slices.Equal(members, []int{externalPID}) {
			t.Errorf("the commodity zone has processes %v, expected %d", members, externalPID)
		}
		signalProcesses([]int{externalPID}, unix.SIGSTOP) // As by a throttle.

		successor := mustOpen(t, config, hierarchies)
		if err := stale.Wait(); err == nil {
			t.Error("the stale rank was not killed")
		}
		waitUntil(t, "the other processes sleep", func() bool { return getProcessState(externalPID) == "S" && getProcessState(neighborPID) == "S" })
		directories := readRecordedDirectories(config.StateDirectory)
		successor.Close()
		for _, directory := range directories {
			if _, err := os.Stat(directory); err == nil && filepath.Base(directory) != agentsLeaf {
				t.Errorf("%s exists after Close", directory)
			}
		}
	})
}

func TestPinnedNoiseShowsOnAHostWithoutRanks(t *testing.T) {
	config := newConfig(t)
	z := mustOpen(t, config, findHierarchies())
	startScript(t, busyLoop, func(pid int) error { return setAffinity(pid, config.CPUs[:1]) })
	waitUntil(t, "the noise is above 0.5", func() bool { return z.GetLoad().Noise > 0.5 })
}

func TestNoiseOnTheOnlyFreeCPUIsTheHostsNoise(t *testing.T) {
	reserved, noiseByCPU := []int{0, 1, 2, 3}, map[int]float64{3: 0.5}
	if noise := computeHostNoise(reserved, []bool{true, true, true, false}, noiseByCPU); noise != 0.5 {
		t.Errorf("noise is %v, expected 0.5", noise)
	}
	if noise := computeHostNoise(reserved, []bool{true, true, true, true}, noiseByCPU); noise != 0.125 {
		t.Errorf("noise without a free CPU is %v, expected 0.125", noise)
	}
}

func TestOwnWorkIsNotNoiseAndNewSlotsAvoidNoise(t *testing.T) {
	config := newConfig(t)
	config.CPUs, config.ReservedCPUCount = []int{0, 1, 2, 3}, 3
	z := mustOpen(t, config, nil)
	busy, _ := z.allocateSlot(1, 1, nil, nil)
	monitor := loadMonitor{zones: z}
	for second := range time.Duration(10) {
		// CPU 0 runs the slot, CPU 1 runs a neighbor, and CPU 2 is idle.
		monitor.addReadingLocked(loadReading{
			hostReading: hostReading{time: time.Unix(int64(second), 0), cpus: map[int]cpuTimes{0: {}, 1: {}, 2: {idle: second * time.Second}}},
			slots:       map[*Slot]time.Duration{busy: second * time.Second},
		})
	}
	if noise := monitor.noiseByCPU; noise[0] != 0 || noise[1] < 0.99 || noise[2] != 0 {
		t.Errorf("noise by CPU is %v, expected it on CPU 1 only", noise)
	}
	if slot, err := z.allocateSlot(1, 1, nil, monitor.noiseByCPU); err != nil || slot.GetCPUs()[0] != 2 {
		t.Errorf("the new slot is %v with error %v, expected CPU 2", slot, err)
	}
}

func TestIsolationWithoutCgroupsNamesTheFallbacks(t *testing.T) {
	z := mustOpen(t, newConfig(t), nil)
	for _, isolation := range z.ListIsolation() {
		if !slices.Contains([]string{"exclusive-cores", "whole-cores", "numa-local"}, isolation.Name) && (isolation.InForce || !strings.Contains(isolation.Detail, "; ")) {
			t.Errorf("isolation is %v, expected a reason and a fallback", isolation)
		}
	}
}

func TestAttachCoversAllThreads(t *testing.T) {
	var visited []int
	expected := proctree.ListThreads(os.Getpid())
	err := forEachThread(os.Getpid(), func(id int) error {
		visited = append(visited, id)
		return nil
	})
	if err != nil || len(expected) < 2 || slices.ContainsFunc(expected, func(id int) bool { return !slices.Contains(visited, id) }) {
		t.Errorf("visited threads %v with error %v, expected %v", visited, err, expected)
	}
}

func BenchmarkGetSignals(b *testing.B) {
	z := mustOpen(b, newConfig(b), findHierarchies())
	for b.Loop() {
		z.monitor.addReading()
		z.GetSignals()
	}
}

func TestRankOutranksUnregisteredWork(t *testing.T) {
	requireController(t, "cpu.shares", "cpu.weight")
	config := newConfig(t)
	if len(config.CPUs) < 2 {
		t.Skip("the test needs 2 CPUs")
	}
	z := mustOpen(t, config, findHierarchies())
	stopTasks(z) // A partition would keep the other process off the CPU altogether.
	slot, err := z.Reserve(1, 64<<20)
	if err != nil {
		t.Fatal(err)
	}
	startScript(t, busyLoop, slot.Attach)
	other := startScript(t, busyLoop, func(pid int) error { return setAffinity(pid, slot.GetCPUs()) }).Process.Pid
	z.updateWeights(time.Now(), func([]int) bool { return true })
	getTimes := func() (rankTime, otherTime time.Duration) {
		stat, _ := proctree.ReadStat(other)
		return slot.group.getCPUTime(), time.Duration(stat.CPUTicks) * clockTick
	}
	rankStart, otherStart := getTimes()
	waitUntil(t, "the rank has run for 0.5 s", func() bool { return slot.group.getCPUTime() >= rankStart+500*time.Millisecond })
	if rankTime, otherTime := getTimes(); otherTime-otherStart > (rankTime-rankStart)/5 {
		t.Errorf("the other process ran for %s, expected less than a fifth of the rank's %s", otherTime-otherStart, rankTime-rankStart)
	}
	z.updateWeights(time.Now().Add(minRaiseDuration), func([]int) bool { return false })
	if weight, _ := z.cgroups.reserved.read(controllerCPU, "cpu.shares", "cpu.weight"); weight != "1024" && weight != "100" {
		t.Errorf("without competition the zone has weight %s, expected that of one process", weight)
	}
}

func TestEventCounterIncludesLaterChildren(t *testing.T) {
	// Few test machines count cache misses, so page faults stand in for them.
	event := cacheMissEvent
	event.Type, event.Config = unix.PERF_TYPE_SOFTWARE, unix.PERF_COUNT_SW_PAGE_FAULTS
	descriptor, openErr := unix.PerfEventOpen(&event, 0, -1, -1, unix.PERF_FLAG_FD_CLOEXEC)
	if openErr == nil {
		_ = unix.Close(descriptor)
	}
	var counter eventCounter
	defer counter.close()
	const childCount, minFaultsPerChild = 50, 20
	script := fmt.Sprintf("for i in $(seq %d); do /bin/true; done; exec sleep 60", childCount)
	startScript(t, script, func(pid int) error {
		counter.addProcess(event, pid)
		return nil
	})
	if openErr != nil {
		if count := counter.getCount(); count != 0 {
			t.Errorf("the count is %d although the kernel refuses the event, expected 0", count)
		}
		return
	}
	waitUntil(t, "the children's faults are counted", func() bool { return counter.getCount() >= childCount*minFaultsPerChild })
}
