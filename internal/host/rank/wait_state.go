package rank

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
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
}

// showsWork reports whether the rank has moved data or computed since previous.
func (i inspection) showsWork(previous inspection, phase guest.Phase) bool {
	elapsedSeconds := i.time.Sub(previous.time).Seconds()
	idleTicks := int64(maxIdleShare * elapsedSeconds * ticksPerSecond)
	usesFiles := float64(i.fileBytes-previous.fileBytes) > maxIdleBytesPerSecond*elapsedSeconds || (i.directoryWait-previous.directoryWait).Seconds() > maxIdleShare*elapsedSeconds
	userTicks, systemTicks := i.userTicks-previous.userTicks, i.systemTicks-previous.systemTicks
	isPolling := i.blockMark != previous.blockMark || float64(systemTicks) >= minPollingSystemShare*float64(userTicks)
	return usesFiles || i.streamMark != previous.streamMark || i.hasBytesInFlight || i.otherTicks-previous.otherTicks > idleTicks ||
		phase == guest.PhaseInsideMPI && userTicks > 0 && !isPolling
}

// waitTracker computes a rank's RankSample.wait_state. See journal/stalled-jobs.md.
type waitTracker struct {
	// restoredPhase is the guest.Phase in the image from which the rank was restored.
	restoredPhase atomic.Int32

	mu       sync.Mutex
	callMark uint64
	// inspectionTime is that of the latest inspection or change of callMark.
	inspectionTime time.Time
	// latest is nil until the first inspection with this callMark.
	latest    *inspection
	isWorking bool
}

func (w *waitTracker) getPhase(call guest.CallState) guest.Phase {
	return cmp.Or(call.Phase, guest.Phase(w.restoredPhase.Load()))
}

// update calls inspect only for a rank that has stayed in one phase. With hasSteps, the page may be left from an earlier step.
func (w *waitTracker) update(now time.Time, call guest.CallState, hasSteps bool, inspect func() inspection) stragglerpb.WaitState {
	w.mu.Lock()
	defer w.mu.Unlock()
	phase := w.getPhase(call)
	if call.CallMark != w.callMark || w.inspectionTime.IsZero() {
		w.callMark, w.inspectionTime, w.latest, w.isWorking = call.CallMark, now, nil, false
		return waitActive
	}
	if !hasSteps && phase != guest.PhaseInsideMPI && phase != guest.PhaseFinalized {
		return waitActive
	}
	if now.Sub(w.inspectionTime) >= inspectionInterval {
		current := inspect()
		current.time, current.blockMark = now, call.BlockMark
		w.isWorking = w.latest != nil && current.showsWork(*w.latest, phase)
		w.inspectionTime, w.latest = now, &current
	}
	hasEnded := w.latest != nil && !w.latest.hasMPIProcess
	switch {
	case w.isWorking:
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
		return result
	})
}

func (m *member) inspectProcesses(mainPID int) (result inspection) {
	pids := proctree.ListTree(mainPID)
	for _, pid := range m.slot.ListProcesses() {
		if !slices.Contains(pids, pid) {
			pids = append(pids, pid)
		}
	}
	for _, pid := range pids {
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
		return mapping.IsShared && m.timing.IsFile(mapping.Device, mapping.Inode)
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
