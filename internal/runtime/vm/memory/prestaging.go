package memory

import (
	"context"
	"errors"
	"slices"
	"time"
)

// A capture of a frozen process need not copy the pages that a feed of CheckpointSeries has already brought into staging
// memory, and that have stayed protected since. See journal/short-pauses.md.

// Prestage copies the feed of a snapshot with Options.Prestages into its pool, until the pool is full. It returns when the
// process should be frozen, or at deadline. The caller then discards the snapshot, and calls Capture or DropPrestaged. Until
// then, and at most until deadline, a refresher keeps the copies current.
func (s *Snapshot) Prestage(ctx context.Context, deadline time.Time) error {
	if s.feed == nil {
		return nil
	}
	s.followWritesUntil(deadline, estimateTransferTime(s.feed.changing.countBytes()))
	for index := uint32(0); time.Now().Before(deadline); index++ {
		listed, err := s.ListFeedBatch(ctx, index)
		if err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
		if len(listed) == 0 {
			s.startRefresher(context.WithoutCancel(ctx), deadline)
			break
		}
		if err := s.prestagePages(ctx, listed); errors.Is(err, ErrPoolExhausted) {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (s *Snapshot) prestagePages(ctx context.Context, pages pageSet) error {
	parts := pages.splitIntoBatches(blockSize)
	return runInParallel(ctx, countCopyWorkers(), len(parts), func(_ context.Context, index int) error { return s.prestageBatch(parts[index]) })
}

func (s *Snapshot) prestageBatch(pages pageSet) error {
	data := s.pool.acquireBlock()
	if data == nil {
		return ErrPoolExhausted
	}
	s.readFedPages(pages, data[:pages.countBytes()])
	t := s.tracker
	t.mu.Lock()
	defer t.mu.Unlock()
	t.prestaged.pool, t.prestaged.batches = s.pool, append(t.prestaged.batches, batch{pages: pages, data: data})
	if t.userfaultfd == nil {
		t.dropPrestagedLocked() // The tracker is closed.
	}
	return nil
}

// takePrestagedLocked returns the batches that are unchanged and lie within copied, and the rest of copied.
func (t *Tracker) takePrestagedLocked(copied pageSet) (taken []batch, rest pageSet) {
	valid := t.bases[CheckpointSeries].delivered.intersect(copied)
	var extents, covered pageSet
	t.prestaged.batches = slices.DeleteFunc(t.prestaged.batches, func(b batch) bool {
		isValid := valid.contains(b.pages)
		if isValid {
			taken, extents = append(taken, b), append(extents, b.pages...)
		}
		return isValid
	})
	t.dropPrestagedLocked()
	slices.SortFunc(extents, compareOffsets)
	for _, extent := range extents {
		covered.add(extent)
	}
	return taken, copied.subtract(covered)
}

// DropPrestaged frees what Prestage has copied and no capture has used.
func (t *Tracker) DropPrestaged() {
	t.stopRefresher()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.dropPrestagedLocked()
}

// dropPrestagedLocked also unprotects the memory that keeps changing, whose next write would split a huge page.
func (t *Tracker) dropPrestagedLocked() {
	t.prestaged.releaseBlocks()
	b := &t.bases[CheckpointSeries]
	if len(b.delivered) > 0 {
		t.unprotectLocked(t.policy.listChunks(func(c chunk) bool { return c.mode != chunkIsTracked }))
	}
	b.delivered, b.pending = nil, nil
}
