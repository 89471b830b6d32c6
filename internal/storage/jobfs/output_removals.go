package jobfs

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

// In a live base, a whiteout is the only cause of a removal, and the source of a rename stays until its destination is written.
// See journal/explicit-changes.md.

// removedNames has the whiteouts of a tree by job path, with the nested and the rolled-back ones.
type removedNames struct {
	whiteouts map[string]*jobfspb.Whiteout
	// privatePaths has, by the job path of an input, the private path that is now the only name of its inode.
	privatePaths map[string]string
}

// listRemovedNames precedes DetachBase, which drops the private paths and the directories that have only whiteouts.
func (t *Tree) listRemovedNames(manifest *jobfspb.InputManifest) removedNames {
	r, isPrivate := removedNames{map[string]*jobfspb.Whiteout{}, map[string]string{}}, findPrivatePaths(manifest.Entries)
	if !t.HasLiveBase {
		return r
	}
	var addWhiteout func(jobPath string, whiteout *jobfspb.Whiteout)
	addWhiteout = func(jobPath string, whiteout *jobfspb.Whiteout) {
		if whiteout != nil && !isPrivate(jobPath) && len(jobPath) <= dirformat.MaxPathLength {
			r.whiteouts[jobPath] = JoinWhiteouts(r.whiteouts[jobPath], whiteout)
			for _, child := range whiteout.Children {
				addWhiteout(path.Join(jobPath, string(child.Name)), child)
			}
		}
	}
	for _, change := range t.undoneChanges {
		addWhiteout(string(change.Path), change.Outputs)
	}
	// A directory follows its ancestors, and its own whiteouts are newer than the nested ones.
	for _, directory := range t.Inodes[dirformat.RootInode].appendDirectories(nil) {
		for name, whiteout := range directory.Children.Whiteouts {
			addWhiteout(path.Join(directory.GetJobPath(), name), whiteout)
		}
	}
	for jobPath, whiteout := range r.whiteouts {
		node := t.Inodes[whiteout.InputInode]
		if node != nil && len(node.Links) > 0 && !slices.ContainsFunc(node.Links, func(entry *Link) bool { return entry.isBase || entry.IsInput || !isPrivate(entry.getJobPath()) }) {
			r.privatePaths[jobPath] = node.Links[0].getJobPath()
		}
	}
	return r
}

// addToListing lists the removals of the job's own files, and describes the renames of its inputs.
func (r removedNames) addToListing(current *Tree, changes *transfer.Listing) {
	for _, jobPath := range slices.Sorted(maps.Keys(r.whiteouts)) {
		whiteout, entry, removal := r.whiteouts[jobPath], current.FindLink(jobPath), &jobfspb.Entry{Path: []byte(jobPath)}
		if entry != nil {
			if removal.Mode = unix.S_IFREG; entry.Child.Children != nil {
				removal.Mode = unix.S_IFDIR
			}
			// The whiteout of an import is no removal.
			if isImportOnly := whiteout.OwnTimes == nil && len(whiteout.Children) == 0 && !hidesOwnDirectories(whiteout); entry.IsInput && isImportOnly {
				continue
			}
		}
		changes.OutputRemovals = append(changes.OutputRemovals, removal)
	}
	for index, input := range changes.Removals {
		input = proto.CloneOf(input)
		whiteout := r.whiteouts[string(input.Path)]
		if changes.Removals[index], input.IsRenamed = input, whiteout.GetIsInputRenamed(); input.IsRenamed {
			if node := current.Inodes[whiteout.InputInode]; node != nil && len(node.Links) > 0 {
				input.RenamedPath = []byte(node.Links[0].getJobPath())
			}
		}
	}
}

// markRemovedVersions takes transfer.Listing.Superseded. The job may have written a file with the same time again, and removed that.
func (r removedNames) markRemovedVersions(versions []*jobfspb.Entry) []*jobfspb.Entry {
	for index, version := range versions {
		// Without an inode, the whiteout only undoes a rolled-back run.
		whiteout := r.whiteouts[string(version.Path)]
		if !dirformat.IsDirectory(version.Mode) && whiteout.GetOutputInode() != 0 && isWithinTimes(whiteout.OwnTimes, version.ModificationTime) {
			versions[index] = proto.CloneOf(version)
			versions[index].IsOmitted = true
		}
	}
	return versions
}

// keepPrivateSources leaves each input that the job has moved to a private path, which no output has, at its old path or in a backup.
// It returns the warnings.
func (r removedNames) keepPrivateSources(changes *transfer.Listing) (warnings []string) {
	for _, entry := range changes.Entries {
		if r.privatePaths[string(entry.Path)] != "" {
			entry.ReplacedInput = nil
		}
	}
	withholdRemovals(changes, func(jobPath string) string { return r.privatePaths[jobPath] })
	for _, jobPath := range slices.Sorted(maps.Keys(r.privatePaths)) {
		if r.privatePaths[path.Dir(jobPath)] == "" {
			warnings = append(warnings, fmt.Sprintf("kept %q, which the job moved to %q, because dot files in the home directory are not written; --write writes them",
				dirformat.GetTruePath("", jobPath), dirformat.GetTruePath("", r.privatePaths[jobPath])))
		}
	}
	return warnings
}

// withholdRemovals omits each removal for which findDestination returns a job path, and those of the directories above it.
func withholdRemovals(changes *transfer.Listing, findDestination func(jobPath string) string) {
	// An output removal with a mode makes room for an entry.
	removals := slices.Concat(changes.Removals, slices.DeleteFunc(slices.Clone(changes.OutputRemovals), func(removal *jobfspb.Entry) bool { return removal.Mode != 0 }))
	destinations := map[string]string{}
	for _, removal := range removals {
		if destination := findDestination(string(removal.Path)); destination != "" {
			for name := string(removal.Path); name != "." && destinations[name] == ""; name = path.Dir(name) {
				destinations[name] = destination
			}
		}
	}
	for _, removal := range removals {
		if destination := destinations[string(removal.Path)]; destination != "" {
			removal.IsOmitted, removal.RenamedPath = true, []byte(destination)
		}
	}
}

// omitRemovals leaves to a later publication the removals that isDeferred selects, and those whose inode has only names that
// it must wait for. It omits none that makes room for an entry of this one.
func (r removedNames) omitRemovals(changes *transfer.Listing, planned []*plannedEntry, isDeferred func(jobPath string, sequence uint64) bool) {
	entries, pendingPaths := map[string]*plannedEntry{}, map[uint64]string{}
	for _, e := range planned {
		if entries[string(e.Path)] = e; e.isPending {
			pendingPaths[e.node.number] = string(e.Path)
		}
	}
	for _, e := range planned {
		if !e.isPending {
			delete(pendingPaths, e.node.number)
		}
	}
	isPathNeeded := func(jobPath string) bool {
		name := jobPath
		for entries[name] == nil {
			name = path.Dir(name)
		}
		return !entries[name].IsOmitted && (name == jobPath || entries[name].node.Children == nil)
	}
	withholdRemovals(changes, func(jobPath string) string {
		if whiteout := r.whiteouts[jobPath]; whiteout != nil && !isPathNeeded(jobPath) {
			return cmp.Or(pendingPaths[whiteout.InputInode], pendingPaths[whiteout.OutputInode])
		}
		return ""
	})
	for _, removal := range slices.Concat(changes.Removals, changes.OutputRemovals) {
		if name := string(removal.Path); isDeferred(name, r.whiteouts[name].GetSequence()) && !isPathNeeded(name) {
			// The published sequence stays below it, so it need not be reported as unwritten.
			removal.IsOmitted, removal.RenamedPath = true, nil
		}
	}
}
