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

// loadMonitor measures the noise on the reserved CPUs. It reads counters only when asked.
type loadMonitor struct {
	zones *Zones

	mu       sync.Mutex
	previous loadReading
	// noiseByCPU is the smoothed share of each reserved CPU that went to work of neither zone. It
	// can be slightly negative, so that the rounding errors of /proc/stat cancel.
	noiseByCPU   map[int]float64
	averageNoise float64
}

// GetLoad returns the host's load, without the fields about the store.
func (z *Zones) GetLoad() *gangpb.HostLoad {
	load := &gangpb.HostLoad{CommodityShare: z.throttle.getShare()}
	noiseByCPU := z.monitor.getNoiseByCPU()
	load.AverageNoise = z.monitor.getAverageNoise()
	z.mu.Lock()
	defer z.mu.Unlock()
	load.Noise = computeHostNoise(z.layout.reserved, z.isTaken, noiseByCPU)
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

func (m *loadMonitor) getAverageNoise() float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return max(0, min(m.averageNoise, 1))
}

func (m *loadMonitor) update() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.previous.time) >= minUpdateInterval {
		m.addReadingLocked(m.zones.readLoad())
	}
}

func (z *Zones) readLoad() loadReading {
	z.mu.Lock()
	slots := slices.Collect(maps.Keys(z.slots))
	z.mu.Unlock()
	reading := loadReading{hostReading: z.readHost(), slots: map[*Slot]time.Duration{}, lentCPUs: z.agent.takeLentCPUs()}
	for _, slot := range slots {
		reading.slots[slot] = slot.group.getCPUTime()
	}
	return reading
}

func (m *loadMonitor) addReadingLocked(current loadReading) {
	previous := m.previous
	m.previous = current
	if m.noiseByCPU == nil {
		m.noiseByCPU = map[int]float64{}
		return
	}
	elapsed := current.time.Sub(previous.time)
	cpus := toSet(m.zones.layout.reserved)

	// What a reserved CPU did not spend idle or on the host's own work is noise.
	ownTime := map[int]time.Duration{}
	spread := func(used time.Duration, over []int) {
		for _, cpu := range over {
			ownTime[cpu] += used / time.Duration(len(over))
		}
	}
	for slot, used := range current.slots {
		spread(used-previous.slots[slot], slot.cpus)
	}
	// The last CPU time of a slot released since the previous reading is not noise either.
	for slot, used := range previous.slots {
		if _, exists := current.slots[slot]; !exists {
			spread(slot.group.getCPUTime()-used, slot.cpus)
		}
	}
	if m.zones.layout.zonesOverlap {
		spread(current.agent-previous.agent+current.commodity-previous.commodity, cpus)
	}

	weight := 1 - math.Exp(-float64(elapsed)/float64(noiseTimeConstant))
	var meanNoise float64
	for _, cpu := range cpus {
		if times, exists := current.cpus[cpu]; exists {
			noise := float64(elapsed-(times.idle-previous.cpus[cpu].idle)-ownTime[cpu]) / float64(elapsed)
			if slices.Contains(current.lentCPUs, cpu) {
				noise = m.noiseByCPU[cpu] // The agent's share of the CPU is unknown.
			}
			m.noiseByCPU[cpu] += weight * (noise - m.noiseByCPU[cpu])
			meanNoise += noise / float64(len(cpus))
		}
	}
	m.averageNoise += (1 - math.Exp(-float64(elapsed)/float64(averageTimeConstant))) * (meanNoise - m.averageNoise)
}
