package fault

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/internal/vm/sandbox"
)

const (
	// samplePeriod is shorter than a step, so that every step is seen.
	samplePeriod = 10 * time.Millisecond
	// The processes are listed at every scanStride-th sample, and the store at every storeStride-th.
	scanStride  = 6
	storeStride = 100
)

// mainProcessPattern matches the status of a process that is the main process of a VM.
var mainProcessPattern = regexp.MustCompile(fmt.Sprintf(`(?m)^NSpid:.*\d\t%d$`, sandbox.MainPID))

// Observer watches one host through /proc and its disk, without asking its agent.
type Observer struct {
	History        *History
	Host           string
	SlotCount      int
	StoreDirectory string
	// ListProcesses returns the IDs of the host's processes.
	ListProcesses func() []int
	// OnStep, if set, is called with each recorded step.
	OnStep func(Step)

	// processes has a nil value for a process that is not the main process of a VM.
	processes map[int]*observedVM
	usage     Usage
	// scanTime is when the latest listing of the processes began.
	scanTime time.Time
}

type observedVM struct {
	nameFile *os.File
	// step is -1 until the process has published one.
	step int
	// blankTime is the latest time at which the process had certainly published no step.
	blankTime time.Time
	// unobservedTime goes into the process's first record, as does the age of firstSampleTime.
	unobservedTime  time.Duration
	firstSampleTime time.Time
}

// Run records the host's steps and usage until ctx ends.
func (o *Observer) Run(ctx context.Context) {
	o.processes = map[int]*observedVM{}
	defer o.updateProcesses(nil)
	o.scanTime = time.Now()
	ticker := time.NewTicker(samplePeriod)
	defer ticker.Stop()
	for sampleCount := 0; ctx.Err() == nil; sampleCount++ {
		if sampleCount%scanStride == 0 {
			scanTime := time.Now()
			o.updateProcesses(o.ListProcesses())
			o.scanTime = scanTime
		}
		usage := Usage{Host: o.Host, SlotCount: o.SlotCount, StoreBytes: o.usage.StoreBytes}
		// Every counted VM was listed before this loop and is alive in it, so all were alive at once.
		for pid, vm := range o.processes {
			if vm != nil && o.sampleVM(pid, vm) {
				usage.VMCount++
			}
		}
		if sampleCount%storeStride == 0 {
			usage.StoreBytes = MeasureAllocatedBytes(o.StoreDirectory)
		}
		if usage != o.usage {
			o.usage = usage
			o.History.Append(Record{Usage: &usage})
		}
		<-ticker.C
	}
}

func (o *Observer) updateProcesses(pids []int) {
	for pid, vm := range o.processes {
		if !slices.Contains(pids, pid) {
			if vm != nil {
				vm.nameFile.Close()
			}
			delete(o.processes, pid)
		}
	}
	for _, pid := range pids {
		if _, isKnown := o.processes[pid]; !isKnown {
			o.processes[pid] = openVM(pid, o.scanTime)
		}
	}
}

func openVM(pid int, previousScanTime time.Time) *observedVM {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil || !mainProcessPattern.Match(status) {
		return nil
	}
	nameFile, err := os.Open(fmt.Sprintf("/proc/%d/comm", pid))
	if err != nil {
		return nil
	}
	return &observedVM{nameFile: nameFile, step: -1, blankTime: previousScanTime}
}

// sampleVM records a change of the VM's step, and reports whether the VM still exists.
func (o *Observer) sampleVM(pid int, vm *observedVM) bool {
	var name [16]byte
	sampleTime := time.Now()
	length, _ := vm.nameFile.ReadAt(name[:], 0)
	step := Step{Host: o.Host, PID: pid, Previous: vm.step}
	_, err := fmt.Sscanf(string(name[:length]), "@%5x%2x%6x", &step.Job, &step.Rank, &step.Current)
	switch {
	case err != nil:
		vm.blankTime = sampleTime
	case vm.step < 0:
		vm.step, vm.unobservedTime, vm.firstSampleTime = step.Current, time.Since(vm.blankTime), sampleTime
	case vm.step != step.Current:
		if !vm.firstSampleTime.IsZero() {
			step.UnobservedTime, step.IdleTime = vm.unobservedTime, time.Since(vm.firstSampleTime)
		}
		vm.step, vm.firstSampleTime = step.Current, time.Time{}
		o.History.Append(Record{Step: &step})
		if o.OnStep != nil {
			o.OnStep(step)
		}
	}
	return length > 0
}

// MeasureAllocatedBytes returns the disk space of the files in directory, which may be changing.
func MeasureAllocatedBytes(directory string) (byteCount int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			byteCount += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return byteCount
}
