package fileview

import (
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
)

// Few devices and inode numbers make every kind of collision frequent.
func TestTableKeepsIdentitiesAndIsInjective(t *testing.T) {
	const deviceCount, inodeCount = 4, 6
	random := rand.New(rand.NewPCG(1, 2))
	drawKey := func() Key { return Key{1 + random.Uint64N(deviceCount), 1 + random.Uint64N(inodeCount)} }
	for round := range 5000 {
		table, expected, isUsed := NewTable(), map[Key]Key{}, map[Key]bool{}
		for range random.IntN(8) {
			native, guest := drawKey(), drawKey()
			if _, found := expected[native]; found || isUsed[guest] {
				continue
			}
			expected[native], isUsed[guest] = guest, true
			[]func(Identity, *vmpb.FileIdentity){table.AddFile, table.AddSubstitute}[random.IntN(2)](Identity{Key: native}, Identity{Key: guest}.Encode())
		}
		table.ContinueInodeNumbers(drawKey().Device)
		table.ResolveCollisions()
		nativeByGuest := map[Key]Key{}
		for index := range uint64(deviceCount * inodeCount) {
			native := Key{1 + index/inodeCount, 1 + index%inodeCount}
			guest := table.Translate(Identity{Key: native}).Key
			if saved, found := expected[native]; found && guest != saved {
				t.Fatalf("round %d: file %v is %v, expected %v", round, native, guest, saved)
			}
			if other, found := nativeByGuest[guest]; found {
				t.Fatalf("round %d: files %v and %v are both %v", round, native, other, guest)
			}
			nativeByGuest[guest] = native
		}
	}
}

func TestSavedChangeTimeEndsWithAChange(t *testing.T) {
	table, native := NewTable(), Identity{Key: Key{1, 2}, ChangeTime: 100}
	table.AddFile(native, Identity{Key: Key{3, 4}, ChangeTime: 50}.Encode())
	for nativeTime, expected := range map[int64]int64{100: 50, 101: 101} {
		if actual := table.Translate(Identity{Key: native.Key, ChangeTime: nativeTime}).ChangeTime; actual != expected {
			t.Errorf("change time %d is %d, expected %d", nativeTime, actual, expected)
		}
	}
}

func TestOffsetOfRemovedEntryLeadsToItsSuccessor(t *testing.T) {
	for _, offsets := range [][]int64{{1, 10, 20, 40, 50, 99}, {1, 50, 40, 20, 10, 99}} {
		var records []record
		for index, name := range []string{".", "..", "a", "b", "c", "d"} {
			records = append(records, record{name: name, nextOffset: offsets[index]})
		}
		l := newListing(encodeListing(records))
		l.update(append(records, record{name: "new"}))
		for offset, expected := range map[int64]int{0: 0, 30: 4, 99: 7, l.getOffset(6): 6} {
			if actual := l.findIndex(offset); actual != expected {
				t.Errorf("offsets %v: offset %d has index %d, expected %d", offsets, offset, actual, expected)
			}
		}
	}
}

func FuzzParseRecords(f *testing.F) {
	f.Add(appendRecord(nil, unix.SYS_GETDENTS64, record{inode: 1, nextOffset: 2, kind: unix.DT_REG, name: "name"}))
	f.Fuzz(func(t *testing.T, data []byte) {
		records := parseRecords(data)
		var encoded []byte
		for _, entry := range records {
			if len(entry.name) > unix.NAME_MAX {
				return
			}
			encoded = appendRecord(encoded, unix.SYS_GETDENTS64, entry)
		}
		if actual := parseRecords(encoded); !slices.Equal(actual, records) {
			t.Errorf("records are %v after encoding, expected %v", actual, records)
		}
	})
}
