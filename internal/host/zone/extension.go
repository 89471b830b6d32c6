package zone

import "errors"

// While a host has no rank, its batch jobs and its agent may use all its CPUs. The first slot takes them back before its VM has a process.

// listBatchCPUs returns the CPUs on which batch jobs run now.
func (z *Zones) listBatchCPUs() []int {
	if z.isExtended.Load() {
		return toSet(z.config.CPUs)
	}
	return z.GetHousekeepingCPUs()
}

func (z *Zones) shouldExtend() bool {
	z.mu.Lock()
	defer z.mu.Unlock()
	return z.home.checkExclusive() == nil && len(z.slots) == 0 && len(z.batchGroups) > 0
}

// updateExtension extends the commodity zone to the reserved CPUs, or ends that, as the slots and batch groups require.
func (z *Zones) updateExtension() {
	z.extensionMu.Lock()
	defer z.extensionMu.Unlock()
	if z.shouldExtend() == z.isExtended.Load() {
		return
	}
	z.pinMu.Lock()
	defer z.pinMu.Unlock()
	z.monitor.addReading() // The time so far was spent on the current CPUs.
	z.updatePartition()
	current := z.listBatchCPUs()
	z.isExtended.Store(z.shouldExtend())
	if err := errors.Join(z.moveCommodityZone(current, z.listBatchCPUs()), z.agent.followExtension()); err != nil {
		z.config.Logger.Warn("cannot change the CPUs of the commodity zone", "cpus", z.listBatchCPUs(), "error", err)
	}
}

// getMeasuredLayout returns the layout by which the load of the CPUs is attributed.
func (z *Zones) getMeasuredLayout() *cpuLayout {
	layout := *z.layout.Load()
	if z.isExtended.Load() {
		layout.commodity, layout.zonesOverlap = z.listBatchCPUs(), true
	}
	return &layout
}
