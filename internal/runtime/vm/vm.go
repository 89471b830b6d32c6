// Package vm runs an unmodified process tree in a sandbox, and checkpoints, restores and migrates
// it from outside with ptrace.
//
// A VM's image holds a vmpb.State in region 1, the private pages of each process in a region of its
// own, and the contents of the files that exist only inside the VM (image.go). It names read-only
// files by their digests (host_files.go), and package hostfile keeps their contents.
//
// Invariants:
//   - State that cannot be saved fails the snapshot with an UnsupportedError.
//   - The calling process never opens, closes or looks up a file of the job directory, whose FUSE
//     server it may be. The guest does that, by injected system calls.
//   - A Frozen that was not resumed never runs again: if its tracer ends, the kernel kills it.
//
// Lock order: VM.captureMu, VM.freezeMu, the tracer's thread (Tracer.Do), then VM.mu.
package vm

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/gang-cluster/gang/internal/runtime/vm/fileview"
	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
	"github.com/gang-cluster/gang/internal/runtime/vm/watchdog"
	"github.com/gang-cluster/gang/internal/storage/hostfile"
)

var (
	// ErrExited reports that the main process has exited or was killed.
	ErrExited = errors.New("the VM has exited")
	// ErrIncompatibleHost reports that an image needs another CPU or mapped file than this host has.
	ErrIncompatibleHost = errors.New("incompatible host")
)

// UnsupportedError reports guest state that cannot be saved.
type UnsupportedError struct {
	Feature string
	// Transient says that such state usually lasts only briefly, so a later attempt may succeed.
	Transient bool
	// External says that the cause is usually outside the program, so a restart would remove it.
	External bool
}

func (e *UnsupportedError) Error() string { return "cannot checkpoint " + e.Feature }

func newUnsupportedError(format string, arguments ...any) error {
	return &UnsupportedError{Feature: fmt.Sprintf(format, arguments...)}
}

func newTransientError(format string, arguments ...any) error {
	return &UnsupportedError{Feature: fmt.Sprintf(format, arguments...), Transient: true}
}

func newExternalError(format string, arguments ...any) error {
	return &UnsupportedError{Feature: fmt.Sprintf(format, arguments...), Transient: true, External: true}
}

// Config describes a VM.
type Config struct {
	Sandbox sandbox.Config
	// Pool provides the staging memory of snapshots.
	Pool *memory.Pool
	// HostFiles holds the read-only files that the guest has mapped or open. The VMs of a job share it.
	HostFiles *hostfile.Set
	// JobDirectory is the guest path of a mount whose inode numbers are the same on every host.
	// Its contents are not part of the VM's image.
	JobDirectory string
	// ResolveJobFiles, if set, is called before a restore opens files of JobDirectory. It replaces each
	// path that no longer opens its inode, and sets Size and IsResized.
	ResolveJobFiles func(ctx context.Context, files []JobFile) error
	// VolatilePaths are guest paths of files that are reopened and remapped by path. Their contents
	// are neither saved nor compared.
	VolatilePaths []string
	// HasJobLocks, if set, reports whether the guest may hold locks that the server of JobDirectory keeps.
	HasJobLocks func() bool
	// IdentityTablePath, if set, is the host path of a file from fileview.CreateTableFile, which a
	// restore fills for the guest library.
	IdentityTablePath string
	// StatLogPath, if set, is the host path of the file from fileview.CreateStatLog that the guest library writes.
	StatLogPath string
	// MaxObservedStatCount, if set, limits the slow calls of stat that the agent records: those of static programs, and those
	// that find the log full. Beyond it, nothing is recorded, and the VM cannot be saved. A restore must not set it.
	MaxObservedStatCount uint64
	// FreedRanges, if set, gets every madvise call that the seccomp listener receives.
	FreedRanges *FreedRanges
	// UsedHostPaths are paths that the host of a restore must not lack. See host_paths.go.
	UsedHostPaths []string
	// MissingMounts are directories that the job requires and this host lacks. A restore refuses them.
	MissingMounts []string
	// NamedHostPaths keep their identities like mount points, even if no snapshot finds them in use.
	NamedHostPaths []string
	// BeginFreeze and EndFreeze, if set, bracket the brief freeze that Precopy makes. They let the
	// owner of the seccomp listener release the threads that wait for it.
	BeginFreeze, EndFreeze func()
	// GetStepTime is that of memory.Options.
	GetStepTime memory.StepTimeFunc
	// Watchdog, if set, watches the VM.
	Watchdog *watchdog.Watchdog
	// CountFlagChanges, if set, makes snapshots faster. It returns how many calls the seccomp listener
	// has received because of Sandbox.NotifiesFlagChanges, and counts each before it runs.
	CountFlagChanges func() uint64
	// MemberCount is 0 unless the VM was started with RunMembers. AttachMember is called with the host
	// PID of each member before it runs, also in a restore, and its descendants inherit what it sets.
	MemberCount  int
	AttachMember func(index, pid int) error
	// MapProcessesToMembers, if set, returns the member whose settings each process has inherited, by host
	// PID. A restore calls MoveProcess for a process that would inherit those of another, such as a daemon.
	MapProcessesToMembers func() map[int]int
	MoveProcess           func(index, pid int) error
	// AttachToSharedMemory, if set, charges what a process allocates to all members together, until MoveProcess.
	AttachToSharedMemory func(pid int) error
}

// VM is a running guest. One goroutine at a time may freeze it and use the Frozen; all other
// methods are safe for concurrent use.
type VM struct {
	*Supervisor
	config  Config
	sandbox *sandbox.Sandbox
	pid     int
	paths   pathClassifier
	// seccompFilterCount is the number of filters that the guest did not install itself.
	seccompFilterCount int
	exited             chan struct{}
	earlierCPUTimes    []CPUTime       // set by the restore, under mu
	restoredSessions   map[int32]int32 // likewise; by guest TID

	// Only the tracer's thread accesses these.
	waits       map[int]ptrace.Wait // the interrupted system calls of the last freeze, by host TID
	externalIDs map[FileID]bool     // the files that are known to be external

	diagnostics  socketDiagnostics
	replacements replacementQueue
	view         fileview.View
	examined     examinedFiles

	directTransfers directTransferState

	captureMu sync.Mutex                // held by Snapshot and Precopy
	trackers  map[int32]*trackedProcess // by guest PID
	slots     map[inodeKey]uint32       // of the files in the last snapshot
	hostFiles hostFileTable             // those of the last snapshot and of later precopies
	// peekedQueues holds the last captured receive queue of each AF_UNIX socket that had an empty message.
	peekedQueues map[FileID][]queuedMessage
	// migrationSeries is that of checkpoints until ForkBase.
	migrationSeries memory.Series
	// defersMemory is set from DeferMemory until the next ForkBase.
	defersMemory bool
	// keepsBase is the argument of DeferMemory.
	keepsBase bool
	// hasEndedTracking is set by EndDirtyTracking.
	hasEndedTracking bool

	identities      identityState
	hostPathTracker hostPathTracker
	aioContexts     aioContexts
	sharedFreeze    sharedFreeze
	// isStopRequested says that the caller has stopped the guest, and so will also continue a restored copy.
	isStopRequested atomic.Bool

	freezeMu sync.Mutex // held while the VM changes between running and frozen

	isFrozen atomic.Bool
	// isHalted is valid while isFrozen is set.
	isHalted atomic.Bool

	mu sync.Mutex
}

func newVM(config Config, box *sandbox.Sandbox) *VM {
	config.Watchdog.AddSandbox(box.GetInitPID())
	vm := &VM{
		Supervisor: &Supervisor{tracer: ptrace.NewTracer(), initPID: box.GetInitPID(), watchdog: config.Watchdog},
		config:     config, sandbox: box, paths: newPathClassifier(config, box.ListHostPaths()).addJobRoots(config), exited: make(chan struct{}),
		externalIDs: map[FileID]bool{}, trackers: map[int32]*trackedProcess{}, hostFiles: hostFileTable{},
		identities: identityState{hostPaths: map[string]bool{}},
	}
	hostOpens.watchVM(vm)
	return vm
}

func (vm *VM) run(ctx context.Context, command sandbox.Command) (err error) {
	if err := vm.registerExternalFiles(command.Files); err != nil {
		return err
	}
	vm.pid, err = vm.sandbox.Run(ctx, command)
	return err
}

func (vm *VM) registerExternalFiles(files []*os.File) error {
	for _, file := range files {
		if file != nil {
			if err := vm.registerExternalFile(file); err != nil {
				return err
			}
		}
	}
	return nil
}

// countSeccompFilters reads the count from the init's main thread, from which guests are forked.
func (vm *VM) countSeccompFilters() error {
	status, err := procfs.ReadStatus(vm.sandbox.GetInitPID())
	vm.seccompFilterCount = status.SeccompFilterCount
	return err
}

func (vm *VM) releaseAfterExit() {
	vm.sandbox.Wait()
	vm.config.Watchdog.RemoveSandbox(vm.sandbox.GetInitPID())
	close(vm.exited)
	hostOpens.forgetVM(vm)
	vm.tracer.Close()
	vm.captureMu.Lock()
	defer vm.captureMu.Unlock()
	vm.closeTrackers(func(int32) bool { return true })
	vm.diagnostics.close()
	vm.aioContexts.close()
}

func (vm *VM) hasExited() bool {
	select {
	case <-vm.exited:
		return true
	default:
		return false
	}
}

// GetPID returns the host PID of the main process.
func (vm *VM) GetPID() int { return vm.pid }

// Wait returns the status of the main process once every process of the VM is gone.
func (vm *VM) Wait() sandbox.ExitStatus { return vm.sandbox.Wait() }

// Signal sends signal to the process group of the main process. A frozen guest handles it when it resumes.
func (vm *VM) Signal(signal syscall.Signal) error {
	vm.recordJobControl(signal)
	return vm.sandbox.Signal(signal)
}

func (vm *VM) recordJobControl(signal syscall.Signal) {
	if signal == syscall.SIGSTOP || signal == syscall.SIGTSTP || signal == syscall.SIGCONT {
		vm.isStopRequested.Store(signal != syscall.SIGCONT)
	}
}

// Kill kills the VM, frozen or not, and returns once every process is gone.
func (vm *VM) Kill() {
	vm.sandbox.BeginKill() // The init must not see the end of the guest, and save its files.
	vm.tracer.Close()
	vm.sandbox.Wait()
}

// Stop is Kill for a VM whose results are kept: it saves the files of the home directory.
func (vm *VM) Stop() {
	vm.tracer.Close()
	vm.sandbox.Stop()
}

func (vm *VM) getMainGuestPID() int { return vm.sandbox.GetMainGuestPID() }
