package transfer

import (
	"path"

	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// A new name of an unchanged input becomes a hard link of it, so that it stays joined to the names that the job does not know.

// holdRenamedInputs gives a temporary name to each linked input that the transfer removes or replaces, perhaps before its new name is written.
func (a *applier) holdRenamedInputs(removals []removal) {
	isDisplaced := map[string]bool{}
	for _, candidate := range removals {
		isDisplaced[candidate.localPath] = true
	}
	for _, entry := range a.changes.Entries {
		if entry.ReplacedInput != nil && !entry.IsOmitted {
			isDisplaced[string(entry.Path)] = true
		}
	}
	a.heldInputs = map[string]string{}
	for _, entry := range a.changes.Entries {
		name := string(entry.LinkedInput.GetPath())
		if entry.LinkedInput.GetHardLinkKey() == 0 || entry.IsOmitted || a.isSkipped[string(entry.Path)] || !isDisplaced[name] || !a.mayLinkInput(entry.LinkedInput) {
			continue
		}
		directory := path.Dir(name)
		for isDisplaced[directory] && directory != path.Dir(directory) {
			directory = path.Dir(directory)
		}
		// Without the link, the file is copied.
		if temporaryPath, err := a.lease.newTemporaryPath(directory); err == nil && a.root.createHardLink(name, temporaryPath) == nil {
			a.heldInputs[name], a.temporaryPaths = temporaryPath, append(a.temporaryPaths, temporaryPath)
		}
	}
}

// mayLinkInput reports whether the path of input, which may be nil, still has it.
func (a *applier) mayLinkInput(input *jobfspb.Entry) bool {
	name := string(input.GetPath())
	if !isValidLocalPath(input.GetPath()) || a.isWritten[name] || a.root.isBelowLink(name) {
		return false
	}
	info := a.statWithoutLinks(name)
	return info != nil && info.Mode().IsRegular() && a.isUnchangedInput(input, name, info)
}

// linkInput reports whether it has made temporaryPath a hard link of entry.LinkedInput.
func (a *applier) linkInput(entry *jobfspb.Entry, temporaryPath string) bool {
	input := entry.LinkedInput
	heldPath := a.heldInputs[string(input.GetPath())]
	if heldPath == "" {
		return a.mayLinkInput(input) && a.root.createHardLink(string(input.Path), temporaryPath) == nil
	}
	info, err := a.root.Lstat(heldPath)
	if err != nil || a.lease.checkValidity() != nil {
		return false
	}
	// No update names the file, because no input is left of it.
	if changesGroup(&jobfspb.Record_Update{Input: input, GroupId: entry.GroupId}) {
		a.setGroup(heldPath, entry)
	}
	if entry.Mode != input.Mode {
		err = a.root.Chmod(heldPath, a.getPermissions(entry.Mode))
	}
	if err == nil && entry.ModificationTime != input.ModificationTime {
		a.statusesBeforeAppend[getFileIdentity(info)], err = info, a.root.setModificationTime(heldPath, entry.ModificationTime)
	}
	return err == nil && a.root.createHardLink(heldPath, temporaryPath) == nil
}
