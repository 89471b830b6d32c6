package diskio

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A write that neither the disk nor its memory takes is repeated after writeRetryDelay. It fails after maxWriteWait, by which
	// time the leader has moved or restarted every job that could run elsewhere.
	writeRetryDelay = 100 * time.Millisecond
	maxWriteWait    = 10 * time.Minute
	// flushRetryDelay separates the attempts to write what a fault has left in memory.
	flushRetryDelay = time.Second
	// maxDeferredWriteBytes is the size up to which a second copy costs less than the switch to the thread that writes to the disk.
	maxDeferredWriteBytes = 32 << 10
)

// File is a scratch file that keeps in memory what a faulty disk does not take, and writes that once the disk works again.
// It is safe for concurrent use on disjoint ranges.
type File struct {
	// DefersSmallWrites, if it is set before the first write, collects small writes in memory until they fill a batch.
	DefersSmallWrites bool

	disk    *Disk
	name    string
	create  func() (*os.File, error)
	overlay *Overlay
	// file is nil until the disk has allowed its creation.
	file     atomic.Pointer[os.File]
	isClosed atomic.Bool
	// mu serializes the changes of overlay, and guards isFlushScheduled.
	mu               sync.Mutex
	isFlushScheduled bool
}

// CreateFile returns the empty file that create opens. If the disk is faulty, a later write calls create again. name is for errors.
func (d *Disk) CreateFile(name string, create func() (*os.File, error)) (*File, error) {
	f := &File{disk: d, name: name, create: create, overlay: d.NewOverlay(FileShare)}
	if err := f.createOnDisk(); err != nil && !f.isDiskFault(err) {
		return nil, err
	}
	return f, nil
}

func (f *File) createOnDisk() error {
	if f.file.Load() != nil {
		return nil
	}
	file, err := RunChange(f.disk, f.create)
	if err == nil {
		f.file.Store(file)
	}
	return err
}

func (f *File) isDiskFault(err error) bool {
	return f.disk != nil && (errors.Is(err, ErrAvoided) || IsDiskError(err))
}

// Name returns the argument of CreateFile.
func (f *File) Name() string { return f.name }

// WriteAt implements io.WriterAt.
func (f *File) WriteAt(data []byte, offset int64) (length int, err error) {
	isWritten := false
	if f.file.Load() != nil && f.overlay.IsEmpty() && !f.prefersMemory(data) {
		if err = f.writeToDisk([]Chunk{{data, offset}}); err != nil && !f.isDiskFault(err) {
			return 0, err
		}
		isWritten = err == nil
	}
	for startTime := time.Now(); !isWritten; {
		switch err = f.writeBesideOverlay(data, offset); {
		case err == nil:
			isWritten = true
		case !errors.Is(err, ErrAvoided) || time.Since(startTime) >= maxWriteWait:
			return 0, &os.PathError{Op: "write", Path: f.name, Err: err}
		default:
			time.Sleep(writeRetryDelay)
		}
	}
	return len(data), nil
}

func (f *File) prefersMemory(data []byte) bool {
	return f.DefersSmallWrites && f.disk != nil && len(data) <= maxDeferredWriteBytes && f.overlay.sizeBytes.Load() < flushBatchBytes || f.disk.IsAvoided()
}

func (f *File) writeToDisk(batch []Chunk) error {
	return f.disk.ApplyChange(func() error {
		for _, chunk := range batch {
			if _, err := f.file.Load().WriteAt(chunk.Data, chunk.Offset); err != nil {
				return err
			}
		}
		return nil
	})
}

// writeBesideOverlay writes to the disk only after the whole overlay, so the disk always has a prefix of a file that only grows.
func (f *File) writeBesideOverlay(data []byte, offset int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.isClosed.Load() {
		return os.ErrClosed
	}
	defer f.scheduleFlushLocked()
	if f.prefersMemory(data) && f.overlay.WriteAt(data, offset) == nil {
		return nil
	}
	err := f.flushLocked()
	if err == nil {
		err = f.writeToDisk([]Chunk{{data, offset}})
	}
	if f.isDiskFault(err) && f.overlay.WriteAt(data, offset) == nil {
		return nil
	}
	return err
}

func (f *File) flushLocked() error {
	if err := f.createOnDisk(); err != nil {
		return err
	}
	return f.overlay.Flush(f.writeToDisk)
}

// scheduleFlushLocked brings the disk up to date after a fault even if no write follows, because others may read the file by its name.
func (f *File) scheduleFlushLocked() {
	if f.DefersSmallWrites || f.isFlushScheduled || f.overlay.IsEmpty() {
		return
	}
	f.isFlushScheduled = true
	time.AfterFunc(flushRetryDelay, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.isFlushScheduled = false; !f.overlay.IsEmpty() && f.flushLocked() != nil {
			f.scheduleFlushLocked()
		}
	})
}

// ReadAt fills data with bytes that were written. It waits for the disk, which has the only copy of its part.
func (f *File) ReadAt(data []byte, offset int64) (length int, err error) {
	err = f.overlay.ReadAt(data, offset, func(part []byte, offset int64) error {
		file := f.file.Load()
		if file == nil || f.isClosed.Load() {
			return &os.PathError{Op: "read", Path: f.name, Err: os.ErrClosed}
		}
		_, err := file.ReadAt(part, offset)
		return err
	})
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

// FreeRange frees the space of length bytes at offset if it can. They are undefined until they are written again.
func (f *File) FreeRange(offset, length int64) {
	f.mu.Lock()
	f.overlay.DiscardRange(offset, length)
	f.mu.Unlock()
	_ = f.disk.ApplyChange(func() error {
		return f.control(func(descriptor int) error {
			return unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
		})
	})
}

// MeasureDiskUse returns the bytes that the file occupies on the disk or has yet to write there, or 0 if it is closed.
func (f *File) MeasureDiskUse() uint64 {
	var status unix.Stat_t
	_ = f.control(func(descriptor int) error { return unix.Fstat(descriptor, &status) })
	return uint64(status.Blocks*512 + f.overlay.sizeBytes.Load())
}

// GetCapacity returns the size and the available space of the file system, or of the disk's memory if the file is only there.
func (f *File) GetCapacity() (totalBytes, freeBytes uint64, err error) {
	if f.file.Load() == nil {
		return uint64(f.disk.maxMemoryBytes), uint64(max(f.disk.maxMemoryBytes-f.disk.usedMemoryBytes.Load(), 0)), nil
	}
	var status unix.Statfs_t
	if err := f.control(func(descriptor int) error { return unix.Fstatfs(descriptor, &status) }); err != nil {
		return 0, 0, &os.PathError{Op: "statfs", Path: f.name, Err: err}
	}
	return status.Blocks * uint64(status.Bsize), status.Bavail * uint64(status.Bsize), nil
}

func (f *File) control(operation func(descriptor int) error) error {
	conn, err := f.file.Load().SyscallConn()
	if err != nil {
		return err
	}
	controlErr := conn.Control(func(descriptor uintptr) { err = operation(int(descriptor)) })
	return errors.Join(controlErr, err)
}

// Close frees the file's memory, and ends the writes that wait.
func (f *File) Close() error {
	f.isClosed.Store(true)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.isFlushScheduled && !f.overlay.IsEmpty() {
		_ = f.flushLocked() // The disk may still be faulty.
	}
	f.overlay.DiscardAll()
	if file := f.file.Load(); file != nil {
		return f.disk.RunCleanup(file.Close)
	}
	return nil
}
