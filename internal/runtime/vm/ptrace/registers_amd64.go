package ptrace

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// noSyscall in orig_rax tells the kernel that it has no system call to restart.
	noSyscall = ^uint64(0)
	trapFlag  = 0x100

	registerCount        = unsafe.Sizeof(unix.PtraceRegs{}) / 8
	maxExtendedStateSize = 16 << 10
)

func listArguments(registers *unix.PtraceRegs) [6]*uint64 {
	return [6]*uint64{&registers.Rdi, &registers.Rsi, &registers.Rdx, &registers.R10, &registers.R8, &registers.R9}
}

func getSyscallResult(registers *unix.PtraceRegs) uint64 { return registers.Rax }

func (t *Thread) buildInjectionRegisters(address uint64) unix.PtraceRegs {
	registers := t.registers
	registers.Rip, registers.Orig_rax = address, noSyscall
	registers.Eflags &^= trapFlag
	// sigaltstack fails while the stack pointer is on the alternate stack.
	registers.Rsp = WorkAreaEnd
	return registers
}

func (t *Thread) buildBatchRegisters(tableStart, tableEnd uint64) unix.PtraceRegs {
	registers := t.buildInjectionRegisters(WorkAreaStart)
	registers.Rbx, registers.Rbp = tableStart, tableEnd
	return registers
}

func (t *Thread) buildCallRegisters(address uint64, call *Call) unix.PtraceRegs {
	registers := t.buildInjectionRegisters(address)
	registers.Rax = call.number
	for index, register := range listArguments(&registers) {
		*register = call.arguments[index]
	}
	return registers
}

// CPUState is what another thread, on any compatible host, needs to continue a thread's execution.
type CPUState struct {
	Registers         []uint64 // struct user_regs_struct
	ExtendedRegisters []byte   // the XSAVE area
	// RemainingTimeout is set if the thread is in a system call that has a relative timeout.
	RemainingTimeout *time.Duration
}

// GetCPUState returns the state of a thread on which Normalize has been called.
func (t *Thread) GetCPUState() (CPUState, error) {
	extended := make([]byte, maxExtendedStateSize)
	vector := unix.Iovec{Base: &extended[0], Len: maxExtendedStateSize}
	if _, err := t.request(unix.PTRACE_GETREGSET, unix.NT_X86_XSTATE, unsafe.Pointer(&vector)); err != nil {
		return CPUState{}, err
	}
	registers := t.buildPortableRegisters()
	state := CPUState{
		Registers:         slices.Clone((*[registerCount]uint64)(unsafe.Pointer(&registers))[:]),
		ExtendedRegisters: extended[:vector.Len],
	}
	if t.wait.deadline != 0 {
		state.RemainingTimeout = new(t.wait.getRemainingTimeout())
	}
	return state, nil
}

// SetCPUState sets the state with which the thread resumes.
func (t *Thread) SetCPUState(state CPUState) error {
	if len(state.Registers) != int(registerCount) || len(state.ExtendedRegisters) == 0 {
		return fmt.Errorf("set the state of thread %d: %d registers and %d bytes of extended registers are invalid",
			t.TID, len(state.Registers), len(state.ExtendedRegisters))
	}
	copy((*[registerCount]uint64)(unsafe.Pointer(&t.registers))[:], state.Registers)
	if t.wait = (Wait{}); state.RemainingTimeout != nil {
		t.wait.deadline = computeDeadline(*state.RemainingTimeout)
	}
	if hasTileData(state.ExtendedRegisters) {
		if err := t.allocateTileState(); err != nil {
			return fmt.Errorf("allocate the AMX state of thread %d: %w", t.TID, err)
		}
	}
	vector := unix.Iovec{Base: &state.ExtendedRegisters[0], Len: uint64(len(state.ExtendedRegisters))}
	_, err := t.request(unix.PTRACE_SETREGSET, unix.NT_X86_XSTATE, unsafe.Pointer(&vector))
	return err
}

func hasTileData(extended []byte) bool {
	const componentMaskOffset = 512 // XSTATE_BV
	return len(extended) >= componentMaskOffset+8 && binary.NativeEndian.Uint64(extended[componentMaskOffset:])&(1<<tileDataFeature) != 0
}

// allocateTileState makes the thread use a tile. The kernel enlarges its XSAVE buffer only at that
// first use, and rejects tile data until then. The process must have a work area.
func (t *Thread) allocateTileState() error {
	// Palette 1, and tile 0 with 16 rows of 64 bytes.
	configuration := [64]byte{0: 1, 16: 64, 48: 16}
	if err := errors.Join(t.writeMemory(WorkAreaStart, batchCode), t.writeValues(dataStart, configuration, tileCode)); err != nil {
		return err
	}
	registers := t.buildBatchRegisters(dataStart, dataStart)
	registers.Rip = dataStart + uint64(len(configuration))
	if err := t.setRegisters(registers); err != nil {
		return err
	}
	return t.continueToBatchEnd()
}

// Operations of arch_prctl.
const (
	getPermittedFeatures = 0x1022
	requestFeature       = 0x1023
	tileDataFeature      = 18
)

// AddGetRegisterFeatures adds a call that stores the mask of the XSAVE components that the process
// may use in the returned buffer.
func (b *Batch) AddGetRegisterFeatures() Buffer {
	mask := b.Allocate(8)
	b.Add("get the permitted XSAVE components", unix.SYS_ARCH_PRCTL, getPermittedFeatures, mask.Address)
	return mask
}

// AddRequestRegisterFeatures adds the calls that permit the XSAVE components in mask.
func (b *Batch) AddRequestRegisterFeatures(mask uint64) {
	if mask&(1<<tileDataFeature) != 0 {
		b.Add("request AMX registers", unix.SYS_ARCH_PRCTL, requestFeature, tileDataFeature)
	}
}
