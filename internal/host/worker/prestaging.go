package worker

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// minPrestagedBytes is the changed memory of an MPI rank from which its copy in the pause costs more than following its
// writes. journal/short-pauses.md has the measurements.
const minPrestagedBytes = 1 << 30

// minObservedBytes is the new memory of a VM from which it pays to find the stable part, which the pause would otherwise copy.
const minObservedBytes = 256 << 20

// Prestager is a Rank that can copy its changed memory into staging memory before it is frozen.
type Prestager interface {
	// EstimateCopiedBytes returns what a cut will copy for each MPI rank of the VM. It may be called at any time.
	EstimateCopiedBytes() uint64
	// ScanForPrestaging is Presave for a snapshot that is discarded, after Prestage or instead of it.
	ScanForPrestaging(ctx context.Context, writer sparse.Writer) (Snapshot, error)
	// Prestage returns when the rank should be frozen, or at deadline. It and DropPrestaged may overlap the rank's other methods.
	Prestage(ctx context.Context, scanned Snapshot, deadline time.Time) error
	DropPrestaged()
}

// listPrestagedMembers returns the members whose pause is worth shortening.
func (j *job) listPrestagedMembers() []*member {
	return slices.DeleteFunc(j.listMembers(), func(m *member) bool {
		prestager, ok := m.Rank.(Prestager)
		return !ok || prestager.EstimateCopiedBytes() < minPrestagedBytes
	})
}

// scanForPrestaging runs twice, around an observation. Both are skipped after the first scan if earlier captures have already told
// the memory that keeps changing from the rest. A rank that cannot be scanned is left to the cut.
func (j *job) scanForPrestaging(current *operation) error {
	if current.hasFinalScan {
		return nil
	}
	members := j.listPrestagedMembers()
	current.beginCheckpointSeries(members)
	current.hasFinalScan = true
	return forEachMember(current.ctx, members, func(ctx context.Context, m *member) error {
		prestager := m.Rank.(Prestager)
		snapshot, err := prestager.ScanForPrestaging(ctx, m.images)
		if err != nil {
			j.logger.Debug("prestaging skips a rank", "rank", m.index, "error", err)
			return ctx.Err()
		}
		m.images.snapshot = snapshot
		current.update(func() {
			if scanned, ok := snapshot.(ScannedSnapshot); ok && scanned.GetUnsampledBytes() >= minObservedBytes {
				current.hasFinalScan = false
			}
			current.series[m.index].prestager, current.cleanups = prestager, append(current.cleanups, prestager.DropPrestaged)
		})
		return nil
	})
}

func (j *job) prestageMemory(current *operation) error {
	defer current.releaseSeries()
	deadline := j.computeSweepDeadline(prestagingTimeDivisor)
	tasks, ctx := errgroup.WithContext(current.ctx)
	for _, series := range current.series {
		if series.prestager != nil {
			tasks.Go(func() error { return series.prestager.Prestage(ctx, series.images.snapshot, deadline) })
		}
	}
	return tasks.Wait()
}
