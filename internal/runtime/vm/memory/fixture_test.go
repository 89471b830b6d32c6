package memory

import (
	"bytes"
	"context"
	"os"
	"testing"

	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

const testRegion = 3

// kernelMode selects the kernel features that a tracker may use.
type kernelMode string

const (
	withTracking    kernelMode = "tracking"
	withScanOnly    kernelMode = "scan"
	withPagemapOnly kernelMode = "pagemap"
)

func runInEachMode(t *testing.T, test func(t *testing.T, mode kernelMode)) {
	for _, mode := range []kernelMode{withTracking, withScanOnly, withPagemapOnly} {
		t.Run(string(mode), func(t *testing.T) { test(t, mode) })
	}
}

// fixture is a child, its tracker and the last accepted image.
type fixture struct {
	*child
	tracker *Tracker
	pool    *Pool
	base    *sparsetest.Image
}

func newFixture(t testing.TB, mode kernelMode, poolBytes uint64) *fixture {
	f := &fixture{child: startChild(t)}
	var file *os.File
	if mode == withTracking {
		file = f.fetchUserfaultfd()
	}
	var err error
	f.tracker, err = NewTracker(f.process.Pid, file, testRegion)
	check(t, err)
	t.Cleanup(f.tracker.Close)
	if mode == withPagemapOnly {
		f.tracker.features = scanFeatures{}
	}
	f.pool, err = NewPool(poolBytes)
	check(t, err)
	return f
}

// visitMappings is Options.Freeze.
func (f *fixture) visitMappings(_ context.Context, visit func([]Mapping)) error {
	f.freezeMu.Lock()
	defer f.freezeMu.Unlock()
	if visit != nil {
		visit(f.listMappings())
	}
	return nil
}

// capture returns an outstanding snapshot and its image.
func (f *fixture) capture(options Options) (*Snapshot, *sparsetest.Image) {
	f.t.Helper()
	writer := sparsetest.NewWriter(f.base)
	options.Pool, options.Overflow = f.pool, writer
	snapshot, err := f.tracker.Capture(f.t.Context(), f.listMappings(), options)
	check(f.t, err)
	check(f.t, snapshot.WriteTo(f.t.Context(), writer))
	return snapshot, writer.Finish()
}

func (f *fixture) accept(snapshot *Snapshot, image *sparsetest.Image) {
	snapshot.Accept()
	f.base = image
}

// checkpoint captures, verifies and accepts a snapshot, and returns its changed bytes.
func (f *fixture) checkpoint() uint64 {
	f.t.Helper()
	snapshot, image := f.capture(Options{})
	f.verify(snapshot, image)
	f.accept(snapshot, image)
	return snapshot.GetChangedBytes()
}

// startTracking protects all populated anonymous pages, without waiting for samples.
func (f *fixture) startTracking() {
	f.accept(f.capture(Options{Live: true, Freeze: f.visitMappings}))
}

// applyOverlay returns image with the pages that snapshot omitted.
func (f *fixture) applyOverlay(snapshot *Snapshot, image *sparsetest.Image) *sparsetest.Image {
	writer := sparsetest.NewWriter(image)
	for _, extent := range snapshot.ListOmittedPages() {
		extent.Offset += snapshot.GetRegion().Offset
		data := make([]byte, extent.Length)
		check(f.t, snapshot.ReadOverlay(f.t.Context(), []sparse.Extent{extent}, data))
		check(f.t, writer.WriteAt(f.t.Context(), data, extent.Offset))
	}
	return writer.Finish()
}

// verify checks that a restore from image yields the child's memory, and that image holds nothing else.
func (f *fixture) verify(snapshot *Snapshot, image sparse.Reader) {
	f.t.Helper()
	region := sparse.GetRegion(testRegion)
	private := pageSet(snapshot.ListPrivatePages())
	filePage := bytes.Repeat([]byte{fileByte}, pageSize)
	var expectedPages pageSet
	for _, mapping := range f.listMappings() {
		expected := f.readMemory(mapping)
		actual := make([]byte, len(expected))
		check(f.t, image.ReadAt(f.t.Context(), actual, region.Offset+mapping.Start))
		for offset := uint64(0); offset < uint64(len(expected)); offset += pageSize {
			page, contents := sparse.Extent{Offset: mapping.Start + offset, Length: pageSize}, actual[offset:offset+pageSize]
			if mapping.FileBacked && !private.overlaps(page) {
				contents = filePage
			} else {
				expectedPages.add(sparse.Extent{Offset: region.Offset + page.Offset, Length: pageSize})
			}
			if !bytes.Equal(contents, expected[offset:offset+pageSize]) {
				f.t.Fatalf("page %#x of mapping %+v starts with %x, expected %x", page.Offset, mapping, contents[:8], expected[offset:offset+8])
			}
		}
	}
	stored, err := image.ListExtents(f.t.Context(), region)
	check(f.t, err)
	if stale := pageSet(stored).subtract(expectedPages); len(stale) > 0 {
		f.t.Fatalf("image holds the stale pages %#x", stale)
	}
}
