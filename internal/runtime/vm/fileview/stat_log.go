package fileview

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// The layout of struct segment in guest/src/stat_log.c.
const (
	maxFileSystemCount  = 32
	statLogTextOffset   = 2*8 + 4*maxFileSystemCount + 8<<16
	statLogTextBytes    = 4 << 20
	statLogSegmentBytes = 5 << 20

	// StatLogBytes is the size of the log, which is sparse.
	StatLogBytes = 32 * statLogSegmentBytes
)

// ignoredFileSystems are the types whose inode numbers come from a server, or describe the kernel's objects.
var ignoredFileSystems = [maxFileSystemCount]uint32{
	unix.FUSE_SUPER_MAGIC, unix.NFS_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC,
	0x0bd00bd0, // Lustre
	0x47504653, // GPFS
	0x19830326, // BeeGFS
	unix.PROC_SUPER_MAGIC, unix.SYSFS_MAGIC, unix.CGROUP_SUPER_MAGIC, unix.CGROUP2_SUPER_MAGIC,
	unix.PIPEFS_MAGIC, unix.SOCKFS_MAGIC, unix.ANON_INODE_FS_MAGIC, unix.NSFS_MAGIC,
}

// HasLocalInodeNumbers reports whether another host can have the same files with other inode numbers.
func HasLocalInodeNumbers(fileSystem *unix.Statfs_t) bool {
	return !slices.Contains(ignoredFileSystems[:], uint32(fileSystem.Type))
}

// CreateStatLog creates the file in which the guest library records the host files that it has passed to
// stat. Every user can write to it, so its directory must be private.
func CreateStatLog(path string) error {
	header, err := binary.Append(make([]byte, 2*8), binary.NativeEndian, ignoredFileSystems)
	// Guests run as other users, so the mode must not depend on the umask.
	return errors.Join(err, os.WriteFile(path, header, 0o600), os.Chmod(path, 0o666), os.Truncate(path, StatLogBytes))
}

// StopStatLog makes the guest library ignore the common local file systems too.
func StopStatLog(path string) error {
	types := ignoredFileSystems
	copy(types[slices.Index(types[:], 0):], []uint32{
		unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.OVERLAYFS_SUPER_MAGIC,
		unix.TMPFS_MAGIC, unix.SQUASHFS_MAGIC, unix.EROFS_SUPER_MAGIC_V1, unix.V9FS_MAGIC,
		0x2fc12fc1, // ZFS
	})
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(binary.Write(io.NewOffsetWriter(file, 2*8), binary.NativeEndian, types), file.Close())
}

// ReadStatLog returns the guest paths in a file from CreateStatLog. One may be incomplete, or made up by the guest.
func ReadStatLog(path string) ([]string, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var paths []string
	for offset := int64(0); offset < StatLogBytes; offset += statLogSegmentBytes {
		var length uint64
		segment := io.NewSectionReader(file, offset, statLogSegmentBytes)
		err = binary.Read(segment, binary.NativeEndian, &length)
		text := make([]byte, min(length, statLogTextBytes))
		if err == nil {
			_, err = segment.ReadAt(text, statLogTextOffset)
		}
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
		if length == 0 {
			break
		}
		paths = append(paths, strings.FieldsFunc(string(text), func(character rune) bool { return character == 0 })...)
	}
	return slices.DeleteFunc(paths, func(path string) bool { return path[0] != '/' }), nil
}
