package guestcache

import (
	"sync/atomic"
	"unsafe"
)

// This file mirrors guest/src/file_cache.c. A saved rank keeps its guest library, so another
// layout needs another path in the VM.

const (
	// SlotCount is the number of files that a Cache holds at a time.
	SlotCount = 64
	// MaxWriteBytes is the size of the largest write that the guest makes in the cache.
	MaxWriteBytes = 64 << 10

	blockBytes = 16 << 10
	blockCount = 64
	ringBytes  = blockBytes * blockCount
	// recordHeaderBytes holds the offset and the length of a log record, which its data follow.
	recordHeaderBytes = 16
	// controlBytes is the size of controlLayout, rounded up to a power of 2.
	controlBytes = 128 << 10
	fileBytes    = int(unsafe.Sizeof(fileLayout{}))
)

// A slot's state is the size of the file or of the log, shifted by sizeShift, and these flags.
const (
	// flagGranted is changed only by the agent.
	flagGranted = 1 << iota
	// flagLocked is held by one thread of the guest for the duration of a call.
	flagLocked
	// flagDirty is set by the commit of a write.
	flagDirty
	// flagPending means that a committed write may be only in slotData.pending so far.
	flagPending
	flagWritable
	// flagLog means that the ring holds log records instead of blocks.
	flagLog

	sizeShift = 8
)

// blockLayout describes the bytes of the ring at the offset (index % blockCount) * blockBytes.
type blockLayout struct {
	index atomic.Uint64
	// valid and dirty are ranges within the block: the start in the low 16 bits, and the end above.
	valid, dirty atomic.Uint32
}

type slotLayout struct {
	state                        atomic.Uint64
	modificationTime             atomic.Int64
	pendingOffset, pendingLength atomic.Uint64
	ranges                       Ranges
	_                            [8]uint64 // The guest's read-ahead state, and padding.
	blocks                       [blockCount]blockLayout
}

type controlLayout struct {
	// device is the st_dev of the mount.
	device atomic.Uint64
	_      [7]uint64
	inodes [SlotCount]atomic.Uint64
	slots  [SlotCount]slotLayout
}

type slotData struct {
	ring    [ringBytes]byte
	pending [MaxWriteBytes]byte
}

type fileLayout struct {
	controlLayout
	_    [controlBytes - unsafe.Sizeof(controlLayout{})]byte
	data [SlotCount]slotData
}
