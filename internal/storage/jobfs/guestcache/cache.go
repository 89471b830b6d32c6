// Package guestcache is the agent's side of the memory in which libgang.so reads and writes leased
// files of the job directory without a FUSE request. See journal/small-file-calls.md.
//
// The agent grants a slot for one file. The guest commits each write with one compare-and-swap of the
// slot's state, which fails once the grant is revoked; it then repeats the call through the kernel. So
// the agent never depends on the guest's progress, and a guest may be frozen or killed at any instruction.
//
// The guest can write any bytes to the memory and can truncate it. Both affect only its own job.
package guestcache

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pendingTimeout is how long Collect waits for the guest to finish a write, in order to keep the grant.
const pendingTimeout = 50 * time.Microsecond

// ErrDamaged reports that the cache's file was truncated or cannot be read.
var ErrDamaged = errors.New("the file cache of the guest library was truncated or is unreadable")

// WriteHandler receives written bytes, which are valid during the call.
type WriteHandler func(offset uint64, data []byte, modificationTime int64)

// Ranges are Count ranges of Length bytes, one at each multiple of Stride from Start. Stride is at least Length.
type Ranges struct{ Start, Length, Stride, Count uint64 }

// Overlaps reports whether a byte of [start, end) is in r.
func (r Ranges) Overlaps(start, end uint64) bool {
	if r.Count == 0 {
		return false
	}
	var index uint64 // Of the first range that ends after start.
	if start >= r.Start+r.Length {
		index = (start-r.Start-r.Length)/r.Stride + 1
	}
	return index < r.Count && r.Start+index*r.Stride < end
}

// Grant is what the guest may do with a file.
type Grant struct {
	Inode, Size uint64
	IsWritable  bool
	// If Ranges is set, the guest may only write within it, and does not know Size.
	Ranges Ranges
}

// IsLog reports whether the slot is a log of writes, and caches no contents.
func (g Grant) IsLog() bool { return g.Ranges.Count > 0 }

// Cache is the memory shared with one VM. It is not safe for concurrent use.
type Cache struct {
	file        *os.File
	mapping     []byte
	layout      *fileLayout
	isAllocated [SlotCount]bool
}

// Create creates the cache of the mount with the given device number. Every user can write to the file
// at path, so its directory must be private.
func Create(path string, device uint64) (*Cache, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, fmt.Errorf("create file cache: %w", err)
	}
	c := &Cache{file: file}
	_, err = file.Write(make([]byte, controlBytes))
	if err = errors.Join(err, file.Truncate(int64(fileBytes)), file.Chmod(0o666)); err == nil {
		c.mapping, err = unix.Mmap(int(file.Fd()), 0, fileBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create file cache %s: %w", path, err), file.Close(), os.Remove(path))
	}
	c.layout = (*fileLayout)(unsafe.Pointer(&c.mapping[0]))
	c.layout.device.Store(device)
	return c, nil
}

// Close releases the memory. The file stays.
func (c *Cache) Close() error { return errors.Join(unix.Munmap(c.mapping), c.file.Close()) }

// recoverFault turns a memory fault into ErrDamaged. Defer it with the result of debug.SetPanicOnFault(true).
func recoverFault(previousSetting bool, err *error) {
	debug.SetPanicOnFault(previousSetting)
	switch cause := recover().(type) {
	case nil:
	case interface{ Addr() uintptr }:
		*err = ErrDamaged
	default:
		panic(cause)
	}
}

// Grant lets the guest use a revoked slot. It fails while a call of the guest still uses the
// slot, and if the disk has no room for it.
func (c *Cache) Grant(slotIndex int, grant Grant) (isGranted bool, err error) {
	defer recoverFault(debug.SetPanicOnFault(true), &err)
	slot := &c.layout.slots[slotIndex]
	if slot.state.Load()&flagLocked != 0 || !c.allocateSlot(slotIndex) {
		return false, nil
	}
	clear(slot.blocks[:])
	c.layout.inodes[slotIndex].Store(grant.Inode)
	slot.ranges = grant.Ranges
	state := grant.Size<<sizeShift | flagGranted
	switch {
	case grant.IsLog():
		state = flagGranted | flagWritable | flagLog
	case grant.IsWritable:
		state |= flagWritable
	}
	slot.state.Store(state)
	return true, nil
}

// allocateSlot reserves disk space, without which a store to the slot could raise SIGBUS.
func (c *Cache) allocateSlot(slotIndex int) bool {
	if !c.isAllocated[slotIndex] {
		const length = int64(unsafe.Sizeof(slotData{}))
		c.isAllocated[slotIndex] = unix.Fallocate(int(c.file.Fd()), unix.FALLOC_FL_KEEP_SIZE, controlBytes+int64(slotIndex)*length, length) == nil
	}
	return c.isAllocated[slotIndex]
}

// Revoke ends a grant, and passes the writes that were committed since the last Collect to handle.
func (c *Cache) Revoke(slotIndex int, handle WriteHandler) (err error) {
	defer recoverFault(debug.SetPanicOnFault(true), &err)
	c.readWrites(slotIndex, c.layout.slots[slotIndex].state.And(^uint64(flagGranted)), handle)
	c.layout.inodes[slotIndex].Store(0)
	return nil
}

// Collect passes the committed writes of a granted slot to handle. It revokes the grant if the guest
// stays in the middle of a write.
func (c *Cache) Collect(slotIndex int, handle WriteHandler) (isGranted bool, err error) {
	defer recoverFault(debug.SetPanicOnFault(true), &err)
	slot := &c.layout.slots[slotIndex]
	if slot.state.Load()&flagDirty == 0 {
		return true, nil
	}
	for deadline := time.Now().Add(pendingTimeout); time.Now().Before(deadline); {
		state := slot.state.Load()
		collected := state &^ (flagGranted | flagDirty)
		if state&flagLog != 0 {
			collected &= 1<<sizeShift - 1
		}
		if state&flagPending == 0 && slot.state.CompareAndSwap(state, collected) {
			c.readWrites(slotIndex, state, handle)
			slot.state.Or(flagGranted)
			return true, nil
		}
	}
	return false, c.Revoke(slotIndex, handle)
}

// readWrites passes to handle the log, or else the dirty ranges, joining adjacent ones, and the pending write.
// The guest can commit no further write.
func (c *Cache) readWrites(slotIndex int, state uint64, handle WriteHandler) {
	if state&flagDirty == 0 {
		return
	}
	slot, data := &c.layout.slots[slotIndex], &c.layout.data[slotIndex]
	modificationTime := slot.modificationTime.Load()
	if state&flagLog != 0 {
		readLog(data.ring[:min(state>>sizeShift, ringBytes)], modificationTime, handle)
		return
	}
	var runOffset uint64
	var runStart, runEnd int
	endRun := func() {
		if runStart < runEnd {
			handle(runOffset, data.ring[runStart:runEnd], modificationTime)
		}
	}
	for position := range slot.blocks {
		block := &slot.blocks[position]
		if block.dirty.Load() == 0 {
			continue
		}
		dirty := block.dirty.Swap(0)
		start, end := min(int(dirty&0xffff), blockBytes), min(int(dirty>>16), blockBytes)
		offset, ringStart := block.index.Load()*blockBytes+uint64(start), position*blockBytes+start
		if ringStart != runEnd || offset != runOffset+uint64(runEnd-runStart) {
			endRun()
			runOffset, runStart = offset, ringStart
		}
		runEnd = position*blockBytes + end
	}
	endRun()
	if state&flagPending != 0 {
		handle(slot.pendingOffset.Load(), data.pending[:min(slot.pendingLength.Load(), MaxWriteBytes)], modificationTime)
	}
}

func readLog(log []byte, modificationTime int64, handle WriteHandler) {
	for len(log) > recordHeaderBytes {
		offset, length := binary.NativeEndian.Uint64(log), binary.NativeEndian.Uint64(log[8:])
		log = log[recordHeaderBytes:]
		length = min(length, uint64(len(log)))
		if length > 0 {
			handle(offset, log[:length], modificationTime)
		}
		log = log[length:]
	}
}

// GetLockedSlots returns a bit for each slot that a call of the frozen guest is using.
func (c *Cache) GetLockedSlots() (slotMask uint64, err error) {
	defer recoverFault(debug.SetPanicOnFault(true), &err)
	for index := range c.layout.slots {
		if c.layout.slots[index].state.Load()&flagLocked != 0 {
			slotMask |= 1 << index
		}
	}
	return slotMask, nil
}

// SetLockedSlots keeps the slots of GetLockedSlots from being granted until the restored calls end.
func (c *Cache) SetLockedSlots(slotMask uint64) (err error) {
	defer recoverFault(debug.SetPanicOnFault(true), &err)
	for index := range c.layout.slots {
		if slotMask&(1<<index) != 0 {
			c.layout.slots[index].state.Or(flagLocked)
		}
	}
	return nil
}
