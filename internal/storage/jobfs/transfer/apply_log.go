package transfer

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// minRecordedLogBytes is the size below which a publication sends a whole log, which costs less than saving the record.
const minRecordedLogBytes = 1 << 20

// ListPublishedLogs returns, by job path, the sizes of the large logs that nobody has changed since the job's newest publication.
func (l *Lease) ListPublishedLogs() (map[string]uint64, error) {
	record, err := l.loadRecord()
	if err != nil {
		return nil, err
	}
	sizes := map[string]uint64{}
	for localPath, log := range record.publishedLogs {
		// On NFS, the open refreshes the attributes.
		file, err := os.OpenFile(l.root.getHostPath(localPath), os.O_RDWR|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
		if err != nil {
			continue
		}
		if info, err := file.Stat(); errors.Join(err, file.Close()) == nil && isPublishedLog(log, info) {
			sizes[getJobPath(localPath)] = log.Size
		}
	}
	return sizes, nil
}

// isPublishedLog takes an element of outputRecord.publishedLogs, or nil.
func isPublishedLog(log *jobfspb.Entry, info fs.FileInfo) bool {
	return log != nil && info.Mode().IsRegular() && uint64(info.Size()) == log.Size && hasModificationTime(info, log.ModificationTime)
}

// installLog returns an error if the stream lacks a beginning that the file no longer has. The next publication sends all of it.
func (a *applier) installLog(staged stagedEntry) error {
	entry := staged.entry
	isExtended, err := a.extendLog(staged)
	delete(a.record.publishedLogs, string(entry.Path))
	switch {
	case err != nil || isExtended:
	case entry.PublishedSize > 0:
		err = errors.New("the log was changed during its publication")
	default:
		err = a.replaceByStagedEntry(staged)
	}
	if err == nil && entry.Size >= minRecordedLogBytes && staged.localPath == string(entry.Path) {
		a.record.publishedLogs[staged.localPath] = &jobfspb.Entry{Path: entry.Path, Size: entry.Size, ModificationTime: entry.ModificationTime}
	}
	return err
}

// extendLog adds the end of a log to the file at its path, if that has its beginning, so that `tail -f` follows it. That loses
// no data, and writing the same bytes again does no harm, so it needs neither a mark nor a fence.
func (a *applier) extendLog(staged stagedEntry) (isExtended bool, err error) {
	existing, _ := a.root.Lstat(staged.localPath)
	if existing == nil || !existing.Mode().IsRegular() || uint64(existing.Size()) > staged.entry.Size {
		return false, nil
	}
	if size := staged.entry.PublishedSize; size > 0 && (size != uint64(existing.Size()) || !isPublishedLog(a.record.publishedLogs[staged.localPath], existing)) {
		return false, nil
	}
	if input := staged.entry.ReplacedInput; input != nil && a.resemblesInput(input, staged.localPath, existing) {
		return false, nil // A resume may need the input, which only a replacement preserves.
	}
	source, err := a.root.Open(staged.temporaryPath)
	if err != nil {
		return false, nil //nolint:nilerr // The file is replaced instead.
	}
	defer source.Close()
	target, err := a.root.OpenFile(staged.localPath, os.O_RDWR|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return false, nil //nolint:nilerr // The file is replaced instead.
	}
	defer target.Close()
	if staged.entry.PublishedSize == 0 && !a.hasPrefix(source, target, existing.Size()) {
		return false, nil
	}
	kind := a.selectOrigin(staged.entry, staged.localPath, existing)
	err = a.lease.runLongCall(func() error {
		if _, err := io.Copy(io.NewOffsetWriter(target, existing.Size()), io.NewSectionReader(source, existing.Size(), int64(staged.entry.Size))); err != nil {
			return err
		}
		return errors.Join(target.Chmod(a.getPermissions(staged.entry.Mode)), a.root.setModificationTime(staged.localPath, staged.entry.ModificationTime), target.Sync())
	})
	if err != nil {
		return false, err
	}
	a.markPath(staged.localPath, staged.localPath, kind)
	if a.summary.WrittenBytes -= uint64(existing.Size()); uint64(existing.Size()) < staged.entry.Size {
		a.summary.WrittenFileCount++
	}
	return true, nil
}

// hasPrefix reads length bytes of both files, and reports whether they are equal.
func (a *applier) hasPrefix(first, second io.Reader, length int64) bool {
	half := int64(len(a.buffer) / 2)
	for ; length > 0; length -= half {
		firstPart, secondPart := a.buffer[:min(half, length)], a.buffer[half:][:min(half, length)]
		_, firstErr := io.ReadFull(first, firstPart)
		_, secondErr := io.ReadFull(second, secondPart)
		if a.lease.onProgress(); errors.Join(firstErr, secondErr) != nil || !bytes.Equal(firstPart, secondPart) {
			return false
		}
	}
	return true
}

// isStagedLog reports whether localPath is a log. Jobs that overwrite each other's logs have no conflict, because their results are intact.
func (a *applier) isStagedLog(localPath string) bool {
	// The logs come last.
	for _, staged := range slices.Backward(a.stagedEntries) {
		if !staged.entry.IsLog || staged.localPath == localPath {
			return staged.entry.IsLog
		}
	}
	return false
}
