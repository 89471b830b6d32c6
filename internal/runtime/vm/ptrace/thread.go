package ptrace

import (
	"encoding/binary"
	"errors"
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SignalInfoSize is the size of siginfo_t.
const SignalInfoSize = 128

// Thread is a traced thread. While it is stopped all its signals are blocked, so that no handler
// runs during an injected system call.
type Thread struct {
	TID int // in the tracer's PID namespace

	// SignalMask is the mask with which the thread resumes.
	SignalMask uint64
	// IsGroupStopped says that a stop signal had stopped the process before the tracer did.
	IsGroupStopped bool

	tracer    *Tracer
	registers unix.PtraceRegs // the registers with which the thread resumes
	wait      Wait

	event          unix.WaitStatus
	hasEvent       bool
	isHeld         bool
	hasExited      bool
	diesWithTracer bool // PTRACE_O_EXITKILL applies
	HasStopPending bool // SIGSTOP is sent when the thread resumes
	isRequested    bool // the caller of Seize handles its next stop
	isSupervised   bool
	isResuming     bool // its next stop is the one that Resume has requested
	hasTriedLock   bool // tryLock has failed for the signal that is delivered next
	// correct is the pending function of Intercept.
	correct func(*Thread)
}

func (t *Thread) request(request int, address uintptr, data unsafe.Pointer) (int, error) {
	result, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(t.TID), address, uintptr(data), 0, 0)
	if errno != 0 {
		return 0, fmt.Errorf("ptrace request %#x for thread %d: %w", request, t.TID, errno)
	}
	return int(result), nil
}

func (t *Thread) isInEventStop() bool { return t.event>>16 == unix.PTRACE_EVENT_STOP }

func (t *Thread) isInSyscallStop() bool { return t.event.StopSignal() == unix.SIGTRAP|0x80 }

// hold saves the state that injection overwrites.
func (t *Thread) hold() error {
	if err := unix.PtraceSetOptions(t.TID, unix.PTRACE_O_TRACESYSGOOD|unix.PTRACE_O_EXITKILL); err != nil {
		return fmt.Errorf("set options of thread %d: %w", t.TID, err)
	}
	t.diesWithTracer, t.isResuming = true, false
	var err error
	if t.registers, err = t.getRegisters(); err != nil {
		return err
	}
	if _, err := t.request(unix.PTRACE_GETSIGMASK, 8, unsafe.Pointer(&t.SignalMask)); err != nil {
		return err
	}
	err = t.setSignalMask(^uint64(0))
	t.isHeld = err == nil
	return err
}

func (t *Thread) getRegisters() (registers unix.PtraceRegs, err error) {
	_, err = t.request(unix.PTRACE_GETREGS, 0, unsafe.Pointer(&registers))
	return registers, err
}

func (t *Thread) setRegisters(registers unix.PtraceRegs) error {
	_, err := t.request(unix.PTRACE_SETREGS, 0, unsafe.Pointer(&registers))
	return err
}

func (t *Thread) setSignalMask(mask uint64) error {
	_, err := t.request(unix.PTRACE_SETSIGMASK, 8, unsafe.Pointer(&mask))
	return err
}

// IsStopped reports whether the thread is stopped and has not been killed.
func (t *Thread) IsStopped() bool {
	if !t.isHeld || t.hasExited {
		return false
	}
	_, err := t.getRegisters()
	return err == nil
}

// IsStopping reports whether a seized thread has neither stopped nor exited.
func (t *Thread) IsStopping() bool { return !t.isHeld && !t.hasExited }

// continueToEvent lets the thread run with a request such as PTRACE_CONT, and discards the signal
// that it stopped for.
func (t *Thread) continueToEvent(request int) error {
	if err := t.startRunning(request); err != nil {
		return err
	}
	return t.waitForEvent()
}

func (t *Thread) startRunning(request int) error {
	if t.hasExited {
		return nil
	}
	t.hasEvent = false
	_, err := t.request(request, 0, nil)
	return err
}

func (t *Thread) waitForEvent() error {
	if err := t.tracer.waitUntil(func() bool { return t.hasEvent || t.hasExited }); err != nil {
		return err
	}
	if t.hasExited {
		return fmt.Errorf("thread %d has wait status %#x: %w", t.TID, t.event, ErrThreadExited)
	}
	return nil
}

// Resume reinstates the registers and the signal mask, and detaches unless the thread is supervised. vdso is the
// thread's vDSO. A thread that has not stopped yet continues once it does. One that cannot be resumed is killed.
func (t *Thread) Resume(vdso VDSO) error {
	if t.isRequested = false; !t.isHeld || t.hasExited {
		t.tracer.reported = append(t.tracer.reported, t)
		return nil
	}
	err := t.reinstateState(t.prepareContinuation(vdso))
	if err == nil && t.isSupervised {
		// Unlike a detach, PTRACE_CONT alone neither restarts an interrupted call nor reinstates a group stop.
		err, t.isResuming = unix.PtraceInterrupt(t.TID), true
	}
	if err == nil {
		err = t.continueOrDetach(0)
	}
	if err == nil || errors.Is(err, unix.ESRCH) {
		return nil
	}
	return errors.Join(fmt.Errorf("resume thread %d: %w", t.TID, err), unix.Kill(t.TID, unix.SIGKILL))
}

// reinstateState undoes hold.
func (t *Thread) reinstateState(registers unix.PtraceRegs) error {
	t.isHeld, t.hasEvent = false, false
	err := errors.Join(t.setRegisters(registers), t.setSignalMask(t.SignalMask))
	if err == nil && t.HasStopPending {
		err, t.HasStopPending = unix.Kill(t.TID, unix.SIGSTOP), false
	}
	if err == nil && t.isSupervised {
		err, t.diesWithTracer = unix.PtraceSetOptions(t.TID, supervisionOptions), false
	}
	return err
}

// Kill kills the thread's process, which must have no other thread, and hands the zombie to its parent.
func (t *Thread) Kill() error {
	if err := unix.Kill(t.TID, unix.SIGKILL); err != nil {
		return fmt.Errorf("kill process %d: %w", t.TID, err)
	}
	return t.waitForExit()
}

func (t *Thread) waitForExit() error { return t.tracer.waitUntil(func() bool { return t.hasExited }) }

// ListPendingSignals returns the siginfo_t of each signal that is queued for the thread or, with
// isShared, for its process.
func (t *Thread) ListPendingSignals(isShared bool) ([][]byte, error) {
	arguments := struct {
		offset       uint64
		flags, count uint32
	}{count: 1}
	if isShared {
		arguments.flags = unix.PTRACE_PEEKSIGINFO_SHARED
	}
	var signals [][]byte
	for ; ; arguments.offset++ {
		info := make([]byte, SignalInfoSize)
		count, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_PEEKSIGINFO, uintptr(t.TID),
			uintptr(unsafe.Pointer(&arguments)), uintptr(unsafe.Pointer(&info[0])), 0, 0)
		if errno != 0 {
			return nil, fmt.Errorf("list pending signals of thread %d: %w", t.TID, errno)
		}
		if count == 0 {
			return signals, nil
		}
		if !isHoldSignal(info) {
			signals = append(signals, info)
		}
	}
}

// Rseq is a thread's registration for restartable sequences. Address is 0 if it has none.
type Rseq struct {
	Address         uint64
	Size, Signature uint32
	_               [2]uint32
}

// GetRseq returns the thread's registration for restartable sequences.
func (t *Thread) GetRseq() (Rseq, error) {
	var rseq Rseq
	_, err := t.request(unix.PTRACE_GET_RSEQ_CONFIGURATION, unsafe.Sizeof(rseq), unsafe.Pointer(&rseq))
	return rseq, err
}

// abortCriticalSection does what the kernel does to a thread that is preempted in an rseq critical
// section. The kernel cannot: when it next looks, the thread is running injected code.
func (t *Thread) abortCriticalSection() error {
	rseq, err := t.GetRseq()
	if err != nil || rseq.Address == 0 {
		return err
	}
	var area struct{ CPU, SectionAddress uint64 }
	if err := t.readValue(rseq.Address, &area); err != nil || area.SectionAddress == 0 {
		return err
	}
	var section struct{ Version, Start, Length, AbortAddress uint64 }
	if err := t.readValue(area.SectionAddress, &section); err != nil {
		return err
	}
	if t.registers.PC()-section.Start < section.Length {
		t.registers.SetPC(section.AbortAddress)
	}
	return nil
}

func (t *Thread) readValue(address uint64, value any) error {
	buffer := make([]byte, binary.Size(value))
	if err := t.readMemory(address, buffer); err != nil {
		return err
	}
	_, err := binary.Decode(buffer, binary.NativeEndian, value)
	return err
}

// writeValues stores values one after another at address.
func (t *Thread) writeValues(address uint64, values ...any) (err error) {
	var data []byte
	for _, value := range values {
		if data, err = binary.Append(data, binary.NativeEndian, value); err != nil {
			return err
		}
	}
	return t.writeMemory(address, data)
}

func (t *Thread) readMemory(address uint64, buffer []byte) error {
	return t.transferMemory(unix.ProcessVMReadv, address, buffer)
}

func (t *Thread) writeMemory(address uint64, data []byte) error {
	return t.transferMemory(unix.ProcessVMWritev, address, data)
}

func (t *Thread) transferMemory(transfer func(int, []unix.Iovec, []unix.RemoteIovec, uint) (int, error), address uint64, buffer []byte) error {
	local := []unix.Iovec{{Base: &buffer[0], Len: uint64(len(buffer))}}
	count, err := transfer(t.TID, local, []unix.RemoteIovec{{Base: uintptr(address), Len: len(buffer)}}, 0)
	if err == nil && count < len(buffer) {
		err = unix.EFAULT
	}
	if err != nil {
		return fmt.Errorf("access %d bytes at %#x in thread %d: %w", len(buffer), address, t.TID, err)
	}
	return nil
}
