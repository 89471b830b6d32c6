package transfer

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

const (
	// BackupSuffix is appended to a version that the job did not start from, before the job's replaces it.
	BackupSuffix = ".replaced"
	// TemporaryPrefix begins the name of a file that a transfer has not finished.
	TemporaryPrefix   = ".gang-partial-"
	digestBufferBytes = 1 << 20
)

// getTemporaryPrefix returns the prefix that only this job's transfers use.
func (a *applier) getTemporaryPrefix() string {
	return fmt.Sprintf("%s%016x-", TemporaryPrefix, xxh3.HashString(a.changes.InputID))
}

func (a *applier) newTemporaryPath(localDirectory string) string {
	return path.Join(localDirectory, a.getTemporaryPrefix()+rand.Text())
}

// removeTemporaryFiles removes what a killed transfer of this job left in localDirectory.
func (a *applier) removeTemporaryFiles(localDirectory string) {
	prefix := a.getTemporaryPrefix()
	for _, name := range a.listNames(localDirectory) {
		if localPath := path.Join(localDirectory, name); strings.HasPrefix(name, prefix) && !a.isLocked(localPath) {
			// A failure only leaves the file for the next transfer.
			_ = a.root.Remove(localPath)
		}
	}
}

func (a *applier) isLocked(localPath string) bool {
	file, err := a.root.OpenFile(localPath, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	return errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
}

// installEntry moves temporaryPath to localPath. Another transfer, or the user, may write localPath
// at the same time, so no step overwrites a version that was not examined.
func (a *applier) installEntry(entry *jobfspb.Entry, temporaryPath, localPath string) error {
	for {
		existing, err := a.root.Lstat(localPath)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			if err := a.root.renameExclusively(temporaryPath, localPath); !errors.Is(err, fs.ErrExist) {
				return err
			}
		case err != nil:
			return err
		case a.isReplaceable(entry, temporaryPath, localPath, existing):
			if existing.Mode().Type() == fs.ModeSymlink && dirformat.IsRegular(entry.Mode) {
				a.addWarning(fmt.Sprintf("replaced the symbolic link %q with the file that the job wrote; the link's target is unchanged", localPath))
			}
			return a.replaceVersion(temporaryPath, localPath, existing)
		default:
			if err := a.moveToBackup(localPath, localPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		if err := a.stream.ctx.Err(); err != nil {
			return err
		}
	}
}

// replaceVersion moves temporaryPath to localPath, and keeps what was there unless it is still expected.
func (a *applier) replaceVersion(temporaryPath, localPath string, expected fs.FileInfo) error {
	err := a.root.renameWithFlags(temporaryPath, localPath, unix.RENAME_EXCHANGE)
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, fs.ErrNotExist) {
		return a.root.Rename(temporaryPath, localPath)
	}
	if err != nil || a.hasVersion(temporaryPath, expected) {
		return err
	}
	if err = a.moveToBackup(temporaryPath, localPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		// The caller removes temporaryPath.
		return errors.Join(err, a.root.renameWithFlags(temporaryPath, localPath, unix.RENAME_EXCHANGE))
	}
	return nil
}

// moveToBackup renames sourcePath to the first unused backup name of localPath.
func (a *applier) moveToBackup(sourcePath, localPath string) error {
	directory, name := path.Split(localPath)
	for index, suffix := 2, BackupSuffix; ; index, suffix = index+1, fmt.Sprint(BackupSuffix, "-", index) {
		backupPath := directory + name[:min(len(name), dirformat.MaxNameLength-len(suffix))] + suffix
		err := a.root.renameExclusively(sourcePath, backupPath)
		if err == nil && a.options.KeepsOtherOutput {
			a.appendWarning(fmt.Sprintf("the existing version of %q may be the result of another job; that version is now %q", localPath, backupPath))
		} else if err == nil {
			a.appendWarning(fmt.Sprintf("the job did not start from the existing version of %q; that version is now %q", localPath, backupPath))
		}
		if !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
}

// isReplaceable reports whether nothing is lost if temporaryPath replaces existing.
func (a *applier) isReplaceable(entry *jobfspb.Entry, temporaryPath, localPath string, existing fs.FileInfo) bool {
	switch {
	case existing.IsDir():
		return false
	case a.readOrigin(localPath, existing).isOutput():
		return true
	case entry.ReplacedInput != nil && a.isUnchangedInput(entry.ReplacedInput, localPath, existing) && !a.isProtectedOutput(localPath, existing):
		return true
	case dirformat.IsPipe(entry.Mode):
		return existing.Mode().Type() == fs.ModeNamedPipe
	case dirformat.IsSymlink(entry.Mode):
		return a.hasLinkTarget(localPath, entry.SymlinkTarget)
	case !existing.Mode().IsRegular() || uint64(existing.Size()) != entry.Size:
		return false
	}
	digest, err := a.computeDigest(temporaryPath, entry.Size)
	return err == nil && a.hasDigest(localPath, existing, digest)
}

// isUnchangedInput reports whether localPath, which info describes, is the input as it was uploaded.
func (a *applier) isUnchangedInput(input *jobfspb.Entry, localPath string, info fs.FileInfo) bool {
	switch {
	case len(input.SourceSymlinkTarget) > 0:
		return a.hasLinkTarget(localPath, input.SourceSymlinkTarget)
	case dirformat.IsDirectory(input.Mode):
		return info.IsDir()
	case dirformat.IsPipe(input.Mode):
		return info.Mode().Type() == fs.ModeNamedPipe
	}
	return info.Mode().IsRegular() && uint64(info.Size()) == input.Size &&
		(info.ModTime().UnixNano() == input.ModificationTime || a.readOrigin(localPath, info) == originExisting) &&
		(len(input.ContentDigest) == 0 || a.hasDigest(localPath, info, input.ContentDigest))
}

func (a *applier) hasLinkTarget(localPath string, expected []byte) bool {
	target, err := a.root.Readlink(localPath)
	return err == nil && target == string(expected)
}

// hasDigest reports whether localPath has the expected contents, and did not change while it was read.
func (a *applier) hasDigest(localPath string, info fs.FileInfo, expected []byte) bool {
	actual, err := a.computeDigest(localPath, uint64(info.Size()))
	return err == nil && bytes.Equal(actual, expected) && a.hasVersion(localPath, info)
}

func (a *applier) hasVersion(localPath string, expected fs.FileInfo) bool {
	actual, err := a.root.Lstat(localPath)
	return err == nil && os.SameFile(actual, expected) && actual.Size() == expected.Size() && actual.ModTime().Equal(expected.ModTime())
}

func (a *applier) computeDigest(localPath string, size uint64) ([]byte, error) {
	file, err := a.root.Open(localPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	digest := NewContentDigest()
	err = readSparseFile(file, size, a.buffer, func(data []byte, offset uint64) error {
		digest.AddData(data, offset)
		return nil
	})
	return digest.GetSum(), err
}
