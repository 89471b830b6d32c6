package vm

import (
	"slices"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// mremap fails across two mappings. The guest may have split one with mprotect or madvise, and the kernel
// merges the parts again only if they have one open file description and one anon_vma, which the
// first store to a mapping allocates. So a restore creates such parts by splitting too.

// maxReservedMappingSize is the size above which a mapping reserves no swap space. The kernel
// merges adjacent mappings, and may refuse the sum although it granted each part.
const maxReservedMappingSize = 4 << 30

// maxGuardBytes separates the guard pages inside an allocation from reservations of address space.
const maxGuardBytes = 1 << 20

// isContinuation reports whether previous and next may be adjacent parts of one mapping.
func isContinuation(previous, next *vmpb.Mapping) bool {
	return previous.End == next.Start && previous.IsShared == next.IsShared && previous.KernelName == "" && next.KernelName == "" &&
		proto.Equal(previous.File, next.File) && haveSameFilePosition(previous, next) && slices.Equal(listTemplateFlags(previous), listTemplateFlags(next))
}

// countLeadingParts returns how many of the first mappings continue each other and satisfy isPart.
func countLeadingParts(mappings []*vmpb.Mapping, isPart func(index int) bool) (count int) {
	for count < len(mappings) && isPart(count) && (count == 0 || isContinuation(mappings[count-1], mappings[count])) {
		count++
	}
	return count
}

// dropPartlyKeptFiles empties the elements of kept for each file mapping of which a part is missing,
// because that part would get another open file description.
func dropPartlyKeptFiles(mappings []*vmpb.Mapping, kept []sparse.Extent) {
	for len(mappings) > 0 {
		count := max(1, countLeadingParts(mappings, func(index int) bool { return hasFile(mappings[index]) }))
		if hasFile(mappings[0]) && countExtentBytes(kept[:count]) < mappings[count-1].End-mappings[0].Start {
			clear(kept[:count])
		}
		mappings, kept = mappings[count:], kept[count:]
	}
}

// mayHaveAnonymousPages takes the pages of private file mappings that differ from their files.
func mayHaveAnonymousPages(mapping *vmpb.Mapping, privatePages []sparse.Extent) bool {
	switch extent := getMappingExtent(mapping); {
	case !isPrivateMapping(mapping):
		return false
	case hasFile(mapping):
		return mapping.Protection&unix.PROT_WRITE != 0 || overlapsExtents(privatePages, extent)
	default:
		return mapping.Protection != unix.PROT_NONE || extent.Length <= maxGuardBytes
	}
}

// addSplitMapping maps parts, which are private and continue each other, with one anon_vma.
func addSplitMapping(j *injector, parts []*vmpb.Mapping) {
	first := parts[0]
	whole := newExtent(first.Start, parts[len(parts)-1].End)
	addMapping(j, newTemplate(first), whole)
	// It fails beyond the end of a file, where no later part can have a page either.
	j.Add("store to a mapping", unix.SYS_MADVISE, whole.Offset, sparse.PageSize, unix.MADV_POPULATE_WRITE).AllowFailure()
	addDiscards(j, []sparse.Extent{whole})
	for _, part := range parts {
		addProtection(j, part, getMappingExtent(part))
		addMappingAttributes(j, part, getMappingExtent(part))
	}
}

func addProtection(j *injector, mapping *vmpb.Mapping, extent sparse.Extent) {
	j.Add("protect memory", unix.SYS_MPROTECT, extent.Offset, extent.Length, uint64(mapping.Protection))
}

// addMappings creates what is not kept of each mapping.
func (r *Restoration) addMappings(j *injector, mappings []*vmpb.Mapping, kept, privatePages []sparse.Extent) error {
	var openFile *vmpb.File
	var openFlags uint32
	for index := 0; index < len(mappings); index++ {
		mapping := mappings[index]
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
		isNewPart := func(offset int) bool {
			return kept[index+offset].Length == 0 && mayHaveAnonymousPages(mappings[index+offset], privatePages)
		}
		if count := countLeadingParts(mappings[index:], isNewPart); count > 1 {
			addSplitMapping(j, mappings[index:index+count])
			index += count - 1
			continue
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
	addMappingAttributes(j, mapping, extent)
}

// addMappingAttributes sets the advice and the name of a part of mapping.
func addMappingAttributes(j *injector, mapping *vmpb.Mapping, extent sparse.Extent) {
	for _, flag := range mapping.Flags {
		if advice, found := adviceByFlag[flag]; found {
			call := j.Add("advise on memory", unix.SYS_MADVISE, extent.Offset, extent.Length, advice)
			if advice != unix.MADV_DONTFORK && advice != unix.MADV_WIPEONFORK {
				call.AllowFailure() // The others affect only speed, and this kernel may lack them.
			}
		}
	}
	if mapping.AnonymousName != "" {
		j.AllowSplit()
		// A kernel without CONFIG_ANON_VMA_NAME has no names.
		j.Add("name memory", unix.SYS_PRCTL, unix.PR_SET_VMA, unix.PR_SET_VMA_ANON_NAME, extent.Offset, extent.Length, j.PutBytes([]byte(mapping.AnonymousName))).AllowFailure()
	}
}
