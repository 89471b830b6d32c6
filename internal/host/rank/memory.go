package rank

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gang-cluster/gang/internal/base/cadence"
	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/runtime/vm"
	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
)

const (
	// The interval at which a rank's size is read doubles while the rank does not grow.
	minMemoryInterval = 500 * time.Millisecond
	maxMemoryInterval = 4 * time.Second
	// minGrowthBytes is the growth that counts as such.
	minGrowthBytes      = 16 << 20
	minCollapseInterval = time.Minute
	// minCollapsedBytes spares small ranks, which are mostly MPI's buffers. A write to one of those makes a cut copy its whole
	// huge page, and each collapse waits for all CPUs of the machine while the rank cannot map memory (journal/rank-cost.md).
	minCollapsedBytes = 64 << 20
)

// collapseHugePages reports false if it should be repeated soon. It ignores other errors: small pages only make captures slower.
func (r *Rank) collapseHugePages(ctx context.Context, rootPID int, collapse func(*vm.VM, context.Context, int) error) (isFinished bool) {
	for _, pid := range proctree.ListTree(rootPID) {
		if ctx.Err() != nil || errors.Is(collapse(r.getMachine(), ctx, pid), memory.ErrCopyInProgress) {
			return false
		}
	}
	return ctx.Err() == nil
}

// EndMigration implements worker.MigrationObserver.
func (r *Rank) EndMigration() {
	if machine := r.getMachine(); machine != nil {
		machine.EndMigration()
	}
}

// prepareForCaptures keeps work out of the pauses, until the rank has ended.
//
// It keeps as much staging memory resident as the host's ranks use. It collapses the rank's memory into
// huge pages when the rank has stopped growing. It repeats that whenever the number of checkpoints has doubled
// or, after a checkpoint, minCollapseInterval has passed, which bounds the waste on short-lived memory. In between, it
// restores the huge pages that write protection has split.
func (r *Rank) prepareForCaptures(m *member, pid int) {
	host := r.group.host
	var peakBytes, collapsedBytes, collapsedCount uint64
	defer func() { host.stagingDemand.Add(-peakBytes) }()
	var taskPIDs []int
	var collapseTime time.Time
	for interval := minMemoryInterval; ; interval = min(2*interval, maxMemoryInterval) {
		// The next step has new memory, also if it stays below the peak of the last.
		if current := r.listTaskPIDs(pid); !slices.Equal(current, taskPIDs) {
			host.stagingDemand.Add(-peakBytes)
			taskPIDs, peakBytes, collapsedBytes = current, 0, 0
		}
		usedBytes, checkpointCount := proctree.CountAnonymousBytes(pid), r.checkpointCount.Load()
		if m.localIndex == 0 {
			usedBytes += r.getMachine().CountTemporaryBytes()
		}
		m.memoryBytes.Store(usedBytes)
		isGrowing := usedBytes >= peakBytes+minGrowthBytes
		if usedBytes > peakBytes {
			// Populating takes seconds. A sample that waited for it would make growing memory seem settled, and too small for a presave.
			go host.Staging.Populate(r.ctx, host.stagingDemand.Add(usedBytes-peakBytes))
			peakBytes = usedBytes
		}
		isCollapseDue := checkpointCount > 2*collapsedCount || checkpointCount > collapsedCount && time.Since(collapseTime) >= minCollapseInterval
		if isGrowing {
			interval = minMemoryInterval / 2
		} else if peakBytes >= max(minCollapsedBytes, collapsedBytes+minGrowthBytes) || collapsedBytes > 0 && isCollapseDue {
			ctx, startTime := r.collapses.getContext(r.ctx), time.Now()
			if r.collapseHugePages(ctx, pid, (*vm.VM).CollapseHugePages) {
				collapsedBytes, collapsedCount, collapseTime = peakBytes, checkpointCount, startTime
			}
		} else if collapsedBytes > 0 {
			r.collapseHugePages(r.collapses.getContext(r.ctx), pid, (*vm.VM).CollapseRewrittenChunks)
		}
		select {
		case <-cadence.After(interval):
		case <-m.exited:
			return
		case <-r.exited:
			return
		}
	}
}
