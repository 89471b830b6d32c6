package transfer

import (
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/zeebo/xxh3"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// An append changes a file in place, and marks it as the job's output only afterwards. If the transfer stops in between, the file
// is neither the input nor marked, and the job's next output may no longer append to it.

// planAppend adds entry to the record if it will be appended to existing, which may be nil.
func (a *applier) planAppend(entry *jobfspb.Entry, existing fs.FileInfo) {
	if entry.AppendOffset == nil {
		return
	}
	name, kind := string(entry.Path), originReplacedInput
	if !a.mayAppend(entry, name, existing) {
		delete(a.record.tails, name)
	} else if a.record.tails[name] == nil {
		a.record.tails[name] = &jobfspb.OutputRecord_Tail{LocalPath: entry.Path}
	}
	if entry.ReplacedInput == nil {
		// An empty file that someone else has created is not the job's to remove.
		if kind = originCreated; existing != nil && !a.readOrigin(name, existing).isOutput() {
			return
		}
	}
	a.record.appends[name] = &jobfspb.OutputRecord_Mark{Version: &jobfspb.Entry{Path: entry.Path, AppendOffset: entry.AppendOffset}, Origin: uint32(kind)}
}

// forgetEndedTails precedes the saving of the record, because the transfer may replace or remove those files.
// It does neither to a superseded file, whose tail stays so that mayAppend does not attribute its absence to a transfer.
func (a *applier) forgetEndedTails() {
	isKept := map[string]bool{}
	for name := range a.record.tails {
		isKept[name] = len(a.supersededVersions[getJobPath(name)]) > 0
	}
	for _, entry := range slices.Concat(a.changes.Removals, a.changes.OutputRemovals) {
		delete(isKept, string(entry.Path))
	}
	for _, entry := range a.changes.Entries {
		if name := string(entry.Path); a.record.tails[name] != nil {
			isKept[name] = entry.AppendOffset != nil
		}
	}
	maps.DeleteFunc(a.record.tails, func(name string, _ *jobfspb.OutputRecord_Tail) bool { return !isKept[name] })
}

// recoverRotatedTails adds to the record what an interrupted transfer has appended to files that someone has since renamed within their directories.
func (a *applier) recoverRotatedTails() {
	recordsByDirectory := map[string]map[uint64][]appendRecord{}
	for _, entry := range a.changes.Entries {
		if !a.lease.hasRevoked || entry.AppendOffset == nil {
			continue
		}
		target := appendTarget{applier: a, localPath: string(entry.Path)}
		directory := path.Dir(target.localPath)
		if recordsByDirectory[directory] == nil {
			recordsByDirectory[directory] = target.indexSiblingRecords()
		}
		records := slices.Clone(recordsByDirectory[directory][xxh3.HashString(getJobPath(target.localPath))])
		// A link stays behind, even if the file has left the directory.
		if text, err := target.readLinkRecord(); err == nil {
			if record, isValid := parseAppendRecord(text); isValid {
				records = append(records, record)
			}
		}
		for _, record := range records {
			length := uint64(record.getDoneLength())
			if record.isComplete && record.tailStart == entry.TailStart && length <= entry.Size-entry.GetAppendOffset() && (!a.hasDeliveredTail(entry) || length > a.record.tails[target.localPath].Length) {
				a.record.tails[target.localPath] = &jobfspb.OutputRecord_Tail{LocalPath: entry.Path, Start: entry.TailStart, Length: length, Hash: record.endHash}
			}
		}
	}
}

// indexSiblingRecords returns the job's records on the files in the directory of t, by pathHash.
func (t appendTarget) indexSiblingRecords() map[uint64][]appendRecord {
	records, directory := map[uint64][]appendRecord{}, path.Dir(t.localPath)
	for _, name := range t.root.listNames(directory) {
		t.lease.onProgress()
		if info, err := t.root.Lstat(path.Join(directory, name)); err != nil || !info.Mode().IsRegular() || dirformat.IsTransferName(name) {
			continue
		}
		value, _ := t.root.getAttribute(path.Join(directory, name), t.getAttributeName(), maxAppendRecordBytes) // Most files have none.
		if record, isValid := parseAppendRecord(string(value)); isValid {
			records[record.pathHash] = append(records[record.pathHash], record)
		}
	}
	return records
}

// markInterruptedAppends marks the files to which nobody but an interrupted transfer has appended.
func (a *applier) markInterruptedAppends() error {
	for name, planned := range a.record.appends {
		info := a.statWithoutLinks(name)
		if info == nil || !info.Mode().IsRegular() || a.readOrigin(name, info) != originUnknown {
			continue
		}
		if err := a.lease.checkValidity(); err != nil {
			return err
		}
		if kind := origin(planned.Origin); a.hasOnlyOwnAppends(name, info, int64(planned.Version.GetAppendOffset()), kind) {
			a.markPath(name, name, kind)
		}
	}
	return nil
}

// hasOnlyOwnAppends reports whether the job has written all that the file at localPath has after appendOffset.
func (a *applier) hasOnlyOwnAppends(localPath string, info fs.FileInfo, appendOffset int64, kind origin) bool {
	target := appendTarget{applier: a, localPath: localPath}
	record, hasRecord := target.loadRecord(info.Sys().(*syscall.Stat_t).Ino)
	if !hasRecord {
		return kind == originCreated && info.Size() == 0
	}
	if record.runStart != 0 || record.runOffset != appendOffset || info.Size() < appendOffset {
		return false
	}
	var err error
	if target.file, err = a.root.Open(localPath); err != nil {
		return false
	}
	defer target.file.Close()
	return info.Size() == appendOffset+max(record.syncedLength, 0) && !record.isComplete || info.Size() == appendOffset || info.Size() == appendOffset+record.runLength && target.hasWholeRun(record, strings.NewReader(""))
}

// setAppendedMode follows an append, which keeps the file's mode. That mode is outdated if an earlier transfer has set it.
func (a *applier) setAppendedMode(entry *jobfspb.Entry, localPath string) error {
	info := a.statWithoutLinks(localPath)
	if info == nil || info.Mode().Perm() == a.getPermissions(entry.Mode).Perm() {
		return nil
	}
	hasUpdatedMode := slices.ContainsFunc(a.record.updates[localPath], func(update *jobfspb.Record_Update) bool { return fs.FileMode(update.Mode).Perm() == info.Mode().Perm() })
	if !hasUpdatedMode && (entry.ReplacedInput != nil || !a.readOrigin(localPath, info).isOutput()) {
		return nil
	}
	a.unsyncedPaths[localPath] = true
	return a.setFinalMode(localPath, a.getPermissions(entry.Mode))
}
