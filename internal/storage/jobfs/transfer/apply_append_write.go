package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// maxAppendBytes is the size of one write. A failure of the writer leaves at most that many bytes in doubt.
const maxAppendBytes = 16 << 20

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
func (t appendTarget) reconcileRecord(record appendRecord, tail *io.SectionReader) (appendRecord, error) {
	keptRun, isUndone := record, hashPrefix(tail, record.getDoneLength()) != record.endHash
	if record.isComplete && !isUndone {
		return record, nil
	}
	if hashPrefix(tail, record.runStart) != record.startHash {
		t.addRollbackConflict()
		return appendRecord{tailStart: record.tailStart, previousHash: record.previousHash}, nil
	}
	size, err := t.file.Seek(0, io.SeekEnd)
	if err != nil {
		return record, err
	}
	keptRun.runLength = countCommonBytes(io.NewSectionReader(t.file, record.runOffset, record.runLength), io.NewSectionReader(tail, record.runStart, tail.Size()))
	switch presentLength := size - record.runOffset; {
	case !isUndone:
		keptRun.runLength = t.countInterruptedBytes(record, keptRun.runLength, presentLength)
	case !record.isComplete && presentLength <= keptRun.runLength:
	case !t.mayTruncate(record):
		t.addRollbackConflict()
	case !record.isComplete && presentLength == record.syncedLength,
		presentLength == record.runLength && (record.isComplete || t.hasWholeRun(record, io.NewSectionReader(tail, 0, record.runStart))):
		if err := t.lease.checkValidity(); err != nil {
			return record, err
		}
		return keptRun, t.file.Truncate(keptRun.runOffset + keptRun.runLength)
	default:
		t.addRollbackConflict()
	}
	return keptRun, nil
}

// countInterruptedBytes returns how much of the run of an incomplete record the job has written. Of the presentLength bytes that the file
// has from its offset on, the first commonLength equal the job's. No call both appends and records, so someone else may have written those.
func (t appendTarget) countInterruptedBytes(record appendRecord, commonLength, presentLength int64) int64 {
	switch doubtfulLength := commonLength - record.syncedLength; {
	case record.syncedLength == unknownSyncedLength:
		return commonLength
	case doubtfulLength <= 0 || t.hasOtherJobWritten(record.runOffset+record.syncedLength):
	case commonLength == record.runLength || commonLength == presentLength:
		t.appendWarning(fmt.Sprintf("a writer failed while it appended to %q; the %d bytes at offset %d equal the job's, and count as its own", t.localPath, doubtfulLength, record.runOffset+record.syncedLength))
		return commonLength
	default:
		t.appendWarning(fmt.Sprintf("a writer failed while it appended to %q, so the %d bytes at offset %d may be there twice", t.localPath, doubtfulLength, record.runOffset+record.syncedLength))
	}
	return record.syncedLength
}

// findDeliveredLength returns how much of tail earlier transfers have written to any file at the path of entry.
func (a *applier) findDeliveredLength(entry *jobfspb.Entry, tail *io.SectionReader) int64 {
	delivered := a.record.tails[string(entry.Path)]
	if !a.hasDeliveredTail(entry) {
		return 0
	} else if hashPrefix(tail, int64(delivered.Length)) == delivered.Hash {
		return int64(delivered.Length)
	}
	delivered.Length = 0
	a.appendWarning(fmt.Sprintf("%q was replaced or removed after a rolled-back run had appended to it, so all of the job's appends are written again", entry.Path))
	return 0
}

func (a *applier) hasDeliveredTail(entry *jobfspb.Entry) bool {
	delivered := a.record.tails[string(entry.Path)]
	return delivered.GetLength() > 0 && delivered.Start == entry.TailStart
}

func (a *applier) recordDeliveredLength(entry *jobfspb.Entry, tail *io.SectionReader, length int64) {
	a.record.tails[string(entry.Path)] = &jobfspb.OutputRecord_Tail{LocalPath: entry.Path, Start: entry.TailStart, Length: uint64(length), Hash: hashPrefix(tail, length)}
}

// alignTail returns the record for the tail of entry, and the part of tail that it covers. isNew means that the file has none of that part.
// A job begins a new tail when it appends to a file again after it has read what others appended.
func (t appendTarget) alignTail(entry *jobfspb.Entry, tail *io.SectionReader, inode uint64) (record appendRecord, part *io.SectionReader, isNew bool) {
	record, hasRecord := t.loadRecord(inode)
	hasRecord = hasRecord && !t.isRecordOfOtherPath(record, entry, tail)
	switch skippedLength := int64(record.tailStart - entry.TailStart); {
	case !hasRecord && t.options.PreviousOutput == PreviousOutputComplete:
		return appendRecord{tailStart: entry.TailStart, runStart: tail.Size()}, tail, true
	case !hasRecord:
		return appendRecord{tailStart: entry.TailStart, runStart: t.findDeliveredLength(entry, tail)}, tail, true
	case skippedLength < 0:
		return appendRecord{tailStart: entry.TailStart, runStart: t.findDeliveredLength(entry, tail), previousHash: record.endHash}, tail, true
	case skippedLength == 0:
		return record, tail, false
	case hashPrefix(tail, skippedLength) == record.previousHash:
		// The job was resumed before the record's tail began, and continues the previous one, which the file has.
		return record, io.NewSectionReader(tail, skippedLength, tail.Size()-skippedLength), false
	}
	t.addRollbackConflict()
	return appendRecord{tailStart: entry.TailStart}, tail, true
}

// isRecordOfOtherPath serves the records of 2566f39d, which have no path and follow a renamed file. What the job found in the file is no part of its tail.
func (t appendTarget) isRecordOfOtherPath(record appendRecord, entry *jobfspb.Entry, tail *io.SectionReader) bool {
	if record.pathHash != 0 || record.tailStart < entry.TailStart || record.runLength == 0 || uint64(record.runOffset+record.runLength) > entry.GetAppendOffset() {
		return false
	}
	info, err := t.file.Stat()
	isInput := err == nil && entry.ReplacedInput != nil && t.resemblesInput(entry.ReplacedInput, t.localPath, info)
	return isInput || hashPrefix(tail, record.getDoneLength()) != record.endHash
}

// mayTruncate reports whether the run of record is certain to have been appended at this path. A record without a path needs the job's mark as evidence.
func (t appendTarget) mayTruncate(record appendRecord) bool {
	info, err := t.file.Stat()
	return record.pathHash != 0 || !record.isComplete || err == nil && t.readOrigin(t.localPath, info).isOutput()
}

func (t appendTarget) addRollbackConflict() {
	t.addConflict(fmt.Sprintf("%q still has what the job appended before it was rolled back, because others have appended since", t.localPath), "")
}

func (t appendTarget) appendTail(entry *jobfspb.Entry, tail *io.SectionReader, inode uint64) (err error) {
	record, part, isNew := t.alignTail(entry, tail, inode)
	if !isNew {
		if record, err = t.reconcileRecord(record, part); err != nil {
			return err
		}
	}
	if record.inode = inode; record.getDoneLength() < part.Size() {
		t.summary.WrittenFileCount++
	} else if part.Size() == 0 {
		if record.runOffset, err = t.file.Seek(0, io.SeekEnd); err != nil {
			return err
		}
	}
	err = t.writeMissingPart(&record, part)
	if t.recordDeliveredLength(entry, tail, tail.Size()-part.Size()+record.getDoneLength()); err != nil {
		return err
	}
	// A file that equals the job's is its output, as if it had been replaced.
	if size, _ := t.file.Seek(0, io.SeekEnd); uint64(size) == entry.Size && record.runStart == 0 && uint64(record.runOffset) == entry.GetAppendOffset() {
		_ = t.root.setModificationTime(t.localPath, entry.ModificationTime) // Only the file's owner may.
		kind := originCreated
		if entry.ReplacedInput != nil {
			kind = originReplacedInput
		}
		t.markPath(t.localPath, t.localPath, kind)
	}
	// Until the file has the job's time, only the incomplete record tells the job that it is its own.
	return t.saveRecord(record)
}

// writeMissingPart appends what record lacks of tail, and updates record. After an error, it has saved a record of what is certain to be written.
func (t appendTarget) writeMissingPart(record *appendRecord, tail *io.SectionReader) error {
	hasher, buffer := xxh3.New(), make([]byte, min(maxAppendBytes, tail.Size()-record.getDoneLength()))
	if _, err := io.Copy(hasher, io.NewSectionReader(tail, 0, record.getDoneLength())); err != nil {
		return err
	}
	record.startHash, record.endHash, record.isComplete = hashPrefix(tail, record.runStart), hasher.Sum64(), true
	for record.getDoneLength() < tail.Size() {
		data := buffer[:min(int64(len(buffer)), tail.Size()-record.getDoneLength())]
		if _, err := tail.ReadAt(data, record.getDoneLength()); err != nil {
			return err
		}
		_, _ = hasher.Write(data) // It never fails.
		if err := t.announceWrite(*record, int64(len(data)), hasher.Sum64()); err != nil {
			return err
		}
		var length int
		_, writeErr := t.checkPath()
		if err := t.lease.runLongCall(func() error {
			if writeErr == nil {
				length, writeErr = t.writeReserved(data)
			}
			return t.file.Sync()
		}); err != nil {
			return errors.Join(writeErr, err)
		}
		t.lease.onProgress()
		t.summary.WrittenBytes += uint64(length)
		// A program that takes no lock may have appended since the announcement.
		end, err := t.file.Seek(0, io.SeekCurrent)
		if err != nil {
			return err
		}
		if writeErr != nil {
			*record = record.extendRun(end-int64(length), int64(length), hashPrefix(tail, record.getDoneLength()+int64(length)))
			return errors.Join(writeErr, t.saveRecord(*record))
		}
		*record = record.extendRun(end-int64(length), int64(length), hasher.Sum64())
	}
	return nil
}

// announceWrite saves the incomplete record for length further bytes, after which the tail has endHash.
func (t appendTarget) announceWrite(record appendRecord, length int64, endHash uint64) error {
	size, err := t.file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	pending := record.extendRun(size, length, endHash)
	pending.isComplete, pending.syncedLength = false, pending.runLength-length
	if err := t.lease.checkValidity(); err != nil {
		return err
	}
	if err := t.saveRecord(pending); err != nil {
		return err
	}
	return t.lease.checkValidity()
}

// writeReserved first reserves the space, if the file system can, because a full disk would cut a line.
func (t appendTarget) writeReserved(data []byte) (int, error) {
	size, err := t.file.Seek(0, io.SeekEnd)
	if err != nil {
		return 0, err
	}
	if err := unix.Fallocate(int(t.file.Fd()), unix.FALLOC_FL_KEEP_SIZE, size, int64(len(data))); errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		return 0, os.NewSyscallError("fallocate", err)
	}
	return t.file.Write(data)
}

// extendRun returns the record after length further bytes of the tail have been written at offset.
func (r appendRecord) extendRun(offset, length int64, endHash uint64) appendRecord {
	if length > 0 && offset != r.runOffset+r.runLength {
		r.runStart, r.runLength, r.runOffset, r.startHash = r.getDoneLength(), 0, offset, r.endHash
	}
	r.runLength, r.endHash = r.runLength+length, endHash
	return r
}
