package transfer

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// Each listing has all removals and changes of attributes since the job's start. The record has a key for each that is complete, so
// that it is not repeated over what others have done since. A key stays for as long as the listings have its change.

// computeRemovalKey tells an input from a later one that a live base has at the same path.
func computeRemovalKey(input *jobfspb.Entry) uint64 {
	return xxh3.Hash(fmt.Appendf(nil, "%x %x %s", input.FirstChangeTime, input.ModificationTime, input.Path))
}

// computeOutputRemovalKey needs no version, because a transfer that writes the path again lacks the removal.
func computeOutputRemovalKey(removal *jobfspb.Entry) uint64 {
	return xxh3.Hash(fmt.Appendf(nil, "output %x %s", removal.Mode, removal.Path))
}

func computeUpdateKey(update *jobfspb.Record_Update) uint64 {
	return xxh3.Hash(fmt.Appendf(nil, "update %x %x %x %x %s", update.Input.FirstChangeTime, update.Version, update.Mode, update.GetGroupId(), update.Input.Path))
}

// computeDirectoryKey stands for the mode and group of a directory that the job has created.
func computeDirectoryKey(entry *jobfspb.Entry) uint64 {
	return xxh3.Hash(fmt.Appendf(nil, "directory %x %x %s", entry.Mode, entry.GetGroupId(), entry.Path))
}

// forgetUndoneChanges precedes the saving of the record, because the transfer may undo those.
func (a *applier) forgetUndoneChanges() {
	applied := a.record.appliedChanges
	a.record.appliedChanges = map[uint64]bool{}
	keepKey := func(key uint64, localPath []byte) {
		if applied[key] || a.options.PreviousOutput == PreviousOutputComplete && a.isInLiveBase(string(localPath)) {
			a.record.appliedChanges[key] = true
		}
	}
	for _, input := range a.changes.Removals {
		keepKey(computeRemovalKey(input), input.Path)
	}
	for _, removal := range a.changes.OutputRemovals {
		keepKey(computeOutputRemovalKey(removal), removal.Path)
	}
	for _, update := range a.changes.Updates {
		keepKey(computeUpdateKey(update), update.Input.Path)
	}
	for _, entry := range a.changes.Entries {
		if dirformat.IsDirectory(entry.Mode) {
			keepKey(computeDirectoryKey(entry), entry.Path)
		} else if entry.FollowsRemoval && entry.ReplacedInput != nil {
			keepKey(computeRemovalKey(entry.ReplacedInput), entry.Path)
		}
	}
}

// dropOmittedChanges takes the removals and updates that are left to a later transfer out of the listing.
func (a *applier) dropOmittedChanges() {
	isOmitted := func(entry *jobfspb.Entry, key uint64) bool {
		if name := string(entry.Path); entry.IsOmitted {
			if a.isOmittedPath[name] = true; len(entry.RenamedPath) > 0 && !a.record.appliedChanges[key] {
				a.addUnwrittenPath(name)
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

// findChangedRelinks selects the entries with IsRelinked whose paths someone else has changed or removed since their publication.
func (a *applier) findChangedRelinks() {
	for _, entry := range a.changes.Entries {
		if name := string(entry.Path); entry.IsRelinked {
			info := a.statWithoutLinks(name)
			a.isChangedRelink[name] = info == nil || info.IsDir() != dirformat.IsDirectory(entry.Mode) || !info.IsDir() && !a.isOwnVersion(entry, name, info)
		}
		if target := string(entry.HardLinkTarget); a.isChangedRelink[target] && !a.isChangedRelink[string(entry.Path)] {
			a.isLinkTarget[target] = true
		}
	}
}
