package transfer

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// recordIntent stores what the transfer is about to change, so that a later one can undo it even after a crash.
func (a *applier) recordIntent() error {
	var directories []string
	for _, entry := range a.changes.Entries {
		if !dirformat.IsDirectory(entry.Mode) && !entry.IsOmitted {
			directories = append(directories, path.Dir(string(entry.Path)))
		}
	}
	for _, input := range a.changes.Removals {
		directories = append(directories, path.Dir(string(input.Path)))
	}
	if err := a.lease.registerDirectories(directories...); err != nil {
		return err
	}
	if err := a.markInterruptedAppends(); err != nil {
		return err
	}
	if a.options.IsFinal {
		return a.recordClaims()
	}
	for _, entry := range a.changes.Entries {
		if !entry.IsOmitted {
			a.planEntry(entry)
		}
	}
	for _, input := range a.changes.Removals {
		name := string(input.Path)
		if info := a.statWithoutLinks(name); info != nil && !a.root.isBelowLink(name) && !a.isProtectedByStickyBit(name, info) && a.isUnchangedInput(input, name, info) {
			a.record.addDisplacedInput(input)
		}
	}
	for _, update := range a.changes.Updates {
		if input := update.Input; (update.Mode != input.Mode || changesGroup(update) || update.ModificationTime != input.ModificationTime) && a.statWithoutLinks(string(input.Path)) != nil {
			a.record.addUpdate(update)
		}
	}
	defer a.keepOriginals(a.planOriginals())
	switch err := a.lease.saveRecord(a.record); {
	case errors.Is(err, ErrLeaseRevoked):
		return err
	case err != nil && len(a.record.displacedInputs) > 0:
		a.keepsInputs = true
		a.appendWarning(fmt.Sprintf("the inputs that this output changes are kept, because a resume could not restore them: %v", err))
	}
	return nil
}

// planEntry adds to the record what writing entry will do.
func (a *applier) planEntry(entry *jobfspb.Entry) {
	name := string(entry.Path)
	existing := a.statWithoutLinks(name)
	kind := a.selectOrigin(entry, name, existing)
	a.planAppend(entry, existing)
	if input := entry.ReplacedInput; entry.IsRestoredInput && input != nil && entry.Mode != input.Mode {
		// A later append keeps this file, and must undo its mode.
		a.record.addUpdate(&jobfspb.Record_Update{Input: input, Mode: entry.Mode, GroupId: input.GroupId, ModificationTime: input.ModificationTime})
	}
	switch {
	case existing == nil:
	case existing.IsDir() && dirformat.IsDirectory(entry.Mode):
		kind = cmp.Or(a.readOrigin(name, existing), originExisting)
	case entry.ReplacedInput != nil && a.resemblesInput(entry.ReplacedInput, name, existing):
		a.record.addDisplacedInput(entry.ReplacedInput)
	case getFileType(existing) == entry.Mode&unix.S_IFMT && uint64(existing.Size()) == getLocalSize(entry) && !a.readOrigin(name, existing).isOutput():
		// It may have the same contents, and is then not the job's to remove.
		return
	}
	a.planMark(name, entry, kind)
}

// listEarlierLinks returns the links through which earlier transfers wrote, unless the job has since removed them.
func (a *applier) listEarlierLinks() []*jobfspb.Entry {
	links := maps.Clone(a.record.followedLinks)
	for _, input := range a.changes.Removals {
		delete(links, string(input.Path))
	}
	return slices.SortedFunc(maps.Values(links), func(first, second *jobfspb.Entry) int { return slices.Compare(first.Path, second.Path) })
}

// completeRecord follows a transfer, which isComplete if it had no error. Displaced inputs stay in the record
// until the final output, because a repeated transfer displaces nothing again.
func (a *applier) completeRecord(isComplete bool) {
	if !isComplete {
		_ = a.lease.saveRecord(a.record) // The record of recordIntent stays otherwise.
		return
	}
	keepsRecord := a.keepsRecord()
	clear(a.record.appends)
	for _, key := range a.attributeKeys {
		a.record.appliedChanges[key] = true
	}
	isSaved := keepsRecord && a.lease.saveRecord(a.record) == nil
	if a.summary.HasKeptRecord = a.options.IsFinal && isSaved; a.options.IsFinal && !isSaved {
		a.removeOriginals()
		_ = a.lease.deleteRecord(a.record)
	}
}

// keepsRecord reports whether the record outlasts a complete transfer. Without it, a repetition of the final one would miss its
// conflicts, and apply again what others have since consumed or reversed. Nobody would find the record of a directory that moves.
func (a *applier) keepsRecord() bool {
	return !a.options.IsFinal ||
		a.options.MayBeRepeated && a.inputMove.source == "" && len(a.record.conflicts)+len(a.record.appliedChanges)+len(a.record.tails)+len(a.installedKeys) > 0
}
