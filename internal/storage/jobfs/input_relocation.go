package jobfs

import (
	"maps"
	"path"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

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
}

// isSeparate reports whether the predecessor's own change of jobPath appears below a subdirectory, and leaves what it inherited there.
func (s succession) isSeparate(jobPath string) bool {
	return s.overlay.Subdirectory != "" && !dirformat.IsOutside(jobPath)
}

// relocatePath returns the successor's job path for one of the predecessor's. The predecessor's working directory
// becomes subdirectory of the successor's, and any other root keeps its true path.
func (s succession) relocatePath(jobPath, subdirectory string) string {
	switch {
	case dirformat.IsOutside(jobPath):
		return dirformat.GetJobPath(s.workingDirectory, dirformat.GetTruePath("", jobPath))
	case subdirectory != "":
		return path.Join(subdirectory, jobPath)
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
func (s succession) isFollowerOfLink(entry *link) bool {
	return s.predecessor.tree.isCurrentFollower(entry) && dirformat.IsSymlink(s.upload.inputs[path.Join(entry.parent.getJobPath(), entry.name)].GetMode())
}

// relocateEntry returns what the transfer of an output leaves for entry, at the successor's path. movedModes has the predecessor's
// job paths that appear below subdirectory.
func (s succession) relocateEntry(entry *jobfspb.Entry, subdirectory string, movedModes map[string]uint32) *jobfspb.Entry {
	target := transfer.Relocation{
		From: s.overlay.WorkingDirectory, To: path.Join(s.workingDirectory, subdirectory), GetMovedMode: func(jobPath string) uint32 { return movedModes[jobPath] },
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
	changes := &findChanges(l.tree, l.manifest, changeOptions{isOmitted: s.isFollowerOfLink}).changes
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
	history := newChainHistory()
	for _, author := range l.manifest.Ancestors {
		history.isAncestor[author] = true
	}
	for _, saved := range l.manifest.InheritedChanges {
		history.paths[s.relocatePath(string(saved.Path), "")] = s.decodeInheritedChange(saved, inheritedModes)
	}
	s.markLinkedInputs()
	s.addOwnChanges(history, changes, ownModes)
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
		} else if node, isInput := l.findInode(name); !s.isSeparate(name) && isInput && dirformat.IsRegular(node.mode) && len(node.links) > 1 {
			source = l.getSourceAt(getFileExtent(node))
		} else {
			continue
		}
		relocated := proto.CloneOf(input)
		relocated.Path = []byte(s.relocatePath(string(input.Path), ""))
		source.linkedInputs = append(source.linkedInputs, relocated)
	}
}

func (s succession) addOwnChanges(history *chainHistory, changes *transfer.Listing, movedModes map[string]uint32) {
	l, subdirectory := s.predecessor, s.overlay.Subdirectory
	author := l.computeAuthor(subdirectory)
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
	// Of two changes that get one path, that which was made at the true path comes last.
	entries := slices.Clone(changes.Entries)
	slices.SortStableFunc(entries, func(a, b *jobfspb.Entry) int { return getOutsideOrder(a) - getOutsideOrder(b) })
	for _, entry := range entries {
		name, relocated := string(entry.Path), s.relocateEntry(entry, subdirectory, movedModes)
		input := l.inputs[name]
		if s.isSeparate(name) {
			input = nil
		}
		change := history.beginChange(string(relocated.Path), input)
		change.pathContents = pathContents{contentsAuthor: author, isDirect: true, entry: relocated, source: l.findSource(name)}
		if source := change.source; source != nil && len(source.linkedInputs) > 0 {
			relocated.ContentDigest = source.linkedInputs[0].ContentDigest
		}
		change.setAttributes(author, input, entry)
	}
}

func getOutsideOrder(entry *jobfspb.Entry) int {
	if dirformat.IsOutside(string(entry.Path)) {
		return 1
	}
	return 0
}
