package vm

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/sparse"
	"github.com/gang-cluster/gang/internal/vm/procfs"
	"github.com/gang-cluster/gang/internal/vm/ptrace"
)

const (
	// discardBatchBytes are freed at once. A restore reuses them before a hypervisor can reclaim them.
	discardBatchBytes = 16 << 20
	// discardTimeout is how long a restore waits for a predecessor that gets no CPU.
	discardTimeout = 2 * time.Second
)

// Predecessor is a frozen VM that never runs again, and gives its memory to the VM that restores one of
// its earlier images. It does not know which pages have changed since, so the caller must verify each.
// It is safe for concurrent use, and ends with VM.Kill.
type Predecessor struct {
	frozen *Frozen
	// processes is keyed by the region that each has in the VM's images.
	processes map[int]*retiredProcess
}

type retiredProcess struct {
	*process
	// anonymous holds the addresses of private, anonymous memory. A read of a mapped file could block.
	anonymous []sparse.Extent

	mu sync.Mutex
	// taken holds the addresses that were read and are not freed yet.
	taken      []sparse.Extent
	takenBytes uint64
}

// Retire ends the use of f.
func (f *Frozen) Retire() *Predecessor {
	f.vm.captureMu.Lock()
	defer f.vm.captureMu.Unlock()
	retired := &Predecessor{frozen: f, processes: map[int]*retiredProcess{}}
	for _, p := range f.listLiveProcesses() {
		tracked := f.vm.trackers[p.getGuestPID()]
		mappings, err := procfs.ReadMappings(p.pid)
		if tracked == nil || err != nil {
			continue
		}
		var anonymous []sparse.Extent
		for _, mapping := range mappings {
			if isAnonymous(mapping) && !mapping.IsShared && !isKernelMapping(mapping) && mapping.Start >= reservedRangeEnd {
				anonymous = append(anonymous, newExtent(mapping.Start, mapping.End))
			}
		}
		retired.processes[int(tracked.region)] = &retiredProcess{process: p, anonymous: uniteExtents(anonymous)}
	}
	return retired
}

// CountCommonBytes returns how much of the data in image is at addresses that TakePages supplies.
func (p *Predecessor) CountCommonBytes(ctx context.Context, image sparse.Reader) (byteCount uint64, err error) {
	for region, process := range p.processes {
		extents, err := image.ListExtents(ctx, sparse.GetRegion(region))
		if err != nil {
			return 0, err
		}
		byteCount += countExtentBytes(intersectExtents(convertToAddresses(extents, int32(region)), process.anonymous))
	}
	return byteCount, nil
}

// TakePages copies into buffer what the VM now has at offset of its image, and frees that memory. It
// reports false if it copied nothing. Parts of buffer that it cannot supply keep their contents.
func (p *Predecessor) TakePages(buffer []byte, offset uint64) bool {
	process, address := p.processes[int(offset/sparse.RegionSize)], offset%sparse.RegionSize
	if process == nil || (address|uint64(len(buffer)))%sparse.PageSize != 0 {
		return false
	}
	extents := intersectExtents([]sparse.Extent{{Offset: address, Length: uint64(len(buffer))}}, process.anonymous)
	hasCopied := false
	for _, extent := range extents {
		local := []unix.Iovec{{Base: &buffer[extent.Offset-address], Len: extent.Length}}
		count, _ := unix.ProcessVMReadv(process.pid, local, []unix.RemoteIovec{{Base: uintptr(extent.Offset), Len: int(extent.Length)}}, 0)
		hasCopied = hasCopied || count > 0
	}
	if due := process.addTaken(extents); len(due) > 0 {
		p.discardPages(process.process, due)
	}
	return hasCopied
}

// addTaken returns the addresses that are due to be freed, if any.
func (p *retiredProcess) addTaken(extents []sparse.Extent) (due []sparse.Extent) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.taken = append(p.taken, extents...)
	if p.takenBytes += countExtentBytes(extents); p.takenBytes >= discardBatchBytes {
		due, p.taken, p.takenBytes = uniteExtents(p.taken), nil, 0
	}
	return due
}

// discardPages kills the VM if that is the only way to free its memory.
func (p *Predecessor) discardPages(process *process, extents []sparse.Extent) {
	var batch ptrace.Batch
	for _, extent := range extents {
		batch.Add("discard pages", unix.SYS_MADVISE, extent.Offset, extent.Length, unix.MADV_DONTNEED_LOCKED)
	}
	timeout := time.AfterFunc(discardTimeout, p.frozen.vm.Kill)
	defer timeout.Stop()
	if p.frozen.tracer.Do(func() error { return process.run(&batch) }) != nil {
		p.frozen.vm.Kill()
	}
}
