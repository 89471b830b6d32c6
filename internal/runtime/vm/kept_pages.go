package vm

import (
	"context"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// KeepPages takes the memory that seems unchanged since image, one of the VM's own, out of the VM, which must
// never run again. It keeps only anonymous memory, because a read of a mapped file could block.
func (f *Frozen) KeepPages(ctx context.Context, image sparse.Reader, matches memory.PageMatcher) *memory.KeptPages {
	f.vm.captureMu.Lock()
	defer f.vm.captureMu.Unlock()
	kept, processes := memory.NewKeptPages(f.vm.config.Pool), f.listLiveProcesses()
	for _, p := range processes {
		tracked := f.vm.trackers[p.getGuestPID()]
		if tracked == nil {
			continue
		}
		mappings, mappingError := procfs.ReadMappings(p.pid)
		saved, imageError := image.ListExtents(ctx, sparse.GetRegion(int(tracked.region)))
		if mappingError != nil || imageError != nil {
			continue
		}
		addresses := intersectExtents(convertToAddresses(saved, tracked.region), uniteExtents(listAnonymousExtents(mappings)))
		discard := func(pages []sparse.Extent) error { return f.tracer.Do(func() error { return p.discardPages(pages) }) }
		kept.Add(ctx, memory.Predecessor{PID: p.pid, Region: int(tracked.region), Addresses: addresses, MayShare: len(processes) > 1, Discard: discard}, matches)
	}
	return kept
}

func (p *process) discardPages(pages []sparse.Extent) error {
	var batch ptrace.Batch
	for _, extent := range pages {
		batch.Add("discard kept pages", unix.SYS_MADVISE, extent.Offset, extent.Length, unix.MADV_DONTNEED_LOCKED)
	}
	return p.run(&batch)
}
