package fusedev

import (
	"context"
	"errors"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	notifyInvalidateInode = 2 // FUSE_NOTIFY_INVAL_INODE
	notifyStore           = 4 // FUSE_NOTIFY_STORE
	storePollPeriod       = 100 * time.Millisecond
	unblockPollPeriod     = time.Millisecond
)

// invalidationState lets Close end invalidations. Each can wait in the kernel for the reply to a read or
// write, and keeps the descriptor open meanwhile, so closing would not abort those requests.
type invalidationState struct {
	mu           sync.Mutex
	runningCount int
	// writebackCount is the number of writebacks that were ever received.
	writebackCount atomic.Uint64
	// transfers holds the unanswered reads and writes by the kernel's IDs.
	transfers map[uint64]Transfer
}

// Transfer is an unanswered read or write.
type Transfer struct {
	NodeID                 uint64
	IsWrite, UsesPageCache bool
	answered               chan struct{}
}

// FillsPageCache tells the two kinds of reads apart. The kernel names a lock owner in every direct read.
func FillsPageCache(input fuse.ReadIn) bool { return input.ReadFlags&fuse.READ_LOCKOWNER == 0 }

func (s *invalidationState) addRequest(header fuse.InHeader, message []byte) {
	transfer := Transfer{NodeID: header.NodeId}
	switch header.Opcode {
	case OpRead:
		input, _ := Decode[fuse.ReadIn](message)
		transfer.UsesPageCache = FillsPageCache(input)
	case OpWrite:
		input, _ := Decode[fuse.WriteIn](message)
		transfer.IsWrite, transfer.UsesPageCache = true, input.WriteFlags&fuse.WRITE_CACHE != 0
	default:
		return
	}
	transfer.answered = make(chan struct{})
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.transfers == nil {
		s.transfers = map[uint64]Transfer{}
	}
	s.transfers[header.Unique] = transfer
	if transfer.IsWrite && transfer.UsesPageCache {
		s.writebackCount.Add(1)
	}
}

func (s *invalidationState) removeRequest(unique uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if transfer, isListed := s.transfers[unique]; isListed {
		close(transfer.answered)
		delete(s.transfers, unique)
	}
}

func (s *invalidationState) listTransfers(isSelected func(Transfer) bool) []Transfer {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(s.transfers)), func(t Transfer) bool { return !isSelected(t) })
}

// CountWritebacks returns the number of writebacks that were ever received.
func (d *Device) CountWritebacks() uint64 { return d.invalidations.writebackCount.Load() }

// WaitForTransfers returns once the selected ones of the transfers that the handler has received so far are answered.
func (d *Device) WaitForTransfers(ctx context.Context, isSelected func(Transfer) bool) error {
	for _, transfer := range d.invalidations.listTransfers(isSelected) {
		select {
		case <-transfer.answered:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// WaitForQueuedTransfers returns once the requests that the kernel has queued are handled, and its reads and writes
// are answered. Before Linux 6.16, munmap and exit only queue writebacks, of which the kernel delivers a few at a time.
func (d *Device) WaitForQueuedTransfers(ctx context.Context) error {
	for {
		previousCount := d.invalidations.writebackCount.Load()
		// Each answer makes the kernel queue the next writeback.
		if err := errors.Join(d.WaitForTransfers(ctx, func(Transfer) bool { return true }), d.Drain()); err != nil {
			return err
		}
		if d.invalidations.writebackCount.Load() == previousCount {
			return d.WaitForTransfers(ctx, func(Transfer) bool { return true })
		}
	}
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

// InvalidatePages writes back and drops the kernel's cached pages of a range. It waits for the handler,
// which therefore must not call it. It does nothing if the kernel has no such file, or after Close.
func (d *Device) InvalidatePages(nodeID, offset, length uint64) {
	d.invalidations.addRunning(1)
	defer d.invalidations.addRunning(-1)
	if d.isClosed.Load() {
		return
	}
	notification := struct {
		fuse.OutHeader
		fuse.NotifyInvalInodeOut
	}{fuse.OutHeader{Status: notifyInvalidateInode}, fuse.NotifyInvalInodeOut{Ino: nodeID, Off: int64(offset), Length: int64(length)}}
	notification.OutHeader.Length = uint32(unsafe.Sizeof(notification))
	_ = d.conn.Control(func(uintptr) { _, _ = unix.Write(d.descriptor, getBytes(&notification)) })
}

// RaiseFileSize makes the kernel's cached size of a file at least size.
//
// The only notification that changes the size stores at least one byte. The kernel raises the size, locks that
// byte's page, and then copies the byte. Its address is null here, so the copy fails and the page stays as it is.
// A read can hold the lock and wait for the caller, so it suffices that the notification has begun to sleep.
func (d *Device) RaiseFileSize(nodeID, size uint64) {
	if size == 0 {
		return
	}
	var threadID atomic.Uint32
	done := make(chan struct{})
	go func() {
		defer close(done)
		d.invalidations.addRunning(1)
		defer d.invalidations.addRunning(-1)
		if d.isClosed.Load() {
			return
		}
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadID.Store(uint32(unix.Gettid()))
		notification := struct {
			fuse.OutHeader
			fuse.NotifyStoreOut
		}{fuse.OutHeader{Status: notifyStore}, fuse.NotifyStoreOut{Nodeid: nodeID, Offset: size - 1, Size: 1}}
		notification.Length = uint32(unsafe.Sizeof(notification)) + 1
		vectors := []unix.Iovec{{Base: &getBytes(&notification)[0], Len: uint64(unsafe.Sizeof(notification))}, {Len: 1}}
		_ = d.conn.Control(func(uintptr) {
			_, _, _ = unix.Syscall(unix.SYS_WRITEV, uintptr(d.descriptor), uintptr(unsafe.Pointer(&vectors[0])), uintptr(len(vectors)))
		})
	}()
	for {
		select {
		case <-done:
			return
		case <-time.After(storePollPeriod):
			if call, _ := readSystemCall(threadID.Load()); call.Number == unix.SYS_WRITEV {
				return
			}
		}
	}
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
