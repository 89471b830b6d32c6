package step

import (
	"errors"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/guest"
	"github.com/gang-cluster/gang/internal/base/proctree"
)

// A script may go on for any time after a task has failed, so each checkpoint counts the failures before it. A server
// records one before it reaps the task, and until then the agent finds the zombie.

// reapTask returns the task's status once it has exited.
func (s *server) reapTask(pid int) syscall.WaitStatus {
	var info unix.Siginfo
	for errors.Is(unix.Waitid(unix.P_PID, pid, &info, unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
	}
	hasFailed := isFailedZombie(pid)
	if hasFailed {
		s.recordTaskFailure()
	}
	status := waitForProcess(pid)
	if status != 0 && !hasFailed { // Linux hides the status of a zombie that was not dumpable.
		s.recordTaskFailure()
	}
	return status
}

func (s *server) recordTaskFailure() {
	s.failureMu.Lock()
	defer s.failureMu.Unlock()
	guest.RecordTaskFailure(s.timingPath)
}

// isKillStatus also holds for a shell that passes on the status of a killed child.
func isKillStatus(status syscall.WaitStatus) bool {
	return status.Signal() == syscall.SIGKILL || status.ExitStatus() == signalExitCodeBase+int(syscall.SIGKILL)
}

// recordKills lets the agent tell whether a kill at the memory limit has hit the script or a task.
func (s *server) recordKills() {
	s.failureMu.Lock()
	defer s.failureMu.Unlock()
	if !s.hasKilledTask.Load() {
		guest.RecordNoKilledTask(s.timingPath)
	}
}

// HasUnreapedFailure reports whether a task of the server whose host PID is serverPID has failed and is a zombie.
func HasUnreapedFailure(serverPID int) bool {
	return slices.ContainsFunc(ListSlotProcesses(serverPID).Tasks, isFailedZombie)
}

func isFailedZombie(pid int) bool {
	stat, _ := proctree.ReadStat(pid)
	return stat.State == 'Z' && stat.WaitStatus != 0
}
