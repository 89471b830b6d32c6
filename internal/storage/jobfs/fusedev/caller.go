package fusedev

import (
	"fmt"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxWriteBytes is the kernel's MAX_RW_COUNT, and maxVectorCount its UIO_MAXIOV.
	maxWriteBytes  = 1<<31 - pageSize
	maxVectorCount = 1024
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

func (c SystemCall) isVectoredWrite() bool {
	return c.Number == unix.SYS_WRITEV || c.Number == unix.SYS_PWRITEV || c.Number == unix.SYS_PWRITEV2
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
	if c.isVectoredWrite() { // Each vector can begin and end with a part of a page.
		return uint64(byteCount/pageSize)+2*uint64(uint32(c.Arguments[2])) >= MaxPageCount
	}
	return (c.Number == unix.SYS_WRITE || c.Number == unix.SYS_PWRITE64) && c.Arguments[2] > uint64(byteCount)
}

// CountWriteBytes returns the length of a write. The handler must not call it.
func (d *Device) CountWriteBytes(call SystemCall) (byteCount uint64) {
	if !call.isVectoredWrite() {
		return min(call.Arguments[2], maxWriteBytes)
	}
	vectors := new([maxVectorCount]struct{ address, length uint64 })
	vectorCount := min(uint32(call.Arguments[2]), maxVectorCount)
	d.accessCallerMemory(unix.ProcessVMReadv, call, call.Arguments[1], getBytes(vectors)[:uintptr(vectorCount)*unsafe.Sizeof(vectors[0])])
	for _, vector := range vectors[:vectorCount] {
		byteCount += min(vector.length, maxWriteBytes)
	}
	return min(byteCount, maxWriteBytes)
}

// WriteCallerWord stores value in the memory of the thread that is in call. The handler must not call it.
func (d *Device) WriteCallerWord(call SystemCall, address, value uint64) {
	d.accessCallerMemory(unix.ProcessVMWritev, call, address, getBytes(&value))
}

// accessCallerMemory does nothing if the address is invalid. It may be in a mapping of this mount.
func (d *Device) accessCallerMemory(transfer func(int, []unix.Iovec, []unix.RemoteIovec, uint) (int, error), call SystemCall, address uint64, data []byte) {
	_ = d.runIsolated(func() error {
		local := []unix.Iovec{{Base: unsafe.SliceData(data), Len: uint64(len(data))}}
		_, err := transfer(int(call.threadID), local, []unix.RemoteIovec{{Base: uintptr(address), Len: len(data)}}, 0)
		return err
	})
}
