package vm

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/fileview"
	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// fileRestore creates the files that exist only inside the VM, for one Load.
type fileRestore struct {
	state                *vmpb.State
	root                 handle
	temporaryDirectories []string

	paths        map[uint32]string // one name of each inode that has any
	unnamed      map[uint32]handle // the other inodes
	pipes        []handle          // hold the contents of pipes until the guest does
	descriptions map[uint32]handle // the sockets and some readers of named pipes, by description index
	timers       map[uint32]handle // the timerfds, which Finish arms, by description index
	slots        map[inodeKey]uint32

	stagingDirectories map[string]string     // by temporary directory
	socketFiles        map[uint32]socketFile // by description index
	stagedPaths        map[uint32]string     // of the socket files that have names, by inode index

	// identities holds the native identity of each inode, once its attributes are applied.
	identities []fileview.Identity
	hostKeys   map[*vmpb.HostFile]fileview.Key // of the files or their substitutes
	// jobPaths holds the guest path by which each file of the job directory is opened.
	jobPaths map[jobFileKey]string
	jobSizes map[uint64]uint64 // by inode
}

func newFileRestore(state *vmpb.State, root handle, temporaryDirectories []string) *fileRestore {
	return &fileRestore{
		state: state, root: root, paths: map[uint32]string{}, unnamed: map[uint32]handle{}, descriptions: map[uint32]handle{},
		timers: map[uint32]handle{}, slots: map[inodeKey]uint32{}, jobPaths: map[jobFileKey]string{},
		hostKeys: map[*vmpb.HostFile]fileview.Key{}, temporaryDirectories: temporaryDirectories, jobSizes: map[uint64]uint64{},
		stagingDirectories: map[string]string{}, socketFiles: map[uint32]socketFile{}, stagedPaths: map[uint32]string{},
	}
}

// closeHandles closes everything but the timers. A handle that stayed open would hide an end of file from the guest.
func (r *fileRestore) closeHandles() {
	for _, file := range slices.AppendSeq(slices.AppendSeq(r.pipes, maps.Values(r.unnamed)), maps.Values(r.descriptions)) {
		file.close()
	}
}

func (r *fileRestore) closeTimers() {
	for _, timer := range r.timers {
		timer.close()
	}
	clear(r.timers)
}

// create creates the files, calls allocatePages, and fills them. pid is a process of the sandbox.
func (r *fileRestore) create(ctx context.Context, image sparse.Reader, pid int, allocatePages func(context.Context, sparse.Reader) error) error {
	if r.state.IsPrecopy {
		return nil
	}
	if err := runAsGuest(pid, r.root, r.createEmptyFiles); err != nil {
		return err
	}
	if err := allocatePages(ctx, image); err != nil {
		return fmt.Errorf("allocate temporary files and shared memory within the memory limit: %w", err)
	}
	for index, inode := range r.state.Inodes {
		if err := r.fillInode(ctx, image, uint32(index), inode); err != nil {
			return fmt.Errorf("restore the contents of %s: %w", cmp.Or(r.paths[uint32(index)], "a file without a name"), err)
		}
	}
	return nil
}

// runAsGuest calls function on a thread with the root directory, the network namespace and the file
// system identity of process pid.
func runAsGuest(pid int, root handle, function func() error) error {
	var owner unix.Stat_t
	if err := unix.Stat(procfs.FormatPath(pid, ""), &owner); err != nil {
		return fmt.Errorf("get the owner of process %d: %w", pid, err)
	}
	return runOnDisposableThread(func() error {
		for _, step := range []func() error{
			func() error { return enterNetworkNamespace(pid) },
			func() error { return unix.Unshare(unix.CLONE_FS) },
			func() error { return unix.Fchdir(int(root)) },
			func() error { return unix.Chroot(".") },
			func() error { return errors.Join(unix.Setfsgid(int(owner.Gid)), unix.Setfsuid(int(owner.Uid))) },
		} {
			if err := step(); err != nil {
				return fmt.Errorf("enter the sandbox of process %d: %w", pid, err)
			}
		}
		return function()
	})
}

func (r *fileRestore) createEmptyFiles() error {
	links, err := orderLinks(r.state.Links, r.temporaryDirectories)
	if err != nil {
		return fmt.Errorf("find the order of directory entries: %w", err)
	}
	if err := errors.Join(r.removeHostEntries(), r.createUnixSockets()); err != nil {
		return err
	}
	for _, link := range links {
		if err := r.createLink(string(link.Path), link.Inode); err != nil {
			return fmt.Errorf("create %s: %w", link.Path, err)
		}
	}
	if err := r.createRemovedDirectories(); err != nil {
		return fmt.Errorf("create a removed directory: %w", err)
	}
	for index, inode := range r.state.Inodes {
		if _, isNamed := r.paths[uint32(index)]; !isNamed && inode.Mode&unix.S_IFMT != unix.S_IFDIR {
			file, err := createUnnamedInode(inode)
			if err != nil {
				return fmt.Errorf("create a file without a name, of mode %#o: %w", inode.Mode, err)
			}
			r.unnamed[uint32(index)] = file
		}
	}
	return errors.Join(r.removeStagingDirectories(), r.createNetlinkSockets())
}

// createRemovedDirectories creates each below its former parent, to which ".." still leads.
func (r *fileRestore) createRemovedDirectories() (err error) {
	paths := map[uint32]string{}
	for index, inode := range r.state.Inodes {
		if _, isNamed := r.paths[uint32(index)]; isNamed || inode.Mode&unix.S_IFMT != unix.S_IFDIR {
			continue
		}
		parent := string(inode.Directory)
		if inode.Parent != nil {
			parent = cmp.Or(r.paths[*inode.Parent], paths[*inode.Parent], parent)
		}
		path := fmt.Sprintf("%s/.deleted-%.8s", parent, rand.Text())
		if err := createInode(path, inode); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, unix.Rmdir(path)) }()
		directory, err := openHandle(path, unix.O_PATH)
		if err != nil {
			return err
		}
		paths[uint32(index)], r.unnamed[uint32(index)] = path, directory
	}
	return nil
}

func (r *fileRestore) createLink(path string, index uint32) error {
	if err := removeReplacedEntry(path, r.state.Inodes[index]); err != nil {
		return err
	}
	if first, found := r.paths[index]; found {
		return unix.Link(first, path)
	}
	r.paths[index] = path
	if staged, found := r.stagedPaths[index]; found {
		return unix.Link(staged, path)
	}
	// The sandbox has created the mount points and their parents.
	if err := createInode(path, r.state.Inodes[index]); !errors.Is(err, unix.EEXIST) {
		return err
	}
	return nil
}

// createInode gives the owner all permissions. applyAttributes sets the saved ones.
func createInode(path string, inode *vmpb.Inode) error {
	switch kind := inode.Mode & unix.S_IFMT; kind {
	case unix.S_IFDIR:
		return unix.Mkdir(path, 0o700)
	case unix.S_IFLNK:
		return unix.Symlink(string(inode.LinkTarget), path)
	default:
		return unix.Mknod(path, kind|0o700, 0)
	}
}

func createUnnamedInode(inode *vmpb.Inode) (handle, error) {
	switch kind := inode.Mode & unix.S_IFMT; {
	case len(inode.Directory) > 0 && kind == unix.S_IFREG:
		file, err := unix.Open(string(inode.Directory), unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, 0o700)
		if !errors.Is(err, unix.EOPNOTSUPP) { // An overlay before Linux 6.10.
			return handle(file), err
		}
		fallthrough
	case len(inode.Directory) > 0:
		path := fmt.Sprintf("%s/.deleted-%s", inode.Directory, rand.Text())
		if err := createInode(path, inode); err != nil {
			return -1, err
		}
		file, err := openHandle(path, unix.O_PATH|unix.O_NOFOLLOW)
		return file, errors.Join(err, os.Remove(path))
	case kind == unix.S_IFIFO:
		var ends [2]int
		if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
			return -1, err
		}
		handle(ends[1]).close()
		return handle(ends[0]), nil
	default:
		file, err := unix.MemfdCreate(cmp.Or(string(inode.MemfdName), "shared"), unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
		return handle(file), err
	}
}

// openInode returns a new description of an inode. It never blocks on a pipe.
func (r *fileRestore) openInode(index uint32, flags int) (handle, error) {
	if file, isUnnamed := r.unnamed[index]; isUnnamed {
		return file.reopen(flags&^unix.O_NOFOLLOW | unix.O_NONBLOCK)
	}
	if flags&unix.O_PATH != 0 {
		return r.root.openBelow(r.paths[index], flags&(unix.O_PATH|unix.O_DIRECTORY), 0)
	}
	return r.root.openBelow(r.paths[index], flags|unix.O_NONBLOCK, 0)
}

func (r *fileRestore) fillInode(ctx context.Context, image sparse.Reader, index uint32, inode *vmpb.Inode) error {
	if inode.PipeCapacity != 0 {
		file := &vmpb.File{Kind: vmpb.File_KIND_SAVED, Inode: uint64(index)}
		// A child that the agent forks meanwhile would keep the writer open until its execve, and then hang up the readers.
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
		return r.loadPipe(file, inode, func(flags int) (handle, error) { return r.openInode(index, flags) })
	}
	if inode.Mode&unix.S_IFMT != unix.S_IFREG {
		return nil
	}
	if _, isUnnamed := r.unnamed[index]; inode.Mode&0o111 != 0 && (!isUnnamed || len(inode.Directory) > 0) {
		defer r.waitForWriters(ctx, index)
	}
	file, err := r.openInode(index, unix.O_RDWR)
	if err != nil {
		return err
	}
	defer file.close()
	stat, err := file.stat()
	if err != nil {
		return err
	}
	r.slots[inodeKey{stat.Dev, stat.Ino}] = inode.Slot
	if writable, isUnnamed := r.unnamed[index]; isUnnamed && len(inode.Directory) > 0 {
		// A file that is open for writing cannot become the executable of a process.
		defer writable.close()
		if r.unnamed[index], err = file.reopen(unix.O_PATH); err != nil {
			return err
		}
	}
	return fillRegularFile(ctx, image, file, getSlotExtent(inode.Slot), inode.Size)
}

// listFileExtents returns the extents of image that have the data of a file with that slot and size.
func listFileExtents(ctx context.Context, image sparse.Reader, slot sparse.Extent, size uint64) ([]sparse.Extent, error) {
	extents, err := image.ListExtents(ctx, slot)
	return intersectExtents(extents, []sparse.Extent{{Offset: slot.Offset, Length: size}}), err
}

func fillRegularFile(ctx context.Context, image sparse.Reader, file handle, slot sparse.Extent, size uint64) error {
	extents, err := listFileExtents(ctx, image, slot, size)
	if err != nil {
		return err
	}
	if err := memory.LoadFile(ctx, int(file), image, extents, slot.Offset); err != nil {
		return err
	}
	return os.NewSyscallError("ftruncate", unix.Ftruncate(int(file), int64(size)))
}

// applyAttributes sets the modes, times and seals, which could have obstructed the earlier steps.
func (r *fileRestore) applyAttributes() error {
	for index, inode := range r.state.Inodes {
		if err := r.applyInodeAttributes(uint32(index), inode); err != nil {
			return fmt.Errorf("restore the attributes of %s: %w", cmp.Or(r.paths[uint32(index)], "a file without a name"), err)
		}
	}
	return nil
}

func (r *fileRestore) applyInodeAttributes(index uint32, inode *vmpb.Inode) error {
	file, err := r.openInode(index, unix.O_PATH)
	if err != nil {
		return err
	}
	defer file.close()
	if err = writeExtendedAttributes(file, inode.ExtendedAttributes); err == nil && inode.Mode&unix.S_IFMT != unix.S_IFLNK {
		err = unix.Chmod(file.getProcPath(), inode.Mode&^unix.S_IFMT)
	}
	if inode.Seals != 0 && err == nil {
		_, err = unix.FcntlInt(uintptr(r.unnamed[index]), unix.F_ADD_SEALS, int(inode.Seals))
	}
	times := []unix.Timespec{unix.NsecToTimespec(inode.AccessTimeNanoseconds), unix.NsecToTimespec(inode.ModificationTimeNanoseconds)}
	if err := errors.Join(err, unix.UtimesNano(file.getProcPath(), times)); err != nil {
		return err
	}
	native, err := fileview.ReadIdentity(int(file), "")
	r.identities = append(r.identities, native)
	return err
}

// removeLinks removes the names that create made, except those that lead to mount points.
func (r *fileRestore) removeLinks() error {
	for _, link := range slices.Backward(r.state.Links) {
		directory, name := path.Split(string(link.Path))
		if slices.Contains(r.temporaryDirectories, string(link.Path)) {
			continue
		}
		parent, err := r.root.openBelow(path.Clean(directory), unix.O_PATH, 0)
		if err != nil {
			return err
		}
		flags := 0
		if r.state.Inodes[link.Inode].Mode&unix.S_IFMT == unix.S_IFDIR {
			flags = unix.AT_REMOVEDIR
		}
		err = unix.Unlinkat(int(parent), name, flags)
		parent.close()
		if err != nil && !errors.Is(err, unix.ENOTEMPTY) {
			return fmt.Errorf("remove %s: %w", link.Path, err)
		}
	}
	return nil
}
