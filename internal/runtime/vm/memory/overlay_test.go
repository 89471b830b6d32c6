package memory

import (
	"slices"
	"testing"

	"golang.org/x/sys/unix"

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

func TestDeferredPagesReachTheOverlayAndNotTheImage(t *testing.T) {
	for name, isTracked := range map[string]bool{"after a checkpoint": true, "before the first": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, withTracking, 0)
			f.mapAnonymous(arenaStart, 2*chunkSize)
			f.fill(arenaStart, 2*chunkSize, 1)
			if isTracked {
				f.startTracking()
			} else {
				f.tracker.Close()
			}
			checkDeferredPages(t, f)
		})
	}
}

func checkDeferredPages(t *testing.T, f *fixture) {
	for _, options := range []Options{{OmitsPages: true, DefersPages: true, Live: true, Freeze: f.visitMappings}, {OmitsPages: true}} {
		snapshot, image := f.capture(options)
		stored, err := image.ListExtents(t.Context(), sparse.Extent{Offset: snapshot.GetRegion().Offset + arenaStart, Length: 2 * chunkSize})
		check(t, err)
		if omittedBytes := snapshot.CountOmittedBytes(); len(stored) > 0 || omittedBytes != 2*chunkSize {
			t.Errorf("live=%t: the image holds %#x and omits %d bytes, expected nothing and %d", options.Live, stored, omittedBytes, 2*chunkSize)
		}
		if !options.Live {
			f.verify(snapshot, f.applyOverlay(snapshot, image))
		}
		f.accept(snapshot, image)
	}
}

func TestOverlayOmitsNoZeroPage(t *testing.T) {
	runInEachMode(t, func(t *testing.T, mode kernelMode) {
		const written, small, huge = arenaStart, arenaStart + chunkSize, arenaStart + 2*chunkSize
		f := newFixture(t, mode, 0)
		f.tracker.features.missesHugeZeroPage = f.tracker.features.hasScan
		f.mapAnonymous(arenaStart, 3*chunkSize)
		_, _ = f.trySyscall(unix.SYS_MADVISE, arenaStart, 3*chunkSize, unix.MADV_HUGEPAGE) // A kernel may lack huge pages.
		_, _ = f.trySyscall(unix.SYS_MADVISE, small, chunkSize, unix.MADV_NOHUGEPAGE)
		f.fill(written, chunkSize, 1)
		f.runSyscall(unix.SYS_MADVISE, small, huge+chunkSize-small, unix.MADV_POPULATE_READ)
		snapshot, image := f.capture(Options{OmitsPages: true})
		if omitted, expected := snapshot.ListOmittedPages(), []sparse.Extent{{Offset: written, Length: chunkSize}}; !slices.Equal(omitted, expected) {
			t.Errorf("the omitted pages are %#x, expected %#x", omitted, expected)
		}
		f.verify(snapshot, f.applyOverlay(snapshot, image))
	})
}
