package livebase

import (
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
)

// maxAttributeBytes is Linux's limit for an extended attribute, and for the list of their names.
const maxAttributeBytes = 64 << 10

// ListDirectoryWriters returns the input IDs of the jobs whose transfers have marked directory. It returns an error if a
// writer may be missing from the result: the file system has no extended attributes, or a transfer is creating the directory.
func (r *Reader) ListDirectoryWriters(ctx context.Context, directory string) ([]string, error) {
	return runAsOwner(ctx, r.threads, func() (inputIDs []string, err error) {
		descriptor, err := r.openPath(directory, unix.O_RDONLY|unix.O_DIRECTORY)
		if err != nil {
			return nil, err
		}
		defer unix.Close(descriptor)
		var status unix.Stat_t
		if err := unix.Fstat(descriptor, &status); err != nil {
			return nil, err
		}
		if status.Mode&(unix.S_ISVTX|0o777) == dirformat.UnmarkedDirectoryPermissions {
			return nil, unix.EAGAIN
		}
		return listMarks(descriptor, dirformat.OriginAttributePrefix)
	}, nil)
}

// MarkState says whether a file has a mark.
type MarkState int

// The values of MarkState. It is unknown on a file system without extended attributes.
const (
	MarkUnknown MarkState = iota
	MarkAbsent
	MarkPresent
)

// FindMark examines the regular file at truePath for the mark of a transfer with inputID for localPath. A change in place keeps that.
func (r *Reader) FindMark(ctx context.Context, truePath, localPath, inputID string) MarkState {
	file, err := r.Open(ctx, truePath)
	if err != nil {
		return MarkUnknown
	}
	marks, err := runAsOwner(ctx, r.threads, func() (marks []string, err error) {
		defer file.Close()
		err = useDescriptor(file.File, func(descriptor int) (err error) {
			marks, err = listMarks(descriptor, dirformat.GetOriginAttribute(localPath))
			return err
		})
		return marks, err
	}, nil)
	switch {
	case err != nil:
		return MarkUnknown
	case slices.ContainsFunc(marks, func(mark string) bool { return strings.HasPrefix(mark, inputID+" ") }):
		return MarkPresent
	}
	return MarkAbsent
}

// listMarks returns each mark whose name has prefix, without its first byte. It begins with an input ID, which a regular file's version follows.
func listMarks(descriptor int, prefix string) (marks []string, err error) {
	// The list is empty, without an error, on a file system that has no extended attributes.
	if _, err := unix.Fgetxattr(descriptor, dirformat.OriginAttributePrefix, nil); !errors.Is(err, unix.ENODATA) {
		return nil, errors.ErrUnsupported
	}
	buffer := make([]byte, maxAttributeBytes)
	length, err := unix.Flistxattr(descriptor, buffer)
	if err != nil {
		return nil, err
	}
	for name := range strings.SplitSeq(string(buffer[:length]), "\x00") {
		if !strings.HasPrefix(name, prefix) {
			continue
		}
		if length, err = unix.Fgetxattr(descriptor, name, buffer); err != nil {
			return nil, err
		}
		marks = append(marks, string(buffer[min(1, length):length]))
	}
	return marks, nil
}

// ReadRecord returns the target of the user's symbolic link at linkPath, or else the extended attribute of the regular file at truePath, or "".
func (r *Reader) ReadRecord(ctx context.Context, truePath, attribute, linkPath string) string {
	text, _ := runAsOwner(ctx, r.threads, func() (string, error) {
		if link, err := r.openPath(linkPath, unix.O_PATH); err == nil {
			defer unix.Close(link)
			if status, _ := r.describeFile(link); status != nil && status.IsOwned {
				return string(status.SymlinkTarget), nil
			}
		}
		descriptor, err := r.openPath(truePath, unix.O_RDONLY|unix.O_NONBLOCK)
		if err != nil {
			return "", err
		}
		defer unix.Close(descriptor)
		buffer := make([]byte, unix.PathMax)
		length, err := unix.Fgetxattr(descriptor, attribute, buffer)
		return string(buffer[:max(length, 0)]), err
	}, nil)
	return text
}
