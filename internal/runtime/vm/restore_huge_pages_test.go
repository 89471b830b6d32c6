package vm

import (
	"slices"
	"testing"

	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

func TestHugePagesAddLittleMemoryAndSplitNoMapping(t *testing.T) {
	const size, holeSize = 2 * minHugeMappingSize, maxHugeHoleBytes * 3 / 4
	var mappings []*vmpb.Mapping
	var extents, pages []sparse.Extent
	// The second hole exceeds the budget. The last mapping has grown since an earlier load.
	for index, filledBytes := range []uint64{size - holeSize, size - holeSize, size, size, 0} {
		start := uint64(index+1) * 2 * size
		mappings, extents = append(mappings, &vmpb.Mapping{Start: start, End: start + size}), append(extents, newExtent(start, start+size))
		pages = append(pages, newExtent(start, start+filledBytes))
	}
	mappings[3].Flags = []string{flagNoHugePages}
	advised := []sparse.Extent{{Offset: extents[4].Offset, Length: size / 2}}
	selected, expected := selectHugeMappings(mappings, advised, uniteExtents(pages)), []sparse.Extent{extents[0], extents[2], extents[4]}
	if !slices.Equal(selected, expected) {
		t.Errorf("selected %#x, expected %#x", selected, expected)
	}
}
