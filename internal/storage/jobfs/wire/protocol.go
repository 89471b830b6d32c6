package wire

import (
	"errors"
	"io"
	"math"
	"os"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
)

// ErrDisconnected reports that the connection between a client and the server was lost.
var ErrDisconnected = errors.New("job directory connection lost")

// MaxLeaseCacheSize bounds the number of cached inodes and names. A full cache is emptied, which
// needs no message: a client acknowledges every recall, whether or not it still has the lease.
const MaxLeaseCacheSize = 1 << 14

// NamespaceInode stands for the names and permissions of all directories. Every host that creates a file
// ends the leases on its directory, but only a directory's removal, renaming or chmod ends this one.
const NamespaceInode = math.MaxUint64

// ReadHostFile returns fewer than length bytes at the end of the file. It fails if file is nil.
func ReadHostFile(file *os.File, offset uint64, length int) (*Buffer, error) {
	buffer := NewBuffer(length)
	count, err := file.ReadAt(buffer.Bytes(), int64(offset))
	if err != nil && !errors.Is(err, io.EOF) {
		buffer.Release()
		return nil, err
	}
	buffer.Truncate(count)
	return buffer, nil
}

// ErrClosed reports the use of a closed server or client, or of a disconnected mount.
var ErrClosed = errors.New("job directory is closed")

// DelegatedInodeCount is the number of files that a client may create after each delegation.
const DelegatedInodeCount = 1024

// MaxPredictedCount bounds the ranges that one request leases.
const MaxPredictedCount = 1024

// ClipRead returns the part of a read that lies within a file of the given size.
func ClipRead(offset, length, size uint64) (start, end uint64) {
	return offset, offset + min(length, size-min(size, offset))
}

// GetWriteOffset returns where a write of length bytes begins in a file of the given size.
func GetWriteOffset(requestedOffset uint64, isAppend bool, length int, size uint64) (offset uint64, isWithinLimit bool) {
	offset = requestedOffset
	if isAppend {
		offset = size
	}
	return offset, offset <= dirformat.MaxFileSize-uint64(length)
}

// ProtocolVersion must be equal in a client and its server.
const ProtocolVersion = 4

// GuestError is the only kind of error that a guest sees. It is distinct from unix.Errno, so that an
// error of the server's own storage can never be mistaken for one.
type GuestError unix.Errno

func (e GuestError) Error() string { return unix.Errno(e).Error() }
