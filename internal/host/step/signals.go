package step

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

// A signal for a job or a task reaches each of its processes once, in whichever process group or session. Those that would
// pass it on are left out: timeout(1), and a launcher whose tasks get the signal from their agents. Such a launcher gets a
// real-time signal as a notice instead, because it must leave its tasks time to terminate.

// forwardedSignals go from a launcher to its tasks.
var forwardedSignals = []syscall.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGALRM, syscall.SIGXCPU}

// noticeArgument is the first of each server whose job's launchers know notices.
const noticeArgument = "--notices"

// firstNotice stands for the first of forwardedSignals, and the following signals for the others. Go ignores them by default.
const firstNotice syscall.Signal = 56

// taskTerminationNotice stands for a SIGTERM that only running tasks get. A launcher that waits for slots ignores it.
const taskTerminationNotice = firstNotice - 1

func getNotice(signal syscall.Signal) syscall.Signal {
	return firstNotice + syscall.Signal(slices.Index(forwardedSignals, signal))
}

// decodeNotice returns the signal that received stands for.
func decodeNotice(received syscall.Signal) (signal syscall.Signal, isNotice bool) {
	if received == taskTerminationNotice {
		return syscall.SIGTERM, true
	}
	if index := int(received - firstNotice); index >= 0 && index < len(forwardedSignals) {
		return forwardedSignals[index], true
	}
	return received, false
}

func isTermination(signal syscall.Signal) bool {
	return signal == syscall.SIGTERM || signal == syscall.SIGINT
}

// SlotProcesses is what an agent sees below a slot's server. Its IDs are those of the host.
type SlotProcesses struct {
	// Script is empty in all slots but the first.
	Script []int
	// Tasks lead sessions.
	Tasks []int
}

// ListSlotProcesses inspects the server whose host PID is serverPID.
func ListSlotProcesses(serverPID int) (processes SlotProcesses) {
	for _, child := range proctree.ListTree(serverPID)[1:] {
		if stat, _ := proctree.ReadStat(child); stat.ParentPID != serverPID {
			continue
		}
		if isInSession(child, child) {
			processes.Tasks = append(processes.Tasks, child)
		} else {
			processes.Script = append(processes.Script, child)
		}
	}
	return processes
}

// ListStepProcesses is ListTaskProcesses for all tasks of the server serverPID.
func ListStepProcesses(serverPID int, candidates []int) (pids []int) {
	for _, taskPID := range ListSlotProcesses(serverPID).Tasks {
		pids = append(pids, ListTaskProcesses(taskPID, candidates)...)
	}
	return pids
}

// ListTaskProcesses returns those of candidates that are in the session of the task taskPID, and their descendants.
func ListTaskProcesses(taskPID int, candidates []int) (pids []int) {
	for _, pid := range candidates {
		if isInSession(pid, taskPID) && !slices.Contains(pids, pid) {
			pids = append(pids, proctree.ListTree(pid)...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(pids)))
}

// AnnounceTermination precedes a SIGTERM for only the tasks. The server and the script's launchers then leave them time to terminate.
func AnnounceTermination(serverPID int) {
	_ = unix.Kill(serverPID, syscall.SIGTERM) // It may have exited, as may each launcher.
	for _, script := range ListSlotProcesses(serverPID).Script {
		for _, pid := range proctree.ListTree(script) {
			if isLauncher(pid) {
				_ = unix.Kill(pid, taskTerminationNotice)
			}
		}
	}
}

// SignalProcesses is for an agent. pids has all processes of each process group whose leader it has.
func SignalProcesses(pids []int, signal syscall.Signal) {
	_, isNotice := decodeNotice(signal)
	var others []int
	for _, pid := range pids {
		switch {
		case !isNotice && !slices.Contains(forwardedSignals, signal) || !isLauncher(pid):
			others = append(others, pid)
		case !isNotice:
			_ = unix.Kill(pid, getNotice(signal)) // It may have exited.
		}
	}
	signalEach(pids, others, signal)
}

// NeedsForwarding reports whether the server's tasks must get signal from their launchers. It holds in a job that a release without
// notices has started: its launchers ignore those, and would leave their tasks no time to terminate.
func NeedsForwarding(serverPID int, signal syscall.Signal) bool {
	commandLine, _ := procfs.ReadFile(serverPID, "cmdline") // The process may have exited.
	arguments := strings.Split(commandLine, "\x00")
	return slices.Contains(forwardedSignals, signal) && len(arguments) > 1 && arguments[0] == serverName && arguments[1] != noticeArgument
}

// SignalLaunchersAndScript is SignalProcesses if NeedsForwarding holds. It leaves out taskPIDs.
func SignalLaunchersAndScript(pids, taskPIDs []int, signal syscall.Signal) {
	signalEach(pids, slices.DeleteFunc(slices.Clone(pids), func(pid int) bool { return slices.Contains(taskPIDs, pid) }), signal)
}

// signalEach sends signal to receivers, which are among pids, in their order. Where it can, it signals a whole process
// group, which also reaches a child that is being forked.
func signalEach(pids, receivers []int, signal syscall.Signal) {
	if slices.Contains(forwardedSignals, signal) {
		receivers = slices.DeleteFunc(slices.Clone(receivers), isTimeoutCommand)
	}
	groups, isPartial := map[int]int{}, map[int]bool{}
	for _, pid := range pids {
		groups[pid], _ = unix.Getpgid(pid)
		isPartial[groups[pid]] = isPartial[groups[pid]] || !slices.Contains(receivers, pid)
	}
	for _, pid := range receivers {
		// Each may have exited.
		if group := groups[pid]; isPartial[group] || group <= 1 || groups[group] != group {
			_ = unix.Kill(pid, signal)
		} else if pid == group {
			_ = unix.Kill(-group, signal)
		}
	}
}

func isLauncher(pid int) bool {
	arguments, _ := procfs.ReadFile(pid, "cmdline") // The process may have exited.
	name, _, _ := strings.Cut(arguments, "\x00")
	return name == launcherName || filepath.Base(name) == "srun"
}

// isTimeoutCommand reports whether pid is a timeout(1) that has started its command, to which it would send each signal twice.
func isTimeoutCommand(pid int) bool {
	path, _ := os.Readlink(procfs.FormatPath(pid, "exe"))
	return filepath.Base(path) == "timeout" && len(proctree.ListTree(pid)) > 1
}
