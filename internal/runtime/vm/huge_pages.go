package vm

import (
	"context"
	"time"

	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
)

// maxBarrierTime bounds a freeze that only serves speed, during which a blocked system call stops the other threads.
const maxBarrierTime = time.Second

// CollapseHugePages turns the full chunks of the running process with host PID pid into huge pages. Those that have not
// changed since a snapshot still count as unchanged afterwards, for which the VM stops for a moment.
func (vm *VM) CollapseHugePages(ctx context.Context, pid int) error {
	if err := memory.CollapseHugePages(ctx, pid, vm.config.FreedRanges.Overlaps); err != nil {
		return err
	}
	vm.captureMu.Lock()
	tracked := vm.findTrackedProcess(pid)
	if vm.captureMu.Unlock(); tracked == nil {
		return nil
	}
	return tracked.tracker.CollapseStableChunks(ctx, vm.config.FreedRanges.Overlaps, func(ctx context.Context, _ func([]memory.Mapping)) error {
		ctx, cancel := context.WithTimeout(ctx, maxBarrierTime)
		defer cancel()
		return vm.runWhileFrozen(ctx, func() error { return nil })
	})
}
