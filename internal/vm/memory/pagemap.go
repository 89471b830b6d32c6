package memory

import (
	"encoding/binary"
	"fmt"
	"os"
	"strings"
)

// Bits of an entry in /proc/PID/pagemap.
const (
	pagemapEntrySize = 8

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

// readPagemap classifies pages on a kernel without PAGEMAP_SCAN.
func (s *addressSpace) readPagemap(mappings []Mapping) (pageStates, error) {
	var pages pageStates
	var emptyMappings pageSet
	hasReadSmaps := false
	entries := make([]byte, pagemapWindowSize/pageSize*pagemapEntrySize)
	for _, mapping := range mappings {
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
		if entry&(entryIsPresent|entryIsSwapped) != 0 && entry&(entryIsFile|entryIsGuard) == 0 {
			p.add(newExtent(address, address+pageSize), mapping, 0)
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
