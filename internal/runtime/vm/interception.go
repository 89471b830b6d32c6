package vm

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/runtime/vm/fileview"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
)

// errRestartSyscall is the kernel's ERESTARTSYS. Only a thread that is about to stop may get it.
const errRestartSyscall = unix.Errno(512)

// attach calls request, which attaches the tracer to a thread. It waits until the watchdog has handed the thread
// over, and repeats any other failure once, because that tracer may have detached before its ID was read.
func (s *Supervisor) attach(threadID int, request func() error) error {
	for failureCount := 0; ; {
		err := request()
		if !errors.Is(err, unix.EPERM) {
			return err
		}
		if status, _ := procfs.ReadStatus(threadID); s.watchdog.ReleaseTracees(status.TracerTID) {
			failureCount = 0
		} else if failureCount++; failureCount == 2 {
			return err
		}
	}
}

func (s *Supervisor) intercept(threadID int, release func(), correct func(*ptrace.Thread)) error {
	return s.attach(threadID, func() error { return s.tracer.Intercept(threadID, release, correct) })
}

// runAndCorrect lets the thread make call itself, so that paths, permissions and errors are exactly its own,
// and runs correct before the thread returns to user mode.
func (vm *VM) runAndCorrect(call fileview.Call, correct func(*ptrace.Thread)) {
	threadID, _, _ := call.GetRequest()
	if err := vm.intercept(threadID, call.RunNatively, correct); errors.Is(err, ptrace.ErrHeld) {
		call.Respond(0, errRestartSyscall)
	} else if err != nil {
		call.RunNatively() // The thread was killed, or a debugger traces it.
	}
}

// runAndUpdate is runAndCorrect for the result of a successful call.
func (vm *VM) runAndUpdate(call fileview.Call, update func()) {
	vm.runAndCorrect(call, func(thread *ptrace.Thread) {
		if thread.GetResult() >= 0 {
			update()
		}
	})
}

// CorrectOffset calls release, which lets a thread return from a write. If that leaves the offset of descriptor at
// assumedOffset, the thread then seeks to trueOffset. Any other offset is the work of another thread.
func (vm *VM) CorrectOffset(threadID, descriptor int, assumedOffset, trueOffset uint64, release func()) {
	if err := vm.intercept(threadID, release, func(thread *ptrace.Thread) {
		if info, err := procfs.ReadDescriptorInfo(threadID, descriptor); err == nil && uint64(info.Offset) == assumedOffset {
			// It fails only if the thread was killed.
			_ = thread.RunAtInterception("set the offset", unix.SYS_LSEEK, uint64(descriptor), trueOffset, unix.SEEK_SET)
		}
	}); err != nil {
		release()
	}
}

// CorrectSeek calls release, which lets a thread return from lseek. If that call has not gone to offset, it is repeated.
func (vm *VM) CorrectSeek(threadID, descriptor int, offset int64, release func()) {
	if err := vm.intercept(threadID, release, func(thread *ptrace.Thread) {
		if result := thread.GetResult(); result != offset && (result >= 0 || offset >= 0) {
			thread.ReplaceInterceptedCall(unix.SYS_LSEEK, uint64(descriptor), uint64(offset), unix.SEEK_SET)
		}
	}); err != nil {
		release()
	}
}

// HasMapping reports whether a process has the file mapped.
func (vm *VM) HasMapping(device, inode uint64) bool {
	return slices.ContainsFunc(proctree.ListTree(vm.sandbox.GetInitPID()), func(pid int) bool {
		mappings, _ := procfs.ReadMappings(pid) // A process that has exited has none.
		return slices.ContainsFunc(mappings, func(mapping procfs.Mapping) bool { return mapping.Device == device && mapping.Inode == inode })
	})
}
