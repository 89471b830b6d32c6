package fusedev

import (
	"fmt"
	"sync"

	"golang.org/x/sys/unix"
)

// WritebackWatch spares most reads the cost of StoreToMappedBuffer. Only the handler uses it.
type WritebackWatch struct {
	// threadID made the previous read, when the device had received writebackCount writebacks.
	threadID       uint32
	writebackCount uint64
}

// IsBufferIntact reports whether the data of a read is safe in the caller's buffer, if the handler itself answers it.
//
// The kernel has pinned that buffer since the thread's previous request. A pinned page of a mapping is dirty, so it is dropped
// only after a writeback. One that is received after the answer includes the data, unless the kernel has copied the page earlier.
func (w *WritebackWatch) IsBufferIntact(read Request) bool {
	previous := *w
	*w = WritebackWatch{read.Pid, read.device.invalidations.writebackCount.Load()}
	return *w == previous && !copiesPagesForWriteback()
}

// copiesPagesForWriteback is true before Linux 6.16.
var copiesPagesForWriteback = sync.OnceValue(func() bool {
	var name unix.Utsname
	var major, minor int
	_ = unix.Uname(&name) // After a failure, the version is 0.
	_, _ = fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor)
	return major < 6 || major == 6 && minor < 16
})
