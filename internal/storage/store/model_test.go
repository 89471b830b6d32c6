package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
	"github.com/gang-cluster/gang/internal/storage/store/vfs"
)

const clusterPageCount = 210

// clusterPages are the first pages of the ranges that tests write: both ends of the image, and
// ranges that straddle the boundaries of spans of several levels.
var clusterPages = []uint64{0, 1<<12 - 100, 1<<18 - 70, 1<<36 - 1, 5<<36 + 12345, imagePageCount - clusterPageCount}

func generateExtent(random *rand.Rand) sparse.Extent {
	first := random.Uint64N(clusterPageCount)
	count := 1 + random.Uint64N(min(clusterPageCount-first, []uint64{1, 4, 64, clusterPageCount}[random.IntN(4)]))
	return sparse.Extent{Offset: (clusterPages[random.IntN(len(clusterPages))] + first) * pageSize, Length: count * pageSize}
}

// generateChanges returns clears, and disjoint writes of new, zero and unchanged pages.
func generateChanges(t testing.TB, random *rand.Rand, base *sparsetest.Image) []change {
	var changes []change
	var written []sparse.Extent
	for range random.IntN(10) {
		extent := generateExtent(random)
		switch kind := random.IntN(20); {
		case kind == 0:
			changes = append(changes, change{offset: extent.Offset, length: sparse.Everything.Length - extent.Offset})
		case kind < 4:
			changes = append(changes, change{offset: extent.Offset, length: extent.Length})
		case !slices.ContainsFunc(written, func(other sparse.Extent) bool { return other.Offset < extent.End() && extent.Offset < other.End() }):
			data := generateData(random, int(extent.Length))
			if index := random.IntN(len(data) / pageSize); kind < 8 {
				clear(getPage(data, index))
			} else if kind < 12 && base != nil {
				checkNoError(t, base.ReadAt(t.Context(), data[:index*pageSize], extent.Offset))
			}
			split := random.IntN(len(data)/pageSize) * pageSize
			changes = append(changes, change{offset: extent.Offset + uint64(split), data: data[split:]}, change{offset: extent.Offset, data: data[:split]})
			written = append(written, extent)
		}
	}
	return changes
}

func checkChanges(t testing.TB, newer, older version) {
	t.Helper()
	var expected []pageRange
	newData, oldData := make([]byte, clusterPageCount*pageSize), make([]byte, clusterPageCount*pageSize)
	for _, first := range clusterPages {
		checkNoError(t, newer.model.ReadAt(t.Context(), newData, first*pageSize))
		checkNoError(t, older.model.ReadAt(t.Context(), oldData, first*pageSize))
		for index := range clusterPageCount {
			if !bytes.Equal(getPage(newData, index), getPage(oldData, index)) {
				expected = append(expected, pageRange{first + uint64(index), first + uint64(index) + 1})
			}
		}
	}
	changes, err := newer.ListChanges(t.Context(), older.Image)
	checkNoError(t, err)
	if expected := convertToExtents(expected); !slices.Equal(changes, expected) {
		t.Fatalf("changes %x, expected %x", changes, expected)
	}
}

func checkPartialReads(t testing.TB, random *rand.Rand, v version) {
	t.Helper()
	within := generateExtent(random)
	expected, _ := v.model.ListExtents(t.Context(), within)
	extents, err := v.ListExtents(t.Context(), within)
	checkNoError(t, err)
	if !slices.Equal(extents, expected) {
		t.Fatalf("extents within %x are %x, expected %x", within, extents, expected)
	}
	skipped := random.Uint64N(pageSize)
	checkRead(t, v.Image, v.model, sparse.Extent{Offset: within.Offset + skipped, Length: random.Uint64N(within.Length - skipped + 1)})
}

// TestModel writes, replicates, moves, rolls back and collects one lineage on three hosts.
func TestModel(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			hosts := []*testHost{startHost(t), startHost(t), startHostOn(t, vfs.OS{}, t.TempDir())}
			runModel(t, newRandom(seed), hosts)
		})
	}
}

func runModel(t *testing.T, random *rand.Rand, hosts []*testHost) {
	var saved version
	var holders []*testHost
	host := hosts[0]
	current := host.write(t, version{}, "")
	for operation := uint64(1); operation <= 25; operation++ {
		other := hosts[(slices.Index(hosts, host)+1+random.IntN(2))%len(hosts)]
		next := host.write(t, current, []string{"", other.address}[random.IntN(2)], generateChanges(t, random, current.model)...)
		checkChanges(t, next, current)
		current.Close()
		current = next
		checkPartialReads(t, random, current)

		switch random.IntN(5) {
		case 0: // Migrate.
			moved := version{Image: other.open(t, current.GetReference(), host.address), model: current.model}
			checkPartialReads(t, random, moved)
			checkNoError(t, moved.Fetch(t.Context()))
			current.Close()
			host, current = other, moved
		case 1: // Restart from the saved image, which forks the lineage.
			if holders != nil {
				current.Close()
				host, current = other, version{Image: other.open(t, saved.GetReference(), holders[0].address, holders[1].address), model: saved.model}
			}
		default: // Commit.
			checkNoError(t, current.Pin(t.Context(), Generation{1, operation}))
			replicate(t, current.Image, other, operation)
			saved, holders = current, []*testHost{host, other}
			for _, h := range hosts {
				checkNoError(t, h.Release(testJob, Generation{1, operation}))
			}
		}
		swept := hosts[random.IntN(len(hosts))]
		swept.recordDiskFull() // Starts a sweep in the background.
		checkContents(t, current.Image, current.model)
		if slices.Contains(holders, swept) {
			swept.collect()
			swept.checkHeld(t, saved)
		}
	}
	for _, h := range hosts {
		h.checkNoDamageFound(t)
	}
}
