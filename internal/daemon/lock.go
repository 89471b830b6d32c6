package daemon

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// A node publishes its state as POSIX record locks on single bytes of one file. Children do not
// inherit such locks, they vanish with their holder, and the kernel names the holder.
const (
	lockFileName  = "node.lock"
	runningOffset = 0
	readyOffset   = 1
)

// LockDirectory creates directory and makes this process its only user, until the file is closed
// or the process dies.
func LockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	file, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("lock data directory: %w", err)
	}
	if err := lockByte(file, runningOffset); err != nil {
		file.Close()
		if pid, isLocked, _ := FindLockHolder(directory); isLocked {
			return nil, fmt.Errorf("data directory %s is in use by process %d", directory, pid)
		}
		return nil, fmt.Errorf("lock data directory %s: %w", directory, err)
	}
	return file, nil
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
