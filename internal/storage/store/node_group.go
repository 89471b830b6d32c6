package store

import (
	"context"
	"slices"
)

// nodeGroupSize leaf nodes, which cover 32 MiB of an image, are stored side by side. A pin or a sweep then reads them
// with one call, and the batches between the groups need no page cache.
const nodeGroupSize = batchPageCount / 2

// A group with more than smallNodeGroupSize nodes gets its full capacity at once. Growth by append would allocate five times that.
const smallNodeGroupSize = 4

// nodeGroup holds encoded nodes that have no address yet, and the pointers that await one.
type nodeGroup struct {
	pages    []byte
	pointers []*block
}

// deferNode adds the node that pointer describes to the writer's group, and stores the group once it is full.
func (w *Writer) deferNode(ctx context.Context, pointer *block, page []byte) error {
	w.mu.Lock()
	if len(w.deferred.pointers) == smallNodeGroupSize {
		w.deferred.pages = slices.Grow(w.deferred.pages, (nodeGroupSize-smallNodeGroupSize)*pageSize)
	}
	group := nodeGroup{append(w.deferred.pages, page...), append(w.deferred.pointers, pointer)}
	if len(group.pointers) < nodeGroupSize {
		w.deferred = group
		w.mu.Unlock()
		return nil
	}
	w.deferred = nodeGroup{}
	w.mu.Unlock()
	return group.store(ctx, w.appender.appendBatch)
}

// store sets the addresses of the group's pointers.
func (g nodeGroup) store(ctx context.Context, appendPages func(ctx context.Context, data []byte, indexes []int) ([]address, error)) error {
	addresses, err := appendPages(ctx, g.pages, listIndexes(len(g.pointers)))
	for index, assigned := range addresses {
		g.pointers[index].address = assigned
	}
	return err
}

func listIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}
