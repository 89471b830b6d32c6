package vm

import (
	"context"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// A page that MADV_FREE has released stays mapped until the kernel needs it, and a restore would make it an
// ordinary page. Only the kernel knows whether it has been written since. So a snapshot first has the
// kernel reclaim such ranges, which frees exactly the unwritten pages. See journal/freed-pages.md.

// FreedRanges collects the addresses that any process of a VM passes to MADV_FREE. The zero value is
// empty. It is safe for concurrent use.
type FreedRanges struct {
	mu      sync.Mutex
	united  []sparse.Extent
	pending []sparse.Extent
}

// RecordAdvice takes the arguments of a madvise call, before it runs. It reports whether they are MADV_FREE.
func (f *FreedRanges) RecordAdvice(arguments [6]uint64) (isFree bool) {
	if isFree = int32(arguments[2]) == unix.MADV_FREE; isFree {
		f.addRange(arguments[0], arguments[1])
	}
	return isFree
}

func (f *FreedRanges) addRange(address, length uint64) {
	const minPendingCount = 1024
	if address >= addressSpaceEnd {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.pending = append(f.pending, sparse.Extent{Offset: address &^ (sparse.PageSize - 1), Length: roundUpToPages(min(length, addressSpaceEnd))})
	if len(f.pending) >= max(minPendingCount, len(f.united)) {
		f.united, f.pending = uniteExtents(f.united, f.pending), nil
	}
}

// Overlaps reports whether extent may hold freed pages. f may be nil.
func (f *FreedRanges) Overlaps(extent sparse.Extent) bool {
	return overlapsExtents(f.listRanges(), extent)
}

// listRanges returns the sorted ranges since the last takeRanges, which the caller must not change. f may be nil.
func (f *FreedRanges) listRanges() []sparse.Extent {
	if f == nil {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.pending) > 0 {
		f.united, f.pending = uniteExtents(f.united, f.pending), nil
	}
	return f.united
}

// takeRanges returns the sorted ranges since the previous call. f may be nil.
func (f *FreedRanges) takeRanges() []sparse.Extent {
	if f == nil {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	ranges := uniteExtents(f.united, f.pending)
	f.united, f.pending = nil, nil
	return ranges
}

// reclaimFreedPages precedes the capture of pages.
func (c *capture) reclaimFreedPages() error {
	ranges := c.vm.config.FreedRanges.takeRanges()
	if len(ranges) == 0 {
		return nil
	}
	for _, p := range c.processes {
		if err := p.reclaimRanges(p.mappings, ranges); err != nil {
			return err
		}
	}
	return nil
}

// reclaimBeforePrecopy stops a running VM for a moment if it has freed pages. A precopy leaves out their ranges, whose
// other pages would otherwise wait for the blackout. That is all that a failure costs.
func (vm *VM) reclaimBeforePrecopy(ctx context.Context) {
	if len(vm.config.FreedRanges.listRanges()) == 0 {
		return
	}
	var ranges []sparse.Extent
	takeRanges := sync.OnceFunc(func() { ranges = vm.config.FreedRanges.takeRanges() })
	err := vm.visitMemoryOwnersBriefly(ctx, func(p *process) error {
		takeRanges()
		mappings, err := procfs.ReadMappings(p.pid)
		if err != nil {
			return err
		}
		return p.reclaimRanges(mappings, ranges)
	})
	if err != nil {
		for _, extent := range ranges {
			vm.config.FreedRanges.addRange(extent.Offset, extent.Length)
		}
	}
}

func (p *process) reclaimRanges(mappings []procfs.Mapping, ranges []sparse.Extent) error {
	var batch ptrace.Batch
	for _, extent := range intersectExtents(listAnonymousExtents(mappings), ranges) {
		// It fails for a mapping that has been locked since.
		batch.Add("reclaim freed pages", unix.SYS_MADVISE, extent.Offset, extent.Length, unix.MADV_PAGEOUT).AllowFailure()
	}
	return p.run(&batch)
}
