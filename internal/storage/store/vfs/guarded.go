package vfs

import (
	"io/fs"
	"sync"

	"github.com/gang-cluster/gang/internal/storage/diskio"
)

// Guarded is a file system none of whose calls waits long for an avoided disk. They return diskio.ErrAvoided instead.
type Guarded struct {
	Base FS
	Disk *diskio.Disk
}

// Open implements FS.
func (g Guarded) Open(path string) (File, error) {
	return g.guardFile(diskio.RunRead(g.Disk, func() (File, error) { return g.Base.Open(path) }))
}

// OpenForReading implements FS.
func (g Guarded) OpenForReading(path string) (File, error) {
	return g.guardFile(diskio.RunRead(g.Disk, func() (File, error) { return g.Base.OpenForReading(path) }))
}

// Create implements FS.
func (g Guarded) Create(path string) (File, error) {
	return g.guardFile(diskio.RunChange(g.Disk, func() (File, error) { return g.Base.Create(path) }))
}

func (g Guarded) guardFile(base File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return guardedFile{&sharedFile{base: base}, g.Disk}, nil
}

// MakeDirectory implements FS.
func (g Guarded) MakeDirectory(path string) error {
	return g.Disk.ApplyChange(func() error { return g.Base.MakeDirectory(path) })
}

// ListDirectory implements FS.
func (g Guarded) ListDirectory(path string) ([]string, error) {
	return diskio.RunRead(g.Disk, func() ([]string, error) { return g.Base.ListDirectory(path) })
}

// SyncDirectory implements FS.
func (g Guarded) SyncDirectory(path string) error {
	return g.Disk.ApplyChange(func() error { return g.Base.SyncDirectory(path) })
}

// Rename implements FS.
func (g Guarded) Rename(oldPath, newPath string) error {
	return g.Disk.ApplyChange(func() error { return g.Base.Rename(oldPath, newPath) })
}

// RemoveAll implements FS.
func (g Guarded) RemoveAll(path string) error {
	return g.Disk.ApplyChange(func() error { return g.Base.RemoveAll(path) })
}

// Stat implements FS.
func (g Guarded) Stat(path string) (FileInfo, error) {
	return diskio.RunRead(g.Disk, func() (FileInfo, error) { return g.Base.Stat(path) })
}

// GetFreeBytes implements FS.
func (g Guarded) GetFreeBytes(path string) (uint64, error) {
	return diskio.RunRead(g.Disk, func() (uint64, error) { return g.Base.GetFreeBytes(path) })
}

// sharedFile is closed only after its abandoned calls, which could otherwise reach another file through the same descriptor.
type sharedFile struct {
	mu sync.RWMutex
	// base is nil after Close.
	base File
}

func (f *sharedFile) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	base := f.base
	if f.base = nil; base == nil {
		return fs.ErrClosed
	}
	return base.Close()
}

func (f *sharedFile) ReadAt(data []byte, offset int64) (int, error) {
	return bindFile(f, func(base File) (int, error) { return base.ReadAt(data, offset) })()
}

// bindFile returns the function that calls use while f is open.
func bindFile[T any](f *sharedFile, use func(File) (T, error)) func() (T, error) {
	return func() (value T, err error) {
		f.mu.RLock()
		defer f.mu.RUnlock()
		if f.base == nil {
			return value, fs.ErrClosed
		}
		return use(f.base)
	}
}

type guardedFile struct {
	shared *sharedFile
	disk   *diskio.Disk
}

func (f guardedFile) applyChange(change func(File) error) error {
	_, err := diskio.RunChange(f.disk, bindFile(f.shared, func(base File) (struct{}, error) { return struct{}{}, change(base) }))
	return err
}

func (f guardedFile) Close() error { return f.disk.RunCleanup(f.shared.Close) }

func (f guardedFile) ReadAt(data []byte, offset int64) (int, error) {
	return f.disk.ReadAt(f.shared, data, offset)
}

func (f guardedFile) WriteAt(data []byte, offset int64) (int, error) {
	return diskio.RunChange(f.disk, bindFile(f.shared, func(base File) (int, error) { return base.WriteAt(data, offset) }))
}

func (f guardedFile) WriteDirect(data []byte, offset int64) (int, error) {
	return diskio.RunChange(f.disk, bindFile(f.shared, func(base File) (int, error) { return base.WriteDirect(data, offset) }))
}

func (f guardedFile) Sync() error { return f.applyChange(File.Sync) }

func (f guardedFile) DropCache() error { return f.applyChange(File.DropCache) }

func (f guardedFile) Allocate(offset, length int64) error {
	return f.applyChange(func(base File) error { return base.Allocate(offset, length) })
}

func (f guardedFile) StartWriteback(offset, length int64) error {
	return f.applyChange(func(base File) error { return base.StartWriteback(offset, length) })
}

func (f guardedFile) WaitForWriteback(offset, length int64) error {
	return f.applyChange(func(base File) error { return base.WaitForWriteback(offset, length) })
}

func (f guardedFile) Evict(offset, length int64) error {
	return f.applyChange(func(base File) error { return base.Evict(offset, length) })
}

func (f guardedFile) PunchHole(offset, length int64) error {
	return f.applyChange(func(base File) error { return base.PunchHole(offset, length) })
}

func (f guardedFile) SeekData(offset int64) (int64, error) {
	return diskio.RunRead(f.disk, bindFile(f.shared, func(base File) (int64, error) { return base.SeekData(offset) }))
}

func (f guardedFile) SeekHole(offset int64) (int64, error) {
	return diskio.RunRead(f.disk, bindFile(f.shared, func(base File) (int64, error) { return base.SeekHole(offset) }))
}
