package ptrace

import (
	"encoding/binary"
	"math"
	"unsafe"

	"golang.org/x/sys/unix"
)

const controlLengthOffset = 40 // of messageHeader.ControlLength

// RecordControlCapacity prepares the struct msghdr at address of a recvmsg with MSG_WAITALL for its continuation. Linux
// replaces the size of the control buffer by the length of the control data, so the size is copied into the padding.
// There it is also part of any image. If the memory is not accessible, the call itself fails.
func RecordControlCapacity(address uint64, readMemory func(address uint64, length int) ([]byte, error), writeMemory func(address uint64, data []byte) error) {
	var header messageHeader
	data, err := readMemory(address, binary.Size(header))
	if _, _ = binary.Decode(data, binary.NativeEndian, &header); err != nil || header.Control == 0 {
		return
	}
	capacity := uint32(min(header.ControlLength, math.MaxInt32))
	_ = writeMemory(address+uint64(unsafe.Offsetof(header.Capacity)), binary.NativeEndian.AppendUint32(nil, capacity))
	_ = writeMemory(address+uint64(unsafe.Offsetof(header.InvertedCapacity)), binary.NativeEndian.AppendUint32(nil, ^capacity))
}

// canContinueReceive returns false if a recvmsg has received descriptors, which end it even with MSG_WAITALL.
func (t *Thread) canContinueReceive(header messageHeader) bool {
	if header.Control == 0 {
		return true
	}
	if header.Capacity != ^header.InvertedCapacity || header.ControlLength > uint64(header.Capacity) || header.Flags&unix.MSG_CTRUNC != 0 {
		return false
	}
	var message unix.Cmsghdr
	for offset := uint64(0); offset < header.ControlLength; offset += (message.Len + 7) &^ 7 {
		if t.readValue(header.Control+offset, &message) != nil || message.Len < unix.SizeofCmsghdr || message.Len > header.ControlLength ||
			message.Level == unix.SOL_SOCKET && (message.Type == unix.SCM_RIGHTS || message.Type == unix.SCM_PIDFD) {
			return false
		}
	}
	return true
}

// passControlBuffer gives the continuation of a recvmsg the program's control buffer, if it has one.
func (t *Thread) passControlBuffer(registers *unix.PtraceRegs, frame *trampolineFrame) (hasControl bool) {
	var header messageHeader
	if frame.Number != unix.SYS_RECVMSG || t.readValue(frame.Rsi, &header) != nil || header.Control == 0 {
		return false
	}
	frame.Message.Control, frame.Message.ControlLength = header.Control, uint64(header.Capacity)
	registers.R8 = frame.Rsi + controlLengthOffset
	return true
}
