// Package fusedev mounts a FUSE file system and exchanges messages with the kernel.
//
// It uses go-fuse's definitions of the ABI but not its server, which keeps threads blocked in
// read, each with a buffer of the maximum write size, and which cannot drain the kernel's queue or
// answer a request after its handler has returned. An idle Device is one parked goroutine.
package fusedev

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// MaxTransferSize is the largest read or write that the kernel requests.
	MaxTransferSize = 1 << 20
	// MaxPageCount is the number of pages of the caller's memory, or parts of them, that one read or write covers.
	MaxPageCount = MaxTransferSize / pageSize
	pageSize     = 4096

	protocolMajor = 7
	protocolMinor = 39
	// capabilities are requested if the kernel offers them. Shared mappings of files opened with
	// FOPEN_DIRECT_IO need CAP_DIRECT_IO_ALLOW_MMAP, which Linux has had since 6.6. Without
	// CAP_EXPLICIT_INVAL_DATA, the kernel drops all pages of a file whenever it learns of a new size.
	capabilities = fuse.CAP_ASYNC_READ | fuse.CAP_POSIX_LOCKS | fuse.CAP_FLOCK_LOCKS | fuse.CAP_ATOMIC_O_TRUNC |
		fuse.CAP_BIG_WRITES | fuse.CAP_PARALLEL_DIROPS | fuse.CAP_MAX_PAGES | fuse.CAP_CACHE_SYMLINKS |
		fuse.CAP_EXPLICIT_INVAL_DATA | fuse.CAP_INIT_EXT | fuse.CAP_DIRECT_IO_ALLOW_MMAP
	// maxDrainCount ends Drain when running processes refill the queue as fast as it is read.
	maxDrainCount = 1 << 16
)

type messageBuffer [MaxTransferSize + 4096]byte

var messageBuffers = sync.Pool{New: func() any { return new(messageBuffer) }}

// Handler processes one request. Calls are sequential and in the kernel's order. message includes
// the header and is valid only during the call.
type Handler func(request Request, message []byte)

// Device is the user-space end of one mount.
type Device struct {
	// descriptor is used only inside the callbacks of conn, for which Close waits.
	descriptor int
	number     uint64
	// epoll stands for descriptor in the runtime's poller, from which a file cannot be withdrawn for a time.
	epoll      *os.File
	conn       syscall.RawConn
	handler    Handler
	callerCPUs CallerCPUs
	// closeEvent is an eventfd that Close signals.
	closeEvent    int
	isClosed      atomic.Bool
	burst         burstState
	invalidations invalidationState
	waits         waitClock
	// readMu is held from reading a request until its handler returns.
	readMu sync.Mutex
	path   string
	// closed is closed by Close.
	closed chan struct{}
	// isolatedTasks is received from by the idle threads of runIsolated.
	isolatedTasks chan func()
	// These bound the number of those threads.
	lookupMu, refreshMu sync.Mutex
	// writeBackThreads has the IDs of the threads that are in WriteBackPages.
	writeBackThreads sync.Map
}

// Mount mounts a file system at path that every user may access. The kernel checks no permissions.
// Requests wait until Serve is called. callerCPUs may be nil.
func Mount(path string, handler Handler, callerCPUs CallerCPUs) (*Device, error) {
	descriptor, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/fuse: %w", err)
	}
	options := fmt.Sprintf("fd=%d,rootmode=%o,user_id=%d,group_id=%d,max_read=%d,allow_other",
		descriptor, unix.S_IFDIR, os.Geteuid(), os.Getegid(), MaxTransferSize)
	if err := unix.Mount("gang", path, fileSystemType, unix.MS_NOSUID|unix.MS_NODEV, options); err != nil {
		return nil, errors.Join(fmt.Errorf("mount FUSE file system at %s: %w", path, err), unix.Close(descriptor))
	}
	var status unix.Statx_t // AT_STATX_DONT_SYNC sends no request.
	if err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, 0, &status); err != nil {
		return nil, errors.Join(fmt.Errorf("get the device number of %s: %w", path, err), unix.Close(descriptor), Unmount(path))
	}
	// The descriptor is watched only now, because it reports EPOLLERR before the mount.
	device := &Device{
		descriptor: descriptor, number: unix.Mkdev(status.Dev_major, status.Dev_minor), handler: handler, callerCPUs: callerCPUs,
		path: path, closed: make(chan struct{}), isolatedTasks: make(chan func()),
	}
	if err := device.createEpoll(); err != nil {
		return nil, errors.Join(fmt.Errorf("watch /dev/fuse: %w", err), unix.Close(descriptor), Unmount(path))
	}
	return device, nil
}

// GetNumber returns the st_dev of the mount's files.
func (d *Device) GetNumber() uint64 { return d.number }

func (d *Device) createEpoll() error {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	err = errors.Join(unix.SetNonblock(epoll, true), unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, d.descriptor, &unix.EpollEvent{Events: unix.EPOLLIN}))
	d.epoll = os.NewFile(uintptr(epoll), "epoll of /dev/fuse")
	if err == nil {
		d.conn, err = d.epoll.SyscallConn()
	}
	if err == nil {
		d.closeEvent, err = unix.Eventfd(0, unix.EFD_CLOEXEC)
	}
	if err != nil {
		return errors.Join(err, d.epoll.Close())
	}
	return nil
}

// Unmount detaches the mount at path. Close its Device first, so that this sends no request.
func Unmount(path string) error {
	if err := unix.Unmount(path, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW); err != nil {
		return fmt.Errorf("unmount %s: %w", path, err)
	}
	return nil
}

// Serve handles requests. It returns nil after Close.
func (d *Device) Serve() error {
	var readErr error
	pollErr := d.conn.Read(func(epoll uintptr) bool {
		readErr = d.handleBurst(int(epoll))
		return readErr != nil || d.isClosed.Load()
	})
	if d.isClosed.Load() {
		return nil
	}
	return fmt.Errorf("read /dev/fuse: %w", errors.Join(pollErr, readErr))
}

// Drain returns once the handler has processed the requests that were queued before the call.
// The kernel queues RELEASE and writeback requests without waiting for their replies.
func (d *Device) Drain() error {
	var readErr error
	controlErr := d.conn.Control(func(uintptr) { readErr = d.handleQueued(maxDrainCount) })
	return errors.Join(controlErr, readErr)
}

// Close aborts the connection, so that pending and later requests fail. It waits for the handler.
func (d *Device) Close() error {
	if d.isClosed.Swap(true) {
		return os.ErrClosed
	}
	close(d.closed)
	_, signalErr := unix.Write(d.closeEvent, getBytes(new(uint64(1))))
	d.unblockInvalidations()
	return errors.Join(signalErr, d.epoll.Close(), unix.Close(d.descriptor), unix.Close(d.closeEvent))
}

func (d *Device) handleQueued(maxCount int) error {
	buffer := messageBuffers.Get().(*messageBuffer)
	defer messageBuffers.Put(buffer)
	for range maxCount {
		if d.isClosed.Load() {
			return os.ErrClosed
		}
		switch err := d.handleNext(buffer); {
		case errors.Is(err, unix.EAGAIN):
			return nil
		case !isTransientReadError(err):
			return err
		}
	}
	return nil
}

// isTransientReadError is also true for nil.
func isTransientReadError(err error) bool {
	return err == nil || errors.Is(err, unix.EINTR) || errors.Is(err, unix.ENOENT)
}

func (d *Device) handleNext(buffer *messageBuffer) error {
	d.readMu.Lock()
	defer d.readMu.Unlock()
	length, err := unix.Read(d.descriptor, buffer[:])
	if err != nil {
		return err
	}
	d.burst.recordTransfer(length)
	message := buffer[:length]
	header, _ := Decode[fuse.InHeader](message)
	request := Request{InHeader: header, device: d}
	d.invalidations.addRequest(header, message)
	d.waits.beginRequest(header.Opcode)
	switch header.Opcode {
	case opInit:
		negotiateProtocol(request, message)
	case opForget, opBatchForget: // Node IDs are inode numbers, which need no reference counts.
	default:
		if d.isClosed.Load() {
			request.ReplyStatus(unix.ENOTCONN)
		} else {
			d.handler(request, message)
		}
	}
	return nil
}

func negotiateProtocol(request Request, message []byte) {
	input, _ := Decode[fuse.InitIn](message)
	flags := input.Flags64() & capabilities
	Reply(request, &fuse.InitOut{
		Major:               protocolMajor,
		Minor:               protocolMinor,
		MaxReadAhead:        input.MaxReadAhead,
		Flags:               uint32(flags),
		Flags2:              uint32(flags >> 32),
		MaxBackground:       64,
		CongestionThreshold: 48,
		MaxWrite:            MaxTransferSize,
		MaxPages:            MaxPageCount,
		TimeGran:            1,
	})
}

// writeReply ignores errors. They mean that the request or the connection no longer exists, or that
// the kernel has rejected the reply and failed the request.
func (d *Device) writeReply(unique uint64, errno unix.Errno, data []byte) {
	header := fuse.OutHeader{Status: -int32(errno), Unique: unique}
	header.Length = uint32(unsafe.Sizeof(header)) + uint32(len(data))
	defer d.invalidations.removeRequest(unique)
	d.burst.replyCount.Add(1)
	d.burst.recordTransfer(len(data))
	_ = d.conn.Control(func(uintptr) {
		_, _ = unix.Writev(d.descriptor, [][]byte{getBytes(&header), data})
	})
}
