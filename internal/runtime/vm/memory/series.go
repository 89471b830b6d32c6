package memory

import (
	"os"
	"slices"
)

// Series is a sequence of snapshots, each of which holds the changes since the previous accepted one.
// The series of a tracker are independent, so a migration and a checkpoint never wait for each other.
type Series int

const (
	// CheckpointSeries lasts as long as the process.
	CheckpointSeries Series = iota
	// MigrationSeries begins anew with each Tracker.ForkBase.
	MigrationSeries
	seriesCount
)

// base is what a tracker knows about the last accepted image of one series.
type base struct {
	clean pageSet // See the package comment.
	saved pageSet // The pages that the image may hold.
	// delivered and pending hold the pages that a feed has listed, and those that it still may (feed.go).
	delivered, pending pageSet
	// feed is that of the newest capture, or nil. No other may add to delivered.
	feed *feed
	// outstanding is the snapshot that is neither accepted nor discarded, or nil.
	outstanding *Snapshot
}

// ForkBase gives MigrationSeries, which has no outstanding snapshot, the base of CheckpointSeries.
func (t *Tracker) ForkBase() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.reductionCount++
	original := t.bases[CheckpointSeries]
	t.bases[MigrationSeries] = base{clean: slices.Clone(original.clean), saved: slices.Clone(original.saved)}
}

// ForkEmptyBase is ForkBase with an empty image as the base.
func (t *Tracker) ForkEmptyBase() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.reductionCount++
	t.bases[MigrationSeries] = base{}
}

// EndMigration follows the last use of MigrationSeries since ForkBase.
func (t *Tracker) EndMigration() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.isMigrating, t.bases[MigrationSeries].feed = false, nil
}

// reduceCleanLocked applies reduce to the clean pages of each base, and of each snapshot that may become one.
func (t *Tracker) reduceCleanLocked(reduce func(pageSet) pageSet) {
	t.reductionCount++
	for index := range t.bases {
		b := &t.bases[index]
		b.clean, b.delivered, b.pending = reduce(b.clean), reduce(b.delivered), reduce(b.pending)
		if b.outstanding != nil {
			b.outstanding.clean = reduce(b.outstanding.clean)
		}
	}
}

func (t *Tracker) markChanged(changed pageSet) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.markChangedLocked(changed)
}

func (t *Tracker) markChangedLocked(changed pageSet) {
	t.reduceCleanLocked(func(clean pageSet) pageSet { return clean.subtract(changed) })
}

func (t *Tracker) markAllChangedLocked() {
	t.reduceCleanLocked(func(pageSet) pageSet { return nil })
}

// CountUnchangedBytes returns the size of the pages that a capture of CheckpointSeries would skip now, or
// 0 if the process is gone.
func (t *Tracker) CountUnchangedBytes() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	space, err := openAddressSpace(t.pid, os.O_RDONLY)
	if err != nil {
		return 0
	}
	defer space.close()
	mappings := make([]Mapping, len(t.registered))
	for index, extent := range t.registered {
		mappings[index] = Mapping{Start: extent.Offset, End: extent.End()}
	}
	pages, _ := space.scanMappings(mappings, t.features) // An error leaves no page protected.
	return t.bases[CheckpointSeries].clean.intersect(pages.protected).countBytes()
}
