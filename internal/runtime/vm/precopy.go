package vm

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// ForkBase begins a migration. From now on Precopy and SnapshotForMigration have a series of their own,
// which starts at the last accepted Snapshot. Each series may have one snapshot outstanding.
func (vm *VM) ForkBase() {
	vm.captureMu.Lock()
	defer vm.captureMu.Unlock()
	vm.migrationSeries, vm.defersMemory = memory.MigrationSeries, false
	for _, tracked := range vm.trackers {
		tracked.tracker.ForkBase()
	}
}

// ForkEmptyBase is ForkBase and DeferMemory for a series that starts at an empty image.
func (vm *VM) ForkEmptyBase() {
	vm.captureMu.Lock()
	defer vm.captureMu.Unlock()
	vm.migrationSeries, vm.defersMemory = memory.MigrationSeries, true
	for _, tracked := range vm.trackers {
		tracked.tracker.ForkEmptyBase()
	}
}

// EndMigration lets CollapseHugePages continue after a migration that has left the VM here.
func (vm *VM) EndMigration() {
	vm.captureMu.Lock()
	defer vm.captureMu.Unlock()
	for _, tracked := range vm.trackers {
		tracked.tracker.EndMigration()
	}
}

// DeferMemory makes each Precopy of the current migration leave out all large anonymous mappings, so that the
// overlay of SnapshotForMigration carries them from process to process. With keepsBase, the pages that equal
// the base of the migration stay in its images, for a destination that can read them from another host.
func (vm *VM) DeferMemory(keepsBase bool) {
	vm.captureMu.Lock()
	defer vm.captureMu.Unlock()
	vm.defersMemory, vm.keepsBase = true, keepsBase
}

// Precopy captures the memory and the layout of a running VM, so that Restoration.Load can do most
// of its work before the VM is frozen. The image cannot be resumed. It omits the memory that keeps
// changing. After ForkBase, the snapshot is a sparse.Feed of the other changed pages of large mappings. WriteTo reads the
// rest from the running VM, and must get the same writer.
// The VM stops for a moment, without any copying.
func (vm *VM) Precopy(ctx context.Context, writer sparse.Writer) (*Snapshot, error) {
	vm.captureMu.Lock()
	defer vm.captureMu.Unlock()
	if !vm.defersMemory {
		vm.reclaimBeforePrecopy(ctx)
	}
	return vm.captureRunning(ctx, writer, memory.Options{
		Series: vm.migrationSeries, DefersPages: vm.defersMemory, KeepsCleanPages: vm.keepsBase, ListFreedRanges: vm.config.FreedRanges.listRanges,
	})
}

// Presave is Precopy in the series of Snapshot, which then has less to copy while the VM is frozen.
func (vm *VM) Presave(ctx context.Context, writer sparse.Writer) (*Snapshot, error) {
	vm.captureMu.Lock()
	defer vm.captureMu.Unlock()
	return vm.captureRunning(ctx, writer, memory.Options{Series: memory.CheckpointSeries, IsPresave: true})
}

// CountChangedBytes estimates the memory that Snapshot would copy now.
func (vm *VM) CountChangedBytes() uint64 {
	vm.captureMu.Lock()
	defer vm.captureMu.Unlock()
	total := proctree.CountAnonymousBytes(vm.sandbox.GetInitPID())
	for _, tracked := range vm.trackers {
		total -= min(total, tracked.tracker.CountUnchangedBytes())
	}
	return total
}

func (vm *VM) captureRunning(ctx context.Context, writer sparse.Writer, options memory.Options) (*Snapshot, error) {
	snapshot, err := vm.capturePrecopy(ctx, writer, options)
	if err != nil {
		if status, statusError := procfs.ReadStatus(vm.pid); statusError != nil || status.IsZombie || vm.isExiting() {
			err = ErrExited
		}
		return nil, fmt.Errorf("precopy: %w", err)
	}
	return snapshot, nil
}

// isExiting reports whether the main process has given up its address space, which is the first
// thing that an exit releases. It becomes a zombie only later.
func (vm *VM) isExiting() bool {
	_, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", vm.pid))
	return errors.Is(err, os.ErrNotExist)
}

func (vm *VM) capturePrecopy(ctx context.Context, writer sparse.Writer, options memory.Options) (*Snapshot, error) {
	if vm.hasExited() {
		return nil, ErrExited
	}
	if !options.DefersPages {
		vm.attachMissingTrackers(ctx)
	}
	c, err := vm.startCapture(writer, true)
	if err != nil {
		return nil, err
	}
	defer c.files.root.close()
	if err := c.addRunningProcess(ctx, vm.pid, guestInitPID, int32(vm.getMainGuestPID())); err != nil {
		c.snapshot.Discard()
		return nil, err
	}
	c.addRunningMembers(ctx)
	c.closeUnusedTrackers()
	if err := c.findSharing(ctx); err != nil {
		return nil, err
	}
	options.Live, options.OmitsPages, options.GetStepTime = true, true, vm.config.GetStepTime
	if err := c.addRunningPages(ctx, options); err != nil {
		c.snapshot.Discard()
		return nil, err
	}
	maps.Copy(vm.hostFiles, c.snapshot.hostFiles)
	return c.snapshot, nil
}

// addRunningPages captures the processes concurrently, so that they share the freezes that each needs.
func (c *capture) addRunningPages(ctx context.Context, options memory.Options) (firstError error) {
	const maxConcurrentCount = 32
	vm := c.vm
	snapshots, captureErrors := make([]*memory.Snapshot, len(c.processes)), make([]error, len(c.processes))
	var captures errgroup.Group
	captures.SetLimit(maxConcurrentCount)
	for index, p := range c.processes {
		options := options
		options.Sharing = p.sharing
		options.Freeze = func(ctx context.Context, visit func([]memory.Mapping)) error {
			return vm.freezeForTracker(ctx, p.pid, visit)
		}
		captures.Go(func() error {
			snapshots[index], captureErrors[index] = p.tracker.Capture(ctx, listTrackedMappings(p.mappings), options)
			return nil
		})
	}
	_ = captures.Wait()
	for index, p := range c.processes {
		switch err := captureErrors[index]; {
		case err == nil:
			c.addPages(p, snapshots[index])
		case procfs.IsProcessGone(err) || !vm.trackers[p.saved.Pid].hasAddressSpace():
			// The process has exited or called execve. Only a new tracker replaces its whole region.
			vm.closeTrackers(func(pid int32) bool { return pid == p.saved.Pid })
			p.saved.Mappings = nil
		case firstError == nil:
			firstError = fmt.Errorf("capture the pages of process %d: %w", p.saved.Pid, err)
		}
	}
	return firstError
}

// addRunningMembers adds the children of the init that lead a session.
func (c *capture) addRunningMembers(ctx context.Context) {
	pids, _ := procfs.ListChildren(c.vm.sandbox.GetInitPID())
	for _, pid := range pids {
		if pid != c.vm.pid {
			_ = c.addRunningProcess(ctx, pid, guestInitPID, -1)
		}
	}
}

// addRunningProcess adds a process and its descendants. It may omit any process but the main one,
// since the final snapshot has them all.
func (c *capture) addRunningProcess(ctx context.Context, pid int, parentPID, parentSessionID int32) error {
	status, err := procfs.ReadStatus(pid)
	if err != nil {
		return err
	}
	sessionID := int32(status.GuestSessionID)
	if status.IsZombie || sessionID != parentSessionID && sessionID != int32(status.GuestTID) {
		return fmt.Errorf("process %d is exiting or outside its parent's session", status.GuestTID)
	}
	if err := c.addProcess(&process{pid: pid, parentPID: parentPID, status: status}); err != nil {
		return err
	}
	p := c.processes[len(c.processes)-1]
	tracked, err := c.vm.findOrCreateTracker(p.process)
	if err == nil {
		p.tracker, p.saved.Region = tracked.tracker, tracked.region
		err = errors.Join(c.captureAddressSpace(ctx, p), p.addMappingFlags(p.mappings))
	}
	if err != nil {
		state := c.snapshot.state
		c.processes, state.Processes = c.processes[:len(c.processes)-1], state.Processes[:len(state.Processes)-1]
		return err
	}
	children, _ := procfs.ListChildren(pid)
	for _, child := range children {
		if !isSameAddressSpace(pid, child) {
			_ = c.addRunningProcess(ctx, child, p.saved.Pid, sessionID)
		}
	}
	return nil
}

// visitMappings passes the mappings of a process to visit, unless that is nil.
func visitMappings(pid int, visit func([]memory.Mapping)) error {
	if visit == nil {
		return nil
	}
	mappings, err := procfs.ReadMappings(pid)
	if err != nil {
		return err
	}
	var previousEnd uint64
	visit(listTrackedMappings(slices.DeleteFunc(mappings, func(mapping procfs.Mapping) bool {
		isOutOfOrder := mapping.Start < previousEnd // Only while it runs.
		previousEnd = max(previousEnd, mapping.End)
		return isOutOfOrder || isWorkArea(mapping) || mapping.End > addressSpaceEnd
	})))
	return nil
}

// runWhileFrozen calls function once every system call that the guest had begun has ended or been interrupted.
func (vm *VM) runWhileFrozen(ctx context.Context, function func() error) error {
	vm.freezeMu.Lock()
	defer vm.freezeMu.Unlock()
	return vm.runWhileFrozenLocked(ctx, function)
}

func (vm *VM) runWhileFrozenLocked(ctx context.Context, function func() error) error {
	if vm.isFrozen.Load() {
		return function()
	}
	return vm.freezeBrieflyLocked(ctx, func(*Frozen) error { return function() })
}

// visitMemoryOwnersBriefly freezes the VM and calls visit for each address space that admits injected calls, on the tracer's thread.
// It does nothing if the VM is frozen.
func (vm *VM) visitMemoryOwnersBriefly(ctx context.Context, visit func(*process) error) error {
	vm.freezeMu.Lock()
	defer vm.freezeMu.Unlock()
	if vm.isFrozen.Load() {
		return nil
	}
	return vm.freezeBrieflyLocked(ctx, func(f *Frozen) error {
		return f.tracer.Do(func() error {
			for _, p := range f.listLiveProcesses() {
				if p.memoryOwner != nil || vm.hasOwnFilter(p.status) {
					continue
				}
				if err := visit(p); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

func (vm *VM) freezeBrieflyLocked(ctx context.Context, function func(*Frozen) error) error {
	if vm.config.BeginFreeze != nil {
		vm.config.BeginFreeze()
		defer vm.config.EndFreeze()
	}
	frozen, err := vm.freezeLocked(ctx)
	if err != nil {
		return err
	}
	return errors.Join(function(frozen), frozen.resumeLocked())
}

// freezeForTracker is the memory.FreezeFunc of the process with host PID pid.
func (vm *VM) freezeForTracker(ctx context.Context, pid int, visit func([]memory.Mapping)) error {
	if visit == nil && vm.aioContexts.hasContext(pid) {
		return memory.ErrTransfersPending
	}
	return vm.runInSharedFreeze(ctx, func() error { return visitMappings(pid, visit) })
}
