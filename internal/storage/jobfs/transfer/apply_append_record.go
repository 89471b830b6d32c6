package transfer

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
)

const (
	appendAttributePrefix = "user.gang.append."
	maxAppendRecordBytes  = 256
	// appendRecordLifetime is the age at which another job's record may make room for a new one.
	appendRecordLifetime = 30 * 24 * time.Hour
	appendRecordFormat   = "%x %x %x %x %x %x %x %t %x %x %x %x"
	// unknownSyncedLength is the syncedLength in the records of earlier releases, which lack the last two fields.
	unknownSyncedLength = -1
)

// appendRecord says that the file has the tail up to runStart somewhere, and the following runLength bytes at runOffset.
type appendRecord struct {
	inode                          uint64
	unixTime                       int64
	runStart, runLength, runOffset int64
	// These are the hashes of the tail up to the start and the end of the run.
	startHash, endHash uint64
	// isComplete is false while the part of the run after syncedLength is written.
	isComplete   bool
	syncedLength int64
	// tailStart is the Entry.TailStart of the tail. previousHash is that of the whole tail before it.
	tailStart, previousHash uint64
	// pathHash is that of the job path to which the tail belongs, or 0 if it is unknown.
	pathHash uint64
}

func parseAppendRecord(text string) (r appendRecord, isValid bool) {
	_, err := fmt.Sscanf(fmt.Sprintf("%s %d 0", text, unknownSyncedLength), appendRecordFormat,
		&r.inode, &r.unixTime, &r.runStart, &r.runLength, &r.runOffset, &r.startHash, &r.endHash, &r.isComplete, &r.tailStart, &r.previousHash, &r.syncedLength, &r.pathHash)
	return r, err == nil && min(r.runStart, r.runLength, r.runOffset) >= 0
}

func (t appendTarget) formatRecord(r appendRecord) string {
	return fmt.Sprintf(appendRecordFormat, r.inode, time.Now().Unix(), r.runStart, r.runLength, r.runOffset, r.startHash, r.endHash, r.isComplete, r.tailStart, r.previousHash, r.syncedLength,
		xxh3.HashString(getJobPath(t.localPath)))
}

// getDoneLength returns the length of the part of the tail that a complete record covers.
func (r appendRecord) getDoneLength() int64 { return r.runStart + r.runLength }

// IsAppendInProgress reports whether text is the record of an unfinished append to a file with size, to which nobody else has appended since the job's first.
func IsAppendInProgress(text string, size uint64) bool {
	record, isValid := parseAppendRecord(text)
	return isValid && !record.isComplete && record.runStart == 0 && size <= uint64(record.runOffset+record.runLength)
}

// GetAppendAttribute returns the extended attribute with the record of the job with inputID.
func GetAppendAttribute(inputID string) string {
	return fmt.Sprintf("%s%016x", appendAttributePrefix, xxh3.HashString(inputID))
}

// GetAppendLinkPath returns the symbolic link that holds the record for filePath if an extended attribute cannot.
func GetAppendLinkPath(inputID, filePath string) string {
	return path.Join(path.Dir(filePath), fmt.Sprintf("%sappend-%016x", dirformat.RecordPrefix, xxh3.HashString(inputID+"/"+path.Base(filePath))))
}

func (t appendTarget) getAttributeName() string { return GetAppendAttribute(t.changes.InputID) }

func (t appendTarget) getLinkPath() string { return GetAppendLinkPath(t.changes.InputID, t.localPath) }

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
	// The attribute follows a file that someone renames, and what the job appends under the new name is another tail.
	isOwnPath := func(jobPath string) bool { return xxh3.HashString(jobPath) == record.pathHash }
	if !isValid || record.pathHash != 0 && !slices.ContainsFunc(t.listAliases(), isOwnPath) {
		return appendRecord{}, false
	}
	return record, true
}

// listAliases returns the job paths that the file has had through the directory moves that the job has followed, also in rolled-back runs.
func (t appendTarget) listAliases() []string {
	moves, jobPath := t.changes.DirectoryMoves, getJobPath(t.localPath)
	return slices.Concat(dirformat.ListFormerPaths(moves, jobPath), dirformat.ListLaterPaths(moves, jobPath))
}

// setRecordAttribute reports whether it has stored r as an extended attribute, which is not synced yet.
func (t appendTarget) setRecordAttribute(r appendRecord) bool {
	if _, err := t.readLinkRecord(); err == nil {
		return false
	}
	setAttribute := func() bool {
		return unix.Fsetxattr(int(t.file.Fd()), t.getAttributeName(), []byte(t.formatRecord(r)), 0) == nil
	}
	return setAttribute() || t.removeExpiredRecords() && setAttribute()
}

func (t appendTarget) saveRecord(r appendRecord) error {
	if t.setRecordAttribute(r) {
		return t.lease.runLongCall(t.file.Sync)
	}
	temporaryPath, err := t.lease.newTemporaryPath(path.Dir(t.localPath))
	if err != nil {
		return err
	}
	if err := t.root.Symlink(t.formatRecord(r), temporaryPath); err != nil {
		return err
	}
	if err := t.root.Rename(temporaryPath, t.getLinkPath()); err != nil {
		return errors.Join(err, t.root.Remove(temporaryPath))
	}
	return t.lease.runLongCall(func() error { return t.root.syncDirectory(path.Dir(t.localPath)) })
}

// listRecordAttributes returns the records of all jobs, by the names of their attributes.
func (t appendTarget) listRecordAttributes() map[string]appendRecord {
	records, names, value := map[string]appendRecord{}, make([]byte, maxAttributeBytes), make([]byte, maxAppendRecordBytes)
	length, _ := unix.Flistxattr(int(t.file.Fd()), names)
	for name := range strings.SplitSeq(string(names[:max(length, 0)]), "\x00") {
		if strings.HasPrefix(name, appendAttributePrefix) {
			length, _ := unix.Fgetxattr(int(t.file.Fd()), name, value)
			records[name], _ = parseAppendRecord(string(value[:max(length, 0)]))
		}
	}
	return records
}

func (t appendTarget) removeExpiredRecords() (hasRemoved bool) {
	for name, record := range t.listRecordAttributes() {
		if time.Since(time.Unix(record.unixTime, 0)) > appendRecordLifetime {
			hasRemoved = unix.Fremovexattr(int(t.file.Fd()), name) == nil || hasRemoved
		}
	}
	return hasRemoved
}

// hasOtherJobWritten reports whether the complete record of another job covers the byte at offset.
func (t appendTarget) hasOtherJobWritten(offset int64) bool {
	for name, record := range t.listRecordAttributes() {
		if name != t.getAttributeName() && record.isComplete && record.runOffset <= offset && offset < record.runOffset+record.runLength {
			return true
		}
	}
	return false
}
