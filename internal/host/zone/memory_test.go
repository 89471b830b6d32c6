package zone

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestCommodityZoneLeavesStagingAndSystemMemory(t *testing.T) {
	const gibibyte = 1 << 30
	config := Config{ReservedMemoryBytes: 64 * gibibyte, StagingMemoryBytes: 32 * gibibyte}
	for machineBytes, expected := range map[uint64]uint64{128 * gibibyte: 28 * gibibyte, 96 * gibibyte: minCommodityBytes} {
		if actual := computeCommodityBytes(config, machineBytes); actual != expected {
			t.Errorf("commodity zone has %d of %d bytes, expected %d", actual, machineBytes, expected)
		}
	}
}

func TestBatchJobsAreKilledFirstWhenTheMachineIsOutOfMemory(t *testing.T) {
	group, err := mustOpen(t, newConfig(t), nil).NewBatchGroup("job")
	if err != nil {
		t.Fatal(err)
	}
	command := startScript(t, "sleep 600", group.Attach)
	if actual := readSetting(fmt.Sprintf("/proc/%d/oom_score_adj", command.Process.Pid)); actual != "1000" {
		t.Errorf("oom_score_adj is %q, expected 1000", actual)
	}
}

func TestBatchJobCannotTakeTheMemoryOfOneWithinItsShare(t *testing.T) {
	for name, c := range map[string]struct {
		usedBytes []uint64
		expected  []memoryPlan
	}{
		"a new job beside a small one": {[]uint64{100, 0}, []memoryPlan{{limitBytes: 496}, {limitBytes: 396}}},
		"a full zone":                  {[]uint64{100, 400}, []memoryPlan{{limitBytes: 256, isProtected: true}, {limitBytes: 416}}},
	} {
		if actual := planBatchMemory(512, c.usedBytes[0]+c.usedBytes[1], c.usedBytes); !slices.Equal(actual, c.expected) {
			t.Errorf("%s: the plans are %+v, expected %+v", name, actual, c.expected)
		}
	}
}

func TestFreedPartsOfHugePagesAreReclaimable(t *testing.T) {
	// The anonymous LRU lists hold 100 MiB that are no longer mapped. 5 MiB are lazily freed, 7 locked, 20 cached and 50 shared.
	const statistics = "%[1]sactive_anon 314572800\n%[1]sinactive_anon 0\n%[1]sactive_file 20971520\n%[1]sinactive_file 5242880\n%[1]sunevictable 7340032\n%[2]s 169869312\n%[3]s 73400320\n"
	const usageBytes, expected = 332 << 20, 207 << 20
	for isUnified, files := range map[bool]map[string]string{
		false: {"memory.usage_in_bytes": fmt.Sprint(usageBytes), "memory.stat": fmt.Sprintf(statistics, "total_", "total_rss", "total_cache")},
		true:  {"memory.current": fmt.Sprint(usageBytes), "memory.stat": fmt.Sprintf(statistics, "", "anon", "file")},
	} {
		directory := t.TempDir()
		for name, contents := range files {
			if err := os.WriteFile(filepath.Join(directory, name), []byte(contents), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		group := cgroup{{directory: directory, isUnified: isUnified, controllers: []controller{controllerMemory}}}
		if actual := group.getUnreclaimableBytes(); actual != expected {
			t.Errorf("with isUnified=%v, %d bytes are unreclaimable, expected %d", isUnified, actual, expected)
		}
	}
}

func TestKillAboveASlotThatPageCacheHasFilledIsNotItsOwn(t *testing.T) {
	requireController(t, "memory.limit_in_bytes", "memory.max")
	z := mustOpen(t, newConfig(t), findHierarchies())
	slot, err := z.Reserve(1, 64<<20)
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "input")
	if err := startScript(t, fmt.Sprintf("truncate -s 128M %[1]s && cat %[1]s >/dev/null && rm %[1]s", path), slot.Attach).Wait(); err != nil {
		t.Fatal(err)
	}
	if err := z.cgroups.reserved.limitMemory(16 << 20); err != nil {
		t.Fatal(err)
	}
	err = startScript(t, "exec dd if=/dev/zero of=/dev/null bs=32M count=1", slot.Attach).Wait()
	slot.Release()
	if err == nil || !slot.WasKilledBelowLimit() {
		t.Errorf("exit error is %v and WasKilledBelowLimit is %t, expected a kill at the zone's limit", err, slot.WasKilledBelowLimit())
	}
}

func TestSlotsOfAPoolShareOneMemoryLimit(t *testing.T) {
	requireController(t, "memory.limit_in_bytes", "memory.max")
	z := mustOpen(t, newConfig(t), findHierarchies())
	pool, err := z.NewMemoryPool(64 << 20)
	if err != nil {
		t.Fatal(err)
	}
	slot, err := pool.Reserve(1, 16<<20)
	if err != nil {
		t.Fatal(err)
	}
	if err := startScript(t, "exec dd if=/dev/zero of=/dev/null bs=32M count=1", slot.Attach).Wait(); err != nil {
		t.Errorf("a process above the slot's reservation and below the pool's limit failed: %v", err)
	}
	err = startScript(t, "exec dd if=/dev/zero of=/dev/null bs=80M count=1", slot.Attach).Wait()
	if slot.Release(); err == nil || !slot.WasOOMKilled() || slot.WasKilledBelowLimit() {
		t.Errorf("exit error is %v and WasKilledBelowLimit is %t, expected a kill at the pool's limit", err, slot.WasKilledBelowLimit())
	}
	if err := pool.Release(); err != nil {
		t.Error(err)
	}
}
