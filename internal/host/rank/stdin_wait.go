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
)

const (
	// stdinClientTimeout is how long rank 0 may wait for standard input that no client supplies.
	stdinClientTimeout = time.Minute
	// maxIdleTicks is the CPU time that a waiting rank may use between two checks, as in a checkpoint.
	maxIdleTicks = 5
)

// newStdinWaitCheck returns the function to call after each interval without a client. It fails the job once
// rank 0 has done nothing but wait for the pipe pipeInode. An end of file instead could give a wrong result.
func (r *Rank) newStdinWaitCheck(pipeInode uint64) func() {
	var wait stdinWait
	return func() {
		isBlocked, cpuTicks := inspectStdinReaders(int(r.ListPIDs()[0]), pipeInode)
		if wait.addSample(time.Now(), isBlocked, cpuTicks) >= stdinClientTimeout {
			r.group.config.OnFailure(stepfailure.New(workerpb.Fatal, fmt.Errorf(
				"rank 0 has waited %v for standard input, but the `gang run` that supplied it is gone; redirect standard input from a file", stdinClientTimeout)))
		}
	}
}

// stdinWait measures an uninterrupted wait from periodic samples.
type stdinWait struct {
	startTime, lastTime time.Time
	lastCPUTicks        int64
}

// addSample returns the duration of the wait. A gap between samples means that a client was attached.
func (w *stdinWait) addSample(now time.Time, isBlocked bool, cpuTicks int64) time.Duration {
	if !isBlocked || cpuTicks > w.lastCPUTicks+maxIdleTicks || now.Sub(w.lastTime) > 2*worker.StdinCheckInterval {
		w.startTime = now
	}
	w.lastTime, w.lastCPUTicks = now, cpuTicks
	return now.Sub(w.startTime)
}

// inspectStdinReaders reports whether process pid or a descendant reads the pipe pipeInode, while the main
// threads of all others wait for a pipe or a child. cpuTicks is the CPU time of all, and valid only then.
func inspectStdinReaders(pid int, pipeInode uint64) (isBlocked bool, cpuTicks int64) {
	for _, process := range proctree.ListTree(pid) {
		stat, _ := proctree.ReadStat(process) // A process that has exited also has no system call.
		cpuTicks += stat.CPUTicks
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", process))
		var number int
		var descriptor uint64
		if _, err := fmt.Sscanf(string(text), "%d %v", &number, &descriptor); err != nil {
			return false, 0
		}
		switch number {
		case unix.SYS_WAIT4, unix.SYS_WAITID, unix.SYS_RT_SIGSUSPEND:
		case unix.SYS_READ, unix.SYS_READV, unix.SYS_SPLICE:
			target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", process, descriptor))
			if !strings.HasPrefix(target, "pipe:") {
				return false, 0
			}
			isBlocked = isBlocked || target == fmt.Sprintf("pipe:[%d]", pipeInode)
		default:
			return false, 0
		}
	}
	return isBlocked, cpuTicks
}
