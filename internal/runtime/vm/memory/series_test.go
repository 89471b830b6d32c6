package memory

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

// testSeries is one series of a fixture, whose snapshot stays outstanding for a while.
type testSeries struct {
	base     *sparsetest.Image
	writer   *sparsetest.Writer
	snapshot *Snapshot
	// expected is the image of a frozen process at the time of snapshot, or nil.
	expected *sparsetest.Image
}

// advance takes the series' next snapshot, or writes and ends the outstanding one.
func (s *testSeries) advance(f *fixture, options Options, isAccepted bool) {
	if s.snapshot == nil {
		s.writer, s.expected = sparsetest.NewWriter(s.base), nil
		options.Pool, options.Overflow = f.pool, s.writer
		var err error
		s.snapshot, err = f.tracker.Capture(f.t.Context(), f.listMappings(), options)
		check(f.t, err)
		if !options.Live {
			check(f.t, s.snapshot.WriteTo(f.t.Context(), s.writer))
			s.expected = s.writer.Finish()
			f.verify(s.snapshot, f.applyOverlay(s.snapshot, s.expected))
		}
		return
	}
	image := s.expected
	if image == nil {
		check(f.t, s.snapshot.WriteTo(f.t.Context(), s.writer))
		image = s.writer.Finish()
	}
	if isAccepted {
		s.snapshot.Accept()
		s.base = image
	}
	s.snapshot.Discard()
	s.snapshot = nil
}

func TestInterleavedSeriesLoseNoChange(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			f, random := newFixture(t, withTracking, 4*blockSize), rand.New(rand.NewPCG(seed, 1))
			m := &mutator{f.child, random}
			f.mapAnonymous(arenaStart, mutatedBytes)
			f.fill(arenaStart, mutatedBytes, 1)
			var all [seriesCount]testSeries
			for range 3 * roundCount {
				for range random.IntN(3) {
					m.mutate()
				}
				if all[MigrationSeries].snapshot == nil && random.IntN(8) == 0 {
					f.tracker.ForkBase()
					all[MigrationSeries].base = all[CheckpointSeries].base
				}
				series := Series(random.IntN(int(seriesCount)))
				options := Options{Series: series, Live: random.IntN(2) == 0, OmitsPages: random.IntN(2) == 0, Freeze: f.visitMappings}
				options.IsPresave = series == CheckpointSeries && options.Live && options.OmitsPages
				options.DefersPages = options.Live && options.OmitsPages && random.IntN(3) == 0
				all[series].advance(f, options, random.IntN(4) != 0)
			}
		})
	}
}

func TestLiveSnapshotOmitsWhatIsRewrittenBeforeItsCopy(t *testing.T) {
	f := newFixture(t, withTracking, 4*blockSize)
	f.mapAnonymous(arenaStart, 2*chunkSize)
	f.fill(arenaStart, 2*chunkSize, 1)
	snapshot, err := f.tracker.Capture(t.Context(), f.listMappings(), Options{Live: true, OmitsPages: true, Freeze: f.visitMappings})
	check(t, err)
	f.fill(arenaStart, chunkSize, 2)
	writer := sparsetest.NewWriter(nil)
	check(t, snapshot.WriteTo(t.Context(), writer))
	if omitted, expected := snapshot.ListOmittedPages(), (sparse.Extent{Offset: arenaStart, Length: chunkSize}); len(omitted) != 1 || omitted[0] != expected {
		t.Errorf("omitted pages are %#x, expected %#x", omitted, expected)
	}
	f.accept(snapshot, writer.Finish())
	expectChangedBytes(t, f, chunkSize)
}

func TestUnchangedBytesExcludeWrittenPages(t *testing.T) {
	f := newFixture(t, withTracking, 4*blockSize)
	f.mapAnonymous(arenaStart, 3*chunkSize)
	f.fill(arenaStart, 3*chunkSize, 1)
	before := f.tracker.CountUnchangedBytes()
	f.startTracking()
	f.fill(arenaStart, chunkSize, 2)
	if after := f.tracker.CountUnchangedBytes(); before != 0 || after != 2*chunkSize {
		t.Errorf("unchanged bytes are %d and then %d, expected 0 and %d", before, after, 2*chunkSize)
	}
}
