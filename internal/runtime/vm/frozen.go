package vm

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
)

// Frozen is a VM whose threads are all stopped. It is not safe for concurrent use, except that
// ListExternalFiles may overlap Snapshot.
type Frozen struct {
	vm        *VM
	tracer    *ptrace.Tracer
	processes []*process // the main process is first, and a parent precedes its children
	// incomplete replaces processes if a thread waits in vfork for a stopped child. The VM can then only be resumed.
	incomplete *freezer

	// Only the tracer's thread accesses these.
	isScanned   bool // the descriptors of processes are current
	unixSockets map[FileID]*unixSocketInfo
	// hasFilesInTransit says that a file may be open although no process has a descriptor of it.
	hasFilesInTransit bool
}

// process is a stopped process or a zombie.
type process struct {
	pid         int   // on the host
	parentPID   int32 // in the guest
	status      procfs.Status
	threads     []*ptrace.Thread // the leader is first; empty for a zombie
	vdso        ptrace.VDSO
	hasWorkArea bool
	// memoryOwner is the ancestor in whose address space the process runs, or nil.
	memoryOwner *process
	descriptors []descriptor
	// hasPendingContinue says that SIGCONT was pending. The SIGSTOP that ends an injection discards it.
	hasPendingContinue bool
}

func (p *process) getGuestPID() int32 { return int32(p.status.GuestTID) }

func (p *process) isZombie() bool { return len(p.threads) == 0 }

func (p *process) mapWorkArea() error {
	if p = p.getMemoryOwner(); p.hasWorkArea {
		return nil
	}
	err := p.threads[0].MapWorkArea(p.vdso)
	if errors.Is(err, unix.EEXIST) {
		return newReservedRangeError(p.getGuestPID())
	}
	p.hasWorkArea = err == nil
	return err
}

// run runs batch in the leader.
func (p *process) run(batch *ptrace.Batch) error {
	if err := p.mapWorkArea(); err != nil {
		return err
	}
	return p.threads[0].Run(batch)
}

func (f *Frozen) listLiveProcesses() []*process {
	var live []*process
	for _, p := range f.processes {
		if !p.isZombie() {
			live = append(live, p)
		}
	}
	return live
}

// HasLiveProcess reports whether the process with a guest PID exists and is not a zombie.
func (f *Frozen) HasLiveProcess(guestPID int32) bool {
	return slices.ContainsFunc(f.listLiveProcesses(), func(p *process) bool { return p.getGuestPID() == guestPID })
}

// hasOwnFilter reports whether the thread of status has a seccomp filter of the program's, which may kill it for an injected call.
func (vm *VM) hasOwnFilter(status procfs.Status) bool {
	return status.SeccompFilterCount > vm.seccompFilterCount
}

func newOwnFilterError(status procfs.Status) error {
	return newUnsupportedError("thread %d, which has installed a seccomp filter", status.GuestTID)
}

// advanceToSavableState lets threads take the few steps that lead out of state that a restore cannot
// reproduce. They change memory, but nothing that another process can observe.
func (f *Frozen) advanceToSavableState() error {
	if f.incomplete != nil {
		return f.incomplete.newVforkError()
	}
	for _, p := range f.listLiveProcesses() {
		if f.vm.hasOwnFilter(p.status) {
			return newOwnFilterError(p.status)
		}
	}
	if err := f.finishNetlinkReplies(); err != nil {
		return err
	}
	for _, p := range f.processes {
		for _, thread := range p.threads {
			if err := thread.LeaveVDSO(p.vdso); errors.Is(err, ptrace.ErrInVDSO) {
				return newTransientError("a thread of process %d that is reading a clock", p.getGuestPID())
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// explainFailure replaces the error of an operation if its cause is that a process was killed.
func (f *Frozen) explainFailure(operation string, err error) error {
	if err == nil {
		return nil
	}
	cause := f.tracer.Do(func() error {
		for index, p := range f.listLiveProcesses() {
			if p.threads[0].IsStopped() {
				continue
			}
			if index == 0 {
				return ErrExited
			}
			return newExternalError("process %d, which was killed while it was frozen", p.getGuestPID())
		}
		return err
	})
	if errors.Is(cause, ptrace.ErrClosed) {
		cause = ErrExited
	}
	return fmt.Errorf("%s: %w", operation, cause)
}

// Resume lets the VM run, and ends the use of f. It returns ErrExited if the VM was killed.
func (f *Frozen) Resume() error {
	f.vm.freezeMu.Lock()
	defer f.vm.freezeMu.Unlock()
	return f.resumeLocked()
}

func (f *Frozen) resumeLocked() error {
	err := f.tracer.Do(func() error {
		if f.incomplete != nil {
			return f.incomplete.abort()
		}
		var errs []error
		processes := f.listLiveProcesses()
		if !processes[0].threads[0].IsStopped() {
			errs = append(errs, ErrExited)
		} else {
			errs = append(errs, f.installQueuedReplacements())
		}
		for _, p := range processes {
			if p.hasWorkArea {
				if err := p.threads[0].UnmapWorkArea(p.vdso); err != nil && p.threads[0].IsStopped() {
					errs = append(errs, err)
				}
			}
		}
		for _, p := range processes {
			if p.hasPendingContinue && p.getMemoryOwner().hasWorkArea && p.threads[0].IsStopped() {
				_ = unix.Kill(p.pid, unix.SIGCONT) // It fails only if the process was killed.
			}
			for _, thread := range p.threads {
				errs = append(errs, thread.Resume(p.vdso))
			}
		}
		return errors.Join(errs...)
	})
	f.vm.isFrozen.Store(false)
	if errors.Is(err, ptrace.ErrClosed) {
		return fmt.Errorf("resume: %w", ErrExited)
	}
	if err != nil {
		return fmt.Errorf("resume: %w", err)
	}
	return nil
}
