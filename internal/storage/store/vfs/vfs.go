// Package vfs is the file system interface of package store. Tests replace it to simulate power
// loss and disk faults.
package vfs

import "io"

// FS is a file system. Changes to a directory's entries are durable after SyncDirectory.
type FS interface {
	// Open opens an existing file for reading and writing.
	Open(path string) (File, error)
	// OpenForReading opens an existing file, also on a file system that has become read-only.
	OpenForReading(path string) (File, error)
	// Create opens a file for reading and writing, and creates it if it does not exist.
	Create(path string) (File, error)
	// MakeDirectory creates a directory whose parent exists. An existing directory is not an error.
	MakeDirectory(path string) error
	// ListDirectory returns the sorted names of a directory's entries.
	ListDirectory(path string) ([]string, error)
	SyncDirectory(path string) error
	Rename(oldPath, newPath string) error
	// RemoveAll removes path and everything below it. A missing path is not an error.
	RemoveAll(path string) error
	Stat(path string) (FileInfo, error)
	// GetFreeBytes returns the available space of the file system that holds path, or 0 if that has almost no free inodes.
	GetFreeBytes(path string) (uint64, error)
}

// FileInfo describes a sparse file.
type FileInfo struct {
	Size           int64
	AllocatedBytes int64
}

// File is an open sparse file. Changes to its contents are durable after Sync.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
	// WriteDirect is WriteAt past the page cache. It waits for the disk, but implies no durability. It writes
	// nothing and returns errors.ErrUnsupported if the file system refuses that, or the alignment of the arguments.
	WriteDirect(data []byte, offset int64) (length int, err error)
	// Allocate reserves the disk space of a range without changing the file's size or contents.
	Allocate(offset, length int64) error
	// StartWriteback starts writing a range to the disk. It implies no durability.
	StartWriteback(offset, length int64) error
	// WaitForWriteback waits until a range is no longer dirty. It implies no durability.
	WaitForWriteback(offset, length int64) error
	// DropCache evicts the file's clean pages from the page cache.
	DropCache() error
	// Evict is DropCache for a range.
	Evict(offset, length int64) error
	// PunchHole frees a range, which then reads as zeros.
	PunchHole(offset, length int64) error
	// SeekData returns the first allocated offset at or after offset, or io.EOF.
	SeekData(offset int64) (int64, error)
	// SeekHole returns the end of the allocated range that contains offset.
	SeekHole(offset int64) (int64, error)
}
