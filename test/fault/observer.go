package fault

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/guest"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
)

const (
	// samplePeriod is shorter than a step, so that every step is seen.
	samplePeriod = 10 * time.Millisecond
	// The processes are listed once in scanPeriod, and the store is measured once in storePeriod.
	scanPeriod  = 55 * time.Millisecond
	storePeriod = time.Second
	// maxSampleGap is the most running time that two samples prove. The process may have been stopped in a longer gap.
	maxSampleGap = 5 * samplePeriod
	// stoppedStates are the states in /proc/PID/stat of a process that is frozen or in an uninterruptible wait.
	stoppedStates = "tTD"
)

// guestProcessPattern matches the status of a process in a nested PID namespace.
var guestProcessPattern = regexp.MustCompile(`(?ms)^PPid:\t(\d+)$.*^NSpid:[^\n]*\d\t(\d+)$`)

// Observer watches one host through /proc and its disk, without asking its agent.
type Observer struct {
	History        *History
	Host           string
	SlotCount      int
	StoreDirectory string
	// MaxStoreBytes is that of Usage.
	MaxStoreBytes int64
	// HasBatchJobs exempts the VMs in the commodity zone from the slots.
	HasBatchJobs bool
	// ListProcesses returns the IDs of the host's processes.
	ListProcesses func() []int
	// IsPaused, if set, reports whether a fault has stopped the host or its agent, but not the observer.
	IsPaused func() bool
	// OnStep, if set, is called with each recorded step.
	OnStep func(Step)
	// OnFirstSample, if set, is called for each process once the step at which it begins is known. Job is 0 before it has published one.
	OnFirstSample func(Step)

	// processes has a nil value for a process that runs no program of a job.
	processes map[int]*observedVM
	usage     Usage
	// scanTime is when the latest listing of the processes began.
	scanTime time.Time
}

type observedVM struct {
	statFile *os.File
	// takesSlot is false for the first rank of a shared VM, for whose slot the main process stands. It is also
	// false for a batch job, and for a descendant of a main process, such as a task of a step.
	takesSlot bool
	// step is -1 until the process has published one.
	step int
	// blankTime is the latest time at which the process had certainly published no step.
	blankTime time.Time
	// unobservedTime goes into the process's first record, as does the age of firstSampleTime.
	unobservedTime  time.Duration
	firstSampleTime time.Time
	// runningSampleTime is the time of the previous sample, or zero if the process was stopped then.
	runningSampleTime time.Time
	runningTime       time.Duration
}

// Run records the host's steps and usage, and its own gaps, until ctx ends.
func (o *Observer) Run(ctx context.Context) {
	o.processes = map[int]*observedVM{}
	defer o.updateProcesses(nil)
	o.scanTime = time.Now()
	ticker := time.NewTicker(samplePeriod)
	defer ticker.Stop()
	var storeBytes atomic.Int64
	var storeObserver sync.WaitGroup
	defer storeObserver.Wait()
	// The host's disk may block, and the samples must not wait for it.
	storeObserver.Go(func() {
		for isRunning := true; isRunning; isRunning = sleepUnlessStopped(ctx, nil, storePeriod) {
			storeBytes.Store(MeasureAllocatedBytes(o.StoreDirectory))
		}
	})
	for sampleTime := o.History.GetTime(); ctx.Err() == nil; {
		if time.Since(o.scanTime) >= scanPeriod {
			scanTime := time.Now()
			o.updateProcesses(o.ListProcesses())
			o.scanTime = scanTime
		}
		usage := Usage{Host: o.Host, SlotCount: o.SlotCount, VMCount: o.sampleVMs(), StoreBytes: storeBytes.Load(), MaxStoreBytes: o.MaxStoreBytes}
		if usage != o.usage {
			o.usage = usage
			o.History.Append(Record{Usage: &usage})
		}
		<-ticker.C
		gap := Period{sampleTime, o.History.GetTime()}
		if sampleTime = gap.EndTime; gap.getDuration() >= minGapDuration {
			o.History.Append(Record{Time: gap.EndTime, Gap: &gap})
		}
	}
}

// sampleVMs returns the number of slots in use. Every counted VM was listed before the call and is alive
// in it, so all were alive at once.
func (o *Observer) sampleVMs() (slotCount int) {
	for pid, vm := range o.processes {
		if vm != nil && o.sampleVM(pid, vm) && vm.takesSlot {
			slotCount++
		}
	}
	return slotCount
}

func (o *Observer) updateProcesses(pids []int) {
	for pid, vm := range o.processes {
		if !slices.Contains(pids, pid) {
			if vm != nil {
				vm.statFile.Close()
			}
			delete(o.processes, pid)
		}
	}
	for _, pid := range pids {
		if _, isKnown := o.processes[pid]; !isKnown {
			o.processes[pid] = o.openVM(pid)
		}
	}
}

// readGuestPID returns zeros for a process outside any nested PID namespace, or one that has exited.
func readGuestPID(pid int) (guestPID, parentPID int) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if match := guestProcessPattern.FindStringSubmatch(string(status)); match != nil {
		parentPID, _ = strconv.Atoi(match[1])
		guestPID, _ = strconv.Atoi(match[2])
	}
	return guestPID, parentPID
}

func (o *Observer) openVM(pid int) *observedVM {
	guestPID, parentPID := readGuestPID(pid)
	parentGuestPID, _ := readGuestPID(parentPID)
	if guestPID < sandbox.MainPID || parentGuestPID == 0 {
		return nil
	}
	mainDirectory, err := os.Readlink(fmt.Sprintf("/proc/%d/root%s", parentPID, guest.MainProcessPath))
	if err != nil && hasExited(parentPID) {
		// The kernel is killing the VM, and its main process cannot be told from a member.
		return nil
	}
	statFile, err := os.Open(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return nil
	}
	mainPID := sandbox.MainPID
	_, _ = fmt.Sscanf(mainDirectory, "/proc/%d", &mainPID) // A sandbox may lack the link.
	cgroups, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", pid))
	isBatchJob := o.HasBatchJobs && bytes.Contains(cgroups, []byte("-commodity/"))
	takesSlot := parentGuestPID == 1 && guestPID != sandbox.GetMemberPID(mainPID, 0) && !isBatchJob
	return &observedVM{statFile: statFile, takesSlot: takesSlot, step: -1, blankTime: o.scanTime}
}

// hasExited is true from the moment at which an exiting process drops its root directory.
func hasExited(pid int) bool {
	_, err := os.Readlink(fmt.Sprintf("/proc/%d/root", pid))
	return err != nil
}

// sampleVM records a change of the VM's step, and reports whether the VM still exists.
func (o *Observer) sampleVM(pid int, vm *observedVM) bool {
	sampleTime := time.Now()
	name, isStopped, exists := readProcessState(vm.statFile)
	vm.addSample(sampleTime, isStopped || o.IsPaused != nil && o.IsPaused())
	wasBlank := vm.step < 0
	if name == StepperName && vm.step < 0 {
		// The process has yet to publish step 0, which the next sample may miss.
		vm.step, vm.unobservedTime, vm.firstSampleTime = 0, time.Since(vm.blankTime), sampleTime
	}
	step := Step{Host: o.Host, PID: pid, Previous: vm.step, RunningTime: vm.runningTime}
	_, err := fmt.Sscanf(name, "@%5x%2x%6x", &step.Job, &step.Rank, &step.Current)
	switch {
	case err != nil:
		vm.blankTime, vm.runningTime = sampleTime, 0
	case vm.step < 0:
		vm.step, vm.unobservedTime, vm.firstSampleTime = step.Current, time.Since(vm.blankTime), sampleTime
	case vm.step != step.Current:
		if !vm.firstSampleTime.IsZero() {
			step.UnobservedTime, step.IdleTime = vm.unobservedTime, time.Since(vm.firstSampleTime)
		}
		vm.step, vm.firstSampleTime, vm.runningTime = step.Current, time.Time{}, 0
		o.History.Append(Record{Step: &step})
		if o.OnStep != nil {
			o.OnStep(step)
		}
	}
	if wasBlank && vm.step >= 0 && o.OnFirstSample != nil {
		o.OnFirstSample(step)
	}
	return exists
}

// readProcessState reads the fields comm and state of /proc/PID/stat.
func readProcessState(statFile *os.File) (name string, isStopped, exists bool) {
	var buffer [64]byte
	length, _ := statFile.ReadAt(buffer[:], 0)
	start, end := bytes.IndexByte(buffer[:length], '('), bytes.LastIndexByte(buffer[:length], ')')
	if start < 0 || end < start || end+2 >= length {
		return "", true, false
	}
	return string(buffer[start+1 : end]), strings.IndexByte(stoppedStates, buffer[end+2]) >= 0, true
}

// addSample counts the time between two samples as running time if the process was stopped in neither.
func (vm *observedVM) addSample(sampleTime time.Time, isStopped bool) {
	if isStopped {
		vm.runningSampleTime = time.Time{}
		return
	}
	if !vm.runningSampleTime.IsZero() {
		vm.runningTime += min(sampleTime.Sub(vm.runningSampleTime), maxSampleGap)
	}
	vm.runningSampleTime = sampleTime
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
