package jobfs

import (
	"context"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

const (
	// EntryMemoryBytes is the peak memory for each entry of a directory that is imported, exported, or served until its
	// last snapshot. It includes the garbage that the collector allows.
	EntryMemoryBytes = 4 << 10
	// encodedEntryBytes is the size of an entry with a short name in the tree of an image.
	encodedEntryBytes = 80
)

// EstimateMemoryBytes returns EntryMemoryBytes times the approximate number of entries in image, without reading them.
func EstimateMemoryBytes(ctx context.Context, image sparse.Reader) (memoryBytes uint64, err error) {
	extents, err := image.ListExtents(ctx, dirformat.TreeExtent)
	for _, extent := range extents {
		memoryBytes += extent.Length / encodedEntryBytes * EntryMemoryBytes
	}
	return memoryBytes, err
}
