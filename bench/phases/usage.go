package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

// counter indexes the quantities that only grow.
type counter int

const (
	busyCPUSeconds counter = iota
	stolenCPUSeconds
	gangCPUSeconds
	modelCPUSeconds
	sentBytes
	receivedBytes
	// diskBusySeconds is the time in which the busiest disk had a request.
	diskBusySeconds
	counterCount
)

type counters [counterCount]float64

// sample is a line of a machine's record.
type sample struct {
	Time                                time.Time
	Counters                            counters
	FreeDiskBytes, AvailableMemoryBytes uint64
}

// usage is the samples of one machine, in order.
type usage []sample

// interpolate returns the counters at instant.
func (u usage) interpolate(instant time.Time) (values counters) {
	index, _ := slices.BinarySearchFunc(u, instant, func(s sample, instant time.Time) int { return s.Time.Compare(instant) })
	before, after := u[max(index-1, 0)], u[min(index, len(u)-1)]
	fraction := instant.Sub(before.Time).Seconds() / max(after.Time.Sub(before.Time), time.Nanosecond).Seconds()
	for c := range values {
		values[c] = before.Counters[c] + fraction*(after.Counters[c]-before.Counters[c])
	}
	return values
}

// computeRates returns the growth of each counter per second, from start to end.
func (u usage) computeRates(start, end time.Time) (rates counters) {
	first, last := u.interpolate(start), u.interpolate(end)
	for c := range rates {
		rates[c] = (last[c] - first[c]) / end.Sub(start).Seconds()
	}
	return rates
}

// recorder samples this machine.
type recorder struct {
	networkInterface, directory, modelName string
	// processSeconds is the CPU time of each process at the last sample, so that one that ends stays counted.
	processSeconds map[int]float64
	counters       counters
}

func (r *recorder) recordUsage(ctx context.Context, path string, period time.Duration) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for isRunning := true; isRunning && err == nil; isRunning = harness.SleepUntil(ctx, time.Now().Add(period)) {
		var s sample
		if s, err = r.takeSample(); err == nil {
			err = json.NewEncoder(file).Encode(s)
		}
	}
	return err
}

func (r *recorder) takeSample() (s sample, err error) {
	proc, procError := procfs.NewDefaultFS()
	block, blockError := blockdevice.NewDefaultFS()
	if err := errors.Join(procError, blockError); err != nil {
		return s, err
	}
	var disk unix.Statfs_t
	stat, statError := proc.Stat()
	interfaces, interfacesError := proc.NetDev()
	disks, disksError := block.ProcDiskstats()
	memory, memoryError := proc.Meminfo()
	processes, processesError := proc.AllProcs()
	if err := errors.Join(statError, interfacesError, disksError, memoryError, processesError, unix.Statfs(r.directory, &disk)); err != nil {
		return s, err
	}
	link, exists := interfaces[r.networkInterface]
	if !exists {
		return s, fmt.Errorf("--interface is %q, which does not exist", r.networkInterface)
	}
	cpu := stat.CPUTotal
	r.counters[busyCPUSeconds], r.counters[stolenCPUSeconds] = cpu.User+cpu.Nice+cpu.System+cpu.IRQ+cpu.SoftIRQ, cpu.Steal
	r.counters[sentBytes], r.counters[receivedBytes] = float64(link.TxBytes), float64(link.RxBytes)
	for _, d := range disks {
		r.counters[diskBusySeconds] = max(r.counters[diskBusySeconds], float64(d.IOsTotalTicks)/1000)
	}
	r.addProcessTimes(processes)
	return sample{time.Now(), r.counters, disk.Bavail * uint64(disk.Bsize), *memory.MemAvailableBytes}, nil
}

func (r *recorder) addProcessTimes(processes procfs.Procs) {
	countersByName := map[string]counter{"gang": gangCPUSeconds, fmt.Sprintf("%.15s", r.modelName): modelCPUSeconds}
	seconds := map[int]float64{}
	for _, process := range processes {
		stat, _ := process.Stat() // The process may have ended.
		if c, isCounted := countersByName[stat.Comm]; isCounted {
			seconds[stat.PID] = stat.CPUTime()
			r.counters[c] += stat.CPUTime() - r.processSeconds[stat.PID]
		}
	}
	r.processSeconds = seconds
}
