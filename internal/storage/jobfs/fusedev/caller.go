package fusedev

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxYieldCount is how often ReadSystemCall yields the CPU before it sleeps for callerPollPeriod.
	maxYieldCount    = 20
	callerPollPeriod = 100 * time.Microsecond
)

// SystemCall is the call in which a thread waits for a request. The zero value is an unknown call.
type SystemCall struct {
	threadID  uint32
	Number    int
	Arguments [6]uint64
}

// readSystemCall returns the zero value if the thread is running, is gone or is in no call.
func readSystemCall(threadID uint32) (call SystemCall, isRunning bool) {
	descriptor, err := unix.Open(fmt.Sprintf("/proc/%d/syscall", threadID), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return SystemCall{}, false
	}
	defer unix.Close(descriptor)
	var buffer [256]byte
	length, _ := unix.Read(descriptor, buffer[:])
	fields := strings.Fields(string(buffer[:max(length, 0)]))
	if len(fields) <= len(call.Arguments) {
		return SystemCall{}, len(fields) == 1 && fields[0] == "running"
	}
	call.threadID = threadID
	call.Number, _ = strconv.Atoi(fields[0])
	for index := range call.Arguments {
		call.Arguments[index], _ = strconv.ParseUint(fields[1+index], 0, 64)
	}
	return call, false
}

// ReadSystemCall returns the call that has caused an unanswered, synchronous request. Linux shows it
// only once the thread sleeps, which it does right after it has queued the request.
func (r Request) ReadSystemCall() SystemCall {
	for attempt := 0; ; attempt++ {
		switch call, isRunning := readSystemCall(r.Pid); {
		case r.device.isClosed.Load(): // The thread may have left the call.
			return SystemCall{}
		case !isRunning:
			return call
		case attempt < maxYieldCount:
			_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		default:
			time.Sleep(callerPollPeriod)
		}
	}
}

// HasEnded reports whether the thread is known to have left the call.
func (c SystemCall) HasEnded() bool {
	current, isRunning := readSystemCall(c.threadID)
	return !isRunning && current != c
}

func (c SystemCall) isVectored() bool {
	return slices.Contains([]int{unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2, unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2}, c.Number)
}

// UsesDescriptorOffset reports whether the call is a read or write that advances the offset of its first argument.
func (c SystemCall) UsesDescriptorOffset() bool {
	switch c.Number {
	case unix.SYS_READ, unix.SYS_READV, unix.SYS_WRITE, unix.SYS_WRITEV:
		return c.threadID != 0
	case unix.SYS_PREADV2, unix.SYS_PWRITEV2:
		return int64(c.Arguments[3]) == -1
	}
	return false
}

// MayContinueAfter reports whether the call is a write whose first request, of byteCount bytes, may not be its last.
func (c SystemCall) MayContinueAfter(byteCount int) bool {
	if c.isVectored() { // Each vector can begin and end with a part of a page.
		return uint64(byteCount/pageSize)+2*uint64(uint32(c.Arguments[2])) >= MaxPageCount
	}
	return (c.Number == unix.SYS_WRITE || c.Number == unix.SYS_PWRITE64) && c.Arguments[2] > uint64(byteCount)
}

// GetDescriptor returns the first argument.
func (c SystemCall) GetDescriptor() int { return int(int32(c.Arguments[0])) }

// HasCachedSize reports whether the kernel has cached size for the file of GetDescriptor.
func (c SystemCall) HasCachedSize(size uint64) bool {
	var status unix.Statx_t
	link := fmt.Sprintf("/proc/%d/fd/%d", c.threadID, c.GetDescriptor())
	return unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &status) == nil && status.Size == size
}
