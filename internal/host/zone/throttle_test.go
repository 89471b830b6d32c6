package zone

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

func startBatchJob(t *testing.T, z *Zones, id, script string) (batch *BatchGroup, pid int) {
	t.Helper()
	batch, err := z.NewBatchGroup(id)
	if err != nil {
		t.Fatal(err)
	}
	return batch, startScript(t, script, batch.Attach).Process.Pid
}

// readQuota returns the kernel's quota for batch in microseconds, or "" for none.
func readQuota(batch *BatchGroup) string {
	text, _ := batch.group.cgroup.read(controllerCPU, "cpu.cfs_quota_us", "cpu.max")
	if quota, _, _ := strings.Cut(text, " "); quota != "-1" && quota != "max" {
		return quota
	}
	return ""
}

func readIOLimits(batch *BatchGroup) string {
	text, _ := batch.group.cgroup.read(controllerIO, "blkio.throttle.write_bps_device", "io.max")
	return text
}

func TestThrottleLimitsOnlyTheNamedJobUntilItsLeaseEnds(t *testing.T) {
	forEachBackend(t, func(t *testing.T, hierarchies []hierarchy) {
		z := mustOpen(t, newConfig(t), hierarchies)
		if z.Throttle("a", nil, time.Hour) || z.GetLoad().CommodityShare != 1 {
			t.Fatal("an empty commodity zone was throttled")
		}
		harmful, harmfulPID := startBatchJob(t, z, "1", "exec sleep 60")
		harmless, harmlessPID := startBatchJob(t, z, "2", "exec sleep 60")
		isLimited := func(batch *BatchGroup, pid int) bool { return readQuota(batch) != "" || getProcessState(pid) == "T" }
		restraint := &stragglerpb.Restraint{Neighbor: "1", Cpus: 0.25, DiskBytesPerSecond: 8 << 20}
		if !z.Throttle("a", restraint, time.Hour) || z.Throttle("a", &stragglerpb.Restraint{Neighbor: "3", Cpus: 1}, time.Hour) {
			t.Fatal("Throttle found no work in job 1, or found work in job 3")
		}
		waitUntil(t, "job 1 is limited", func() bool { return isLimited(harmful, harmfulPID) && z.GetSignals().CommodityThrottled })
		if isLimited(harmless, harmlessPID) || readIOLimits(harmless) != "" {
			t.Error("job 2 is limited too")
		}
		if limits := readIOLimits(harmful); len(z.limitedDisks) > 0 && !strings.Contains(limits, "8388608") {
			t.Errorf("the I/O limits are %q, expected 8388608 bytes a second", limits)
		}
		z.Throttle("a", restraint, time.Millisecond)
		waitUntil(t, "the lease has ended", func() bool { return z.GetLoad().CommodityShare == 1 })
		if isLimited(harmful, harmfulPID) || readIOLimits(harmful) != "" {
			t.Errorf("after the lease, the quota is %q and the I/O limits are %q", readQuota(harmful), readIOLimits(harmful))
		}
	})
}

func TestStrictestLeaseApplies(t *testing.T) {
	z := mustOpen(t, newConfig(t), findHierarchies())
	batch, _ := startBatchJob(t, z, "1", "exec sleep 60")
	for _, step := range []struct {
		holder              string
		cpus, expectedShare float64
		expectedQuota       string
	}{{"a", 0.5, 0.5, "5000"}, {"b", 0.25, 0.25, "2500"}, {"a", 0.75, 0.25, "2500"}, {"b", 0, 0.75, "7500"}, {"a", 1e-9, 0.02, "1000"}, {"a", 0, 1, ""}} {
		z.Throttle(step.holder, &stragglerpb.Restraint{Neighbor: "1", Cpus: step.cpus}, time.Hour)
		if share, quota := z.GetLoad().CommodityShare, readQuota(batch); share != step.expectedShare || z.hasQuota && quota != step.expectedQuota {
			t.Errorf("after %+v, the share is %v and the quota %q", step, share, quota)
		}
	}
}

func TestIOThroughTheAgentIsCountedAndPaced(t *testing.T) {
	z := mustOpen(t, newConfig(t), nil)
	batch, _ := startBatchJob(t, z, "1", busyLoop)
	waitUntil(t, "the job is a neighbor", func() bool { return len(z.GetSignals().Neighbors) == 1 })
	z.Throttle("a", &stragglerpb.Restraint{Neighbor: "1", DiskBytesPerSecond: 10 << 20}, time.Hour)
	const byteCount = 2<<20 + directoryBurstBytes
	start := time.Now()
	batch.AdmitIO(context.Background(), byteCount)
	if elapsed := time.Since(start); elapsed < 190*time.Millisecond {
		t.Errorf("2 MiB at 10 MiB/s took %s, expected at least 200ms", elapsed)
	}
	if usage := z.GetSignals().Neighbors[0]; usage.Name != "1" || usage.DiskBytes != byteCount {
		t.Errorf("usage is %v, expected %d bytes of job 1", usage, byteCount)
	}
}

func TestParseDiskBytes(t *testing.T) {
	for _, text := range []string{
		"8:0 Read 2\n8:0 Write 3\n8:0 Sync 5\n8:0 Total 5\n7:0 Total 9\nTotal 14", "7:0 rbytes=9 wbytes=9\n8:0 rbytes=2 wbytes=3 rios=1 wios=1 dbytes=7",
	} {
		if total := parseDiskBytes(text, []string{"8:0"}); total != 5 {
			t.Errorf("%q has %d bytes, expected 5", text, total)
		}
	}
}
