package vm

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/sparse"
	"github.com/gang-cluster/gang/internal/vm/memory"
	"github.com/gang-cluster/gang/internal/vm/ptrace"
	"github.com/gang-cluster/gang/internal/vm/vmpb"
)

// maxReservedMappingSize is the size above which a mapping reserves no swap space. The kernel
// merges adjacent mappings, and may refuse the sum although it granted each part.
const maxReservedMappingSize = 4 << 30

// loadAddressSpace makes the mappings and pages of p those of p.saved.
func (r *Restoration) loadAddressSpace(ctx context.Context, p *restorer, image sparse.Reader, changed []sparse.Extent) error {
	kept := findKeptExtents(p.loaded, p.saved)
	keptSet := uniteExtents(kept)
	j := r.newInjector(p)
	if err := p.addUnmapping(j, keptSet); err != nil {
		return err
	}
	if err := r.addMemoryLayout(j, p); err != nil {
		return err
	}
	if err := r.addMappings(j, p.saved.Mappings, kept); err != nil {
		return err
	}
	extents, err := listPagesToLoad(ctx, p.saved, image, keptSet, convertToAddresses(changed, p.saved.Region))
	if err != nil {
		return err
	}
	region, omitted := int(p.saved.Region), decodeExtents(p.saved.OmittedPages)
	p.addHugePageAdvice(j, keptSet, uniteExtents(extents, omitted))
	addJobFileReads(j, p.saved.Mappings, extents)
	if err := j.flush(); err != nil {
		return err
	}
	previouslyOmitted := decodeExtents(p.loaded.GetOmittedPages())
	p.loaded = p.saved
	if r.state.IsPrecopy {
		// Loading the omitted pages, holes too, allocates them before the blackout.
		return p.loadPrecopiedPages(ctx, image, uniteExtents(extents, subtractExtents(omitted, previouslyOmitted)))
	}
	if err := memory.Load(ctx, p.pid, region, image, subtractExtents(extents, omitted)); err != nil || len(omitted) == 0 {
		return err
	}
	overlay, hasOverlay := image.(sparse.Overlay)
	if !hasOverlay {
		return fmt.Errorf("the image omits %d extents and has no overlay: %w", len(omitted), sparse.ErrInvalidMessage)
	}
	return memory.LoadOverlay(ctx, p.pid, region, overlay, omitted)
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
func (p *restorer) loadPrecopiedPages(ctx context.Context, image sparse.Reader, pages []sparse.Extent) error {
	region, private := int(p.saved.Region), decodeExtents(p.saved.PrivatePages)
	if err := memory.Load(ctx, p.pid, region, image, subtractExtents(pages, private)); err != nil {
		return err
	}
	if memory.Load(ctx, p.pid, region, image, intersectExtents(pages, private)) != nil {
		// The next load then keeps no file mapping, and reports any other cause.
		p.loaded.Executable = nil
	}
	return nil
}

// isFileReusable reports whether two loads refer to the same file. Each load creates the saved files anew.
func isFileReusable(previous, next *vmpb.File) bool {
	return proto.Equal(previous, next) && next.GetKind() != vmpb.File_KIND_SAVED
}

// findKeptExtents returns, for each mapping of next, the part that previous has already mapped.
// It keeps at most one part, since parts with separate histories would not merge into one mapping.
func findKeptExtents(previous, next *vmpb.Process) []sparse.Extent {
	kept := make([]sparse.Extent, len(next.Mappings))
	if previous.GetRegion() != next.Region {
		return kept
	}
	// The kernel replaces the executable only while the old one is unmapped.
	canKeepFiles := isFileReusable(previous.Executable, next.Executable)
	previousPrivate, nextPrivate := decodeExtents(previous.PrivatePages), decodeExtents(next.PrivatePages)
	// The image does not show whether a page of zeros differs from its file, so such a change maps the file again.
	unstable := uniteExtents(subtractExtents(previousPrivate, nextPrivate), subtractExtents(nextPrivate, previousPrivate))
	for index, mapping := range next.Mappings {
		extent := getMappingExtent(mapping)
		if mapping.KernelName != "" || mapping.File != nil && (!canKeepFiles || len(intersectExtents(unstable, []sparse.Extent{extent})) > 0) {
			continue
		}
		first, _ := slices.BinarySearchFunc(previous.Mappings, mapping.Start, func(candidate *vmpb.Mapping, start uint64) int {
			return cmp.Compare(candidate.End-1, start)
		})
		for _, candidate := range previous.Mappings[first:] {
			overlap := computeOverlap(extent, getMappingExtent(candidate))
			if overlap.Length == 0 {
				break
			}
			if overlap.Length > kept[index].Length && haveSameAttributes(candidate, mapping) {
				kept[index] = overlap
			}
		}
	}
	return kept
}

func haveSameAttributes(a, b *vmpb.Mapping) bool {
	return a.Protection == b.Protection && a.IsShared == b.IsShared && a.KernelName == b.KernelName && slices.Equal(a.Flags, b.Flags) &&
		isFileReusable(a.File, b.File) && (a.File == nil || a.Start-a.FileOffset == b.Start-b.FileOffset)
}

// addUnmapping removes all mappings but kept, and moves the kernel's mappings to their saved addresses.
func (p *restorer) addUnmapping(j *injector, kept []sparse.Extent) error {
	move := func(name string, address uint64) {
		extent := p.kernelMappings[name]
		j.Add("move "+name, unix.SYS_MREMAP, extent.Offset, extent.Length, extent.Length, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, address)
		p.kernelMappings[name] = sparse.Extent{Offset: address, Length: extent.Length}
	}
	targets := map[string]sparse.Extent{}
	for _, mapping := range p.saved.Mappings {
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
	j.Add("set the huge page mode", unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, saved.HugePageMode&1, saved.HugePageMode&^1)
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
	layout := append(slices.Clone(saved.MemoryLayout), j.PutBytes(saved.AuxiliaryVector), packWord(int32(len(saved.AuxiliaryVector)), executable))
	j.Add("set the memory layout", unix.SYS_PRCTL, unix.PR_SET_MM, unix.PR_SET_MM_MAP, j.PutWords(layout...), uint64(8*len(layout)))
	return nil
}

// addMappings creates what is not kept of each mapping.
func (r *Restoration) addMappings(j *injector, mappings []*vmpb.Mapping, kept []sparse.Extent) error {
	var openFile *vmpb.File
	var openFlags uint32
	for index, mapping := range mappings {
		missing := subtractExtents([]sparse.Extent{getMappingExtent(mapping)}, uniteExtents(kept[index:index+1]))
		if mapping.KernelName != "" || len(missing) == 0 {
			continue
		}
		if flags := getMappingOpenFlags(mapping); mapping.File != nil && (flags != openFlags || !proto.Equal(mapping.File, openFile)) {
			if openFile != nil {
				j.addClose(scratchDescriptor)
			}
			if err := r.addOpen(j, mapping.File, flags); err != nil {
				return err
			}
			openFile, openFlags = mapping.File, flags
		}
		for _, extent := range missing {
			addMapping(j, mapping, extent)
		}
	}
	if openFile != nil {
		j.addClose(scratchDescriptor)
	}
	return nil
}

func getMappingOpenFlags(mapping *vmpb.Mapping) uint32 {
	if slices.Contains(mapping.Flags, flagMayWrite) {
		return unix.O_RDWR
	}
	return unix.O_RDONLY
}

// addMapping maps a part of mapping, whose file is open as scratchDescriptor.
func addMapping(j *injector, mapping *vmpb.Mapping, extent sparse.Extent) {
	flags, descriptor, offset := uint64(unix.MAP_FIXED|unix.MAP_PRIVATE), ^uint64(0), uint64(0)
	if mapping.IsShared {
		flags = unix.MAP_FIXED | unix.MAP_SHARED
	}
	if mapping.File == nil {
		flags |= unix.MAP_ANONYMOUS
	} else {
		descriptor, offset = scratchDescriptor, mapping.FileOffset+extent.Offset-mapping.Start
	}
	if slices.Contains(mapping.Flags, flagGrowsDown) {
		flags |= unix.MAP_GROWSDOWN
	}
	if slices.Contains(mapping.Flags, flagNoReserve) || extent.Length > maxReservedMappingSize {
		flags |= unix.MAP_NORESERVE
	}
	j.Add("map memory", unix.SYS_MMAP, extent.Offset, extent.Length, uint64(mapping.Protection), flags, descriptor, offset)
	for _, flag := range mapping.Flags {
		if advice, found := adviceByFlag[flag]; found {
			call := j.Add("advise on memory", unix.SYS_MADVISE, extent.Offset, extent.Length, advice)
			if advice != unix.MADV_DONTFORK && advice != unix.MADV_WIPEONFORK {
				call.AllowFailure() // The others affect only speed, and this kernel may lack them.
			}
		} else if flag == flagLocked {
			j.Add("lock memory", unix.SYS_MLOCK, extent.Offset, extent.Length).AllowFailure()
		}
	}
}

// listPagesToLoad returns the saved pages of new mappings, and the changed pages of kept ones.
func listPagesToLoad(ctx context.Context, saved *vmpb.Process, image sparse.Reader, kept, changed []sparse.Extent) ([]sparse.Extent, error) {
	var anonymous, fileBacked []sparse.Extent
	for _, mapping := range saved.Mappings {
		if mapping.File != nil {
			fileBacked = append(fileBacked, getMappingExtent(mapping))
		} else if mapping.KernelName == "" {
			anonymous = append(anonymous, getMappingExtent(mapping))
		}
	}
	private := intersectExtents(decodeExtents(saved.PrivatePages), fileBacked)
	pages := slices.Concat(subtractExtents(private, kept), intersectExtents(intersectExtents(changed, kept), uniteExtents(anonymous, private)))
	for _, extent := range subtractExtents(uniteExtents(anonymous), kept) {
		extent.Offset += sparse.GetRegion(int(saved.Region)).Offset
		data, err := image.ListExtents(ctx, extent)
		if err != nil {
			return nil, err
		}
		pages = append(pages, convertToAddresses(data, saved.Region)...)
	}
	return uniteExtents(pages), nil
}
