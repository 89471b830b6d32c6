// Package pidfd duplicates the descriptors of other processes.
package pidfd

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// pidfdThread is PIDFD_THREAD, which Linux has since 6.9.
const pidfdThread = unix.O_EXCL

// FetchDescriptor duplicates the descriptor with the given number in process pid.
func FetchDescriptor(pid, number int) (int, error) {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return -1, os.NewSyscallError("pidfd_open", err)
	}
	descriptor, err := fetchAndClose(process, number)
	return descriptor, os.NewSyscallError("pidfd_getfd", err)
}

// FetchThreadDescriptor duplicates a descriptor of a thread. Its error is a bare errno, which a guest can
// receive. Before Linux 6.9 that is EINVAL unless threadID is the main thread of its process.
func FetchThreadDescriptor(threadID, number int) (int, error) {
	thread, err := unix.PidfdOpen(threadID, pidfdThread)
	if errors.Is(err, unix.EINVAL) {
		thread, err = unix.PidfdOpen(threadID, 0)
	}
	if err != nil {
		return -1, err
	}
	return fetchAndClose(thread, number)
}

func fetchAndClose(pidfd, number int) (int, error) {
	defer unix.Close(pidfd)
	return unix.PidfdGetfd(pidfd, number, 0)
}
