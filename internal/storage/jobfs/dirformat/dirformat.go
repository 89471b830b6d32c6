// Package dirformat defines the limits, names and file types of a job directory. Its images, its
// mounts and its transfer streams share them.
package dirformat

import (
	"bytes"
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// Version is the format version of images and streams.
const Version = 1

// Limits of a job directory.
const (
	// MaxFileSize is the size of the largest file. Writes beyond it fail with EFBIG.
	MaxFileSize = 1 << 42
	// MaxInputEntryCount bounds the number of files, directories and links of an input directory.
	MaxInputEntryCount = 250_000
	// MaxInputBytes bounds the total size of the files of an input directory.
	MaxInputBytes = 256 << 30

	// MaxNameLength bounds one component of a path.
	MaxNameLength = unix.NAME_MAX
	// MaxPathLength bounds a path or a link's target.
	MaxPathLength = unix.PathMax - 1

	// MaxMetadataBytes bounds the server's memory, and keeps the number of files below an image's slot count.
	MaxMetadataBytes = 512 << 20
	// LinkCostBytes is what a directory entry counts against MaxMetadataBytes, besides its name.
	LinkCostBytes = 128
)

// IsValidName reports whether name can be one component of a path.
func IsValidName(name []byte) bool {
	return len(name) > 0 && len(name) <= MaxNameLength && !bytes.ContainsAny(name, "/\x00") &&
		string(name) != "." && string(name) != ".."
}

// IsDirectory reports whether mode is that of a directory.
func IsDirectory(mode uint32) bool { return mode&unix.S_IFMT == unix.S_IFDIR }

// IsRegular reports whether mode is that of a regular file.
func IsRegular(mode uint32) bool { return mode&unix.S_IFMT == unix.S_IFREG }

// IsPipe reports whether mode is that of a named pipe.
func IsPipe(mode uint32) bool { return mode&unix.S_IFMT == unix.S_IFIFO }

// IsSymlink reports whether mode is that of a symbolic link.
func IsSymlink(mode uint32) bool { return mode&unix.S_IFMT == unix.S_IFLNK }

// EncodeTime clamps instant to the years 1678 to 2262, which nanoseconds since the epoch can represent.
func EncodeTime(instant time.Time) *int64 {
	const limit = math.MaxInt64/int64(time.Second) - 1
	return new(max(-limit, min(limit, instant.Unix()))*int64(time.Second) + int64(instant.Nanosecond()))
}
