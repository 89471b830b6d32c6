package jobfs

import (
	"context"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// ExportChanges writes the differences between image and the job's input to w, for ApplyChanges.
// Sockets are left out. The inputs at restoredInputs are included even if they are unchanged.
func ExportChanges(ctx context.Context, image sparse.Reader, w io.Writer, restoredInputs ...[]byte) error {
	return ExportChangesWith(ctx, image, Additions{}, w, restoredInputs...)
}

// ExportChangesWith is ExportChanges for the job directory with additions.
func ExportChangesWith(ctx context.Context, image sparse.Reader, additions Additions, w io.Writer, restoredInputs ...[]byte) error {
	current, _, err := ReadTree(ctx, image)
	if err != nil {
		return err
	}
	manifest := &jobfspb.InputManifest{}
	if err := sparse.ReadMessage(ctx, image, dirformat.ManifestExtent, dirformat.Version, manifest); err != nil {
		return fmt.Errorf("export job directory: %w", err)
	}
	removed := current.listRemovedNames(manifest)
	notes := current.DetachBase(manifest)
	addedContents, warnings := additions.addToTree(current)
	finder := FindChanges(current, manifest, ChangeOptions{RestoredInputs: restoredInputs, IsOmitted: current.IsCurrentFollower})
	removed.addToListing(current, &finder.Changes)
	finder.Changes.Warnings = slices.Concat(current.describeContestedDirectories(), removed.keepPrivateSources(&finder.Changes), finder.Changes.Warnings, warnings)
	finder.Changes.Superseded, finder.Changes.DirectoryMoves = removed.markRemovedVersions(current.listSupersededVersions()), current.directoryMoves
	if additions.Publication != nil {
		additions.Publication.selectEntries(current, finder, removed)
	} else {
		finder.Changes.Notes = notes
	}
	finder.linkRenamedInputs(manifest, current.undoneChanges)
	finder.omitWrittenVersions(additions.WrittenVersions)
	finder.Changes.RequireCapableClient()
	var files []SavedFile
	for _, entry := range finder.Changes.ListFiles() {
		file, isAdded := addedContents[finder.files[entry]]
		if !isAdded {
			file = SavedFile{Image: image, Extent: GetFileExtent(finder.files[entry]), StartOffset: entry.GetPublishedSize() &^ (sparse.PageSize - 1)}
			file.Extent.Length = entry.Size
		}
		files = append(files, file)
	}
	prefetcher := NewFilePrefetcher(ctx, files)
	defer prefetcher.Close()
	err = transfer.WriteStream(ctx, w, &finder.Changes, func(_ *jobfspb.Entry, handler transfer.DataHandler) error { return prefetcher.ReadNextFile(handler) })
	if err != nil {
		return fmt.Errorf("export job directory: %w", err)
	}
	return nil
}

// changeFinder compares a tree with the input that it began as.
type changeFinder struct {
	importTime      int64
	hasBaseLocks    bool
	inputMountPoint uint64
	tailStarts      map[string]uint64
	Changes         transfer.Listing
	files           map[*jobfspb.Entry]*Inode
	// firstPaths holds the first listed path of each regular file.
	firstPaths map[*Inode]string
	// linkedInputs holds an unchanged input for each regular file with several paths.
	linkedInputs map[*Inode]*jobfspb.Entry
	options      ChangeOptions
	// removedInputs starts as all inputs, and loses each path that still exists with the same type.
	removedInputs map[string]*jobfspb.Entry
	isRestored    map[string]bool
	// hasInheritedTails has the inputs to which the job's ancestors have only appended.
	hasInheritedTails map[string]bool
}

type ChangeOptions struct {
	RestoredInputs [][]byte
	// IsOmitted, if set, selects entries of input files that count as unchanged.
	IsOmitted func(*Link) bool
}

func FindChanges(current *Tree, manifest *jobfspb.InputManifest, options ChangeOptions) *changeFinder {
	f := &changeFinder{
		importTime: manifest.ImportTime, hasBaseLocks: current.hasBaseLocks, tailStarts: current.sumSupersededTails(), inputMountPoint: current.inputMountPoint,
		Changes: transfer.Listing{InputID: manifest.Id},
		files:   map[*jobfspb.Entry]*Inode{}, firstPaths: map[*Inode]string{}, removedInputs: map[string]*jobfspb.Entry{},
		isRestored: map[string]bool{}, linkedInputs: map[*Inode]*jobfspb.Entry{}, options: options,
	}
	f.hasInheritedTails = map[string]bool{}
	for _, change := range manifest.InheritedChanges {
		if len(change.Tails) > 0 {
			f.hasInheritedTails[string(change.Path)] = true
		}
	}
	for _, name := range options.RestoredInputs {
		for _, jobPath := range dirformat.ListLaterPaths(current.directoryMoves, string(name)) {
			f.isRestored[jobPath] = true
		}
	}
	for _, input := range manifest.Entries {
		f.removedInputs[string(input.Path)] = input
	}
	f.visitPath(".", current.Inodes[dirformat.RootInode], true)
	for entry, node := range f.files {
		entry.LinkedInput = f.linkedInputs[node]
	}
	for _, input := range slices.Backward(manifest.Entries) {
		switch {
		case f.removedInputs[string(input.Path)] == nil:
		case input.Mode&dirformat.ModeUnreadable != 0:
			f.Changes.Warnings = append(f.Changes.Warnings, fmt.Sprintf("kept %q, which the job removed or renamed, because the user may not read it", dirformat.GetTruePath("", string(input.Path))))
		default:
			f.Changes.Removals = append(f.Changes.Removals, input)
		}
	}
	return f
}

// linkRenamedInputs makes the new name of an unchanged file a hard link of its old one, if a live base has other names of it. A copy would separate them.
func (f *changeFinder) linkRenamedInputs(manifest *jobfspb.InputManifest, undoneChanges []*jobfspb.UndoneChange) {
	isUndone := map[string]bool{}
	for _, change := range undoneChanges {
		isUndone[string(change.Path)] = true
	}
	inputs := map[uint64]*jobfspb.Entry{}
	for _, input := range manifest.Entries {
		if key := input.HardLinkKey; key != 0 && input.FirstChangeTime > inputs[key].GetFirstChangeTime() {
			inputs[key] = input
		}
	}
	for entry, node := range f.files {
		// A superseded path counts as restored at its next import. The base still has that input, unless a rolled-back run has changed it.
		_, wasSuperseded := f.tailStarts[string(entry.Path)]
		if entry.LinkedInput == nil && node.Version == 0 && (!entry.IsRestoredInput || wasSuperseded && !isUndone[string(entry.Path)]) {
			entry.LinkedInput = inputs[node.live.GetHardLinkKey()]
		}
	}
}

// visitPath lists the changes at and below name. isInput means that the path has never been renamed,
// removed or replaced. A path that was is listed even if it is back, because an earlier transfer may
// have removed it from the output directory.
func (f *changeFinder) visitPath(name string, node *Inode, isInput bool) {
	input := f.removedInputs[name]
	isInput = isInput && input != nil
	if isInput || input != nil && isReplacedInPlace(input, node) {
		delete(f.removedInputs, name)
	}
	entry := &jobfspb.Entry{Path: []byte(name), Mode: node.Mode, GroupId: node.groupID, ModificationTime: node.modificationTime, SymlinkTarget: node.symlinkTarget}
	entry.IsRestoredInput = isInput && f.isRestored[name] && (node.Children != nil || node.Version == 0)
	if node.Children == nil {
		entry.ReplacedInput, entry.FollowsRemoval = input, input != nil && !isInput
	}
	switch {
	case input == nil && strings.HasPrefix(name, dirformat.PartialPutPrefix):
	case node.Mode&dirformat.ModeUnreadable != 0 && (!isInput || entry.IsRestoredInput):
		// It has none of the contents.
	case len(name) > dirformat.MaxPathLength:
		f.Changes.Warnings = append(f.Changes.Warnings, fmt.Sprintf("skipped %.100q: the path is longer than %d bytes", name, dirformat.MaxPathLength))
	case node.Children != nil:
		if isInput {
			entry.SourceSymlinkTarget, entry.IsInputDirectory = input.SourceSymlinkTarget, true
		}
		entry.IsInputMountPoint = node.number == f.inputMountPoint && !input.GetIsInputMountPoint()
		f.visitDirectory(entry, node, isInput)
		// A change of a directory's entries sets both of its times.
		hasExplicitTime := node.modificationTime != input.GetModificationTime() && node.modificationTime != node.changeTime
		if dirformat.IsDirectory(input.GetMode()) && (!isInput || node.Version > 0 || hasExplicitTime) {
			f.addUpdate(input, node)
		}
	case isInput && node.Version == 0 && !entry.IsRestoredInput:
		if dirformat.IsRegular(node.Mode) && node.changeTime != f.importTime {
			f.addUpdate(input, node)
		}
		if len(node.Links) > 1 && len(input.SourceSymlinkTarget) == 0 {
			f.linkedInputs[node] = input
		}
	case entry.IsRestoredInput && len(input.SourceSymlinkTarget) > 0:
		entry.Mode, entry.SymlinkTarget = unix.S_IFLNK|0o777, input.SourceSymlinkTarget
		f.Changes.Entries = append(f.Changes.Entries, entry)
	case dirformat.IsSymlink(node.Mode) || dirformat.IsPipe(node.Mode):
		f.Changes.Entries = append(f.Changes.Entries, entry)
	case dirformat.IsRegular(node.Mode):
		if len(node.Links) == 1 && node.live != nil && node.Mode&0o600 == 0o600 && (input == nil || isInput && (input.FirstChangeTime != 0 || f.hasInheritedTails[name]) && node.Mode == input.Mode) {
			entry.AppendOffset, entry.TailStart = node.live.AppendOffset, f.tailStarts[name]
		}
		f.addFile(entry, node)
	}
}

// isReplacedInPlace reports whether writing node also disposes of the input at the same path.
func isReplacedInPlace(input *jobfspb.Entry, node *Inode) bool {
	if node.Children != nil {
		return dirformat.IsDirectory(input.Mode) && len(input.SourceSymlinkTarget) == 0
	}
	return !dirformat.IsDirectory(input.Mode) && (dirformat.IsRegular(node.Mode) || dirformat.IsSymlink(node.Mode) || dirformat.IsPipe(node.Mode))
}

// visitDirectory lists an input directory only if an entry below it needs it.
func (f *changeFinder) visitDirectory(entry *jobfspb.Entry, node *Inode, isInput bool) {
	index := len(f.Changes.Entries)
	f.Changes.Entries = append(f.Changes.Entries, entry)
	for child := range node.Children.iterateAfter(0) {
		switch name := path.Join(string(entry.Path), child.Name); {
		case isInput && !f.isRestored[name] && f.options.IsOmitted != nil && f.options.IsOmitted(child):
			delete(f.removedInputs, name)
		default:
			f.visitPath(name, child.Child, isInput && child.IsInput || child.isInputOfBase())
		}
	}
	if isInput && !entry.IsRestoredInput && index > 0 && len(f.Changes.Entries) == index+1 {
		f.Changes.Entries = f.Changes.Entries[:index]
	} else if len(entry.SourceSymlinkTarget) > 0 && len(f.Changes.Entries) == index+1 {
		// Only the link is restored, so its target need not be writable.
		entry.Mode, entry.SymlinkTarget, entry.SourceSymlinkTarget = unix.S_IFLNK|0o777, entry.SourceSymlinkTarget, nil
	}
}

func (f *changeFinder) addFile(entry *jobfspb.Entry, node *Inode) {
	entry.Size, entry.HardLinkTarget = node.size, []byte(f.firstPaths[node])
	// Two jobs that each add 1 to a counter write equal files.
	entry.IsExclusive = node.isExclusiveFile() || !entry.IsRestoredInput && (entry.ReplacedInput.GetWasRead() || f.hasBaseLocks && node.size > 0)
	if transfer.HasContents(entry) {
		f.firstPaths[node], f.files[entry] = string(entry.Path), node
		if lostPath := node.live.GetDivertedPath(); lostPath != nil {
			f.Changes.Warnings = append(f.Changes.Warnings, fmt.Sprintf("%q was replaced or removed while the job had it open; the version that the job then wrote is %q", dirformat.GetTruePath("", string(lostPath)), dirformat.GetTruePath("", string(entry.Path))))
		}
		if count := node.live.GetUnreachedLinkCount(); count > 0 {
			f.Changes.Warnings = append(f.Changes.Warnings, fmt.Sprintf("%d other hard links of %q keep its old contents, because they were not found in the job's live bases", count, dirformat.GetTruePath("", string(entry.Path))))
		}
	}
	f.Changes.Entries = append(f.Changes.Entries, entry)
}

func (f *changeFinder) addUpdate(input *jobfspb.Entry, node *Inode) {
	update := &jobfspb.Record_Update{Input: input, Mode: node.Mode, GroupId: node.groupID, ModificationTime: node.modificationTime, Version: uint64(node.changeTime)}
	if node.Children != nil {
		update.Version = node.Version // Its change time follows its entries.
	}
	f.Changes.Updates = append(f.Changes.Updates, update)
}
