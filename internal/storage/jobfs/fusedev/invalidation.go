package fusedev

import (
	"maps"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	notifyInvalidateInode = 2 // FUSE_NOTIFY_INVAL_INODE
	unblockPollPeriod     = time.Millisecond
)

// invalidationState lets Close end invalidations. Each can wait in the kernel for the reply to a read or
// write, and keeps the descriptor open meanwhile, so closing would not abort those requests.
type invalidationState struct {
	mu           sync.Mutex
	runningCount int
	// transfers holds the kernel's IDs of the unanswered reads and writes.
	transfers map[uint64]struct{}
}

func (s *invalidationState) addRequest(header fuse.InHeader) {
	if header.Opcode != OpRead && header.Opcode != OpWrite {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.transfers == nil {
		s.transfers = map[uint64]struct{}{}
	}
	s.transfers[header.Unique] = struct{}{}
}

func (s *invalidationState) removeRequest(unique uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.transfers, unique)
}

func (s *invalidationState) addRunning(difference int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.runningCount += difference
}

func (s *invalidationState) listBlockers() (transfers []uint64, isRunning bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.transfers)), s.runningCount > 0
}

// InvalidatePages writes back and drops the kernel's cached pages of a file. It waits for the handler,
// which therefore must not call it. It does nothing if the kernel has no such file, or after Close.
func (d *Device) InvalidatePages(nodeID uint64) {
	d.invalidations.addRunning(1)
	defer d.invalidations.addRunning(-1)
	if d.isClosed.Load() {
		return
	}
	notification := struct {
		fuse.OutHeader
		fuse.NotifyInvalInodeOut
	}{fuse.OutHeader{Status: notifyInvalidateInode}, fuse.NotifyInvalInodeOut{Ino: nodeID}}
	notification.OutHeader.Length = uint32(unsafe.Sizeof(notification))
	_ = d.conn.Control(func(uintptr) { _, _ = unix.Write(d.descriptor, getBytes(&notification)) })
}

// unblockInvalidations fails reads and writes until no invalidation runs. d.isClosed must be set.
func (d *Device) unblockInvalidations() {
	buffer := messageBuffers.Get().(*messageBuffer)
	defer messageBuffers.Put(buffer)
	for {
		transfers, isRunning := d.invalidations.listBlockers()
		if !isRunning {
			return
		}
		for _, unique := range transfers {
			d.writeReply(unique, unix.ENOTCONN, nil)
		}
		if d.handleNext(buffer) != nil {
			time.Sleep(unblockPollPeriod)
		}
	}
}
