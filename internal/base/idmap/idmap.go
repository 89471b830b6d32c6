// Package idmap reads user and group IDs: those that the caller's user namespace maps, and those of a thread.
package idmap

import (
	"fmt"
	"os"
	"slices"
	"strings"
)

// Range holds Count IDs from First on.
type Range struct{ First, Count uint32 }

// Ranges are disjoint.
type Ranges []Range

// ReadGroupRanges returns the group IDs that exist in the caller's user namespace.
func ReadGroupRanges() (ranges Ranges, err error) {
	text, err := os.ReadFile("/proc/self/gid_map")
	for line := range strings.Lines(string(text)) {
		var first, outerFirst, count uint32
		if _, err := fmt.Sscan(line, &first, &outerFirst, &count); err != nil {
			return nil, fmt.Errorf("parse line %q of gid_map: %w", line, err)
		}
		ranges = append(ranges, Range{first, count})
	}
	return ranges, err
}

// Contains reports whether a range has id.
func (r Ranges) Contains(id uint32) bool {
	return slices.ContainsFunc(r, func(mapped Range) bool { return id >= mapped.First && id-mapped.First < mapped.Count })
}
