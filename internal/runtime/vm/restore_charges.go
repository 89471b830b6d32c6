package vm

import (
	"cmp"
	"context"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// minChargedFileBytes is the size from which saved files matter to the memory limit.
const minChargedFileBytes = 1 << 20

// discardFreedPages frees the anonymous memory of the previous load that image no longer has, so that it does not count
// against the memory limit while files or other processes grow. The load of a process discards its own pages in time.
func (r *Restoration) discardFreedPages(ctx context.Context, image sparse.Reader, changed []sparse.Extent) error {
	var fileBytes uint64
	for _, inode := range r.state.Inodes {
		fileBytes += inode.Size
	}
	chargesFiles := !r.state.IsPrecopy && r.vm.config.MemberCount <= 1 && fileBytes >= minChargedFileBytes
	if !chargesFiles && len(r.restorers) == 1 {
		return nil
	}
	for _, p := range r.listLiveRestorers() {
		if p.loaded == nil {
			continue
		}
		retained, err := r.listRetainedPages(ctx, p, image, changed)
		if err != nil {
			return err
		}
		freed := subtractExtents(listMappedExtents(p.loaded.Mappings, isAnonymousMapping), retained)
		p.held = p.held.removeAddresses(freed)
		calls := r.newInjector(p)
		calls.Add("unlock memory", unix.SYS_MUNLOCKALL)
		addDiscards(calls, freed)
		if err := calls.flush(); err != nil {
			return err
		}
	}
	return nil
}

// listRetainedPages returns the addresses of p.loaded at which the process still has pages in r.state.
func (r *Restoration) listRetainedPages(ctx context.Context, p *restorer, image sparse.Reader, changed []sparse.Extent) ([]sparse.Extent, error) {
	index := slices.IndexFunc(r.state.Processes, func(saved *vmpb.Process) bool { return saved.Pid == p.saved.Pid })
	if index < 0 {
		return nil, nil
	}
	next := restorer{saved: r.state.Processes[index], addressSpace: p.addressSpace}
	kept := uniteExtents(next.findKeptExtents())
	retained := uniteExtents(next.listValidPages(kept, changed), intersectExtents(decodeExtents(next.saved.OmittedPages), kept))
	pages, err := next.listPagesToLoad(ctx, image, subtractExtents(kept, retained))
	return uniteExtents(retained, pages.listAddresses()), err
}

// allocateFilePages has a restorer allocate the pages of the VM's empty files, before the agent fills them.
// A page counts against the memory limit of the process that allocates it.
func (r *Restoration) allocateFilePages(ctx context.Context, image sparse.Reader) (err error) {
	main, config := r.restorers[0], &r.vm.config
	if config.AttachToSharedMemory != nil {
		if err := config.AttachToSharedMemory(main.pid); err != nil {
			return err
		}
		defer func() { err = cmp.Or(err, config.MoveProcess(main.memberIndex, main.pid)) }()
	}
	calls := r.newInjector(main)
	for index, inode := range r.state.Inodes {
		if inode.Mode&unix.S_IFMT == unix.S_IFREG && inode.Size > 0 {
			if err := r.files.addAllocations(ctx, calls, image, uint32(index), inode); err != nil {
				return err
			}
		}
	}
	return calls.flush()
}

func (r *fileRestore) addAllocations(ctx context.Context, calls *injector, image sparse.Reader, index uint32, inode *vmpb.Inode) error {
	slot := getSlotExtent(inode.Slot)
	extents, err := listFileExtents(ctx, image, slot, inode.Size)
	if err != nil || len(extents) == 0 {
		return err
	}
	file, err := r.openInode(index, unix.O_RDWR)
	if err != nil {
		return err
	}
	defer file.close()
	// RLIMIT_FSIZE of the restorer applies only beyond the file's size.
	if err := unix.Ftruncate(int(file), int64(inode.Size)); err != nil {
		return os.NewSyscallError("ftruncate", err)
	}
	if err := calls.addFile(file, false); err != nil {
		return err
	}
	for _, extent := range extents {
		offset := extent.Offset - slot.Offset
		calls.AllowSplit()
		calls.Add("allocate a file's pages", unix.SYS_FALLOCATE, scratchDescriptor, unix.FALLOC_FL_KEEP_SIZE, offset, min(extent.Length, inode.Size-offset))
	}
	calls.addClose(scratchDescriptor)
	return nil
}
