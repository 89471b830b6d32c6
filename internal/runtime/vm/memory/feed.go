package memory

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// A live snapshot of MigrationSeries leaves the large mappings' changed pages out of its image. Its feed lists those that are
// protected, and the destination reads them from the running process. See journal/ordered-precopy.md.
//
// Invariant: a page in base.delivered that is write-protected has not changed since a feed listed it. The destination
// keeps a page only while every snapshot's ListDeliveredPages confirms it, so the tracker need not know what has arrived.

const (
	// The size of a batch follows the link, so that the destination asks for the next after about feedInterval. A follower
	// stops the process for 2 ms in each, and leaves about one to the freeze.
	feedInterval      = 40 * time.Millisecond
	minFeedBatchBytes = chunkSize
	maxFeedBatchBytes = 256 << 20
)

type feed struct {
	freeze FreezeFunc
	// changing holds the pages that a follower may send.
	changing pageSet

	mu sync.Mutex
	// follower is nil unless FollowWrites was called.
	follower *follower
	// batches lets a request be repeated.
	batches    []pageSet
	batchBytes uint64
	listTime   time.Time
}

// planFeedLocked turns the protected pages that s would copy into pending ones.
func (t *Tracker) planFeedLocked(s *Snapshot, writable pageSet, freeze FreezeFunc) {
	// Any thread can write these into the destination's process.
	b, fed := &t.bases[s.series], s.omittable.intersect(writable)
	s.feed = &feed{freeze: freeze, changing: s.changing.subtract(b.delivered), batchBytes: minFeedBatchBytes}
	s.omitted, s.omittable = s.omitted.union(fed), nil
	b.feed, b.pending = s.feed, fed.subtract(b.delivered)
	s.pendingBytes = b.pending.countBytes()
}

// HasFeed reports whether ListFeedBatch may be called.
func (s *Snapshot) HasFeed() bool { return s.feed != nil }

// ListDeliveredPages returns the omitted pages that have not changed since the feed of an earlier snapshot listed them.
func (s *Snapshot) ListDeliveredPages() []sparse.Extent { return slices.Clone(s.delivered) }

// FollowWrites makes the feed, if there is one, also list the memory that keeps changing, each chunk just after the process
// has written it. The feed then ends when the process should be frozen. avoidablePause is the time that the transfer of
// that memory would take in the freeze, and bounds the wait unless it is 0.
func (s *Snapshot) FollowWrites(avoidablePause time.Duration) {
	s.followWritesUntil(time.Time{}, avoidablePause)
}

func (s *Snapshot) followWritesUntil(deadline time.Time, savedTime time.Duration) {
	if s.feed != nil {
		s.feed.mu.Lock()
		defer s.feed.mu.Unlock()
		s.feed.follower = newFollower(s, deadline)
		s.feed.follower.cadence.limitWait(savedTime)
	}
}

// ListFeedBatch returns the addresses of omitted pages that are now worth a ReadOverlay, or none at the end of the feed. index
// counts the calls from 0, and may repeat. No page is in two batches. It may follow Accept, until the next capture of the series.
func (s *Snapshot) ListFeedBatch(ctx context.Context, index uint32) ([]sparse.Extent, error) {
	f := s.feed
	f.mu.Lock()
	defer f.mu.Unlock()
	if int(index) > len(f.batches) {
		return nil, fmt.Errorf("list batch %d of a feed, expected at most %d", index, len(f.batches))
	}
	if int(index) == len(f.batches) {
		f.adaptBatchSize()
		batch := s.tracker.takePendingPages(s.series, f.batchBytes)
		if len(batch) == 0 && f.follower != nil {
			batch = f.follower.waitForBatch(ctx, f.batchBytes)
		}
		f.batches, f.listTime = append(f.batches, batch), time.Now()
	}
	return f.batches[index], nil
}

func (f *feed) adaptBatchSize() {
	switch elapsed := time.Since(f.listTime); {
	case elapsed < feedInterval/2:
		f.batchBytes = min(2*f.batchBytes, maxFeedBatchBytes)
	case elapsed > feedInterval*3/2:
		f.batchBytes = max(f.batchBytes*3/4, minFeedBatchBytes)
	}
}

// takePendingPages skips the pages that have been written since their capture, whose copies would be stale.
func (t *Tracker) takePendingPages(series Series, maxBytes uint64) (batch pageSet) {
	t.mu.Lock()
	defer t.mu.Unlock()
	space, err := openAddressSpace(t.pid, os.O_RDONLY)
	if err != nil {
		return nil // The process has exited.
	}
	defer space.close()
	b := &t.bases[series]
	for len(batch) == 0 && len(b.pending) > 0 {
		next := b.pending.takePrefix(maxBytes)
		protected, _ := space.listPages(next.getBounds(), protectedPages) // An error leaves none.
		if batch = next.intersect(protected); len(batch) > sparse.MaxFeedExtentCount {
			batch, next = batch[:sparse.MaxFeedExtentCount], pageSet{batch[:sparse.MaxFeedExtentCount].getBounds()}
		}
		b.pending = b.pending.subtract(next)
	}
	b.delivered = b.delivered.union(batch)
	return batch
}

// readFedPages gives zeros for the pages that are gone, which then count as changed.
func (s *Snapshot) readFedPages(pages pageSet, buffer []byte) {
	missing := pages
	space, err := openAddressSpace(s.tracker.pid, os.O_RDONLY)
	if err == nil {
		defer space.close()
		space.access = s.access
		missing, err = space.readLivePages(pages, buffer)
	}
	if err != nil {
		missing = pages
		clear(buffer)
	}
	if len(missing) > 0 {
		s.tracker.markChanged(missing)
	}
}
