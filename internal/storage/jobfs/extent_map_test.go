package jobfs

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

func TestExtentMapMatchesAnArrayOfOwners(t *testing.T) {
	const size = 200
	random := rand.New(rand.NewPCG(1, 0))
	var owners [size]uint64
	directory, node := &tree{}, &inode{}
	for range 5000 {
		var changes extentMap
		for start := random.Uint64N(size); start < size && len(changes) < 4; start += random.Uint64N(20) {
			change := extent{start, min(size, start+1+random.Uint64N(30)), random.Uint64N(4)}
			for offset := change.start; offset < change.end; offset++ {
				owners[offset] = change.owner
			}
			changes, start = append(changes, change), change.end
		}
		assigned := slices.Clone(node.extents)
		assigned.assign(changes...)
		for _, id := range directory.assignExtents(node, changes) {
			delete(node.objects, id)
		}
		var expected extentMap
		for offset, owner := range owners {
			expected = expected.add(extent{uint64(offset), uint64(offset) + 1, owner})
		}
		for _, actual := range []extentMap{assigned, node.extents, must(decodeExtents(assigned.encode(), size))} {
			expectEqual(t, fmt.Sprint("extents after ", changes), fmt.Sprint(actual), fmt.Sprint(expected))
		}
		expectEqual(t, "objects in use", len(node.objects), len(expected.groupByOwner()))
		start := random.Uint64N(size)
		end := start + random.Uint64N(size-start)
		expectEqual(t, "bytes of extents and gaps", expected.clip(start, end).countBytes()+expected.listGaps(start, end).countBytes(), end-start)
	}
}

func FuzzDecodeExtents(f *testing.F) {
	f.Add(must(proto.Marshal(extentMap{{0, 5, 7}, {5, 9, 8}, {20, 30, 7}}.encode())))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		list := &jobfspb.ExtentList{}
		if proto.Unmarshal(encoded, list) != nil {
			return
		}
		decoded, _ := decodeExtents(list, dirformat.MaxFileSize)
		previousEnd := uint64(0)
		for _, part := range decoded {
			expectEqual(t, fmt.Sprint("validity of ", part), previousEnd <= part.start && part.start < part.end && part.end <= dirformat.MaxFileSize && part.owner != 0, true)
			previousEnd = part.end
		}
	})
}
