package vm

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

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

// pageLoader writes the pages of a load that lie in the sorted extents within.
type pageLoader func(area memory.HugePageArea, within []sparse.Extent) error

// loadWithHugePages calls load for all addresses, and again for those whose huge pages it could not move. load writes pages.
func (r *Restoration) loadWithHugePages(p *restorer, pages []sparse.Extent, load pageLoader) error {
	everything := []sparse.Extent{newExtent(0, addressSpaceEnd)}
	var candidates []sparse.Extent
	for _, mapping := range p.saved.Mappings {
		if p.saved.HugePageMode == 0 && mapping.End-mapping.Start >= memory.HugePageSize && acceptsHugePages(mapping) {
			candidates = append(candidates, intersectExtents(pages, []sparse.Extent{getMappingExtent(mapping)})...)
		}
	}
	area, err := memory.PlanHugePageArea(p.pid, candidates)
	if err != nil {
		return err
	}
	if area.GetSize() == 0 {
		return load(area, everything)
	}
	j := r.newInjector(p)
	size := area.GetSize() + memory.HugePageSize
	mapping := j.Add("map the area for huge pages", unix.SYS_MMAP, 0, size, unix.PROT_READ|unix.PROT_WRITE,
		unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE, ^uint64(0), 0).AllowFailure()
	creation := j.Add("create a userfaultfd", unix.SYS_USERFAULTFD, memory.UserfaultfdFlags).AllowFailure()
	if err := j.flush(); err != nil {
		return err
	}
	handshake := j.Add("enable moves", unix.SYS_IOCTL, creation.Result, userfaultfdAPIRequest, j.PutWords(userfaultfdAPIVersion, userfaultfdFeatureMove, 0)).AllowFailure()
	advice := j.Add("advise huge pages", unix.SYS_MADVISE, mapping.Result, size, unix.MADV_HUGEPAGE).AllowFailure()
	if err := j.flush(); err != nil {
		return err
	}
	missing := everything
	if handshake.GetError() == nil && advice.GetError() == nil {
		area.Address = (mapping.Result + memory.HugePageSize - 1) &^ (memory.HugePageSize - 1)
		if err := load(area, everything); err != nil {
			return err
		}
		if missing, err = moveHugePages(j, p.saved.Mappings, area, creation.Result); err != nil {
			return err
		}
	}
	if creation.GetError() == nil {
		j.addClose(int(creation.Result)) // This ends the registrations.
	}
	if mapping.GetError() == nil {
		j.Add("unmap the area for huge pages", unix.SYS_MUNMAP, mapping.Result, size)
	}
	if err := j.flush(); err != nil || len(missing) == 0 {
		return err
	}
	return load(memory.HugePageArea{}, missing)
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
