package vm

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/hostfile"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// restorerExecutable provides the first address space. None of its instructions runs.
const restorerExecutable = "/bin/sh"

// The descriptors of a restorer before the guest's are installed: the two ends of the socket pair
// that carries files, which all restorers share, and the lowest free number.
const (
	receiveDescriptor = 0
	sendDescriptor    = 1
	scratchDescriptor = 2
)

// Restoration turns images into a VM. Its processes are stopped restorers: they have the guest's
// PIDs, capabilities in the sandbox, and no guest code has run in them. After an error only Close
// may be called. Only Close is safe to call concurrently with another method.
type Restoration struct {
	vm     *VM
	tracer *ptrace.Tracer
	root   handle
	sender handle

	state     *vmpb.State // of the last Load
	restorers []*restorer // in the order of state.Processes
	files     *fileRestore
	// forwarders is set, by guest PID, if state comes from another kernel.
	forwarders map[int32]forwarder
	// substitutes holds the saved copies that replace host files, by HostFile.Id.
	substitutes map[uint64]*hostfile.File
	// executeOnlyFiles holds the programs that the guest may not read, by HostFile.Id.
	executeOnlyFiles map[uint64]*hostfile.File
	// clockOffsets is the text for timens_offsets, once a restorer has entered its time namespace.
	clockOffsets []byte
	// lastTemporaryPID is the guest PID of the latest temporary restorer.
	lastTemporaryPID int32

	// hasEnded says that Finish has handed the VM over or Close has killed it.
	hasEnded atomic.Bool
	stepMu   sync.Mutex // keeps Close from closing handles that a step uses
}

// restorer is a process that is being turned into a guest process.
type restorer struct {
	*process
	saved *vmpb.Process
	addressSpace
	kernelMappings map[string]sparse.Extent
	restorerDescriptors
	// memberIndex is the member whose CPUs and memory limit the restorer has. The init has those of member 0.
	memberIndex int
	// hasClocksAndThreads says that restoreClocksAndThreads has run since the start of the last Load.
	hasClocksAndThreads bool
}

// PrepareRestore starts a sandbox with a restorer for the main process. ctx bounds only this call.
func PrepareRestore(ctx context.Context, config Config) (*Restoration, error) {
	config.Sandbox.IsRestorable = true
	box, err := sandbox.Start(ctx, config.Sandbox)
	if err != nil {
		return nil, err
	}
	r := &Restoration{vm: newVM(config, box), root: -1, sender: -1, substitutes: map[uint64]*hostfile.File{}}
	r.tracer, _ = r.vm.beginFreeze() // A new VM is neither frozen nor exited.
	go r.vm.releaseAfterExit()
	if err := r.runStep(ctx, "start the restorer", func() error { return r.startMainRestorer(ctx) }); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// runStep runs function on the tracer's thread. The end of ctx kills the sandbox, since nothing
// else interrupts an injected system call.
func (r *Restoration) runStep(ctx context.Context, operation string, function func() error) error {
	r.stepMu.Lock()
	defer r.stepMu.Unlock()
	if r.hasEnded.Load() {
		return fmt.Errorf("%s: the restoration has ended", operation)
	}
	stop := context.AfterFunc(ctx, r.vm.Kill)
	err := r.tracer.Do(function)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", operation, err)
	}
	return nil
}

func (r *Restoration) startMainRestorer(ctx context.Context) error {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socketpair", err)
	}
	ends := []*os.File{receiveDescriptor: os.NewFile(uintptr(pair[0]), "receiver"), sendDescriptor: os.NewFile(uintptr(pair[1]), "sender")}
	defer ends[0].Close()
	defer ends[1].Close()
	r.vm.pid, err = r.vm.sandbox.StartRestorer(ctx, sandbox.RestorerConfig{GuestPID: r.vm.getMainGuestPID(), Executable: restorerExecutable, Files: ends})
	if err != nil {
		return err
	}
	if r.sender, err = fetchDescriptor(r.vm.pid, sendDescriptor); err != nil {
		return err
	}
	if r.root, err = openGuestRoot(r.vm.pid); err != nil {
		return err
	}
	main, err := r.seizeMainRestorer(ctx)
	if err != nil {
		return err
	}
	r.restorers = []*restorer{main}
	if err := errors.Join(r.vm.countSeccompFilters(), main.mapWorkArea()); err != nil {
		return err
	}
	var batch ptrace.Batch
	addHugePageMode(&batch, hugePagesDisabled)
	return main.run(&batch)
}

func (r *Restoration) seizeMainRestorer(ctx context.Context) (*restorer, error) {
	thread, err := r.tracer.Seize(r.vm.pid, r.vm.pid)
	if err != nil {
		return nil, err
	}
	if err := r.tracer.WaitForStops(ctx, []*ptrace.Thread{thread}); err != nil {
		return nil, err
	}
	// This ends the group stop, which would otherwise resume when the tracer detaches.
	if err := unix.Kill(r.vm.pid, unix.SIGCONT); err != nil {
		return nil, os.NewSyscallError("continue the restorer", err)
	}
	thread.IsGroupStopped = false
	vdso, vdsoError := ptrace.FindVDSO(r.vm.pid)
	mappings, mappingError := procfs.ReadMappings(r.vm.pid)
	guestPID := r.vm.getMainGuestPID()
	main := &restorer{
		process: &process{
			pid: r.vm.pid, parentPID: guestInitPID, status: procfs.Status{GuestTID: guestPID},
			threads: []*ptrace.Thread{thread}, vdso: vdso,
		},
		saved:          &vmpb.Process{Pid: int32(guestPID), ParentPid: guestInitPID, SessionId: int32(guestPID)},
		kernelMappings: map[string]sparse.Extent{}, restorerDescriptors: initialDescriptors,
	}
	for _, mapping := range mappings {
		if isKernelMapping(mapping) {
			main.kernelMappings[mapping.Path] = newExtent(mapping.Start, mapping.End)
		}
	}
	return main, errors.Join(vdsoError, mappingError)
}

func (r *Restoration) newInjector(p *restorer) *injector {
	return newInjector(p.process, r.sender, p.receiveEnd)
}

// GetListener returns the seccomp listener, which the caller closes.
func (r *Restoration) GetListener() *os.File { return r.vm.sandbox.GetListener() }

// GetPID returns the host PID of the main process.
func (r *Restoration) GetPID() int { return r.vm.pid }

// Load does all of a restore that needs no external file, including opening the files of the job
// directory. In the first call changed is nil. A later call moves to a newer image of the same VM,
// and changed lists the ranges in which that image differs from the previous one. The last
// image must be the base of the restored VM's first snapshot.
func (r *Restoration) Load(ctx context.Context, image sparse.Reader, changed []sparse.Extent) error {
	state, err := readState(ctx, image)
	if err != nil {
		return fmt.Errorf("load the VM: %w", err)
	}
	r.vm.captureMu.Lock()
	defer r.vm.captureMu.Unlock()
	return r.runStep(ctx, "load the VM", func() error {
		if err := validateState(state); err != nil {
			return err
		}
		if pid := int(state.Processes[0].Pid); pid != r.vm.getMainGuestPID() {
			return fmt.Errorf("the main process has PID %d, expected %d: %w", pid, r.vm.getMainGuestPID(), sparse.ErrInvalidMessage)
		}
		if err := r.verifyHost(ctx, state); err != nil {
			return err
		}
		if r.forwarders, err = adaptToHostVDSO(state); err != nil {
			return err
		}
		if err := r.unloadFiles(); err != nil {
			return err
		}
		if err := r.uncoverSavedFiles(ctx, state); err != nil {
			return err
		}
		r.state = state
		barrier, err := newForkBarrier()
		if err != nil {
			return err
		}
		defer barrier.release(hasEndOfFileState(state))
		r.files = newFileRestore(state, r.root, r.vm.config.Sandbox.ListTemporaryDirectories())
		defer r.files.closeHandles()
		return r.loadProcesses(ctx, image, uniteExtents(changed))
	})
}

func (r *Restoration) loadProcesses(ctx context.Context, image sparse.Reader, changed []sparse.Extent) error {
	if err := r.discardFreedPages(ctx, image, changed); err != nil {
		return fmt.Errorf("discard the pages that were freed since the previous image: %w", err)
	}
	if err := r.files.create(ctx, image, r.vm.pid, r.allocateFilePages); err != nil {
		return err
	}
	if err := r.resolveJobFiles(ctx); err != nil {
		return err
	}
	r.dropTruncatedPages()
	if err := r.updateProcessTree(ctx, image, changed); err != nil {
		return err
	}
	for _, p := range r.listMemoryOwners() {
		if err := r.loadAddressSpace(ctx, p, image, changed); err != nil {
			return fmt.Errorf("restore the memory of process %d: %w", p.saved.Pid, err)
		}
	}
	if r.state.IsPrecopy {
		return r.loadFeeds(ctx, image)
	}
	for _, p := range r.restorers {
		p.vdso = p.getMemoryOwner().vdso
	}
	for _, p := range r.listMemoryOwners() {
		if err := r.startTracking(p); err != nil {
			return fmt.Errorf("track the memory of process %d: %w", p.saved.Pid, err)
		}
	}
	if err := r.loadJobPipes(); err != nil {
		return err
	}
	if err := r.loadDescriptors(); err != nil {
		return err
	}
	if err := r.reverifyFingerprints(ctx); err != nil {
		return err
	}
	if r.state.IsMigration {
		if err := r.lockHostFiles(); err != nil {
			return err
		}
	}
	r.vm.slots = r.files.slots
	return r.files.applyAttributes()
}

func (r *Restoration) listLiveRestorers() []*restorer {
	var live []*restorer
	for _, p := range r.restorers {
		if !p.saved.IsZombie {
			live = append(live, p)
		}
	}
	return live
}

func (r *Restoration) verifyHost(ctx context.Context, state *vmpb.State) error {
	if state.CpuClass != GetCPUClass() {
		return fmt.Errorf("CPU class %s, expected %s: %w", GetCPUClass(), state.CpuClass, ErrIncompatibleHost)
	}
	if err := r.vm.verifyHostPaths(state); err != nil {
		return err
	}
	if err := r.verifyFingerprints(ctx, state); err != nil {
		return err
	}
	return r.resolveHostFiles(ctx, state)
}

// Finish installs the external files, by their IDs at the snapshot, and completes the restore. The
// guest's clocks continue from the snapshot. The caller closes its copies of files, and resumes the Frozen.
func (r *Restoration) Finish(ctx context.Context, files map[FileID]*os.File) (*VM, *Frozen, error) {
	if r.state == nil || r.state.IsPrecopy {
		return nil, nil, errors.New("finish the restore: no complete image is loaded")
	}
	r.vm.captureMu.Lock()
	defer r.vm.captureMu.Unlock()
	err := r.runStep(ctx, "finish the restore", func() error {
		if err := r.registerHostFiles(ctx); err != nil {
			return err
		}
		if err := r.finishProcesses(files); err != nil {
			return err
		}
		return r.watchMembers()
	})
	if err != nil {
		return nil, nil, err
	}
	r.vm.mu.Lock()
	r.vm.earlierCPUTimes, r.vm.restoredSessions = listSavedCPUTimes(r.state), indexSessions(r.state)
	r.vm.mu.Unlock()
	frozen := &Frozen{vm: r.vm, tracer: r.tracer}
	for _, p := range r.restorers {
		frozen.processes = append(frozen.processes, p.process)
	}
	if err := r.tracer.Do(frozen.superviseRestoredProcesses); err != nil {
		return nil, nil, fmt.Errorf("finish the restore: %w", ErrExited)
	}
	if r.hasEnded.Swap(true) {
		return nil, nil, fmt.Errorf("finish the restore: %w", ErrExited)
	}
	r.closeHandles()
	return r.vm, frozen, nil
}

// Close kills the sandbox, unless Finish has succeeded.
func (r *Restoration) Close() {
	if !r.hasEnded.Swap(true) {
		r.vm.Kill()
		r.closeHandles()
	}
}

func (r *Restoration) closeHandles() {
	r.stepMu.Lock()
	defer r.stepMu.Unlock()
	r.root.close()
	r.sender.close()
	if r.files != nil {
		r.files.closeTimers()
	}
}
