package ptrace

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// The work area holds the code, data and call table of a batch. It lies below the load address of
// every executable.
const (
	WorkAreaStart = 0x100000
	WorkAreaEnd   = 0x380000

	dataStart     = WorkAreaStart + 128
	callEntrySize = 64 // the number, six arguments, and the flag mayFail, which the result replaces
	maxErrno      = 4095
	minSplitBytes = 256 << 10
)

// Batch is a list of system calls that a thread runs with a single ptrace round trip.
// The zero value is an empty batch. A batch runs once.
type Batch struct {
	parts []*batchPart
}

// batchPart holds calls with the data that is in the work area while they run.
type batchPart struct {
	data  []byte
	calls []*Call
}

func (b *Batch) getLastPart() *batchPart {
	if len(b.parts) == 0 {
		b.parts = append(b.parts, &batchPart{})
	}
	return b.parts[len(b.parts)-1]
}

// AllowSplit declares that no later call uses an earlier buffer. A loop whose length depends on the
// guest calls it in each iteration, so that the data of all calls need not fit into the work area at once.
func (b *Batch) AllowSplit() {
	if len(b.getLastPart().data) >= minSplitBytes {
		b.parts = append(b.parts, &batchPart{})
	}
}

// Call is one system call of a batch.
type Call struct {
	// Result is the return value, once the batch has run.
	Result uint64

	operation string
	number    uint64
	arguments [6]uint64
	mayFail   bool
}

// AllowFailure lets the batch continue if the call fails.
func (c *Call) AllowFailure() *Call {
	c.mayFail = true
	return c
}

// GetError returns the error of a call that has run, or nil.
func (c *Call) GetError() error {
	if errno := -c.Result; errno != 0 && errno <= maxErrno {
		return fmt.Errorf("%s (system call %d, arguments %#x): %w", c.operation, c.number, c.arguments, unix.Errno(errno))
	}
	return nil
}

// Add appends a system call. operation describes it in error messages.
func (b *Batch) Add(operation string, number uint64, arguments ...uint64) *Call {
	call := &Call{operation: operation, number: number}
	copy(call.arguments[:], arguments)
	part := b.getLastPart()
	part.calls = append(part.calls, call)
	return call
}

// Buffer is memory in the work area.
type Buffer struct {
	// Address is the address in the tracee.
	Address uint64

	part *batchPart
	size int
}

// GetBytes returns the contents, which after the batch has run include what its calls wrote.
func (b Buffer) GetBytes() []byte {
	return slices.Clip(b.part.data[b.Address-dataStart:][:b.size])
}

// GetWord returns the 64-bit word with the given index.
func (b Buffer) GetWord(index int) uint64 { return binary.NativeEndian.Uint64(b.GetBytes()[8*index:]) }

// Allocate returns a buffer of size zero bytes.
func (b *Batch) Allocate(size int) Buffer {
	part := b.getLastPart()
	buffer := Buffer{Address: dataStart + uint64(len(part.data)), part: part, size: size}
	part.data = append(part.data, make([]byte, (size+7)&^7)...)
	return buffer
}

// PutBytes returns the address of a copy of data, followed by a zero byte.
func (b *Batch) PutBytes(data []byte) uint64 {
	buffer := b.Allocate(len(data) + 1)
	copy(buffer.GetBytes(), data)
	return buffer.Address
}

// PutWords returns the address of an array of 64-bit words.
func (b *Batch) PutWords(words ...uint64) uint64 {
	part := b.getLastPart()
	address := dataStart + uint64(len(part.data))
	part.data = appendWords(part.data, words...)
	return address
}

func appendWords(data []byte, words ...uint64) []byte {
	for _, word := range words {
		data = binary.NativeEndian.AppendUint64(data, word)
	}
	return data
}

// Run runs the calls of batch in order, and stops at the first that fails and is not allowed to.
// The thread's process must have a work area.
func (t *Thread) Run(batch *Batch) error {
	for _, part := range batch.parts {
		capacity := (WorkAreaEnd - dataStart - len(part.data)) / callEntrySize
		if capacity < 1 {
			return fmt.Errorf("run system calls in thread %d: %d bytes of arguments exceed the work area", t.TID, len(part.data))
		}
		for calls := range slices.Chunk(part.calls, capacity) {
			if err := t.runCalls(part.data, calls); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *Thread) runCalls(data []byte, calls []*Call) error {
	const dataOffset = dataStart - WorkAreaStart
	tableOffset := dataOffset + len(data)
	area := make([]byte, tableOffset, tableOffset+len(calls)*callEntrySize)
	copy(area, batchCode)
	copy(area[dataOffset:], data)
	for _, call := range calls {
		area = appendWords(appendWords(area, call.number), call.arguments[:]...)
		if call.mayFail {
			area = appendWords(area, 1)
		} else {
			area = appendWords(area, 0)
		}
	}
	if err := t.writeMemory(WorkAreaStart, area); err != nil {
		return err
	}
	if err := t.setRegisters(t.buildBatchRegisters(WorkAreaStart+uint64(tableOffset), WorkAreaStart+uint64(len(area)))); err != nil {
		return err
	}
	if err := t.continueToBatchEnd(); err != nil {
		return err
	}
	if err := t.readMemory(WorkAreaStart, area); err != nil {
		return err
	}
	copy(data, area[dataOffset:])
	for index, call := range calls {
		call.Result = binary.NativeEndian.Uint64(area[tableOffset+(index+1)*callEntrySize-8:])
		if err := call.GetError(); err != nil && !call.mayFail {
			return err
		}
	}
	return nil
}

// continueToBatchEnd runs the thread until it sends itself SIGSTOP. A breakpoint would not do: the
// kernel resets the handler of a SIGTRAP that is blocked or ignored.
func (t *Thread) continueToBatchEnd() error {
	for {
		if err := t.continueToEvent(unix.PTRACE_CONT); err != nil {
			return err
		}
		if t.isInEventStop() {
			continue
		}
		registers, err := t.getRegisters()
		if err != nil {
			return err
		}
		if t.event.StopSignal() == unix.SIGSTOP && registers.PC() == batchEndAddress {
			return nil
		}
		if err := t.deferSignal(); err != nil {
			return err
		}
	}
}

// deferSignal handles a signal that interrupts an injection. Only SIGSTOP and faults can.
func (t *Thread) deferSignal() error {
	if signal := t.event.StopSignal(); signal != unix.SIGSTOP {
		return fmt.Errorf("thread %d received signal %d during an injected system call", t.TID, signal)
	}
	t.HasStopPending = t.HasStopPending || !t.isStoppedForHoldSignal()
	return nil
}

// RunOne runs one system call without a work area, using an instruction of vdso. The call may
// move the vDSO.
func (t *Thread) RunOne(vdso VDSO, operation string, number uint64, arguments ...uint64) error {
	call := new(Batch).Add(operation, number, arguments...)
	address, err := vdso.findSyscallInstruction()
	if err != nil {
		return err
	}
	if err := t.runAt(address, call, 0); err != nil {
		return err
	}
	return call.GetError()
}

// runAt runs call with the instruction at address, and sets its result. signal, unless it is 0, is the one that the
// thread has stopped for.
func (t *Thread) runAt(address uint64, call *Call, signal unix.Signal) error {
	if err := t.setRegisters(t.buildCallRegisters(address, call)); err != nil {
		return err
	}
	for stopCount := 0; stopCount < 2; signal = 0 { // at the entry and at the exit of the call
		t.hasEvent = false
		if err := unix.PtraceSyscall(t.TID, int(signal)); err != nil && !t.hasExited {
			return fmt.Errorf("run a system call in thread %d: %w", t.TID, err)
		}
		if err := t.waitForEvent(); err != nil {
			return err
		}
		if t.isInSyscallStop() {
			stopCount++
		} else if !t.isInEventStop() {
			if err := t.deferSignal(); err != nil {
				return err
			}
		}
	}
	registers, err := t.getRegisters()
	call.Result = getSyscallResult(&registers)
	return err
}

// MapWorkArea creates the work area of the thread's process.
func (t *Thread) MapWorkArea(vdso VDSO) error {
	return t.RunOne(vdso, "map the work area", unix.SYS_MMAP, WorkAreaStart, WorkAreaEnd-WorkAreaStart,
		unix.PROT_READ|unix.PROT_WRITE|unix.PROT_EXEC, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_FIXED_NOREPLACE, ^uint64(0), 0)
}

// UnmapWorkArea removes the work area of the thread's process.
func (t *Thread) UnmapWorkArea(vdso VDSO) error {
	return t.RunOne(vdso, "unmap the work area", unix.SYS_MUNMAP, WorkAreaStart, WorkAreaEnd-WorkAreaStart)
}

// Terminate makes the thread's process, which must have no other thread, a zombie with the given
// status. The status never says that a core was dumped.
func (t *Thread) Terminate(status unix.WaitStatus) error {
	var batch Batch
	if !status.Signaled() {
		batch.Add("exit", unix.SYS_EXIT_GROUP, uint64(status.ExitStatus()))
		if err := t.Run(&batch); !errors.Is(err, ErrThreadExited) {
			return fmt.Errorf("terminate process %d: %w", t.TID, err)
		}
		return nil
	}
	signal := status.Signal()
	if signal == unix.SIGKILL {
		return t.Kill()
	}
	batch.Add("disable core dumps", unix.SYS_SETRLIMIT, unix.RLIMIT_CORE, batch.PutWords(0, 0))
	batch.Add("reset the signal action", unix.SYS_RT_SIGACTION, uint64(signal), batch.PutWords(0, 0, 0, 0), 0, 8)
	if err := t.Run(&batch); err != nil {
		return err
	}
	if err := errors.Join(t.setSignalMask(^uint64(1<<(signal-1))), unix.PtraceCont(t.TID, int(signal))); err != nil {
		return fmt.Errorf("terminate process %d with signal %d: %w", t.TID, signal, err)
	}
	return t.waitForExit()
}
