package vnet

import (
	"errors"
	"fmt"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func duplicateDescriptor(source syscall.Conn) (descriptor int, err error) {
	raw, err := source.SyscallConn()
	if err != nil {
		return -1, err
	}
	controlError := raw.Control(func(original uintptr) {
		descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err := errors.Join(controlError, err); err != nil {
		return -1, fmt.Errorf("duplicate a descriptor: %w", err)
	}
	return descriptor, nil
}

func closeDescriptors(descriptors ...int) {
	for _, descriptor := range descriptors {
		_ = unix.Close(descriptor)
	}
}

func getFileID(descriptor int) (uint64, error) {
	var stat unix.Stat_t
	err := unix.Fstat(descriptor, &stat)
	return stat.Ino, err
}

// pollDescriptor returns the events that are ready within timeout. A signal can end it early.
func pollDescriptor(descriptor int, events int16, timeout time.Duration) int16 {
	entries := []unix.PollFd{{Fd: int32(descriptor), Events: events}}
	for {
		_, err := unix.Poll(entries, int(timeout.Milliseconds()))
		if timeout > 0 || !errors.Is(err, unix.EINTR) {
			return entries[0].Revents
		}
	}
}

func isNonblocking(descriptor int) bool {
	flags, _ := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0)
	return flags&unix.O_NONBLOCK != 0
}

// getIntOption returns 0 if the socket lacks the SOL_SOCKET option.
func getIntOption(descriptor, name int) int {
	value, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, name)
	return value
}

func getRawOption(descriptor int, key optionKey, size int) ([]byte, error) {
	value, length := make([]byte, size), uint32(size)
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), uintptr(key.level), uintptr(key.name),
		uintptr(unsafe.Pointer(unsafe.SliceData(value))), uintptr(unsafe.Pointer(&length)), 0)
	if errno != 0 {
		return nil, errno
	}
	return value[:length], nil
}

func setRawOption(descriptor int, key optionKey, value []byte) error {
	return unix.SetsockoptString(descriptor, int(key.level), int(key.name), string(value))
}

func connectRaw(descriptor int, address []byte) error {
	return callWithSockaddr(unix.SYS_CONNECT, descriptor, address)
}

// callWithSockaddr makes the system call number, which is bind or connect.
func callWithSockaddr(number uintptr, descriptor int, address []byte) error {
	_, _, errno := unix.Syscall(number, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(address))), uintptr(len(address)))
	if errno != 0 {
		return errno
	}
	return nil
}
