package zone

import (
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// cpuTimes is part of one CPU's line in /proc/stat.
type cpuTimes struct{ idle, steal time.Duration }

// hostReading is the cumulative CPU counters of a host at one instant.
type hostReading struct {
	time time.Time
	cpus map[int]cpuTimes
	// The CPU times of the agent and the commodity zone.
	agent, commodity time.Duration
	// diskRequests is the result of readDiskRequestTime.
	diskRequests time.Duration
}

// hostCounters is the files from which the host's counters are read.
type hostCounters struct {
	stat, commodity counterFile
	// disks is indexed by the directories in /sys/block of the physical disks.
	disks map[string]*counterFile
}

func (c *hostCounters) open() {
	c.disks = map[string]*counterFile{}
	for _, path := range listDiskPaths() {
		c.disks[path] = &counterFile{}
	}
}

func (c *hostCounters) close() {
	c.stat.close()
	c.commodity.close()
	for _, file := range c.disks {
		file.close()
	}
}

func (z *Zones) readHost() hostReading {
	var agent unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &agent) // The clock always exists.
	return hostReading{
		cpus: parseCPUTimes(z.counters.stat.read("/proc/stat")), time: time.Now(),
		agent: time.Duration(agent.Nano()), commodity: z.getCommodityCPUTime(), diskRequests: z.counters.readDiskRequestTime(),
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
func (c *hostCounters) readDiskRequestTime() (total time.Duration) {
	const timeInQueueField = 10
	for path, file := range c.disks {
		if numbers := parseNumbers(file.read(path + "/stat")); len(numbers) > timeInQueueField {
			total += time.Duration(numbers[timeInQueueField]) * time.Millisecond
		}
	}
	return total
}
