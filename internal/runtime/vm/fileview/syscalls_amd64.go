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

// StatCall is a call of ListStatSyscalls in the form of fstatat.
type StatCall struct {
	Directory int32
	// PathAddress is 0 if the call has no path.
	PathAddress uint64
	Flags       uint64
}

// DecodeStatCall returns the arguments of call.
func DecodeStatCall(call Call) StatCall {
	switch _, number, arguments := call.GetRequest(); number {
	case unix.SYS_STAT:
		return StatCall{unix.AT_FDCWD, arguments[0], 0}
	case unix.SYS_LSTAT:
		return StatCall{unix.AT_FDCWD, arguments[0], unix.AT_SYMLINK_NOFOLLOW}
	case unix.SYS_FSTAT:
		return StatCall{int32(arguments[0]), 0, unix.AT_EMPTY_PATH}
	case unix.SYS_STATX:
		return StatCall{int32(arguments[0]), arguments[1], arguments[2]}
	default:
		return StatCall{int32(arguments[0]), arguments[1], arguments[3]}
	}
}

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
