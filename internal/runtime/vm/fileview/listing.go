package fileview

import (
	"slices"

	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

const (
	// dotEntryCount counts "." and "..", whose offsets are outside a descending order.
	dotEntryCount = 2
	// firstAddedOffset is valid on every file system, and far from the offsets that tmpfs assigns.
	firstAddedOffset = 1 << 30
)

// listing gives the names of a directory the order and the offsets that they had when it was saved.
// Later names are appended, and removed ones stay, because telldir may have returned their offsets.
type listing struct {
	saved         *vmpb.DirectoryListing
	indexByName   map[string]int
	indexByOffset map[int64]int
	lastAdded     int64
	// current holds the native entries at the last rewind, by name, and is nil before the first read.
	current map[string]record
}

func newListing(saved *vmpb.DirectoryListing) *listing {
	l := &listing{saved: saved, indexByName: map[string]int{}, indexByOffset: map[int64]int{}, lastAdded: firstAddedOffset}
	for index, entry := range slices.Backward(saved.Entries) {
		l.indexByName[string(entry.Name)], l.indexByOffset[entry.Offset] = index, index
	}
	return l
}

// encodeListing returns the native order and offsets of records, which are a whole directory.
func encodeListing(records []record) *vmpb.DirectoryListing {
	saved := &vmpb.DirectoryListing{}
	for _, entry := range records {
		saved.Entries = append(saved.Entries, &vmpb.DirectoryListing_Entry{Name: []byte(entry.name), Offset: saved.EndOffset})
		saved.EndOffset = entry.nextOffset
	}
	if count := len(saved.Entries); count > dotEntryCount+1 {
		saved.IsDescending = saved.Entries[count-1].Offset < saved.Entries[dotEntryCount].Offset
	}
	return saved
}

// update replaces the native entries by records.
func (l *listing) update(records []record) {
	l.current = make(map[string]record, len(records))
	for _, entry := range records {
		l.current[entry.name] = entry
		if _, isListed := l.indexByName[entry.name]; isListed {
			continue
		}
		for isUsed := true; isUsed || l.lastAdded == l.saved.EndOffset; _, isUsed = l.indexByOffset[l.lastAdded] {
			l.lastAdded++
		}
		l.indexByName[entry.name], l.indexByOffset[l.lastAdded] = len(l.saved.Entries), len(l.saved.Entries)
		l.saved.Entries = append(l.saved.Entries, &vmpb.DirectoryListing_Entry{Name: []byte(entry.name), Offset: l.lastAdded})
	}
}

// findIndex returns the index of the entry that a read from offset returns first, or the entry count.
func (l *listing) findIndex(offset int64) int {
	if index, found := l.indexByOffset[offset]; found {
		return index
	}
	// The entry was removed before the listing was saved, so the read starts at its successor.
	for index, entry := range l.saved.Entries {
		follows := entry.Offset > offset
		if l.saved.IsDescending {
			follows = index >= dotEntryCount && entry.Offset < offset
		}
		if follows && offset != l.saved.EndOffset {
			return index
		}
	}
	return len(l.saved.Entries)
}

func (l *listing) getOffset(index int) int64 {
	if index < len(l.saved.Entries) {
		return l.saved.Entries[index].Offset
	}
	return l.saved.EndOffset
}
