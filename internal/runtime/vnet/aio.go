package vnet

import (
	"fmt"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// aioContextSize counts against the system-wide fs.aio-max-nr, 65536 by default. It does not divide that, so that
	// the agent's own contexts leave a remainder for those of minAIOContextSize.
	aioContextSize = 500
	// minAIOContextSize is all that such a context counts, but Linux rounds its ring up to a page of 127 events.
	minAIOContextSize = 1
	aioCommandPoll    = 5 // IOCB_CMD_POLL
)

// aioControlBlock is struct iocb.
type aioControlBlock struct {
	data       uint64
	_          [2]uint32
	opcode     uint16
	_          int16
	descriptor uint32
	events     uint64
	_          [4]uint64
}

// aioEvent is struct io_event.
type aioEvent struct {
	data uint64
	_    [3]uint64
}

// aioRequest is a pending poll. The kernel identifies it by the address of block.
type aioRequest struct {
	block   aioControlBlock
	context uintptr
}

// aioPoller waits for descriptors to become readable, without a thread and after they are closed.
// It is not safe for concurrent use.
type aioPoller struct {
	contexts []uintptr
}

// grow adds capacity for requestCount or more requests. If Linux refuses that, as beyond fs.aio-max-nr, it adds the smallest context.
func (p *aioPoller) grow(requestCount uintptr) error {
	var context uintptr
	_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, requestCount, uintptr(unsafe.Pointer(&context)), 0)
	if errno != 0 && requestCount > minAIOContextSize {
		return p.grow(minAIOContextSize)
	}
	if errno != 0 {
		return fmt.Errorf("create AIO context %d: %w", len(p.contexts)+1, errno)
	}
	p.contexts = append(p.contexts, context)
	return nil
}

// submit returns EAGAIN if all contexts are full.
func (p *aioPoller) submit(descriptor int, serial uint64) (*aioRequest, error) {
	request := &aioRequest{block: aioControlBlock{data: serial, opcode: aioCommandPoll, descriptor: uint32(descriptor), events: unix.POLLIN}}
	block := &request.block
	for _, request.context = range slices.Backward(p.contexts) {
		switch _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, request.context, 1, uintptr(unsafe.Pointer(&block))); errno {
		case 0:
			return request, nil
		case unix.EAGAIN:
		default:
			return nil, errno
		}
	}
	return nil, unix.EAGAIN
}

// collectCompleted returns the serials of the requests that completed or were canceled.
func (p *aioPoller) collectCompleted() (serials []uint64) {
	var events [64]aioEvent
	var timeout unix.Timespec
	for _, context := range p.contexts {
		for {
			count, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, context, 0, uintptr(len(events)),
				uintptr(unsafe.Pointer(&events)), uintptr(unsafe.Pointer(&timeout)), 0)
			if errno == unix.EINTR {
				continue
			}
			if errno != 0 || count == 0 {
				break
			}
			for _, event := range events[:count] {
				serials = append(serials, event.data)
			}
		}
	}
	return serials
}

func (p *aioPoller) close() {
	for _, context := range p.contexts {
		_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, context, 0, 0)
	}
	p.contexts = nil
}

func (r *aioRequest) getSerial() uint64 {
	return r.block.data
}

// cancel has no effect on a request that has completed.
func (r *aioRequest) cancel() {
	_, _, _ = unix.Syscall(unix.SYS_IO_CANCEL, r.context, uintptr(unsafe.Pointer(&r.block)), 0)
}
