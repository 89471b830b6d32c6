package transfer

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// What a job has appended to a file of a live base, its tail, is appended to the current file, to which other jobs may have appended
// too. The file has a record for each job, so that a repeated or later transfer adds only what is missing. The outputRecord has the
// length too, for a file that someone has since taken away. A tail is staged like any other entry, and has its position in the order.

const (
	// appendLockTimeout bounds the wait for a transfer that is paused, or for a program that keeps the file locked.
	appendLockTimeout    = 30 * time.Second
	appendLockPollPeriod = 5 * time.Millisecond
	appendOpenFlags      = os.O_RDWR | os.O_APPEND | unix.O_NOFOLLOW | unix.O_NONBLOCK
)

// nonAtomicAppendTypes are the file systems whose clients implement O_APPEND by a write at the size that they have last seen.
var nonAtomicAppendTypes = []uint32{unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.AFS_FS_MAGIC}

// appendTarget is an open file that receives a tail.
type appendTarget struct {
	*applier
	file      *os.File
	localPath string
}

func getFileIdentity(info fs.FileInfo) fileIdentity {
	return fileIdentity{getStatus(info).Dev, getStatus(info).Ino}
}

// mayAppend reports whether the tail of entry is appended at localPath. Otherwise the job's whole file replaces existing, which may be nil.
func (a *applier) mayAppend(entry *jobfspb.Entry, localPath string, existing fs.FileInfo) bool {
	if entry.AppendOffset == nil || entry.GetAppendOffset() > entry.Size || !HasContents(entry) || localPath != string(entry.Path) || !a.isAtTruePath(localPath) {
		return false
	}
	if existing == nil {
		// Only a file that someone else has taken away begins anew.
		isRemovedByTransfer := len(a.listDisplacedVersions(localPath)) > 0 && a.record.tails[localPath] == nil
		return a.options.PreviousOutput != PreviousOutputComplete && (entry.GetAppendOffset() == 0 || !isRemovedByTransfer)
	}
	if !existing.Mode().IsRegular() || a.root.useDescriptor(localPath, appendOpenFlags, func(int) error { return nil }) != nil {
		return false
	}
	// Without a record, an earlier transfer has written the whole file.
	_, hasRecord := appendTarget{applier: a, localPath: localPath}.loadRecord(getStatus(existing).Ino)
	return hasRecord || !a.readOrigin(localPath, existing).isOutput()
}

// stageTail receives the tail of entry, after a hole.
func (a *applier) stageTail(entry *jobfspb.Entry, localPath string) (staged stagedEntry, err error) {
	staged = stagedEntry{entry: entry, localPath: localPath, isAppend: true}
	if staged.temporaryPath, err = a.lease.newTemporaryPath(path.Dir(localPath)); err != nil {
		return staged, err
	}
	file, err := a.root.OpenFile(staged.temporaryPath, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		defer func() { err = errors.Join(err, a.lease.runLongCall(file.Close)) }()
		a.temporaryPaths = append(a.temporaryPaths, staged.temporaryPath)
	} else if file, err = os.CreateTemp("", "gang-append-"); err == nil { // The user may write the file, and not its directory.
		staged.unlinkedFile, a.unlinkedFiles = file, append(a.unlinkedFiles, file)
		err = os.Remove(file.Name())
	}
	if err != nil {
		return staged, err
	}
	err = a.stream.ReadContents(entry, func(data []byte, offset uint64) (err error) {
		if offset+uint64(len(data)) > entry.GetAppendOffset() {
			_, err = file.WriteAt(data, int64(offset))
		}
		return err
	})
	return staged, errors.Join(err, a.lease.runLongCall(func() error { return file.Truncate(int64(entry.Size)) }))
}

// installTail appends a staged tail to whichever file has its path.
func (a *applier) installTail(staged stagedEntry) (err error) {
	entry, source := staged.entry, staged.unlinkedFile
	if source == nil {
		if source, err = a.root.Open(staged.temporaryPath); err != nil {
			return err
		}
		defer source.Close()
	}
	tail := io.NewSectionReader(source, int64(entry.GetAppendOffset()), int64(entry.Size-entry.GetAppendOffset()))
	for err = errVersionChanged; errors.Is(err, errVersionChanged) && a.stream.ctx.Err() == nil; {
		var file *os.File
		switch file, err = a.root.OpenFile(staged.localPath, appendOpenFlags, 0); {
		case err == nil:
			err = errors.Join(appendTarget{a, file, staged.localPath}.lockAndAppend(entry, tail), file.Close())
		case !errors.Is(err, fs.ErrNotExist):
		case staged.isWholeFile:
			err = appendTarget{a, source, staged.localPath}.installWholeFile(staged, tail)
		case tail.Size() > 0 && a.findDeliveredLength(entry, tail) == tail.Size():
			return nil
		default:
			err = a.createAppendTarget(entry, staged.localPath)
		}
	}
	if err != nil {
		return err
	}
	return a.setAppendedMode(entry, staged.localPath)
}

// installWholeFile gives t.file, which the job has created by appending, its name. It returns errVersionChanged if that is taken.
func (t appendTarget) installWholeFile(staged stagedEntry, tail *io.SectionReader) error {
	info, err := t.file.Stat()
	if err != nil {
		return err
	}
	record := appendRecord{inode: getStatus(info).Ino, runLength: tail.Size(), startHash: hashPrefix(tail, 0), endHash: hashPrefix(tail, tail.Size()), tailStart: staged.entry.TailStart}
	// A record in a link would outlast a file that never gets its name, and match the next one with that inode number.
	pending := record
	record.isComplete = true
	t.markPath(staged.temporaryPath, t.localPath, originCreated)
	hasAttribute := t.setRecordAttribute(record)
	if err = errors.Join(t.lease.runLongCall(t.file.Sync), t.lease.checkValidity()); err == nil && !hasAttribute {
		err = t.saveRecord(pending)
	}
	if err == nil {
		err = t.root.renameExclusively(staged.temporaryPath, t.localPath)
	}
	if errors.Is(err, fs.ErrExist) {
		return errVersionChanged
	} else if err != nil {
		return err
	}
	t.summary.WrittenFileCount++
	if t.recordDeliveredLength(staged.entry, tail, tail.Size()); hasAttribute {
		return nil
	}
	return t.saveRecord(record)
}

// createAppendTarget creates an empty file. It returns errVersionChanged once the path has one.
func (a *applier) createAppendTarget(entry *jobfspb.Entry, localPath string) error {
	if err := a.lease.checkValidity(); err != nil {
		return err
	}
	file, err := a.root.OpenFile(localPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, a.getPermissions(entry.Mode).Perm())
	if err == nil {
		a.setGroup(localPath, entry)
		err = errors.Join(file.Chmod(a.getPermissions(entry.Mode)), file.Close())
	} else if info, _ := a.root.Lstat(localPath); info != nil && !info.Mode().IsRegular() {
		return err
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return errVersionChanged
}

func (t appendTarget) lockAndAppend(entry *jobfspb.Entry, tail *io.SectionReader) error {
	var fileSystem unix.Statfs_t
	if err := unix.Fstatfs(int(t.file.Fd()), &fileSystem); err != nil {
		return os.NewSyscallError("fstatfs", err)
	}
	if err := t.lockFile(appendLockTimeout, uint32(fileSystem.Type)); err != nil {
		return err
	}
	info, err := t.checkPath()
	if err != nil {
		return err
	}
	if !info.Mode().IsRegular() {
		return fmt.Errorf("it has become a file with mode %v", info.Mode())
	}
	if getStatus(info).Nlink > 1 {
		t.statusesBeforeAppend[getFileIdentity(info)] = info
	}
	return t.appendTail(entry, tail, getStatus(info).Ino)
}

// lockFile orders the transfers of different jobs. It does without the lock only where O_APPEND keeps their data apart.
func (t appendTarget) lockFile(timeout time.Duration, fileSystemType uint32) error {
	for deadline := time.Now().Add(timeout); ; {
		err := unix.Flock(int(t.file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if !errors.Is(err, unix.EWOULDBLOCK) || !time.Now().Before(deadline) {
			if err != nil && slices.Contains(nonAtomicAppendTypes, fileSystemType) {
				return fmt.Errorf("get its lock within %v, without which appends overwrite each other on this file system: %w", timeout, err)
			}
			return nil
		}
		t.lease.onProgress()
		if err := retry.Sleep(t.stream.ctx, appendLockPollPeriod); err != nil {
			return err
		}
	}
}

// checkPath returns the status of the file, or errVersionChanged if its path no longer leads to it. Unlike stat, open does not trust the cache of NFS.
func (t appendTarget) checkPath() (fs.FileInfo, error) {
	current, err := t.root.OpenFile(t.localPath, unix.O_NONBLOCK, 0)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESTALE) {
		return nil, errVersionChanged
	} else if err != nil {
		return nil, err
	}
	defer current.Close()
	actual, actualErr := current.Stat()
	expected, expectedErr := t.file.Stat()
	if errors.Is(expectedErr, unix.ESTALE) || actualErr == nil && expectedErr == nil && !os.SameFile(actual, expected) {
		return nil, errVersionChanged
	}
	return actual, errors.Join(actualErr, expectedErr)
}
