// Package livebase reads the host directories that are the live bases of a job's roots, with the permissions of the job's owner.
package livebase

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
)

// kernelFileSystems show the state of the process that reads them, which is the agent.
var kernelFileSystems = map[int64]bool{
	unix.PROC_SUPER_MAGIC: true, unix.SYSFS_MAGIC: true, unix.CGROUP_SUPER_MAGIC: true, unix.CGROUP2_SUPER_MAGIC: true, unix.DEBUGFS_MAGIC: true,
	unix.TRACEFS_MAGIC: true, unix.SECURITYFS_MAGIC: true, unix.BPF_FS_MAGIC: true, unix.NSFS_MAGIC: true, unix.EFIVARFS_MAGIC: true, unix.PSTOREFS_MAGIC: true,
}

// Config describes what a job's owner may read.
type Config struct {
	UID, GID uint32
	// ListGroups returns the owner's supplementary groups. It is called once.
	ListGroups func() []uint32
	// IsHidden, if set, selects the paths that do not exist for the job.
	IsHidden func(truePath string) bool
	// IsForeignPipe, if set, selects the named pipes that are for programs of the host. Each appears as a file that the job cannot
	// open. Any other is a new pipe, at which a writer would wait forever.
	IsForeignPipe func(truePath string) bool
}

// Status describes a directory, regular file, symbolic link or named pipe.
type Status struct {
	// Mode may have dirformat.ModeRestrictions.
	Mode, GroupID, LinkCount uint32
	Inode, Size              uint64
	// BirthTime tells the file from an earlier one with its Inode. On NFS it is a hash of the file handle. It is 0 if the file system has none.
	BirthTime, AccessTime, ModificationTime, ChangeTime int64
	SymlinkTarget                                       []byte
	// IsOwned means that the file belongs to the job's owner.
	IsOwned bool
}

// Reader takes clean, absolute paths, and follows no symbolic link. Its methods return when their context ends,
// even if the file system does not answer.
type Reader struct {
	config  Config
	threads *threadPool
	// fileOwnerID is the user ID that the owner's files have here.
	fileOwnerID uint32

	mu sync.Mutex
	// heldDirectory is the result of HoldDirectory for heldPath, or nil.
	heldDirectory *os.File
	heldPath      string
	// fileSystemTypes caches the result of getFileSystemType, because statfs is a round trip on a network file system.
	fileSystemTypes map[[3]uint64]int64

	listings listingCache
}

// NewReader returns a reader that needs no closing unless it holds a directory.
func NewReader(config Config) *Reader {
	fileOwnerID := config.UID
	if HasOneIdentity() {
		fileOwnerID = uint32(os.Geteuid())
	}
	return &Reader{config: config, fileOwnerID: fileOwnerID, threads: newThreadPool(config), fileSystemTypes: map[[3]uint64]int64{}}
}

// HoldDirectory makes the paths in directory follow it through later renames, as a process's current directory does.
func (r *Reader) HoldDirectory(ctx context.Context, directory string) error {
	descriptor, err := runAsOwner(ctx, r.threads, func() (int, error) { return r.openPath(directory, unix.O_PATH|unix.O_DIRECTORY) }, func(descriptor int) { unix.Close(descriptor) })
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heldDirectory, r.heldPath = os.NewFile(uintptr(descriptor), directory), directory
	return nil
}

// Close releases the held directory.
func (r *Reader) Close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.heldDirectory != nil {
		go r.heldDirectory.Close()
	}
	r.heldDirectory = nil
}

// Stat returns the status of each path, or nil for one that does not exist for the job.
func (r *Reader) Stat(ctx context.Context, truePaths ...string) ([]*Status, error) {
	return runAsOwner(ctx, r.threads, func() (statuses []*Status, err error) {
		statuses = make([]*Status, len(truePaths))
		for index, truePath := range truePaths {
			if statuses[index], err = r.statPath(truePath); err != nil {
				return nil, err
			}
		}
		return statuses, nil
	}, nil)
}

// Revalidate makes a network file system ask its server for the attributes of truePath and of each directory above it, up to top.
// An NFS client drops the names that it has cached for a directory, also the missing ones, when it finds that changed.
func (r *Reader) Revalidate(ctx context.Context, top, truePath string) error {
	_, err := runAsOwner(ctx, r.threads, func() (struct{}, error) {
		current := top
		for name := range strings.SplitSeq(strings.TrimPrefix(truePath, strings.TrimSuffix(top, "/")), "/") {
			current = path.Join(current, name)
			descriptor, err := r.openPath(current, unix.O_PATH)
			if err != nil {
				continue // The held directory may have lost this path. Stat reports any other error.
			}
			err = unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_BASIC_STATS, &unix.Statx_t{})
			if unix.Close(descriptor); err != nil && !errors.Is(err, unix.ESTALE) && !errors.Is(err, unix.ENOENT) {
				return struct{}{}, err
			}
		}
		return struct{}{}, nil
	}, nil)
	return err
}

// List returns the entries of directory by name, or none if it does not exist.
func (r *Reader) List(ctx context.Context, directory string) (map[string]*Status, error) {
	return runAsOwner(ctx, r.threads, func() (map[string]*Status, error) {
		descriptor, err := r.openPath(directory, unix.O_RDONLY|unix.O_DIRECTORY)
		if err != nil {
			return nil, ignoreAbsence(err)
		}
		file := os.NewFile(uintptr(descriptor), directory)
		defer file.Close()
		names, err := file.Readdirnames(-1)
		statuses := make(map[string]*Status, len(names))
		for _, name := range names {
			// An entry that cannot be examined, such as a disconnected mount, does not hide the others.
			if status, _ := r.statPath(path.Join(directory, name)); status != nil {
				statuses[name] = status
			}
		}
		return statuses, ignoreAbsence(err)
	}, nil)
}

// File is an open regular file.
type File struct {
	*os.File
	// Status is as of Open.
	Status *Status
}

// Open returns ENOENT unless truePath is a regular file.
func (r *Reader) Open(ctx context.Context, truePath string) (File, error) {
	return runAsOwner(ctx, r.threads, func() (File, error) {
		// Opening a device or a named pipe has effects, so the type is checked first.
		handle, err := r.openPath(truePath, unix.O_PATH)
		if err != nil {
			return File{}, err
		}
		defer unix.Close(handle)
		var found unix.Statx_t
		if err := unix.Statx(handle, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &found); err != nil {
			return File{}, err
		}
		if fileSystemType, err := r.getFileSystemType(handle, &found); err != nil || kernelFileSystems[fileSystemType] || !dirformat.IsRegular(uint32(found.Mode)) {
			return File{}, cmp.Or(err, error(unix.ENOENT))
		}
		descriptor, err := unix.Open(formatDescriptorPath(handle), unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return File{}, err
		}
		// On NFS, only the open has refreshed the size.
		file := File{File: os.NewFile(uintptr(descriptor), truePath)}
		if file.Status, err = r.describeFile(descriptor); err != nil {
			return File{}, errors.Join(err, file.Close())
		}
		return file, nil
	}, func(file File) { file.Close() })
}

// StatFile returns the current status of an open file.
func (r *Reader) StatFile(ctx context.Context, file *os.File) (*Status, error) {
	return runAsOwner(ctx, r.threads, func() (status *Status, err error) {
		err = useDescriptor(file, func(descriptor int) (err error) {
			status, err = r.describeFile(descriptor)
			return err
		})
		return status, err
	}, nil)
}

func useDescriptor(file *os.File, use func(descriptor int) error) error {
	conn, err := file.SyscallConn()
	if err != nil {
		return err
	}
	if controlErr := conn.Control(func(descriptor uintptr) { err = use(int(descriptor)) }); controlErr != nil {
		return controlErr
	}
	return err
}

func formatDescriptorPath(descriptor int) string {
	return fmt.Sprint("/proc/thread-self/fd/", descriptor)
}

// openPath returns ENOENT for a hidden path, and for one below something other than a directory.
func (r *Reader) openPath(truePath string, flags uint64) (descriptor int, err error) {
	if !path.IsAbs(truePath) || path.Clean(truePath) != truePath || r.config.IsHidden != nil && r.config.IsHidden(truePath) {
		return -1, unix.ENOENT
	}
	how := &unix.OpenHow{Flags: flags | unix.O_NOFOLLOW | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS}
	r.mu.Lock()
	held, heldPath := r.heldDirectory, r.heldPath
	r.mu.Unlock()
	if held != nil && pathname.IsWithin(truePath, heldPath) {
		err = useDescriptor(held, func(directory int) (err error) {
			descriptor, err = unix.Openat2(directory, "./"+strings.TrimPrefix(truePath, heldPath), how)
			return err
		})
	} else {
		descriptor, err = unix.Openat2(unix.AT_FDCWD, truePath, how)
	}
	if errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP) {
		return -1, unix.ENOENT
	}
	return descriptor, err
}

func ignoreAbsence(err error) error {
	if errors.Is(err, unix.ENOENT) {
		return nil
	}
	return err
}

func (r *Reader) statPath(truePath string) (*Status, error) {
	if dirformat.IsTransferName(path.Base(truePath)) {
		return nil, nil
	}
	descriptor, err := r.openPath(truePath, unix.O_PATH)
	if err != nil {
		return nil, ignoreAbsence(err)
	}
	defer unix.Close(descriptor)
	status, err := r.describeFile(descriptor)
	if status != nil && dirformat.IsPipe(status.Mode) && r.config.IsForeignPipe != nil && r.config.IsForeignPipe(truePath) {
		status.Mode = unix.S_IFREG | dirformat.ModeUnreadable
	}
	return status, err
}

// describeFile returns nil for a socket, a device and a file of the kernel.
func (r *Reader) describeFile(descriptor int) (*Status, error) {
	var found unix.Statx_t
	if err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &found); err != nil {
		return nil, err
	}
	status := &Status{
		Mode: uint32(found.Mode), GroupID: found.Gid, LinkCount: found.Nlink, Inode: found.Ino, Size: min(found.Size, dirformat.MaxFileSize),
		AccessTime: encodeTime(found.Atime), ModificationTime: encodeTime(found.Mtime), ChangeTime: encodeTime(found.Ctime),
		IsOwned: found.Uid == r.fileOwnerID,
	}
	switch fileSystemType, err := r.getFileSystemType(descriptor, &found); {
	case err != nil || kernelFileSystems[fileSystemType]:
		return nil, err
	case fileSystemType == unix.NFS_SUPER_MAGIC:
		// Few clients report a birth time, and a server reuses an inode number at once, but with another handle.
		if handle, _, err := unix.NameToHandleAt(descriptor, "", unix.AT_EMPTY_PATH); err == nil {
			status.BirthTime = int64(xxh3.Hash(handle.Bytes()))
		}
	case found.Mask&unix.STATX_BTIME != 0:
		status.BirthTime = encodeTime(found.Btime)
	}
	switch status.Mode & unix.S_IFMT {
	case unix.S_IFLNK:
		buffer := make([]byte, dirformat.MaxPathLength)
		length, err := unix.Readlinkat(descriptor, "", buffer)
		if err != nil {
			return nil, err
		}
		status.SymlinkTarget = append([]byte(nil), buffer[:length]...)
	case unix.S_IFREG, unix.S_IFDIR:
		status.Mode |= findRestrictions(descriptor, status.Mode, status.IsOwned)
	case unix.S_IFIFO:
	default:
		return nil, nil
	}
	return status, nil
}

func encodeTime(instant unix.StatxTimestamp) int64 {
	return *dirformat.EncodeTime(time.Unix(instant.Sec, int64(instant.Nsec)))
}

func (r *Reader) getFileSystemType(descriptor int, found *unix.Statx_t) (int64, error) {
	key := [3]uint64{uint64(found.Dev_major), uint64(found.Dev_minor), found.Mnt_id}
	r.mu.Lock()
	fileSystemType, isKnown := r.fileSystemTypes[key]
	r.mu.Unlock()
	if isKnown {
		return fileSystemType, nil
	}
	var fileSystem unix.Statfs_t
	if err := unix.Fstatfs(descriptor, &fileSystem); err != nil {
		return 0, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.fileSystemTypes[key] = fileSystem.Type
	return fileSystem.Type, nil
}

func checkAccess(descriptor int, access uint32) error {
	return unix.Faccessat2(descriptor, "", access, unix.AT_EMPTY_PATH|unix.AT_EACCESS)
}

// findRestrictions returns the bits of dirformat.ModeRestrictions. An owner can change the mode, so only the mount restricts one.
func findRestrictions(descriptor int, mode uint32, isOwner bool) uint32 {
	readAccess := uint32(unix.R_OK)
	if dirformat.IsDirectory(mode) {
		readAccess = unix.X_OK // Reader.List checks the other permission.
	}
	if !isOwner && errors.Is(checkAccess(descriptor, readAccess), unix.EACCES) {
		return dirformat.ModeUnreadable
	}
	if err := checkAccess(descriptor, unix.W_OK); errors.Is(err, unix.EROFS) || errors.Is(err, unix.EPERM) || errors.Is(err, unix.EACCES) && !isOwner {
		return dirformat.ModeUnwritable
	}
	return 0
}
