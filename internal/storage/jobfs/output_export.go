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
	current, _, err := readTree(ctx, image)
	if err != nil {
		return err
	}
	manifest := &jobfspb.InputManifest{}
	if err := sparse.ReadMessage(ctx, image, manifestExtent, dirformat.Version, manifest); err != nil {
		return fmt.Errorf("export job directory: %w", err)
	}
	notes := current.detachBase(manifest)
	addedContents, warnings := additions.addToTree(current)
	finder := findChanges(current, manifest, changeOptions{restoredInputs: restoredInputs, isOmitted: current.isCurrentFollower})
	finder.changes.Warnings = append(finder.changes.Warnings, warnings...)
	finder.changes.Superseded = current.listSupersededVersions()
	if additions.Publication != nil {
		additions.Publication.selectEntries(current, finder)
	} else {
		finder.changes.Notes = notes
	}
	finder.omitWrittenVersions(additions.WrittenVersions)
	var files []savedFile
	for _, entry := range finder.changes.ListFiles() {
		file, isAdded := addedContents[finder.files[entry]]
		if !isAdded {
			file = savedFile{image, getFileExtent(finder.files[entry])}
			file.extent.Length = entry.Size
		}
		files = append(files, file)
	}
	prefetcher := newFilePrefetcher(ctx, files)
	defer prefetcher.close()
	err = transfer.WriteStream(ctx, w, &finder.changes, func(_ *jobfspb.Entry, handler transfer.DataHandler) error { return prefetcher.readNextFile(handler) })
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
	changes         transfer.Listing
	files           map[*jobfspb.Entry]*inode
	// firstPaths holds the first listed path of each regular file.
	firstPaths map[*inode]string
	// linkedInputs holds an unchanged input for each regular file with several paths.
	linkedInputs map[*inode]*jobfspb.Entry
	options      changeOptions
	// removedInputs starts as all inputs, and loses each path that still exists with the same type.
	removedInputs map[string]*jobfspb.Entry
	isRestored    map[string]bool
}

type changeOptions struct {
	restoredInputs [][]byte
	// isOmitted, if set, selects entries of input files that count as unchanged.
	isOmitted func(*link) bool
}

func findChanges(current *tree, manifest *jobfspb.InputManifest, options changeOptions) *changeFinder {
	f := &changeFinder{
		importTime: manifest.ImportTime, hasBaseLocks: current.hasBaseLocks, tailStarts: current.sumSupersededTails(), inputMountPoint: current.inputMountPoint,
		changes: transfer.Listing{InputID: manifest.Id},
		files:   map[*jobfspb.Entry]*inode{}, firstPaths: map[*inode]string{}, removedInputs: map[string]*jobfspb.Entry{},
		isRestored: map[string]bool{}, linkedInputs: map[*inode]*jobfspb.Entry{}, options: options,
	}
	for _, name := range options.restoredInputs {
		f.isRestored[string(name)] = true
	}
	for _, input := range manifest.Entries {
		f.removedInputs[string(input.Path)] = input
	}
	f.visitPath(".", current.inodes[rootInode], true)
	for entry, node := range f.files {
		entry.LinkedInput = f.linkedInputs[node]
	}
	for _, input := range slices.Backward(manifest.Entries) {
		switch {
		case f.removedInputs[string(input.Path)] == nil:
		case input.Mode&dirformat.ModeUnreadable != 0:
			f.changes.Warnings = append(f.changes.Warnings, fmt.Sprintf("kept %q, which the job removed or renamed, because the user may not read it", dirformat.GetTruePath("", string(input.Path))))
		default:
			f.changes.Removals = append(f.changes.Removals, input)
		}
	}
	return f
}

// visitPath lists the changes at and below name. isInput means that the path has never been renamed,
// removed or replaced. A path that was is listed even if it is back, because an earlier transfer may
// have removed it from the output directory.
func (f *changeFinder) visitPath(name string, node *inode, isInput bool) {
	input := f.removedInputs[name]
	isInput = isInput && input != nil
	if isInput || input != nil && isReplacedInPlace(input, node) {
		delete(f.removedInputs, name)
	}
	entry := &jobfspb.Entry{Path: []byte(name), Mode: node.mode, GroupId: node.groupID, ModificationTime: node.modificationTime, SymlinkTarget: node.symlinkTarget}
	entry.IsRestoredInput = isInput && f.isRestored[name] && (node.children != nil || node.version == 0)
	if node.children == nil {
		entry.ReplacedInput = input
	}
	switch {
	case input == nil && strings.HasPrefix(name, dirformat.PartialPutPrefix):
	case node.mode&dirformat.ModeUnreadable != 0 && (!isInput || entry.IsRestoredInput):
		// It has none of the contents.
	case len(name) > dirformat.MaxPathLength:
		f.changes.Warnings = append(f.changes.Warnings, fmt.Sprintf("skipped %.100q: the path is longer than %d bytes", name, dirformat.MaxPathLength))
	case node.children != nil:
		if isInput {
			entry.SourceSymlinkTarget, entry.IsInputDirectory = input.SourceSymlinkTarget, true
		}
		entry.IsInputMountPoint = node.number == f.inputMountPoint && !input.GetIsInputMountPoint()
		f.visitDirectory(entry, node, isInput)
		// A change of a directory's entries sets both of its times.
		hasExplicitTime := node.modificationTime != input.GetModificationTime() && node.modificationTime != node.changeTime
		if dirformat.IsDirectory(input.GetMode()) && (!isInput || node.version > 0 || hasExplicitTime) {
			f.addUpdate(input, node)
		}
	case isInput && node.version == 0 && !entry.IsRestoredInput:
		if dirformat.IsRegular(node.mode) && node.changeTime != f.importTime {
			f.addUpdate(input, node)
		}
		if len(node.links) > 1 && len(input.SourceSymlinkTarget) == 0 {
			f.linkedInputs[node] = input
		}
	case entry.IsRestoredInput && len(input.SourceSymlinkTarget) > 0:
		entry.Mode, entry.SymlinkTarget = unix.S_IFLNK|0o777, input.SourceSymlinkTarget
		f.changes.Entries = append(f.changes.Entries, entry)
	case dirformat.IsSymlink(node.mode) || dirformat.IsPipe(node.mode):
		f.changes.Entries = append(f.changes.Entries, entry)
	case dirformat.IsRegular(node.mode):
		if len(node.links) == 1 && node.live != nil && node.mode&0o600 == 0o600 && (input == nil || isInput && input.FirstChangeTime != 0 && node.mode == input.Mode) {
			entry.AppendOffset, entry.TailStart = node.live.AppendOffset, f.tailStarts[name]
		}
		f.addFile(entry, node)
	}
}

// isReplacedInPlace reports whether writing node also disposes of the input at the same path.
func isReplacedInPlace(input *jobfspb.Entry, node *inode) bool {
	if node.children != nil {
		return dirformat.IsDirectory(input.Mode) && len(input.SourceSymlinkTarget) == 0
	}
	return !dirformat.IsDirectory(input.Mode) && (dirformat.IsRegular(node.mode) || dirformat.IsSymlink(node.mode) || dirformat.IsPipe(node.mode))
}

// visitDirectory lists an input directory only if an entry below it needs it.
func (f *changeFinder) visitDirectory(entry *jobfspb.Entry, node *inode, isInput bool) {
	index := len(f.changes.Entries)
	f.changes.Entries = append(f.changes.Entries, entry)
	for child := range node.children.iterateAfter(0) {
		switch name := path.Join(string(entry.Path), child.name); {
		case isInput && !f.isRestored[name] && f.options.isOmitted != nil && f.options.isOmitted(child):
			delete(f.removedInputs, name)
		default:
			f.visitPath(name, child.child, isInput && child.isInput || child.isInputOfBase())
		}
	}
	if isInput && !entry.IsRestoredInput && index > 0 && len(f.changes.Entries) == index+1 {
		f.changes.Entries = f.changes.Entries[:index]
	} else if len(entry.SourceSymlinkTarget) > 0 && len(f.changes.Entries) == index+1 {
		// Only the link is restored, so its target need not be writable.
		entry.Mode, entry.SymlinkTarget, entry.SourceSymlinkTarget = unix.S_IFLNK|0o777, entry.SourceSymlinkTarget, nil
	}
}

func (f *changeFinder) addFile(entry *jobfspb.Entry, node *inode) {
	entry.Size, entry.HardLinkTarget = node.size, []byte(f.firstPaths[node])
	// Two jobs that each add 1 to a counter write equal files.
	entry.IsExclusive = node.live.GetIsExclusive() || !entry.IsRestoredInput && (entry.ReplacedInput.GetWasRead() || f.hasBaseLocks && node.size > 0)
	if transfer.HasContents(entry) {
		f.firstPaths[node], f.files[entry] = string(entry.Path), node
		if count := node.live.GetUnreachedLinkCount(); count > 0 {
			f.changes.Warnings = append(f.changes.Warnings, fmt.Sprintf("%d other hard links of %q keep its old contents, because they were not found in the job's live bases", count, dirformat.GetTruePath("", string(entry.Path))))
		}
	}
	f.changes.Entries = append(f.changes.Entries, entry)
}

func (f *changeFinder) addUpdate(input *jobfspb.Entry, node *inode) {
	f.changes.Updates = append(f.changes.Updates, &jobfspb.Record_Update{Input: input, Mode: node.mode, GroupId: node.groupID, ModificationTime: node.modificationTime})
}
