package transfer

import (
	"io/fs"
	"slices"
	"strings"
	"syscall"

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
func (a *applier) forgetEndedTails() {
	tails := a.record.tails
	a.record.tails = map[string]*jobfspb.OutputRecord_Tail{}
	for _, entry := range a.changes.Entries {
		if name := string(entry.Path); entry.AppendOffset != nil && tails[name] != nil {
			a.record.tails[name] = tails[name]
		}
	}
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
