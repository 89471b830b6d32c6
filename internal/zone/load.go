package zone

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/straggler/stragglerpb"
)

const (
	// minUpdateInterval lets the callers of several jobs share one reading.
	minUpdateInterval = 30 * time.Millisecond
	noiseTimeConstant = 700 * time.Millisecond
	// averageTimeConstant spans several episodes, so it tells a host that is often noisy.
	averageTimeConstant = 10 * time.Minute
)

// cpuTimes is part of one CPU's line in /proc/stat.
type cpuTimes struct{ idle, steal time.Duration }

// loadReading is the cumulative counters of a host at one instant.
type loadReading struct {
	time  time.Time
	cpus  map[int]cpuTimes
	slots map[*Slot]time.Duration
	// The CPU times of the agent and the commodity zone.
	agent, commodity time.Duration
	// lentCPUs are the reserved CPUs that the agent could use since the previous reading.
	lentCPUs []int
}

// loadMonitor measures what disturbs the reserved zone. It reads counters only when asked.
type loadMonitor struct {
	zones *Zones
	// diskPaths is the directories in /sys/block of the physical disks.
	diskPaths []string
	// diskFiles has an element for each of diskPaths.
	diskFiles               []counterFile
	statFile, commodityFile counterFile

	mu       sync.Mutex
	previous loadReading
	// noiseByCPU is the smoothed share of each reserved CPU that went to work of neither zone. It
	// can be slightly negative, so that the rounding errors of /proc/stat cancel.
	noiseByCPU     map[int]float64
	averageNoise   float64
	elapsed, steal time.Duration
	// neighborTime is that of stragglerpb.HostSignals.
	neighborTime time.Duration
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

// GetSignals returns the counters with which the straggler detector explains a slow rank.
func (z *Zones) GetSignals() *stragglerpb.HostSignals {
	signals := &stragglerpb.HostSignals{
		DiskRequestNanoseconds: int64(z.monitor.readDiskRequestTime()),
		CommodityThrottled:     z.throttle.getShare() < 1,
		CommodityConfined:      z.cgroups.cpusErr == nil && !z.layout.zonesOverlap && !z.config.SharedCPUs,
	}
	m := &z.monitor
	m.update()
	m.mu.Lock()
	defer m.mu.Unlock()
	signals.ElapsedNanoseconds = int64(m.elapsed)
	signals.NeighborNanoseconds = int64(m.neighborTime)
	signals.StealNanoseconds = int64(m.steal)
	signals.CommodityNanoseconds = int64(m.previous.commodity)
	if z.layout.zonesOverlap {
		signals.HousekeepingNanoseconds = int64(m.previous.agent)
	}
	return signals
}

// open takes the first reading.
func (m *loadMonitor) open(zones *Zones) {
	m.zones, m.diskPaths = zones, listDiskPaths()
	m.diskFiles = make([]counterFile, len(m.diskPaths))
	m.update()
}

func (m *loadMonitor) close() {
	m.statFile.close()
	m.commodityFile.close()
	for index := range m.diskFiles {
		m.diskFiles[index].close()
	}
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
	var agent unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &agent) // The clock always exists.
	reading := loadReading{
		cpus: parseCPUTimes(z.monitor.statFile.read("/proc/stat")), time: time.Now(), slots: map[*Slot]time.Duration{},
		agent: time.Duration(agent.Nano()), commodity: z.getCommodityCPUTime(), lentCPUs: z.agent.takeLentCPUs(),
	}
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
	var steal time.Duration
	var meanNoise float64
	for _, cpu := range cpus {
		if times, exists := current.cpus[cpu]; exists {
			noise := float64(elapsed-(times.idle-previous.cpus[cpu].idle)-ownTime[cpu]) / float64(elapsed)
			if slices.Contains(current.lentCPUs, cpu) {
				noise = m.noiseByCPU[cpu] // The agent's share of the CPU is unknown.
			}
			m.noiseByCPU[cpu] += weight * (noise - m.noiseByCPU[cpu])
			meanNoise += noise / float64(len(cpus))
			steal = max(steal, times.steal-previous.cpus[cpu].steal)
		}
	}
	m.averageNoise += (1 - math.Exp(-float64(elapsed)/float64(averageTimeConstant))) * (meanNoise - m.averageNoise)
	m.elapsed += elapsed
	m.steal += steal
	m.neighborTime -= current.agent - previous.agent
	for cpu, times := range current.cpus {
		if !slices.Contains(cpus, cpu) {
			m.neighborTime += elapsed - (times.idle - previous.cpus[cpu].idle)
		}
	}
}

// parseCPUTimes parses /proc/stat. Idle time is exact on a tickless kernel, but busy time is sampled.
func parseCPUTimes(text string) map[int]cpuTimes {
	const idleField, ioWaitField, stealField = 3, 4, 7
	times := map[int]cpuTimes{}
	for line := range strings.Lines(text) {
		name, rest, _ := strings.Cut(line, " ")
		cpu, err := strconv.Atoi(strings.TrimPrefix(name, "cpu"))
		if err != nil {
			continue
		}
		if ticks := parseNumbers(rest); len(ticks) > stealField {
			times[cpu] = cpuTimes{
				idle:  time.Duration(ticks[idleField]+ticks[ioWaitField]) * clockTick,
				steal: time.Duration(ticks[stealField]) * clockTick,
			}
		}
	}
	return times
}

// readDiskRequestTime returns the sum of the durations of all completed requests to the disks.
func (m *loadMonitor) readDiskRequestTime() (total time.Duration) {
	const timeInQueueField = 10
	for index, path := range m.diskPaths {
		if numbers := parseNumbers(m.diskFiles[index].read(path + "/stat")); len(numbers) > timeInQueueField {
			total += time.Duration(numbers[timeInQueueField]) * time.Millisecond
		}
	}
	return total
}
