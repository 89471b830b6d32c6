package ptrace

import (
	"encoding/binary"
	"errors"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

// maxStepCount is several times the longest path through a clock function.
const maxStepCount = 1000

const trapMask = 1 << (unix.SIGTRAP - 1)

// ErrInVDSO reports a thread that LeaveVDSO could not bring to a point from which it can be restored.
var ErrInVDSO = errors.New("the thread is inside a function of the vDSO")

// LeaveVDSO lets a thread that is in a function of the vDSO return from it. A restored thread would
// otherwise combine the clock data of two hosts. A function whose data changes faster than the
// thread steps never returns. A precise clock then stays at the start of its retry loop, where it holds
// no such data, and falls back to a system call if another kernel has no data for it. A coarse clock
// would return zero, so it must return now. A function that has fallen back to a system call, which
// the agent interrupts during a freeze, holds no data either.
func (t *Thread) LeaveVDSO(vdso VDSO) error {
	if !vdso.containsFunction(t.registers.PC()) || t.isInRestartedCall() {
		return nil
	}
	status, err := procfs.ReadStatus(t.TID)
	switch {
	case err != nil:
		return err
	case status.PendingSignals&trapMask != 0:
		return ErrInVDSO // A step would consume the signal.
	case status.IgnoredSignals&trapMask == 0:
		return t.stepOutOfVDSO(vdso)
	}
	// A step resets an ignored SIGTRAP to its default action.
	var action [4]uint64 // struct sigaction
	address := func() uint64 { return t.registers.Rsp - redZoneSize - uint64(binary.Size(action)) }
	if err := t.RunOne(vdso, "get the action of SIGTRAP", unix.SYS_RT_SIGACTION, uint64(unix.SIGTRAP), 0, address(), 8); err != nil {
		return err
	}
	if err := t.readValue(address(), &action); err != nil {
		return err
	}
	stepError := t.stepOutOfVDSO(vdso)
	if err := t.writeValues(address(), action); err != nil {
		return err
	}
	if err := t.RunOne(vdso, "ignore SIGTRAP", unix.SYS_RT_SIGACTION, uint64(unix.SIGTRAP), address(), 0, 8); err != nil {
		return err
	}
	return stepError
}

func (t *Thread) stepOutOfVDSO(vdso VDSO) error {
	if err := errors.Join(t.setRegisters(t.registers), t.setSignalMask(^uint64(trapMask))); err != nil {
		return err
	}
	return errors.Join(t.stepToRestorablePoint(vdso), t.setSignalMask(^uint64(0)))
}

func (t *Thread) stepToRestorablePoint(vdso VDSO) error {
	image, err := ReadVDSOImage()
	if err != nil {
		return err
	}
	isVisited, isPrecise := map[uint64]bool{}, false
	for range maxStepCount {
		previous := t.registers.PC()
		isVisited[previous], isPrecise = true, isPrecise || readsCycleCounter(image[previous-vdso.Start:])
		if err := t.step(); err != nil {
			return err
		}
		if next := t.registers.PC(); !vdso.containsFunction(next) || t.isInRestartedCall() || isPrecise && next < previous && isVisited[next] {
			return nil
		}
	}
	return ErrInVDSO
}

// step executes at most one instruction, and makes the result the registers with which the thread resumes.
func (t *Thread) step() error {
	if err := t.continueToEvent(unix.PTRACE_SINGLESTEP); err != nil {
		return err
	}
	registers, err := t.getRegisters()
	if err != nil {
		return err
	}
	if t.registers = registers; t.isInEventStop() || t.event.StopSignal() == unix.SIGTRAP {
		return nil
	}
	return t.deferSignal()
}

// leaveVDSOBeforeHandler handles the stop before the delivery of signal, and reports whether the thread has
// run. A handler that interrupts the vDSO could last until a restore, and LeaveVDSO cannot reach its caller.
// Afterward the thread is again stopped before the delivery of a signal, which has the same siginfo_t.
func (t *Thread) leaveVDSOBeforeHandler(signal unix.Signal) (hasRun bool) {
	vdso, err := FindVDSO(t.TID)
	if err != nil || !vdso.containsFunction(t.registers.PC()) || t.isInRestartedCall() {
		return false
	}
	var info unix.Siginfo
	status, err := procfs.ReadStatus(t.TID)
	if err == nil {
		_, err = t.request(unix.PTRACE_GETSIGINFO, 0, unsafe.Pointer(&info))
	}
	isFault := info.Code > 0 && slices.Contains([]unix.Signal{unix.SIGSEGV, unix.SIGBUS, unix.SIGILL, unix.SIGTRAP}, signal)
	if err != nil || isFault || status.CaughtSignals&(1<<(signal-1)) == 0 || status.PendingSignals&trapMask != 0 || t.hold() != nil {
		return false
	}
	// Apart from ErrInVDSO, after which the handler must run all the same, the calls fail only for a thread that was killed.
	_ = t.LeaveVDSO(vdso)
	if t.isInSyscallStop() || t.isInEventStop() {
		_ = t.stopBeforeSignal(status.PID)
	}
	_, _ = t.request(unix.PTRACE_SETSIGINFO, 0, unsafe.Pointer(&info))
	_ = t.reinstateState(t.registers)
	return true
}

// stopBeforeSignal brings a held thread of process pid to the stop at which a tracer can deliver a signal.
func (t *Thread) stopBeforeSignal(pid int) error {
	// A tracer also sees a signal that is ignored.
	err := errors.Join(t.setSignalMask(^uint64(trapMask)), unix.Tgkill(pid, t.TID, unix.SIGTRAP))
	for err == nil && (t.event.StopSignal() != unix.SIGTRAP || t.isInEventStop()) {
		if err = t.continueToEvent(unix.PTRACE_CONT); err == nil && !t.isInEventStop() && t.event.StopSignal() != unix.SIGTRAP {
			err = t.deferSignal()
		}
	}
	return err
}
