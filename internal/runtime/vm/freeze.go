package vm

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
)

const (
	guestInitPID = 1
	// vforkTimeout is how long a freeze waits for a child of vfork to call execve.
	vforkTimeout = 500 * time.Millisecond
)

// freezer stops a process tree that forks, executes and exits meanwhile.
//
// It walks the tree again and again until a walk finds every thread already stopped. A walk visits
// children only once their parent has stopped, because a parent in vfork cannot stop before its
// child has called execve. If that child blocks, it is stopped instead, and the VM cannot be saved.
type freezer struct {
	vm      *VM
	tracer  *ptrace.Tracer
	threads map[int]*ptrace.Thread // by host TID
	vdsos   map[int]ptrace.VDSO    // by host TID
	waits   map[int]ptrace.Wait    // by host TID

	// The results of the current walk.
	processes  []*process
	seized     []*ptrace.Thread
	isUnstable bool
	vforkPID   int32 // the guest PID of a process that waits in vfork for a stopped child, or 0
}

// Freeze stops every thread of the VM. After an error the VM runs on, unless the error is ErrExited.
func (vm *VM) Freeze(ctx context.Context) (*Frozen, error) {
	vm.freezeMu.Lock()
	defer vm.freezeMu.Unlock()
	return vm.freezeLocked(ctx)
}

func (vm *VM) freezeLocked(ctx context.Context) (*Frozen, error) {
	tracer, err := vm.beginFreeze()
	if err != nil {
		return nil, err
	}
	f := &freezer{vm: vm, tracer: tracer, threads: map[int]*ptrace.Thread{}, vdsos: map[int]ptrace.VDSO{}, waits: map[int]ptrace.Wait{}}
	err = tracer.Do(func() error {
		if err := f.stopTree(ctx); err != nil {
			return errors.Join(err, f.abort())
		}
		vm.waits = f.waits
		return nil
	})
	vm.isHalted.Store(err == nil)
	if err != nil {
		vm.isFrozen.Store(false)
		if errors.Is(err, ptrace.ErrClosed) {
			err = ErrExited
		}
		return nil, fmt.Errorf("freeze: %w", err)
	}
	if f.vforkPID != 0 {
		return &Frozen{vm: vm, tracer: tracer, incomplete: f}, nil
	}
	findMemoryOwners(f.processes)
	frozen := &Frozen{vm: vm, tracer: tracer, processes: f.processes}
	if !vm.replacements.isEmpty() {
		if err := frozen.explainFailure("freeze", tracer.Do(frozen.installQueuedReplacements)); err != nil {
			return nil, errors.Join(err, frozen.resumeLocked())
		}
	}
	if !vm.replacements.directories.isEmpty() {
		if err := frozen.explainFailure("freeze", tracer.Do(frozen.reenterDirectories)); err != nil {
			return nil, errors.Join(err, frozen.resumeLocked())
		}
	}
	return frozen, nil
}

func (vm *VM) beginFreeze() (*ptrace.Tracer, error) {
	vm.isHalted.CompareAndSwap(true, vm.isFrozen.Load())
	switch {
	case vm.hasExited():
		return nil, ErrExited
	case vm.isFrozen.Swap(true):
		return nil, errors.New("freeze: the VM is already frozen")
	}
	return vm.tracer, nil
}

func (f *freezer) stopTree(ctx context.Context) error {
	defer f.vm.replacements.stoppingThreads.Clear()
	for {
		f.processes, f.seized, f.isUnstable, f.vforkPID = nil, nil, false, 0
		walkError := f.walkTree()
		for _, thread := range f.seized {
			f.vm.replacements.stoppingThreads.Store(thread.TID, true)
		}
		if err := errors.Join(walkError, f.waitForSeized(ctx), f.normalizeSeized()); err != nil {
			return err
		}
		if len(f.seized) == 0 && !f.isUnstable {
			return nil
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
}

// waitForSeized returns once each seized thread has stopped or exited, or has waited in vfork for vforkTimeout.
func (f *freezer) waitForSeized(ctx context.Context) error {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, vforkTimeout)
		err := f.tracer.WaitForStops(attemptContext, f.seized)
		if cancel(); ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		if !slices.ContainsFunc(f.seized, func(thread *ptrace.Thread) bool { return thread.IsStopping() && !isInVfork(thread.TID) }) {
			return nil
		}
		f.vm.isHalted.Store(f.hasSeizedAllThreads())
	}
}

// hasSeizedAllThreads reports whether each thread is stopped, or will stop before it leaves the kernel.
func (f *freezer) hasSeizedAllThreads() bool {
	for _, pid := range proctree.ListTree(f.vm.sandbox.GetInitPID())[1:] {
		if slices.ContainsFunc(proctree.ListThreads(pid), func(tid int) bool { return f.threads[tid] == nil }) {
			return false
		}
	}
	return true
}

// IsHalted reports whether the VM is frozen, or Freeze only waits for threads that are blocked in system calls.
func (vm *VM) IsHalted() bool { return vm.isFrozen.Load() && vm.isHalted.Load() }

func (f *freezer) newVforkError() error {
	return newTransientError("process %d, whose child of vfork or posix_spawn is blocked before execve", f.vforkPID)
}

// isInVfork reports whether a thread waits uninterruptibly, and has a child that shares its memory.
func isInVfork(tid int) bool {
	stat, _ := proctree.ReadStat(tid)
	children, _ := procfs.ReadFile(tid, fmt.Sprintf("task/%d/children", tid))
	return stat.State == 'D' && slices.ContainsFunc(proctree.ParseIDs(children), func(child int) bool { return isSameAddressSpace(tid, child) })
}

// hasMainProcessExited reads the status twice, because one reading can show a leader that execve replaces.
func (f *freezer) hasMainProcessExited() bool {
	for range 2 {
		status, err := procfs.ReadStatus(f.vm.pid)
		if !procfs.IsProcessGone(err) && (err != nil || status.GuestTID == f.vm.getMainGuestPID() && (!status.IsZombie || status.ThreadCount > 1)) {
			return false
		}
	}
	return true
}

func (f *freezer) walkTree() error {
	pids, err := procfs.ListChildren(f.vm.sandbox.GetInitPID())
	if err != nil && !procfs.IsProcessGone(err) {
		return err
	}
	// The list can miss a child while others exit, so the main process is looked up directly.
	if f.hasMainProcessExited() {
		return ErrExited
	}
	pids = slices.DeleteFunc(pids, func(pid int) bool { return pid == f.vm.pid })
	return f.visitProcesses(append([]int{f.vm.pid}, pids...), guestInitPID)
}

func (f *freezer) visitProcesses(pids []int, parentPID int32) error {
	for _, pid := range pids {
		if err := f.visitProcess(pid, parentPID); procfs.IsProcessGone(err) {
			f.isUnstable = true
		} else if err != nil {
			return err
		}
	}
	return nil
}

// isKilled reports whether SIGKILL or another thread's exit_group has ended the stop of a thread.
// The kernel wakes the other threads before the main thread becomes a zombie.
func isKilled(thread *ptrace.Thread) bool {
	stat, _ := proctree.ReadStat(thread.TID)
	return stat.State != 't'
}

func (f *freezer) visitProcess(pid int, parentPID int32) error {
	tids, err := procfs.ListThreads(pid)
	if err != nil {
		return err
	}
	seizedCount, vforkCount := len(f.seized), 0
	p := &process{pid: pid, parentPID: parentPID}
	for _, tid := range tids {
		if thread := f.threads[tid]; thread != nil && thread.IsStopping() && isInVfork(tid) {
			vforkCount++
		} else if thread != nil && thread.IsStopping() {
			f.seized = append(f.seized, thread)
		} else if thread == nil || !thread.IsStopped() {
			if err := f.seizeThread(pid, tid); err != nil {
				return err
			}
		} else if tid == pid {
			p.threads = slices.Insert(p.threads, 0, thread)
		} else {
			p.threads = append(p.threads, thread)
		}
	}
	if len(f.seized) > seizedCount {
		return nil
	}
	if p.status, err = procfs.ReadStatus(pid); err != nil {
		return err
	}
	switch isZombie := p.status.IsZombie; {
	case isZombie && len(p.threads) > 0 && len(p.threads) == p.status.ThreadCount-1 && !slices.ContainsFunc(p.threads, isKilled):
		return newUnsupportedError("process %d, whose main thread has exited before its other threads", p.status.GuestTID)
	case isZombie && p.status.ThreadCount == 1 && p.status.TracerTID == 0 && parentPID != guestInitPID:
		f.processes = append(f.processes, p)
		return nil
	case !isZombie && vforkCount > 0 && len(p.threads)+vforkCount == p.status.ThreadCount:
		f.vforkPID = p.getGuestPID()
	case isZombie || len(p.threads) == 0 || len(p.threads) != p.status.ThreadCount:
		f.isUnstable = true
		return nil
	}
	p.vdso, p.hasPendingContinue = f.vdsos[pid], p.status.PendingSignals&(1<<(unix.SIGCONT-1)) != 0
	f.processes = append(f.processes, p)
	children, err := procfs.ListChildren(pid)
	if err != nil {
		return err
	}
	return f.visitProcesses(children, p.getGuestPID())
}

// seizeThread attaches to a thread unless it is exiting. It tries several times. A failure may concern a
// tracer that has detached since, or a thread whose ID execve has given to another.
func (f *freezer) seizeThread(pid, tid int) (seizeError error) {
	delete(f.threads, tid)
	const maxAttemptCount = 4
	for range maxAttemptCount {
		var thread *ptrace.Thread
		if thread, seizeError = f.tracer.Seize(pid, tid); seizeError == nil {
			f.threads[tid], f.seized = thread, append(f.seized, thread)
			return nil
		}
		status, err := procfs.ReadStatus(tid)
		switch {
		case err != nil:
			return err
		case f.vm.config.Watchdog.ReleaseTracees(status.TracerTID):
			f.isUnstable = true
			return nil
		case status.IsZombie || status.TracerTID == unix.Gettid():
			return nil
		case status.TracerTID == 0:
		case isInSameNamespace(tid, status.TracerTID):
			seizeError = newTransientError("thread %d, which a debugger or tracer of the job traces", status.GuestTID)
		default:
			seizeError = newExternalError("thread %d, which a debugger traces", status.GuestTID)
		}
	}
	return seizeError
}

func isInSameNamespace(firstTID, secondTID int) bool {
	first, err := os.Readlink(procfs.FormatPath(firstTID, "ns/pid"))
	second, _ := os.Readlink(procfs.FormatPath(secondTID, "ns/pid"))
	return err == nil && first == second
}

func (f *freezer) normalizeSeized() error {
	for _, thread := range f.seized {
		if !thread.IsStopped() {
			continue
		}
		vdso, err := ptrace.FindVDSO(thread.TID)
		if err == nil {
			f.vdsos[thread.TID] = vdso
			f.waits[thread.TID], err = thread.Normalize(vdso, f.vm.waits[thread.TID])
		}
		if err != nil && thread.IsStopped() {
			return err
		}
	}
	return nil
}

// abort resumes the threads, of which some may not have stopped.
func (f *freezer) abort() error {
	var errs []error
	for tid, thread := range f.threads {
		errs = append(errs, thread.Resume(f.vdsos[tid]))
	}
	for tid, wait := range f.vm.waits {
		if _, found := f.waits[tid]; !found {
			f.waits[tid] = wait
		}
	}
	f.vm.waits = f.waits
	return errors.Join(errs...)
}
