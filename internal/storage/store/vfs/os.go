package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// OS is the operating system's file system.
type OS struct{}

// Open implements FS.
func (OS) Open(path string) (File, error) { return openFile(path, unix.O_RDWR) }

// OpenForReading implements FS.
func (OS) OpenForReading(path string) (File, error) { return openFile(path, unix.O_RDONLY) }

// Create implements FS.
func (OS) Create(path string) (File, error) { return openFile(path, unix.O_RDWR|unix.O_CREAT) }

// openFile bypasses os.OpenFile, whose attempt to register with the poller costs five more system calls.
func openFile(path string, flags int) (File, error) {
	for {
		descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o600)
		if err == nil {
			return osFile{os.NewFile(uintptr(descriptor), path), descriptor}, nil
		}
		if !errors.Is(err, unix.EINTR) {
			return nil, wrapError("open", path, err)
		}
	}
}

// MakeDirectory implements FS.
func (OS) MakeDirectory(path string) error {
	if err := os.Mkdir(path, 0o700); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// ListDirectory implements FS.
func (OS) ListDirectory(path string) ([]string, error) {
	entries, err := os.ReadDir(path)
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

// SyncDirectory implements FS.
func (OS) SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}

// Rename implements FS.
func (OS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// RemoveAll implements FS.
func (OS) RemoveAll(path string) error { return os.RemoveAll(path) }

// Stat implements FS.
func (OS) Stat(path string) (FileInfo, error) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return FileInfo{Size: stat.Size, AllocatedBytes: stat.Blocks * 512}, wrapError("stat", path, err)
}

// minFreeInodeCount covers the files of one job's start and cut.
const minFreeInodeCount = 64

// GetFreeBytes implements FS.
func (OS) GetFreeBytes(path string) (uint64, error) {
	var stat unix.Statfs_t
	err := unix.Statfs(path, &stat)
	return computeFreeBytes(&stat), wrapError("statfs", path, err)
}

func computeFreeBytes(stat *unix.Statfs_t) uint64 {
	// A file system that allocates inodes on demand reports no Files.
	if stat.Files > 0 && stat.Ffree < minFreeInodeCount {
		return 0
	}
	return stat.Bavail * uint64(stat.Bsize)
}

type osFile struct {
	*os.File
	descriptor int
}

func (f osFile) Sync() error {
	return wrapError("fdatasync", f.Name(), unix.Fdatasync(f.descriptor))
}

func (f osFile) WriteDirect(data []byte, offset int64) (length int, err error) {
	if _, err = unix.FcntlInt(uintptr(f.descriptor), unix.F_SETFL, unix.O_DIRECT); err == nil {
		length, err = f.WriteAt(data, offset)
		_, _ = unix.FcntlInt(uintptr(f.descriptor), unix.F_SETFL, 0) // Clearing the flag cannot be refused.
	}
	if length == 0 && errors.Is(err, unix.EINVAL) {
		return 0, wrapError("write directly to", f.Name(), errors.ErrUnsupported)
	}
	return length, err
}

func (f osFile) Allocate(offset, length int64) error {
	return wrapError("allocate", f.Name(), unix.Fallocate(f.descriptor, unix.FALLOC_FL_KEEP_SIZE, offset, length))
}

func (f osFile) StartWriteback(offset, length int64) error {
	return wrapError("start writeback of", f.Name(), unix.SyncFileRange(f.descriptor, offset, length, unix.SYNC_FILE_RANGE_WRITE))
}

func (f osFile) WaitForWriteback(offset, length int64) error {
	return wrapError("wait for writeback of", f.Name(), unix.SyncFileRange(f.descriptor, offset, length, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
}

func (f osFile) DropCache() error { return f.Evict(0, 0) }

func (f osFile) Evict(offset, length int64) error {
	return wrapError("drop cache of", f.Name(), unix.Fadvise(f.descriptor, offset, length, unix.FADV_DONTNEED))
}

func (f osFile) PunchHole(offset, length int64) error {
	return wrapError("punch hole in", f.Name(), unix.Fallocate(f.descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length))
}

func (f osFile) SeekData(offset int64) (int64, error) {
	start, err := f.Seek(offset, unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) {
		return 0, io.EOF
	}
	return start, err
}

func (f osFile) SeekHole(offset int64) (int64, error) { return f.Seek(offset, unix.SEEK_HOLE) }

func wrapError(operation, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: operation, Path: path, Err: err}
}
