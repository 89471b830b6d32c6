package step

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/host/guestenv/guestprogram"
)

// inheritedResources are those whose soft limits a task gets from its launcher.
var inheritedResources = []int{
	unix.RLIMIT_STACK, unix.RLIMIT_CORE, unix.RLIMIT_NOFILE, unix.RLIMIT_FSIZE, unix.RLIMIT_MEMLOCK,
	unix.RLIMIT_CPU, unix.RLIMIT_NPROC, unix.RLIMIT_AS, unix.RLIMIT_DATA,
}

// processAttributes is what a child inherits besides its descriptors, directory and environment.
type processAttributes struct {
	Umask int
	// SoftLimits is indexed by resource.
	SoftLimits map[int]uint64
}

// attributeLock is held while the process has the attributes of a task.
var attributeLock sync.Mutex

// readInheritedAttributes returns the attributes with which this process started.
func readInheritedAttributes() processAttributes {
	// The Go runtime has raised the limit on descriptors, and reveals the earlier one only by restoring it in Exec.
	var raised unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &raised)
	_ = syscall.Exec("/", nil, nil)
	attributes := processAttributes{Umask: unix.Umask(0o077), SoftLimits: map[int]uint64{}}
	unix.Umask(attributes.Umask)
	for _, resource := range inheritedResources {
		var limit unix.Rlimit
		if unix.Getrlimit(resource, &limit) == nil {
			attributes.SoftLimits[resource] = limit.Cur
		}
	}
	_ = unix.Setrlimit(unix.RLIMIT_NOFILE, &raised)
	return attributes
}

// runWith calls start while this process has the attributes, because syscall.ForkExec cannot set them in the child.
func (a processAttributes) runWith(start func()) {
	attributeLock.Lock()
	defer attributeLock.Unlock()
	defer unix.Umask(unix.Umask(a.Umask))
	for resource, softLimit := range a.SoftLimits {
		var own unix.Rlimit
		if unix.Getrlimit(resource, &own) == nil && unix.Setrlimit(resource, &unix.Rlimit{Cur: min(softLimit, own.Max), Max: own.Max}) == nil {
			defer func() { _ = unix.Setrlimit(resource, &own) }() // The hard limit is unchanged.
		}
	}
	start()
}

// findProgram looks for name in searchPath, and then in directory.
func findProgram(name, searchPath, directory string) (string, error) {
	if _, err := os.Stat(directory); err != nil {
		return "", fmt.Errorf("working directory: %w", err)
	}
	if strings.Contains(name, "/") {
		return name, nil
	}
	for _, entry := range append(filepath.SplitList(searchPath), ".") {
		if !filepath.IsAbs(entry) {
			entry = directory + "/" + entry
		}
		if info, err := os.Stat(entry + "/" + name); err == nil && info.Mode().IsRegular() && info.Mode()&0o111 != 0 {
			return entry + "/" + name, nil
		}
	}
	return "", fmt.Errorf("it is not in PATH or in %s: %w", directory, fs.ErrNotExist)
}

// startProgram avoids os.StartProcess, whose pidfd a checkpoint refuses. Like execvp, it gives a file of unknown format to the shell.
func startProgram(path string, arguments []string, attributes *syscall.ProcAttr) (pid int, err error) {
	if pid, err = syscall.ForkExec(path, arguments, attributes); errors.Is(err, unix.ENOEXEC) {
		return syscall.ForkExec("/bin/sh", slices.Concat([]string{"/bin/sh", path}, arguments[1:]), attributes)
	}
	return pid, err
}

func getStartExitCode(err error) int { return int(guestprogram.GetLaunchExitCode(err)) }

func waitForProcess(pid int) (status syscall.WaitStatus) {
	for {
		if _, err := syscall.Wait4(pid, &status, 0, nil); !errors.Is(err, unix.EINTR) {
			return status
		}
	}
}

func listProcesses(isSelected func(pid int) bool) (pids []int) {
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		pids = append(pids, slices.DeleteFunc(proctree.ParseIDs(entry.Name()), func(pid int) bool { return !isSelected(pid) })...)
	}
	return pids
}

func isInSession(pid, sessionID int) bool {
	id, err := unix.Getsid(pid)
	return err == nil && id == sessionID
}

func listAllProcesses() []int { return listProcesses(func(int) bool { return true }) }

func listSessionProcesses(sessionID int) []int {
	return listProcesses(func(pid int) bool { return isInSession(pid, sessionID) })
}

// killProcesses repeats until no new process is selected, because one may fork during a listing.
func killProcesses(isSelected func(pid int) bool) {
	for isKilled := map[int]bool{}; ; {
		pids := listProcesses(func(pid int) bool { return !isKilled[pid] && isSelected(pid) })
		if len(pids) == 0 {
			return
		}
		for _, pid := range pids {
			isKilled[pid] = true
			_ = unix.Kill(pid, unix.SIGKILL) // It may have exited.
		}
	}
}
