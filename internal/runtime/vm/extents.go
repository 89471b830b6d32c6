package vm

import (
	"cmp"
	"slices"
	"sort"

	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// The functions in this file operate on sets: lists of sorted, disjoint, non-empty extents.

func newExtent(start, end uint64) sparse.Extent {
	return sparse.Extent{Offset: start, Length: end - start}
}

// computeOverlap returns the common part of two extents, whose length may be 0.
func computeOverlap(a, b sparse.Extent) sparse.Extent {
	start := max(a.Offset, b.Offset)
	return newExtent(start, max(start, min(a.End(), b.End())))
}

func intersectExtents(a, b []sparse.Extent) []sparse.Extent {
	var result []sparse.Extent
	for len(a) > 0 && len(b) > 0 {
		if overlap := computeOverlap(a[0], b[0]); overlap.Length > 0 {
			result = append(result, overlap)
		}
		if a[0].End() <= b[0].End() {
			a = a[1:]
		} else {
			b = b[1:]
		}
	}
	return result
}

func subtractExtents(a, b []sparse.Extent) []sparse.Extent {
	complement := make([]sparse.Extent, 0, len(b)+1)
	start := uint64(0)
	for _, extent := range b {
		complement = append(complement, newExtent(start, extent.Offset))
		start = extent.End()
	}
	return intersectExtents(a, append(complement, newExtent(start, sparse.Everything.End())))
}

// uniteExtents returns the set that covers the given extents, which may be unsorted and overlap.
func uniteExtents(lists ...[]sparse.Extent) []sparse.Extent {
	extents := slices.Concat(lists...)
	slices.SortFunc(extents, func(a, b sparse.Extent) int { return cmp.Compare(a.Offset, b.Offset) })
	var result []sparse.Extent
	for _, extent := range extents {
		if last := len(result) - 1; last >= 0 && extent.Offset <= result[last].End() {
			result[last] = newExtent(result[last].Offset, max(result[last].End(), extent.End()))
		} else if extent.Length > 0 {
			result = append(result, extent)
		}
	}
	return result
}

func overlapsExtents(set []sparse.Extent, extent sparse.Extent) bool {
	index := sort.Search(len(set), func(index int) bool { return set[index].End() > extent.Offset })
	return index < len(set) && set[index].Offset < extent.End()
}

func countExtentBytes(set []sparse.Extent) (total uint64) {
	for _, extent := range set {
		total += extent.Length
	}
	return total
}

// convertToAddresses returns the parts of extents that lie in a region, relative to its start.
func convertToAddresses(extents []sparse.Extent, region int32) []sparse.Extent {
	bounds := sparse.GetRegion(int(region))
	addresses := intersectExtents(extents, []sparse.Extent{bounds})
	for index := range addresses {
		addresses[index].Offset -= bounds.Offset
	}
	return addresses
}

func encodeExtents(extents []sparse.Extent) []*vmpb.Extent {
	encoded := make([]*vmpb.Extent, len(extents))
	for index, extent := range extents {
		encoded[index] = &vmpb.Extent{Offset: extent.Offset, Length: extent.Length}
	}
	return encoded
}

func decodeExtents(encoded []*vmpb.Extent) []sparse.Extent {
	extents := make([]sparse.Extent, len(encoded))
	for index, extent := range encoded {
		extents[index] = sparse.Extent{Offset: extent.Offset, Length: extent.Length}
	}
	return uniteExtents(extents)
}

// seekMappings drops the mappings that end at or before address.
func seekMappings(mappings []*vmpb.Mapping, address uint64) []*vmpb.Mapping {
	return mappings[sort.Search(len(mappings), func(index int) bool { return mappings[index].End > address }):]
}

// listMappedExtents returns the set that the selected mappings cover.
func listMappedExtents(mappings []*vmpb.Mapping, isSelected func(*vmpb.Mapping) bool) []sparse.Extent {
	var extents []sparse.Extent
	for _, mapping := range mappings {
		if isSelected(mapping) {
			extents = append(extents, getMappingExtent(mapping))
		}
	}
	return uniteExtents(extents)
}

func getMappingExtent(mapping *vmpb.Mapping) sparse.Extent {
	return newExtent(mapping.Start, mapping.End)
}
