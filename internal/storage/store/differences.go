package store

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// ReadDifferences is ReadAt for a buffer of whole pages that may already have some of the right contents.
// It reads only the pages whose hashes differ, and returns the size of the others, without the holes.
func (i *Image) ReadDifferences(ctx context.Context, buffer []byte, offset uint64) (keptBytes uint64, err error) {
	pages, err := convertToPages(sparse.Extent{Offset: offset, Length: uint64(len(buffer))})
	if err != nil {
		return 0, i.wrapError("read", err)
	}
	var keptCount atomic.Uint64
	err = i.readPages(ctx, buffer, offset, func(ctx context.Context, batch []block) error {
		// Only the keyed hash decides equality, so the pages of the first release are always read.
		different := slices.DeleteFunc(batch, func(page block) bool {
			return i.lineage.hasher.hashPage(getPage(buffer, int(page.firstPage-pages.first))) == page.hash
		})
		if keptCount.Add(uint64(len(batch) - len(different))); len(different) == 0 {
			return nil
		}
		return i.copyPages(ctx, different, buffer, offset)
	})
	return keptCount.Load() * pageSize, err
}

// MatchesPage reports whether the image is known to have page, which is not all zeros, at the aligned offset.
func (i *Image) MatchesPage(ctx context.Context, page []byte, offset uint64) bool {
	stored, err := i.getTree(ctx).find(i.root.top, span{firstPage: offset / pageSize})
	return err == nil && !stored.isHole() && i.lineage.hasher.hashPage(page) == stored.hash
}
