package vm

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

func TestExtentSetsAgreeWithBitmaps(t *testing.T) {
	generateSet := rapid.Map(rapid.SliceOf(rapid.Custom(func(t *rapid.T) sparse.Extent {
		return sparse.Extent{Offset: rapid.Uint64Range(0, 50).Draw(t, "offset"), Length: rapid.Uint64Range(0, 10).Draw(t, "length")}
	})), func(extents []sparse.Extent) []sparse.Extent { return uniteExtents(extents) })
	toBitmap := func(t *rapid.T, set []sparse.Extent) (bitmap uint64) {
		if !slices.Equal(set, uniteExtents(set)) {
			t.Fatalf("%v is not sorted, disjoint and free of empty extents", set)
		}
		for _, extent := range set {
			bitmap |= (1<<extent.Length - 1) << extent.Offset
		}
		return bitmap
	}
	rapid.Check(t, func(t *rapid.T) {
		a, b := generateSet.Draw(t, "a"), generateSet.Draw(t, "b")
		x, y := toBitmap(t, a), toBitmap(t, b)
		actual := [...]uint64{toBitmap(t, uniteExtents(a, b)), toBitmap(t, intersectExtents(a, b)), toBitmap(t, subtractExtents(a, b))}
		if expected := [...]uint64{x | y, x & y, x &^ y}; actual != expected {
			t.Fatalf("union, intersection and difference are %x, expected %x", actual, expected)
		}
	})
}

func FuzzParseUnixDiagnostics(f *testing.F) {
	f.Add([]byte("\x28\x00\x00\x00\x14\x00\x02\x00\x00\x00\x00\x00\x00\x00\x00\x00" +
		"\x01\x01\x01\x00\x07\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x08\x00\x02\x00\x08\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		sockets := map[FileID]*unixSocketInfo{}
		_, _ = parseUnixDiagnostics(datagram, sockets)
		if len(sockets)*unixDiagnosticSize > len(datagram) {
			t.Errorf("%d bytes describe %d sockets", len(datagram), len(sockets))
		}
	})
}

func FuzzValidateState(f *testing.F) {
	seed, err := proto.Marshal(&vmpb.State{IsPrecopy: true, Processes: []*vmpb.Process{{
		Pid: sandbox.MainPID, ParentPid: guestInitPID, Region: firstProcessRegion, Mappings: []*vmpb.Mapping{{Start: 1 << 30, End: 1 << 31}},
	}}})
	check(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		state := &vmpb.State{}
		if proto.Unmarshal(data, state) != nil || validateState(state) != nil {
			return
		}
		main := state.Processes[0]
		for index, kept := range findLoadedExtents(main, main) {
			if kept.Length > 0 && kept != getMappingExtent(main.Mappings[index]) {
				t.Errorf("an unchanged load keeps %+v of mapping %v", kept, main.Mappings[index])
			}
		}
	})
}
