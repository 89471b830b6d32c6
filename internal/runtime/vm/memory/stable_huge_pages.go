package memory

import (
	"context"
	"errors"
	"os"

	"github.com/zeebo/xxh3"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// The kernel collapses no protected page. A stable chunk is therefore unprotected, collapsed and protected again, and
// counts as changed until its hash has shown that no write fell in between. See journal/huge-pages.md.

// verifiedChunkCount chunks share one freeze of the process.
const verifiedChunkCount = 256

// ErrCopyInProgress ends a collapse that would make a migration, a presave or prestaging copy its chunks again.
var ErrCopyInProgress = errors.New("the memory of the running process is being copied")

// stableCollapse is the state of one call of CollapseStableChunks.
type stableCollapse struct {
	tracker *Tracker
	freeze  FreezeFunc
	buffer  *block
	// hashes holds the former contents of the chunks that await verification, by address.
	hashes map[uint64]xxh3.Uint128
	// removed holds what each set of clean pages has lost of them. It is valid while reductionCount is the tracker's.
	removed        map[*pageSet]pageSet
	reductionCount uint64
}

// CollapseStableChunks is CollapseHugePages for the chunks that are protected and unwritten. It may return ErrCopyInProgress.
func (t *Tracker) CollapseStableChunks(ctx context.Context, isFreed func(chunk sparse.Extent) bool, freeze FreezeFunc) error {
	s := &stableCollapse{tracker: t, freeze: freeze, buffer: new(block), hashes: map[uint64]xxh3.Uint128{}, removed: map[*pageSet]pageSet{}}
	err := collapseChunks(ctx, t.pid, allAddresses, protectedPages, isFreed, func(c *collapser, chunk sparse.Extent) error {
		if err := s.collapse(c, chunk); err != nil || len(s.hashes) < verifiedChunkCount {
			return err
		}
		return s.verifyChunks(ctx)
	})
	return errors.Join(err, s.verifyChunks(ctx))
}

func (s *stableCollapse) hashChunk(space *addressSpace, chunk sparse.Extent) (hash xxh3.Uint128, isRead bool) {
	if space.readPages(pageSet{chunk}, s.buffer[:]) != nil {
		return hash, false
	}
	return xxh3.Hash128(s.buffer[:]), true
}

func (s *stableCollapse) collapse(c *collapser, chunk sparse.Extent) error {
	t := s.tracker
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.isCopyInProgressLocked() {
		return ErrCopyInProgress
	}
	hash, isRead := s.hashChunk(c.space, chunk)
	protected, _ := c.space.listPages(chunk, protectedPages) // An error leaves none.
	if !isRead || t.userfaultfd == nil || protected.intersect(t.registered).countBytes() < chunkSize {
		return nil
	}
	if s.reductionCount != t.reductionCount {
		clear(s.hashes)
		clear(s.removed)
	}
	for _, clean := range t.listRestorableCleanSetsLocked() {
		s.removed[clean] = s.removed[clean].union(clean.intersect(protected))
	}
	t.markChangedLocked(protected)
	s.hashes[chunk.Offset], s.reductionCount = hash, t.reductionCount
	_ = t.userfaultfd.unprotect(chunk) // The collapse then fails too.
	err := c.collapse(chunk)
	_, _ = t.protectLocked(c.space, protected) // An unprotected page counts as changed.
	return err
}

// isCopyInProgressLocked reports whether pages may be read from the running process. Such a copy could hold a value that
// exists only while its chunk is unprotected, so no hash can confirm it.
func (t *Tracker) isCopyInProgressLocked() bool {
	b := &t.bases[CheckpointSeries]
	return t.isMigrating || len(b.delivered) > 0 || b.outstanding != nil && b.outstanding.liveSpace != nil
}

// listRestorableCleanSetsLocked omits the live snapshot that an aborted migration has not discarded yet.
func (t *Tracker) listRestorableCleanSetsLocked() (sets []*pageSet) {
	for index := range t.bases {
		b := &t.bases[index]
		if sets = append(sets, &b.clean); b.outstanding != nil && b.outstanding.liveSpace == nil {
			sets = append(sets, &b.outstanding.clean)
		}
	}
	return sets
}

// verifyChunks makes the unchanged chunks clean again.
func (s *stableCollapse) verifyChunks(ctx context.Context) error {
	if len(s.hashes) == 0 {
		return nil
	}
	defer clear(s.hashes)
	defer clear(s.removed)
	t := s.tracker
	space, err := openAddressSpace(t.pid, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer space.close()
	space.access.mayShare = true
	if haveEnded, err := waitForTransfers(ctx, t.pid, s.freeze); !haveEnded {
		return err
	}
	var unchanged pageSet
	for address, expected := range s.hashes {
		chunk := sparse.Extent{Offset: address, Length: chunkSize}
		if hash, isRead := s.hashChunk(space, chunk); isRead && hash == expected {
			unchanged = unchanged.union(pageSet{chunk})
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.reductionCount == t.reductionCount {
		for clean, removed := range s.removed {
			*clean = clean.union(removed.intersect(unchanged))
		}
	}
	return nil
}
