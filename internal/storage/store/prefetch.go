package store

import (
	"context"
	"slices"
)

// PrefetchNodes downloads the image's nodes in large batches. Beside a load of the whole image, it spares each of
// its reads a round trip. It ignores errors, which those reads report.
func (i *Image) PrefetchNodes(ctx context.Context) {
	i.lineage.mu.Lock()
	isComplete := i.root.isComplete
	i.lineage.mu.Unlock()
	if isComplete {
		return
	}
	_ = tree{i.root.top, i.newReader(ctx).loadNodes}.walk(func(blocks []block) ([]block, error) {
		return slices.DeleteFunc(blocks, func(b block) bool { return b.level == 0 }), ctx.Err()
	}, func(block) error { return nil })
}
