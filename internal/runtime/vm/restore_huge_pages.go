package vm

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// The first store to a chunk allocates 2 MiB if its mapping or the host asks for huge pages, however little the image has there.
// So huge pages are disabled in a restorer, except while it receives full chunks.
//
// A huge page costs a fifth of the faults of its small pages, and a running guest would have to be stopped for a
// collapse. MADV_HUGEPAGE cannot be undone, and would inflate sparse memory later. So a load fills a temporary
// mapping that has the advice, and moves its pages with UFFDIO_MOVE of Linux 6.8. See journal/fast-loads.md.

// Constants from linux/userfaultfd.h.
const (
	userfaultfdAPIVersion  = 0xaa
	userfaultfdFeatureMove = 1 << 16
	userfaultfdModeMissing = 1

	userfaultfdAPIRequest      = 0xc018aa3f
	userfaultfdRegisterRequest = 0xc020aa00
	userfaultfdMoveRequest     = 0xc028aa05
)

// acceptsHugePages selects the mappings to which pages can be moved, and whose own faults would allocate small ones.
func acceptsHugePages(mapping *vmpb.Mapping) bool {
	return isAnonymousMapping(mapping) && !mapping.IsShared && mapping.Protection == unix.PROT_READ|unix.PROT_WRITE &&
		!slices.ContainsFunc(mapping.Flags, func(flag string) bool {
			return flag == flagGrowsDown || adviceByFlag[flag] == unix.MADV_HUGEPAGE || adviceByFlag[flag] == unix.MADV_NOHUGEPAGE
		})
}

// hugePagesDisabled is a value of Process.huge_page_mode.
const hugePagesDisabled = 1

// addHugePageMode takes a result of PR_GET_THP_DISABLE. A forked process inherits the mode.
func addHugePageMode(batch *ptrace.Batch, mode uint64) {
	batch.Add("set the huge page mode", unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, mode&hugePagesDisabled, mode&^hugePagesDisabled)
}

// pageLoader writes the pages of a load that lie in the sorted extents within.
type pageLoader func(area memory.HugePageArea, within []sparse.Extent) error

// loadWithHugePages calls load, which writes pages, for their full chunks and then for all other addresses.
func (r *Restoration) loadWithHugePages(p *restorer, pages []sparse.Extent, load pageLoader) error {
	var full, movable []sparse.Extent
	for _, mapping := range p.saved.Mappings {
		if isAnonymousMapping(mapping) && mapping.End-mapping.Start >= memory.HugePageSize {
			chunks := memory.ListFullChunks(intersectExtents(pages, []sparse.Extent{getMappingExtent(mapping)}))
			if full = append(full, chunks...); p.saved.HugePageMode == 0 && acceptsHugePages(mapping) {
				movable = append(movable, chunks...)
			}
		}
	}
	rest := []sparse.Extent{newExtent(0, addressSpaceEnd)}
	if full = uniteExtents(full); len(full) > 0 {
		j := r.newInjector(p)
		addHugePageMode(j.Batch, p.saved.HugePageMode)
		missing, err := p.loadFullChunks(j, full, movable, load)
		if err != nil {
			return err
		}
		addHugePageMode(j.Batch, hugePagesDisabled)
		if err := j.flush(); err != nil {
			return err
		}
		rest = subtractExtents(rest, subtractExtents(full, missing))
	}
	return load(memory.HugePageArea{}, rest)
}

// loadFullChunks passes the movable ones of chunks through a HugePageArea, and returns those whose move has failed.
// It flushes j before it calls load, and leaves calls in it.
func (p *restorer) loadFullChunks(j *injector, chunks, movable []sparse.Extent, load pageLoader) (missing []sparse.Extent, err error) {
	area, err := memory.PlanHugePageArea(p.pid, movable)
	if err != nil {
		return nil, err
	}
	if area.GetSize() == 0 {
		if err := j.flush(); err != nil {
			return nil, err
		}
		return nil, load(area, chunks)
	}
	size := area.GetSize() + memory.HugePageSize
	mapping := j.Add("map the area for huge pages", unix.SYS_MMAP, 0, size, unix.PROT_READ|unix.PROT_WRITE,
		unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE, ^uint64(0), 0).AllowFailure()
	creation := j.Add("create a userfaultfd", unix.SYS_USERFAULTFD, memory.UserfaultfdFlags).AllowFailure()
	if err := j.flush(); err != nil {
		return nil, err
	}
	handshake := j.Add("enable moves", unix.SYS_IOCTL, creation.Result, userfaultfdAPIRequest, j.PutWords(userfaultfdAPIVersion, userfaultfdFeatureMove, 0)).AllowFailure()
	advice := j.Add("advise huge pages", unix.SYS_MADVISE, mapping.Result, size, unix.MADV_HUGEPAGE).AllowFailure()
	if err := j.flush(); err != nil {
		return nil, err
	}
	area.Address = (mapping.Result + memory.HugePageSize - 1) &^ (memory.HugePageSize - 1)
	if handshake.GetError() != nil || advice.GetError() != nil {
		area = memory.HugePageArea{}
	}
	if err := load(area, chunks); err != nil {
		return nil, err
	}
	missing, err = moveHugePages(j, p.saved.Mappings, area, creation.Result)
	if creation.GetError() == nil {
		j.addClose(int(creation.Result)) // This ends the registrations.
	}
	if mapping.GetError() == nil {
		j.Add("unmap the area for huge pages", unix.SYS_MUNMAP, mapping.Result, size)
	}
	return missing, err
}

// moveHugePages returns the addresses of the moves that have failed, as one does if the kernel is migrating a page.
func moveHugePages(j *injector, mappings []*vmpb.Mapping, area memory.HugePageArea, userfaultfd uint64) (missing []sparse.Extent, err error) {
	// A failure costs a second load of its range.
	const maxMoveBytes = 16 * memory.HugePageSize
	var moves []*ptrace.Call
	var targets []sparse.Extent
	for _, mapping := range mappings {
		extent := getMappingExtent(mapping)
		if !overlapsExtents(area.ListChunks(), extent) {
			continue
		}
		// The registration of a part would split the mapping.
		j.Add("register a mapping", unix.SYS_IOCTL, userfaultfd, userfaultfdRegisterRequest, j.PutWords(extent.Offset, extent.Length, userfaultfdModeMissing, 0)).AllowFailure()
		for target, source := range area.ListMoves(extent) {
			for offset := uint64(0); offset < target.Length; offset += maxMoveBytes {
				part := sparse.Extent{Offset: target.Offset + offset, Length: min(maxMoveBytes, target.Length-offset)}
				j.AllowSplit()
				move := j.Add("move huge pages", unix.SYS_IOCTL, userfaultfd, userfaultfdMoveRequest, j.PutWords(part.Offset, source+offset, part.Length, 0, 0))
				moves, targets = append(moves, move.AllowFailure()), append(targets, part)
			}
		}
	}
	err = j.flush()
	for index, move := range moves {
		if move.GetError() != nil {
			missing = append(missing, targets[index])
		}
	}
	return uniteExtents(missing), err
}
