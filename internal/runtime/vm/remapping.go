package vm

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/fileview"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/ptrace"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// mremap fails across two of the kernel's mappings. Linux merges adjacent anonymous ones, but not if one of them is
// registered for dirty tracking. Such a call is repeated part by part. See journal/mergeable-mappings.md.

// remapRequest holds the arguments of mremap, with sizes in whole pages.
type remapRequest struct {
	start, oldSize, newSize, flags, target uint64
}

func roundUpToPages(size uint64) uint64 { return (size + sparse.PageSize - 1) &^ (sparse.PageSize - 1) }

// serveRemap answers an mremap that bypasses the guest library, or that the library has passed on.
func (vm *VM) serveRemap(call fileview.Call) {
	threadID, _, arguments := call.GetRequest()
	request := remapRequest{arguments[0], roundUpToPages(arguments[1]), roundUpToPages(arguments[2]), arguments[3], arguments[4]}
	kept := sparse.Extent{Offset: request.start, Length: min(request.oldSize, request.newSize)}
	mappings, _ := procfs.ReadMappings(threadID) // A thread that was killed has none.
	parts, hasFreedPages := listMergeableParts(mappings, kept), vm.config.FreedRanges.Overlaps(kept)
	if len(parts) < 2 && !hasFreedPages {
		call.RunNatively()
		return
	}
	vm.runAndCorrect(call, func(thread *ptrace.Thread) {
		if thread.GetResult() == -int64(unix.EFAULT) && len(parts) > 1 {
			address, err := partRemapper{thread}.remapParts(request, parts)
			thread.SetResult(int64(address))
			if errno, isErrno := errors.AsType[unix.Errno](err); isErrno { // Otherwise the thread was killed.
				thread.SetResult(-int64(errno))
			}
		}
		if address := thread.GetResult(); address >= 0 && hasFreedPages {
			vm.config.FreedRanges.addRange(uint64(address), kept.Length)
		}
	})
}

// listMergeableParts returns the part of extent in each mapping, or nil unless Linux could have merged them into one that covers it.
func listMergeableParts(mappings []procfs.Mapping, extent sparse.Extent) (parts []sparse.Extent) {
	first := slices.IndexFunc(mappings, func(mapping procfs.Mapping) bool { return mapping.End > extent.Offset })
	for index, next := first, extent.Offset; next < extent.End(); index++ {
		if index < 0 || index == len(mappings) {
			return nil
		}
		mapping := mappings[index]
		if mapping.Start > next || mapping.Inode != 0 || mapping.IsShared || isKernelMapping(mapping) || mapping.Protection != mappings[first].Protection {
			return nil
		}
		parts, next = append(parts, newExtent(next, min(mapping.End, extent.End()))), mapping.End
	}
	return parts
}

// partRemapper runs the calls of one mremap in a thread that Intercept has stopped.
type partRemapper struct{ thread *ptrace.Thread }

func (r partRemapper) remap(part sparse.Extent, newSize, flags, target uint64) error {
	return r.thread.RunAtInterception("remap a part", unix.SYS_MREMAP, part.Offset, part.Length, newSize, flags, target, sandbox.TranslatedCallMark)
}

func (r partRemapper) unmap(address, size uint64) {
	_ = r.thread.RunAtInterception("unmap a range", unix.SYS_MUNMAP, address, size) // It fails only if the thread was killed.
}

// remapParts grows the last part in place, or moves each. It copies no page.
func (r partRemapper) remapParts(request remapRequest, parts []sparse.Extent) (target uint64, err error) {
	last, isFixed := parts[len(parts)-1], request.flags&unix.MREMAP_FIXED != 0
	if target = request.target; !isFixed {
		if request.flags&unix.MREMAP_DONTUNMAP == 0 {
			err = r.remap(last, request.start+request.newSize-last.Offset, 0, 0)
			if err == nil || request.flags&unix.MREMAP_MAYMOVE == 0 {
				return request.start, err
			}
		}
		const flags, noDescriptor = unix.MAP_PRIVATE | unix.MAP_ANONYMOUS | unix.MAP_NORESERVE, ^uint64(0)
		if target, err = r.thread.CallAtInterception("reserve a range", unix.SYS_MMAP, 0, request.newSize, unix.PROT_NONE, flags, noDescriptor, 0); err != nil {
			return 0, err
		}
	}
	if err = r.moveParts(request, parts, target); err != nil && !isFixed {
		r.unmap(target, request.newSize)
	} else if err == nil && request.oldSize > request.newSize {
		r.unmap(last.End(), request.oldSize-request.newSize)
	}
	return target, err
}

// moveParts begins with the part that grows, because only that can exceed a limit. After a failure, those that have moved return.
func (r partRemapper) moveParts(request remapRequest, parts []sparse.Extent, target uint64) error {
	end := request.start + request.newSize
	for index, part := range slices.Backward(parts) {
		if err := r.remap(part, end-part.Offset, request.flags|unix.MREMAP_FIXED, target+part.Offset-request.start); err != nil {
			for _, moved := range parts[index+1:] {
				source := sparse.Extent{Offset: target + moved.Offset - request.start, Length: moved.Length}
				_ = r.remap(source, moved.Length, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, moved.Offset) // Nothing else can undo the move.
			}
			return err
		}
		end = part.Offset
	}
	return nil
}
