package vm

import (
	"context"
	"time"

	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
)

// maxBarrierTime bounds a freeze that only serves speed, during which a blocked system call stops the other threads.
const maxBarrierTime = time.Second

// CollapseHugePages turns the full chunks of the running process with host PID pid into huge pages. Those that have not
// changed since a snapshot still count as unchanged afterwards. The VM stops for a moment now and then.
func (vm *VM) CollapseHugePages(ctx context.Context, pid int) error {
	tracked := vm.findTrackerForCollapse(ctx, pid)
	if tracked == nil {
		return nil
	}
	freeze := func(ctx context.Context, visit func([]memory.Mapping)) error {
		ctx, cancel := context.WithTimeout(ctx, maxBarrierTime)
		defer cancel()
		return vm.freezeForTracker(ctx, pid, visit)
	}
	var mappings []memory.Mapping
	if err := visitMappings(pid, func(current []memory.Mapping) { mappings = current }); err != nil {
		return err
	}
	if err := tracked.tracker.CollapseHugePages(ctx, mappings, vm.config.FreedRanges.Overlaps, freeze); err != nil {
		return err
	}
	return tracked.tracker.CollapseStableChunks(ctx, vm.config.FreedRanges.Overlaps, freeze)
}

// CollapseRewrittenChunks restores the huge pages of the process with host PID pid that write protection has split. It is
// cheap if there are none, and does not stop the VM.
func (vm *VM) CollapseRewrittenChunks(ctx context.Context, pid int) error {
	vm.captureMu.Lock()
	tracked := vm.findTrackedProcess(pid)
	vm.captureMu.Unlock()
	if tracked == nil {
		return nil
	}
	return tracked.tracker.CollapseRewrittenChunks(ctx, vm.config.FreedRanges.Overlaps)
}

// findTrackerForCollapse may return nil.
func (vm *VM) findTrackerForCollapse(ctx context.Context, pid int) *trackedProcess {
	vm.captureMu.Lock()
	defer vm.captureMu.Unlock()
	if pid != vm.sandbox.GetInitPID() && !vm.findTrackedProcess(pid).isAttached() {
		ctx, cancel := context.WithTimeout(ctx, maxBarrierTime)
		defer cancel()
		vm.attachMissingTrackers(ctx)
	}
	return vm.findTrackedProcess(pid)
}
