package rank

import (
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/host/worker"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

const (
	// stdinClientTimeout is the unpaused time for which rank 0 may wait for standard input that no client supplies.
	stdinClientTimeout = time.Minute
	// maxIdleTicks is the CPU time that a waiting rank may use between two checks, as in a checkpoint.
	maxIdleTicks = 5
)

// newStdinWaitCheck returns the function to call after each interval without a client. It fails the job once
// rank 0 has done nothing but wait for the pipe pipeInode. An end of file instead could give a wrong result.
func (r *Rank) newStdinWaitCheck(pipeInode uint64) func() {
	var wait stdinWait
	return func() {
		isBlocked, cpuTicks := inspectStdinReaders(r.findProgramPID(), pipeInode)
		now, _ := r.ReadRunClock()
		if wait.addSample(now.Unpaused, isBlocked, cpuTicks) >= stdinClientTimeout {
			r.group.config.OnFailure(stepfailure.New(workerpb.Fatal, fmt.Errorf(
				"rank 0 has waited %v for standard input, but the `gang run` that supplied it is gone; redirect standard input from a file", stdinClientTimeout)))
		}
	}
}

// stdinWait measures an uninterrupted wait from periodic samples.
type stdinWait struct {
	// The times are unpaused times. lastTime is nil before the first sample.
	startTime    time.Duration
	lastTime     *time.Duration
	lastCPUTicks int64
}

// addSample returns the duration of the wait. A gap between samples means that a client was attached.
func (w *stdinWait) addSample(now time.Duration, isBlocked bool, cpuTicks int64) time.Duration {
	if !isBlocked || cpuTicks > w.lastCPUTicks+maxIdleTicks || w.lastTime == nil || now-*w.lastTime > 2*worker.StdinCheckInterval {
		w.startTime = now
	}
	w.lastTime, w.lastCPUTicks = &now, cpuTicks
	return now - w.startTime
}

// inspectStdinReaders reports whether process pid or a descendant reads or polls the pipe pipeInode without a timeout, while the main
// threads of all others wait for a pipe or a child. cpuTicks is the CPU time of all, and valid only then.
func inspectStdinReaders(pid int, pipeInode uint64) (isBlocked bool, cpuTicks int64) {
	for _, process := range proctree.ListTree(pid) {
		stat, _ := proctree.ReadStat(process) // A process that has exited also has no system call.
		cpuTicks += stat.CPUTicks
		call, isWaiting := procfs.ReadWaitingCall(process)
		if !isWaiting || call.HasTimeout() {
			return false, 0
		}
		descriptors := []int{int(call.Arguments[0])}
		switch call.Number {
		case unix.SYS_WAIT4, unix.SYS_WAITID, unix.SYS_RT_SIGSUSPEND:
			continue
		case unix.SYS_READ, unix.SYS_READV, unix.SYS_SPLICE:
		default:
			descriptors = call.ListPolledDescriptors(process)
		}
		if len(descriptors) == 0 {
			return false, 0
		}
		for _, descriptor := range descriptors {
			target, _ := os.Readlink(procfs.FormatPath(process, fmt.Sprint("fd/", descriptor)))
			if !strings.HasPrefix(target, "pipe:") && target != "anon_inode:[eventfd]" {
				return false, 0
			}
			isBlocked = isBlocked || target == fmt.Sprintf("pipe:[%d]", pipeInode)
		}
	}
	return isBlocked, cpuTicks
}
