package procfs

import (
	"encoding/binary"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// maxPolledCount bounds the memory that ListPolledDescriptors reads.
const maxPolledCount = 1 << 16

// WaitingCall is the system call in which a thread sleeps.
type WaitingCall struct {
	Number    int
	Arguments [6]uint64
}

// ReadWaitingCall reports false if the thread runs, has exited or cannot be inspected.
func ReadWaitingCall(tid int) (call WaitingCall, isWaiting bool) {
	text, _ := ReadFile(tid, "syscall")
	arguments := &call.Arguments
	_, err := fmt.Sscan(text, &call.Number, &arguments[0], &arguments[1], &arguments[2], &arguments[3], &arguments[4], &arguments[5])
	// restart_syscall keeps the arguments of a sleep, a futex wait with a timeout, or a poll. Only the last may have no timeout.
	if call.Number == unix.SYS_RESTART_SYSCALL && int32(arguments[2]) == -1 {
		call.Number = unix.SYS_POLL
	}
	return call, err == nil
}

// HasTimeout reports whether the call ends by itself.
func (c WaitingCall) HasTimeout() bool {
	switch c.Number {
	case unix.SYS_NANOSLEEP, unix.SYS_CLOCK_NANOSLEEP, unix.SYS_RESTART_SYSCALL:
		return true
	case unix.SYS_POLL:
		return int32(c.Arguments[2]) >= 0
	case unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT:
		return int32(c.Arguments[3]) >= 0
	case unix.SYS_PPOLL, unix.SYS_RT_SIGTIMEDWAIT:
		return c.Arguments[2] != 0
	case unix.SYS_FUTEX, unix.SYS_FUTEX_WAITV, unix.SYS_EPOLL_PWAIT2, unix.SYS_SEMTIMEDOP:
		return c.Arguments[3] != 0
	case unix.SYS_SELECT, unix.SYS_PSELECT6, unix.SYS_FUTEX_WAIT, unix.SYS_IO_GETEVENTS, unix.SYS_IO_PGETEVENTS:
		return c.Arguments[4] != 0
	}
	return false
}

// ReadAwaitedSignals returns the signals for which thread tid waits in sigwait, and none for another call.
func (c WaitingCall) ReadAwaitedSignals(tid int) (signals uint64) {
	if c.Number == unix.SYS_RT_SIGTIMEDWAIT {
		_, _ = binary.Decode(readMemory(tid, c.Arguments[0], uint64(binary.Size(signals))), binary.NativeEndian, &signals) // An exited thread has none.
	}
	return signals
}

// ListPolledDescriptors returns the descriptors for which thread tid waits in a poll, select or epoll call, and none for another call.
func (c WaitingCall) ListPolledDescriptors(tid int) (descriptors []int) {
	switch c.Number {
	case unix.SYS_POLL, unix.SYS_PPOLL:
		const entryBytes = 8
		entries := readMemory(tid, c.Arguments[0], min(c.Arguments[1], maxPolledCount)*entryBytes)
		for offset := 0; offset < len(entries); offset += entryBytes {
			if descriptor := int32(binary.NativeEndian.Uint32(entries[offset:])); descriptor >= 0 {
				descriptors = append(descriptors, int(descriptor))
			}
		}
	case unix.SYS_SELECT, unix.SYS_PSELECT6:
		count := min(c.Arguments[0], maxPolledCount)
		for _, address := range c.Arguments[1:4] {
			bits := readMemory(tid, address, (count+7)/8)
			for descriptor := range min(int(count), 8*len(bits)) {
				if bits[descriptor/8]&(1<<(descriptor%8)) != 0 {
					descriptors = append(descriptors, descriptor)
				}
			}
		}
	case unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT, unix.SYS_EPOLL_PWAIT2:
		info, _ := ReadDescriptorInfo(tid, int(c.Arguments[0]))
		for _, entry := range info.EpollEntries {
			descriptors = append(descriptors, entry.Descriptor)
		}
	}
	return descriptors
}

// readMemory returns nil if the range is not mapped.
func readMemory(tid int, address, length uint64) []byte {
	memory, err := os.Open(FormatPath(tid, "mem"))
	if err != nil {
		return nil
	}
	defer memory.Close()
	data := make([]byte, length)
	if _, err := memory.ReadAt(data, int64(address)); err != nil {
		return nil
	}
	return data
}
