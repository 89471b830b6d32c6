// Package extentmap assigns the ranges of a file to owners, such as the objects that hold them.
package extentmap

import (
	"fmt"
	"slices"
	"sort"

	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// Extent assigns the range [start, end) of a file to an owner: an object's ID or a session's number.
type Extent struct {
	Start, End, Owner uint64
}

// Map is sorted and disjoint. Adjacent extents have different owners, and no owner is 0.
type Map []Extent

// FindOverlap returns the indexes [first, last) of the extents that overlap [start, end).
func (m Map) FindOverlap(start, end uint64) (first, last int) {
	first = sort.Search(len(m), func(index int) bool { return m[index].End > start })
	if start >= end {
		return first, first
	}
	return first, first + sort.Search(len(m)-first, func(index int) bool { return m[first+index].Start >= end })
}

// Clip returns a copy of the parts of the map within [start, end).
func (m Map) Clip(start, end uint64) Map {
	first, last := m.FindOverlap(start, end)
	clipped := slices.Clone(m[first:last])
	if len(clipped) > 0 {
		clipped[0].Start, clipped[len(clipped)-1].End = max(clipped[0].Start, start), min(clipped[len(clipped)-1].End, end)
	}
	return clipped
}

// FindOwner returns the owner of all of [start, end), or 0 if it has none or several.
func (m Map) FindOwner(start, end uint64) uint64 {
	if first, last := m.FindOverlap(start, end); first < last && m[first].Start <= start && m[first].End >= end {
		return m[first].Owner
	}
	return 0
}

// ListGaps returns the parts of [start, end) that have no owner.
func (m Map) ListGaps(start, end uint64) (gaps Map) {
	first, last := m.FindOverlap(start, end)
	for _, owned := range m[first:last] {
		if owned.Start > start {
			gaps = append(gaps, Extent{Start: start, End: owned.Start})
		}
		start = owned.End
	}
	if start < end {
		gaps = append(gaps, Extent{Start: start, End: end})
	}
	return gaps
}

// Add appends next, which begins at or after the end of the map, unless it is empty or has no owner.
func (m Map) Add(next Extent) Map {
	switch last := len(m) - 1; {
	case next.Owner == 0 || next.Start >= next.End:
		return m
	case last >= 0 && m[last].End == next.Start && m[last].Owner == next.Owner:
		m[last].End = next.End
		return m
	}
	return append(m, next)
}

// Overlay computes the effect of changes, which are sorted and disjoint: replacement takes the place of
// the extents with the indexes [first, last). A change with owner 0 removes its range.
func (m Map) Overlay(changes Map) (first, last int, replacement Map) {
	if len(changes) == 0 {
		return 0, 0, nil
	}
	// The neighbors are included, because a change may merge with them.
	first, last = m.FindOverlap(max(changes[0].Start, 1)-1, changes[len(changes)-1].End+1)
	previous, position := m[first:last], uint64(0)
	for _, change := range changes {
		for ; len(previous) > 0 && previous[0].Start < change.End; previous = previous[1:] {
			kept := previous[0]
			replacement = replacement.Add(Extent{max(kept.Start, position), min(kept.End, change.Start), kept.Owner})
			if kept.End > change.End {
				break
			}
		}
		replacement, position = replacement.Add(change), change.End
	}
	for _, kept := range previous {
		replacement = replacement.Add(Extent{max(kept.Start, position), kept.End, kept.Owner})
	}
	return first, last, replacement
}

// Assign applies changes, as overlay describes.
func (m *Map) Assign(changes ...Extent) {
	if len(changes) == 1 && (len(*m) == 0 || (*m)[len(*m)-1].End <= changes[0].Start) {
		*m = m.Add(changes[0])
		return
	}
	first, last, replacement := m.Overlay(changes)
	*m = slices.Replace(*m, first, last, replacement...)
}

// GroupByOwner returns the extents of each owner.
func (m Map) GroupByOwner() map[uint64]Map {
	groups := map[uint64]Map{}
	for _, owned := range m {
		groups[owned.Owner] = append(groups[owned.Owner], owned)
	}
	return groups
}

func (m Map) CountBytes() (byteCount uint64) {
	for _, part := range m {
		byteCount += part.End - part.Start
	}
	return byteCount
}

// GetBounds returns the range from the first byte to the last of a map that is not empty.
func (m Map) GetBounds() (start, end uint64) { return m[0].Start, m[len(m)-1].End }

// Scatter copies packed, the contents of the extents one after the other, into buffer, which starts at offset.
func (m Map) Scatter(buffer []byte, offset uint64, packed []byte) {
	for _, part := range m {
		packed = packed[copy(buffer[part.Start-offset:part.End-offset], packed):]
	}
}

// Gather is the inverse of scatter. packed may be buffer.
func (m Map) Gather(packed, buffer []byte, offset uint64) []byte {
	packed = packed[:0]
	for _, part := range m {
		packed = append(packed, buffer[part.Start-offset:part.End-offset]...)
	}
	return packed
}

// Encode returns nil for an empty map.
func (m Map) Encode() *jobfspb.ExtentList {
	if len(m) == 0 {
		return nil
	}
	list := &jobfspb.ExtentList{Values: make([]uint64, 0, 3*len(m))}
	indexes, position := map[uint64]int{}, uint64(0)
	for _, owned := range m {
		index, isListed := indexes[owned.Owner]
		if !isListed {
			index = len(list.Objects)
			indexes[owned.Owner], list.Objects = index, append(list.Objects, owned.Owner)
		}
		list.Values, position = append(list.Values, owned.Start-position, owned.End-owned.Start, uint64(index)), owned.End
	}
	return list
}

// Decode is the inverse of encode, for extents that end at or before limit.
func Decode(list *jobfspb.ExtentList, limit uint64) (Map, error) {
	var decoded Map
	position := uint64(0)
	for values := range slices.Chunk(list.GetValues(), 3) {
		if len(values) < 3 || values[0] > limit-position || values[1] > limit-position-values[0] ||
			values[2] >= uint64(len(list.Objects)) || list.Objects[values[2]] == 0 {
			return nil, fmt.Errorf("extent %v after offset %d names no object or ends after offset %d", values, position, limit)
		}
		start := position + values[0]
		position = start + values[1]
		decoded = decoded.Add(Extent{start, position, list.Objects[values[2]]})
	}
	return decoded, nil
}
