package memory

import (
	"context"
	"slices"
	"time"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// The first write to a protected huge page splits it, which can be at any time between two cuts. Samples cannot foresee a
// rewrite with equal values, or a sweep that is longer than their distance. See journal/steps-around-saves.md.

// searchIntervalDivisor: the interval between two searches for rewritten chunks is this fraction of the time since the
// latest protection. A search reads the entry of each small page.
const searchIntervalDivisor = 4

// splitCandidates holds the chunks that were protected, and that CollapseRewrittenChunks has not visited since.
type splitCandidates struct {
	chunks                     pageSet
	protectionTime, searchTime time.Time
}

func (c *splitCandidates) add(protected pageSet, now time.Time) {
	if len(protected) == 0 {
		return
	}
	var chunks pageSet
	for piece := range protected.split(chunkSize) {
		if chunk := (sparse.Extent{Offset: piece.Offset - piece.Offset%chunkSize, Length: chunkSize}); !chunks.overlaps(chunk) {
			chunks.add(chunk)
		}
	}
	c.chunks, c.protectionTime = c.chunks.union(chunks), now
}

// beginSearch returns nothing if no search is due.
func (c *splitCandidates) beginSearch(now time.Time) pageSet {
	if now.Sub(c.searchTime) < now.Sub(c.protectionTime)/searchIntervalDivisor {
		return nil
	}
	c.searchTime = now
	return slices.Clone(c.chunks)
}

// protectLocked is addressSpace.protectWrittenPages for the tracked process.
func (t *Tracker) protectLocked(space *addressSpace, ranges pageSet) (written pageSet, err error) {
	written, err = space.protectWrittenPages(ranges)
	t.splitCandidates.add(written, time.Now())
	return written, err
}

// CollapseRewrittenChunks is CollapseHugePages for the chunks that were protected, and whose pages have all been written since.
// It visits a chunk once for each protection and never stops the process, so it may be called often. It may return ErrCopyInProgress.
func (t *Tracker) CollapseRewrittenChunks(ctx context.Context, isFreed func(chunk sparse.Extent) bool) error {
	candidates, err := t.beginSearchForRewrittenChunks()
	if len(candidates) == 0 {
		return err
	}
	return collapseChunks(ctx, t.pid, candidates, writtenPages, isFreed, func(c *collapser, chunk sparse.Extent) error {
		if err := t.removeSplitCandidate(chunk); err != nil {
			return err
		}
		return c.collapse(chunk)
	})
}

func (t *Tracker) beginSearchForRewrittenChunks() (pageSet, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.isCopyInProgressLocked() {
		return nil, ErrCopyInProgress
	}
	t.splitCandidates.chunks = t.splitCandidates.chunks.intersect(t.registered)
	return t.splitCandidates.beginSearch(time.Now()), nil
}

func (t *Tracker) removeSplitCandidate(chunk sparse.Extent) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.isCopyInProgressLocked() {
		return ErrCopyInProgress
	}
	t.splitCandidates.chunks = t.splitCandidates.chunks.subtract(pageSet{chunk})
	return nil
}
