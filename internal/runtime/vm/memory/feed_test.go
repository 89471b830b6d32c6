package memory

import (
	"slices"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

func TestFeedCarriesStableMemoryPastTheImage(t *testing.T) {
	f := newFixture(t, withTracking, 0)
	f.mapAnonymous(arenaStart, 4*chunkSize)
	f.fill(arenaStart, 4*chunkSize, 1)
	d := f.beginMigration()
	fedBytes := d.runRound(false, nil)
	stored, err := d.image.ListExtents(t.Context(), sparse.GetRegion(testRegion))
	check(t, err)
	f.fill(arenaStart, pageSize, 2)
	if blackoutBytes := d.finish(); fedBytes != 4*chunkSize || len(stored) > 0 || blackoutBytes != pageSize {
		t.Errorf("the feed listed %d bytes, the image holds %#x and the blackout read %d bytes; expected %d, nothing and %d", fedBytes, stored, blackoutBytes, 4*chunkSize, pageSize)
	}
}

func TestFeedSkipsWhatIsRewrittenBeforeItsTurnAndRepeatsABatch(t *testing.T) {
	f := newFixture(t, withTracking, 0)
	f.mapAnonymous(arenaStart, 2*chunkSize)
	f.fill(arenaStart, 2*chunkSize, 1)
	snapshot := f.beginMigration().receiveImage(Options{Live: true, Freeze: f.visitMappings})
	f.fill(arenaStart, chunkSize, 2)
	for range 2 {
		batch, err := snapshot.ListFeedBatch(t.Context(), 0)
		if expected := []sparse.Extent{{Offset: arenaStart + chunkSize, Length: chunkSize}}; err != nil || !slices.Equal(batch, expected) {
			t.Errorf("batch 0 is %#x with error %v, expected %#x", batch, err, expected)
		}
	}
	if _, err := snapshot.ListFeedBatch(t.Context(), 2); err == nil {
		t.Error("batch 2 was listed before batch 1")
	}
}

func TestFollowerSendsEachChunkAfterItsWriteAndStopsAtTheNextSweep(t *testing.T) {
	const chunkCount = 6
	f := newFixture(t, withTracking, 0)
	f.mapAnonymous(arenaStart, chunkCount*chunkSize)
	f.fill(arenaStart, chunkCount*chunkSize, 1)
	f.checkpoint()
	f.fill(arenaStart, chunkCount*chunkSize, 2)
	d := f.beginMigration()
	snapshot := d.receiveImage(Options{Live: true, Freeze: f.visitMappings})
	snapshot.FollowWrites(0)
	follower, now := snapshot.feed.follower, time.Now()
	follower.poll(now)
	for _, index := range []uint64{3, 4, 5, 0, 1, 2} {
		expected := sparse.Extent{Offset: arenaStart + index*chunkSize, Length: chunkSize}
		f.store(StoreRequest{Start: expected.Offset, End: expected.End(), RunBytes: chunkSize, StrideBytes: chunkSize, Value: 3})
		now = now.Add(minStepWindow / pollsPerStepWindow)
		if follower.poll(now); follower.isFinished(now) {
			t.Fatalf("the follower finished before chunk %d", index)
		}
		batch, err := follower.takeBatch(t.Context(), chunkCount*chunkSize)
		if err != nil || !slices.Equal(batch, pageSet{expected}) {
			t.Fatalf("after the write of chunk %d, the batch is %#x with error %v, expected %#x", index, batch, err, expected)
		}
		d.readPages(snapshot, batch)
	}
	if !follower.isFinished(now) {
		t.Error("the follower continues after a whole sweep")
	}
	f.fill(arenaStart+3*chunkSize, chunkSize, 4)
	if blackoutBytes := d.finish(); blackoutBytes != chunkSize {
		t.Errorf("the blackout read %d bytes, expected %d", blackoutBytes, chunkSize)
	}
}

func TestDeferredMigrationKeepsTheCleanPagesOfItsBase(t *testing.T) {
	f := newFixture(t, withTracking, 0)
	f.mapAnonymous(arenaStart, 3*chunkSize)
	f.fill(arenaStart, 3*chunkSize, 1)
	f.startTracking()
	f.fill(arenaStart, chunkSize, 2)
	d := f.beginMigration()
	d.receiveImage(Options{Live: true, DefersPages: true, KeepsCleanPages: true, Freeze: f.visitMappings})
	f.fill(arenaStart+chunkSize, pageSize, 3)
	if blackoutBytes := d.finish(); blackoutBytes != chunkSize+pageSize {
		t.Errorf("the blackout read %d bytes, expected %d", blackoutBytes, chunkSize+pageSize)
	}
}

func TestBlackoutReadsADeliveredPageThatWasWrittenAndProtectedAgain(t *testing.T) {
	f := newFixture(t, withTracking, 0)
	f.mapAnonymous(arenaStart, chunkSize)
	f.fill(arenaStart, chunkSize, 1)
	d := f.beginMigration()
	if fedBytes := d.runRound(false, nil); fedBytes != chunkSize {
		t.Fatalf("the feed listed %d bytes, expected %d", fedBytes, chunkSize)
	}
	f.fill(arenaStart, pageSize, 2)
	f.startTracking()
	if blackoutBytes := d.finish(); blackoutBytes != pageSize {
		t.Errorf("the blackout read %d bytes, expected %d", blackoutBytes, pageSize)
	}
}
