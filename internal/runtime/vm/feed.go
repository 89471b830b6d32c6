package vm

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// feedReaderCount batches of a process are in flight, so that the link stays busy between two.
const feedReaderCount = 2

// FollowWrites makes the feed of a snapshot from Precopy last for one sweep of the guest over its changing memory.
// See memory.Snapshot.FollowWrites for avoidablePause.
func (s *Snapshot) FollowWrites(avoidablePause time.Duration) {
	for _, pages := range s.pages {
		pages.FollowWrites(avoidablePause)
	}
}

// ListFeedBatch implements sparse.Feed for a snapshot from Precopy.
func (s *Snapshot) ListFeedBatch(ctx context.Context, region int, index uint32) ([]sparse.Extent, error) {
	for position, pages := range s.pages {
		if int(s.pageOwners[position].Region) == region && pages.HasFeed() {
			return pages.ListFeedBatch(ctx, index)
		}
	}
	return nil, fmt.Errorf("list a feed: region %d has none", region)
}

// loadFeeds follows the load of a precopy. The last load reads whatever it leaves out.
func (r *Restoration) loadFeeds(ctx context.Context, image sparse.Reader) error {
	feed, hasFeed := image.(sparse.Feed)
	tasks, ctx := errgroup.WithContext(ctx)
	for _, p := range r.listMemoryOwners() {
		if !hasFeed || !p.saved.HasFeed {
			continue
		}
		reader := &feedReader{process: p, feed: feed}
		reader.allowed = intersectExtents(decodeExtents(p.saved.OmittedPages), listMappedExtents(p.saved.Mappings, func(mapping *vmpb.Mapping) bool {
			return isAnonymousMapping(mapping) && isPrivateMapping(mapping)
		}))
		for range feedReaderCount {
			tasks.Go(func() error { return reader.loadBatches(ctx) })
		}
	}
	return tasks.Wait()
}

type feedReader struct {
	process *restorer
	feed    sparse.Feed
	allowed []sparse.Extent

	mu        sync.Mutex
	nextIndex uint32
	hasEnded  bool
}

// takeBatch counts the pages as delivered at once, because a failure to load them ends the restoration.
func (f *feedReader) takeBatch(ctx context.Context) (pages []sparse.Extent, hasEnded bool, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.hasEnded {
		return nil, true, nil
	}
	pages, err = f.feed.ListFeedBatch(ctx, int(f.process.saved.Region), f.nextIndex)
	f.nextIndex, f.hasEnded = f.nextIndex+1, err != nil || len(pages) == 0
	pages = intersectExtents(uniteExtents(pages), f.allowed)
	f.process.delivered = uniteExtents(f.process.delivered, pages)
	return pages, f.hasEnded, err
}

func (f *feedReader) loadBatches(ctx context.Context) error {
	for {
		pages, hasEnded, err := f.takeBatch(ctx)
		if !hasEnded {
			err = memory.HugePageArea{}.LoadOverlay(ctx, f.process.pid, int(f.process.saved.Region), f.feed, pages)
		}
		if err != nil {
			return fmt.Errorf("load the feed of process %d: %w", f.process.saved.Pid, err)
		}
		if hasEnded {
			return nil
		}
	}
}
