package fileview

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

var (
	// statBufferIndexes holds the index of the result argument of each call that reports an identity.
	statBufferIndexes = map[int]int{unix.SYS_STAT: 1, unix.SYS_FSTAT: 1, unix.SYS_LSTAT: 1, unix.SYS_NEWFSTATAT: 2, unix.SYS_STATX: 4}
	directorySyscalls = []int{unix.SYS_GETDENTS, unix.SYS_GETDENTS64}
)

// appendRecord appends a struct linux_dirent64, or a struct linux_dirent if number is that of getdents.
func appendRecord(buffer []byte, number int, entry record) []byte {
	length := getRecordLength(entry.name)
	data := make([]byte, length)
	binary.NativeEndian.PutUint64(data, entry.inode)
	binary.NativeEndian.PutUint64(data[recordNextOffset:], uint64(entry.nextOffset))
	binary.NativeEndian.PutUint16(data[recordLengthOffset:], uint16(length))
	if number == unix.SYS_GETDENTS {
		copy(data[recordTypeOffset:], entry.name)
		data[length-1] = entry.kind
	} else {
		data[recordTypeOffset] = entry.kind
		copy(data[recordNameOffset:], entry.name)
	}
	return append(buffer, data...)
}
