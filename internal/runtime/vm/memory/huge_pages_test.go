package memory

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/sparse"
)

func TestCollapseAddsNoMemoryAndLosesNoChange(t *testing.T) {
	if os.Geteuid() != 0 || !canUseHugePages() || !probeScanFeatures().hasScan {
		t.Skip("a collapse needs root, transparent huge pages and PAGEMAP_SCAN")
	}
	const protected, partial, full = arenaStart, arenaStart + chunkSize, arenaStart + 2*chunkSize
	f := newFixture(t, withTracking, 8*blockSize)
	f.mapAnonymous(protected, 3*chunkSize)
	f.fill(protected, chunkSize, 1)
	f.startTracking()
	f.fill(protected, pageSize, 2)
	f.fill(partial, chunkSize-pageSize, 3)
	f.fill(full, chunkSize, 4)
	before := scanChild(t, f)
	if err := f.tracker.CollapseHugePages(t.Context(), f.listMappings(), isNeverFreed, f.visitMappings); errors.Is(err, unix.ENOMEM) || errors.Is(err, unix.EPERM) {
		t.Skip(err)
	} else {
		check(t, err)
	}
	after := scanChild(t, f)
	if added := after.populated.subtract(before.populated); len(added) > 0 {
		t.Errorf("the collapse populated %#x", added)
	}
	if lost := before.protected.subtract(after.protected); len(lost) > 0 {
		t.Errorf("the collapse unprotected %#x", lost)
	}
	if !after.huge.overlaps(sparse.Extent{Offset: full, Length: chunkSize}) {
		t.Errorf("huge pages are %#x, expected address %#x", after.huge, full)
	}
	f.checkpoint()
}

func scanChild(t *testing.T, f *fixture) pageStates {
	space, err := openAddressSpace(f.process.Pid, os.O_RDONLY)
	check(t, err)
	defer space.close()
	pages, err := space.scanMappings(f.listMappings(), probeScanFeatures())
	check(t, err)
	return pages
}

func skipWithoutCollapse(t *testing.T, err error) {
	if os.Geteuid() != 0 || !canUseHugePages() || errors.Is(err, unix.ENOMEM) || errors.Is(err, unix.EPERM) {
		t.Skip("a collapse needs root and free transparent huge pages: ", err)
	}
	check(t, err)
}

func TestCollapseOfProtectedChunksKeepsOnlyUnchangedOnesClean(t *testing.T) {
	const unchanged, changed = arenaStart, arenaStart + chunkSize
	f := newFixture(t, withTracking, 0)
	f.mapAnonymous(arenaStart, 2*chunkSize)
	f.runSyscall(unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, 1)
	f.fill(arenaStart, 2*chunkSize, 1)
	f.runSyscall(unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, 0)
	f.startTracking()
	// A write that leaves no trace in the protection, like one between the collapse and the new protection.
	writeUnseen := func(context.Context, func([]Mapping)) error {
		f.fill(changed, pageSize, 2)
		space, err := openAddressSpace(f.process.Pid, os.O_RDONLY)
		check(t, err)
		defer space.close()
		_, err = space.protectWrittenPages(pageSet{{Offset: changed, Length: chunkSize}})
		return err
	}
	skipWithoutCollapse(t, f.tracker.CollapseStableChunks(t.Context(), isNeverFreed, writeUnseen))
	if huge := scanChild(t, f).huge; !huge.overlaps(sparse.Extent{Offset: unchanged, Length: chunkSize}) {
		t.Errorf("huge pages are %#x, expected address %#x", huge, unchanged)
	}
	expectChangedBytes(t, f, chunkSize)
}

func TestFewWrittenHugePagesAreCopiedWholeAndManyStayTracked(t *testing.T) {
	for writtenCount, expectedBytes := range map[uint64]uint64{1: chunkSize, 8: 8 * pageSize} {
		f := newFixture(t, withTracking, 0)
		f.mapAnonymous(arenaStart, 8*chunkSize)
		f.fill(arenaStart, 8*chunkSize, 1)
		skipWithoutCollapse(t, f.tracker.CollapseHugePages(t.Context(), f.listMappings(), isNeverFreed, f.visitMappings))
		f.startTracking()
		for value := range uint64(2) {
			f.store(StoreRequest{Start: arenaStart, End: arenaStart + writtenCount*chunkSize, RunBytes: pageSize, StrideBytes: chunkSize, Value: value + 2})
			if changedBytes := f.checkpoint(); value == 1 && changedBytes != expectedBytes {
				t.Errorf("with a write in %d of 8 huge pages, a checkpoint copied %d bytes, expected %d", writtenCount, changedBytes, expectedBytes)
			}
		}
	}
}

func TestRewrittenChunkIsCollapsedOnceForEachProtection(t *testing.T) {
	const rewritten, touched, unchanged, recent = arenaStart, arenaStart + chunkSize, arenaStart + 2*chunkSize, arenaStart + 3*chunkSize
	f := newFixture(t, withTracking, 0)
	f.mapAnonymous(arenaStart, 4*chunkSize)
	f.fill(arenaStart, 3*chunkSize, 1)
	skipWithoutCollapse(t, f.tracker.CollapseHugePages(t.Context(), f.listMappings(), isNeverFreed, f.visitMappings))
	f.startTracking()
	fillSmallPages := func(address uint64) {
		f.runSyscall(unix.SYS_MADVISE, address, chunkSize, unix.MADV_DONTNEED)
		f.runSyscall(unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, 1)
		f.fill(address, chunkSize, 3)
		f.runSyscall(unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, 0)
	}
	expectHugePages := func(expected ...uint64) {
		t.Helper()
		f.tracker.splitCandidates.searchTime = time.Time{}
		skipWithoutCollapse(t, f.tracker.CollapseRewrittenChunks(t.Context(), isNeverFreed))
		var actual []uint64
		for chunk := range scanChild(t, f).huge.split(chunkSize) {
			actual = append(actual, chunk.Offset)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("huge pages are at %#x, expected %#x", actual, expected)
		}
	}
	f.fill(rewritten, chunkSize, 2)
	f.fill(touched, pageSize, 2)
	fillSmallPages(recent)
	expectHugePages(rewritten, unchanged)
	fillSmallPages(rewritten)
	f.fill(touched, chunkSize, 2)
	expectHugePages(touched, unchanged)
	expectChangedBytes(t, f, 3*chunkSize)
}

func TestSearchesForRewrittenChunksBecomeRarer(t *testing.T) {
	var candidates splitCandidates
	var searchSeconds []int64
	for second := int64(0); second <= 80; second += 4 {
		if second == 0 || second == 72 {
			candidates.add(pageSet{{Offset: pageSize, Length: pageSize}, {Offset: 3 * pageSize, Length: chunkSize}}, time.Unix(second, 0))
		}
		if chunks := candidates.beginSearch(time.Unix(second, 0)); slices.Equal(chunks, pageSet{{Length: 2 * chunkSize}}) {
			searchSeconds = append(searchSeconds, second)
		}
	}
	if expected := []int64{0, 4, 8, 12, 16, 24, 32, 44, 60, 72, 76, 80}; !slices.Equal(searchSeconds, expected) {
		t.Errorf("both chunks are searched in the seconds %v, expected %v", searchSeconds, expected)
	}
}

func isNeverFreed(sparse.Extent) bool { return false }

func TestCollapseWaitsForTheEndOfALiveCopy(t *testing.T) {
	// Each begins a copy, and returns the function that ends it with the number of bytes that it had to copy again.
	for name, beginCopy := range map[string]func(f *fixture) (end func() uint64){
		"migration": func(f *fixture) func() uint64 {
			d := f.beginMigration()
			d.runRound(false, nil)
			return func() uint64 {
				defer f.tracker.EndMigration()
				return d.finish()
			}
		},
		"presave": func(f *fixture) func() uint64 {
			snapshot, image := f.capture(Options{Live: true, OmitsPages: true, IsPresave: true, Freeze: f.visitMappings})
			return func() uint64 {
				f.accept(snapshot, image)
				return f.checkpoint()
			}
		},
		"prestaging": func(f *fixture) func() uint64 {
			f.prestage()
			return func() uint64 {
				snapshot, image := f.capture(Options{})
				f.accept(snapshot, image)
				return snapshot.GetChangedBytes() - snapshot.GetPrestagedBytes()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			skipWithoutCollapse(t, nil)
			f := newFixture(t, withTracking, 2*blockSize)
			f.mapAnonymous(arenaStart, chunkSize)
			f.runSyscall(unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, 1)
			f.fill(arenaStart, chunkSize, 1)
			f.checkpoint()
			f.runSyscall(unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, 0)
			end := beginCopy(f)
			if err := f.tracker.CollapseStableChunks(t.Context(), isNeverFreed, f.visitMappings); !errors.Is(err, ErrCopyInProgress) {
				t.Errorf("the collapse returned %v, expected %v", err, ErrCopyInProgress)
			}
			if repeatedBytes := end(); repeatedBytes != 0 {
				t.Errorf("%d bytes were copied again, expected 0", repeatedBytes)
			}
			check(t, f.tracker.CollapseStableChunks(t.Context(), isNeverFreed, f.visitMappings))
		})
	}
}

func TestCollapseAllocatesNoPageThatIsFreedMeanwhile(t *testing.T) {
	skipWithoutCollapse(t, nil)
	for _, advice := range []uint64{unix.MADV_DONTNEED, unix.MADV_FREE} {
		const chunkCount = 3
		f := newFixture(t, withTracking, 0)
		f.mapAnonymous(arenaStart, chunkCount*chunkSize)
		f.runSyscall(unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, 1)
		f.fill(arenaStart, chunkCount*chunkSize, 1)
		f.runSyscall(unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, 0)
		var freed pageSet
		// It frees half of each chunk just after the last check before its collapse.
		freeAfterCheck := func(chunk sparse.Extent) bool {
			if freed.overlaps(chunk) {
				return advice == unix.MADV_FREE
			}
			freed.add(chunk)
			f.runSyscall(unix.SYS_MADVISE, chunk.Offset, chunkSize/2, advice)
			return false
		}
		skipWithoutCollapse(t, f.tracker.CollapseHugePages(t.Context(), f.listMappings(), freeAfterCheck, f.visitMappings))
		if expectedBytes := map[uint64]uint64{unix.MADV_DONTNEED: chunkCount * chunkSize, unix.MADV_FREE: chunkSize}[advice]; freed.countBytes() != expectedBytes {
			t.Errorf("with advice %d, the collapse visited %#x, expected %d bytes", advice, freed, expectedBytes)
		}
		if populatedBytes := scanChild(t, f).populated.countBytes(); advice == unix.MADV_DONTNEED && populatedBytes != chunkCount*chunkSize/2 {
			t.Errorf("%d bytes are populated, expected %d", populatedBytes, chunkCount*chunkSize/2)
		}
	}
}
