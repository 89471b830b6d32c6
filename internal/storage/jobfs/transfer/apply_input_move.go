package transfer

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// A job that renames an ancestor of its input directory moves only the mount point in its tree. The final transfer renames the
// directory itself, as its last step, so that every earlier step can be repeated. Until then it stays where a resume needs it.

// inputMove is the renaming of the input directory from source to target, which are true paths. The zero value is none.
type inputMove struct {
	source, target string
	// ancestors are the directories above source that the job no longer has, the deepest first.
	ancestors []string
	// isDone means that an earlier transfer has moved the output directory, and this one has created it again.
	isDone bool
	// outputPath is the true path of the output directory.
	outputPath string
}

// planInputMove sets inputMove, and takes the removals that must follow it out of the listing.
func (a *applier) planInputMove() {
	targetIndex := slices.IndexFunc(a.changes.Entries, (*jobfspb.Entry).GetIsInputMountPoint)
	if targetIndex < 0 || !a.options.IsFinal || !path.IsAbs(string(a.changes.Entries[targetIndex].Path)) {
		return
	}
	target, sourceIndex := string(a.changes.Entries[targetIndex].Path), slices.IndexFunc(a.changes.Removals, (*jobfspb.Entry).GetIsInputMountPoint)
	if sourceIndex < 0 {
		a.addWarning(fmt.Sprintf("the input directory did not move to %q, because the job has created another directory at its path", target))
		return
	}
	move := inputMove{source: string(a.changes.Removals[sourceIndex].Path), target: target}
	a.changes.Removals = slices.DeleteFunc(a.changes.Removals, func(input *jobfspb.Entry) bool {
		name := string(input.Path)
		if name != move.source && pathname.IsWithin(move.source, name) {
			move.ancestors = append(move.ancestors, name)
		}
		return pathname.IsWithin(move.source, name)
	})
	move.outputPath, _ = resolvePath(a.root.top.Name()) // Without it, the output is only written again.
	if name, isWithin := getPathWithin(move.source, move.outputPath); isWithin {
		mark, _ := a.root.getAttribute(path.Join(target, name), dirformat.GetOriginAttribute("."), len(a.changes.InputID)+maxMarkOverheadBytes)
		move.isDone = strings.HasSuffix(string(mark), a.changes.InputID)
	}
	a.inputMove = move
}

// discardStream reads the contents of all files.
func (a *applier) discardStream() error {
	for _, entry := range a.changes.ListFiles() {
		if err := a.discardContents(entry); err != nil {
			return err
		}
	}
	return a.stream.ReadEnd()
}

func (a *applier) moveInputDirectory() error {
	move := a.inputMove
	if move.source == "" {
		return nil
	}
	if err := a.lease.checkValidity(); err != nil {
		return err
	}
	emptyDirectories := move.ancestors
	if move.isDone {
		a.lease.removeFile()
		emptyDirectories = nil
		for name := move.outputPath; slices.Contains(move.ancestors, name) || pathname.IsWithin(name, move.source); name = path.Dir(name) {
			emptyDirectories = append(emptyDirectories, name)
		}
	} else if err := a.root.Rename(move.source, move.target); errors.Is(err, fs.ErrNotExist) {
		return nil // An earlier transfer to a separate output directory has moved it.
	} else if err != nil {
		a.addWarning(fmt.Sprintf("the input directory %q did not move to %q with the directory that the job renamed: %v", move.source, move.target, err))
		return nil
	}
	a.unsyncedPaths[path.Dir(move.target)], a.unsyncedPaths[path.Dir(move.source)] = true, true
	for _, name := range emptyDirectories {
		a.vacateDirectory(name)
		if err := a.root.removeWithType(name, true); err != nil {
			if errors.Is(err, unix.ENOTEMPTY) && !move.isDone {
				a.addWarning(fmt.Sprintf("kept the directory %q, which the job removed, because it is not empty", name))
			}
			break
		}
		delete(a.unsyncedPaths, name)
		a.unsyncedPaths[path.Dir(name)] = true
	}
	return a.syncChanges(nil)
}
