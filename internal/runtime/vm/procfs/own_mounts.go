package procfs

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// maxOwnMountsAge bounds the delay of a change that the kernel does not announce: the rename of a mount point's ancestor.
const maxOwnMountsAge = time.Second

var ownMounts struct {
	mu       sync.Mutex
	mounts   []Mount
	readTime time.Time
}

// openOwnMountTable returns a descriptor that is only polled, and so is not one of package os, whose poller would take its events.
var openOwnMountTable = sync.OnceValues(func() (int, error) { return unix.Open("/proc/self/mountinfo", unix.O_RDONLY|unix.O_CLOEXEC, 0) })

// ReadSharedOwnMounts is ReadMounts for this process, and shares one result among its callers, who must not modify it.
// An agent's table has the mounts of all its VMs, and each read waits for a machine-wide lock.
func ReadSharedOwnMounts() (_ []Mount, err error) {
	table, err := openOwnMountTable()
	if err != nil {
		return ReadMounts(unix.Getpid())
	}
	ownMounts.mu.Lock()
	defer ownMounts.mu.Unlock()
	eventCount, pollError := unix.Poll([]unix.PollFd{{Fd: int32(table), Events: unix.POLLPRI}}, 0)
	if eventCount != 0 || pollError != nil || len(ownMounts.mounts) == 0 || time.Since(ownMounts.readTime) > maxOwnMountsAge {
		ownMounts.mounts, err = ReadMounts(unix.Getpid())
		ownMounts.readTime = time.Now()
	}
	return ownMounts.mounts, err
}
