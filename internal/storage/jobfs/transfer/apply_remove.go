package transfer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// removal is a local path that the job no longer has.
type removal struct {
	localPath string
	// input is nil for the output of an earlier transfer.
	input            *jobfspb.Entry
	hasReplacedInput bool
	isDirectory      bool
}

// statWithoutLinks returns nil if localPath does not exist or is below a symbolic link.
func (a *applier) statWithoutLinks(localPath string) fs.FileInfo {
	if parent := path.Dir(localPath); parent != "." && (!path.IsAbs(localPath) || a.root.roots[localPath] == nil) && localPath != "/" {
		if info := a.statWithoutLinks(parent); info == nil || !info.IsDir() {
			return nil
		}
	}
	a.lease.onProgress()
	info, _ := a.root.Lstat(localPath)
	return info
}

// findSupersededVersion returns the newest entry of Listing.Superseded that info matches, or nil.
func (a *applier) findSupersededVersion(localPath string, info fs.FileInfo) *jobfspb.Entry {
	for _, version := range slices.Backward(a.supersededVersions[getJobPath(localPath)]) {
		if info.IsDir() == dirformat.IsDirectory(version.GetMode()) && (info.IsDir() || hasModificationTime(info, version.GetModificationTime())) {
			return version
		}
	}
	return nil
}

// isSupersededVersion reports whether info is that of a version that is no longer the job's output.
func (a *applier) isSupersededVersion(localPath string, info fs.FileInfo) bool {
	version := a.findSupersededVersion(localPath, info)
	return version != nil && !version.IsOmitted
}

// planRemovals returns the removals that must precede the writes because a new entry needs the path,
// and all others. In both, a directory follows its contents.
func (a *applier) planRemovals() (conflicts, others []removal) {
	modes := make(map[string]uint32, len(a.changes.Entries))
	for _, entry := range a.changes.Entries {
		if a.options.LaterChanges.hasRemoved(string(entry.Path)) {
			continue // An earlier transfer may have written another version than the one that the successor has removed.
		}
		if modes[string(entry.Path)] = entry.Mode; a.isRestoredLink(entry) {
			modes[string(entry.Path)] = unix.S_IFLNK
		}
	}
	isRemoved := make(map[string]bool, len(a.changes.Removals))
	for _, input := range a.changes.Removals {
		isRemoved[string(input.Path)] = true
	}
	mayRemove := a.selectRemovableOutput()
	removals := slices.DeleteFunc(a.findObsoleteRootOutput(modes), func(obsolete removal) bool {
		if !mayRemove(obsolete) {
			return true
		}
		// The user has moved a published file away and back.
		if len(a.supersededVersions[getJobPath(obsolete.localPath)]) > 0 {
			if info := a.statWithoutLinks(obsolete.localPath); info != nil && a.isSupersededVersion(obsolete.localPath, info) {
				return true
			}
		}
		// A job that resumed from an earlier checkpoint need not change the input again.
		mustStay := obsolete.hasReplacedInput && !isRemoved[obsolete.localPath]
		if mustStay {
			a.addWarning(fmt.Sprintf("%q is still the output of the job's earlier run, although the resumed job did not change that input", obsolete.localPath))
		}
		return mustStay
	})
	for _, input := range a.changes.Removals {
		if !a.record.appliedChanges[computeRemovalKey(input)] {
			removals = append(removals, removal{localPath: string(input.Path), input: input})
		}
	}
	// A directory that the job has created can hold inputs that arrived in it.
	slices.SortStableFunc(removals, func(first, second removal) int {
		return strings.Count(second.localPath, "/") - strings.Count(first.localPath, "/")
	})
	for _, candidate := range removals {
		// "." and "/" are always listed, so this ends.
		listedPath := candidate.localPath
		for modes[listedPath] == 0 {
			listedPath = path.Dir(listedPath)
		}
		if listedPath == candidate.localPath || !dirformat.IsDirectory(modes[listedPath]) {
			conflicts = append(conflicts, candidate)
		} else if !a.changes.DefersRemovals || candidate.input != nil || a.isInLiveBase(candidate.localPath) {
			others = append(others, candidate)
		}
	}
	return conflicts, others
}

// selectRemovableOutput returns a function that takes a result of findObsoleteOutput. In a live base, a mark permits a removal but
// does not cause one, because anyone may have put a marked file there. The names that only transfers create are exempt.
func (a *applier) selectRemovableOutput() func(obsolete removal) bool {
	removals, isOmittedEntry := map[string]*jobfspb.Entry{}, map[string]bool{}
	for _, entry := range a.changes.OutputRemovals {
		if !a.record.appliedChanges[computeOutputRemovalKey(entry)] {
			removals[string(entry.Path)] = entry
		}
	}
	for _, entry := range a.changes.Entries {
		isOmittedEntry[string(entry.Path)] = entry.IsOmitted
	}
	return func(obsolete removal) bool {
		name := obsolete.localPath
		switch entry := removals[name]; {
		case a.isOmittedPath[name]:
			return false
		case a.options.LaterChanges.hasRemoved(name):
			return true
		case entry != nil:
			return entry.Mode == 0 || dirformat.IsDirectory(entry.Mode) != obsolete.isDirectory
		case strings.Contains(name, divertedSuffix):
			return !isOmittedEntry[strings.ReplaceAll(name, divertedSuffix, "")]
		}
		return !a.isInLiveBase(name) || pathname.IsWithin("/"+name, "/"+dirformat.SavedHomeDirectory) && !path.IsAbs(name)
	}
}

// findObsoleteOutput appends the earlier output at and below localPath that modes does not list with
// the same type.
func (a *applier) findObsoleteOutput(removals []removal, localPath string, modes map[string]uint32) []removal {
	info, err := a.root.Lstat(localPath)
	if err != nil {
		return removals
	}
	a.lease.onProgress()
	kind := a.readOrigin(localPath, info)
	if info.IsDir() && (kind != originUnknown || a.hasProvisionalOutput(localPath)) {
		a.removeTemporaryFiles(localPath)
		for _, name := range a.root.listNames(localPath) {
			removals = a.findObsoleteOutput(removals, path.Join(localPath, name), modes)
		}
	}
	if mode, isListed := modes[localPath]; !kind.isOutput() || isListed && info.IsDir() == dirformat.IsDirectory(mode) {
		return removals
	}
	return append(removals, removal{localPath: localPath, hasReplacedInput: kind == originReplacedInput, isDirectory: info.IsDir()})
}

func (a *applier) applyRemovals(removals []removal) error {
	defer a.closeRemovalDirectory()
	for _, candidate := range removals {
		warningCount := a.warningCount
		if err := a.applyRemoval(candidate); err != nil {
			return fmt.Errorf("remove %q: %w", candidate.localPath, err)
		}
		if a.warningCount > warningCount {
			a.isRefusedRemoval[candidate.localPath] = true
		} else if candidate.input != nil {
			a.record.appliedChanges[computeRemovalKey(candidate.input)] = true
		}
	}
	return nil
}

// completeOutputRemovals follows the last applyRemovals.
func (a *applier) completeOutputRemovals() {
	for _, entry := range a.changes.OutputRemovals {
		if !a.isRefusedRemoval[string(entry.Path)] && !a.isOmittedPath[string(entry.Path)] {
			a.record.appliedChanges[computeOutputRemovalKey(entry)] = true
		}
	}
}

// refuseRemoval reports that the version that the job removed is still at localPath.
func (a *applier) refuseRemoval(localPath, format string) {
	a.addWarning(fmt.Sprintf(format, localPath))
	a.addUnwrittenRemoval(localPath)
}

func (a *applier) applyRemoval(candidate removal) error {
	localPath := candidate.localPath
	info := a.statWithoutLinks(localPath)
	switch {
	case localPath == "." || a.isWritten[localPath]:
		return nil
	case info == nil || candidate.input != nil && a.root.isBelowLink(localPath):
		// The job saw a directory in place of the link, so "rm -r link" removed the contents too.
		if _, err := os.Lstat(a.root.getHostPath(localPath)); err == nil && !a.isBelowOwnLink(localPath) {
			a.refuseRemoval(localPath, "kept %q, which the job removed, because it is below a symbolic link")
		} else if err != nil {
			a.reportLostClaim(localPath)
		}
		return nil
	case candidate.input == nil && (!a.readOrigin(localPath, info).isOutput() || a.keepNewerOutput(localPath, info)):
		return nil
	case candidate.input != nil && (candidate.input.HasChangedUnderLock || !a.isUnchangedInput(candidate.input, localPath, info)):
		if !a.readOrigin(localPath, info).isOutput() && !info.IsDir() {
			a.addWarning(fmt.Sprintf("kept %q, which the job removed, because it differs from the job's input", localPath))
		}
		return nil
	case !a.lease.isFenced() && !a.options.IsFinal:
		a.refuseRemoval(localPath, "kept %q, which the job removed, because the output directory admits no lease")
		return nil
	case candidate.input != nil && a.keepsInputs:
		a.refuseRemoval(localPath, "kept %q, which the job removed, because a resume could not restore it")
		return nil
	}
	if parent, err := a.root.Lstat(path.Dir(localPath)); err == nil {
		a.makeWritable(path.Dir(localPath), parent)
	}
	if a.isUnwritable(path.Dir(localPath)) || a.isProtectedByStickyBit(localPath, info) {
		a.refuseRemoval(localPath, "kept %q, which the job removed, because the user may not remove it")
		return nil
	}
	err := a.removeVersion(localPath, info)
	if errors.Is(err, fs.ErrNotExist) && a.statWithoutLinks(localPath) == nil {
		a.reportLostClaim(localPath)
	} else if errors.Is(err, unix.ENOTEMPTY) {
		if candidate.input != nil {
			a.refuseRemoval(localPath, "kept the directory %q, which the job removed, because it is not empty")
		}
		return nil
	}
	if err == nil {
		a.summary.RemovedCount++
		a.unsyncedPaths[path.Dir(localPath)] = true
		delete(a.unsyncedPaths, localPath)
		delete(a.isClaimed, localPath)
		delete(a.finalModes, localPath)
		a.record.marks[localPath] = slices.DeleteFunc(a.record.marks[localPath], func(mark *jobfspb.OutputRecord_Mark) bool { return isMarkOf(mark, info) })
	}
	return ignoreAbsence(err)
}

// isBelowOwnLink reports whether an earlier transfer of the job has replaced an ancestor of localPath by a symbolic link.
func (a *applier) isBelowOwnLink(localPath string) bool {
	for ancestor := path.Dir(localPath); ancestor != path.Dir(ancestor); ancestor = path.Dir(ancestor) {
		if info := a.statWithoutLinks(ancestor); info != nil {
			return info.Mode().Type() == fs.ModeSymlink && a.readOrigin(ancestor, info).isOutput()
		}
	}
	return false
}

// removeVersion removes localPath, and keeps a backup if it is no longer the expected version. A file is first
// renamed into a temporary directory, which fails once the lease is revoked.
func (a *applier) removeVersion(localPath string, expected fs.FileInfo) error {
	if expected.IsDir() || path.Dir(a.removalDirectory) != path.Dir(localPath) {
		a.closeRemovalDirectory()
	}
	if !expected.IsDir() && a.removalDirectory == "" {
		// A full disk must not prevent a removal.
		if directory, err := a.lease.newTemporaryPath(path.Dir(localPath)); err == nil && a.root.Mkdir(directory, ownerPermissions) == nil {
			a.removalDirectory = directory
		}
	}
	if err := a.lease.checkValidity(); err != nil {
		return err
	}
	if expected.IsDir() {
		a.vacateDirectory(localPath)
	}
	if a.removalDirectory == "" {
		return a.root.removeWithType(localPath, expected.IsDir())
	}
	temporaryPath := path.Join(a.removalDirectory, "removed")
	if err := a.root.Rename(localPath, temporaryPath); err != nil {
		return err
	}
	if a.hasVersion(temporaryPath, expected) {
		return a.root.Remove(temporaryPath)
	}
	return a.createBackup(temporaryPath, localPath, a.root.renameExclusively)
}

func (a *applier) closeRemovalDirectory() {
	if a.removalDirectory != "" {
		_ = a.root.Remove(a.removalDirectory)
		a.removalDirectory = ""
	}
}
