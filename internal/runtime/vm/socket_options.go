package vm

import (
	"encoding/binary"
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// commonSocketOptions are the SOL_SOCKET options that are saved for every socket of the guest's own.
var commonSocketOptions = []int32{unix.SO_SNDBUF, unix.SO_RCVBUF, unix.SO_SNDTIMEO, unix.SO_RCVTIMEO, unix.SO_RCVLOWAT, unix.SO_PASSCRED}

// captureSocketOptions returns the values of options by their numbers.
func captureSocketOptions(socket handle, level int, options []int32) (map[int32][]byte, error) {
	values := map[int32][]byte{}
	for _, option := range options {
		value := make([]byte, 16)
		length := uint32(len(value))
		_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(socket), uintptr(level), uintptr(option),
			uintptr(unsafe.Pointer(&value[0])), uintptr(unsafe.Pointer(&length)), 0)
		if errno != 0 {
			return nil, fmt.Errorf("get socket option %d at level %d: %w", option, level, errno)
		}
		values[option] = value[:length]
	}
	return values, nil
}

func restoreSocketOptions(socket handle, level int, values map[int32][]byte) error {
	for option, value := range values {
		if level == unix.SOL_SOCKET && (option == unix.SO_SNDBUF || option == unix.SO_RCVBUF) && len(value) == 4 {
			// The kernel doubles the size that it is given.
			value = binary.NativeEndian.AppendUint32(nil, binary.NativeEndian.Uint32(value)/2)
		}
		if err := unix.SetsockoptString(int(socket), level, int(option), string(value)); err != nil {
			return fmt.Errorf("set socket option %d at level %d: %w", option, level, err)
		}
	}
	return nil
}
