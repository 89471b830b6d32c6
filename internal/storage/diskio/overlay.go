package diskio

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/extentmap"
)

// flushBatchBytes is the size of the batches in which an overlay goes to the disk.
const flushBatchBytes = 1 << 20

// Share is the percentage of the disk's memory beyond which an overlay takes no more.
type Share int64

const (
	// FileShare is for files whose writers block without it.
	FileShare Share = 100
	// ImageShare leaves memory to those, because a save can be repeated.
	ImageShare Share = 75
)

// Overlay holds in memory the ranges of one file that its disk has not taken. It is safe for concurrent use.
type Overlay struct {
	disk  *Disk
	share Share
	// sizeBytes is the total length of extents.
	sizeBytes atomic.Int64

	mu      sync.RWMutex
	extents extentmap.Map
	// memory has the extents at their offsets. It is nil if there is none.
	memory *os.File
}

// NewOverlay returns an empty overlay, which holds no resource until it is written.
func (d *Disk) NewOverlay(share Share) *Overlay { return &Overlay{disk: d, share: share} }

// WriteAt stores all of data, or returns an error that wraps ErrAvoided.
func (o *Overlay) WriteAt(data []byte, offset int64) (err error) {
	if o.disk == nil {
		return ErrAvoided
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	extent := extentmap.Extent{Start: uint64(offset), End: uint64(offset) + uint64(len(data)), Owner: 1}
	newBytes, maxBytes := int64(o.extents.ListGaps(extent.Start, extent.End).CountBytes()), o.disk.maxMemoryBytes*int64(o.share)/100
	if o.disk.usedMemoryBytes.Add(newBytes) > maxBytes && newBytes > 0 {
		err = fmt.Errorf("its %d bytes are in use", maxBytes)
	} else if err = o.createMemoryLocked(); err == nil {
		_, err = o.memory.WriteAt(data, offset)
	}
	if err != nil {
		o.disk.usedMemoryBytes.Add(-newBytes)
		return fmt.Errorf("%w, and the memory that replaces it cannot take %d bytes: %w", ErrAvoided, newBytes, err)
	}
	o.extents.Assign(extent)
	o.sizeBytes.Add(newBytes)
	return nil
}

func (o *Overlay) createMemoryLocked() error {
	if o.memory == nil {
		descriptor, err := unix.MemfdCreate("disk-overlay", unix.MFD_CLOEXEC)
		if err != nil {
			return os.NewSyscallError("memfd_create", err)
		}
		o.memory = os.NewFile(uintptr(descriptor), "disk-overlay")
	}
	return nil
}

// IsEmpty reports whether the overlay has no range.
func (o *Overlay) IsEmpty() bool { return o.sizeBytes.Load() == 0 }

// Overlaps reports whether the overlay has any of the length bytes at offset.
func (o *Overlay) Overlaps(offset, length int64) bool {
	o.mu.RLock()
	defer o.mu.RUnlock()
	first, last := o.extents.FindOverlap(uint64(offset), uint64(offset+length))
	return first < last
}

// ReadAt fills data from the overlay, and has readGap fill each part that the overlay lacks.
func (o *Overlay) ReadAt(data []byte, offset int64, readGap func(part []byte, offset int64) error) (err error) {
	start, end := uint64(offset), uint64(offset)+uint64(len(data))
	o.mu.RLock()
	gaps := o.extents.ListGaps(start, end)
	for _, extent := range o.extents.Clip(start, end) {
		if err == nil {
			_, err = o.memory.ReadAt(data[extent.Start-start:extent.End-start], int64(extent.Start))
		}
	}
	o.mu.RUnlock()
	for _, gap := range gaps {
		if err == nil {
			err = readGap(data[gap.Start-start:gap.End-start], int64(gap.Start))
		}
	}
	return err
}

// DiscardRange frees the length bytes at offset.
func (o *Overlay) DiscardRange(offset, length int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.memory == nil || length == 0 {
		return
	}
	discarded := extentmap.Extent{Start: uint64(offset), End: uint64(offset + length)}
	freedBytes := int64(o.extents.Clip(discarded.Start, discarded.End).CountBytes())
	o.disk.usedMemoryBytes.Add(-freedBytes)
	o.sizeBytes.Add(-freedBytes)
	if o.extents.Assign(discarded); len(o.extents) == 0 {
		o.memory.Close()
		o.memory = nil
		return
	}
	// Only the use of memory depends on the hole.
	_ = unix.Fallocate(int(o.memory.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

// DiscardAll empties the overlay.
func (o *Overlay) DiscardAll() { o.DiscardRange(0, 1<<62) }

// Chunk is a part of a file.
type Chunk struct {
	Data   []byte
	Offset int64
}

// Flush passes the overlay's contents to write in the order of their offsets, and discards each batch that write has taken. The
// caller must not change the contents meanwhile.
func (o *Overlay) Flush(write func([]Chunk) error) error {
	for {
		batch, err := o.readFirstBatch()
		if err != nil || len(batch) == 0 {
			return err
		}
		if err := write(batch); err != nil {
			return err
		}
		// Another writer may have added a range between two chunks.
		for _, chunk := range batch {
			o.DiscardRange(chunk.Offset, int64(len(chunk.Data)))
		}
	}
}

func (o *Overlay) readFirstBatch() (batch []Chunk, err error) {
	o.mu.RLock()
	defer o.mu.RUnlock()
	remainingBytes := uint64(flushBatchBytes)
	for _, extent := range o.extents {
		chunk := Chunk{make([]byte, min(extent.End-extent.Start, remainingBytes)), int64(extent.Start)}
		if _, err := o.memory.ReadAt(chunk.Data, chunk.Offset); err != nil {
			return nil, err
		}
		if batch, remainingBytes = append(batch, chunk), remainingBytes-uint64(len(chunk.Data)); remainingBytes == 0 {
			break
		}
	}
	return batch, nil
}
