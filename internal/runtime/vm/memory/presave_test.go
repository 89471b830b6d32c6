package memory

import (
	"testing"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// presave scans twice, as a host does, with change in between. It returns the copied bytes.
func (f *fixture) presave(change func()) uint64 {
	options := Options{Live: true, OmitsPages: true, IsPresave: true, Freeze: f.visitMappings}
	first, err := f.tracker.Capture(f.t.Context(), f.listMappings(), options)
	check(f.t, err)
	first.Discard()
	change()
	for address, state := range f.tracker.policy.chunks {
		state.rewriteTime = state.rewriteTime.Add(-minRewrittenTime)
		f.tracker.policy.chunks[address] = state
	}
	snapshot, image := f.capture(options)
	f.accept(snapshot, image)
	return snapshot.GetChangedBytes()
}

func TestPresaveCopiesOnlyChunksThatHaveStoppedChanging(t *testing.T) {
	const interleaved, hot, stable = arenaStart, arenaStart + chunkSize, arenaStart + 2*chunkSize
	f := newFixture(t, withTracking, 0)
	f.mapAnonymous(arenaStart, 3*chunkSize)
	f.fill(arenaStart, 3*chunkSize, 1)
	value := uint64(1)
	change := func() {
		value++
		f.fill(interleaved, chunkSize*3/8, value)
		f.fill(hot, chunkSize, value)
	}
	for round, expectedBytes := range []uint64{chunkSize, 0} {
		presavedBytes := f.presave(change)
		if protected := scanChild(t, f).protected; presavedBytes != expectedBytes || protected.getBounds() != (sparse.Extent{Offset: stable, Length: chunkSize}) {
			t.Errorf("presave %d copied %d bytes and protected %#x, expected %d and the chunk at %#x", round, presavedBytes, protected, expectedBytes, stable)
		}
		// The store compares each page with the base, which must still have it.
		if stored, err := f.base.ListExtents(t.Context(), sparse.GetRegion(testRegion)); err != nil || round > 0 && pageSet(stored).countBytes() != 3*chunkSize {
			t.Errorf("after presave %d the image holds %#x with error %v, expected all chunks", round, stored, err)
		}
		change()
		expectChangedBytes(t, f, 2*chunkSize)
	}
}
