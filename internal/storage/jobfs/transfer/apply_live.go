package transfer

import (
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// isAtTruePath reports whether localPath is where the job had the file.
func (a *applier) isAtTruePath(localPath string) bool {
	if path.IsAbs(localPath) {
		return true
	}
	directory, err := resolvePath(a.root.top.Name())
	return err == nil && directory == a.options.WorkingDirectory && !pathname.IsWithin("/"+localPath, "/"+outsideDirectory)
}

// isInLiveBase reports whether other jobs may have used localPath while this one ran.
func (a *applier) isInLiveBase(localPath string) bool {
	if !path.IsAbs(localPath) {
		return a.options.HasLiveWorkingDirectory && a.isAtTruePath(localPath)
	}
	return slices.ContainsFunc(a.options.Roots, func(root Root) bool { return root.HasLiveBase && pathname.IsWithin(localPath, root.Path) })
}

const conflictPrefix = dirformat.ConflictPrefix

// IsConflict reports whether a warning says that the job and someone else have both changed a path of a live base, which is an error.
func IsConflict(warning string) bool { return dirformat.IsConflict(warning) }

// maxSavedConflictCount bounds the saves of the record for conflicts.
const maxSavedConflictCount = 10

// addConflict saves the conflict too, because no later transfer finds it: not the repetition of this one, nor that after a resume. backupPath may be "".
func (a *applier) addConflict(message, backupPath string) {
	isSaved := slices.ContainsFunc(a.record.conflicts, func(conflict *jobfspb.OutputRecord_Conflict) bool { return conflict.Message == message })
	if !isSaved && len(a.record.conflicts) < maxSavedConflictCount {
		a.record.conflicts = append(a.record.conflicts, &jobfspb.OutputRecord_Conflict{Message: message, BackupPath: []byte(backupPath)})
		_ = a.lease.saveRecord(a.record) // This transfer still reports it.
	}
	a.reportConflict(message)
}

// repeatConflicts reports those of earlier transfers once the job has ended.
func (a *applier) repeatConflicts() {
	a.record.conflicts = slices.DeleteFunc(a.record.conflicts, func(conflict *jobfspb.OutputRecord_Conflict) bool {
		return len(conflict.BackupPath) > 0 && a.statWithoutLinks(string(conflict.BackupPath)) == nil
	})
	for _, conflict := range a.record.conflicts {
		if a.options.HasEnded {
			a.reportConflict(conflict.Message)
		}
	}
}

// reportConflict puts the first conflict before all other warnings, of which the job's record keeps only a few.
func (a *applier) reportConflict(message string) {
	if slices.Contains(a.summary.Warnings, conflictPrefix+message) {
		return
	}
	if slices.ContainsFunc(a.summary.Warnings, IsConflict) {
		a.appendWarning(conflictPrefix + message)
	} else {
		a.summary.Warnings = slices.Insert(a.summary.Warnings, 0, conflictPrefix+message)
	}
}

// planOriginals adds to the record the files of live bases that this transfer displaces and that a resume needs. It returns their hard links by local path.
func (a *applier) planOriginals() map[string]string {
	links, isRemoved := map[string]string{}, map[string]bool{}
	if a.options.KeepsOriginalsAfter.IsZero() {
		return nil
	}
	inputs := slices.Clone(a.changes.Removals)
	for _, input := range inputs {
		isRemoved[string(input.Path)] = true
	}
	for _, entry := range a.changes.Entries {
		if entry.ReplacedInput != nil && entry.AppendOffset == nil && !entry.IsRestoredInput && !entry.IsOmitted {
			inputs = append(inputs, entry.ReplacedInput)
		}
	}
	for _, input := range inputs {
		if name := string(input.Path); a.needsOriginal(input) {
			directory := path.Dir(name)
			for isRemoved[directory] {
				directory = path.Dir(directory)
			}
			links[name] = path.Join(directory, dirformat.GetOriginalName(a.changes.InputID, getJobPath(name), input.Size, input.ModificationTime))
			a.record.originals[links[name]] = true
		}
	}
	return links
}

func (a *applier) needsOriginal(input *jobfspb.Entry) bool {
	name := string(input.Path)
	if !dirformat.IsRegular(input.Mode) || input.FirstChangeTime == 0 || input.FirstChangeTime < a.options.KeepsOriginalsAfter.UnixNano() || !a.isAtTruePath(name) {
		return false
	}
	info := a.statWithoutLinks(name)
	if info == nil {
		return false
	}
	if a.resemblesInput(input, name, info) && (!a.readOrigin(name, info).isOutput() || a.findSupersededVersion(name, info) != nil) {
		return true
	}
	// A file to which an earlier transfer has appended still begins with the input.
	_, isAppended := appendTarget{applier: a, localPath: name}.loadRecord(info.Sys().(*syscall.Stat_t).Ino)
	return isAppended && info.Mode().IsRegular() && uint64(info.Size()) >= input.Size
}

// keepOriginals ignores errors: a resume that lacks an original fails, and names it.
func (a *applier) keepOriginals(links map[string]string) {
	for name, linkPath := range links {
		if a.lease.checkValidity() == nil && a.root.createHardLink(name, linkPath) == nil {
			a.unsyncedPaths[path.Dir(linkPath)] = true
		}
	}
}

// vacateDirectory precedes the removal of localDirectory. If only the records of transfers are left in it, which no job sees, it
// moves the originals among them to the parent, where a resume of their job finds them too. The records of appends have lost their files.
func (a *applier) vacateDirectory(localDirectory string) {
	names := a.root.listNames(localDirectory)
	if slices.ContainsFunc(names, func(name string) bool {
		return !strings.HasPrefix(name, dirformat.OriginalPrefix) && !strings.HasPrefix(name, dirformat.AppendRecordPrefix)
	}) {
		return
	}
	for _, name := range names {
		recordPath := path.Join(localDirectory, name)
		if strings.HasPrefix(name, dirformat.AppendRecordPrefix) || errors.Is(a.root.renameExclusively(recordPath, path.Join(path.Dir(localDirectory), name)), fs.ErrExist) {
			_ = a.root.Remove(recordPath) // The removal of the directory reports a failure.
		}
	}
}

// removeOriginals follows the final transfer.
func (a *applier) removeOriginals() {
	for linkPath := range a.record.originals {
		// vacateDirectory may have moved it to an ancestor.
		for directory, name := linkPath, path.Base(linkPath); directory != path.Dir(directory) && strings.HasPrefix(name, dirformat.OriginalPrefix); {
			directory = path.Dir(directory)
			_ = a.root.Remove(path.Join(directory, name))
		}
	}
}

// DiscardOriginals deletes what the job's transfers to the lease's directory have kept for a resume or a repetition, which can no longer happen.
func (l *Lease) DiscardOriginals() (err error) {
	a := &applier{lease: l, root: l.root}
	if a.record, err = l.loadRecord(); err != nil {
		return err
	}
	for directory := range a.record.writtenRoots {
		_ = l.root.attachDirectory(directory) // A file root has no originals, and neither has a root that is gone.
	}
	a.removeOriginals()
	return l.deleteRecord(a.record)
}
