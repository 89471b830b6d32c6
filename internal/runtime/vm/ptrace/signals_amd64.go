package ptrace

import (
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pidfd"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

// Until the agent has received a seccomp notification, a signal ends the call with ERESTARTSYS. A handler without
// SA_RESTART would make it fail with EINTR, even if the call itself does not wait. It has had no effect by then.

const (
	resultRestartAlways = 1<<64 - 513 // ERESTARTNOINTR

	// DefaultIgnoredSignals is the mask of the signals whose default action does nothing to a running process.
	DefaultIgnoredSignals = 1<<(unix.SIGCHLD-1) | 1<<(unix.SIGURG-1) | 1<<(unix.SIGWINCH-1)
)

// nonblockingLockCommands maps each command of fcntl that waits to the one that does not.
var nonblockingLockCommands = map[uint32]uint64{unix.F_SETLKW: unix.F_SETLK, unix.F_OFD_SETLKW: unix.F_OFD_SETLK}

// prepareSignal handles the stop before the delivery of signal, and returns the signal to continue with. After an
// injection, the thread must stop once more.
func (t *Thread) prepareSignal(signal unix.Signal) (_ unix.Signal, hasInjected bool) {
	hadTriedLock := t.hasTriedLock
	t.hasTriedLock = false
	var err error
	if t.registers, err = t.getRegisters(); err != nil {
		return signal, false
	}
	if t.leaveVDSOBeforeHandler(signal) {
		if t.registers.Orig_rax != noSyscall && t.registers.Rax == resultRestartSystem {
			t.registers.Rax = resultRestartAlways // A clock function has fallen back to a system call, which never waits.
			_ = t.setRegisters(t.registers)       // It fails only for a thread that was killed.
		}
		return signal, true
	}
	if !t.mayBeInterrupted() {
		return signal, false
	}
	if t.registers.Rax != resultRestartSystem {
		// Even an ignored signal interrupts the calls of a traced thread.
		if status, err := procfs.ReadStatus(t.TID); err == nil && status.CaughtSignals&(1<<(signal-1)) == 0 {
			t.prepareInterruptedCall()
		}
		return signal, false
	}
	if call := t.buildNonblockingLockCall(); call != nil && !hadTriedLock && signal != unix.SIGSTOP {
		t.tryLock(call, signal)
		return 0, true
	}
	if t.isNotifiedCallReady() {
		t.registers.Rax = resultRestartAlways
		_ = t.setRegisters(t.registers) // It fails only for a thread that was killed.
	}
	return signal, false
}

// mayBeInterrupted reports whether the registers are those of a system call whose result a stop may have changed.
func (t *Thread) mayBeInterrupted() bool {
	_, isTransfer := transferCalls[t.registers.Orig_rax]
	return t.registers.Orig_rax != noSyscall && (int64(t.registers.Rax) < 0 || isTransfer)
}

// isNotifiedCallReady reports whether the thread's call is one that seccomp may send to the agent, and would not wait in Linux.
func (t *Thread) isNotifiedCallReady() bool {
	first, second, third := int(int32(t.registers.Rdi)), uint32(t.registers.Rsi), int(int32(t.registers.Rdx))
	switch t.registers.Orig_rax {
	case unix.SYS_BIND, unix.SYS_LISTEN, unix.SYS_SHUTDOWN, unix.SYS_GETSOCKNAME, unix.SYS_GETPEERNAME, unix.SYS_GETSOCKOPT, unix.SYS_SETSOCKOPT,
		unix.SYS_MMAP, unix.SYS_MREMAP, unix.SYS_MADVISE, unix.SYS_PROCESS_MADVISE, unix.SYS_MLOCK, unix.SYS_MLOCK2, unix.SYS_MLOCKALL, unix.SYS_PKEY_MPROTECT,
		unix.SYS_MAP_SHADOW_STACK, unix.SYS_STAT, unix.SYS_FSTAT, unix.SYS_LSTAT, unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_GETDENTS,
		unix.SYS_GETDENTS64, unix.SYS_GETRUSAGE, unix.SYS_TIMES, unix.SYS_CLOCK_GETTIME, unix.SYS_ARCH_PRCTL, unix.SYS_PTRACE,
		unix.SYS_RENAME, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, unix.SYS_LINK, unix.SYS_LINKAT,
		unix.SYS_MUNMAP, unix.SYS_EXIT_GROUP, unix.SYS_PROCESS_VM_WRITEV, unix.SYS_OPENAT2,
		unix.SYS_COPY_FILE_RANGE, unix.SYS_IOCTL: // A VM has no terminal, or other device whose ioctl waits.
		return true
	case unix.SYS_FLOCK, unix.SYS_FCNTL:
		return t.buildNonblockingLockCall() == nil
	case unix.SYS_OPEN:
		return second&unix.O_DIRECT != 0
	case unix.SYS_OPENAT:
		return third&unix.O_DIRECT != 0
	case unix.SYS_CONNECT:
		return t.isNonblocking(first)
	case unix.SYS_ACCEPT, unix.SYS_ACCEPT4, unix.SYS_RECVMSG:
		return t.isDescriptorReady(first, unix.POLLIN)
	case unix.SYS_SENDTO, unix.SYS_SENDMSG, unix.SYS_SENDMMSG, unix.SYS_PWRITEV2:
		return t.isDescriptorReady(first, unix.POLLOUT)
	case unix.SYS_SENDFILE:
		return t.isDescriptorReady(first, unix.POLLOUT) && t.isDescriptorReady(int(int32(second)), unix.POLLIN)
	case unix.SYS_SPLICE:
		return t.registers.R9&unix.SPLICE_F_NONBLOCK != 0 || t.isDescriptorReady(first, unix.POLLIN) && t.isDescriptorReady(third, unix.POLLOUT)
	}
	return false
}

// isNonblocking also returns true for a descriptor that is not open.
func (t *Thread) isNonblocking(descriptor int) bool {
	info, err := procfs.ReadDescriptorInfo(t.TID, descriptor)
	return err != nil || info.Flags&unix.O_NONBLOCK != 0
}

func (t *Thread) isDescriptorReady(descriptor int, events int16) bool {
	link, _ := os.Readlink(t.getDescriptorPath(descriptor))
	// Closing a duplicate of another file could wait for a FUSE server.
	if t.isNonblocking(descriptor) || !strings.HasPrefix(link, "socket:") && !t.mayBePipe(descriptor) {
		return true
	}
	status, _ := procfs.ReadStatus(t.TID)
	duplicate, err := pidfd.FetchDescriptor(status.PID, descriptor)
	if err != nil {
		return false
	}
	defer unix.Close(duplicate)
	readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(duplicate), Events: events}}, 0)
	return readyCount == 1
}

// buildNonblockingLockCall returns nil unless the thread's call waits for a file lock.
func (t *Thread) buildNonblockingLockCall() *Call {
	switch registers := &t.registers; {
	case registers.Orig_rax == unix.SYS_FLOCK && registers.Rsi&unix.LOCK_NB == 0:
		return new(Batch).Add("try a lock", unix.SYS_FLOCK, registers.Rdi, registers.Rsi|unix.LOCK_NB)
	case registers.Orig_rax == unix.SYS_FCNTL && nonblockingLockCommands[uint32(registers.Rsi)] != 0:
		return new(Batch).Add("try a lock", unix.SYS_FCNTL, registers.Rdi, nonblockingLockCommands[uint32(registers.Rsi)], registers.Rdx)
	}
	return nil
}

// tryLock completes the thread's call unless the lock is taken, which nothing else can tell. The kernel queues
// signal again, because it is blocked during the injection.
func (t *Thread) tryLock(call *Call, signal unix.Signal) {
	// The calls fail only for a thread that was killed.
	if t.hold() != nil || t.runAt(t.getSyscallAddress(), call, signal) != nil {
		return
	}
	if t.hasTriedLock = call.Result == resultWouldBlock; !t.hasTriedLock {
		t.registers.Rax = call.Result
	}
	_ = t.reinstateState(t.registers)
}

// getSyscallAddress returns the instruction of the system call that the thread is leaving.
func (t *Thread) getSyscallAddress() uint64 { return t.registers.Rip - uint64(len(syscallInstruction)) }

// GetResult returns the result of the system call that Intercept has stopped, or a negated errno.
func (t *Thread) GetResult() int64 { return int64(t.registers.Rax) }

// RunAtInterception runs one system call in a thread that Intercept has stopped.
func (t *Thread) RunAtInterception(operation string, number uint64, arguments ...uint64) error {
	_, err := t.CallAtInterception(operation, number, arguments...)
	return err
}

// ReplaceInterceptedCall runs one system call, whose result becomes that of the call that Intercept has stopped.
func (t *Thread) ReplaceInterceptedCall(number uint64, arguments ...uint64) {
	if call := new(Batch).Add("repeat a call", number, arguments...); t.runAt(t.getSyscallAddress(), call, 0) == nil { // Otherwise it was killed.
		t.registers.Rax = call.Result
	}
}

// CallAtInterception is RunAtInterception for a call whose result the caller needs.
func (t *Thread) CallAtInterception(operation string, number uint64, arguments ...uint64) (uint64, error) {
	call := new(Batch).Add(operation, number, arguments...)
	if err := t.runAt(t.getSyscallAddress(), call, 0); err != nil {
		return 0, err
	}
	return call.Result, call.GetError()
}

// SetResult replaces the result of the system call that Intercept has stopped.
func (t *Thread) SetResult(result int64) { t.registers.Rax = uint64(result) }
