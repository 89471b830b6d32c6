// Package vfstest provides an in-memory file system that simulates power loss and disk faults.
package vfstest

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/gang-cluster/gang/internal/storage/store/vfs"
)

const blockSize = 4096

// Operation names a kind of call, for hooks and counters.
type Operation string

// The operations that hooks see.
const (
	Open           Operation = "open"
	OpenForReading Operation = "open for reading"
	Create         Operation = "create"
	MakeDirectory  Operation = "make directory"
	SyncDirectory  Operation = "sync directory"
	Rename         Operation = "rename"
	Remove         Operation = "remove"
	Read           Operation = "read"
	Write          Operation = "write"
	Sync           Operation = "sync"
	PunchHole      Operation = "punch hole"
)

// contents is one version of a file or directory. Blocks are immutable, so versions share them.
type contents struct {
	entries map[string]*inode // Nil for a file.
	blocks  map[int64]*[blockSize]byte
	size    int64
}

func (c contents) clone() contents {
	return contents{entries: maps.Clone(c.entries), blocks: maps.Clone(c.blocks), size: c.size}
}

type inode struct {
	contents
	synced contents
	// hasFailedSync means that the unsynced changes count as clean pages of the cache.
	hasFailedSync bool
}

func newInode(c contents) *inode { return &inode{contents: c, synced: c.clone()} }

func newDirectory() *inode { return newInode(contents{entries: map[string]*inode{}}) }

// Statistics counts the work of a file system.
type Statistics struct {
	ReadBytes, WrittenBytes, SyncCount, OpenFileCount int
}

// FS implements vfs.FS. It is safe for concurrent use.
type FS struct {
	mu         sync.Mutex
	root       *inode
	hook       func(Operation, string) error
	capacity   int64
	statistics Statistics
}

// New returns an empty file system.
func New() *FS { return &FS{root: newDirectory()} }

// SetHook makes hook run before each operation, with its path. An error fails the operation.
func (f *FS) SetHook(hook func(operation Operation, path string) error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.hook = hook
}

// SetCapacity limits the allocated bytes. Zero means no limit.
func (f *FS) SetCapacity(bytes int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.capacity = bytes
}

// GetStatistics returns the current counters.
func (f *FS) GetStatistics() Statistics {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.statistics
}

// CloneAfterCrash returns the file system as a power loss could leave it. Each unsynced change to
// a directory entry, a block or a file's size survives with the given probability, and some
// surviving blocks are torn.
func (f *FS) CloneAfterCrash(random *rand.Rand, probability float64) *FS {
	f.mu.Lock()
	defer f.mu.Unlock()
	return &FS{root: f.root.cloneAfterCrash(random, probability)}
}

func (n *inode) cloneAfterCrash(random *rand.Rand, probability float64) *inode {
	choose := func() contents {
		if random.Float64() < probability {
			return n.contents
		}
		return n.synced
	}
	if n.entries != nil {
		entries := map[string]*inode{}
		for _, name := range listKeys(n.entries, n.synced.entries) {
			if child := choose().entries[name]; child != nil {
				entries[name] = child.cloneAfterCrash(random, probability)
			}
		}
		return newInode(contents{entries: entries})
	}
	clone := contents{blocks: map[int64]*[blockSize]byte{}, size: choose().size}
	for _, index := range listKeys(n.blocks, n.synced.blocks) {
		data := choose().blocks[index]
		if data == nil || index*blockSize >= clone.size {
			continue
		}
		if data != n.synced.blocks[index] && random.Float64() > (1+probability)/2 {
			data = new(*data)
			clear(data[512*random.IntN(blockSize/512):])
		}
		clone.blocks[index] = data
	}
	return newInode(clone)
}

func listKeys[K string | int64, V any](a, b map[K]V) []K {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b))
	slices.Sort(keys)
	return slices.Compact(keys)
}

func (n *inode) countAllocatedBytes() int64 {
	total := int64(len(n.blocks)) * blockSize
	for _, child := range n.entries {
		total += child.countAllocatedBytes()
	}
	return total
}

// run calls the hook if operation is not empty, then action under the lock.
func (f *FS) run(operation Operation, path string, action func() error) (err error) {
	f.mu.Lock()
	hook := f.hook
	f.mu.Unlock()
	if hook != nil && operation != "" {
		err = hook(operation, path)
	}
	if err == nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		err = action()
	}
	if err == nil || err == io.EOF { //nolint:errorlint // io.ReaderAt returns it unwrapped.
		return err
	}
	return &fs.PathError{Op: string(operation), Path: path, Err: err}
}

// runOn is run for an action on the existing inode at target.
func (f *FS) runOn(operation Operation, path, target string, action func(*inode) error) error {
	return f.run(operation, path, func() error {
		if n := f.find(target); n != nil {
			return action(n)
		}
		return syscall.ENOENT
	})
}

func (f *FS) find(path string) *inode {
	n := f.root
	for name := range strings.SplitSeq(path, "/") {
		if name != "" && n != nil {
			n = n.entries[name]
		}
	}
	return n
}

// Open implements vfs.FS.
func (f *FS) Open(path string) (vfs.File, error) { return f.open(Open, path) }

// OpenForReading implements vfs.FS.
func (f *FS) OpenForReading(path string) (vfs.File, error) { return f.open(OpenForReading, path) }

func (f *FS) open(operation Operation, path string) (opened vfs.File, err error) {
	err = f.runOn(operation, path, path, func(n *inode) error {
		f.statistics.OpenFileCount++
		opened = &file{f, n, path}
		return nil
	})
	return opened, err
}

// Create implements vfs.FS.
func (f *FS) Create(path string) (vfs.File, error) {
	if err := f.addEntry(Create, path, newInode(contents{blocks: map[int64]*[blockSize]byte{}})); err != nil {
		return nil, err
	}
	return f.Open(path)
}

// MakeDirectory implements vfs.FS.
func (f *FS) MakeDirectory(path string) error { return f.addEntry(MakeDirectory, path, newDirectory()) }

func (f *FS) addEntry(operation Operation, path string, child *inode) error {
	return f.runOn(operation, path, filepath.Dir(path), func(parent *inode) error {
		if name := filepath.Base(path); parent.entries[name] == nil {
			parent.entries[name] = child
		}
		return nil
	})
}

// ListDirectory implements vfs.FS.
func (f *FS) ListDirectory(path string) (names []string, err error) {
	err = f.runOn("", path, path, func(n *inode) error {
		names = slices.Sorted(maps.Keys(n.entries))
		return nil
	})
	return names, err
}

// SyncDirectory implements vfs.FS.
func (f *FS) SyncDirectory(path string) error { return f.runOn(SyncDirectory, path, path, f.syncInode) }

func (f *FS) syncInode(n *inode) error {
	n.synced = n.clone()
	f.statistics.SyncCount++
	return nil
}

// Rename implements vfs.FS.
func (f *FS) Rename(oldPath, newPath string) error {
	return f.runOn(Rename, oldPath, oldPath, func(n *inode) error {
		parent := f.find(filepath.Dir(newPath))
		if parent == nil {
			return syscall.ENOENT
		}
		delete(f.find(filepath.Dir(oldPath)).entries, filepath.Base(oldPath))
		parent.entries[filepath.Base(newPath)] = n
		return nil
	})
}

// RemoveAll implements vfs.FS.
func (f *FS) RemoveAll(path string) error {
	return f.run(Remove, path, func() error {
		if parent := f.find(filepath.Dir(path)); parent != nil {
			delete(parent.entries, filepath.Base(path))
		}
		return nil
	})
}

// Stat implements vfs.FS.
func (f *FS) Stat(path string) (info vfs.FileInfo, err error) {
	err = f.runOn("", path, path, func(n *inode) error {
		info = vfs.FileInfo{Size: n.size, AllocatedBytes: int64(len(n.blocks)) * blockSize}
		return nil
	})
	return info, err
}

// GetFreeBytes implements vfs.FS.
func (f *FS) GetFreeBytes(string) (uint64, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return uint64(max(0, f.capacity-f.root.countAllocatedBytes())), nil
}

type file struct {
	fs    *FS
	inode *inode
	path  string
}

func (f *file) ReadAt(data []byte, offset int64) (length int, err error) {
	err = f.fs.run(Read, f.path, func() error {
		for limit := min(int64(len(data)), f.inode.size-offset); int64(length) < limit; {
			position := offset + int64(length)
			stored := f.inode.blocks[position/blockSize]
			if stored == nil {
				stored = new([blockSize]byte)
			}
			length += copy(data[length:limit], stored[position%blockSize:])
		}
		f.fs.statistics.ReadBytes += length
		if length < len(data) {
			return io.EOF
		}
		return nil
	})
	return length, err
}

func (f *file) WriteAt(data []byte, offset int64) (length int, err error) {
	err = f.fs.run(Write, f.path, func() error {
		freeBytes := f.fs.capacity - f.fs.root.countAllocatedBytes()
		for length < len(data) {
			position, updated := offset+int64(length), new([blockSize]byte)
			if stored := f.inode.blocks[position/blockSize]; stored != nil {
				*updated = *stored
			} else if freeBytes -= blockSize; f.fs.capacity > 0 && freeBytes < 0 {
				return syscall.ENOSPC
			}
			length += copy(updated[position%blockSize:], data[length:])
			f.inode.blocks[position/blockSize], f.inode.size = updated, max(f.inode.size, offset+int64(length))
		}
		f.fs.statistics.WrittenBytes += length
		return nil
	})
	return length, err
}

// WriteDirect leaves the data in the disk's volatile cache, so it too needs a Sync.
func (f *file) WriteDirect(data []byte, offset int64) (int, error) { return f.WriteAt(data, offset) }

func (f *file) Close() error {
	return f.fs.run("", f.path, func() error {
		f.fs.statistics.OpenFileCount--
		return nil
	})
}

func (f *file) Sync() error {
	err := f.fs.run(Sync, f.path, func() error { return f.fs.syncInode(f.inode) })
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	f.inode.hasFailedSync = err != nil
	return err
}

func (*file) Allocate(_, _ int64) error         { return nil }
func (*file) StartWriteback(_, _ int64) error   { return nil }
func (*file) WaitForWriteback(_, _ int64) error { return nil }

func (*file) Evict(_, _ int64) error { return nil }

// DropCache discards the changes whose writeback has failed, as Linux does.
func (f *file) DropCache() error {
	return f.fs.run("", f.path, func() error {
		if f.inode.hasFailedSync {
			f.inode.blocks, f.inode.hasFailedSync = maps.Clone(f.inode.synced.blocks), false
		}
		return nil
	})
}

func (f *file) PunchHole(offset, length int64) error {
	return f.fs.run(PunchHole, f.path, func() error {
		for index := (offset + blockSize - 1) / blockSize; index < (offset+length)/blockSize; index++ {
			delete(f.inode.blocks, index)
		}
		return nil
	})
}

func (f *file) SeekData(offset int64) (int64, error) {
	start, size := f.seek(offset, true)
	if start >= size {
		return 0, io.EOF
	}
	return start, nil
}

func (f *file) SeekHole(offset int64) (int64, error) {
	end, size := f.seek(offset, false)
	return min(end, size), nil
}

// seek returns the first offset from offset on whose block is allocated or not, as given, and the file's size.
func (f *file) seek(offset int64, isAllocated bool) (found, size int64) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	for offset < f.inode.size && (f.inode.blocks[offset/blockSize] != nil) != isAllocated {
		offset += blockSize - offset%blockSize
	}
	return offset, f.inode.size
}
