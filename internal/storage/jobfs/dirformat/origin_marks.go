package dirformat

import "golang.org/x/sys/unix"

const (
	// OriginAttributePrefix begins the extended attributes with which a transfer marks what it has written. The value for
	// a directory is one byte for the kind of the mark, followed by the job's input ID.
	OriginAttributePrefix = "user.gang.origin."
	// UnmarkedDirectoryPermissions are those of a directory from its creation by a transfer until it has its mark.
	UnmarkedDirectoryPermissions = unix.S_ISVTX | unix.S_IRWXU
)
