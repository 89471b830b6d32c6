package ptrace

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A stop interrupts the system call that a thread is blocked in. The kernel restarts most calls
// invisibly. This file handles the others (journal/interrupted-system-calls.md):
//
//   - Some fail with EINTR although no handler ran. They are restarted.
//   - Some would restart with their full timeout. They continue with what remains of it.
//   - A blocking write, or a receive with MSG_WAITALL, returns a short count. It continues with the
//     rest (transfer_amd64.go).
//
// The last two need modified arguments, while the program expects the argument registers to be
// preserved. So the call is made by a trampoline that afterwards restores them from a stack frame.
// At the next stop that frame is popped, and Thread.registers never refer to the trampoline's call.

// Results of an interrupted system call, as they appear in rax.
const (
	resultInterrupted      = ^uint64(unix.EINTR) + 1
	resultWouldBlock       = ^uint64(unix.EAGAIN) + 1
	resultRestartSystem    = 1<<64 - 512 // restart, or fail with EINTR if a handler without SA_RESTART runs
	resultRestartNoHandler = 1<<64 - 514 // restart, or fail with EINTR if a handler runs
	resultRestartBlock     = 1<<64 - 516 // the same, but with state that only the kernel has
)

const (
	redZoneSize       = 128
	futexCommandMask  = 0x7f
	futexWait         = 0
	maxTimeoutSeconds = int64(math.MaxInt64 / time.Second)
)

// trampolineFrame lies on the thread's stack. The vectors of a transfer lie between it and the red zone.
type trampolineFrame struct {
	Rdi, Rsi, Rdx, R10 uint64
	TransferredBytes   uint64 // added to the result
	ReturnAddress      uint64
	StackPointer       uint64
	Number             uint64
	Deadline           time.Duration
	Timeout            unix.Timespec
	Message            messageHeader
	R8, R9             uint64 // not restored by narrowEntryCode
}

const frameSize = uint64(unsafe.Sizeof(trampolineFrame{}))

// timeoutArgument says where a system call has its relative timeout.
type timeoutArgument struct {
	index          int
	isMilliseconds bool // otherwise the argument points to a struct timespec
	remainderIndex int  // if not 0, the argument through which the kernel reports the remaining time
}

var timeoutArguments = map[uint64]timeoutArgument{
	unix.SYS_POLL:            {index: 2, isMilliseconds: true},
	unix.SYS_EPOLL_WAIT:      {index: 3, isMilliseconds: true},
	unix.SYS_EPOLL_PWAIT:     {index: 3, isMilliseconds: true},
	unix.SYS_EPOLL_PWAIT2:    {index: 3},
	unix.SYS_RT_SIGTIMEDWAIT: {index: 2},
	unix.SYS_SEMTIMEDOP:      {index: 3},
	unix.SYS_FUTEX:           {index: 3},
	unix.SYS_NANOSLEEP:       {index: 0, remainderIndex: 1},
	unix.SYS_CLOCK_NANOSLEEP: {index: 2, remainderIndex: 3},
}

// failsWhenStopped holds the calls that signal(7) lists as failing with EINTR after a stop.
var failsWhenStopped = map[uint64]bool{
	unix.SYS_EPOLL_WAIT: true, unix.SYS_EPOLL_PWAIT: true, unix.SYS_EPOLL_PWAIT2: true,
	unix.SYS_RT_SIGTIMEDWAIT: true, unix.SYS_SEMOP: true, unix.SYS_SEMTIMEDOP: true, unix.SYS_IO_GETEVENTS: true,
	// These do so on a socket that has a timeout.
	unix.SYS_ACCEPT: true, unix.SYS_ACCEPT4: true, unix.SYS_CONNECT: true,
	unix.SYS_READ: true, unix.SYS_READV: true, unix.SYS_RECVFROM: true, unix.SYS_RECVMSG: true, unix.SYS_RECVMMSG: true,
	unix.SYS_WRITE: true, unix.SYS_WRITEV: true, unix.SYS_SENDTO: true, unix.SYS_SENDMSG: true, unix.SYS_SENDMMSG: true,
}

// Wait identifies the system call that a stop interrupted. From the second stop on, the kernel may
// report only restart_syscall, so the caller keeps the Wait of each thread from stop to stop.
type Wait struct {
	number        uint64
	returnAddress uint64
	stackPointer  uint64
	firstArgument uint64
	deadline      time.Duration // on CLOCK_MONOTONIC; 0 if the call has no relative timeout
}

func readClock() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // It cannot fail for this clock.
	return time.Duration(now.Nano())
}

func computeDeadline(timeout time.Duration) time.Duration {
	now := readClock()
	return now + min(timeout, math.MaxInt64-now)
}

func (w Wait) getRemainingTimeout() time.Duration { return max(w.deadline-readClock(), 0) }

// Normalize prepares a thread that has just stopped for injection and for GetCPUState. previous is
// what it returned at the thread's previous stop, or the zero value.
func (t *Thread) Normalize(vdso VDSO, previous Wait) (Wait, error) {
	previous, t.wait = cmp.Or(t.wait, previous), Wait{} // A supervised thread has stops of which the caller does not know.
	if err := t.abortCriticalSection(); err != nil {
		return Wait{}, err
	}
	deadline, err := t.leaveTrampoline(vdso)
	if err != nil {
		return Wait{}, err
	}
	registers := &t.registers
	deadline = cmp.Or(previous.identifyRestartedCall(registers), deadline)
	if _, isSocketCall := socketTimeoutOptions[registers.Orig_rax]; isSocketCall {
		if t.wait.deadline = t.applySocketTimeout(deadline); t.wait.deadline != 0 {
			return Wait{}, nil // The trampoline's frame holds the deadline.
		}
		deadline = 0
	}
	switch {
	case registers.Rax == resultInterrupted && failsWhenStopped[registers.Orig_rax]:
		registers.Rax = resultRestartNoHandler
	case registers.Rax == resultRestartBlock && registers.Orig_rax != noSyscall:
	case registers.Rax == resultRestartNoHandler && deadline != 0:
	default:
		return Wait{}, nil
	}
	if deadline == 0 {
		deadline = t.estimateDeadline()
	}
	t.wait = Wait{number: registers.Orig_rax, returnAddress: registers.Rip, stackPointer: registers.Rsp, firstArgument: registers.Rdi, deadline: deadline}
	return t.wait, nil
}

func (t *Thread) isInRestartedCall() bool {
	return t.registers.Orig_rax != noSyscall && t.registers.Rax == resultRestartSystem
}

// leaveTrampoline pops the frame of a thread that is in the trampoline's system call, and returns
// the deadline of that call.
func (t *Thread) leaveTrampoline(vdso VDSO) (time.Duration, error) {
	registers := &t.registers
	entry, isInCall := vdso.findTrampolineEntry(registers.Rip)
	if !isInCall {
		return 0, nil
	}
	isBeforeCall := registers.Rip == vdso.getTrampolineEntry(entry)
	var frame trampolineFrame
	if err := t.readValue(registers.Rsp, &frame); err != nil {
		return 0, err
	}
	if isBeforeCall {
		registers.Rax, registers.Orig_rax = resultRestartNoHandler, frame.Number
	}
	if registers.Orig_rax == noSyscall {
		return 0, nil // The call has completed, and a signal handler may have run since.
	}
	if entry == messageEntry && int64(registers.Rax) > 0 {
		if err := t.writeValues(frame.Rsi+controlLengthOffset, frame.Message.ControlLength, frame.Message.Flags); err != nil {
			return 0, err
		}
	}
	if frame.TransferredBytes != 0 {
		registers.Rax = frame.TransferredBytes + uint64(max(int64(registers.Rax), 0))
	}
	registers.Rdi, registers.Rsi, registers.Rdx, registers.R10 = frame.Rdi, frame.Rsi, frame.Rdx, frame.R10
	if entry != narrowEntry {
		registers.R8, registers.R9 = frame.R8, frame.R9
	}
	registers.Orig_rax, registers.Rip, registers.Rsp = frame.Number, frame.ReturnAddress, frame.StackPointer
	return frame.Deadline, nil
}

// estimateDeadline returns the deadline of a call that is interrupted for the first time, or 0.
// Unless the kernel reports the remaining time, the call is taken to have just begun, so the
// estimate is never early and is late by less than the timeout.
func (t *Thread) estimateDeadline() time.Duration {
	argument, found := timeoutArguments[t.registers.Orig_rax]
	if !found || t.registers.Orig_rax == unix.SYS_FUTEX && t.registers.Rsi&futexCommandMask != futexWait {
		return 0
	}
	arguments := listArguments(&t.registers)
	value := *arguments[argument.index]
	if argument.isMilliseconds {
		if int32(value) < 0 {
			return 0
		}
		return computeDeadline(time.Duration(int32(value)) * time.Millisecond)
	}
	if argument.remainderIndex != 0 && *arguments[argument.remainderIndex] != 0 {
		value = *arguments[argument.remainderIndex]
	}
	var timeout unix.Timespec
	if value == 0 || t.readValue(value, &timeout) != nil || timeout.Sec >= maxTimeoutSeconds {
		return 0
	}
	return computeDeadline(time.Duration(timeout.Nano()))
}

// buildPortableRegisters returns registers that do not depend on restart state in the kernel.
func (t *Thread) buildPortableRegisters() unix.PtraceRegs {
	registers := t.registers
	switch {
	case registers.Rax != resultRestartBlock || registers.Orig_rax == noSyscall:
	case registers.Orig_rax == unix.SYS_RESTART_SYSCALL:
		// Another process stopped the thread first, so the call is unknown. All candidates may fail with EINTR.
		registers.Rax = resultInterrupted
	default:
		registers.Rax = resultRestartNoHandler
	}
	return registers
}

// prepareContinuation returns the registers with which the thread continues its interrupted call.
func (t *Thread) prepareContinuation(vdso VDSO) unix.PtraceRegs {
	rest, isTransfer := t.findRestOfTransfer()
	isWait := t.registers.Rax == resultRestartNoHandler && t.wait.deadline != 0
	if !isTransfer && !isWait {
		return t.wait.tagRestart(t.registers)
	}
	registers := t.registers
	frame := trampolineFrame{
		Rdi: registers.Rdi, Rsi: registers.Rsi, Rdx: registers.Rdx, R10: registers.R10, R8: registers.R8, R9: registers.R9,
		ReturnAddress: registers.Rip, StackPointer: registers.Rsp, Number: registers.Orig_rax, Deadline: t.wait.deadline,
	}
	registers.Rsp -= redZoneSize + frameSize + uint64(binary.Size(rest))
	hasControl := false
	if isWait {
		t.wait.reduceTimeout(&registers, &frame)
	} else {
		advanceTransfer(&registers, &frame, rest)
		hasControl = t.passControlBuffer(&registers, &frame)
	}
	if t.InstallTrampoline(vdso) != nil || t.writeValues(registers.Rsp, frame, rest) != nil {
		return t.registers // The stack is full. A full timeout or a short count is still valid.
	}
	entry := narrowEntry
	if hasControl {
		entry = messageEntry
	} else if registers.R8 != frame.R8 || registers.R9 != frame.R9 {
		entry = wideEntry
	}
	registers.Rip, registers.Rax = vdso.getTrampolineEntry(entry)+uint64(len(syscallInstruction)), resultRestartNoHandler
	return registers
}

// reduceTimeout sets the timeout of the call in registers to what remains of it.
func (w Wait) reduceTimeout(registers *unix.PtraceRegs, frame *trampolineFrame) {
	argument, found := timeoutArguments[registers.Orig_rax]
	if !found {
		return // The timeout is a socket's.
	}
	remaining := w.getRemainingTimeout()
	frame.Timeout = unix.NsecToTimespec(remaining.Nanoseconds())
	value := registers.Rsp + uint64(unsafe.Offsetof(frame.Timeout))
	if argument.isMilliseconds {
		value = uint64((remaining + time.Millisecond - 1) / time.Millisecond)
	}
	*listArguments(registers)[argument.index] = value
}
