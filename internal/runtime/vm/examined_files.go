package vm

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/fileview"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
)

// A guest can remember the inode number of a host file that it has only passed to stat. The guest library records
// the paths of such files, and serveStat does so for the calls that bypass it. See journal/file-identities.md.

// ObservedSyscalls are the calls for ServeObservedSyscall. A VM that was never restored needs them in Sandbox.TranslatedSyscalls.
var ObservedSyscalls = append(fileview.ListStatSyscalls(), unix.SYS_MREMAP)

// examinedFiles is what serveStat has recorded. Only the tracer's thread accesses it, except for callCount.
type examinedFiles struct {
	// callCount counts towards Config.MaxObservedStatCount.
	callCount atomic.Uint64
	// isKnown holds the files that need no further record. Inode number 0 stands for all files of a device.
	isKnown map[fileview.Key]bool
	paths   []string // since the last snapshot
	// entryCounts holds how often the last snapshot found each path in the log of the guest library.
	entryCounts map[string]int
}

// IsSandboxInit reports whether a host TID is that of the thread from which a VM's guests are forked. It shares their seccomp filter.
func IsSandboxInit(threadID int) bool {
	status, _ := procfs.ReadStatus(threadID)
	return status.GuestTID == guestInitPID
}

// ServeObservedSyscall answers a call of ObservedSyscalls. It blocks for as long as the file system does.
func (vm *VM) ServeObservedSyscall(call fileview.Call) {
	switch threadID, number, _ := call.GetRequest(); {
	case number == unix.SYS_MREMAP:
		vm.serveRemap(call)
	case threadID == vm.sandbox.GetInitPID(), vm.hasStoppedRecording():
		call.RunNatively()
	case vm.view.GetTable() == nil && procfs.IsInLoader(threadID, call.GetInstructionPointer()):
		call.RunNatively() // The loader keeps only the numbers of files that it maps.
	default:
		vm.countObservedStat()
		vm.serveStat(call)
	}
}

// hasStoppedRecording reports whether the VM has exceeded Config.MaxObservedStatCount.
func (vm *VM) hasStoppedRecording() bool {
	return vm.config.MaxObservedStatCount > 0 && vm.examined.callCount.Load() > vm.config.MaxObservedStatCount
}

func (vm *VM) countObservedStat() {
	if limit := vm.config.MaxObservedStatCount; limit > 0 && vm.examined.callCount.Add(1) == limit+1 && vm.config.StatLogPath != "" {
		_ = fileview.StopStatLog(vm.config.StatLogPath) // Otherwise the guest's calls keep arriving here.
	}
}

func (vm *VM) serveStat(call fileview.Call) {
	vm.runAndCorrect(call, func(thread *ptrace.Thread) {
		if thread.GetResult() >= 0 {
			vm.recordExaminedFile(thread, fileview.DecodeStatCall(call), vm.view.TranslateStat(call))
		}
	})
}

func (vm *VM) recordExaminedFile(thread *ptrace.Thread, call fileview.StatCall, key fileview.Key) {
	files, device := &vm.examined, fileview.Key{Device: key.Device}
	if files.isKnown[device] || files.isKnown[key] {
		return
	}
	link, release := openExaminedFile(thread, call)
	defer release()
	path, err := os.Readlink(link)
	if err != nil {
		return
	}
	if files.isKnown == nil {
		files.isKnown = map[fileview.Key]bool{}
	}
	// The class comes first, because statfs would send a request to the job directory.
	var fileSystem unix.Statfs_t
	if class, _ := vm.paths.classify(path); class != classHost || unix.Statfs(link, &fileSystem) != nil || !fileview.HasLocalInodeNumbers(&fileSystem) {
		files.isKnown[device] = true
		return
	}
	files.isKnown[key], files.paths = true, append(files.paths, path)
}

// openExaminedFile returns a link in /proc to the file that call has found, or "". The thread resolves the
// path, which may lead through the job directory.
func openExaminedFile(thread *ptrace.Thread, call fileview.StatCall) (link string, release func()) {
	flags := uint64(unix.O_PATH | unix.O_CLOEXEC)
	if call.Flags&unix.AT_SYMLINK_NOFOLLOW != 0 {
		flags |= unix.O_NOFOLLOW
	}
	formatLink := func(descriptor int32) string { return procfs.FormatPath(thread.TID, fmt.Sprint("fd/", descriptor)) }
	if call.PathAddress != 0 {
		if descriptor, err := thread.CallAtInterception("open a path", unix.SYS_OPENAT, uint64(call.Directory), call.PathAddress, flags); err == nil {
			// It fails only if the thread was killed.
			return formatLink(int32(descriptor)), func() { _ = thread.RunAtInterception("close a path", unix.SYS_CLOSE, descriptor) }
		}
	}
	switch {
	case call.Flags&unix.AT_EMPTY_PATH == 0:
	case call.Directory == unix.AT_FDCWD:
		link = procfs.FormatPath(thread.TID, "cwd")
	default:
		link = formatLink(call.Directory)
	}
	return link, func() {}
}

// addExaminedPaths makes this and all later snapshots keep the identities of the recorded files.
func (vm *VM) addExaminedPaths() (err error) {
	if vm.hasStoppedRecording() {
		return newUnsupportedError("the inode numbers of the files that it has examined: recording stopped after %d calls of stat that the guest library could not record", vm.config.MaxObservedStatCount)
	}
	var logged []string
	if vm.config.StatLogPath != "" {
		logged, err = fileview.ReadStatLog(vm.config.StatLogPath)
	}
	// A thread can be frozen before it has filled its entry, so the new entries need not be the last.
	added, entryCounts := vm.examined.paths, make(map[string]int, len(logged))
	for _, path := range logged {
		if entryCounts[path]++; entryCounts[path] > vm.examined.entryCounts[path] {
			added = append(added, path)
		}
	}
	vm.examined.entryCounts = entryCounts
	for _, path := range added {
		delete(vm.identities.described, path) // The guest may have seen another file there.
		if vm.identities.hostPaths[path] || path != filepath.Clean(path) {
			continue
		}
		if class, _ := vm.paths.classify(path); class == classHost {
			path = strings.Clone(path)
			vm.identities.hostPaths[path] = true
			vm.trackUsedDirectory(filepath.Dir(path))
		}
	}
	vm.examined.paths = nil
	return err
}
