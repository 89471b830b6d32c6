package zone

import (
	"fmt"
	"slices"
)

const (
	// A batch job's oom_score_adj is victimAdjustment. While another exceeds its share of the zone, that of a job
	// within its share is protectedAdjustment. The difference counts as half of the zone, which no share exceeds.
	victimAdjustment    = 1000
	protectedAdjustment = 500
	// A job's limit leaves one part in memoryMarginDivisor of the zone, and at most maxMemoryMarginBytes,
	// for the growth of the others until the next update.
	memoryMarginDivisor  = 32
	maxMemoryMarginBytes = 256 << 20
	// A limit is rewritten only if it changes by one part in memoryToleranceDivisor of that margin.
	memoryToleranceDivisor = 8
	// With up to maxEagerGroupCount groups, each start and end of a job updates all their limits.
	maxEagerGroupCount = 4
)

// memoryPlan is the setting of one batch job.
type memoryPlan struct {
	limitBytes  uint64
	isProtected bool
}

// planBatchMemory returns a plan for each element of usedBytes. totalBytes is the usage of the whole zone.
//
// In a full zone the kernel kills the largest process, whichever job has filled it. So a job that grows
// quickly reaches a limit of its own first, and one that is already large has the higher OOM score.
func planBatchMemory(zoneBytes, totalBytes uint64, usedBytes []uint64) []memoryPlan {
	plans := make([]memoryPlan, len(usedBytes))
	shareBytes := zoneBytes / uint64(max(1, len(usedBytes)))
	var largestBytes uint64
	for _, used := range usedBytes {
		largestBytes = max(largestBytes, used)
	}
	marginBytes := getMemoryMarginBytes(zoneBytes)
	freeBytes := zoneBytes - min(zoneBytes, totalBytes)
	for index, used := range usedBytes {
		// A limit stays above the usage, since cgroup v2 kills a job when its limit falls below that.
		plans[index].limitBytes = max(shareBytes, used+max(freeBytes, 2*marginBytes)-marginBytes)
		plans[index].isProtected = used <= shareBytes && largestBytes > shareBytes
	}
	return plans
}

func getMemoryMarginBytes(zoneBytes uint64) uint64 {
	return min(zoneBytes/memoryMarginDivisor, maxMemoryMarginBytes)
}

// balanceBatchMemory applies planBatchMemory to all groups.
func (z *Zones) balanceBatchMemory() {
	groups, _ := z.listBatchGroups()
	z.updateMemoryLimits(groups, len(groups))
}

// balanceAfterChange follows the creation, the removal or a new demand of changed, which has no processes. Among many
// groups it leaves the others to the periodic update, because reading them all for each start would be quadratic.
func (z *Zones) balanceAfterChange(changed *BatchGroup) {
	groups, _ := z.listBatchGroups()
	groupCount := len(groups)
	if groupCount > maxEagerGroupCount {
		groups = slices.DeleteFunc(groups, func(other *BatchGroup) bool { return other != changed })
	}
	z.updateMemoryLimits(groups, groupCount)
}

// updateMemoryLimits applies planBatchMemory to groups, which are some of the zone's groupCount.
func (z *Zones) updateMemoryLimits(groups []*BatchGroup, groupCount int) {
	if len(groups) == 0 || z.cgroups.memoryErr != nil {
		return
	}
	z.memoryMu.Lock()
	defer z.memoryMu.Unlock()
	usedBytes := make([]uint64, groupCount)
	for index, batch := range groups {
		usedBytes[index] = batch.group.cgroup.getUnreclaimableBytes()
	}
	plans := planBatchMemory(z.cgroups.commodityBytes, z.cgroups.commodity.getUnreclaimableBytes(), usedBytes)
	for index, batch := range groups {
		batch.applyMemoryPlan(plans[index])
	}
}

// applyMemoryPlan ignores errors: the group or a process may be gone, and the zone's limit applies anyway.
func (b *BatchGroup) applyMemoryPlan(plan memoryPlan) {
	toleranceBytes := getMemoryMarginBytes(b.zones.cgroups.commodityBytes) / memoryToleranceDivisor
	if declaredBytes := b.memoryBytes.Load(); declaredBytes > 0 {
		// The scheduler has counted that much for the job.
		plan, toleranceBytes = memoryPlan{limitBytes: declaredBytes, isProtected: true}, 0
	}
	changeBytes := max(plan.limitBytes, b.limitBytes) - min(plan.limitBytes, b.limitBytes)
	if changeBytes > toleranceBytes && b.group.cgroup.limitMemory(plan.limitBytes) == nil {
		b.limitBytes = plan.limitBytes
	}
	if b.isProtected.Swap(plan.isProtected) == plan.isProtected {
		return
	}
	adjustment := victimAdjustment
	if plan.isProtected {
		adjustment = protectedAdjustment
	}
	_ = forEachListedThread(b.group.listProcesses, func(pid int) error {
		_ = adjustOOMScore(pid, adjustment)
		return nil
	})
}

// adjustOOMScore also applies to the later children of pid. With a positive adjustment, the kernel kills them
// before ranks and agents when the whole machine is out of memory. The zone's limit cannot rule that out,
// because it may be missing, and other programs use the machine too.
func adjustOOMScore(pid, adjustment int) error {
	return writeSetting(fmt.Sprintf("/proc/%d/oom_score_adj", pid), fmt.Sprint(adjustment))
}

// WasOOMKilled reports whether the kernel has killed a process of the group for lack of memory.
func (b *BatchGroup) WasOOMKilled() bool { return b.group.countOOMKills() > 0 }

// getUnreclaimableBytes returns the memory of g and its descendants, without their page cache. It also omits the
// freed parts of huge pages, which stay charged and on the LRU lists until reclaim splits the pages.
func (g cgroup) getUnreclaimableBytes() uint64 {
	usage, isUnified := g.read(controllerMemory, "memory.usage_in_bytes", "memory.current")
	statistics, _ := g.read(controllerMemory, "memory.stat", "memory.stat")
	prefix, pageKinds := "total_", []string{"rss", "cache"}
	if isUnified {
		prefix, pageKinds = "", []string{"anon", "file"}
	}
	sumStatistics := func(names ...string) (total int64) {
		for _, name := range names {
			total += findNumber(statistics, prefix+name)
		}
		return total
	}
	reclaimable := sumStatistics("active_file", "inactive_file")
	listedBytes := reclaimable + sumStatistics("active_anon", "inactive_anon", "unevictable")
	reclaimable += max(0, listedBytes-sumStatistics(pageKinds...))
	if isUnified {
		reclaimable += findNumber(statistics, "slab_reclaimable")
	} else {
		kernel, _ := g.read(controllerMemory, "memory.kmem.usage_in_bytes", "")
		reclaimable += parseNumber(kernel)
	}
	return uint64(max(0, parseNumber(usage)-reclaimable))
}
