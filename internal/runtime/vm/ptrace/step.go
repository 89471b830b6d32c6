package ptrace

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
)

// maxStepCount is several times the longest path through a clock function.
const maxStepCount = 1000

// LeaveVDSO lets a thread that is in a function of the vDSO return from it. A restored thread would
// otherwise combine the clock data of two hosts. A function whose data changes faster than the
// thread steps never returns, and stays at the start of its retry loop, where it holds no such data.
// Neither does one that has fallen back to a system call, which the agent interrupts during a freeze.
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
	isVisited := map[uint64]bool{}
	for range maxStepCount {
		previous := t.registers.PC()
		isVisited[previous] = true
		if err := t.step(); err != nil {
			return err
		}
		if next := t.registers.PC(); !vdso.containsFunction(next) || t.isInRestartedCall() || next < previous && isVisited[next] {
			break
		}
	}
	return t.setSignalMask(^uint64(0))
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
