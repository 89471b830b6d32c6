package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"strings"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// What a job has appended to a file of a live base, its tail, is appended to the current file, to which other jobs may have appended
// too. The file has a record for each job, so that a repeated or later transfer adds only what is missing.

const (
	appendAttributePrefix = "user.gang.append."
	maxAppendRecordBytes  = 192
	// appendRecordLifetime is the age at which another job's record may make room for a new one.
	appendRecordLifetime = 30 * 24 * time.Hour
	// appendLockTimeout bounds the wait for a transfer that is paused, or for a program that keeps the file locked.
	appendLockTimeout    = 30 * time.Second
	appendLockPollPeriod = 5 * time.Millisecond
)

// appendRecord says that the file has the tail up to runStart somewhere, and the following runLength bytes at runOffset.
type appendRecord struct {
	inode                          uint64
	unixTime                       int64
	runStart, runLength, runOffset int64
	// These are the hashes of the tail up to the start and the end of the run.
	startHash, endHash uint64
	// isComplete is false while the run is written.
	isComplete bool
	// tailStart is the Entry.TailStart of the tail. previousHash is that of the whole tail before it.
	tailStart, previousHash uint64
}

const appendRecordFormat = "%x %x %x %x %x %x %x %t %x %x"

func parseAppendRecord(text string) (r appendRecord, isValid bool) {
	_, err := fmt.Sscanf(text, appendRecordFormat, &r.inode, &r.unixTime, &r.runStart, &r.runLength, &r.runOffset, &r.startHash, &r.endHash, &r.isComplete, &r.tailStart, &r.previousHash)
	return r, err == nil && min(r.runStart, r.runLength, r.runOffset) >= 0
}

// appendTarget is an open file that receives a tail.
type appendTarget struct {
	*applier
	file      *os.File
	localPath string
}

func (t appendTarget) getAttributeName() string {
	return fmt.Sprintf("%s%016x", appendAttributePrefix, xxh3.HashString(t.changes.InputID))
}

// getLinkPath returns the symbolic link that holds the record if an extended attribute cannot.
func (t appendTarget) getLinkPath() string {
	return path.Join(path.Dir(t.localPath), fmt.Sprintf("%sappend-%016x", dirformat.RecordPrefix, xxh3.HashString(t.changes.InputID+"/"+path.Base(t.localPath))))
}

// readLinkRecord returns fs.ErrNotExist for another user's link too.
func (t appendTarget) readLinkRecord() (string, error) {
	if info, err := t.root.Lstat(t.getLinkPath()); err != nil || !t.lease.private.isOwn(info) {
		return "", fs.ErrNotExist
	}
	return t.root.Readlink(t.getLinkPath())
}

func (t appendTarget) loadRecord(inode uint64) (appendRecord, bool) {
	text, err := t.readLinkRecord()
	if record, isValid := parseAppendRecord(text); err == nil && isValid && record.inode == inode {
		return record, true
	}
	value, _ := t.root.getAttribute(t.localPath, t.getAttributeName(), maxAppendRecordBytes)
	record, isValid := parseAppendRecord(string(value))
	return record, isValid
}

func (t appendTarget) saveRecord(r appendRecord) error {
	text := fmt.Sprintf(appendRecordFormat, r.inode, time.Now().Unix(), r.runStart, r.runLength, r.runOffset, r.startHash, r.endHash, r.isComplete, r.tailStart, r.previousHash)
	if _, err := t.readLinkRecord(); err != nil {
		setAttribute := func() bool { return unix.Fsetxattr(int(t.file.Fd()), t.getAttributeName(), []byte(text), 0) == nil }
		if setAttribute() || t.removeExpiredRecords() && setAttribute() {
			return t.lease.runLongCall(t.file.Sync)
		}
	}
	temporaryPath, err := t.lease.newTemporaryPath(path.Dir(t.localPath))
	if err != nil {
		return err
	}
	if err := t.root.Symlink(text, temporaryPath); err != nil {
		return err
	}
	if err := t.root.Rename(temporaryPath, t.getLinkPath()); err != nil {
		return errors.Join(err, t.root.Remove(temporaryPath))
	}
	return t.lease.runLongCall(func() error { return t.root.syncDirectory(path.Dir(t.localPath)) })
}

func (t appendTarget) removeExpiredRecords() (hasRemoved bool) {
	names := make([]byte, maxAttributeBytes)
	length, _ := unix.Flistxattr(int(t.file.Fd()), names)
	for name := range strings.SplitSeq(string(names[:max(length, 0)]), "\x00") {
		if !strings.HasPrefix(name, appendAttributePrefix) {
			continue
		}
		value, _ := t.root.getAttribute(t.localPath, name, maxAppendRecordBytes)
		if record, _ := parseAppendRecord(string(value)); time.Since(time.Unix(record.unixTime, 0)) > appendRecordLifetime {
			hasRemoved = unix.Fremovexattr(int(t.file.Fd()), name) == nil || hasRemoved
		}
	}
	return hasRemoved
}

// lockFile orders the transfers of different jobs. O_APPEND keeps their data apart without it.
func (t appendTarget) lockFile() error {
	for deadline := time.Now().Add(appendLockTimeout); errors.Is(unix.Flock(int(t.file.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) && time.Now().Before(deadline); {
		t.lease.onProgress()
		if err := retry.Sleep(t.stream.ctx, appendLockPollPeriod); err != nil {
			return err
		}
	}
	return nil
}

// appendEntry writes an entry that has an AppendOffset. isWritten is false, and nothing is read from the stream, if the entry must replace existing instead.
func (a *applier) appendEntry(entry *jobfspb.Entry, localPath string, existing fs.FileInfo) (isWritten bool, err error) {
	if entry.AppendOffset == nil || entry.GetAppendOffset() > entry.Size || !HasContents(entry) || localPath != string(entry.Path) || !a.isAtTruePath(localPath) {
		return false, nil
	}
	if existing == nil && entry.GetAppendOffset() == 0 {
		if existing, err = a.createAppendTarget(entry, localPath); err != nil {
			return true, err
		}
	}
	if existing == nil || !existing.Mode().IsRegular() {
		return false, nil
	}
	file, err := a.root.OpenFile(localPath, os.O_RDWR|os.O_APPEND|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return false, nil //nolint:nilerr // The replacement reports what matters.
	}
	defer file.Close()
	target, inode := appendTarget{a, file, localPath}, existing.Sys().(*syscall.Stat_t).Ino
	if _, hasRecord := target.loadRecord(inode); !hasRecord && a.readOrigin(localPath, existing).isOutput() {
		return false, nil // An earlier transfer has written the whole file.
	}
	tail, err := a.receiveTail(entry, localPath)
	if err != nil {
		return true, err
	}
	defer tail.Close()
	if err := target.lockFile(); err != nil {
		return true, err
	}
	return true, target.appendTail(entry, io.NewSectionReader(tail, int64(entry.GetAppendOffset()), int64(entry.Size-entry.GetAppendOffset())), inode)
}

// createAppendTarget creates the empty file to which the job appended first, unless another job just has.
func (a *applier) createAppendTarget(entry *jobfspb.Entry, localPath string) (fs.FileInfo, error) {
	if err := a.lease.checkValidity(); err != nil {
		return nil, err
	}
	file, err := a.root.OpenFile(localPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, a.getPermissions(entry.Mode).Perm())
	if err == nil {
		a.setGroup(localPath, entry)
		err = errors.Join(file.Chmod(a.getPermissions(entry.Mode)), file.Close())
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return a.root.Lstat(localPath)
}

// receiveTail returns an unlinked file that has the tail of entry, after a hole.
func (a *applier) receiveTail(entry *jobfspb.Entry, localPath string) (*os.File, error) {
	temporaryPath, err := a.lease.newTemporaryPath(path.Dir(localPath))
	if err != nil {
		return nil, err
	}
	file, err := a.root.OpenFile(temporaryPath, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		err = a.root.Remove(temporaryPath)
	} else if file, err = os.CreateTemp("", "gang-append-"); err == nil { // The user may write the file, and not its directory.
		err = os.Remove(file.Name())
	} else {
		return nil, err
	}
	if err == nil {
		err = a.stream.ReadContents(entry, func(data []byte, offset uint64) (err error) {
			if offset+uint64(len(data)) > entry.GetAppendOffset() {
				_, err = file.WriteAt(data, int64(offset))
			}
			return err
		})
	}
	if err = errors.Join(err, file.Truncate(int64(entry.Size))); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func hashPrefix(tail *io.SectionReader, length int64) uint64 {
	hasher := xxh3.New()
	if count, _ := io.Copy(hasher, io.NewSectionReader(tail, 0, length)); count < length {
		return 0
	}
	return hasher.Sum64()
}

// countCommonBytes returns the length of the longest common prefix.
func countCommonBytes(first, second io.Reader) (count int64) {
	for buffers := [2][]byte{make([]byte, 64<<10), make([]byte, 64<<10)}; ; {
		firstLength, _ := io.ReadFull(first, buffers[0])
		secondLength, _ := io.ReadFull(second, buffers[1])
		if length := min(firstLength, secondLength); length < len(buffers[0]) || !bytes.Equal(buffers[0], buffers[1]) {
			for index := 0; index < length && buffers[0][index] == buffers[1][index]; index++ {
				count++
			}
			return count
		}
		count += int64(len(buffers[0]))
	}
}

// hasWholeRun reports whether the run of record is in the file, although the record may not say so. head is the tail up to the start of the run.
func (t appendTarget) hasWholeRun(record appendRecord, head io.Reader) bool {
	hasher := xxh3.New()
	_, err := io.Copy(hasher, io.MultiReader(head, io.NewSectionReader(t.file, record.runOffset, record.runLength)))
	return err == nil && hasher.Sum64() == record.endHash
}

// reconcileRecord returns the record of the part of tail that the file has. It takes back what a rolled-back run appended, if nothing follows it.
func (t appendTarget) reconcileRecord(record appendRecord, tail *io.SectionReader, size int64) (appendRecord, error) {
	if record.isComplete && hashPrefix(tail, record.runStart+record.runLength) == record.endHash {
		return record, nil
	}
	keptRun, isUndone := record, hashPrefix(tail, record.runStart+record.runLength) != record.endHash
	if hashPrefix(tail, record.runStart) != record.startHash {
		keptRun = appendRecord{inode: record.inode, tailStart: record.tailStart, previousHash: record.previousHash}
	} else {
		keptRun.runLength = countCommonBytes(io.NewSectionReader(t.file, record.runOffset, record.runLength), io.NewSectionReader(tail, record.runStart, tail.Size()))
		hasWholeRun := record.isComplete || isUndone && t.hasWholeRun(record, io.NewSectionReader(tail, 0, record.runStart))
		if !hasWholeRun && (!isUndone || size <= record.runOffset+keptRun.runLength) {
			return keptRun, nil
		}
		if hasWholeRun && size == record.runOffset+record.runLength {
			if err := t.lease.checkValidity(); err != nil {
				return record, err
			}
			return keptRun, t.file.Truncate(keptRun.runOffset + keptRun.runLength)
		}
	}
	t.addRollbackConflict()
	return keptRun, nil
}

// alignTail returns the record for the tail of entry, and the part of tail that it covers. isNew means that the file has none of that part.
// A job begins a new tail when it appends to a file again after it has read what others appended.
func (t appendTarget) alignTail(entry *jobfspb.Entry, tail *io.SectionReader, inode uint64) (record appendRecord, part *io.SectionReader, isNew bool) {
	record, hasRecord := t.loadRecord(inode)
	switch skippedLength := int64(record.tailStart - entry.TailStart); {
	case !hasRecord:
		return appendRecord{tailStart: entry.TailStart}, tail, true
	case skippedLength < 0:
		return appendRecord{tailStart: entry.TailStart, previousHash: record.endHash}, tail, true
	case skippedLength == 0:
		return record, tail, false
	case hashPrefix(tail, skippedLength) == record.previousHash:
		// The job was resumed before the record's tail began, and continues the previous one, which the file has.
		return record, io.NewSectionReader(tail, skippedLength, tail.Size()-skippedLength), false
	}
	t.addRollbackConflict()
	return appendRecord{tailStart: entry.TailStart}, tail, true
}

func (t appendTarget) addRollbackConflict() {
	t.addConflict(fmt.Sprintf("%q still has what the job appended before it was rolled back, because others have appended since", t.localPath))
}

func (t appendTarget) appendTail(entry *jobfspb.Entry, tail *io.SectionReader, inode uint64) error {
	getSize := func() (int64, error) { return t.file.Seek(0, io.SeekEnd) }
	record, tail, isNew := t.alignTail(entry, tail, inode)
	size, err := getSize()
	if err == nil && !isNew {
		record, err = t.reconcileRecord(record, tail, size)
	}
	if err == nil {
		size, err = getSize()
	}
	if err != nil {
		return err
	}
	doneLength := record.runStart + record.runLength
	if doneLength < tail.Size() && (size != record.runOffset+record.runLength || doneLength == 0) {
		record.runStart, record.runOffset = doneLength, size
	}
	record.inode, record.runLength, record.isComplete = inode, tail.Size()-record.runStart, false
	record.startHash, record.endHash = hashPrefix(tail, record.runStart), hashPrefix(tail, tail.Size())
	if doneLength < tail.Size() {
		if err := errors.Join(t.lease.checkValidity(), t.saveRecord(record)); err != nil {
			return err
		}
		if err := t.copyTail(io.NewSectionReader(tail, doneLength, tail.Size()-doneLength)); err != nil {
			return err
		}
		t.summary.WrittenFileCount++
		t.summary.WrittenBytes += uint64(tail.Size() - doneLength)
	}
	record.isComplete = true
	if err := t.saveRecord(record); err != nil {
		return err
	}
	// A file that equals the job's is its output, as if it had been replaced.
	if size, _ = getSize(); uint64(size) == entry.Size && record.runStart == 0 && uint64(record.runOffset) == entry.GetAppendOffset() {
		_ = t.root.setModificationTime(t.localPath, entry.ModificationTime) // Only the file's owner may.
		kind := originCreated
		if entry.ReplacedInput != nil {
			kind = originReplacedInput
		}
		t.markPath(t.localPath, t.localPath, kind)
	}
	return nil
}

func (t appendTarget) copyTail(rest io.Reader) error {
	for {
		length, err := io.ReadFull(rest, t.buffer)
		if length == 0 {
			if errors.Is(err, io.EOF) {
				err = t.lease.runLongCall(t.file.Sync)
			}
			return err
		}
		if err := t.lease.checkValidity(); err != nil {
			return err
		}
		if _, err := t.file.Write(t.buffer[:length]); err != nil {
			return err
		}
		t.lease.onProgress()
	}
}
