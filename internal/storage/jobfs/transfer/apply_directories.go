package transfer

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path"
	"slices"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// A new directory of an ordered stream normally precedes all files, because it holds their temporary names. Two kinds can be
// signals themselves, and get their names at their positions in the order: one that the job has renamed into place, and an empty one.

// maxStagedDirectoryCount bounds the descriptors of renamed directories. Further ones appear before their files.
const maxStagedDirectoryCount = 512

// findStagedDirectory returns the nearest directory above localPath that gets its name after what was complete at sequence, or nil.
func (a *applier) findStagedDirectory(localPath string, sequence uint64) *stagedEntry {
	for name := path.Dir(localPath); len(a.stagedDirectories) > 0 && name != path.Dir(name); name = path.Dir(name) {
		if staged := a.stagedDirectories[name]; staged != nil && sequence <= staged.entry.Sequence {
			return staged
		}
	}
	return nil
}

// deferEmptyDirectory reports whether it has left the creation of entry to installStagedEntries.
func (a *applier) deferEmptyDirectory(entry *jobfspb.Entry) bool {
	name := string(entry.Path)
	if !a.changes.IsOrdered || !dirformat.IsDirectory(entry.Mode) || entry.Sequence == 0 || a.hasWrittenChildren[name] || a.statWithoutLinks(name) != nil {
		return false
	}
	a.stagedEntries = append(a.stagedEntries, stagedEntry{entry: entry, localPath: name})
	return true
}

// createDirectory creates localPath. A renamed one has a temporary name at first, to which the root leads the operations on localPath.
func (a *applier) createDirectory(entry *jobfspb.Entry, localPath string) error {
	if !entry.IsRenamed || !a.hasWrittenChildren[localPath] || len(a.stagedDirectories) == maxStagedDirectoryCount || a.findStagedDirectory(localPath, entry.Sequence) != nil {
		return a.root.createUnmarkedDirectory(localPath)
	}
	temporaryPath, err := a.lease.newTemporaryPath(path.Dir(localPath))
	if err == nil {
		err = a.root.createUnmarkedDirectory(temporaryPath)
	}
	if err != nil {
		return err
	}
	a.stagedDirectories[localPath] = &stagedEntry{entry: entry, temporaryPath: temporaryPath, localPath: localPath}
	return a.root.attachSubstitute(localPath, temporaryPath)
}

// orderStagedDirectories gives them their positions in stagedEntries, and the keys of the files that appear with them.
func (a *applier) orderStagedDirectories() {
	for index := range a.stagedEntries {
		staged := &a.stagedEntries[index]
		if directory := a.findStagedDirectory(staged.localPath, staged.entry.Sequence); directory != nil {
			directory.keys, staged.keys = append(directory.keys, staged.keys...), nil
		}
	}
	for _, entry := range a.changes.Entries {
		if directory := a.stagedDirectories[string(entry.Path)]; directory != nil {
			a.stagedEntries = append(a.stagedEntries, *directory)
		}
	}
	// The files are in this order already. A renamed directory follows its contents, which have its sequence.
	getPosition := func(staged stagedEntry) uint64 {
		if staged.entry.IsLog {
			return math.MaxUint64
		}
		return staged.entry.Sequence
	}
	slices.SortStableFunc(a.stagedEntries, func(first, second stagedEntry) int { return cmp.Compare(getPosition(first), getPosition(second)) })
}

func (a *applier) installDirectory(staged stagedEntry) error {
	if staged.temporaryPath == "" {
		return a.writeSelectedEntry(staged.entry)
	}
	if err := errors.Join(a.syncChanges(nil), a.lease.checkValidity()); err != nil {
		return err
	}
	a.root.detachSubstitute(staged.localPath)
	err := a.root.renameExclusively(staged.temporaryPath, staged.localPath)
	if errors.Is(err, fs.ErrExist) {
		// The repetition writes into that directory.
		return fmt.Errorf("someone else has created it meanwhile: %w", ErrLeaseRevoked)
	} else if err == nil {
		delete(a.stagedDirectories, staged.localPath)
		a.unsyncedPaths[path.Dir(staged.localPath)] = true
	}
	return err
}

// removeStagedDirectories removes those that have not got their names.
func (a *applier) removeStagedDirectories() {
	isStaged := func(localPath string) bool {
		return a.stagedDirectories[localPath] != nil || a.findStagedDirectory(localPath, 0) != nil
	}
	maps.DeleteFunc(a.finalModes, func(localPath string, _ fs.FileMode) bool { return isStaged(localPath) })
	maps.DeleteFunc(a.finalTimes, func(localPath string, _ int64) bool { return isStaged(localPath) })
	for localPath := range a.stagedDirectories {
		a.root.detachSubstitute(localPath)
	}
	for _, staged := range a.stagedDirectories {
		_ = os.RemoveAll(a.root.getHostPath(staged.temporaryPath))
	}
}
