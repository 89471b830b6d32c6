package ptrace

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

const (
	// maxVectorCount is UIO_MAXIOV.
	maxVectorCount = 1024
	// maxSmallFrameVectorCount keeps the frame of a continuation smaller than that of a signal handler.
	maxSmallFrameVectorCount = 128
)

// vector is struct iovec, with an address in the tracee.
type vector struct{ Address, Length uint64 }

// messageHeader is struct msghdr, with addresses in the tracee.
type messageHeader struct {
	Name uint64
	// Linux ignores InvertedCapacity and Capacity, which are padding. See RecordControlCapacity.
	NameLength, InvertedCapacity                 uint32
	Vectors, VectorCount, Control, ControlLength uint64
	Flags, Capacity                              uint32
}

// bufferKind says what the second argument of a transfer refers to.
type bufferKind int

const (
	plainBuffer bufferKind = iota
	vectorBuffer
	messageBuffer
	// sourceFile is a descriptor, whose offset the kernel advances. The count is the fourth argument.
	sourceFile
	// fileRange is the offset of a copy between descriptors. The target is the third argument, and the count the fifth.
	fileRange
	// randomBuffer is the count of getrandom, whose buffer is the first argument.
	randomBuffer
	// deviceBuffer is a plainBuffer that is filled completely only by a memory device, such as /dev/urandom.
	deviceBuffer
)

// transferCall describes a system call that blocks until it has transferred its whole buffer.
type transferCall struct {
	buffer     bufferKind
	flagsIndex int // of the argument with the MSG_ flags, or 0
	isReceive  bool
}

var transferCalls = map[uint64]transferCall{
	unix.SYS_WRITE:           {buffer: plainBuffer},
	unix.SYS_WRITEV:          {buffer: vectorBuffer},
	unix.SYS_SENDTO:          {buffer: plainBuffer, flagsIndex: 3},
	unix.SYS_SENDMSG:         {buffer: messageBuffer, flagsIndex: 2},
	unix.SYS_SENDFILE:        {buffer: sourceFile},
	unix.SYS_COPY_FILE_RANGE: {buffer: fileRange},
	unix.SYS_SPLICE:          {buffer: fileRange},
	unix.SYS_GETRANDOM:       {buffer: randomBuffer},
	unix.SYS_READ:            {buffer: deviceBuffer},
	unix.SYS_RECVFROM:        {buffer: plainBuffer, flagsIndex: 3, isReceive: true},
	unix.SYS_RECVMSG:         {buffer: messageBuffer, flagsIndex: 2, isReceive: true},
}

// findRestOfTransfer returns what remains of the buffer, if the thread is leaving a blocking transfer
// with a short count. If the stop was not the reason, the continuation fails and the count stands.
func (t *Thread) findRestOfTransfer() (rest []vector, found bool) {
	call, isTransfer := transferCalls[t.registers.Orig_rax]
	if !isTransfer || int64(t.registers.Rax) <= 0 || t.isAboutToRestart() {
		return nil, false
	}
	rest = t.readBuffer(call)
	for count := t.registers.Rax; len(rest) > 0; rest = rest[1:] {
		if count < rest[0].Length {
			rest[0] = vector{rest[0].Address + count, rest[0].Length - count}
			break
		}
		count -= rest[0].Length
	}
	if len(rest) == 0 || !t.isBlockingUntilComplete(call) || len(rest) > maxSmallFrameVectorCount && !t.hasStackRoom(uint64(binary.Size(rest))) {
		return nil, false
	}
	return rest, true
}

// hasStackRoom reports whether a frame with vectorBytes fits on the thread's own stack. The size of
// any other stack, such as that of a coroutine, is unknown.
func (t *Thread) hasStackRoom(vectorBytes uint64) bool {
	mappings, _ := procfs.ReadMappings(t.TID)
	top, controlBlock := t.registers.Rsp, t.registers.Fs_base
	for index, mapping := range mappings {
		if mapping.Start <= top-redZoneSize-frameSize-vectorBytes && top < mapping.End {
			// The stack of a POSIX thread lies between a guard page and the thread's control block.
			hasGuard := index > 0 && mappings[index-1].End == mapping.Start && mappings[index-1].Protection == unix.PROT_NONE
			return mapping.Path == "[stack]" || hasGuard && top < controlBlock && controlBlock < mapping.End
		}
	}
	return false
}

// isAboutToRestart reports whether the kernel has already rewound the thread to its system call
// instruction. It leaves orig_rax set when it does so, and rax is then the call's number, not a count.
func (t *Thread) isAboutToRestart() bool {
	instruction := make([]byte, len(syscallInstruction))
	return t.registers.Rax == t.registers.Orig_rax &&
		(t.readMemory(t.registers.Rip, instruction) != nil || bytes.Equal(instruction, syscallInstruction))
}

// readBuffer returns nil if the call cannot be continued.
func (t *Thread) readBuffer(call transferCall) []vector {
	address, count := t.registers.Rsi, t.registers.Rdx
	switch call.buffer {
	case plainBuffer, deviceBuffer:
		return []vector{{address, count}}
	case randomBuffer:
		return []vector{{t.registers.Rdi, t.registers.Rsi}}
	case fileRange:
		return []vector{{Length: t.registers.R8}}
	case sourceFile:
		return []vector{{Length: t.registers.R10}}
	case messageBuffer:
		// A send has passed on its control data with the first byte, but a receive may yet get some.
		var header messageHeader
		if t.readValue(address, &header) != nil || call.isReceive && !t.canContinueReceive(header) {
			return nil
		}
		address, count = header.Vectors, header.VectorCount
	case vectorBuffer:
	}
	if count == 0 || count > maxVectorCount {
		return nil
	}
	vectors := make([]vector, count)
	if t.readValue(address, vectors) != nil {
		return nil
	}
	return vectors
}

// isBlockingUntilComplete reports whether the program expects the full count from its call.
func (t *Thread) isBlockingUntilComplete(call transferCall) bool {
	descriptor, flags := int(int32(t.registers.Rdi)), uint64(0)
	switch {
	case call.buffer == randomBuffer || t.registers.Orig_rax == unix.SYS_COPY_FILE_RANGE:
		return true
	case call.buffer == deviceBuffer:
		return t.isMemoryDevice(descriptor)
	case call.buffer == fileRange:
		descriptor = int(int32(t.registers.Rdx))
	case call.flagsIndex != 0:
		flags = uint64(uint32(*listArguments(&t.registers)[call.flagsIndex]))
	}
	// Only streams obey MSG_WAITALL. The short count of another socket is a complete datagram.
	if flags&unix.MSG_DONTWAIT != 0 || call.isReceive && (flags&^(unix.MSG_NOSIGNAL|unix.MSG_CMSG_CLOEXEC) != unix.MSG_WAITALL || !t.isStream(descriptor)) {
		return false
	}
	// sendfile and splice never send more than a pipe has room for, and the caller may be that pipe's reader.
	if (call.buffer == sourceFile || call.buffer == fileRange) && t.mayBePipe(descriptor) {
		return false
	}
	info, err := procfs.ReadDescriptorInfo(t.TID, descriptor)
	return err == nil && info.Flags&unix.O_NONBLOCK == 0
}

func (t *Thread) getDescriptorPath(descriptor int) string {
	return procfs.FormatPath(t.TID, "fd/"+strconv.Itoa(descriptor))
}

// readFileType reads only cached attributes, so it does not wait for a FUSE server.
func (t *Thread) readFileType(descriptor int) (status unix.Statx_t, err error) {
	err = unix.Statx(unix.AT_FDCWD, t.getDescriptorPath(descriptor), unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &status)
	return status, err
}

func (t *Thread) isMemoryDevice(descriptor int) bool {
	const memoryDeviceMajor = 1
	status, err := t.readFileType(descriptor)
	return err == nil && status.Mode&unix.S_IFMT == unix.S_IFCHR && status.Rdev_major == memoryDeviceMajor
}

func (t *Thread) mayBePipe(descriptor int) bool {
	status, err := t.readFileType(descriptor)
	return err != nil || status.Mode&unix.S_IFMT == unix.S_IFIFO
}

func (t *Thread) isStream(descriptor int) bool {
	var protocol [32]byte
	length, err := unix.Getxattr(t.getDescriptorPath(descriptor), "system.sockprotoname", protocol[:])
	if err != nil {
		return false
	}
	name := unix.ByteSliceToString(protocol[:length])
	return slices.Contains([]string{"TCP", "TCPv6", "MPTCP", "MPTCPv6", "UNIX-STREAM"}, name)
}

// advanceTransfer makes the call in registers transfer rest, which follows frame on the stack.
func advanceTransfer(registers *unix.PtraceRegs, frame *trampolineFrame, rest []vector) {
	frame.TransferredBytes = registers.Rax
	vectors, vectorCount := registers.Rsp+frameSize, uint64(len(rest))
	switch transferCalls[registers.Orig_rax].buffer {
	case plainBuffer, deviceBuffer:
		registers.Rsi, registers.Rdx = rest[0].Address, rest[0].Length
	case randomBuffer:
		registers.Rdi, registers.Rsi = rest[0].Address, rest[0].Length
	case fileRange:
		if registers.R8 = rest[0].Length; registers.Orig_rax == unix.SYS_SPLICE {
			registers.R9 |= unix.SPLICE_F_NONBLOCK // An undisturbed call also returns when its pipe is empty.
		}
	case sourceFile:
		registers.R10 = rest[0].Length
	case vectorBuffer:
		registers.Rsi, registers.Rdx = vectors, vectorCount
	case messageBuffer:
		frame.Message = messageHeader{Vectors: vectors, VectorCount: vectorCount}
		registers.Rsi = registers.Rsp + uint64(unsafe.Offsetof(frame.Message))
	}
}
