package jobfs

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
)

// DetachBase leaves only the job's own state in the tree, without its private files, and adds the imported paths to manifest. It returns a note if it discards any.
func (t *Tree) DetachBase(manifest *jobfspb.InputManifest) (notes []string) {
	if !t.HasLiveBase {
		return nil
	}
	inputs, isSuperseded := map[string]*jobfspb.Entry{}, map[string]bool{}
	for _, input := range slices.Concat(manifest.Entries, t.baseInputs) {
		// An uploaded reference to a file is a base link, and becomes an input only when it is imported.
		if input.IsSuperseded {
			delete(inputs, string(input.Path))
			isSuperseded[string(input.Path)] = true
		} else if len(input.BasePath) == 0 || dirformat.IsDirectory(input.Mode) {
			inputs[string(input.Path)] = input
		}
	}
	manifest.InheritedChanges = slices.DeleteFunc(manifest.InheritedChanges, func(change *jobfspb.InheritedChange) bool { return isSuperseded[string(change.Path)] })
	isPrivate := findPrivatePaths(manifest.Entries)
	manifest.Entries = []*jobfspb.Entry{inputs["."]}
	for _, name := range slices.Sorted(maps.Keys(inputs)) {
		if name != "." && !isPrivate(name) {
			manifest.Entries = append(manifest.Entries, inputs[name])
		}
	}
	var discardedPaths []string
	var prune func(directory *Inode, jobPath string)
	prune = func(directory *Inode, jobPath string) {
		maps.DeleteFunc(directory.Children.Whiteouts, func(name string, _ *jobfspb.Whiteout) bool { return isPrivate(path.Join(jobPath, name)) })
		for _, entry := range slices.Collect(directory.Children.iterateAfter(0)) {
			name, node := path.Join(jobPath, entry.Name), entry.Child
			switch isCache := entry.Name == ".cache" || entry.Name == "__pycache__"; {
			case entry.isBase || isCache && isPrivate(name):
			case node.Children != nil:
				prune(node, name)
			case isPrivate(name) && dirformat.IsRegular(node.Mode) && node.Version > 0:
				discardedPaths = append(discardedPaths, dirformat.GetTruePath("", name))
			}
			if entry.isBase || isPrivate(name) {
				t.removeBaseLink(entry)
			}
		}
	}
	if prune(t.Inodes[dirformat.RootInode], "."); len(discardedPaths) == 0 {
		return nil
	}
	others := ""
	if len(discardedPaths) > 1 {
		others = fmt.Sprintf(" and %d more", len(discardedPaths)-1)
	}
	return []string{fmt.Sprintf("the job wrote dot files in its home directory, which were discarded: %q%s; --write keeps them", discardedPaths[0], others)}
}

// sumSupersededTails returns jobfspb.Entry.TailStart by job path.
func (t *Tree) sumSupersededTails() map[string]uint64 {
	tailStarts := map[string]uint64{}
	for _, input := range t.baseInputs {
		if input.IsSuperseded {
			tailStarts[string(input.Path)] += input.Size
		}
	}
	return tailStarts
}

// listSupersededVersions returns transfer.Listing.Superseded.
func (t *Tree) listSupersededVersions() []*jobfspb.Entry {
	versions := slices.DeleteFunc(slices.Clone(t.baseInputs), func(input *jobfspb.Entry) bool { return !input.IsSuperseded || input.ModificationTime == 0 })
	// A directory that the job found with someone else's files, and has emptied, may be one that its own transfer has created.
	for _, node := range t.Inodes[dirformat.RootInode].appendDirectories(nil)[1:] {
		if entry := node.Links[0]; entry.isInputOfBase() && hidesOwnDirectories(entry.Parent.Children.Whiteouts[entry.Name]) {
			versions = append(versions, &jobfspb.Entry{Path: []byte(entry.getJobPath()), Mode: node.Mode})
		}
	}
	return versions
}

// findPrivatePaths returns a function that selects the job paths that jobfspb.Entry.HasPrivateDotFiles keeps out of the output.
func findPrivatePaths(uploads []*jobfspb.Entry) func(jobPath string) bool {
	index := slices.IndexFunc(uploads, (*jobfspb.Entry).GetHasPrivateDotFiles)
	if index < 0 {
		return func(string) bool { return false }
	}
	prefix, writtenPaths := strings.TrimPrefix(string(uploads[index].Path)+"/.", "./"), uploads[index].WrittenPaths
	return func(jobPath string) bool {
		if prefix == "." && (jobPath == "." || dirformat.IsOutside(jobPath)) {
			return false
		}
		return strings.HasPrefix(jobPath, prefix) && !slices.ContainsFunc(writtenPaths, func(written []byte) bool {
			return pathname.IsWithin("/"+jobPath, "/"+string(written)) || pathname.IsWithin("/"+string(written), "/"+jobPath)
		})
	}
}

// MarkCopiesChanged makes a successor inherit each file of a live base of which the job changed only attributes. It has no upload to apply them to.
func (t *Tree) MarkCopiesChanged(manifest *jobfspb.InputManifest) {
	for _, input := range manifest.Entries {
		if input.FirstChangeTime == 0 {
			continue
		}
		if entry := t.FindLink(string(input.Path)); entry != nil && dirformat.IsRegular(entry.Child.Mode) {
			entry.Child.Version = max(entry.Child.Version, 1)
		}
	}
}
