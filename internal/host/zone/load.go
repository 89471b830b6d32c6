package zone

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

const (
	// minUpdateInterval lets the callers of several jobs share one reading.
	minUpdateInterval = 30 * time.Millisecond
	noiseTimeConstant = 700 * time.Millisecond
	// recentTimeConstant is as short as the 10 ms resolution of /proc/stat permits.
	recentTimeConstant = 150 * time.Millisecond
	// averageTimeConstant spans several episodes, so it tells a host that is often noisy.
	averageTimeConstant = 10 * time.Minute
)

// loadReading adds the CPU time of each slot to a hostReading.
type loadReading struct {
	hostReading
	slots map[*Slot]time.Duration
	// lentCPUs are the reserved CPUs that the agent could use since the previous reading.
	lentCPUs []int
}

// loadMonitor measures the noise on the host's CPUs. It reads counters only when asked.
type loadMonitor struct {
	zones *Zones

	mu       sync.Mutex
	previous loadReading
	signals  signalMonitor
	// noiseByCPU and recentNoise are the smoothed share of each CPU that went to work of neither zone.
	// It can be slightly negative, so that the rounding errors of /proc/stat cancel.
	noiseByCPU, recentNoise map[int]float64
	// noisyTimes is when each CPU last had minCoreNoise in noiseByCPU.
	noisyTimes                                  map[int]time.Time
	averageNoise, neighborCPUs, diskQueueLength float64
	// foreignCPUs is neighborCPUs without the commodity zone.
	foreignCPUs float64
}

// GetLoad returns the host's load, without the fields about the store.
func (z *Zones) GetLoad() *gangpb.HostLoad {
	load := &gangpb.HostLoad{CommodityShare: z.getCommodityShare(), ThrottledJobs: z.listThrottledJobs()}
	load.ComputeSpeed, load.MemoryBytesPerSecond = z.speed.getSpeeds()
	noiseByCPU := z.monitor.getNoiseByCPU()
	z.monitor.fillAverages(load)
	z.mu.Lock()
	defer z.mu.Unlock()
	load.Noise = computeHostNoise(z.layout.Load().reserved, z.isTaken, noiseByCPU)
	for slot := range z.slots {
		load.ReservedCpusUsed += uint32(len(slot.indexes))
	}
	load.ReservedMemoryBytesUsed = z.usedBytes
	return load
}

// computeHostNoise returns the mean noise of the reserved CPUs, or that of the free ones if it is
// higher: a CPU that a rank has just left for its noise is the one that the next rank would get.
func computeHostNoise(reserved []int, isTaken []bool, noiseByCPU map[int]float64) float64 {
	var sum, freeSum, freeCount float64
	for index, cpu := range reserved {
		sum += noiseByCPU[cpu]
		if !isTaken[index] {
			freeSum, freeCount = freeSum+noiseByCPU[cpu], freeCount+1
		}
	}
	return min(1, max(0, sum/max(1, float64(len(reserved))), freeSum/max(1, freeCount)))
}

func (m *loadMonitor) getNoiseByCPU() map[int]float64 {
	m.update()
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.noiseByCPU)
}

func (m *loadMonitor) getRecentNoise() map[int]float64 {
	m.update()
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.recentNoise)
}

// hasBeenQuiet reports whether cpu has had no noise for returnDelay.
func (m *loadMonitor) hasBeenQuiet(cpu int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.previous.time.Sub(m.noisyTimes[cpu]) >= returnDelay
}

func (m *loadMonitor) fillAverages(load *gangpb.HostLoad) {
	m.mu.Lock()
	defer m.mu.Unlock()
	load.AverageNoise, load.NeighborCpus, load.DiskQueueLength = max(0, min(m.averageNoise, 1)), max(0, m.neighborCPUs), m.diskQueueLength
}

// addReading is update without the minimum interval.
func (m *loadMonitor) addReading() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.addReadingLocked(m.zones.readLoad())
}

func (m *loadMonitor) update() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.previous.time) >= minUpdateInterval {
		m.addReadingLocked(m.zones.readLoad())
	}
}

func (z *Zones) readLoad() loadReading {
	reading := loadReading{hostReading: z.readHost(), slots: map[*Slot]time.Duration{}, lentCPUs: z.agent.takeLentCPUs()}
	reading.agent -= time.Duration(z.agent.serviceTime.Load())
	for _, slot := range z.listSlots() {
		reading.slots[slot] = slot.GetCPUTime()
	}
	return reading
}

func (m *loadMonitor) addReadingLocked(current loadReading) {
	previous := m.previous
	m.previous = current
	if m.noiseByCPU == nil {
		m.noiseByCPU, m.recentNoise, m.noisyTimes = map[int]float64{}, map[int]float64{}, map[int]time.Time{}
		return
	}
	layout, elapsed := m.zones.getMeasuredLayout(), current.time.Sub(previous.time)
	if elapsed <= 0 {
		return
	}
	m.signals.addInterval(previous.hostReading, current.hostReading, layout.reserved)
	addForeignTimes(previous, current, layout)
	smooth := func(average, value float64, timeConstant time.Duration) float64 {
		return average + (1-math.Exp(-float64(elapsed)/float64(timeConstant)))*(value-average)
	}
	noiseByCPU, neighborCPUs := measureNoise(previous, current, layout, toSet(m.zones.config.CPUs))
	for cpu, noise := range noiseByCPU {
		m.noiseByCPU[cpu], m.recentNoise[cpu] = smooth(m.noiseByCPU[cpu], noise, noiseTimeConstant), smooth(m.recentNoise[cpu], noise, recentTimeConstant)
		if m.noiseByCPU[cpu] >= minCoreNoise {
			m.noisyTimes[cpu] = current.time
		}
	}
	for slot := range current.slots {
		slot.updateNoisiness(m.recentNoise)
	}
	var meanNoise float64
	for _, cpu := range layout.reserved {
		meanNoise += m.noiseByCPU[cpu] / float64(len(layout.reserved))
	}
	m.averageNoise = smooth(m.averageNoise, meanNoise, averageTimeConstant)
	m.diskQueueLength = smooth(m.diskQueueLength, max(0, float64(current.diskRequests-previous.diskRequests)/float64(elapsed)), noiseTimeConstant)
	if len(current.lentCPUs) == 0 {
		m.neighborCPUs = smooth(m.neighborCPUs, neighborCPUs, noiseTimeConstant)
		m.foreignCPUs = smooth(m.foreignCPUs, neighborCPUs-float64(current.commodity-previous.commodity)/float64(elapsed), noiseTimeConstant)
	}
}

// measureNoise returns the share of each of cpus that was spent neither idle nor on the host's own work,
// and the number of CPUs outside the reserved zone that others than the agent kept busy. It omits the CPUs
// on which the agent's share is unknown.
func measureNoise(previous, current loadReading, layout *cpuLayout, cpus []int) (noiseByCPU map[int]float64, neighborCPUs float64) {
	elapsed := current.time.Sub(previous.time)
	toShare := func(used time.Duration) float64 { return float64(used) / float64(elapsed) }
	noiseByCPU = map[int]float64{}
	for _, cpu := range cpus {
		if times, exists := current.cpus[cpu]; exists {
			noiseByCPU[cpu] = 1 - toShare(times.idle-previous.cpus[cpu].idle)
		}
	}
	subtract := func(used time.Duration, from []int) {
		for _, cpu := range from {
			noiseByCPU[cpu] -= toShare(used) / float64(len(from))
		}
	}
	for slot, used := range current.slots {
		subtract(used-previous.slots[slot], layout.listSlotCPUs(slot.indexes))
	}
	// The last CPU time of a slot released since the previous reading is not noise either.
	for slot, used := range previous.slots {
		if _, exists := current.slots[slot]; !exists {
			subtract(slot.GetCPUTime()-used, layout.listSlotCPUs(slot.indexes))
		}
	}
	agentTime, commodityTime := current.agent-previous.agent, current.commodity-previous.commodity
	if layout.zonesOverlap {
		var taken []int
		for slot := range current.slots {
			taken = append(taken, layout.listSlotCPUs(slot.indexes)...)
		}
		subtractLowPriorityWork(noiseByCPU, toShare(agentTime+commodityTime), layout.commodity, toSet(taken))
		neighborCPUs = toShare(commodityTime)
	} else {
		neighborCPUs = -toShare(agentTime)
		for _, cpu := range layout.commodity {
			neighborCPUs += noiseByCPU[cpu]
		}
		// Only the sum over the zone is known, so each CPU gets the most that it can have had.
		for _, cpu := range layout.commodity {
			noiseByCPU[cpu] = min(noiseByCPU[cpu], neighborCPUs-toShare(commodityTime))
		}
	}
	if len(current.lentCPUs) > 0 {
		for _, cpu := range slices.Concat(current.lentCPUs, layout.commodity) {
			delete(noiseByCPU, cpu)
		}
	}
	return noiseByCPU, neighborCPUs
}

// subtractLowPriorityWork subtracts work of usedCPUs that ran somewhere on cpus. It yields to ranks, so it
// explains the busy time of the CPUs that are not taken first.
func subtractLowPriorityWork(noiseByCPU map[int]float64, usedCPUs float64, cpus, taken []int) {
	free := subtractSet(cpus, taken)
	for _, group := range [][]int{free, subtractSet(cpus, free)} {
		var busyCPUs float64
		for _, cpu := range group {
			busyCPUs += max(0, noiseByCPU[cpu])
		}
		if explained := min(usedCPUs, busyCPUs); explained > 0 {
			usedCPUs -= explained
			for _, cpu := range group {
				noiseByCPU[cpu] -= explained * max(0, noiseByCPU[cpu]) / busyCPUs
			}
		}
	}
	// The rest is a rounding error of idle time, which cancels an earlier or later one.
	if len(free) == 0 {
		free = cpus
	}
	for _, cpu := range free {
		noiseByCPU[cpu] -= usedCPUs / float64(len(free))
	}
}
