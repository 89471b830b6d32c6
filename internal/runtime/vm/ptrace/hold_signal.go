package ptrace

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A hold signal is a SIGSTOP whose siginfo_t has holdSignalMark as its value. No thread can block it, and a Tracer discards it.
const (
	holdSignalMark = 0x67616e67686f6c64
	signalQueued   = -1 // SI_QUEUE
	// The offsets of si_code and si_value.
	signalCodeOffset, signalValueOffset = 8, 24
)

// SendHoldSignal stops a tracee of a Tracer in another process for as long as that does not run. Linux discards a pending SIGCONT.
func SendHoldSignal(pid, tid int) error {
	var info [SignalInfoSize]byte
	code := int32(signalQueued)
	binary.NativeEndian.PutUint32(info[:], uint32(unix.SIGSTOP))
	binary.NativeEndian.PutUint32(info[signalCodeOffset:], uint32(code))
	binary.NativeEndian.PutUint64(info[signalValueOffset:], holdSignalMark)
	if _, _, errno := unix.Syscall6(unix.SYS_RT_TGSIGQUEUEINFO, uintptr(pid), uintptr(tid), uintptr(unix.SIGSTOP), uintptr(unsafe.Pointer(&info)), 0, 0); errno != 0 {
		return errno
	}
	return nil
}

func isHoldSignal(info []byte) bool {
	return binary.NativeEndian.Uint32(info) == uint32(unix.SIGSTOP) && binary.NativeEndian.Uint64(info[signalValueOffset:]) == holdSignalMark
}

// isStoppedForHoldSignal is for a thread that has stopped before the delivery of a signal.
func (t *Thread) isStoppedForHoldSignal() bool {
	if t.event.StopSignal() != unix.SIGSTOP {
		return false
	}
	var info [SignalInfoSize]byte
	_, err := t.request(unix.PTRACE_GETSIGINFO, 0, unsafe.Pointer(&info))
	return err == nil && isHoldSignal(info[:])
}
