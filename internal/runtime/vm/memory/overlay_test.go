package memory

import (
	"slices"
	"testing"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

func TestMigrationOmitsRewrittenMemoryAndKeepsItChanged(t *testing.T) {
	f := newFixture(t, withTracking, 0)
	f.mapAnonymous(arenaStart, 2*chunkSize)
	f.fill(arenaStart, 2*chunkSize, 1)
	f.checkpoint()
	rewritten := sparse.Extent{Offset: arenaStart, Length: chunkSize}
	f.fill(rewritten.Offset, rewritten.Length, 2)

	for _, options := range []Options{{OmitsPages: true, Live: true, Freeze: f.visitMappings}, {OmitsPages: true}} {
		snapshot, image := f.capture(options)
		if omitted := snapshot.ListOmittedPages(); !slices.Equal(omitted, []sparse.Extent{rewritten}) {
			t.Errorf("live=%t: omitted pages are %#x, expected %#x", options.Live, omitted, rewritten)
		}
		f.verify(snapshot, f.applyOverlay(snapshot, image))
		unchanged := sparse.Extent{Offset: snapshot.GetRegion().Offset + rewritten.End(), Length: pageSize}
		if snapshot.ReadOverlay(t.Context(), []sparse.Extent{unchanged}, make([]byte, pageSize)) == nil {
			t.Errorf("live=%t: the overlay supplied a page that is not omitted", options.Live)
		}
		f.accept(snapshot, image)
	}
	// The migration is aborted.
	expectChangedBytes(t, f, chunkSize)
}
