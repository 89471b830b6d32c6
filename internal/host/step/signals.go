package step

import (
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
)

// SlotProcesses is what an agent sees below a slot's server. Its IDs are those of the host.
type SlotProcesses struct {
	// Script is empty in all slots but the first.
	Script []int
	// Tasks lead process groups.
	Tasks []int
	// DetachedLaunchers are those of the script that are outside its process group, as below `timeout`.
	DetachedLaunchers []int
}

// ListSlotProcesses inspects the server whose host PID is serverPID.
func ListSlotProcesses(serverPID int) (processes SlotProcesses) {
	for _, child := range proctree.ListTree(serverPID)[1:] {
		if stat, _ := proctree.ReadStat(child); stat.ParentPID != serverPID {
			continue
		}
		if session, _ := unix.Getsid(child); session == child {
			processes.Tasks = append(processes.Tasks, child)
			continue
		}
		processes.Script = append(processes.Script, child)
		for _, pid := range proctree.ListTree(child) {
			if group, _ := unix.Getpgid(pid); group != serverPID && isLauncher(pid) {
				processes.DetachedLaunchers = append(processes.DetachedLaunchers, pid)
			}
		}
	}
	return processes
}

func isLauncher(pid int) bool {
	arguments, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/cmdline") // The process may have exited.
	name, _, _ := strings.Cut(string(arguments), "\x00")
	return name == launcherName || name == "srun" || strings.HasSuffix(name, "/srun")
}

// IsForwarded reports whether a launcher passes signal on to its tasks.
func IsForwarded(signal os.Signal) bool { return slices.Contains(forwardedSignals, signal) }
