package chains

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/storage/jobfs"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// ErrInputLost reports that no job has the version of a file that a successor must start from.
var ErrInputLost = errors.New("an inherited input is lost")

// Overlay is the final job directory of a job that another one runs after.
type Overlay struct {
	// ReadImage calls read with the directory's image, which need only be open during that call.
	ReadImage func(read func(sparse.Reader) error) error
	// Subdirectory, if set, is the name below which the job's own changes of its working directory appear.
	Subdirectory string
	// WorkingDirectory and OutputDirectory are the job's.
	WorkingDirectory, OutputDirectory string
	// IsWritten means that the job's output is at its true paths. The new job then finds it in its live bases, with any later change.
	IsWritten bool
	// PrecedesUpload means that it was already at the new one's submission. A file like one of its former outputs is then the user's.
	PrecedesUpload bool
}

// OverlayOptions configures OverlayInput.
type OverlayOptions struct {
	// KeepsOriginals stores a second copy of each inherited file. A job needs that to be an Overlay with a Subdirectory.
	KeepsOriginals bool
	// WorkingDirectory and Roots are those of the new job.
	WorkingDirectory string
	Roots            []transfer.Root
	// OutputOnlyPaths is that of transfer.ApplyOptions. The job does not list a live base there, so it inherits even a written output.
	OutputOnlyPaths []string
}

// OverlayInput writes a new input image: input, with the changes of the overlays' jobs and of all jobs
// that those ran after. It has one overlay in memory at a time. The base of w is empty.
func OverlayInput(ctx context.Context, input sparse.Reader, overlays []Overlay, w sparse.Writer, options OverlayOptions) error {
	upload, err := readLayer(ctx, input, uploadIndex)
	if err != nil {
		return err
	}
	history, versions := newChainHistory(), appendedVersions{}
	for index, overlay := range overlays {
		err := overlay.ReadImage(func(image sparse.Reader) error {
			source, err := readLayer(ctx, image, index)
			if err != nil {
				return err
			}
			changes := buildOverlayHistory(source, upload, overlay, options)
			if versions.addHistory(changes); overlay.IsWritten {
				unlisted := maps.Clone(changes.paths)
				maps.DeleteFunc(unlisted, func(name string, _ *pathChange) bool {
					return transfer.FindOutputOnlyDirectory(options.OutputOnlyPaths, dirformat.GetTruePath("", name)) == ""
				})
				changes.dropLiveChanges(options.Roots)
				maps.Copy(changes.paths, unlisted)
			}
			return history.mergeHistory(changes)
		})
		if err != nil {
			return err
		}
	}
	if err := versions.joinTails(ctx, history, overlays); err != nil {
		return err
	}
	merged := newMergedInput(upload)
	if err := merged.restoreLostInputs(history); err != nil {
		return err
	}
	merged.applyHistory(history)
	writer, err := newOverlayWriter(merged, history, w, options)
	if err != nil {
		return err
	}
	if err := writer.copyFiles(ctx, input, uploadIndex); err != nil {
		return err
	}
	for index, overlay := range overlays {
		if len(writer.files[index]) > 0 {
			if err := overlay.ReadImage(func(image sparse.Reader) error { return writer.copyFiles(ctx, image, index) }); err != nil {
				return err
			}
		}
	}
	if err := writer.writeMetadata(ctx); err != nil {
		return err
	}
	return copyStdin(ctx, input, w)
}

// mergedPath is a path of the new input. Only a directory has children, and only a regular file a source.
type mergedPath struct {
	entry    *jobfspb.Entry
	source   *fileSource
	children map[string]*mergedPath
}

type mergedInput struct{ root *mergedPath }

func newMergedInput(upload *layer) *mergedInput {
	m := &mergedInput{}
	for _, entry := range upload.manifest.Entries {
		m.setPath(entry, upload.findSource(string(entry.Path)))
	}
	return m
}

// findPath returns nil if there is no such path.
func (m *mergedInput) findPath(name string) *mergedPath {
	if name == "." {
		return m.root
	}
	if parent := m.findPath(path.Dir(name)); parent != nil {
		return parent.children[path.Base(name)]
	}
	return nil
}

// setPath adds or replaces a path, and reports whether its parent is a directory. A directory that exists stays as it is.
func (m *mergedInput) setPath(entry *jobfspb.Entry, source *fileSource) bool {
	name, added := string(entry.Path), &mergedPath{entry: entry, source: source}
	if dirformat.IsDirectory(entry.Mode) {
		added.children = map[string]*mergedPath{}
	}
	switch existing, parent := m.findPath(name), m.findPath(path.Dir(name)); {
	case m.root == nil:
		m.root = added
	case parent == nil || parent.children == nil:
		return false
	case existing == nil || existing.children == nil || added.children == nil:
		if existing != nil {
			entry.FollowedPath = existing.entry.FollowedPath
		}
		parent.inheritBase(entry)
		parent.children[path.Base(name)] = added
	}
	return true
}

// restoreLostInputs takes from the upload each file whose original a member lacks. Any other version would be a stale input.
func (m *mergedInput) restoreLostInputs(history *chainHistory) error {
	for _, name := range slices.Sorted(maps.Keys(history.paths)) {
		change := history.paths[name]
		if change.lostInput == nil {
			continue
		}
		upload := m.findPath(name)
		if upload == nil || computeFingerprint(upload.entry) != computeFingerprint(change.lostInput) {
			return fmt.Errorf("%w: %s inherited and changed %q, and an earlier release kept no original; write the output of the job that created that file to the input directory, and submit this job again",
				ErrInputLost, change.lostBy, name)
		}
		upload.entry.IsInherited = true
		change.entry, change.source = upload.entry, upload.source
	}
	return nil
}

// applyHistory changes the upload as the job's ancestors changed their directories.
func (m *mergedInput) applyHistory(history *chainHistory) {
	names := slices.Sorted(maps.Keys(history.paths))
	for _, name := range names {
		change := history.paths[name]
		if change.entry != nil {
			m.findLiveDirectory(path.Dir(name))
		}
		if change.entry != nil && !m.setPath(change.entry, change.source) {
			// An unrelated job has replaced the directory with a file.
			change.entry = nil
		}
		existing := m.findPath(name)
		if existing == nil || change.isRemoved() || change.entry == nil && !change.isBasedOn(existing.entry) {
			continue
		}
		if change.modeAuthor != 0 && change.mode&unix.S_IFMT == existing.entry.Mode&unix.S_IFMT {
			existing.entry.Mode, existing.entry.GroupId = change.mode, change.groupID
		}
		if change.timeAuthor != 0 {
			existing.entry.ModificationTime = change.modificationTime
		}
	}
	for _, name := range slices.Backward(names) {
		change, existing := history.paths[name], m.findPath(name)
		if change.isRemoved() && existing != nil && len(existing.children) == 0 && (change.isBasedOn(existing.entry) || jobfs.IsEarlierVersion(change.whiteout, existing.entry)) {
			delete(m.findPath(path.Dir(name)).children, path.Base(name))
		}
	}
}

// joinHardLinks gives one source to paths that were hard links in an ancestor, but come from different images.
func (m *mergedInput) joinHardLinks(paths []*mergedPath) {
	for _, merged := range paths {
		if merged.source == nil {
			continue
		}
		for _, input := range merged.source.linkedInputs {
			other := m.findPath(string(input.Path))
			if other != nil && other.source != nil && computeFingerprint(other.entry) == computeFingerprint(input) {
				if own, target := merged.source.resolveAlias(), other.source.resolveAlias(); own != target {
					own.alias = target
				}
			}
		}
		merged.source.linkedInputs = nil
	}
}

// appendPaths appends p and everything below it, each directory before its contents.
func (p *mergedPath) appendPaths(paths []*mergedPath) []*mergedPath {
	paths = append(paths, p)
	for _, name := range slices.Sorted(maps.Keys(p.children)) {
		paths = p.children[name].appendPaths(paths)
	}
	return paths
}

// overlayWriter writes the image of a mergedInput.
type overlayWriter struct {
	image    sparse.Writer
	manifest *jobfspb.InputManifest
	tree     *jobfs.Tree
	nodes    map[string]*jobfs.Inode
	// files has the first path of each regular file, by the index of its source's layer.
	files map[int][]*mergedPath
	// linkTargets maps the entry of each further path to that of the first.
	linkTargets map[*jobfspb.Entry]*jobfspb.Entry
}

func newOverlayWriter(input *mergedInput, history *chainHistory, image sparse.Writer, options OverlayOptions) (w *overlayWriter, err error) {
	paths := input.root.appendPaths(nil)
	if len(paths) > dirformat.MaxInputEntryCount+1 {
		return nil, fmt.Errorf("%w: it has %d files and directories, above the limit of %d", transfer.ErrInputTooLarge, len(paths)-1, dirformat.MaxInputEntryCount)
	}
	input.joinHardLinks(paths)
	w = &overlayWriter{
		image: image, manifest: &jobfspb.InputManifest{Id: rand.Text(), ImportTime: time.Now().UnixNano()},
		files: map[int][]*mergedPath{}, linkTargets: map[*jobfspb.Entry]*jobfspb.Entry{},
	}
	history.encodeInto(w.manifest)
	firstEntries, originalOffset := map[*fileSource]*jobfspb.Entry{}, dirformat.OriginalsExtent.Offset
	for _, merged := range paths {
		entry := merged.entry
		w.manifest.Entries = append(w.manifest.Entries, entry)
		if merged.source == nil {
			continue
		}
		merged.source = merged.source.resolveAlias()
		first := firstEntries[merged.source]
		if first == nil {
			first, firstEntries[merged.source], entry.HardLinkTarget = entry, entry, nil
			w.files[merged.source.layerIndex] = append(w.files[merged.source.layerIndex], merged)
		} else {
			entry.HardLinkTarget, w.linkTargets[entry] = first.Path, first
		}
		if options.KeepsOriginals && entry.IsInherited && !dirformat.IsOutside(string(entry.Path)) && first.OriginalOffset == 0 {
			first.OriginalOffset = originalOffset
			// The offset identifies the file, so an empty one takes a page too.
			originalOffset += (first.Size + sparse.PageSize) &^ (sparse.PageSize - 1)
		}
	}
	w.tree, w.nodes, err = jobfs.BuildInputTree(w.manifest.Entries, w.manifest.ImportTime)
	if err == nil {
		hideInheritedVersions(w.tree, history)
		for _, output := range history.formerOutputs {
			w.tree.AddFormerOutput(output)
		}
	}
	return w, err
}

// copyFiles stores the files that come from the layer with layerIndex, whose image is source, and sets their digests.
func (w *overlayWriter) copyFiles(ctx context.Context, source sparse.Reader, layerIndex int) error {
	var paths []*mergedPath
	var files []jobfs.SavedFile
	for _, merged := range w.files[layerIndex] {
		if extents := merged.source.sharedExtents; len(extents) > 0 {
			w.tree.AssignExtents(w.nodes[string(merged.entry.Path)], extents)
		} else {
			paths, files = append(paths, merged), append(files, jobfs.SavedFile{Image: source, Extent: merged.source.extent})
		}
	}
	prefetcher := jobfs.NewFilePrefetcher(ctx, files)
	defer prefetcher.Close()
	for _, merged := range paths {
		entry := merged.entry
		digest, start := transfer.NewContentDigest(), dirformat.GetSlotExtent(w.nodes[string(entry.Path)].Slot).Offset
		write := func(data []byte, offset uint64) error {
			digest.AddData(data, offset)
			if entry.OriginalOffset != 0 {
				if err := w.image.WriteAt(ctx, sparse.PadToPage(data), entry.OriginalOffset+offset); err != nil {
					return err
				}
			}
			return w.image.WriteAt(ctx, sparse.PadToPage(data), start+offset)
		}
		err := prefetcher.ReadNextFile(write)
		if suffix := merged.source.suffix; err == nil && len(suffix) > 0 {
			err = write(suffix, merged.source.extent.Length)
		}
		if err != nil {
			return fmt.Errorf("copy %q: %w", entry.Path, err)
		}
		entry.ContentDigest = digest.GetSum()
	}
	return nil
}

func (w *overlayWriter) writeMetadata(ctx context.Context) error {
	for entry, first := range w.linkTargets {
		entry.ContentDigest, entry.OriginalOffset = first.ContentDigest, first.OriginalOffset
	}
	if err := sparse.WriteMessage(ctx, w.image, dirformat.ManifestExtent, dirformat.Version, w.manifest); err != nil {
		return err
	}
	return jobfs.WriteTree(ctx, w.image, w.tree.Encode())
}

func copyStdin(ctx context.Context, input sparse.Reader, w sparse.Writer) error {
	return jobfs.ReadStdin(ctx, input, func(data []byte, offset uint64, isLast bool) error {
		if isLast {
			if err := jobfs.WriteStdinSize(ctx, w, offset+uint64(len(data))); err != nil || len(data) == 0 {
				return err
			}
		}
		return w.WriteAt(ctx, sparse.PadToPage(data), jobfs.StdinDataOffset+offset)
	})
}
