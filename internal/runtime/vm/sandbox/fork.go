package sandbox

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxSignal     = 64
	signalSetSize = 8
	signalIgnore  = 1 // SIG_IGN
)

// signalAction is the kernel's struct sigaction. Its zero value selects the default action.
type signalAction struct {
	handler, flags, restorer, mask uint64
}

// cloneArguments is the kernel's struct clone_args, up to set_tid_size.
type cloneArguments struct {
	flags, pidfd, childTID, parentTID, exitSignal, stack, stackSize, tls, setTID, setTIDSize uint64
}

func listCatchableSignals() []syscall.Signal {
	var signals []syscall.Signal
	for number := syscall.Signal(1); number <= maxSignal; number++ {
		if number != unix.SIGKILL && number != unix.SIGSTOP {
			signals = append(signals, number)
		}
	}
	return signals
}

func setSignalAction(number syscall.Signal, action *signalAction) error {
	_, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(number), uintptr(unsafe.Pointer(action)), 0, signalSetSize, 0, 0)
	if errno != 0 {
		return errno
	}
	return nil
}

// childStep is one system call of a forked child.
type childStep struct {
	description string
	number      uintptr
	arguments   [4]uintptr
}

// childProgram is the list of system calls that a child makes between fork and execve, where it
// cannot use the Go runtime. syscall.ForkExec cannot select the PID, and its vfork fails with a new
// time namespace before Linux 6.2.
type childProgram struct {
	steps  []childStep
	pinner runtime.Pinner
}

// stepError reports the step at which a child failed.
type stepError struct {
	step  childStep
	errno syscall.Errno
}

func (e *stepError) Error() string { return fmt.Sprintf("%s: %v", e.step.description, e.errno) }
func (e *stepError) Unwrap() error { return e.errno }

func (p *childProgram) addStep(description string, number uintptr, arguments ...uintptr) {
	step := childStep{description: description, number: number}
	copy(step.arguments[:], arguments)
	p.steps = append(p.steps, step)
}

// pin returns an address of value that stays valid until the program is released.
func pin[T any](program *childProgram, value *T) uintptr {
	program.pinner.Pin(value)
	return uintptr(unsafe.Pointer(value))
}

func (p *childProgram) release() { p.pinner.Unpin() }

// start runs the program in a child with the given PID, and returns once its last step, an execve,
// has succeeded. The program may replace descriptors below descriptorLimit.
func (p *childProgram) start(pid, descriptorLimit int) error {
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer reader.Close()
	errorDescriptor, err := unix.FcntlInt(writer.Fd(), unix.F_DUPFD_CLOEXEC, descriptorLimit)
	writer.Close()
	if err != nil {
		return fmt.Errorf("duplicate error pipe: %w", err)
	}
	tid := int32(pid)
	arguments := cloneArguments{exitSignal: uint64(unix.SIGCHLD), setTID: uint64(pin(p, &tid)), setTIDSize: 1}
	errno := forkAndRunSteps(&arguments, p.steps, uintptr(errorDescriptor))
	unix.Close(errorDescriptor)
	if errno != 0 {
		return fmt.Errorf("create process with guest PID %d: %w", pid, errno)
	}
	report, err := io.ReadAll(reader)
	if err != nil || len(report) == 0 {
		return err
	}
	if _, err := waitForChild(pid); err != nil {
		return err
	}
	return &stepError{p.steps[binary.NativeEndian.Uint32(report)], syscall.Errno(binary.NativeEndian.Uint32(report[4:]))}
}

// forkAndRunSteps returns only in the parent. If a step fails, the child writes its index and
// errno to errorDescriptor and exits. The child must not allocate or grow its stack.
//
//go:nosplit
//go:norace
//go:nocheckptr
func forkAndRunSteps(arguments *cloneArguments, steps []childStep, errorDescriptor uintptr) syscall.Errno {
	pid, _, errno := syscall.RawSyscall6(unix.SYS_CLONE3, uintptr(unsafe.Pointer(arguments)), unsafe.Sizeof(*arguments), 0, 0, 0, 0)
	if errno != 0 || pid != 0 {
		return errno
	}
	for index := range steps {
		step := &steps[index]
		_, _, errno = syscall.RawSyscall6(step.number, step.arguments[0], step.arguments[1], step.arguments[2], step.arguments[3], 0, 0)
		if errno != 0 {
			report := [2]uint32{uint32(index), uint32(errno)}
			_, _, _ = syscall.RawSyscall6(unix.SYS_WRITE, errorDescriptor, uintptr(unsafe.Pointer(&report)), unsafe.Sizeof(report), 0, 0, 0)
			break
		}
	}
	for {
		_, _, _ = syscall.RawSyscall6(unix.SYS_EXIT_GROUP, 1, 0, 0, 0, 0, 0)
	}
}

func waitForChild(pid int) (syscall.WaitStatus, error) {
	var status syscall.WaitStatus
	if _, err := syscall.Wait4(pid, &status, unix.WUNTRACED, nil); err != nil {
		return 0, fmt.Errorf("wait for guest PID %d: %w", pid, err)
	}
	return status, nil
}
