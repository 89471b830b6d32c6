package vm

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// ScanForPrestaging is Presave for a snapshot that is not written. The caller may call Prestage, and then discards it.
func (vm *VM) ScanForPrestaging(ctx context.Context, writer sparse.Writer) (*Snapshot, error) {
	vm.captureMu.Lock()
	defer vm.captureMu.Unlock()
	return vm.captureRunning(ctx, writer, memory.Options{Series: memory.CheckpointSeries, IsPresave: true, Prestages: true, Pool: vm.config.Pool})
}

// GetUnsampledBytes returns the memory of a running VM that no earlier snapshot had seen.
func (s *Snapshot) GetUnsampledBytes() (total uint64) {
	for _, pages := range s.pages {
		total += pages.GetUnsampledBytes()
	}
	return total
}

// ObserveSweep follows Presave or ScanForPrestaging. It returns when a second scan can tell the stable memory from the rest, or at deadline.
func (s *Snapshot) ObserveSweep(ctx context.Context, deadline time.Time) {
	var tasks sync.WaitGroup
	for _, pages := range s.pages {
		tasks.Go(func() { pages.ObserveSweep(ctx, deadline) })
	}
	tasks.Wait()
}

// OmitPagesBeyond makes a snapshot from Presave copy about maxBytes at most.
func (s *Snapshot) OmitPagesBeyond(maxBytes uint64) {
	for _, pages := range s.pages {
		pages.OmitPagesBeyond(maxBytes)
		maxBytes -= min(maxBytes, pages.GetChangedBytes())
	}
}

// Prestage copies the changed memory of the running VM into staging memory, during one sweep of the guest over it.
// The next Snapshot copies only what has been written since. DropPrestaged must follow.
func (s *Snapshot) Prestage(ctx context.Context, deadline time.Time) error {
	tasks, ctx := errgroup.WithContext(ctx)
	for _, pages := range s.pages {
		tasks.Go(func() error { return pages.Prestage(ctx, deadline) })
	}
	return tasks.Wait()
}

// DropPrestaged frees the staging memory of Snapshot.Prestage that no later snapshot has taken.
func (vm *VM) DropPrestaged() {
	vm.captureMu.Lock()
	defer vm.captureMu.Unlock()
	for _, tracked := range vm.trackers {
		tracked.tracker.DropPrestaged()
	}
}
