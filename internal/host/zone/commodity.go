package zone

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

// BatchGroup is the processes of one job in the commodity zone.
type BatchGroup struct {
	zones *Zones
	id    string
	group processGroup
	// isForeign is set for a cgroup of Config.NeighborCgroups, which is outside the zone.
	isForeign bool
	// memoryBytes is the job's own limit, or 0.
	memoryBytes atomic.Uint64
	// limitBytes is the memory limit that was last written. Zones.memoryMu guards it.
	limitBytes uint64

	throttle    throttle
	ioCounter   counterFile
	cacheMisses eventCounter
	// directoryBytes is the sum of the arguments of AdmitIO.
	directoryBytes atomic.Int64
	// isProtected is set while the processes have protectedAdjustment.
	isProtected atomic.Bool
}

func (z *Zones) buildBatchGroup(id string, leaf cgroup) *BatchGroup {
	batch := &BatchGroup{zones: z, id: id, group: processGroup{cgroup: leaf}}
	batch.throttle = throttle{batch: batch, directoryLimiter: rate.NewLimiter(rate.Inf, directoryBurstBytes), leases: map[string]lease{}, applied: noLimits}
	return batch
}

// NewBatchGroup creates an empty group for the batch job with that ID.
func (z *Zones) NewBatchGroup(id string) (*BatchGroup, error) {
	z.mu.Lock()
	z.groupCount++
	name := fmt.Sprintf("%s%d-%s", batchPrefix, z.groupCount, url.PathEscape(id))
	z.mu.Unlock()

	defer z.updateExtension()
	var batch *BatchGroup
	defer func() { z.balanceAfterChange(batch) }()
	z.pinMu.RLock()
	defer z.pinMu.RUnlock()
	leaf, err := z.cgroups.commodity.getChild(name).create()
	batch = z.buildBatchGroup(id, leaf)
	if err != nil {
		return nil, fmt.Errorf("create the cgroup of batch job %s: %w", id, errors.Join(err, batch.group.remove()))
	}
	_ = leaf.limitTasks(maxTasksPerGroup) // ListIsolation reports a limit that this host cannot apply.
	z.mu.Lock()
	defer z.mu.Unlock()
	z.batchGroups[batch] = struct{}{}
	return batch, nil
}

// SetDemand gives the group the CPU weight of cpuCount undeclared jobs, and limits its memory. Zeros mean undeclared.
func (b *BatchGroup) SetDemand(cpuCount int, memoryBytes uint64) {
	_ = b.group.cgroup.setCPUWeight(cpuCount) // Without it, jobs share the CPUs by their threads.
	if b.memoryBytes.Store(memoryBytes); memoryBytes > 0 {
		b.zones.balanceAfterChange(b)
	}
}

// Attach moves a process into the group. Its later children inherit the group.
func (b *BatchGroup) Attach(pid int) error {
	b.zones.pinMu.RLock()
	defer b.zones.pinMu.RUnlock()
	err := errors.Join(b.group.attach(pid, b.zones.listBatchCPUs()), b.zones.agent.resetPriority(pid))
	if err == nil {
		err = errors.Join(setIdlePriority(pid), adjustOOMScore(pid, victimAdjustment))
		b.isProtected.Store(false)
	}
	if err != nil {
		return fmt.Errorf("attach process %d to batch job %s: %w", pid, b.id, err)
	}
	b.cacheMisses.addProcess(cacheMissEvent, pid)
	return nil
}

// ListProcesses returns the PIDs of the group's processes.
func (b *BatchGroup) ListProcesses() []int { return b.group.listProcesses() }

// GetCPUTime returns the CPU time that the group has used. It stays valid after Release.
func (b *BatchGroup) GetCPUTime() time.Duration { return b.group.getCPUTime() }

// Release removes the group. The caller has reaped its processes.
func (b *BatchGroup) Release() {
	z := b.zones
	b.close()
	defer z.balanceAfterChange(b)
	z.pinMu.RLock()
	defer z.pinMu.RUnlock()
	if err := b.group.remove(); err != nil {
		z.config.Logger.Warn("cannot remove the cgroup of a batch job", "job", b.id, "error", err)
	}
	cpuTime := b.GetCPUTime()
	z.mu.Lock()
	defer z.mu.Unlock()
	if _, exists := z.batchGroups[b]; exists {
		delete(z.batchGroups, b)
		z.releasedBatchTime += cpuTime
	}
}

func (z *Zones) listBatchGroups() (groups []*BatchGroup, releasedTime time.Duration) {
	z.mu.Lock()
	defer z.mu.Unlock()
	return slices.Collect(maps.Keys(z.batchGroups)), z.releasedBatchTime
}

// close lifts the throttle and closes the counters.
func (b *BatchGroup) close() {
	b.throttle.close()
	b.ioCounter.close()
	b.cacheMisses.close()
}

// listNeighbors returns the batch jobs' groups and those of other schedulers.
func (z *Zones) listNeighbors() []*BatchGroup {
	groups, _ := z.listBatchGroups()
	return append(append(groups, z.external), z.neighborCgroups...)
}

// listNeighborUsage returns the counters of the groups that have run, sorted by name.
func (z *Zones) listNeighborUsage() (usages []*stragglerpb.NeighborUsage) {
	for _, batch := range z.listNeighbors() {
		if cpuTime := batch.GetCPUTime(); cpuTime > 0 {
			usages = append(usages, &stragglerpb.NeighborUsage{
				Name: batch.id, CpuNanoseconds: int64(cpuTime), CacheMissCount: batch.cacheMisses.getCount(),
				DiskBytes: batch.group.cgroup.getDiskBytes(&batch.ioCounter, z.limitedDisks) + batch.directoryBytes.Load(),
			})
		}
	}
	slices.SortFunc(usages, func(a, b *stragglerpb.NeighborUsage) int { return strings.Compare(a.Name, b.Name) })
	return usages
}

// getCommodityCPUTime includes the processes of other schedulers, and never decreases.
func (z *Zones) getCommodityCPUTime() time.Duration {
	if z.cgroups.commodity.has(controllerAccounting) {
		return z.cgroups.commodity.getCPUTime(&z.counters.commodity)
	}
	groups, total := z.listBatchGroups()
	for _, batch := range groups {
		total += batch.GetCPUTime()
	}
	return total
}
