package ptrace

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

// maxStepCount is several times the longest path through a clock function.
const maxStepCount = 1000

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
	// A step would reset an ignored SIGTRAP to its default action, and consume a pending one.
	const trapMask = 1 << (unix.SIGTRAP - 1)
	if status, err := procfs.ReadStatus(t.TID); err != nil || (status.IgnoredSignals|status.PendingSignals)&trapMask != 0 {
		return err
	}
	if err := errors.Join(t.setRegisters(t.registers), t.setSignalMask(^uint64(trapMask))); err != nil {
		return err
	}
	return errors.Join(t.stepOutOfVDSO(vdso), t.setSignalMask(^uint64(0)))
}

func (t *Thread) stepOutOfVDSO(vdso VDSO) error {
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
