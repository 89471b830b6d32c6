package store

import (
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// newCounterPage returns a page of 64-byte records, 16 of which hold a hexadecimal digit of counters.
func newCounterPage(counters uint64) []byte {
	page := make([]byte, pageSize)
	for index := range 16 {
		page[1032+64*index] = byte(counters >> (4 * index) % 16)
	}
	return page
}

func TestPagesThatCollideUnderXXH3AreDistinct(t *testing.T) {
	first, second := newCounterPage(0x5520216156453750), newCounterPage(0x4157015262077532)
	if xxh3.Hash128(first) != xxh3.Hash128(second) {
		t.Fatal("the pages have different XXH3-128 hashes, expected a collision")
	}
	host := startHost(t)
	older := host.write(t, version{}, "", change{data: first})
	newer := host.write(t, older, "", change{data: second})
	host.checkHeld(t, newer)
	changes, err := newer.ListChanges(t.Context(), older.Image)
	checkNoError(t, err)
	if expected := []sparse.Extent{{Length: pageSize}}; !slices.Equal(changes, expected) {
		t.Errorf("changes %v, expected %v", changes, expected)
	}
}

func TestPageHashDependsOnTheLineage(t *testing.T) {
	page := newCounterPage(1)
	if hash := newBlockHasher(1).hashPage(page); hash == newBlockHasher(2).hashPage(page) {
		t.Errorf("lineages 1 and 2 both have hash %x, expected different keys", hash)
	}
}
