package memory

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

// destination is the model of a migration's receiver. It has the last image, and the pages that it has read from feeds.
type destination struct {
	*fixture
	image *sparsetest.Image
	pages map[uint64][]byte // by address
}

func (f *fixture) beginMigration() *destination {
	f.tracker.ForkBase()
	return &destination{fixture: f, image: f.base, pages: map[uint64][]byte{}}
}

// receiveImage drops the pages that the snapshot does not confirm.
func (d *destination) receiveImage(options Options) *Snapshot {
	d.t.Helper()
	options.Series, options.OmitsPages = MigrationSeries, true
	writer := sparsetest.NewWriter(d.image)
	options.Pool, options.Overflow = d.pool, writer
	snapshot, err := d.tracker.Capture(d.t.Context(), d.listMappings(), options)
	check(d.t, err)
	check(d.t, snapshot.WriteTo(d.t.Context(), writer))
	d.image = writer.Finish()
	snapshot.Accept()
	delivered := pageSet(snapshot.ListDeliveredPages())
	for address := range d.pages {
		if !delivered.overlaps(sparse.Extent{Offset: address, Length: pageSize}) {
			delete(d.pages, address)
		}
	}
	return snapshot
}

func (d *destination) readPages(snapshot *Snapshot, pages pageSet) {
	for page := range pages.split(pageSize) {
		d.pages[page.Offset] = make([]byte, pageSize)
		check(d.t, snapshot.ReadOverlay(d.t.Context(), []sparse.Extent{{Offset: snapshot.GetRegion().Offset + page.Offset, Length: pageSize}}, d.pages[page.Offset]))
	}
}

// runRound returns the bytes that the feed has listed. afterBatch may be nil.
func (d *destination) runRound(followsWrites bool, afterBatch func()) (byteCount uint64) {
	d.t.Helper()
	snapshot := d.receiveImage(Options{Live: true, Freeze: d.visitMappings})
	if followsWrites {
		snapshot.FollowWrites(0)
	}
	for index := uint32(0); ; index++ {
		batch, err := snapshot.ListFeedBatch(d.t.Context(), index)
		check(d.t, err)
		if len(batch) == 0 {
			return byteCount
		}
		d.readPages(snapshot, batch)
		if byteCount += pageSet(batch).countBytes(); afterBatch != nil {
			afterBatch()
		}
	}
}

// finish verifies the memory after the blackout, and returns the bytes that the blackout has read from the overlay.
func (d *destination) finish() uint64 {
	d.t.Helper()
	snapshot := d.receiveImage(Options{})
	var missing pageSet
	for page := range pageSet(snapshot.ListOmittedPages()).split(pageSize) {
		if d.pages[page.Offset] == nil {
			missing.add(page)
		}
	}
	d.readPages(snapshot, missing)
	writer := sparsetest.NewWriter(d.image)
	for address, data := range d.pages {
		check(d.t, writer.WriteAt(d.t.Context(), data, snapshot.GetRegion().Offset+address))
	}
	d.verify(snapshot, writer.Finish())
	return missing.countBytes()
}

func TestDestinationEqualsMemoryAfterRandomMigrations(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			f, random := newFixture(t, withTracking, 2*blockSize), rand.New(rand.NewPCG(seed, 1))
			m := &mutator{f.child, random}
			f.mapAnonymous(arenaStart, mutatedBytes)
			f.fill(arenaStart, mutatedBytes, 1)
			// A checkpoint or a collapse changes the protection between any two steps.
			disturb := func() {
				for range random.IntN(4) {
					m.mutate()
				}
				switch random.IntN(8) {
				case 0:
					f.checkpoint()
				case 1:
					_ = f.tracker.CollapseStableChunks(t.Context(), isNeverFreed, f.visitMappings) // It needs root and free huge pages.
				}
			}
			for range roundCount / 4 {
				d := f.beginMigration()
				for range random.IntN(3) {
					disturb()
					d.runRound(false, disturb)
				}
				if random.IntN(2) == 0 {
					m.mutateDuring(func() { d.runRound(true, nil) })
				}
				disturb()
				d.finish()
				f.checkpoint() // The migration is aborted.
			}
		})
	}
}
