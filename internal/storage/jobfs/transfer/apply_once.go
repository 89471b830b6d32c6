package transfer

import (
	"fmt"
	"path"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// Each listing has all removals and changes of attributes since the job's start. The record has a key for each that is complete, so
// that it is not repeated over what others have done since. A key stays for as long as the listings have its change.

// changeDescription describes a change without its path, which the host may rename.
type changeDescription string

func (k changeDescription) hashWithPath(localPath string) uint64 {
	return xxh3.HashString(string(k) + localPath)
}

// describeRemoval tells an input from a later one that a live base has at the same path.
func describeRemoval(input *jobfspb.Entry) changeDescription {
	return changeDescription(fmt.Sprintf("%x %x ", input.FirstChangeTime, input.ModificationTime))
}

// describeOutputRemoval needs no version, because a transfer that writes the path again lacks the removal.
func describeOutputRemoval(removal *jobfspb.Entry) changeDescription {
	return changeDescription(fmt.Sprintf("output %x ", removal.Mode))
}

func describeUpdate(update *jobfspb.Record_Update) changeDescription {
	return changeDescription(fmt.Sprintf("update %x %x %x %x ", update.Input.FirstChangeTime, update.Version, update.Mode, update.GetGroupId()))
}

// describeDirectory stands for the mode and group of a directory that the job has created.
func describeDirectory(entry *jobfspb.Entry) changeDescription {
	return changeDescription(fmt.Sprintf("directory %x %x ", entry.Mode, entry.GetGroupId()))
}

func computeRemovalKey(input *jobfspb.Entry) uint64 {
	return describeRemoval(input).hashWithPath(string(input.Path))
}

func computeOutputRemovalKey(removal *jobfspb.Entry) uint64 {
	return describeOutputRemoval(removal).hashWithPath(string(removal.Path))
}

func computeUpdateKey(update *jobfspb.Record_Update) uint64 {
	return describeUpdate(update).hashWithPath(string(update.Input.Path))
}

// forgetUndoneChanges precedes the saving of the record, because the transfer may undo those. The keys follow newMoves.
func (a *applier) forgetUndoneChanges(newMoves []*jobfspb.DirectoryMove) {
	applied := a.record.appliedChanges
	a.record.appliedChanges = map[uint64]bool{}
	keepKey := func(key changeDescription, localPath string) {
		isApplied := slices.ContainsFunc(dirformat.ListFormerPaths(newMoves, getJobPath(localPath)), func(jobPath string) bool { return applied[key.hashWithPath(getUndivertedPath(jobPath))] })
		if isApplied || a.acceptUntrustedKey(key.hashWithPath(localPath), localPath) || a.options.PreviousOutput == PreviousOutputComplete && a.isInLiveBase(localPath) {
			a.record.appliedChanges[key.hashWithPath(localPath)] = true
		}
	}
	for _, input := range a.changes.Removals {
		keepKey(describeRemoval(input), string(input.Path))
	}
	for _, removal := range a.changes.OutputRemovals {
		// The host may have moved the job's output to a path whose earlier removal is complete.
		if hasArrived(newMoves, getJobPath(string(removal.Path))) {
			delete(applied, computeOutputRemovalKey(removal))
		}
		keepKey(describeOutputRemoval(removal), string(removal.Path))
	}
	for _, update := range a.changes.Updates {
		keepKey(describeUpdate(update), string(update.Input.Path))
	}
	for _, entry := range a.changes.Entries {
		if key := computeInstallKey(entry); key != 0 && applied[key] {
			a.record.appliedChanges[key] = true
		}
		if dirformat.IsDirectory(entry.Mode) {
			keepKey(describeDirectory(entry), string(entry.Path))
		} else if entry.FollowsRemoval && entry.ReplacedInput != nil {
			keepKey(describeRemoval(entry.ReplacedInput), string(entry.Path))
		}
	}
}

// hasArrived reports whether the file at jobPath had another path before moves.
func hasArrived(moves []*jobfspb.DirectoryMove, jobPath string) bool {
	formerPath := jobPath
	for _, move := range slices.Backward(moves) {
		if moved, isBelow := dirformat.ReplacePathPrefix(formerPath, string(move.NewPath), string(move.OldPath)); isBelow {
			formerPath = moved
		}
	}
	return formerPath != jobPath
}

// dropOmittedChanges takes the removals and updates that are left to a later transfer out of the listing.
func (a *applier) dropOmittedChanges() {
	isOmitted := func(entry *jobfspb.Entry, key uint64) bool {
		if name := string(entry.Path); entry.IsOmitted {
			if a.isOmittedPath[name] = true; len(entry.RenamedPath) > 0 && !a.record.appliedChanges[key] {
				a.addUnwrittenRemoval(name)
			}
		}
		return entry.IsOmitted
	}
	c := a.changes
	c.Removals = slices.DeleteFunc(c.Removals, func(input *jobfspb.Entry) bool { return isOmitted(input, computeRemovalKey(input)) })
	c.OutputRemovals = slices.DeleteFunc(c.OutputRemovals, func(removal *jobfspb.Entry) bool { return isOmitted(removal, computeOutputRemovalKey(removal)) })
	c.Updates = slices.DeleteFunc(c.Updates, func(update *jobfspb.Record_Update) bool { return isOmitted(update.Input, 0) })
}

// isModeApplied reports whether the directory with key keeps its current mode. A transfer makes one that is not writable so for a while.
func (a *applier) isModeApplied(key uint64, mode uint32) bool {
	return a.record.appliedChanges[key] && mode&ownerPermissions == ownerPermissions
}

// findSkippedEntries selects the entries that an earlier transfer has installed, except those with IsRelinked that nobody has changed since.
// It also selects a missing directory that has only such entries, and sets hasWrittenChildren.
func (a *applier) findSkippedEntries() {
	hasSkippedChildren := map[string]bool{}
	for _, entry := range slices.Backward(a.changes.Entries) {
		name := string(entry.Path)
		switch isDirectory := dirformat.IsDirectory(entry.Mode); {
		case entry.IsOmitted:
			continue
		case isDirectory && (entry.IsRelinked || hasSkippedChildren[name]) && !a.hasWrittenChildren[name]:
			info := a.statWithoutLinks(name)
			a.isSkipped[name] = name != "." && (info == nil || !info.IsDir())
		case isDirectory:
		case entry.IsRelinked:
			info := a.statWithoutLinks(name)
			a.isSkipped[name] = info == nil || !a.isOwnVersion(entry, name, info) || info.Mode().Perm() != a.getPermissions(entry.Mode).Perm()
		default:
			a.isSkipped[name] = a.record.appliedChanges[computeInstallKey(entry)]
		}
		if a.isSkipped[name] {
			hasSkippedChildren[path.Dir(name)] = true
			continue
		}
		if a.hasWrittenChildren[path.Dir(name)] = true; len(entry.HardLinkTarget) > 0 {
			a.isLinkTarget[string(entry.HardLinkTarget)] = true
		}
	}
}
