package jobfs

import (
	"fmt"
	"slices"
	"sort"

	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// extent assigns the range [start, end) of a file to an owner: an object's ID or a session's number.
type extent struct {
	start, end, owner uint64
}

// extentMap is sorted and disjoint. Adjacent extents have different owners, and no owner is 0.
type extentMap []extent

// findOverlap returns the indexes [first, last) of the extents that overlap [start, end).
func (m extentMap) findOverlap(start, end uint64) (first, last int) {
	first = sort.Search(len(m), func(index int) bool { return m[index].end > start })
	if start >= end {
		return first, first
	}
	return first, first + sort.Search(len(m)-first, func(index int) bool { return m[first+index].start >= end })
}

// clip returns a copy of the parts of the map within [start, end).
func (m extentMap) clip(start, end uint64) extentMap {
	first, last := m.findOverlap(start, end)
	clipped := slices.Clone(m[first:last])
	if len(clipped) > 0 {
		clipped[0].start, clipped[len(clipped)-1].end = max(clipped[0].start, start), min(clipped[len(clipped)-1].end, end)
	}
	return clipped
}

// findOwner returns the owner of all of [start, end), or 0 if it has none or several.
func (m extentMap) findOwner(start, end uint64) uint64 {
	if first, last := m.findOverlap(start, end); first < last && m[first].start <= start && m[first].end >= end {
		return m[first].owner
	}
	return 0
}

// listGaps returns the parts of [start, end) that have no owner.
func (m extentMap) listGaps(start, end uint64) (gaps extentMap) {
	first, last := m.findOverlap(start, end)
	for _, owned := range m[first:last] {
		if owned.start > start {
			gaps = append(gaps, extent{start: start, end: owned.start})
		}
		start = owned.end
	}
	if start < end {
		gaps = append(gaps, extent{start: start, end: end})
	}
	return gaps
}

// add appends next, which begins at or after the end of the map, unless it is empty or has no owner.
func (m extentMap) add(next extent) extentMap {
	switch last := len(m) - 1; {
	case next.owner == 0 || next.start >= next.end:
		return m
	case last >= 0 && m[last].end == next.start && m[last].owner == next.owner:
		m[last].end = next.end
		return m
	}
	return append(m, next)
}

// overlay computes the effect of changes, which are sorted and disjoint: replacement takes the place of
// the extents with the indexes [first, last). A change with owner 0 removes its range.
func (m extentMap) overlay(changes extentMap) (first, last int, replacement extentMap) {
	if len(changes) == 0 {
		return 0, 0, nil
	}
	// The neighbors are included, because a change may merge with them.
	first, last = m.findOverlap(max(changes[0].start, 1)-1, changes[len(changes)-1].end+1)
	previous, position := m[first:last], uint64(0)
	for _, change := range changes {
		for ; len(previous) > 0 && previous[0].start < change.end; previous = previous[1:] {
			kept := previous[0]
			replacement = replacement.add(extent{max(kept.start, position), min(kept.end, change.start), kept.owner})
			if kept.end > change.end {
				break
			}
		}
		replacement, position = replacement.add(change), change.end
	}
	for _, kept := range previous {
		replacement = replacement.add(extent{max(kept.start, position), kept.end, kept.owner})
	}
	return first, last, replacement
}

// assign applies changes, as overlay describes.
func (m *extentMap) assign(changes ...extent) {
	if len(changes) == 1 && (len(*m) == 0 || (*m)[len(*m)-1].end <= changes[0].start) {
		*m = m.add(changes[0])
		return
	}
	first, last, replacement := m.overlay(changes)
	*m = slices.Replace(*m, first, last, replacement...)
}

// groupByOwner returns the extents of each owner.
func (m extentMap) groupByOwner() map[uint64]extentMap {
	groups := map[uint64]extentMap{}
	for _, owned := range m {
		groups[owned.owner] = append(groups[owned.owner], owned)
	}
	return groups
}

func (m extentMap) countBytes() (byteCount uint64) {
	for _, part := range m {
		byteCount += part.end - part.start
	}
	return byteCount
}

// getBounds returns the range from the first byte to the last of a map that is not empty.
func (m extentMap) getBounds() (start, end uint64) { return m[0].start, m[len(m)-1].end }

// scatter copies packed, the contents of the extents one after the other, into buffer, which starts at offset.
func (m extentMap) scatter(buffer []byte, offset uint64, packed []byte) {
	for _, part := range m {
		packed = packed[copy(buffer[part.start-offset:part.end-offset], packed):]
	}
}

// gather is the inverse of scatter. packed may be buffer.
func (m extentMap) gather(packed, buffer []byte, offset uint64) []byte {
	packed = packed[:0]
	for _, part := range m {
		packed = append(packed, buffer[part.start-offset:part.end-offset]...)
	}
	return packed
}

// encode returns nil for an empty map.
func (m extentMap) encode() *jobfspb.ExtentList {
	if len(m) == 0 {
		return nil
	}
	list := &jobfspb.ExtentList{Values: make([]uint64, 0, 3*len(m))}
	indexes, position := map[uint64]int{}, uint64(0)
	for _, owned := range m {
		index, isListed := indexes[owned.owner]
		if !isListed {
			index = len(list.Objects)
			indexes[owned.owner], list.Objects = index, append(list.Objects, owned.owner)
		}
		list.Values, position = append(list.Values, owned.start-position, owned.end-owned.start, uint64(index)), owned.end
	}
	return list
}

// decodeExtents is the inverse of encode, for extents that end at or before limit.
func decodeExtents(list *jobfspb.ExtentList, limit uint64) (extentMap, error) {
	var decoded extentMap
	position := uint64(0)
	for values := range slices.Chunk(list.GetValues(), 3) {
		if len(values) < 3 || values[0] > limit-position || values[1] > limit-position-values[0] ||
			values[2] >= uint64(len(list.Objects)) || list.Objects[values[2]] == 0 {
			return nil, fmt.Errorf("extent %v after offset %d names no object or ends after offset %d", values, position, limit)
		}
		start := position + values[0]
		position = start + values[1]
		decoded = decoded.add(extent{start, position, list.Objects[values[2]]})
	}
	return decoded, nil
}
