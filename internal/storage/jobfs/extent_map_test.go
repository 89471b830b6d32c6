package jobfs

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/extentmap"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

func TestExtentMapMatchesAnArrayOfOwners(t *testing.T) {
	const size = 200
	random := rand.New(rand.NewPCG(1, 0))
	var owners [size]uint64
	directory, node := &Tree{}, &Inode{}
	for range 5000 {
		var changes extentmap.Map
		for start := random.Uint64N(size); start < size && len(changes) < 4; start += random.Uint64N(20) {
			change := extentmap.Extent{Start: start, End: min(size, start+1+random.Uint64N(30)), Owner: random.Uint64N(4)}
			for offset := change.Start; offset < change.End; offset++ {
				owners[offset] = change.Owner
			}
			changes, start = append(changes, change), change.End
		}
		assigned := slices.Clone(node.Extents)
		assigned.Assign(changes...)
		for _, id := range directory.AssignExtents(node, changes) {
			delete(node.objects, id)
		}
		var expected extentmap.Map
		for offset, owner := range owners {
			expected = expected.Add(extentmap.Extent{Start: uint64(offset), End: uint64(offset) + 1, Owner: owner})
		}
		for _, actual := range []extentmap.Map{assigned, node.Extents, Must(extentmap.Decode(assigned.Encode(), size))} {
			ExpectEqual(t, fmt.Sprint("extents after ", changes), fmt.Sprint(actual), fmt.Sprint(expected))
		}
		ExpectEqual(t, "objects in use", len(node.objects), len(expected.GroupByOwner()))
		start := random.Uint64N(size)
		end := start + random.Uint64N(size-start)
		ExpectEqual(t, "bytes of extents and gaps", expected.Clip(start, end).CountBytes()+expected.ListGaps(start, end).CountBytes(), end-start)
	}
}

func FuzzDecodeExtents(f *testing.F) {
	f.Add(Must(proto.Marshal(extentmap.Map{{Start: 0, End: 5, Owner: 7}, {Start: 5, End: 9, Owner: 8}, {Start: 20, End: 30, Owner: 7}}.Encode())))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		list := &jobfspb.ExtentList{}
		if proto.Unmarshal(encoded, list) != nil {
			return
		}
		decoded, _ := extentmap.Decode(list, dirformat.MaxFileSize)
		previousEnd := uint64(0)
		for _, part := range decoded {
			ExpectEqual(t, fmt.Sprint("validity of ", part), previousEnd <= part.Start && part.Start < part.End && part.End <= dirformat.MaxFileSize && part.Owner != 0, true)
			previousEnd = part.End
		}
	})
}
