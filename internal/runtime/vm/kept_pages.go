package vm

import (
	"context"

	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// KeepPages copies the memory that seems unchanged since image, one of the VM's own, into staging memory,
// where it outlives the VM. It keeps only anonymous memory, because a read of a mapped file could block.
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
		kept.Add(ctx, p.pid, int(tracked.region), addresses, len(processes) > 1, matches)
	}
	return kept
}
