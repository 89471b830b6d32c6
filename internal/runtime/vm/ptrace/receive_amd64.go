package ptrace

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// maxReceiveTime bounds the CPU time of ContinueReceiving, which is progress of a frozen program.
const maxReceiveTime = 2 * time.Millisecond

var (
	receiveCalls = map[uint64]bool{unix.SYS_READ: true, unix.SYS_RECVFROM: true, unix.SYS_RECVMSG: true}
	sendCalls    = map[uint64]bool{unix.SYS_WRITE: true, unix.SYS_SENDTO: true, unix.SYS_SENDMSG: true}
)

// ContinueReceiving lets a thread that has just used a socket run for as long as hasMessages returns
// true and the thread makes no system call other than to receive from that socket. The other
// threads of its process pid are stopped.
func (t *Thread) ContinueReceiving(pid, socket int, hasMessages func() bool) error {
	number := t.registers.Orig_rax
	if !receiveCalls[number] && !sendCalls[number] || int(int32(t.registers.Rdi)) != socket ||
		int64(t.registers.Rax) < 0 || t.isAboutToRestart() {
		return nil
	}
	if err := t.setRegisters(t.registers); err != nil {
		return err
	}
	deadline := readProcessTime(pid) + maxReceiveTime
	isOverdue := func() bool { return readProcessTime(pid) >= deadline }
	for hasMessages() && !isOverdue() {
		if hasReceived, err := t.runNextReceive(socket, isOverdue); err != nil || !hasReceived {
			return errors.Join(err, t.abortCriticalSection())
		}
	}
	return nil
}

// readProcessTime returns the CPU time of a process, or 0 if it is gone.
func readProcessTime(pid int) time.Duration {
	const schedulerClock = 2 // CPUCLOCK_SCHED
	var now unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|schedulerClock), &now)
	return time.Duration(now.Nano())
}

// runNextReceive runs the thread through its next system call if that receives from socket, and
// otherwise up to the call. It updates the registers with which the thread resumes.
func (t *Thread) runNextReceive(socket int, isOverdue func() bool) (hasReceived bool, err error) {
	if err := t.continueToSyscall(isOverdue); err != nil {
		return false, err
	}
	if t.registers, err = t.getRegisters(); err != nil || t.isInEventStop() {
		return false, err
	}
	if !t.isInSyscallStop() {
		return false, t.deferSignal()
	}
	registers := &t.registers
	if hasReceived = receiveCalls[registers.Orig_rax] && int(int32(registers.Rdi)) == socket; !hasReceived {
		// The kernel skips the call, and the thread repeats the instruction when it resumes.
		registers.Rip, registers.Rax, registers.Orig_rax = registers.Rip-uint64(len(syscallInstruction)), registers.Orig_rax, noSyscall
		if err := t.setRegisters(*registers); err != nil {
			return false, err
		}
	}
	if err := t.continueToEvent(unix.PTRACE_SYSCALL); err != nil || !hasReceived {
		return false, err
	}
	t.registers, err = t.getRegisters()
	return true, err
}

// continueToSyscall lets the thread run to its next event, and interrupts it once isOverdue returns true.
func (t *Thread) continueToSyscall(isOverdue func() bool) error {
	if err := t.startRunning(unix.PTRACE_SYSCALL); err != nil {
		return err
	}
	for t.tracer.CollectEvents(); !t.hasEvent; t.tracer.CollectEvents() {
		if isOverdue() {
			_ = unix.PtraceInterrupt(t.TID) // It fails only if the thread was killed, which is an event too.
			break
		}
		sleepPrecisely(minPollInterval)
	}
	return t.waitForEvent()
}
