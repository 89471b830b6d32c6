package zone

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// oomEvents tells in cgroup v1 whether a group has run out of memory at its own limit. memory.failcnt cannot, because it also
// counts each reclaim of page cache. Linux signals an eventfd when the group or an ancestor runs out, and the parent's first.
type oomEvents struct {
	own, parent oomEventCounter
}

type oomEventCounter struct {
	descriptor int
	isOpen     bool
	count      uint64
}

// watchOOMEvents returns nil in cgroup v2, and on a kernel without such events.
func watchOOMEvents(g cgroup) *oomEvents {
	path, isUnified := g.getPath(controllerMemory, "memory.oom_control", "")
	if path == "" || isUnified {
		return nil
	}
	var events oomEvents
	directory := filepath.Dir(path)
	if errors.Join(events.parent.open(filepath.Dir(directory)), events.own.open(directory)) != nil {
		events.close()
		return nil
	}
	return &events
}

func (c *oomEventCounter) open(directory string) error {
	control, err := os.Open(filepath.Join(directory, "memory.oom_control"))
	if err != nil {
		return err
	}
	defer control.Close()
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return os.NewSyscallError("eventfd", err)
	}
	c.descriptor, c.isOpen = descriptor, true
	return writeSetting(filepath.Join(directory, "cgroup.event_control"), fmt.Sprint(descriptor, control.Fd()))
}

func (c *oomEventCounter) getCount() uint64 {
	var value [8]byte
	if c.isOpen {
		_, _ = unix.Read(c.descriptor, value[:]) // It fails if there is no new event.
	}
	c.count += binary.NativeEndian.Uint64(value[:])
	return c.count
}

// hasOwnEvent reads the parent's counter last, so that an ancestor's event never counts as the group's.
func (e *oomEvents) hasOwnEvent() bool {
	ownCount := e.own.getCount()
	return ownCount > e.parent.getCount()
}

// close precedes the removal of the cgroup, which also signals its eventfd.
func (e *oomEvents) close() {
	for _, counter := range []*oomEventCounter{&e.own, &e.parent} {
		if counter.isOpen {
			unix.Close(counter.descriptor)
		}
		counter.isOpen = false
	}
}
