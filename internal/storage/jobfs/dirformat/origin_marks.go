package dirformat

import (
	"fmt"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

const (
	// OriginAttributePrefix begins the extended attributes with which a transfer marks what it has written. The value for
	// a directory is one byte for the kind of the mark, followed by the job's input ID.
	OriginAttributePrefix = "user.gang.origin."
	// UnmarkedDirectoryPermissions are those of a directory from its creation by a transfer until it has its mark.
	UnmarkedDirectoryPermissions = unix.S_ISVTX | unix.S_IRWXU
)

// GetOriginAttribute returns a different name for each hard link of a file. localPath is relative in the output directory, and absolute in another root.
func GetOriginAttribute(localPath string) string {
	return fmt.Sprintf("%s%016x", OriginAttributePrefix, xxh3.HashString(localPath))
}
