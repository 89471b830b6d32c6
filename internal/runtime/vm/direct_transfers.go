package vm

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pidfd"
	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/runtime/vm/fileview"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
)

// A direct transfer pins the pages of its buffer. If they belong to a mapping of a job file, a write or an mmap of that file
// can drop them from the page cache meanwhile, and the data with them (journal/mapped-files.md). So a VM with such a
// mapping reads host files through the page cache, which pins nothing, and repeats an affected process_vm_writev.

// MemoryWriteSyscall, if it is in Sandbox.NotifySyscalls, makes the sandbox notify shared mappings and DirectTransferSyscalls.
const MemoryWriteSyscall = unix.SYS_PROCESS_VM_WRITEV

// DirectTransferSyscalls are the calls for ServeDirectTransfer, with the fcntl that sets O_DIRECT.
var DirectTransferSyscalls = []int{MemoryWriteSyscall, unix.SYS_OPEN, unix.SYS_OPENAT, unix.SYS_OPENAT2}

// maxTransferAttemptCount bounds the repetitions of one process_vm_writev.
const maxTransferAttemptCount = 1000

// JobMount is the file system that holds the job's files.
type JobMount interface {
	GetDeviceNumber() uint64
	// CountWritebacks increases before the kernel drops a page that a transfer has pinned.
	CountWritebacks() uint64
}

type directTransferState struct {
	hasSharedMapping      atomic.Bool
	clearOnce, searchOnce sync.Once
}

// PrepareSharedMapping precedes a shared mapping of a job file that is open for writing.
func (vm *VM) PrepareSharedMapping(mount JobMount) {
	vm.directTransfers.clearOnce.Do(func() {
		vm.directTransfers.hasSharedMapping.Store(true)
		for _, pid := range proctree.ListTree(vm.sandbox.GetInitPID()) {
			numbers, _ := procfs.ListDescriptorNumbers(pid) // A process that has exited has none.
			for _, number := range numbers {
				clearDirectFlag(pid, number, mount)
			}
		}
	})
}

// clearDirectFlag removes O_DIRECT from a host file. Its calls fail only if the descriptor has been closed.
func clearDirectFlag(pid, number int, mount JobMount) {
	var file unix.Statx_t
	if info, err := procfs.ReadDescriptorInfo(pid, number); err != nil || info.Flags&unix.O_DIRECT == 0 ||
		unix.Statx(unix.AT_FDCWD, procfs.FormatPath(pid, fmt.Sprint("fd/", number)), unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &file) != nil ||
		file.Mode&unix.S_IFMT != unix.S_IFREG || unix.Mkdev(file.Dev_major, file.Dev_minor) == mount.GetDeviceNumber() {
		return
	}
	descriptor, err := pidfd.FetchDescriptor(pid, number)
	if err != nil {
		return
	}
	defer unix.Close(descriptor)
	if flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0); err == nil {
		_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, flags&^unix.O_DIRECT)
	}
}

func listSharedMappings(pid int, mount JobMount) []procfs.Mapping {
	mappings, _ := procfs.ReadMappings(pid) // A process that has exited has none.
	return slices.DeleteFunc(mappings, func(m procfs.Mapping) bool { return !m.IsShared || m.Device != mount.GetDeviceNumber() })
}

// hasSharedJobMapping also finds the mappings that a restore has created.
func (vm *VM) hasSharedJobMapping(mount JobMount) bool {
	vm.directTransfers.searchOnce.Do(func() {
		if slices.ContainsFunc(proctree.ListTree(vm.sandbox.GetInitPID()), func(pid int) bool { return len(listSharedMappings(pid, mount)) > 0 }) {
			vm.directTransfers.hasSharedMapping.Store(true)
		}
	})
	return vm.directTransfers.hasSharedMapping.Load()
}

// DirectCall is a call that ServeDirectTransfer answers.
type DirectCall interface {
	fileview.Call
	ReadMemory(address uint64, length int) ([]byte, error)
}

// ServeDirectTransfer answers call. If its data cannot be stored, it calls fail before the thread continues.
func (vm *VM) ServeDirectTransfer(call DirectCall, mount JobMount, fail func(error)) {
	threadID, number, arguments := call.GetRequest()
	if number == MemoryWriteSyscall {
		vm.serveMemoryWrite(call, mount, fail)
		return
	}
	if number == unix.SYS_OPENAT2 {
		if flags, err := call.ReadMemory(arguments[2], 8); err != nil || binary.NativeEndian.Uint64(flags)&unix.O_DIRECT == 0 {
			call.RunNatively()
			return
		}
	}
	vm.runAndCorrect(call, func(thread *ptrace.Thread) {
		descriptor := int(thread.GetResult())
		if descriptor < 0 || !vm.hasSharedJobMapping(mount) {
			return
		}
		if number == unix.SYS_FCNTL {
			descriptor = int(int32(arguments[0]))
		}
		if status, err := procfs.ReadStatus(threadID); err == nil {
			clearDirectFlag(status.PID, descriptor, mount)
		}
	})
}

func (vm *VM) serveMemoryWrite(call DirectCall, mount JobMount, fail func(error)) {
	if !vm.hasSharedJobMapping(mount) || !vm.writesToJobMapping(call, mount) {
		call.RunNatively()
		return
	}
	_, _, arguments := call.GetRequest()
	arguments[0] = sandbox.MarkFirstArgument(arguments[0])
	writebackCount := mount.CountWritebacks()
	vm.runAndCorrect(call, func(thread *ptrace.Thread) {
		for attempt := 0; thread.GetResult() > 0 && writebackCount != mount.CountWritebacks(); attempt++ {
			if attempt == maxTransferAttemptCount {
				fail(errors.New("each attempt of process_vm_writev to store into a shared mapping of a job file coincided with a writeback"))
				return
			}
			writebackCount = mount.CountWritebacks()
			thread.ReplaceInterceptedCall(MemoryWriteSyscall, arguments[:]...)
		}
	})
}

// writesToJobMapping reports whether a remote vector of process_vm_writev overlaps a shared mapping of a job file.
func (vm *VM) writesToJobMapping(call DirectCall, mount JobMount) bool {
	const vectorSize, maxVectorCount = 16, 1024
	_, _, arguments := call.GetRequest()
	vectors, _ := call.ReadMemory(arguments[3], vectorSize*int(min(arguments[4], maxVectorCount))) // After an error, the call fails too.
	for _, mapping := range listSharedMappings(vm.findThread(int(int32(arguments[0]))), mount) {
		for vector := range slices.Chunk(vectors, vectorSize) {
			if start := binary.NativeEndian.Uint64(vector); start < mapping.End && start+binary.NativeEndian.Uint64(vector[8:]) > mapping.Start {
				return true
			}
		}
	}
	return false
}
