package memory

import (
	"errors"
	"os"
	"testing"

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
	if err := CollapseHugePages(t.Context(), f.process.Pid, func(sparse.Extent) bool { return false }); errors.Is(err, unix.ENOMEM) || errors.Is(err, unix.EPERM) {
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
