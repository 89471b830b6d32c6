package zone

import (
	"fmt"
	"maps"
	"time"

	"github.com/gang-cluster/gang/internal/base/proctree"
)

// The noise among the CPUs of one slot is located in locationIntervalCount intervals, in each of which a thread
// is assumed to stay on one CPU.
const (
	locationIntervalCount = 6
	locationInterval      = 20 * time.Millisecond
)

// GetCPUTime returns the CPU time of the slot's processes, including those that have exited, and of its service threads.
func (s *Slot) GetCPUTime() time.Duration {
	return s.group.getCPUTime() + time.Duration(s.serviceTime.Load())
}

// GetForeignTime returns the time that the slot's CPUs have spent on other work, including the agent and batch
// jobs. It can decrease by the rounding error of /proc/stat.
func (s *Slot) GetForeignTime() time.Duration {
	m := &s.zones.monitor
	m.update()
	m.mu.Lock()
	defer m.mu.Unlock()
	return s.foreignTime
}

func addForeignTimes(previous, current loadReading, layout *cpuLayout) {
	for slot, used := range current.slots {
		slot.foreignTime -= used - previous.slots[slot]
		for _, cpu := range layout.listSlotCPUs(slot.indexes) {
			slot.foreignTime += current.getBusyTime(previous.hostReading, cpu)
		}
	}
}

func (r hostReading) getBusyTime(previous hostReading, cpu int) time.Duration {
	return r.time.Sub(previous.time) - (r.cpus[cpu].idle - previous.cpus[cpu].idle)
}

// measureForeignTimes returns the time that each CPU of the slot spends on other work, during the call.
// A cgroup has only the sum over its CPUs, so this reads the CPU time and the current CPU of each thread.
func (s *Slot) measureForeignTimes() map[int]time.Duration {
	foreignTimes, threadTimes := map[int]time.Duration{}, map[int]time.Duration{}
	start := s.zones.readHost()
	for index := range locationIntervalCount + 1 {
		if index > 0 {
			time.Sleep(locationInterval)
		}
		for _, pid := range s.ListProcesses() {
			for _, id := range proctree.ListThreads(pid) {
				numbers := parseNumbers(readSetting(fmt.Sprintf("/proc/%d/task/%d/schedstat", pid, id)))
				stat, err := proctree.ReadStat(id)
				if err != nil || len(numbers) == 0 {
					continue // The thread has exited.
				}
				if index > 0 {
					foreignTimes[stat.CPU] -= time.Duration(numbers[0]) - threadTimes[id]
				}
				threadTimes[id] = time.Duration(numbers[0])
			}
		}
	}
	end := s.zones.readHost()
	for _, cpu := range s.GetCPUs() {
		foreignTimes[cpu] += end.getBusyTime(start, cpu)
	}
	return foreignTimes
}

// distributeNoise returns noiseByCPU with the sum over cpus divided in proportion to the result of measure.
func distributeNoise(noiseByCPU map[int]float64, cpus []int, measure func() map[int]time.Duration) map[int]float64 {
	var totalNoise, totalSeconds float64
	for _, cpu := range cpus {
		totalNoise += noiseByCPU[cpu]
	}
	if len(cpus) == 1 || totalNoise < minCoreNoise {
		return noiseByCPU
	}
	foreignTimes := measure()
	for _, cpu := range cpus {
		totalSeconds += max(0, foreignTimes[cpu].Seconds())
	}
	if totalSeconds == 0 {
		return noiseByCPU
	}
	noiseByCPU = maps.Clone(noiseByCPU)
	for _, cpu := range cpus {
		noiseByCPU[cpu] = min(1, totalNoise*max(0, foreignTimes[cpu].Seconds())/totalSeconds)
	}
	return noiseByCPU
}
