package fusedev

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxCallBytes is the kernel's MAX_RW_COUNT, and maxVectorCount its UIO_MAXIOV.
	maxCallBytes   = 1<<31 - pageSize
	maxVectorCount = 1024
	// Bits of an entry of /proc/PID/pagemap.
	pageIsPresent, pageIsFromFile = 1 << 63, 1 << 61
)

type memoryTransfer func(pid int, local []unix.Iovec, remote []unix.RemoteIovec, flags uint) (int, error)

// transferMemory reports whether it has copied all of data. The caller's memory may be a mapping of this mount, so
// it must run on an isolated thread.
func (c SystemCall) transferMemory(transfer memoryTransfer, data []byte, vectors ...unix.RemoteIovec) bool {
	count, _ := transfer(int(c.threadID), []unix.Iovec{{Base: unsafe.SliceData(data), Len: uint64(len(data))}}, vectors, 0)
	return count == len(data)
}

// listVectors returns the buffer of a read or write.
func (d *Device) listVectors(call SystemCall) []unix.RemoteIovec {
	if !call.isVectored() {
		return []unix.RemoteIovec{{Base: uintptr(call.Arguments[1]), Len: int(min(call.Arguments[2], maxCallBytes))}}
	}
	vectors, vectorCount := new([maxVectorCount]unix.RemoteIovec), min(uint32(call.Arguments[2]), maxVectorCount)
	_ = d.runIsolated(func() error { // After a failure, the vectors are empty.
		data := getBytes(vectors)[:uintptr(vectorCount)*unsafe.Sizeof(vectors[0])]
		call.transferMemory(unix.ProcessVMReadv, data, unix.RemoteIovec{Base: uintptr(call.Arguments[1]), Len: len(data)})
		return nil
	})
	return vectors[:vectorCount]
}

func sumLengths(vectors []unix.RemoteIovec) (byteCount uint64) {
	for _, vector := range vectors {
		byteCount += min(uint64(vector.Len), maxCallBytes)
	}
	return min(byteCount, maxCallBytes)
}

// CountWriteBytes returns the length of a write. The handler must not call it.
func (d *Device) CountWriteBytes(call SystemCall) uint64 { return sumLengths(d.listVectors(call)) }

// WriteCallerWord stores value in the memory of the thread that is in call, if address is valid. The handler must not call it.
func (d *Device) WriteCallerWord(call SystemCall, address, value uint64) {
	_ = d.runIsolated(func() error { // It fails only if the mount is closed.
		call.transferMemory(unix.ProcessVMWritev, getBytes(&value), unix.RemoteIovec{Base: uintptr(address), Len: int(unsafe.Sizeof(value))})
		return nil
	})
}

// clipVectors returns the part of a buffer that has length bytes from start.
func clipVectors(vectors []unix.RemoteIovec, start, length uint64) (parts []unix.RemoteIovec) {
	for _, vector := range vectors {
		skipped := min(start, uint64(vector.Len))
		if partLength := min(uint64(vector.Len)-skipped, length); partLength > 0 {
			parts, length = append(parts, unix.RemoteIovec{Base: vector.Base + uintptr(skipped), Len: int(partLength)}), length-partLength
		}
		start -= skipped
	}
	return parts
}

// findReadOffset returns the file offset at which a read of inode began. The kernel advances a descriptor's only at the end.
func (c SystemCall) findReadOffset(inode uint64) (offset uint64, isFound bool) {
	if !c.UsesDescriptorOffset() {
		return c.Arguments[3], true
	}
	var foundInode uint64
	info, _ := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%d", c.threadID, c.GetDescriptor()))
	_, err := fmt.Sscanf(string(info), "pos: %d\nflags: %s\nmnt_id: %s\nino: %d", &offset, new(string), new(string), &foundInode)
	return offset, err == nil && foundInode == inode
}

// isAnonymous reports whether all pages of vectors are known to be private memory.
func (c SystemCall) isAnonymous(vectors []unix.RemoteIovec) bool {
	pagemap, err := unix.Open(fmt.Sprintf("/proc/%d/pagemap", c.threadID), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(pagemap)
	for _, vector := range vectors {
		firstPage, lastPage := vector.Base/pageSize, (vector.Base+uintptr(vector.Len)-1)/pageSize
		entries := make([]byte, 8*(lastPage-firstPage+1))
		_, _ = unix.Pread(pagemap, entries, int64(8*firstPage)) // What it omits counts as absent.
		for entry := range slices.Chunk(entries, 8) {
			if binary.NativeEndian.Uint64(entry)&(pageIsPresent|pageIsFromFile) != pageIsPresent {
				return false
			}
		}
	}
	return true
}

// StoreToMappedBuffer copies data, the answer to a read at offset, to the caller's buffer, unless that is private
// memory. The handler must not call it.
func (r Request) StoreToMappedBuffer(offset uint64, data []byte) {
	call := r.ReadSystemCall()
	if call.threadID == 0 || !slices.Contains([]int{unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2}, call.Number) {
		return
	}
	vectors, start := r.device.listVectors(call), uint64(0)
	if sumLengths(vectors) > uint64(len(data)) { // The request may not be the call's first.
		callOffset, isFound := call.findReadOffset(r.NodeId)
		if start = offset - callOffset; !isFound {
			return
		}
	}
	if vectors = clipVectors(vectors, start, uint64(len(data))); sumLengths(vectors) < uint64(len(data)) || call.isAnonymous(vectors) {
		return
	}
	_ = r.device.runIsolated(func() error { // After a failure, the kernel's own copy decides the result.
		// This copy also pins pages. Once it can be read back, it is in a dirty page or has been written back.
		stored := make([]byte, len(data))
		for range maxAttemptCount {
			if !call.transferMemory(unix.ProcessVMWritev, data, vectors...) || !call.transferMemory(unix.ProcessVMReadv, stored, vectors...) || bytes.Equal(stored, data) {
				break
			}
		}
		return nil
	})
}
