package guest

import (
	"time"

	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

const (
	// maxUnusedForeignTime covers the resolution and the age of SlotUsage.ForeignTime.
	maxUnusedForeignTime = 50 * time.Millisecond
	// Threads that are not sampled count once they use one part in minUnsampledDivisor of the slot's CPUs.
	minUnsampledDivisor = 10
	// maxUnsampledDelayRatio bounds their delay by their CPU time, since other work may only fill idle time.
	maxUnsampledDelayRatio = 3
)

// SlotUsage holds cumulative counters of the CPUs that a rank has to itself.
type SlotUsage struct {
	CPUCount int
	// OwnTime is the CPU time of all processes of the rank, and ForeignTime that of other work on its CPUs.
	OwnTime, ForeignTime time.Duration
}

// slotMeter corrects the times of a rank's selected thread with the counters of its slot. A thread's delay
// includes the waits for the rank's other threads, and lacks those of threads that have exited.
type slotMeter struct {
	// getUsage is nil if the rank shares its CPUs.
	getUsage func() SlotUsage
	previous SlotUsage
	// usedForeignTime is the reported delay that ForeignTime has not covered yet.
	usedForeignTime int64
}

func newSlotMeter(getUsage func() SlotUsage) slotMeter {
	if getUsage == nil {
		return slotMeter{}
	}
	return slotMeter{getUsage: getUsage, previous: getUsage()}
}

// addUsage adds one interval to totals. activeTime is the part of it in which the rank was not blocked in MPI.
func (m *slotMeter) addUsage(totals *stragglerpb.RankSample, usage processUsage, activeTime int64) {
	if m.getUsage != nil {
		usage.thread = m.correctTimes(m.getUsage(), usage.thread, usage.cpu, activeTime)
	}
	totals.CpuNanoseconds += usage.thread.cpu
	totals.RunDelayNanoseconds += usage.thread.delay
	totals.FileBytes += usage.fileBytes
}

// correctTimes returns the times to report for one interval. sampledCPU is the CPU time of all sampled
// threads, and activeTime the time in which the rank was not blocked in MPI.
func (m *slotMeter) correctTimes(current SlotUsage, selected schedulerTime, sampledCPU, activeTime int64) schedulerTime {
	ownTime, foreignTime := int64(current.OwnTime-m.previous.OwnTime), int64(current.ForeignTime-m.previous.ForeignTime)
	m.previous = current
	maxDelay := max(0, int64(maxUnusedForeignTime)-m.usedForeignTime+foreignTime)

	// A wait for the rank's own threads and processes counts as its work.
	ownDelay := max(0, min(selected.delay-maxDelay, ownTime-selected.cpu))
	result := schedulerTime{cpu: selected.cpu + ownDelay, delay: selected.delay - ownDelay}

	// While the selected thread sleeps, short-lived threads or other processes may do the rank's work.
	sleepTime := activeTime - result.cpu - result.delay
	if unsampledCPU := min(sleepTime, (ownTime-sampledCPU)/int64(current.CPUCount)); minUnsampledDivisor*unsampledCPU > activeTime {
		result.cpu += unsampledCPU
		result.delay += max(0, min(sleepTime-unsampledCPU, maxUnsampledDelayRatio*unsampledCPU, foreignTime-m.usedForeignTime-result.delay))
	}
	m.usedForeignTime = max(0, min(m.usedForeignTime+result.delay-foreignTime, 2*int64(maxUnusedForeignTime)))
	return result
}
