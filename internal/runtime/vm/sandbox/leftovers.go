package sandbox

import (
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

const (
	// failurePath is where the guest library explains why it has killed the guest.
	failurePath      = "/dev/shm/.gang-failure"
	maxFailureLength = 1024
	maxSampleCount   = 3
)

// Leftovers is what the end of a sandbox discards.
type Leftovers struct {
	// Processes were killed, and Files were in temporary directories, after the main process succeeded.
	Processes, Files Sample
	// SavedFiles were in the home directory, and have been copied below SavedDirectory in the working directory.
	SavedFiles     Sample
	SavedDirectory string
	// LostMount is the last result of Sandbox.FindLostMount.
	LostMount string
	// Failure, unless it is empty, is a predicate that says why the guest failed, whatever its status.
	Failure string
}

// Sample counts items, and names the first few.
type Sample struct {
	Count int
	Names []string
}

func (s *Sample) add(name string) {
	if s.Count++; s.Count <= maxSampleCount {
		s.Names = append(s.Names, strconv.Quote(name))
	}
}

func (s Sample) String() string {
	if s.Count > len(s.Names) {
		return fmt.Sprintf("%s and %d more", strings.Join(s.Names, ", "), s.Count-len(s.Names))
	}
	return strings.Join(s.Names, ", ")
}

func readFailure() string {
	file, err := os.OpenFile(failurePath, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return ""
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return ""
	}
	text, _ := io.ReadAll(io.LimitReader(file, maxFailureLength))
	return strings.ToValidUTF8(string(text), "")
}

// listBackgroundPIDs returns all processes but the init and the main one.
func listBackgroundPIDs(mainPID int) (pids []int) {
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil && pid >= MainPID && pid != mainPID {
			pids = append(pids, pid)
		}
	}
	return pids
}

func listBackgroundProcesses(mainPID int) (processes Sample) {
	for _, pid := range listBackgroundPIDs(mainPID) {
		if name, err := procfs.ReadFile(pid, "comm"); err == nil {
			processes.add(strings.TrimSpace(name))
		}
	}
	return processes
}
