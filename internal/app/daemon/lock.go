package daemon

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/nodepaths"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fusedev"
)

// A node publishes its state as POSIX record locks on single bytes of one file. Children do not
// inherit such locks, they vanish with their holder, and the kernel names the holder.
const (
	lockFileName  = nodepaths.LockFileName
	runningOffset = 0
	readyOffset   = 1
)

const (
	// pidFileName names the last process that held the lock, which it can release before its sockets.
	pidFileName = "node.pid"
	// exitTimeout bounds the wait for a killed node. A zombie that nobody reaps does not count.
	exitTimeout      = 10 * time.Second
	exitPollInterval = 10 * time.Millisecond
)

// LockDirectory creates directory and makes this process its only user, until the file is closed
// or the process dies.
func LockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	releaseErr := ReleaseKilledNode(directory)
	file, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("lock data directory: %w", err)
	}
	if err := lockByte(file, runningOffset); err != nil {
		file.Close()
		if pid, isLocked, _ := FindLockHolder(directory); isLocked {
			return nil, errors.Join(fmt.Errorf("data directory %s is in use by process %d", directory, pid), releaseErr)
		}
		return nil, fmt.Errorf("lock data directory %s: %w", directory, err)
	}
	// A node must also start on a full disk.
	_ = os.WriteFile(filepath.Join(directory, pidFileName), fmt.Appendln(nil, os.Getpid()), 0o600)
	return file, nil
}

// ReleaseKilledNode completes the exit of the last node in directory, if it was killed or crashed
// while it waited for a job directory that it served. It has no effect on a node that runs.
func ReleaseKilledNode(directory string) error {
	text, _ := os.ReadFile(filepath.Join(directory, pidFileName))
	pid, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	if pid <= 0 {
		return nil
	}
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return nil //nolint:nilerr // The process is gone.
	}
	defer unix.Close(pidfd)
	for deadline := time.Now().Add(exitTimeout); time.Now().Before(deadline); {
		isExiting, err := fusedev.AbortMountsOfExitingServer(pid, directory)
		if !isExiting {
			return nil
		}
		exited := []unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}
		if readyCount, _ := unix.Poll(exited, int(exitPollInterval.Milliseconds())); readyCount > 0 {
			return nil
		}
		if err != nil {
			return fmt.Errorf("release killed process %d: %w", pid, err)
		}
	}
	return fmt.Errorf("killed process %d has not exited after %v", pid, exitTimeout)
}

// FindLockHolder returns the other process that called LockDirectory. Its pid is 0 if it is in a
// PID namespace that the caller cannot see.
func FindLockHolder(directory string) (pid int, isLocked bool, err error) {
	return findByteHolder(directory, runningOffset)
}

// IsReady reports whether another process runs a node in directory and has finished starting.
func IsReady(directory string) bool {
	_, isLocked, _ := findByteHolder(directory, readyOffset)
	return isLocked
}

func lockByte(file *os.File, offset int64) error {
	return unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: offset, Len: 1})
}

func findByteHolder(directory string, offset int64) (pid int, isLocked bool, err error) {
	file, err := os.Open(filepath.Join(directory, lockFileName))
	if errors.Is(err, os.ErrNotExist) {
		return 0, false, nil
	}
	if err != nil {
		return 0, false, err
	}
	defer file.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: offset, Len: 1}
	if err := unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock); err != nil {
		return 0, false, fmt.Errorf("test lock %s: %w", file.Name(), err)
	}
	return int(lock.Pid), lock.Type != unix.F_UNLCK, nil
}
