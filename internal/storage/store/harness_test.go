package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
	"github.com/gang-cluster/gang/internal/storage/store/vfs"
	"github.com/gang-cluster/gang/internal/storage/store/vfs/vfstest"
)

const (
	testJob       = "job-1"
	testDirectory = "/data/store"
	mebibyte      = 1 << 20
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func checkNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func checkError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error %v, expected %v", err, expected)
	}
}

func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

func listenOnLoopback(t testing.TB) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	checkNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// testHost is a store that serves on a loopback port.
type testHost struct {
	*Store
	disk    *vfstest.FS // Nil on a real file system.
	address string
	damaged chan Reference
	// servedBytes counts both directions of the accepted connections.
	servedBytes atomic.Int64
}

type countingListener struct {
	net.Listener
	count *atomic.Int64
}

func (l countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return countingConn{conn, l.count}, err
}

type countingConn struct {
	net.Conn
	count *atomic.Int64
}

func (c countingConn) Read(data []byte) (int, error) {
	length, err := c.Conn.Read(data)
	c.count.Add(int64(length))
	return length, err
}

func (c countingConn) Write(data []byte) (int, error) {
	c.count.Add(int64(len(data)))
	return c.Conn.Write(data)
}

func startHost(t testing.TB) *testHost { return startHostOn(t, vfstest.New(), testDirectory) }

func startHostOn(t testing.TB, fileSystem vfs.FS, directory string) *testHost {
	t.Helper()
	listener := listenOnLoopback(t)
	host := &testHost{address: listener.Addr().String(), damaged: make(chan Reference, 1000)}
	host.disk, _ = fileSystem.(*vfstest.FS)
	var err error
	host.Store, err = Open(Config{Directory: directory, FS: fileSystem, Dial: dialTCP, OverlayMemoryBytes: 8 * mebibyte,
		OnDamage: func(_ string, reference Reference, _ Generation) { host.damaged <- reference }})
	checkNoError(t, err)
	go func() { _ = host.Serve(countingListener{listener, &host.servedBytes}) }()
	t.Cleanup(func() { host.Close() })
	return host
}

// cutPower replaces the host with one that has only its synced data.
func (h *testHost) cutPower(t testing.TB) *testHost {
	disk := h.disk.CloneAfterCrash(newRandom(0), 0)
	h.Close()
	return startHostOn(t, disk, testDirectory)
}

func (h *testHost) open(t testing.TB, reference Reference, sources ...string) *Image {
	t.Helper()
	image, err := h.OpenImage(t.Context(), testJob, reference, sources)
	checkNoError(t, err)
	return image
}

// sweep frees all garbage, however little there is.
func (h *testHost) sweep() {
	h.recordDiskFull()
	h.collect()
}

func (h *testHost) getUsedBytes() uint64 {
	h.collect()
	usedBytes, _ := h.GetUsage()
	return usedBytes
}

// checkNoDamageFound does not depend on OnDamage, which runs asynchronously.
func (h *testHost) checkNoDamageFound(t testing.TB) {
	t.Helper()
	for _, l := range h.listLineages() {
		l.mu.Lock()
		damageCount := l.damageCount
		l.mu.Unlock()
		if damageCount > 0 {
			t.Fatalf("damage was found %d times, expected none", damageCount)
		}
	}
}

func (h *testHost) waitForDamage(t testing.TB) Reference {
	t.Helper()
	select {
	case reference := <-h.damaged:
		return reference
	case <-time.After(30 * time.Second):
		t.Fatal("OnDamage was not called")
		return nil
	}
}

// corrupt durably overwrites a few bytes of the host's copy of a block of image.
func (h *testHost) corrupt(t testing.TB, image *Image, target span) {
	t.Helper()
	b, err := image.getTree(t.Context()).find(image.root.top, target)
	checkNoError(t, err)
	overwriteFile(t, h.fs, h.findLineage(testJob, image.lineage.id).getSegmentPath(b.address.segmentID), int64(b.address.page*pageSize+20))
}

func overwriteFile(t testing.TB, fileSystem vfs.FS, path string, offset int64) {
	t.Helper()
	file, err := fileSystem.Open(path)
	checkNoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte("corrupt"), offset)
	checkNoError(t, errors.Join(err, file.Sync()))
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 1)) }

// generateData returns pages that differ from each other and are not zero.
func generateData(random *rand.Rand, length int) []byte {
	data := make([]byte, length)
	for page := range slices.Chunk(data, pageSize) {
		binary.LittleEndian.PutUint64(page[8*random.IntN(pageSize/8):], random.Uint64()|1)
	}
	return data
}

// change is a write, or a clear of length bytes if data is nil.
type change struct {
	offset, length uint64
	data           []byte
}

func (c change) applyTo(ctx context.Context, writer sparse.Writer) error {
	if c.data == nil {
		return writer.Clear(ctx, sparse.Extent{Offset: c.offset, Length: c.length})
	}
	return writer.WriteAt(ctx, c.data, c.offset)
}

// version is an image together with its model. The zero value is no image.
type version struct {
	*Image
	model       *sparsetest.Image
	storedBytes uint64
}

func (h *testHost) tryWrite(ctx context.Context, base version, streamTo string, changes ...change) (version, error) {
	writer, err := h.NewWriter(ctx, testJob, base.Image, WriterOptions{StreamTo: streamTo})
	if err != nil {
		return version{}, err
	}
	defer writer.Abort()
	modelWriter := sparsetest.NewWriter(base.model)
	for _, c := range changes {
		if err := errors.Join(c.applyTo(ctx, writer), c.applyTo(ctx, modelWriter)); err != nil {
			return version{}, err
		}
	}
	image, err := writer.Finish(ctx)
	return version{image, modelWriter.Finish(), writer.GetStoredBytes()}, err
}

func (h *testHost) write(t testing.TB, base version, streamTo string, changes ...change) version {
	t.Helper()
	result, err := h.tryWrite(t.Context(), base, streamTo, changes...)
	checkNoError(t, err)
	return result
}

// writeDense writes a first image of length bytes at offset 0.
func (h *testHost) writeDense(t testing.TB, length int) version {
	t.Helper()
	return h.write(t, version{}, "", change{data: generateData(newRandom(1), length)})
}

func replicate(t testing.TB, image *Image, destination *testHost, operation uint64) {
	t.Helper()
	storeID, err := image.Replicate(t.Context(), destination.address, Generation{1, operation})
	checkNoError(t, err)
	if storeID != destination.GetID() {
		t.Fatalf("store ID %q, expected %q", storeID, destination.GetID())
	}
}

func checkContents(t testing.TB, image *Image, model *sparsetest.Image) {
	t.Helper()
	expectedExtents, _ := model.ListExtents(t.Context(), sparse.Everything)
	extents, err := image.ListExtents(t.Context(), sparse.Everything)
	checkNoError(t, err)
	if !slices.Equal(extents, expectedExtents) {
		t.Fatalf("extents %x, expected %x", extents, expectedExtents)
	}
	var sizeBytes uint64
	for _, extent := range extents {
		checkRead(t, image, model, extent)
		sizeBytes += extent.Length
	}
	if image.GetSizeBytes() != sizeBytes {
		t.Fatalf("size %d, expected %d", image.GetSizeBytes(), sizeBytes)
	}
}

func checkRead(t testing.TB, image *Image, model *sparsetest.Image, extent sparse.Extent) {
	t.Helper()
	data, expected := bytes.Repeat([]byte{0xff}, int(extent.Length)), make([]byte, extent.Length)
	checkNoError(t, errors.Join(image.ReadAt(t.Context(), data, extent.Offset), model.ReadAt(t.Context(), expected, extent.Offset)))
	if !bytes.Equal(data, expected) {
		t.Fatalf("%d bytes at offset %#x differ from the model", extent.Length, extent.Offset)
	}
}

// checkHeld checks that the host can read the whole image without a source.
func (h *testHost) checkHeld(t testing.TB, expected version) {
	t.Helper()
	image := h.open(t, expected.GetReference())
	defer image.Close()
	checkNoError(t, image.Fetch(t.Context()))
	checkContents(t, image, expected.model)
}
