package zone

import (
	"encoding/binary"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
)

// cacheMissEvent counts the misses in the last-level cache of a thread and of all that it starts.
var cacheMissEvent = unix.PerfEventAttr{
	Type: unix.PERF_TYPE_HARDWARE, Config: unix.PERF_COUNT_HW_CACHE_MISSES, Size: unix.PERF_ATTR_SIZE_VER0,
	Bits: unix.PerfBitInherit | unix.PerfBitExcludeKernel | unix.PerfBitExcludeHv,
}

// eventCounter sums a performance event over processes. It stays 0 where the machine lacks the event,
// as most virtual machines do.
type eventCounter struct {
	mu          sync.Mutex
	descriptors []int
}

func (c *eventCounter) addProcess(event unix.PerfEventAttr, pid int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range proctree.ListThreads(pid) {
		if descriptor, err := unix.PerfEventOpen(&event, id, -1, -1, unix.PERF_FLAG_FD_CLOEXEC); err == nil {
			c.descriptors = append(c.descriptors, descriptor)
		}
	}
}

func (c *eventCounter) getCount() (total int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, descriptor := range c.descriptors {
		var value [8]byte
		if _, err := unix.Read(descriptor, value[:]); err == nil {
			total += int64(binary.NativeEndian.Uint64(value[:]))
		}
	}
	return total
}

func (c *eventCounter) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, descriptor := range c.descriptors {
		_ = unix.Close(descriptor) // It is only read.
	}
	c.descriptors = nil
}
