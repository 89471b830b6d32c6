package rank

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/guest"
	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

const (
	// inspectionInterval separates the readings of /proc and of the sockets of a rank that stays in one MPI call.
	inspectionInterval = 2 * time.Second
	// maxIdleShare is the share of time in which an idle rank may wait for the job directory, or run threads besides the one that polls in MPI.
	maxIdleShare          = 0.05
	maxIdleBytesPerSecond = 32 << 10
	// A thread that polls spends at least minPollingSystemShare of its CPU time in the kernel.
	minPollingSystemShare = 0.05
	ticksPerSecond        = 100
	// A rank is in a loop of tests until it has shown no cycle for maxCycleGap. It may sleep between two tests.
	maxCycleGap = 3 * time.Second
	// Such a loop may compute outside MPI for maxLoopShare of the time. Beyond that, its state may be in the heap.
	maxLoopShare = 0.5

	waitActive   = stragglerpb.WaitState_WAIT_STATE_ACTIVE
	waitWaiting  = stragglerpb.WaitState_WAIT_STATE_WAITING
	waitFinished = stragglerpb.WaitState_WAIT_STATE_FINISHED
)

// inspection holds the counters by which a rank that waits differs from one that works within an MPI call.
type inspection struct {
	time          time.Time
	hasMPIProcess bool
	blockMark     uint64
	// userTicks and systemTicks are those of the MPI process's main thread, and otherTicks the CPU time of all other threads.
	userTicks, systemTicks, otherTicks int64
	// streamMark changes when the rank's streams move data.
	streamMark uint64
	// A checkpoint adds a little to fileBytes and directoryWait.
	fileBytes        int64
	directoryWait    time.Duration
	hasBytesInFlight bool
	// computeTime is the time in which the rank was runnable outside MPI calls.
	computeTime time.Duration
}

// showsWork reports whether the rank has moved data or computed since previous.
func (i inspection) showsWork(previous inspection, phase guest.Phase, isInTestLoop bool) bool {
	elapsedSeconds := i.time.Sub(previous.time).Seconds()
	idleTicks := int64(maxIdleShare * elapsedSeconds * ticksPerSecond)
	usesFiles := float64(i.fileBytes-previous.fileBytes) > maxIdleBytesPerSecond*elapsedSeconds || (i.directoryWait-previous.directoryWait).Seconds() > maxIdleShare*elapsedSeconds
	userTicks, systemTicks := i.userTicks-previous.userTicks, i.systemTicks-previous.systemTicks
	isPolling := i.blockMark != previous.blockMark || float64(systemTicks) >= minPollingSystemShare*float64(userTicks)
	isComputing := phase == guest.PhaseInsideMPI && userTicks > 0 && !isPolling
	if isInTestLoop {
		isComputing = (i.computeTime - previous.computeTime).Seconds() > maxLoopShare*elapsedSeconds
	}
	return usesFiles || i.streamMark != previous.streamMark || i.hasBytesInFlight || i.otherTicks-previous.otherTicks > idleTicks || isComputing
}

// waitTracker computes a rank's RankSample.wait_state. See journal/stalled-jobs.md.
type waitTracker struct {
	// restoredPhase is the guest.Phase in the image from which the rank was restored.
	restoredPhase atomic.Int32

	mu sync.Mutex
	// previous is the state at the last update, and cycleTime when its TestCycleCount last changed since its CallCount did.
	previous  guest.CallState
	cycleTime time.Time
	// inspectionTime is that of the latest inspection or sign of progress.
	inspectionTime time.Time
	// latest is nil until the first inspection since that sign.
	latest *inspection
	// isCompared is set once isWorking is the result of two inspections.
	isWorking, isCompared bool
}

func (w *waitTracker) getPhase(call guest.CallState) guest.Phase {
	return cmp.Or(call.Phase, guest.Phase(w.restoredPhase.Load()))
}

// update calls inspect only for a rank that has stayed in one phase. With hasSteps, the page may be left from an earlier step.
func (w *waitTracker) update(now time.Time, call guest.CallState, hasSteps bool, inspect func() inspection) stragglerpb.WaitState {
	w.mu.Lock()
	defer w.mu.Unlock()
	phase := w.getPhase(call)
	previous := w.previous
	if w.previous = call; call.CallCount != previous.CallCount {
		w.cycleTime = time.Time{}
	} else if call.TestCycleCount != previous.TestCycleCount {
		w.cycleTime = now
	}
	isInTestLoop := now.Sub(w.cycleTime) <= maxCycleGap && phase != guest.PhaseFinalized
	if isInTestLoop {
		phase = guest.PhaseInsideMPI
	}
	if call.CallMark != previous.CallMark && !isInTestLoop || w.inspectionTime.IsZero() {
		w.inspectionTime, w.latest, w.isWorking, w.isCompared = now, nil, false, false
		return waitActive
	}
	if !hasSteps && phase != guest.PhaseInsideMPI && phase != guest.PhaseFinalized {
		return waitActive
	}
	if now.Sub(w.inspectionTime) >= inspectionInterval {
		current := inspect()
		current.time, current.blockMark = now, call.BlockMark
		w.isCompared = w.latest != nil
		w.isWorking = w.isCompared && current.showsWork(*w.latest, phase, isInTestLoop)
		w.inspectionTime, w.latest = now, &current
	}
	hasEnded := w.latest != nil && !w.latest.hasMPIProcess
	switch {
	case w.isWorking, isInTestLoop && !w.isCompared:
		return waitActive
	case hasSteps && hasEnded || !hasSteps && phase == guest.PhaseFinalized:
		return waitFinished
	case phase == guest.PhaseInsideMPI && !hasEnded:
		return waitWaiting
	}
	return waitActive
}

// addWaitState completes the sample of m, whose main process is pid.
func (r *Rank) addWaitState(m *member, pid int, sample *stragglerpb.RankSample) {
	sample.MemoryBytes = m.memoryBytes.Load()
	sample.WaitState = m.waits.update(time.Now(), m.timing.ReadCallState(), r.getSpec().RunsOnce, func() inspection {
		result := m.inspectProcesses(pid)
		result.streamMark, result.hasBytesInFlight = r.endpoint.ReadTransferState()
		result.fileBytes, result.directoryWait = sample.FileBytes, time.Duration(sample.DirectoryWaitNanoseconds)
		result.computeTime = time.Duration(sample.CpuNanoseconds + sample.RunDelayNanoseconds - sample.MpiNanoseconds)
		return result
	})
}

func (m *member) listProcesses(mainPID int) []int {
	pids := proctree.ListTree(mainPID)
	for _, pid := range m.slot.ListProcesses() {
		if !slices.Contains(pids, pid) {
			pids = append(pids, pid)
		}
	}
	return pids
}

func (m *member) inspectProcesses(mainPID int) (result inspection) {
	for _, pid := range m.listProcesses(mainPID) {
		stat, _ := proctree.ReadStat(pid) // A process that has exited counts in its parent.
		result.otherTicks += stat.CPUTicks
		if !result.hasMPIProcess && m.mapsTimingPage(pid) {
			result.hasMPIProcess = true
			result.userTicks, result.systemTicks = readMainThreadTicks(pid)
			result.otherTicks -= result.userTicks + result.systemTicks
		}
	}
	return result
}

func (m *member) mapsTimingPage(pid int) bool {
	mappings, _ := procfs.ReadMappings(pid)
	return slices.ContainsFunc(mappings, func(mapping procfs.Mapping) bool {
		// Any process that reads its CPU time maps the page read-only.
		return mapping.IsShared && mapping.Protection&syscall.PROT_WRITE != 0 && m.timing.IsFile(mapping.Device, mapping.Inode)
	})
}

func readMainThreadTicks(pid int) (userTicks, systemTicks int64) {
	const userField, systemField = 11, 12 // Counted from 0, after the name.
	text, _ := procfs.ReadFile(pid, fmt.Sprintf("task/%d/stat", pid))
	if fields := strings.Fields(text[strings.LastIndexByte(text, ')')+1:]); len(fields) > systemField {
		userTicks, _ = strconv.ParseInt(fields[userField], 10, 64)
		systemTicks, _ = strconv.ParseInt(fields[systemField], 10, 64)
	}
	return userTicks, systemTicks
}
