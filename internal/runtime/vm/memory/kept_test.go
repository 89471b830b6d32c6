package memory

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

func TestKeptPagesHoldUnchangedChunksWithinThePool(t *testing.T) {
	const chunkCount, poolChunkCount = 6, 4
	for changedCount, expectedCount := range map[uint64]int{0: poolChunkCount, 3: 3, chunkCount: 0} {
		f := newFixture(t, withTracking, poolChunkCount*chunkSize)
		// The mapping starts and ends within a chunk.
		mapping := Mapping{Start: arenaStart + 3*pageSize, End: arenaStart + chunkCount*chunkSize - pageSize}
		f.mapAnonymous(mapping.Start, mapping.End-mapping.Start)
		f.fill(mapping.Start, mapping.End-mapping.Start, 1)
		saved, imageOffset := f.readMemory(mapping), sparse.GetRegion(testRegion).Offset+mapping.Start
		if changedBytes := min(changedCount*chunkSize, mapping.End-arenaStart); changedBytes > 0 {
			f.fill(mapping.Start, arenaStart+changedBytes-mapping.Start, 2)
		}

		kept := NewKeptPages(f.pool)
		kept.Add(t.Context(), Predecessor{PID: f.process.Pid, Region: testRegion, Addresses: []sparse.Extent{mapping.getExtent()}}, func(_ context.Context, page []byte, offset uint64) bool {
			return bytes.HasPrefix(saved[offset-imageOffset:], page)
		})
		keptCount := 0
		for chunk := range (pageSet{mapping.getExtent()}).split(chunkSize) {
			// A read may start anywhere in a chunk.
			buffer, position := make([]byte, chunk.Length-pageSize), chunk.Offset+pageSize-mapping.Start
			if !kept.CopyTo(buffer, imageOffset+position) {
				continue
			}
			if keptCount++; !bytes.HasPrefix(saved[position:], buffer) {
				t.Errorf("with %d changed chunks, the one at %#x is kept and differs from the image", changedCount, chunk.Offset)
			}
		}
		kept.Release()
		if keptCount != expectedCount || len(f.pool.free) != poolChunkCount {
			t.Errorf("with %d changed chunks, %d were kept and %d blocks are free, expected %d and %d", changedCount, keptCount, len(f.pool.free), expectedCount, poolChunkCount)
		}
	}
}

// After a move, the image's index is on other hosts, and each match costs a round trip.
func TestMatchesOfKeptPagesOverlap(t *testing.T) {
	const chunkCount = sparse.ParallelReadCount
	f := newFixture(t, withTracking, chunkSize)
	mapping := Mapping{Start: arenaStart, End: arenaStart + chunkCount*chunkSize}
	f.mapAnonymous(mapping.Start, mapping.End-mapping.Start)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var callCount atomic.Int64
	kept := NewKeptPages(f.pool)
	defer kept.Release()
	kept.Add(ctx, Predecessor{PID: f.process.Pid, Region: testRegion, Addresses: []sparse.Extent{mapping.getExtent()}}, func(context.Context, []byte, uint64) bool {
		if callCount.Add(1) == chunkCount {
			cancel()
		}
		<-ctx.Done()
		return true
	})
	if callCount.Load() != chunkCount {
		t.Errorf("%d matches were in progress at once, expected %d", callCount.Load(), chunkCount)
	}
}
