package vm

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/fileview"
	"github.com/gang-cluster/gang/internal/runtime/vm/memory"
	"github.com/gang-cluster/gang/internal/runtime/vm/procfs"
	"github.com/gang-cluster/gang/internal/runtime/vm/vmpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

const (
	// maxSmallFileBytes bounds the contents of small files that a snapshot keeps on the heap. The rest
	// takes whole blocks of staging memory.
	maxSmallFileBytes = 8 << 20
	fileChunkSize     = 1 << 20

	memfdPrefix       = "/memfd:"
	memoryDeviceMajor = 1 // /dev/null, /dev/zero, /dev/urandom and the like
)

// fileChunk is file contents on their way into the image.
type fileChunk struct {
	offset uint64
	data   []byte
}

// fileCapture decides how each file is found again, and saves those that exist only in the VM.
type fileCapture struct {
	vm       *VM
	snapshot *Snapshot
	root     handle
	writer   sparse.Writer

	inodes         map[inodeKey]uint32 // indexes into State.inodes
	jobPipes       map[inodeKey]*jobPipe
	slots          map[inodeKey]uint32
	isSlotUsed     map[uint32]bool
	nextSlot       uint32
	smallFileBytes uint64
}

func newFileCapture(vm *VM, snapshot *Snapshot, root handle, writer sparse.Writer) *fileCapture {
	c := &fileCapture{
		vm: vm, snapshot: snapshot, root: root, writer: writer,
		inodes: map[inodeKey]uint32{}, slots: map[inodeKey]uint32{}, isSlotUsed: map[uint32]bool{}, jobPipes: map[inodeKey]*jobPipe{},
	}
	for _, slot := range vm.slots {
		c.isSlotUsed[slot] = true
	}
	return c
}

// describeLink describes the file behind /proc/<pid>/<name>.
func (c *fileCapture) describeLink(ctx context.Context, pid int, name string) (*vmpb.File, error) {
	reference, err := resolveLink(pid, name)
	if err != nil {
		return nil, err
	}
	return c.describeFile(ctx, reference)
}

// describeFile returns nil for a file that a precopy omits.
func (c *fileCapture) describeFile(ctx context.Context, reference fileReference) (*vmpb.File, error) {
	reference = c.vm.locateJobFile(reference)
	if index, found := c.inodes[reference.key]; found {
		return &vmpb.File{Kind: vmpb.File_KIND_SAVED, Inode: uint64(index)}, nil
	}
	if file, err := c.findHostFile(ctx, reference); err != nil {
		return nil, err
	} else if file.File != nil {
		return &vmpb.File{Kind: vmpb.File_KIND_HOST, Path: []byte(file.path), Inode: file.ID}, nil
	}
	path, isDeleted := strings.CutSuffix(reference.path, deletedSuffix)
	class, mountPoint := c.classifyFile(reference)
	isPipe := reference.mode&unix.S_IFMT == unix.S_IFIFO
	switch {
	case isPipe && class == classJob:
		return c.describeJobPipe(reference), nil
	case isPipe && strings.HasPrefix(path, "/"):
		if class != classTemporary {
			return nil, newUnsupportedError("the named pipe %s, which is outside the job directory and the temporary directories", path)
		}
	case class == classTemporary && !isDeleted && reference.mode&unix.S_IFMT == unix.S_IFDIR:
		// addTemporaryDirectories has skipped it, so it is on a read-only mount that leads to another mount.
		return &vmpb.File{Kind: vmpb.File_KIND_HOST, Path: []byte(path)}, c.checkHostFile(path, reference)
	case isPipe || class == classTemporary:
	case !strings.HasPrefix(path, "/"):
		return nil, newTransientError("a file of type %s", path)
	case class == classJob:
		return describeJobFile(reference, path, mountPoint)
	case class == classProc:
		return c.describeProcFile(reference, path), nil
	case class == classVolatile || !isDeleted:
		return &vmpb.File{Kind: vmpb.File_KIND_HOST, Path: []byte(path)}, c.checkHostFile(path, reference)
	}
	if c.snapshot.state.IsPrecopy {
		return nil, nil
	}
	// What remains has no name: unlinked files, pipes, memfds and shared anonymous memory.
	file, err := openHandle(reference.procPath, unix.O_PATH)
	if errors.Is(err, unix.EPERM) {
		return nil, newUnsupportedError("a mapping of %s without CAP_CHECKPOINT_RESTORE on the host", reference.path)
	} else if err != nil {
		return nil, err
	}
	defer file.close()
	var parent *vmpb.File
	if class == classTemporary && reference.mode&unix.S_IFMT == unix.S_IFDIR {
		if parent, err = c.describeParent(ctx, file); err != nil {
			return nil, err
		}
	}
	index, err := c.addInode(ctx, file)
	if err != nil {
		return nil, fmt.Errorf("save %s: %w", reference.path, err)
	}
	c.inodes[reference.key] = index
	inode := c.snapshot.state.Inodes[index]
	if name, isMemfd := strings.CutPrefix(path, memfdPrefix); isMemfd {
		inode.MemfdName = []byte(name)
		inode.Seals, err = readSeals(file)
	} else if class == classTemporary {
		if inode.Directory = []byte(mountPoint); parent.GetKind() == vmpb.File_KIND_SAVED {
			inode.Parent = new(uint32(parent.Inode))
		}
	} else if inode.Mode&unix.S_IFMT == unix.S_IFDIR {
		err = newUnsupportedError("the deleted directory %s", path)
	}
	return &vmpb.File{Kind: vmpb.File_KIND_SAVED, Inode: uint64(index)}, err
}

// describeParent describes ".." of a removed directory.
func (c *fileCapture) describeParent(ctx context.Context, directory handle) (*vmpb.File, error) {
	parent, err := openHandle(directory.getProcPath()+"/..", unix.O_PATH)
	if err != nil {
		return nil, err
	}
	defer parent.close()
	return c.describeLink(ctx, os.Getpid(), fmt.Sprintf("fd/%d", parent))
}

// checkHostFile verifies that path leads to a file that is open.
func (c *fileCapture) checkHostFile(path string, reference fileReference) error {
	if reference.mode == 0 {
		return nil // A mapped file is volatile here.
	}
	file, err := c.root.openBelow(path, unix.O_PATH, 0)
	if err != nil {
		return newUnsupportedError("the file %s, which the guest cannot open by that path", path)
	}
	defer file.close()
	stat, err := file.stat()
	if kind := stat.Mode & unix.S_IFMT; kind == unix.S_IFBLK || kind == unix.S_IFCHR && unix.Major(stat.Rdev) != memoryDeviceMajor {
		return newUnsupportedError("the device %s", path)
	}
	return err
}

func (c *fileCapture) describeMappedFile(ctx context.Context, pid int, mapping procfs.Mapping) (*vmpb.File, error) {
	if strings.HasPrefix(mapping.Path, "/SYSV") && !c.snapshot.state.IsPrecopy {
		return nil, newTransientError("System V shared memory")
	}
	key := inodeKey{mapping.Device, mapping.Inode}
	procPath := procfs.FormatPath(pid, fmt.Sprintf("map_files/%x-%x", mapping.Start, mapping.End))
	path := mapping.Path
	if strings.HasPrefix(path, "[anon_shmem:") {
		path = "/dev/zero" + deletedSuffix
	}
	return c.describeFile(ctx, c.correctHomeKey(fileReference{path: path, key: key, procPath: procPath}))
}

// addTemporaryDirectories saves the temporary directories, without what is mounted below them.
func (c *fileCapture) addTemporaryDirectories(ctx context.Context) error {
	for _, path := range c.vm.config.Sandbox.ListTemporaryDirectories() {
		if class, _ := c.vm.paths.classify(path); class != classTemporary {
			continue
		}
		directory, err := c.root.openBelow(path, unix.O_PATH, 0)
		if err != nil {
			return err
		}
		if err := c.addTree(ctx, directory, path); err != nil {
			return err
		}
	}
	return nil
}

// addTree saves file and everything below it, and closes it.
func (c *fileCapture) addTree(ctx context.Context, file handle, path string) error {
	defer file.close()
	if len(path) >= unix.PathMax {
		return newUnsupportedError("a path of %d bytes below %.40s", len(path), path)
	}
	index, err := c.addInode(ctx, file)
	if err != nil {
		return fmt.Errorf("save %s: %w", path, err)
	}
	state := c.snapshot.state
	state.Links = append(state.Links, &vmpb.Link{Path: []byte(path), Inode: index})
	if state.Inodes[index].Mode&unix.S_IFMT != unix.S_IFDIR {
		return nil
	}
	names, err := c.listOwnNames(file, path)
	if err != nil {
		return err
	}
	for _, name := range names {
		child, err := file.openBelow(name, unix.O_PATH, unix.RESOLVE_NO_XDEV)
		if err == nil {
			err = c.addTree(ctx, child, path+"/"+name)
		}
		if err != nil && !errors.Is(err, unix.EXDEV) {
			return err
		}
	}
	return nil
}

// addInode saves the inode of an O_PATH handle, once, and returns its index.
func (c *fileCapture) addInode(ctx context.Context, file handle) (uint32, error) {
	stat, err := file.stat()
	key := inodeKey{stat.Dev, stat.Ino}
	if index, found := c.inodes[key]; found || err != nil {
		return index, err
	}
	inode := &vmpb.Inode{Mode: stat.Mode, AccessTimeNanoseconds: stat.Atim.Nano(), ModificationTimeNanoseconds: stat.Mtim.Nano()}
	native, err := fileview.ReadIdentity(int(file), "")
	if err != nil {
		return 0, err
	}
	inode.Identity = c.vm.view.GetTable().Translate(native).Encode()
	if inode.ExtendedAttributes, err = readExtendedAttributes(file); err != nil {
		return 0, err
	}
	switch stat.Mode & unix.S_IFMT {
	case unix.S_IFREG:
		inode.Size, inode.Slot = uint64(stat.Size), c.assignSlot(key)
		err = c.addContents(ctx, file, inode)
	case unix.S_IFLNK:
		inode.LinkTarget = make([]byte, stat.Size)
		_, err = unix.Readlinkat(int(file), "", inode.LinkTarget)
	case unix.S_IFCHR, unix.S_IFBLK:
		err = newUnsupportedError("a deleted device")
	}
	state := c.snapshot.state
	c.inodes[key], state.Inodes = uint32(len(state.Inodes)), append(state.Inodes, inode)
	return c.inodes[key], err
}

// assignSlot keeps a file in the slot of the last snapshot, so that its unchanged pages are not stored again.
func (c *fileCapture) assignSlot(key inodeKey) uint32 {
	slot, found := c.vm.slots[key]
	if !found {
		for c.isSlotUsed[c.nextSlot] {
			c.nextSlot++
		}
		slot, c.isSlotUsed[c.nextSlot] = c.nextSlot, true
	}
	c.slots[key] = slot
	return slot
}

func (c *fileCapture) addContents(ctx context.Context, pathHandle handle, inode *vmpb.Inode) error {
	if inode.Size > slotSize || uint64(inode.Slot) >= fileArea.Length/slotSize {
		return newUnsupportedError("temporary file number %d, of %d bytes", inode.Slot, inode.Size)
	}
	file, err := pathHandle.reopen(unix.O_RDONLY | unix.O_NOATIME)
	if err != nil {
		return err
	}
	defer file.close()
	extents, err := listDataExtents(file)
	if err != nil {
		return err
	}
	size, imageOffset := countExtentBytes(extents), getSlotExtent(inode.Slot).Offset
	if size <= fileChunkSize && c.smallFileBytes+size <= maxSmallFileBytes {
		c.smallFileBytes += size
		return c.addChunks(file, extents, imageOffset)
	}
	staged, err := memory.CaptureFile(ctx, int(file), extents, imageOffset, memory.Options{Pool: c.vm.config.Pool, Overflow: c.writer})
	if err == nil {
		c.snapshot.files = append(c.snapshot.files, staged)
	}
	return err
}

// listDataExtents returns the pages of file that are not holes.
func listDataExtents(file handle) (extents []sparse.Extent, err error) {
	for end := int64(0); ; {
		start, err := unix.Seek(int(file), end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			return uniteExtents(extents), nil
		}
		if err == nil {
			end, err = unix.Seek(int(file), start, unix.SEEK_HOLE)
		}
		if err != nil {
			return nil, os.NewSyscallError("lseek", err)
		}
		start, end = start&^(sparse.PageSize-1), (end+sparse.PageSize-1)&^(sparse.PageSize-1)
		extents = append(extents, newExtent(uint64(start), uint64(end)))
	}
}

func (c *fileCapture) addChunks(file handle, extents []sparse.Extent, imageOffset uint64) error {
	for _, extent := range extents {
		chunk := fileChunk{offset: imageOffset + extent.Offset, data: make([]byte, extent.Length)}
		if _, err := unix.Pread(int(file), chunk.data, int64(extent.Offset)); err != nil {
			return os.NewSyscallError("pread", err)
		}
		c.snapshot.chunks = append(c.snapshot.chunks, chunk)
	}
	return nil
}

func readSeals(pathHandle handle) (uint32, error) {
	file, err := pathHandle.reopen(unix.O_RDONLY)
	if err != nil {
		return 0, err
	}
	defer file.close()
	seals, err := unix.FcntlInt(uintptr(file), unix.F_GET_SEALS, 0)
	return uint32(seals), os.NewSyscallError("get seals", err)
}

// capturePipe saves the capacity and the contents of a pipe without consuming them.
func capturePipe(reference fileReference, inode *vmpb.Inode) error {
	source, err := openHandle(reference.procPath, unix.O_RDONLY|unix.O_NONBLOCK)
	if err != nil {
		return err
	}
	defer source.close()
	return copyPipeBuffer(source, reference.path, inode)
}

// copyPipeBuffer is capturePipe for a descriptor that is open for reading.
func copyPipeBuffer(source handle, path string, inode *vmpb.Inode) error {
	capacity, err := unix.FcntlInt(uintptr(source), unix.F_GETPIPE_SZ, 0)
	if err != nil {
		return os.NewSyscallError("get the capacity of a pipe", err)
	}
	inode.PipeCapacity = uint32(capacity)
	size, err := unix.IoctlGetInt(int(source), unix.TIOCINQ)
	if err != nil || size == 0 {
		return os.NewSyscallError("get the length of a pipe", err)
	}
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
		return os.NewSyscallError("pipe2", err)
	}
	defer handle(ends[0]).close()
	defer handle(ends[1]).close()
	_, sizeError := unix.FcntlInt(uintptr(ends[1]), unix.F_SETPIPE_SZ, capacity)
	_, teeError := unix.Tee(int(source), ends[1], size, unix.SPLICE_F_NONBLOCK)
	inode.PipeContents = make([]byte, size)
	count, readError := unix.Read(ends[0], inode.PipeContents)
	if err := errors.Join(sizeError, teeError, readError); err != nil {
		return fmt.Errorf("copy %d bytes of %s: %w", size, path, err)
	}
	if count != size {
		return newTransientError("%s, which holds packets", path)
	}
	return nil
}
