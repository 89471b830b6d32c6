package chains

import (
	"maps"
	"path"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/base/pathname"
	"github.com/gang-cluster/gang/internal/storage/jobfs"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

// succession maps the paths of a job to those of a job that runs after it.
type succession struct {
	predecessor, upload *layer
	overlay             Overlay
	// workingDirectory is the successor's.
	workingDirectory string
	// destination is the successor's job path for the predecessor's working directory.
	destination string
	// author is that of the predecessor's own changes.
	author uint64
}

// buildOverlayHistory returns the changes of a predecessor and its ancestors at the successor's paths. Those of the
// predecessor's working directory appear in the successor's. They also appear in any root that has a part of
// the predecessor's output directory, which was uploaded before they were written there.
func buildOverlayHistory(predecessor, upload *layer, overlay Overlay, options OverlayOptions) *chainHistory {
	author := predecessor.computeAuthor(overlay.Subdirectory)
	s := succession{predecessor: predecessor, upload: upload, overlay: overlay, workingDirectory: options.WorkingDirectory, destination: ".", author: author}
	history := s.buildHistory()
	roots := slices.Clone(options.Roots)
	fillsWorkingDirectory := !overlay.PrecedesUpload && overlay.OutputDirectory != path.Join(options.WorkingDirectory, overlay.Subdirectory)
	if fillsWorkingDirectory {
		roots = append(roots, transfer.Root{Path: options.WorkingDirectory})
	}
	roots = slices.DeleteFunc(roots, func(root transfer.Root) bool {
		return !pathname.IsWithin(root.Path, overlay.OutputDirectory) && !pathname.IsWithin(overlay.OutputDirectory, root.Path)
	})
	if len(roots) == 0 || overlay.OutputDirectory == "" {
		return history
	}
	// The copies are no hard links of the files in the working directory.
	copied := *predecessor
	copied.sources = map[uint64]*fileSource{}
	s.predecessor, s.destination, s.overlay.Subdirectory = &copied, path.Join(dirformat.RootsDirectory, overlay.OutputDirectory), ""
	written := s.buildHistory()
	history.formerOutputs = append(history.formerOutputs, written.formerOutputs...)
	for name, change := range written.paths {
		truePath := dirformat.GetTruePath(options.WorkingDirectory, name)
		isInRoot := slices.ContainsFunc(roots, func(root transfer.Root) bool { return pathname.IsWithin(truePath, root.Path) })
		// The ancestors' changes are not part of an output that goes to another directory.
		isWritten := overlay.OutputDirectory == overlay.WorkingDirectory || change.contentsAuthor == author
		existing := history.paths[name]
		hasPrecedence := existing == nil || change.contentsAuthor == author && (existing.contentsAuthor != author || dirformat.IsOutside(name))
		if isInRoot && isWritten && hasPrecedence && (dirformat.IsOutside(name) || fillsWorkingDirectory && overlay.OutputDirectory != options.WorkingDirectory) {
			history.paths[name] = change
		}
	}
	s.addOutputAncestors(history)
	return history
}

// addOutputAncestors adds the directories between the successor's working directory and an output directory in it, which the transfer creates if the upload lacks them.
func (s succession) addOutputAncestors(history *chainHistory) {
	top := s.relocatePath(".", "")
	if dirformat.IsOutside(top) || history.paths[top] == nil || history.paths[top].entry == nil {
		return
	}
	for name := path.Dir(top); s.upload.inputs[name] == nil && history.paths[name] == nil; name = path.Dir(name) {
		entry := proto.CloneOf(history.paths[top].entry)
		entry.Path = []byte(name)
		history.beginChange(name, nil).pathContents = pathContents{contentsAuthor: s.author, entry: entry}
	}
}

// isSeparate reports whether the predecessor's own change of jobPath appears below a subdirectory, and leaves what it inherited there.
func (s succession) isSeparate(jobPath string) bool {
	return s.overlay.Subdirectory != "" && !dirformat.IsOutside(jobPath)
}

// relocatePath returns the successor's job path for one of the predecessor's. The predecessor's working directory
// becomes subdirectory of the destination, and any other root keeps its true path.
func (s succession) relocatePath(jobPath, subdirectory string) string {
	switch {
	case dirformat.IsOutside(jobPath):
		return dirformat.GetJobPath(s.workingDirectory, dirformat.GetTruePath("", jobPath))
	case subdirectory != "" || s.destination != ".":
		return dirformat.GetJobPath(s.workingDirectory, dirformat.GetTruePath(s.workingDirectory, path.Join(s.destination, subdirectory, jobPath)))
	}
	return s.resolveCopiedLinks(jobPath)
}

// resolveCopiedLinks serves a predecessor of the first three releases, which had a directory where the successor has a link.
func (s succession) resolveCopiedLinks(jobPath string) string {
	if !s.predecessor.hasCopiedLinks {
		return jobPath
	}
	prefix, resolved := ".", "."
	for name := range strings.SplitSeq(jobPath, "/") {
		prefix, resolved = path.Join(prefix, name), path.Join(resolved, name)
		if target := s.upload.inputs[resolved].GetResolvedPath(); len(target) > 0 && transfer.IsCopiedLink(s.predecessor.inputs[prefix]) {
			if entry, isInput := s.predecessor.findLink(prefix); entry != nil && isInput {
				resolved = string(target)
			}
		}
	}
	return resolved
}

// isFollowerOfLink reports whether entry is a follower for which the successor has the user's link.
func (s succession) isFollowerOfLink(entry *jobfs.Link) bool {
	return s.predecessor.tree.IsCurrentFollower(entry) && dirformat.IsSymlink(s.upload.inputs[path.Join(entry.Parent.GetJobPath(), entry.Name)].GetMode())
}

// leadsThroughInput reports whether jobPath is an input, or is below one that is a symbolic link.
func (l *layer) leadsThroughInput(jobPath string) bool {
	for name := path.Dir(jobPath); name != "."; name = path.Dir(name) {
		if dirformat.IsSymlink(l.inputs[name].GetMode()) {
			return true
		}
	}
	return l.inputs[jobPath] != nil
}

// relocateEntry returns what the transfer of an output leaves for entry, at the successor's path. movedModes has the predecessor's
// job paths that appear below subdirectory.
func (s succession) relocateEntry(entry *jobfspb.Entry, subdirectory string, movedModes map[string]uint32) *jobfspb.Entry {
	target := transfer.Relocation{
		From: s.overlay.WorkingDirectory, To: dirformat.GetTruePath(s.workingDirectory, path.Join(s.destination, subdirectory)),
		GetMovedMode: func(jobPath string) uint32 { return movedModes[jobPath] },
		IsLeftBehind: func(jobPath string) bool { return subdirectory != "" && s.predecessor.leadsThroughInput(jobPath) },
	}.RelocateLink(string(entry.Path), entry.SymlinkTarget)
	return &jobfspb.Entry{
		Path: []byte(s.relocatePath(string(entry.Path), subdirectory)), Mode: entry.Mode, GroupId: entry.GroupId, Size: entry.Size, ModificationTime: entry.ModificationTime,
		ContentDigest: entry.ContentDigest, SymlinkTarget: target, SourceSymlinkTarget: target, IsInherited: true,
	}
}

// buildHistory returns the changes of the predecessor's ancestors, followed by its own, at the successor's paths.
func (s succession) buildHistory() *chainHistory {
	l := s.predecessor
	if len(l.manifest.Ancestors) == 0 {
		l.upgradeManifest()
	}
	history := newChainHistory()
	stale := s.findStaleUploads(history)
	changes := &jobfs.FindChanges(l.tree, l.manifest, jobfs.ChangeOptions{RestoredInputs: append(l.listImportedPaths(), stale.restoredPaths...), IsOmitted: s.isFollowerOfLink}).Changes
	ownModes, inheritedModes := transfer.IndexModes(changes.Entries), map[string]uint32{}
	for _, input := range l.manifest.Entries {
		if input.IsInherited {
			inheritedModes[string(input.Path)] = input.Mode
		}
	}
	if s.overlay.Subdirectory == "" {
		maps.Copy(ownModes, inheritedModes)
		inheritedModes = ownModes
	}
	for _, author := range l.manifest.Ancestors {
		history.isAncestor[author] = true
	}
	for _, saved := range sortOutsideLast(l.manifest.InheritedChanges) {
		history.paths[s.relocatePath(string(saved.Path), "")] = s.decodeInheritedChange(saved, inheritedModes)
	}
	s.markLinkedInputs()
	s.addOwnChanges(history, changes, ownModes)
	s.correctStaleUploads(history, stale)
	if l.tree.HasLiveBase {
		s.addOwnWhiteouts(history, l.tree.Inodes[dirformat.RootInode], ".")
	}
	return history
}

func (s succession) decodeInheritedChange(saved *jobfspb.InheritedChange, movedModes map[string]uint32) *pathChange {
	l, name, change := s.predecessor, string(saved.Path), decodePathChange(saved)
	input := l.inputs[name]
	if input == nil || saved.ContentsAuthor == 0 || saved.IsRemoved {
		return change
	}
	change.entry = s.relocateEntry(input, "", movedModes)
	switch _, isInput := l.findInode(name); {
	case !dirformat.IsRegular(input.Mode):
	case s.isSeparate(name) && input.OriginalOffset != 0:
		change.source = l.getOriginalSource(input)
	case isInput:
		change.source = l.findSource(name)
	default:
		// The contents are gone. Unless the path is separate, the job's own change follows.
		change.entry = nil
		if s.isSeparate(name) {
			change.lostInput, change.lostBy = input, s.overlay.Subdirectory
		}
	}
	return change
}

// markLinkedInputs sets fileSource.linkedInputs.
func (s succession) markLinkedInputs() {
	l := s.predecessor
	for _, input := range l.manifest.Entries {
		var source *fileSource
		if name := string(input.Path); s.isSeparate(name) && input.OriginalOffset != 0 {
			source = l.getOriginalSource(input)
		} else if node, isInput := l.findInode(name); !s.isSeparate(name) && isInput && dirformat.IsRegular(node.Mode) && len(node.Links) > 1 {
			source = l.getSourceAt(jobfs.GetFileExtent(node))
		} else {
			continue
		}
		relocated := proto.CloneOf(input)
		relocated.Path = []byte(s.relocatePath(string(input.Path), ""))
		source.linkedInputs = append(source.linkedInputs, relocated)
	}
}

func (s succession) addOwnChanges(history *chainHistory, changes *transfer.Listing, movedModes map[string]uint32) {
	l, subdirectory, author := s.predecessor, s.overlay.Subdirectory, s.author
	history.isAncestor[author] = true
	for _, input := range changes.Removals {
		if name := string(input.Path); !s.isSeparate(name) {
			history.beginChange(s.relocatePath(name, ""), input).pathContents = pathContents{contentsAuthor: author, isDirect: true}
		}
	}
	for _, update := range changes.Updates {
		if name := string(update.Input.Path); !s.isSeparate(name) {
			changed := &jobfspb.Entry{Mode: update.Mode, GroupId: update.GroupId, ModificationTime: update.ModificationTime}
			history.beginChange(s.relocatePath(name, ""), update.Input).setAttributes(author, update.Input, changed)
		}
	}
	for _, entry := range sortOutsideLast(changes.Entries) {
		name, relocated := string(entry.Path), s.relocateEntry(entry, subdirectory, movedModes)
		input := l.inputs[name]
		if s.isSeparate(name) {
			input = nil
		}
		change := history.beginChange(string(relocated.Path), input)
		inheritedTails := change.tails
		change.pathContents = pathContents{contentsAuthor: author, isDirect: true, entry: relocated, source: l.findSource(name)}
		if node, _ := l.findInode(name); node != nil {
			// A successor may remove the file, and must not uncover what a publication or a fetch has written.
			change.whiteout = jobfs.JoinWhiteouts(change.whiteout, node.ListEarlierVersions(path.Base(string(relocated.Path))))
			if offset, hasOnlyAppends := node.GetAppendOffset(); hasOnlyAppends && offset <= entry.Size && len(node.Links) == 1 {
				change.tails = append(slices.Clip(inheritedTails), &jobfspb.InheritedChange_Tail{Author: author, Length: entry.Size - offset})
			}
		}
		if source := change.source; source != nil && len(source.linkedInputs) > 0 {
			relocated.ContentDigest = source.linkedInputs[0].ContentDigest
		}
		change.setAttributes(author, input, entry)
	}
}

// sortOutsideLast gives precedence, of two changes that get one path, to that which was made at the true path.
func sortOutsideLast[T interface{ GetPath() []byte }](changes []T) []T {
	var inside, outside []T
	for _, change := range changes {
		if dirformat.IsOutside(string(change.GetPath())) {
			outside = append(outside, change)
		} else {
			inside = append(inside, change)
		}
	}
	return append(inside, outside...)
}
