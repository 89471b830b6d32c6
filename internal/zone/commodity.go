package zone

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"time"
)

// BatchGroup is the processes of one job in the commodity zone.
type BatchGroup struct {
	zones *Zones
	id    string
	group processGroup
}

// NewBatchGroup creates an empty group for the batch job with that ID.
func (z *Zones) NewBatchGroup(id string) (*BatchGroup, error) {
	z.mu.Lock()
	z.groupCount++
	name := fmt.Sprintf("%s%d-%s", batchPrefix, z.groupCount, url.PathEscape(id))
	z.mu.Unlock()

	leaf, err := z.cgroups.createCommodityLeaf(name)
	batch := &BatchGroup{zones: z, id: id, group: processGroup{cgroup: leaf}}
	if err != nil {
		return nil, fmt.Errorf("create the cgroup of batch job %s: %w", id, errors.Join(err, batch.group.remove()))
	}
	_ = leaf.limitTasks(maxTasksPerGroup) // ListIsolation reports a limit that this host cannot apply.
	z.mu.Lock()
	defer z.mu.Unlock()
	z.batchGroups[batch] = struct{}{}
	return batch, nil
}

// Attach moves a process into the group. Its later children inherit the group.
func (b *BatchGroup) Attach(pid int) error {
	err := errors.Join(b.group.attach(pid, b.zones.layout.commodity), b.zones.agent.resetPriority(pid))
	if err == nil {
		err = errors.Join(setIdlePriority(pid), preferAsOOMVictim(pid))
	}
	if err != nil {
		return fmt.Errorf("attach process %d to batch job %s: %w", pid, b.id, err)
	}
	return nil
}

// preferAsOOMVictim makes the kernel kill a process, and its later children, before any rank or
// agent when the whole machine is out of memory. The zone's limit cannot rule that out, because it
// may be missing, and other programs use the machine too.
func preferAsOOMVictim(pid int) error {
	const maxAdjustment = "1000"
	return writeSetting(fmt.Sprintf("/proc/%d/oom_score_adj", pid), maxAdjustment)
}

// GetCPUTime returns the CPU time that the group has used. It stays valid after Release.
func (b *BatchGroup) GetCPUTime() time.Duration { return b.group.getCPUTime() }

// Release removes the group. The caller has reaped its processes.
func (b *BatchGroup) Release() {
	z := b.zones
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

// listCommodityProcesses includes the processes of other schedulers.
func (z *Zones) listCommodityProcesses() []int {
	if z.cgroups.commodity.has(controllerAccounting) {
		return z.cgroups.commodity.listProcesses()
	}
	var pids []int
	groups, _ := z.listBatchGroups()
	for _, batch := range groups {
		pids = append(pids, batch.group.listProcesses()...)
	}
	return pids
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
