package fusedev

import (
	"bytes"
	"encoding/binary"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Opcodes of linux/fuse.h.
const (
	OpLookup      = 1
	opForget      = 2
	OpGetattr     = 3
	OpSetattr     = 4
	OpReadlink    = 5
	OpSymlink     = 6
	OpMknod       = 8
	OpMkdir       = 9
	OpUnlink      = 10
	OpRmdir       = 11
	OpRename      = 12
	OpLink        = 13
	OpOpen        = 14
	OpRead        = 15
	OpWrite       = 16
	OpStatfs      = 17
	OpRelease     = 18
	OpFsync       = 20
	OpFlush       = 25
	opInit        = 26
	OpOpendir     = 27
	OpReaddir     = 28
	OpReleasedir  = 29
	OpFsyncdir    = 30
	OpGetlk       = 31
	OpSetlk       = 32
	OpSetlkw      = 33
	OpAccess      = 34
	OpCreate      = 35
	OpInterrupt   = 36
	opBatchForget = 42
	OpFallocate   = 43
	OpRename2     = 45
	OpLseek       = 46
)

// direntHeaderSize is the size of struct fuse_dirent without the name.
const direntHeaderSize = 24

// Request identifies a request of the kernel. It can be answered once, from any goroutine.
type Request struct {
	fuse.InHeader
	device *Device
}

// Decode copies the structure T, which begins with a fuse.InHeader, from the start of message and
// returns the bytes after it. Fields that an older kernel does not send are zero.
func Decode[T any](message []byte) (input T, rest []byte) {
	length := copy(getBytes(&input), message)
	return input, message[length:]
}

// CutName returns a copy of the NUL-terminated name at the start of data, and the bytes after it.
func CutName(data []byte) (name, rest []byte) {
	name, rest, _ = bytes.Cut(data, []byte{0})
	return bytes.Clone(name), rest
}

func getBytes[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

// Reply answers request with a structure of the kernel's ABI.
func Reply[T any](request Request, output *T) { request.ReplyBytes(getBytes(output)) }

// ReplyBytes answers the request with data.
func (r Request) ReplyBytes(data []byte) { r.reply(0, data) }

// ReplyStatus answers the request with errno, or with success and no data if errno is 0.
func (r Request) ReplyStatus(errno unix.Errno) { r.reply(errno, nil) }

func (r Request) reply(errno unix.Errno, data []byte) {
	r.device.writeReply(r.Unique, errno, data)
	r.device.waits.endRequest(r.Opcode)
}

// GetDirentSize returns the number of bytes that AppendDirent appends for a name of nameLength bytes.
func GetDirentSize(nameLength int) int { return (direntHeaderSize + nameLength + 7) &^ 7 }

// AppendDirent appends a struct fuse_dirent. Reading at nextOffset continues after this entry.
func AppendDirent(data, name []byte, inode, nextOffset uint64, mode uint32) []byte {
	data = binary.NativeEndian.AppendUint64(data, inode)
	data = binary.NativeEndian.AppendUint64(data, nextOffset)
	data = binary.NativeEndian.AppendUint32(data, uint32(len(name)))
	data = binary.NativeEndian.AppendUint32(data, mode&unix.S_IFMT>>12)
	data = append(data, name...)
	return append(data, make([]byte, GetDirentSize(len(name))-direntHeaderSize-len(name))...)
}
