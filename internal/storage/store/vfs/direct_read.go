package vfs

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	directAlignment = 4096
	// Below minDirectReadBytes, read-ahead gains more than the page cache costs.
	minDirectReadBytes = 64 << 10
)

// ReadAt bypasses the page cache for a large range of which it has nothing. Filling it takes most of the CPU time
// of a read, and its read-ahead mostly fetches what a parallel read has too (journal/fast-loads.md).
func (f osFile) ReadAt(data []byte, offset int64) (int, error) {
	isAligned := (uintptr(unsafe.Pointer(unsafe.SliceData(data)))|uintptr(offset)|uintptr(len(data)))%directAlignment == 0
	if isAligned && len(data) >= minDirectReadBytes && f.isUncached(offset, len(data)) && f.readDirectly(data, offset) {
		return len(data), nil
	}
	return f.File.ReadAt(data, offset)
}

// isUncached tolerates the few cached pages that hold nodes. It returns false before Linux 6.5.
func (f osFile) isUncached(offset int64, length int) bool {
	var status unix.Cachestat_t
	err := unix.Cachestat(uint(f.descriptor), &unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}, &status, 0)
	return err == nil && status.Dirty+status.Writeback == 0 && 2*status.Cache*directAlignment < uint64(length)
}

// readDirectly leaves errors and the end of the file to a buffered read. No other goroutine may write through f.
func (f osFile) readDirectly(data []byte, offset int64) (isComplete bool) {
	if _, err := unix.FcntlInt(uintptr(f.descriptor), unix.F_SETFL, unix.O_DIRECT); err != nil {
		return false
	}
	length, _ := unix.Pread(f.descriptor, data, offset)
	_, err := unix.FcntlInt(uintptr(f.descriptor), unix.F_SETFL, 0)
	return err == nil && length == len(data)
}
