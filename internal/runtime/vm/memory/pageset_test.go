package memory

import (
	"slices"
	"testing"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

func newPageSet(bits uint64) (pages pageSet) {
	for index := range uint64(64) {
		if bits>>index&1 != 0 {
			pages.add(sparse.Extent{Offset: index * pageSize, Length: pageSize})
		}
	}
	return pages
}

func FuzzSetOperationsMatchBitOperations(f *testing.F) {
	for _, first := range []uint64{0, 1, 0xf0f0, 0x5555 << 48, 1<<64 - 1} {
		for _, second := range []uint64{0, 2, 0x0ff0, 0xaaab << 48, 1<<64 - 1} {
			f.Add(first, second)
		}
	}
	f.Fuzz(func(t *testing.T, first, second uint64) {
		a, b := newPageSet(first), newPageSet(second)
		actual := []pageSet{a.union(b), a.intersect(b), a.subtract(b)}
		expected := []pageSet{newPageSet(first | second), newPageSet(first & second), newPageSet(first &^ second)}
		if !slices.EqualFunc(actual, expected, slices.Equal) {
			t.Errorf("union, intersection and difference are %#x, expected %#x", actual, expected)
		}
	})
}

const sampleSmaps = `1000-3000 rw-p 00000000 00:00 0
Anonymous:             0 kB
Swap:                  0 kB
4000-5000 rw-p 00000000 00:00 0
Anonymous:             4 kB
Swap:                  0 kB
6000-7000 ---p 00000000 00:00 0
Anonymous:             0 kB
Swap:                  4 kB
`

func TestSwappedMappingIsNotEmpty(t *testing.T) {
	if actual, expected := parseEmptyMappings(sampleSmaps), (pageSet{newExtent(0x1000, 0x3000)}); !slices.Equal(actual, expected) {
		t.Errorf("empty mappings are %#x, expected %#x", actual, expected)
	}
}

func FuzzParseEmptyMappings(f *testing.F) {
	f.Add(sampleSmaps)
	f.Fuzz(func(t *testing.T, smaps string) {
		empty := parseEmptyMappings(smaps)
		for index, extent := range empty {
			if extent.Length == 0 || index > 0 && extent.Offset <= empty[index-1].End() {
				t.Fatalf("extents %#x are not a sorted set", empty)
			}
		}
	})
}
