package transfer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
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
	TemporaryPrefix   = dirformat.TemporaryPrefix
	digestBufferBytes = 1 << 20
)

// errVersionChanged means that a path must be examined again.
var errVersionChanged = errors.New("the file changed while it was examined")

// removeTemporaryFiles removes what a killed transfer of an earlier release, which had no lease, left in localDirectory.
func (a *applier) removeTemporaryFiles(localDirectory string) {
	prefix := fmt.Sprintf("%s%016x-", TemporaryPrefix, xxh3.HashString(a.changes.InputID))
	for _, name := range a.root.listNames(localDirectory) {
		if strings.HasPrefix(name, prefix) {
			// A failure only leaves the file for the next transfer.
			_ = a.root.Remove(path.Join(localDirectory, name))
		}
	}
}

// installEntry marks temporaryPath and moves it to localPath. Another transfer, or the user, may write localPath
// at the same time, so no step overwrites a version that was not examined.
func (a *applier) installEntry(entry *jobfspb.Entry, temporaryPath, localPath string) (origin, error) {
	for {
		existing, err := a.root.Lstat(localPath)
		if err := errors.Join(ignoreAbsence(err), a.stream.ctx.Err()); err != nil {
			return originUnknown, err
		}
		if a.isDatabaseInUse(entry, localPath, existing) {
			a.heldDatabase = localPath
		}
		kind, needsBackup := a.selectOrigin(entry, localPath, existing), existing != nil && (a.heldDatabase == localPath || !a.isOwnVersion(entry, localPath, existing))
		// Two jobs that both created a lock file have a conflict, although the files are equal.
		isLostLock := needsBackup && entry.IsExclusive && a.isInLiveBase(localPath) && !a.isInOutputOnlyDirectory(localPath)
		if needsBackup && !isLostLock && a.hasSameContents(entry, temporaryPath, localPath, existing) {
			kind, needsBackup = originDuplicate, false
		}
		a.markPath(temporaryPath, localPath, kind)
		switch err = a.lease.checkValidity(); {
		case err != nil:
		case existing == nil:
			err = a.root.renameExclusively(temporaryPath, localPath)
		case !a.mayReplace(entry, localPath, existing):
			err = ErrLeaseRevoked // The path has changed since selectLocalPath.
		case needsBackup:
			err = a.replaceWithBackup(temporaryPath, localPath, existing)
		default:
			if existing.Mode().Type() == fs.ModeSymlink && dirformat.IsRegular(entry.Mode) && dirformat.IsRegular(entry.ReplacedInput.GetMode()) && !a.readOrigin(localPath, existing).isOutput() {
				a.addWarning(fmt.Sprintf("replaced the symbolic link %q with the file that the job wrote; the link's target is unchanged", localPath))
			}
			err = a.replaceVersion(temporaryPath, localPath, existing)
		}
		if !errors.Is(err, errVersionChanged) && !errors.Is(err, fs.ErrExist) {
			return kind, err
		}
	}
}

// mayReplace reports whether existing is certain to be no newer than entry. Without a lease file, nothing stops a
// transfer that was paused, and it may find the output of the resumed job or of a successor.
func (a *applier) mayReplace(entry *jobfspb.Entry, localPath string, existing fs.FileInfo) bool {
	return a.lease.isFenced() || a.options.IsFinal && a.isOwnVersion(entry, localPath, existing) ||
		a.readOrigin(localPath, existing).isOutput() && uint64(existing.Size()) == getLocalSize(entry) && hasModificationTime(existing, entry.ModificationTime)
}

// replaceWithBackup makes the backup as a hard link if it can, so that only the fenced rename changes localPath.
func (a *applier) replaceWithBackup(temporaryPath, localPath string, expected fs.FileInfo) error {
	isLinked := a.createBackup(localPath, localPath, a.root.createHardLink) == nil
	if err := a.lease.checkValidity(); err != nil {
		return err
	} else if isLinked {
		return a.replaceVersion(temporaryPath, localPath, expected)
	}
	if err := ignoreAbsence(a.createBackup(localPath, localPath, a.root.renameExclusively)); err != nil {
		return err
	}
	return errVersionChanged
}

// replaceVersion moves temporaryPath to localPath, and keeps what was there unless it is still expected.
func (a *applier) replaceVersion(temporaryPath, localPath string, expected fs.FileInfo) error {
	switch err := a.root.renameWithFlags(temporaryPath, localPath, unix.RENAME_EXCHANGE); {
	case errors.Is(err, errors.ErrUnsupported):
		return a.replaceWithoutExchange(temporaryPath, localPath, expected)
	case errors.Is(err, fs.ErrNotExist):
		return a.root.renameExclusively(temporaryPath, localPath)
	case err != nil || a.hasVersion(temporaryPath, expected):
		return err
	}
	if !a.lease.isFenced() {
		return cmp.Or(a.root.renameWithFlags(temporaryPath, localPath, unix.RENAME_EXCHANGE), errVersionChanged)
	}
	if err := ignoreAbsence(a.createBackup(temporaryPath, localPath, a.root.renameExclusively)); err != nil {
		// The caller removes temporaryPath.
		return errors.Join(err, a.root.renameWithFlags(temporaryPath, localPath, unix.RENAME_EXCHANGE))
	}
	return nil
}

// replaceWithoutExchange is replaceVersion for NFS. A rename onto localPath would destroy a file that another program has
// just renamed there. So the old version is moved away and examined, and localPath is absent between two calls.
func (a *applier) replaceWithoutExchange(temporaryPath, localPath string, expected fs.FileInfo) error {
	directory, err := a.lease.newTemporaryPath(path.Dir(localPath))
	if err == nil {
		err = a.root.Mkdir(directory, ownerPermissions)
	}
	if err != nil {
		return err
	}
	defer func() { _ = a.root.Remove(directory) }()
	if err := a.lease.checkValidity(); err != nil {
		return err
	}
	oldPath := path.Join(directory, "replaced")
	if err := a.root.Rename(localPath, oldPath); errors.Is(err, fs.ErrNotExist) {
		return errVersionChanged
	} else if err != nil {
		return err
	}
	err = errVersionChanged
	if a.hasVersion(oldPath, expected) {
		err = a.root.renameExclusively(temporaryPath, localPath)
		if (err == nil || errors.Is(err, fs.ErrExist)) && a.hasVersion(oldPath, expected) {
			return cmp.Or(a.root.Remove(oldPath), err)
		}
	}
	if err == nil || a.root.renameExclusively(oldPath, localPath) != nil {
		return cmp.Or(ignoreAbsence(a.createBackup(oldPath, localPath, a.root.renameExclusively)), err)
	}
	return err
}

// createBackup gives sourcePath the first unused backup name of localPath, with a function that overwrites nothing.
func (a *applier) createBackup(sourcePath, localPath string, createName func(oldPath, newPath string) error) error {
	source, err := a.root.Lstat(sourcePath)
	if err != nil {
		return err
	}
	directory, name := path.Split(localPath)
	for index, suffix := 2, BackupSuffix; ; index, suffix = index+1, fmt.Sprint(BackupSuffix, "-", index) {
		backupPath := directory + name[:min(len(name), dirformat.MaxNameLength-len(suffix))] + suffix
		switch err := createName(sourcePath, backupPath); {
		case errors.Is(err, fs.ErrExist) && !a.hasVersion(backupPath, source):
			continue
		case err != nil && !errors.Is(err, fs.ErrExist):
			return err
		}
		switch a.recordBackup(localPath, backupPath); {
		case a.isInOutputOnlyDirectory(localPath):
			a.appendWarning(fmt.Sprintf("the job replaced %q in an output-only directory; the existing version is now %q", localPath, backupPath))
		case a.heldDatabase == localPath:
			a.addConflict(fmt.Sprintf("another program has the SQLite database %q open, and does not see the job's changes until it reconnects; its version is now %q", localPath, backupPath), backupPath)
		case a.isInLiveBase(localPath) && !a.isStagedLog(localPath):
			a.addConflict(fmt.Sprintf("the job did not start from the existing version of %q, which changed while the job ran; that version is now %q", localPath, backupPath), backupPath)
		case !a.options.KeepsOutputBefore.IsZero():
			a.appendWarning(fmt.Sprintf("the existing version of %q may be the result of another job; that version is now %q", localPath, backupPath))
		default:
			a.appendWarning(fmt.Sprintf("the job did not start from the existing version of %q; that version is now %q", localPath, backupPath))
		}
		return nil
	}
}

// isOwnVersion reports whether existing is the job's earlier output, or an input or a cache that it may overwrite.
func (a *applier) isOwnVersion(entry *jobfspb.Entry, localPath string, existing fs.FileInfo) bool {
	input := entry.ReplacedInput
	if entry.FollowsRemoval && input != nil && a.record.appliedChanges[computeRemovalKey(input)] {
		input = nil // Someone has put it back, and the job has not seen it since.
	}
	return !existing.IsDir() && !a.hasProtectedBeginning(localPath, existing) && (a.readOrigin(localPath, existing).isOutput() || dirformat.IsBytecodeCache(localPath) && a.isInLiveBase(localPath) ||
		input != nil && !input.HasChangedUnderLock && !a.keepsInputs && !a.isProtectedInput(input) && !a.isProtectedOutput(input, localPath, existing) && a.isUnchangedInput(input, localPath, existing))
}

// hasSameContents reports whether existing equals entry, which is at temporaryPath.
func (a *applier) hasSameContents(entry *jobfspb.Entry, temporaryPath, localPath string, existing fs.FileInfo) bool {
	switch {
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
	return a.resemblesInput(input, localPath, info) && (!info.Mode().IsRegular() || len(input.ContentDigest) == 0 || a.hasDigest(localPath, info, input.ContentDigest))
}

// resemblesInput is isUnchangedInput without reading the file.
func (a *applier) resemblesInput(input *jobfspb.Entry, localPath string, info fs.FileInfo) bool {
	switch {
	case len(input.SourceSymlinkTarget) > 0:
		return a.hasLinkTarget(localPath, input.SourceSymlinkTarget)
	case dirformat.IsDirectory(input.Mode):
		return info.IsDir()
	case dirformat.IsPipe(input.Mode):
		return info.Mode().Type() == fs.ModeNamedPipe
	}
	if previous := a.statusesBeforeAppend[getFileIdentity(info)]; previous != nil {
		info = previous // The job had ended this hard link before it appended to the other.
	}
	hasUpdatedTime := slices.ContainsFunc(a.record.updates[localPath], func(update *jobfspb.Record_Update) bool { return hasModificationTime(info, update.ModificationTime) })
	return info.Mode().IsRegular() && uint64(info.Size()) == input.Size &&
		(hasModificationTime(info, input.ModificationTime) || hasUpdatedTime || a.readOrigin(localPath, info) == originExisting)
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
	return readWithDigest(file, size, a.buffer, func([]byte, uint64) error {
		a.lease.onProgress()
		return nil
	})
}
