package memory

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// pageSet is a set of addresses, as sorted extents that are neither empty nor adjacent.
type pageSet []sparse.Extent

func newExtent(start, end uint64) sparse.Extent {
	return sparse.Extent{Offset: start, Length: end - start}
}

// add appends an extent that starts at or after the end of the set.
func (s *pageSet) add(extent sparse.Extent) {
	if last := len(*s) - 1; last >= 0 && (*s)[last].End() == extent.Offset {
		(*s)[last].Length += extent.Length
	} else {
		*s = append(*s, extent)
	}
}

func (s pageSet) union(other pageSet) pageSet {
	return s.combine(other, func(inFirst, inSecond bool) bool { return inFirst || inSecond })
}

func (s pageSet) intersect(other pageSet) pageSet {
	return s.combine(other, func(inFirst, inSecond bool) bool { return inFirst && inSecond })
}

func (s pageSet) subtract(other pageSet) pageSet {
	return s.combine(other, func(inFirst, inSecond bool) bool { return inFirst && !inSecond })
}

// combine sweeps over the boundaries of both sets. include(false, false) must be false.
func (s pageSet) combine(other pageSet, include func(inFirst, inSecond bool) bool) pageSet {
	var result pageSet
	for address := uint64(0); len(s) > 0 || len(other) > 0; {
		inFirst, firstBoundary := s.locate(address)
		inSecond, secondBoundary := other.locate(address)
		boundary := min(firstBoundary, secondBoundary)
		if include(inFirst, inSecond) {
			result.add(newExtent(address, boundary))
		}
		if inFirst && firstBoundary == boundary {
			s = s[1:]
		}
		if inSecond && secondBoundary == boundary {
			other = other[1:]
		}
		address = boundary
	}
	return result
}

// locate reports whether the first extent, which must end after address, contains address, and
// the next address at which that changes.
func (s pageSet) locate(address uint64) (isInside bool, boundary uint64) {
	switch {
	case len(s) == 0:
		return false, math.MaxUint64
	case address < s[0].Offset:
		return false, s[0].Offset
	default:
		return true, s[0].End()
	}
}

// seek drops the extents that end at or before address.
func (s pageSet) seek(address uint64) pageSet {
	return s[sort.Search(len(s), func(index int) bool { return s[index].End() > address }):]
}

func (s pageSet) overlaps(extent sparse.Extent) bool {
	rest := s.seek(extent.Offset)
	return len(rest) > 0 && rest[0].Offset < extent.End()
}

func (s pageSet) contains(other pageSet) bool {
	return !slices.ContainsFunc(other, func(extent sparse.Extent) bool { return s.countBytesWithin(extent) < extent.Length })
}

func compareOffsets(a, b sparse.Extent) int { return cmp.Compare(a.Offset, b.Offset) }

func (s pageSet) countBytesWithin(within sparse.Extent) (count uint64) {
	for _, extent := range s.seek(within.Offset) {
		if extent.Offset >= within.End() {
			break
		}
		count += min(extent.End(), within.End()) - max(extent.Offset, within.Offset)
	}
	return count
}

func (s pageSet) countBytes() uint64 { return s.countBytesWithin(sparse.Everything) }

// split yields the extents, cut at every multiple of alignment.
func (s pageSet) split(alignment uint64) iter.Seq[sparse.Extent] {
	return func(yield func(sparse.Extent) bool) {
		for _, extent := range s {
			for start := extent.Offset; start < extent.End(); {
				end := min(extent.End(), start-start%alignment+alignment)
				if !yield(newExtent(start, end)) {
					return
				}
				start = end
			}
		}
	}
}

// takePrefix returns the first maxBytes of the set, rounded up to whole pages.
func (s pageSet) takePrefix(maxBytes uint64) (prefix pageSet) {
	for rest := (maxBytes + pageSize - 1) / pageSize * pageSize; rest > 0 && len(s) > 0; s = s[1:] {
		prefix.add(sparse.Extent{Offset: s[0].Offset, Length: min(s[0].Length, rest)})
		rest -= min(s[0].Length, rest)
	}
	return prefix
}

// getBounds returns the smallest extent that covers the set, which must not be empty.
func (s pageSet) getBounds() sparse.Extent { return newExtent(s[0].Offset, s[len(s)-1].End()) }

// splitIntoChunks returns the subset in each chunk that has pages.
func (s pageSet) splitIntoChunks() (chunks []pageSet) {
	for piece := range s.split(chunkSize) {
		if len(chunks) == 0 || chunks[len(chunks)-1][0].Offset/chunkSize != piece.Offset/chunkSize {
			chunks = append(chunks, nil)
		}
		chunks[len(chunks)-1].add(piece)
	}
	return chunks
}

// batchAlignment is where batches may cut an extent. It keeps the blocks of a store whole.
const batchAlignment = 64 << 10

// splitIntoBatches returns subsets of at most maxBytes each.
func (s pageSet) splitIntoBatches(maxBytes uint64) []pageSet {
	var batches []pageSet
	var freeBytes uint64
	for extent := range s.split(batchAlignment) {
		if extent.Length > freeBytes {
			batches, freeBytes = append(batches, nil), maxBytes
		}
		batches[len(batches)-1].add(extent)
		freeBytes -= extent.Length
	}
	return batches
}

// layOut yields each extent with its part of buffer, in which the extents are contiguous.
func (s pageSet) layOut(buffer []byte) iter.Seq2[sparse.Extent, []byte] {
	return func(yield func(sparse.Extent, []byte) bool) {
		rest := buffer
		for _, extent := range s {
			if !yield(extent, rest[:extent.Length]) {
				return
			}
			rest = rest[extent.Length:]
		}
	}
}
