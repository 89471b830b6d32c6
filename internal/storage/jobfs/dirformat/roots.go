package dirformat

import (
	"path"
	"strings"

	"github.com/gang-cluster/gang/internal/base/pathname"
)

// A root is a directory or file that a job may change, at its true path. The top of the job directory
// is the working directory. The root /a/b is at the job path RootsDirectory/a/b.
const (
	// RootsDirectory is an entry of the top directory that listings omit.
	RootsDirectory = ".gang-roots"
	// SavedHomeDirectory, in the working directory, receives the files of the private home directories of a job that has stopped.
	SavedHomeDirectory = "gang-home"
	// MaxRootCount bounds the roots besides the working directory. Each is a mount in every VM.
	MaxRootCount = 512
)

// A job's user owns every inode. These bits of a mode, which no guest sees, keep what the submitter may not do
// to a file that the output would replace. Either also forbids changes of the inode's attributes.
const (
	// ModeUnwritable marks another user's file or directory, or one on a read-only mount.
	ModeUnwritable = 1 << 16
	// ModeUnreadable marks an empty substitute for a file or directory that could not be uploaded. It allows no access.
	ModeUnreadable = 1 << 17
	// ModeRestrictions has both bits.
	ModeRestrictions = ModeUnwritable | ModeUnreadable
)

// GetJobPath returns the job path of a clean, absolute path.
func GetJobPath(workingDirectory, truePath string) string {
	if relative, isWithin := strings.CutPrefix(truePath, workingDirectory); isWithin && pathname.IsWithin(truePath, workingDirectory) {
		return path.Join(".", relative)
	}
	return path.Join(RootsDirectory, truePath)
}

// GetTruePath is the inverse of GetJobPath.
func GetTruePath(workingDirectory, jobPath string) string {
	if IsOutside(jobPath) {
		return path.Join("/", strings.TrimPrefix(jobPath, RootsDirectory))
	}
	return path.Join(workingDirectory, jobPath)
}

// IsOutside reports whether jobPath is outside the working directory.
func IsOutside(jobPath string) bool {
	rest, hasPrefix := strings.CutPrefix(jobPath, RootsDirectory)
	return hasPrefix && (rest == "" || rest[0] == '/')
}
