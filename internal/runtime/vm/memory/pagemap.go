package memory

import (
	"encoding/binary"
	"fmt"
	"os"
	"strings"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// Bits of an entry in /proc/PID/pagemap.
const (
	pagemapEntrySize = 8

	entryFrameMask   = 1<<55 - 1
	entryIsExclusive = 1 << 56
	entryIsGuard     = 1 << 58
	entryIsFile      = 1 << 61
	entryIsSwapped   = 1 << 62
	entryIsPresent   = 1 << 63
)

const (
	// pagemapWindowSize is the address range of one read.
	pagemapWindowSize = 32 << 20
	// minReservationBytes is the size from which a mapping may be a reservation that is mostly
	// unused, so that reading an entry for each of its pages costs more than reading smaps.
	minReservationBytes = 16 << 30
)

// pagemapEntries holds the entries of consecutive pages.
type pagemapEntries struct {
	start uint64
	data  []byte
}

func (s *addressSpace) readEntries(extent sparse.Extent) (pagemapEntries, error) {
	entries := pagemapEntries{start: extent.Offset, data: make([]byte, extent.Length/pageSize*pagemapEntrySize)}
	if _, err := s.pagemap.ReadAt(entries.data, int64(extent.Offset/pageSize*pagemapEntrySize)); err != nil {
		return entries, fmt.Errorf("read pagemap at address %#x: %w", extent.Offset, err)
	}
	return entries, nil
}

func (e pagemapEntries) get(address uint64) uint64 {
	return binary.NativeEndian.Uint64(e.data[(address-e.start)/pageSize*pagemapEntrySize:])
}

// getFrameNumber returns 0 if the page is not present or the kernel hides its frame.
func getFrameNumber(entry uint64) uint64 {
	if entry&entryIsPresent == 0 {
		return 0
	}
	return entry & entryFrameMask
}

// isExclusive reports whether pages, which lie in one chunk, are present and mapped by no other process.
func (s *addressSpace) isExclusive(pages pageSet) bool {
	entries, err := s.readEntries(pages.getBounds())
	if err != nil {
		return false
	}
	for page := range pages.split(pageSize) {
		if entries.get(page.Offset)&entryIsExclusive == 0 {
			return false
		}
	}
	return true
}

// readPagemap classifies pages on a kernel without PAGEMAP_SCAN.
func (s *addressSpace) readPagemap(mappings []Mapping) (pageStates, error) {
	var pages pageStates
	var emptyMappings pageSet
	hasReadSmaps := false
	entries := make([]byte, pagemapWindowSize/pageSize*pagemapEntrySize)
	for _, mapping := range mappings {
		if mapping.IsShared {
			continue // Such a kernel has no guard regions.
		}
		if mapping.getExtent().Length >= minReservationBytes && !hasReadSmaps {
			smaps, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps", s.pid))
			if err != nil {
				return pageStates{}, err
			}
			emptyMappings, hasReadSmaps = parseEmptyMappings(string(smaps)), true
		}
		for window := range (pageSet{mapping.getExtent()}).subtract(emptyMappings).split(pagemapWindowSize) {
			windowEntries := entries[:window.Length/pageSize*pagemapEntrySize]
			if _, err := s.pagemap.ReadAt(windowEntries, int64(window.Offset/pageSize*pagemapEntrySize)); err != nil {
				return pageStates{}, fmt.Errorf("read pagemap at address %#x: %w", window.Offset, err)
			}
			pages.addEntries(windowEntries, window.Offset, mapping)
		}
	}
	return pages, s.checkAlive()
}

func (p *pageStates) addEntries(entries []byte, address uint64, mapping Mapping) {
	for ; len(entries) > 0; entries, address = entries[pagemapEntrySize:], address+pageSize {
		entry := binary.NativeEndian.Uint64(entries)
		if entry&entryIsGuard != 0 {
			p.guards.add(newExtent(address, address+pageSize))
		} else if entry&(entryIsPresent|entryIsSwapped) != 0 && entry&entryIsFile == 0 {
			p.add(newExtent(address, address+pageSize), mapping, 0)
			if entry&(entryIsPresent|entryIsExclusive) == entryIsPresent {
				p.possiblyZero.add(newExtent(address, address+pageSize))
			}
		}
	}
}

// parseEmptyMappings returns the mappings in smaps that have no anonymous page, in memory or in swap.
func parseEmptyMappings(smaps string) (empty pageSet) {
	var start, end uint64
	isEmpty := false
	for line := range strings.Lines(smaps) {
		key, value, _ := strings.Cut(line, " ")
		switch {
		case key == "Anonymous:":
			isEmpty = strings.TrimSpace(value) == "0 kB"
		case key == "Swap:":
			if isEmpty && strings.TrimSpace(value) == "0 kB" && start < end && len(empty.seek(start)) == 0 {
				empty.add(newExtent(start, end))
			}
		case !strings.HasSuffix(key, ":"):
			isEmpty = false
			if _, err := fmt.Sscanf(key, "%x-%x", &start, &end); err != nil {
				start, end = 0, 0
			}
		}
	}
	return empty
}
