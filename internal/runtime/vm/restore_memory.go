package vm

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// addressSpace describes what the memory of a restorer holds. The zero value means nothing of use.
type addressSpace struct {
	// At most one of loaded and templates is set.
	loaded    *vmpb.Process
	templates []*vmpb.Mapping // of a sharingPlan
	// held is where the pages come from, in the image from which they were loaded.
	held pageSources
	// delivered holds the omitted pages that it has from a feed, and that every later image has confirmed.
	delivered []sparse.Extent
}

func isPrivateMapping(mapping *vmpb.Mapping) bool {
	return !mapping.IsShared && mapping.KernelName == ""
}

func isAnonymousMapping(mapping *vmpb.Mapping) bool {
	return mapping.File == nil && mapping.KernelName == ""
}

func hasFile(mapping *vmpb.Mapping) bool { return mapping.File != nil }

// loadAddressSpace makes the mappings and pages of p those of p.saved.
func (r *Restoration) loadAddressSpace(ctx context.Context, p *restorer, image sparse.Reader, changed []sparse.Extent) error {
	kept := p.findKeptExtents()
	keptSet := uniteExtents(kept)
	j := r.newInjector(p)
	if err := r.addMappingChanges(j, p, kept); err != nil {
		return err
	}
	omitted := decodeExtents(p.saved.OmittedPages)
	stale := subtractExtents(listMappedExtents(p.saved.Mappings, isPrivateMapping), uniteExtents(p.listValidPages(keptSet, changed), omitted))
	pages, err := p.listPagesToLoad(ctx, image, stale)
	if err != nil {
		return err
	}
	addresses := pages.listAddresses()
	addDiscards(j, subtractExtents(intersectExtents(stale, keptSet), addresses))
	addJobFileReads(j, p.saved.Mappings, addresses)
	if err := j.flush(); err != nil {
		return err
	}
	allocated := intersectExtents(decodeExtents(p.loaded.GetOmittedPages()), keptSet)
	p.delivered = intersectExtents(intersectExtents(p.delivered, allocated), decodeExtents(p.saved.DeliveredPages))
	p.loaded, p.templates, p.held = p.saved, nil, listPageSources(p.saved).removeAddresses(omitted)
	if r.state.IsPrecopy {
		// Loading the omitted pages, holes too, allocates them before the blackout.
		pages = pages.unite(pageSources{p.saved.Region: subtractExtents(omitted, allocated)})
		return r.loadWithHugePages(p, pages.listAddresses(), func(area memory.HugePageArea, within []sparse.Extent) error {
			return p.loadPrecopiedPages(ctx, area, image, pages.keepAddresses(within))
		})
	}
	omitted = subtractExtents(omitted, p.delivered)
	err = r.loadWithHugePages(p, uniteExtents(addresses, omitted), func(area memory.HugePageArea, within []sparse.Extent) error {
		if err := p.loadPages(ctx, area, image, pages.keepAddresses(within)); err != nil {
			return err
		}
		return p.loadOmittedPages(ctx, area, image, intersectExtents(omitted, within))
	})
	if err != nil {
		return err
	}
	return r.restoreMappingState(p)
}

// addMappingChanges makes the mappings of p those of p.saved, and keeps the result of findKeptExtents.
func (r *Restoration) addMappingChanges(j *injector, p *restorer, kept []sparse.Extent) error {
	if p.loaded != nil {
		j.Add("unlock memory", unix.SYS_MUNLOCKALL)
	}
	if err := p.addUnmapping(j, uniteExtents(kept), p.saved.Mappings); err != nil {
		return err
	}
	if err := r.addMemoryLayout(j, p); err != nil {
		return err
	}
	for index, mapping := range p.saved.Mappings {
		switch extent := kept[index]; {
		case extent.Length == 0:
		case p.templates != nil:
			addProtection(j, mapping, extent)
			addMappingAttributes(j, mapping, extent)
		case seekMappings(p.loaded.Mappings, extent.Offset)[0].Protection != mapping.Protection:
			addProtection(j, mapping, extent)
		}
	}
	return r.addMappings(j, p.saved.Mappings, kept, decodeExtents(p.saved.PrivatePages))
}

// listValidPages returns the addresses in kept at which p already has the contents of p.saved.
func (p *restorer) listValidPages(kept, changed []sparse.Extent) []sparse.Extent {
	valid := listPageSources(p.saved).intersect(p.held).keepAddresses(kept)
	if p.templates != nil {
		// In a precopy, a process may have dropped a page of a file mapping after it was found to be shared.
		unmodified := subtractExtents(listMappedExtents(p.saved.Mappings, hasFile), decodeExtents(p.saved.PrivatePages))
		return valid.removeAddresses(unmodified).listAddresses()
	}
	return valid.transform(func(region int32, addresses []sparse.Extent) []sparse.Extent {
		return subtractExtents(addresses, convertToAddresses(changed, region))
	}).listAddresses()
}

// listPagesToLoad returns the stale pages that differ from a new mapping.
func (p *restorer) listPagesToLoad(ctx context.Context, image sparse.Reader, stale []sparse.Extent) (pageSources, error) {
	sources := listPageSources(p.saved).keepAddresses(stale)
	anonymous := intersectExtents(stale, listMappedExtents(p.saved.Mappings, isAnonymousMapping))
	private := intersectExtents(decodeExtents(p.saved.PrivatePages), listMappedExtents(p.saved.Mappings, hasFile))
	data, err := sources.keepAddresses(anonymous).removeHoles(ctx, image)
	return data.unite(sources.keepAddresses(private)), err
}

// addDiscards makes pages of private mappings read as zeros, or as their file.
func addDiscards(j *injector, pages []sparse.Extent) {
	for _, extent := range pages {
		j.Add("discard pages", unix.SYS_MADVISE, extent.Offset, extent.Length, unix.MADV_DONTNEED)
	}
}

func (p *restorer) loadPages(ctx context.Context, area memory.HugePageArea, image sparse.Reader, pages pageSources) error {
	for region, addresses := range pages {
		if err := area.Load(ctx, p.pid, int(region), image, addresses); err != nil {
			return err
		}
	}
	return nil
}

func (p *restorer) loadOmittedPages(ctx context.Context, area memory.HugePageArea, image sparse.Reader, omitted []sparse.Extent) error {
	if len(omitted) == 0 {
		return nil
	}
	overlay, hasOverlay := image.(sparse.Overlay)
	if !hasOverlay {
		return fmt.Errorf("the image omits %d extents and has no overlay: %w", len(omitted), sparse.ErrInvalidMessage)
	}
	return area.LoadOverlay(ctx, p.pid, int(p.saved.Region), overlay, omitted)
}

// addJobFileReads makes the guest fault in the pages of job files that the load will overwrite. The
// calling process would otherwise wait for its own FUSE server, and could not exit if it were killed.
func addJobFileReads(j *injector, mappings []*vmpb.Mapping, pages []sparse.Extent) {
	for _, mapping := range mappings {
		if mapping.File.GetKind() != vmpb.File_KIND_JOB {
			continue
		}
		for _, extent := range intersectExtents(pages, []sparse.Extent{getMappingExtent(mapping)}) {
			j.Add("read a mapped file", unix.SYS_MADVISE, extent.Offset, extent.Length, unix.MADV_POPULATE_READ).AllowFailure()
		}
	}
}

// loadPrecopiedPages tolerates pages that do not fit their file mapping. A precopy reads the layout
// before the pages, so a page may be from anonymous memory that has replaced the part beyond a file's end.
func (p *restorer) loadPrecopiedPages(ctx context.Context, area memory.HugePageArea, image sparse.Reader, pages pageSources) error {
	private := decodeExtents(p.saved.PrivatePages)
	if err := p.loadPages(ctx, area, image, pages.removeAddresses(private)); err != nil {
		return err
	}
	if p.loadPages(ctx, area, image, pages.keepAddresses(private)) != nil {
		// The next load then keeps no file mapping, and reports any other cause.
		p.loaded.Executable = nil
	}
	return nil
}

// isFileReusable reports whether two loads refer to the same file. Each load creates the saved files anew.
func isFileReusable(previous, next *vmpb.File) bool {
	return proto.Equal(previous, next) && next.GetKind() != vmpb.File_KIND_SAVED
}

// findKeptExtents returns, for each mapping of p.saved, the part that p has already mapped.
func (p *restorer) findKeptExtents() []sparse.Extent {
	if p.templates == nil {
		return findLoadedExtents(p.loaded, p.saved)
	}
	kept, inherited := make([]sparse.Extent, len(p.saved.Mappings)), listPageSources(p.saved).intersect(p.held).listAddresses()
	for index, mapping := range p.saved.Mappings {
		if extent := getMappingExtent(mapping); overlapsExtents(inherited, extent) && hasTemplate(p.templates, mapping) {
			kept[index] = extent
		}
	}
	return kept
}

// findLoadedExtents returns, for each mapping of next, the part that previous has already mapped.
// It keeps at most one part, since parts with separate histories would not merge into one mapping.
func findLoadedExtents(previous, next *vmpb.Process) []sparse.Extent {
	kept := make([]sparse.Extent, len(next.Mappings))
	if previous == nil || previous.Region != next.Region {
		return kept
	}
	// The kernel replaces the executable only while the old one is unmapped.
	canKeepFiles := isFileReusable(previous.Executable, next.Executable)
	previousPrivate, nextPrivate := decodeExtents(previous.PrivatePages), decodeExtents(next.PrivatePages)
	// The image does not show whether a page of zeros differs from its file, so such a change maps the file again.
	unstable := uniteExtents(subtractExtents(previousPrivate, nextPrivate), subtractExtents(nextPrivate, previousPrivate))
	guards := decodeExtents(previous.GuardRegions)
	for index, mapping := range next.Mappings {
		extent := getMappingExtent(mapping)
		if mapping.KernelName != "" || mapping.File != nil && (!canKeepFiles || overlapsExtents(unstable, extent)) || overlapsExtents(guards, extent) {
			continue
		}
		for _, candidate := range seekMappings(previous.Mappings, mapping.Start) {
			overlap := computeOverlap(extent, getMappingExtent(candidate))
			if overlap.Length == 0 {
				break
			}
			if overlap.Length > kept[index].Length && haveSameAttributes(candidate, mapping) {
				kept[index] = overlap
			}
		}
	}
	dropPartlyKeptFiles(next.Mappings, kept)
	return kept
}

// haveSameAttributes ignores the protection, which a load can change.
func haveSameAttributes(a, b *vmpb.Mapping) bool {
	return a.IsShared == b.IsShared && a.KernelName == b.KernelName && slices.Equal(a.Flags, b.Flags) &&
		a.AnonymousName == b.AnonymousName && isFileReusable(a.File, b.File) && haveSameFilePosition(a, b)
}

// haveSameFilePosition reports whether two mappings of one file have each offset at the same address.
func haveSameFilePosition(a, b *vmpb.Mapping) bool {
	return a.File == nil || a.Start-a.FileOffset == b.Start-b.FileOffset
}

// addUnmapping removes all mappings but kept, and moves the kernel's mappings to their addresses in mappings.
func (p *restorer) addUnmapping(j *injector, kept []sparse.Extent, mappings []*vmpb.Mapping) error {
	move := func(name string, address uint64) {
		extent := p.kernelMappings[name]
		j.Add("move "+name, unix.SYS_MREMAP, extent.Offset, extent.Length, extent.Length, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, address)
		p.kernelMappings[name] = sparse.Extent{Offset: address, Length: extent.Length}
	}
	targets := map[string]sparse.Extent{}
	for _, mapping := range mappings {
		if name := mapping.KernelName; name != "" {
			if targets[name] = getMappingExtent(mapping); targets[name].Length != p.kernelMappings[name].Length {
				return fmt.Errorf("%s has %d bytes, expected %d: %w", name, p.kernelMappings[name].Length, targets[name].Length, ErrIncompatibleHost)
			}
		}
	}
	protected := []sparse.Extent{newExtent(ptrace.WorkAreaStart, reservedRangeEnd)}
	temporaryAddress := uint64(temporaryKernelAddress)
	for _, name := range slices.Sorted(maps.Keys(p.kernelMappings)) {
		extent := p.kernelMappings[name]
		if targets[name] == extent {
			protected = append(protected, extent)
		} else if extent.Offset >= reservedRangeEnd {
			// Each load uses the same order, so a mapping that a precopy left here is never overwritten.
			move(name, temporaryAddress)
		}
		temporaryAddress += extent.Length
	}
	for _, extent := range subtractExtents([]sparse.Extent{newExtent(0, addressSpaceEnd)}, uniteExtents(kept, protected)) {
		j.Add("unmap memory", unix.SYS_MUNMAP, extent.Offset, extent.Length)
	}
	for name, target := range targets {
		if target != p.kernelMappings[name] {
			move(name, target.Offset)
		}
	}
	p.vdso = ptrace.VDSO{Start: p.kernelMappings[vdsoName].Offset, End: p.kernelMappings[vdsoName].End()}
	return nil
}

// addMemoryLayout sets the executable, the bounds of the heap and the other fields of /proc/PID/stat.
func (r *Restoration) addMemoryLayout(j *injector, p *restorer) error {
	saved := p.saved
	if len(saved.MemoryLayout) == 0 {
		saved.Executable = nil // A precopy caught the process in execve.
		return nil
	}
	executable := int32(-1)
	if saved.Executable != nil && (p.loaded.GetRegion() != saved.Region || !isFileReusable(p.loaded.Executable, saved.Executable)) {
		if err := r.addOpen(j, saved.Executable, unix.O_RDONLY); err != nil {
			return err
		}
		executable = scratchDescriptor
		defer j.addClose(scratchDescriptor)
	}
	addLayout(j, saved, executable)
	return nil
}

// addLayout takes the descriptor of the new executable, or -1.
func addLayout(j *injector, saved *vmpb.Process, executable int32) {
	layout := append(slices.Clone(saved.MemoryLayout), j.PutBytes(saved.AuxiliaryVector), packWord(int32(len(saved.AuxiliaryVector)), executable))
	j.Add("set the memory layout", unix.SYS_PRCTL, unix.PR_SET_MM, unix.PR_SET_MM_MAP, j.PutWords(layout...), uint64(8*len(layout)))
}
