package memory

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/sparse/sparsetest"
)

const arrayBytes = 4 * chunkSize

// newArrayFixture has one populated mapping of arrayBytes.
func newArrayFixture(t *testing.T, mode kernelMode) *fixture {
	f := newFixture(t, mode, 2*arrayBytes)
	f.mapAnonymous(arenaStart, arrayBytes)
	f.fill(arenaStart, arrayBytes, 1)
	return f
}

func expectChangedBytes(t *testing.T, f *fixture, expected uint64) {
	t.Helper()
	if actual := f.checkpoint(); actual != expected {
		t.Fatalf("snapshot has %d changed bytes, expected %d", actual, expected)
	}
}

func TestColdChunksBecomeIncrementalAndHotChunksStayUnprotected(t *testing.T) {
	f := newArrayFixture(t, withTracking)
	for round, expected := range []uint64{arrayBytes, arrayBytes, chunkSize + pageSize, chunkSize + pageSize} {
		f.fill(arenaStart, chunkSize+pageSize, uint64(round+2))
		expectChangedBytes(t, f, expected)
	}
	expectChangedBytes(t, f, chunkSize)
	expectChangedBytes(t, f, 0)
}

func TestChunkThatIsRewrittenWithEqualValuesIsRarelyProtected(t *testing.T) {
	f := newFixture(t, withTracking, blockSize)
	f.mapAnonymous(arenaStart, chunkSize)
	var protectedRounds []int
	for round := range 32 {
		f.fill(arenaStart, chunkSize, 1)
		f.checkpoint()
		if f.tracker.policy.chunks[arenaStart].mode == chunkIsTracked {
			protectedRounds = append(protectedRounds, round)
		}
	}
	if expected := []int{1, 4, 9, 18}; !slices.Equal(protectedRounds, expected) {
		t.Errorf("chunk was protected in rounds %v, expected %v", protectedRounds, expected)
	}
}

func readProcField(t *testing.T, pid int, file, key string) (kibibytes int) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
	check(t, err)
	_, value, _ := strings.Cut(string(text), key+":")
	_, err = fmt.Sscan(value, &kibibytes)
	check(t, err)
	return kibibytes
}

func TestHotAndUnchangedHugePagesAreNotSplit(t *testing.T) {
	f := newFixture(t, withTracking, arrayBytes)
	f.mapAnonymous(arenaStart, arrayBytes)
	_, _ = f.trySyscall(unix.SYS_MADVISE, arenaStart, arrayBytes, unix.MADV_HUGEPAGE)
	f.fill(arenaStart, arrayBytes, 1)
	countHugeBytes := func() (count uint64) {
		space, err := openAddressSpace(f.process.Pid, os.O_RDONLY)
		check(t, err)
		defer space.close()
		array := sparse.Extent{Offset: arenaStart, Length: arrayBytes}
		check(t, space.scan(array, scanQuery{required: pageIsHuge}, func(extent sparse.Extent, _ uint64) { count += extent.Length }))
		return count
	}
	if countHugeBytes() != arrayBytes {
		t.Skip("transparent huge pages are unavailable")
	}
	for round := range uint64(4) {
		f.checkpoint()
		f.fill(arenaStart, arrayBytes/2, round+2)
	}
	expectChangedBytes(t, f, arrayBytes/2)
	if actual := countHugeBytes(); actual != arrayBytes {
		t.Errorf("%d bytes are in huge pages, expected %d", actual, arrayBytes)
	}
}

func TestDiscardKeepsChanges(t *testing.T) {
	f := newArrayFixture(t, withTracking)
	f.startTracking()
	for index := range uint64(3) {
		f.fill(arenaStart+index*chunkSize, pageSize, 2)
		snapshot, _ := f.capture(Options{})
		snapshot.Discard()
	}
	expectChangedBytes(t, f, 3*pageSize)
	expectChangedBytes(t, f, 0)
}

func TestExhaustedPoolFailsWithoutLosingChangesOrBlocks(t *testing.T) {
	f := newArrayFixture(t, withTracking)
	f.startTracking()
	f.fill(arenaStart, pageSize, 2)
	f.fill(arenaStart+chunkSize, chunkSize, 2)
	pool, err := NewPool(blockSize)
	check(t, err)
	pool.Populate(t.Context(), blockSize)
	if _, err := f.tracker.Capture(t.Context(), f.listMappings(), Options{Pool: pool}); !errors.Is(err, ErrPoolExhausted) {
		t.Fatalf("Capture returned %v, expected %v", err, ErrPoolExhausted)
	}
	if len(pool.free) != 1 {
		t.Errorf("pool has %d free blocks, expected 1", len(pool.free))
	}
	expectChangedBytes(t, f, chunkSize+pageSize)
}

func TestChangesThatCauseNoWriteFault(t *testing.T) {
	const half = arrayBytes / 2
	for name, change := range map[string]func(f *fixture){
		"MADV_DONTNEED": func(f *fixture) { f.runSyscall(unix.SYS_MADVISE, arenaStart, half, unix.MADV_DONTNEED) },
		"munmap":        func(f *fixture) { f.runSyscall(unix.SYS_MUNMAP, arenaStart+half, half) },
		"MAP_FIXED":     func(f *fixture) { f.mapAnonymous(arenaStart, half); f.fill(arenaStart, pageSize, 3) },
		"file mapping":  func(f *fixture) { f.mapFile(arenaStart, fileSize); f.fill(arenaStart, pageSize, 0) },
		"mremap": func(f *fixture) {
			f.runSyscall(unix.SYS_MREMAP, arenaStart, half, half, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, arenaStart+half)
		},
		"PROT_NONE": func(f *fixture) {
			f.fill(arenaStart, pageSize, 3)
			f.runSyscall(unix.SYS_MPROTECT, arenaStart, half, unix.PROT_NONE)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newArrayFixture(t, withTracking)
			f.fill(arenaStart, half, 2)
			f.startTracking()
			change(f)
			f.checkpoint()
			f.checkpoint()
		})
	}
}

func TestSparseReservationCostsOnlyItsPopulatedPages(t *testing.T) {
	runInEachMode(t, func(t *testing.T, mode kernelMode) {
		f := newFixture(t, mode, blockSize)
		usedBytes := uint64(4 << 40)
		if mode == withPagemapOnly {
			usedBytes = minReservationBytes
		}
		f.mapAnonymous(arenaStart, 8<<40)
		_, _ = f.trySyscall(unix.SYS_MADVISE, arenaStart, usedBytes, unix.MADV_NOHUGEPAGE)
		f.runSyscall(unix.SYS_MPROTECT, arenaStart+usedBytes, 8<<40-usedBytes, unix.PROT_NONE)
		f.store(StoreRequest{Start: arenaStart, End: arenaStart + usedBytes, RunBytes: pageSize, StrideBytes: usedBytes / 4, Value: 1})
		snapshot, _ := f.capture(Options{Live: true, Freeze: f.visitMappings})
		if snapshot.GetChangedBytes() != 4*pageSize {
			t.Errorf("snapshot has %d changed bytes, expected 4 pages", snapshot.GetChangedBytes())
		}
		if size := readProcField(t, f.process.Pid, "status", "VmPTE"); size > 4096 {
			t.Errorf("child has %d KiB of page tables, expected at most 4096", size)
		}
	})
}

func TestFirstSnapshotReplacesOnlyItsRegion(t *testing.T) {
	f := newArrayFixture(t, withScanOnly)
	writer, page := sparsetest.NewWriter(nil), bytes.Repeat([]byte{1}, pageSize)
	region := sparse.GetRegion(testRegion)
	for _, offset := range []uint64{region.Offset - pageSize, region.Offset, region.End()} {
		check(t, writer.WriteAt(t.Context(), page, offset))
	}
	f.base = writer.Finish()
	f.checkpoint()
	extents, err := f.base.ListExtents(t.Context(), sparse.Everything)
	check(t, err)
	if size := pageSet(extents).countBytes(); size != arrayBytes+2*pageSize {
		t.Errorf("image holds %#x, expected the array and the two pages of other regions", extents)
	}
}

func TestCaptureRejectsMisuse(t *testing.T) {
	runInEachMode(t, func(t *testing.T, mode kernelMode) {
		f := newArrayFixture(t, mode)
		mappings := f.listMappings()
		expectFailure := func(mappings []Mapping, condition string) {
			if _, err := f.tracker.Capture(t.Context(), mappings, Options{Pool: f.pool}); err == nil {
				t.Errorf("Capture succeeded with %s", condition)
			}
		}
		expectFailure(append(mappings, mappings...), "overlapping mappings")
		snapshot, _ := f.capture(Options{})
		expectFailure(mappings, "an outstanding snapshot")
		snapshot.Discard()
		check(t, f.process.Kill())
		check(t, unix.Waitid(unix.P_PID, f.process.Pid, nil, unix.WEXITED|unix.WNOWAIT, nil))
		expectFailure(mappings, "a process that has exited")
	})
}

func TestLoadRestoresMappingsOfAnyProtection(t *testing.T) {
	source, destination := newArrayFixture(t, withScanOnly), startChild(t)
	source.runSyscall(unix.SYS_GETRANDOM, arenaStart, arrayBytes)
	source.fill(arenaStart+chunkSize, chunkSize, 0)
	source.runSyscall(unix.SYS_MADVISE, arenaStart+pageSize, pageSize, unix.MADV_DONTNEED) // A hole over file contents.
	source.checkpoint()
	destination.mapAnonymous(arenaStart, arrayBytes)
	destination.mapFile(arenaStart, fileSize)
	destination.runSyscall(unix.SYS_MPROTECT, arenaStart, 2*pageSize, unix.PROT_READ)
	destination.runSyscall(unix.SYS_MPROTECT, arenaStart+chunkSize+pageSize, chunkSize, unix.PROT_NONE)
	array := Mapping{Start: arenaStart, End: arenaStart + arrayBytes}
	check(t, Load(t.Context(), destination.process.Pid, testRegion, source.base, []sparse.Extent{array.getExtent()}))
	if !bytes.Equal(destination.readMemory(array), source.readMemory(array)) {
		t.Error("memory differs after Load")
	}
	unmapped := []sparse.Extent{{Offset: array.End, Length: pageSize}}
	if err := Load(t.Context(), destination.process.Pid, testRegion, source.base, unmapped); err == nil {
		t.Error("Load into an unmapped address succeeded")
	}
}

// blockingFile is a direct-I/O FUSE file whose read waits until release is closed.
type blockingFile struct {
	fs.Inode
	started, release chan struct{}
}

func (*blockingFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (b *blockingFile) Read(_ context.Context, _ fs.FileHandle, buffer []byte, _ int64) (fuse.ReadResult, syscall.Errno) {
	close(b.started)
	<-b.release
	return fuse.ReadResultData(bytes.Repeat([]byte{7}, len(buffer))), 0
}

func TestLiveCaptureDoesNotMissDirectReadInProgress(t *testing.T) {
	file, root, directory := &blockingFile{started: make(chan struct{}), release: make(chan struct{})}, &fs.Inode{}, t.TempDir()
	server, err := fs.Mount(directory, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true},
		OnAdd: func(ctx context.Context) {
			root.AddChild("input", root.NewPersistentInode(ctx, file, fs.StableAttr{}), false)
		},
	})
	if err != nil {
		t.Skipf("mount FUSE: %v", err)
	}
	t.Cleanup(func() {
		// MNT_FORCE ends the connection even if a mount namespace that was created meanwhile has a copy.
		check(t, unix.Unmount(directory, unix.MNT_FORCE|unix.MNT_DETACH))
		server.Wait()
	})
	f := newArrayFixture(t, withTracking)
	var descriptor int
	check(t, f.client.Call("ChildService.Open", directory+"/input", &descriptor))
	read := f.client.Go("ChildService.Syscall", [7]uintptr{unix.SYS_READ, uintptr(descriptor), arenaStart, pageSize}, new(uintptr), nil)
	<-file.started
	f.accept(f.capture(Options{Live: true, Freeze: func(ctx context.Context, visit func([]Mapping)) error {
		if visit != nil {
			return f.visitMappings(ctx, visit)
		}
		close(file.release)
		return (<-read.Done).Error
	}}))
	// The kernel reports no write to the page, so only the order of the live capture saves it.
	expectChangedBytes(t, f, 0)
}

func TestSetBaseMakesTheFirstCaptureIncremental(t *testing.T) {
	const length = 4 * chunkSize
	f := newFixture(t, withTracking, 2*length)
	f.mapAnonymous(arenaStart, length)
	f.fill(arenaStart, length, 1)
	f.checkpoint()
	snapshot, image := f.capture(Options{})
	f.accept(snapshot, image)

	f.tracker.Close()
	omitted := sparse.Extent{Offset: arenaStart + chunkSize, Length: pageSize}
	f.fill(omitted.Offset, omitted.Length, 2)
	var err error
	f.tracker, err = NewTracker(f.process.Pid, f.fetchUserfaultfd(), testRegion)
	check(t, err)
	defer f.tracker.Close()
	check(t, f.tracker.SetBase(f.listMappings(), snapshot.ListStablePages(), []sparse.Extent{omitted}))
	f.fill(arenaStart, pageSize, 3)
	if changedBytes := f.checkpoint(); changedBytes != 2*pageSize {
		t.Errorf("the capture copied %d bytes, expected %d", changedBytes, 2*pageSize)
	}
}
