package guestcache

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"unsafe"
)

func createGranted(t *testing.T, grant Grant) *Cache {
	cache, err := Create(filepath.Join(t.TempDir(), "cache"), 1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cache.Close() })
	if isGranted, err := cache.Grant(0, grant); !isGranted {
		t.Fatalf("Grant failed: %v", err)
	}
	return cache
}

// collectWrites returns each write as "offset:data".
func collectWrites(t *testing.T, cache *Cache) (writes []string, isGranted bool) {
	isGranted, err := cache.Collect(0, func(offset uint64, data []byte, _ int64) { writes = append(writes, fmt.Sprintf("%d:%s", offset, data)) })
	if err != nil {
		t.Fatal(err)
	}
	return writes, isGranted
}

func TestCollectJoinsAdjacentRangesAndKeepsTheGrant(t *testing.T) {
	cache := createGranted(t, Grant{Inode: 2, IsWritable: true})
	slot := &cache.layout.slots[0]
	copy(cache.layout.data[0].ring[blockBytes-2:], "abcd")
	slot.blocks[0].dirty.Store(blockBytes<<16 | (blockBytes - 2))
	slot.blocks[1].index.Store(1)
	slot.blocks[1].dirty.Store(2 << 16)
	slot.state.Or(flagDirty)
	for _, expected := range [][]string{{"16382:abcd"}, nil} {
		if writes, isGranted := collectWrites(t, cache); !isGranted || !slices.Equal(writes, expected) {
			t.Fatalf("writes %q with isGranted %t, expected %q with true", writes, isGranted, expected)
		}
	}
}

func TestWriteOfFrozenGuestIsCollectedAndItsSlotStaysLocked(t *testing.T) {
	source := createGranted(t, Grant{Inode: 2, IsWritable: true})
	slot := &source.layout.slots[0]
	slot.pendingOffset.Store(7)
	slot.pendingLength.Store(uint64(copy(source.layout.data[0].pending[:], "pending")))
	slot.state.Or(flagLocked | flagDirty | flagPending)
	if writes, isGranted := collectWrites(t, source); isGranted || !slices.Equal(writes, []string{"7:pending"}) {
		t.Fatalf("writes %q with isGranted %t, expected the pending write with false", writes, isGranted)
	}
	destination := createGranted(t, Grant{})
	slotMask, err := source.GetLockedSlots()
	if err := errors.Join(err, destination.Revoke(0, nil), destination.SetLockedSlots(slotMask)); err != nil {
		t.Fatal(err)
	}
	for slotIndex, expected := range []bool{false, true} {
		if isGranted, err := destination.Grant(slotIndex, Grant{Inode: 3}); isGranted != expected || err != nil {
			t.Errorf("Grant of slot %d returned %t, %v, expected %t", slotIndex, isGranted, err, expected)
		}
	}
}

func TestTruncatedCacheIsAnError(t *testing.T) {
	cache := createGranted(t, Grant{Inode: 2})
	if err := errors.Join(cache.file.Truncate(0), cache.Revoke(0, nil)); !errors.Is(err, ErrDamaged) {
		t.Fatalf("error %v, expected ErrDamaged", err)
	}
}

func TestOverlapsAgreesWithEnumeration(t *testing.T) {
	ranges := Ranges{Start: 4, Length: 2, Stride: 5, Count: 3}
	offsets := []uint64{4, 5, 9, 10, 14, 15}
	for end := range uint64(22) {
		for start := range end {
			expected := slices.ContainsFunc(offsets, func(offset uint64) bool { return start <= offset && offset < end })
			if ranges.Overlaps(start, end) != expected {
				t.Errorf("Overlaps(%d, %d) is not %t", start, end, expected)
			}
		}
	}
}

// The guest can write any bytes to a slot.
func FuzzReadWrites(f *testing.F) {
	f.Add([]byte{flagDirty | flagLog, 40}, []byte{1, 8: 255, 15: 255, 20: 1})
	f.Add([]byte{flagDirty | flagPending, 31: 255, 140: 255, 255, 255, 255}, []byte{})
	cache := &Cache{layout: new(fileLayout)}
	f.Fuzz(func(t *testing.T, control, ring []byte) {
		slot := &cache.layout.slots[0]
		slotBytes := unsafe.Slice((*byte)(unsafe.Pointer(slot)), unsafe.Sizeof(*slot))
		clear(slotBytes[copy(slotBytes, control):])
		clear(cache.layout.data[0].ring[copy(cache.layout.data[0].ring[:], ring):])
		var byteCount int
		cache.readWrites(0, slot.state.Load(), func(_ uint64, data []byte, _ int64) { byteCount += len(data) })
		if byteCount > ringBytes+MaxWriteBytes {
			t.Fatalf("%d bytes of writes, expected at most the size of the slot", byteCount)
		}
	})
}
