package jobfs

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// Overlay is the final job directory of a job that another one runs after.
type Overlay struct {
	Image sparse.Reader
	// Subdirectory, if set, is the name below which the job's own changes appear.
	Subdirectory string
}

// OverlayInput writes a new input image: input, then what the overlays' jobs inherited from theirs,
// the newest version of each file last, and then each job's own changes in order. The base of w is empty.
func OverlayInput(ctx context.Context, input sparse.Reader, overlays []Overlay, w sparse.Writer) error {
	base, err := readLayer(ctx, input)
	if err != nil {
		return err
	}
	base.isInput = true
	merged := &mergedInput{root: &mergedPath{children: map[string]*mergedPath{}}, removals: map[string]*jobfspb.Entry{}}
	for _, entry := range base.manifest.Entries {
		merged.setPath(base, entry, string(entry.Path), false)
	}
	layers := make([]*layer, len(overlays))
	for index, overlay := range overlays {
		if layers[index], err = readLayer(ctx, overlay.Image); err != nil {
			return err
		}
		merged.addInherited(layers[index], overlay.Subdirectory != "")
	}
	for index, overlay := range overlays {
		merged.addChanges(layers[index], overlay.Subdirectory)
	}
	if err := merged.writeImage(ctx, w); err != nil {
		return err
	}
	return copyStdin(ctx, input, w)
}

// layer is a saved job directory, and what the job changed in it.
type layer struct {
	image    sparse.Reader
	tree     *tree
	manifest *jobfspb.InputManifest
	changes  transfer.Listing
	// isInput marks the upload of the job that gets the new input.
	isInput bool
}

func readLayer(ctx context.Context, image sparse.Reader) (*layer, error) {
	saved, _, err := readTree(ctx, image)
	if err != nil {
		return nil, err
	}
	l := &layer{image: image, tree: saved, manifest: &jobfspb.InputManifest{}}
	if err := sparse.ReadMessage(ctx, image, manifestExtent, dirformat.Version, l.manifest); err != nil {
		return nil, fmt.Errorf("load input manifest: %w", err)
	}
	l.changes = findChanges(saved, l.manifest).changes
	return l, nil
}

// findInode returns nil if the layer has no such path.
func (l *layer) findInode(name string) *inode {
	node := l.tree.inodes[rootInode]
	if name == "." {
		return node
	}
	for component := range strings.SplitSeq(name, "/") {
		if node.children == nil || node.children.byName[component] == nil {
			return nil
		}
		node = node.children.byName[component].child
	}
	return node
}

// mergedPath is a path of the new input. Only a directory has children.
type mergedPath struct {
	entry    *jobfspb.Entry
	source   *layer
	node     *inode
	children map[string]*mergedPath
}

type mergedInput struct {
	root     *mergedPath
	removals map[string]*jobfspb.Entry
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

// setPath puts an entry of source at name. A directory that exists stays as it is.
func (m *mergedInput) setPath(source *layer, entry *jobfspb.Entry, name string, isInherited bool) {
	added := &mergedPath{entry: proto.CloneOf(entry), source: source, node: source.findInode(string(entry.Path))}
	added.entry.Path, added.entry.HardLinkTarget, added.entry.ReplacedInput, added.entry.IsInherited = []byte(name), nil, nil, isInherited
	if isInherited {
		// This is how the transfer of that output leaves the path in an output directory.
		added.entry.SourceSymlinkTarget = entry.SymlinkTarget
	}
	if dirformat.IsDirectory(entry.Mode) {
		added.children = map[string]*mergedPath{}
	}
	delete(m.removals, name)
	switch existing := m.findPath(name); {
	case name == "." && !isInherited:
		m.root = added
	case existing == nil || existing.children == nil || added.children == nil:
		m.ensureDirectory(path.Dir(name)).children[path.Base(name)] = added
	}
}

func (m *mergedInput) ensureDirectory(name string) *mergedPath {
	directory := m.findPath(name)
	if directory == nil || directory.children == nil {
		entry := &jobfspb.Entry{Path: []byte(name), Mode: unix.S_IFDIR | 0o755, ModificationTime: time.Now().UnixNano(), IsInherited: true}
		directory = &mergedPath{entry: entry, children: map[string]*mergedPath{}}
		m.ensureDirectory(path.Dir(name)).children[path.Base(name)] = directory
	}
	return directory
}

// removePath applies a job's removal of input, unless the path has other contents here.
func (m *mergedInput) removePath(input *jobfspb.Entry) {
	name := string(input.Path)
	existing := m.findPath(name)
	if existing != nil {
		isSame := existing.entry.Mode&unix.S_IFMT == input.Mode&unix.S_IFMT && len(existing.children) == 0 &&
			slices.Equal(existing.entry.ContentDigest, input.ContentDigest) && slices.Equal(existing.entry.SymlinkTarget, input.SymlinkTarget)
		if !isSame {
			return
		}
		delete(m.findPath(path.Dir(name)).children, path.Base(name))
	}
	m.removals[name] = input
}

// addInherited adds what the job of source got from the jobs before it. It omits the paths that the job
// has changed since, unless its changes go to a subdirectory and the path is a directory.
func (m *mergedInput) addInherited(source *layer, hasSubdirectory bool) {
	for _, input := range source.manifest.InheritedRemovals {
		m.removePath(input)
	}
	isChanged := map[string]bool{}
	for _, entry := range slices.Concat(source.changes.Entries, source.changes.Removals) {
		isChanged[string(entry.Path)] = !hasSubdirectory || !dirformat.IsDirectory(entry.Mode)
	}
	for _, entry := range source.manifest.Entries {
		name := string(entry.Path)
		existing := m.findPath(name)
		isOutdated := existing != nil && existing.entry.IsInherited && existing.entry.ModificationTime >= entry.ModificationTime
		if entry.IsInherited && !isChanged[name] && !isOutdated && m.removals[name] == nil {
			m.setPath(source, entry, name, true)
		}
	}
}

func (m *mergedInput) addChanges(source *layer, subdirectory string) {
	if subdirectory == "" {
		for _, input := range source.changes.Removals {
			m.removePath(input)
		}
		for _, update := range source.changes.Updates {
			if existing := m.findPath(string(update.Input.Path)); existing != nil && existing.entry.Mode&unix.S_IFMT == update.Mode&unix.S_IFMT {
				existing.entry.Mode, existing.entry.ModificationTime, existing.entry.IsInherited = update.Mode, update.ModificationTime, true
			}
		}
	}
	for _, entry := range source.changes.Entries {
		m.setPath(source, entry, path.Join(subdirectory, string(entry.Path)), true)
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

func (m *mergedInput) writeImage(ctx context.Context, w sparse.Writer) error {
	paths := m.root.appendPaths(nil)
	if len(paths) > dirformat.MaxInputEntryCount+1 {
		return fmt.Errorf("%w: it has %d files and directories, above the limit of %d", transfer.ErrInputTooLarge, len(paths)-1, dirformat.MaxInputEntryCount)
	}
	manifest := &jobfspb.InputManifest{Id: rand.Text(), ImportTime: time.Now().UnixNano()}
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(m.removals))) {
		manifest.InheritedRemovals = append(manifest.InheritedRemovals, m.removals[name])
	}
	firstEntries := map[*inode]*jobfspb.Entry{}
	for _, merged := range paths {
		if first := firstEntries[merged.node]; first != nil {
			merged.entry.HardLinkTarget = first.Path
		} else if dirformat.IsRegular(merged.entry.Mode) {
			firstEntries[merged.node] = merged.entry
		}
		manifest.Entries = append(manifest.Entries, merged.entry)
	}
	imported, nodes, err := buildInputTree(manifest.Entries, manifest.ImportTime)
	if err != nil {
		return err
	}
	var files []savedFile
	for _, merged := range paths {
		if transfer.HasContents(merged.entry) && !merged.isSharedInput() {
			files = append(files, savedFile{merged.source.image, merged.node})
		}
	}
	prefetcher := newFilePrefetcher(ctx, files)
	defer prefetcher.close()
	for _, merged := range paths {
		if transfer.HasContents(merged.entry) && merged.isSharedInput() {
			imported.assignExtents(nodes[string(merged.entry.Path)], merged.node.extents)
		} else if transfer.HasContents(merged.entry) {
			if err := merged.copyContents(ctx, w, getSlotExtent(nodes[string(merged.entry.Path)].slot).Offset, prefetcher); err != nil {
				return fmt.Errorf("copy %q: %w", merged.entry.Path, err)
			}
		} else if first := firstEntries[merged.node]; first != nil {
			merged.entry.ContentDigest = first.ContentDigest
		}
	}
	if err := sparse.WriteMessage(ctx, w, manifestExtent, dirformat.Version, manifest); err != nil {
		return err
	}
	return writeTree(ctx, w, imported.encode())
}

// isSharedInput reports whether the file is a shared input of the new job, which is not copied.
func (p *mergedPath) isSharedInput() bool { return p.source.isInput && len(p.node.extents) > 0 }

// copyContents stores the next file of prefetcher at start, and sets its digest.
func (p *mergedPath) copyContents(ctx context.Context, w sparse.Writer, start uint64, prefetcher *filePrefetcher) error {
	digest := transfer.NewContentDigest()
	err := prefetcher.readNextFile(func(data []byte, offset uint64) error {
		digest.AddData(data, offset)
		return w.WriteAt(ctx, sparse.PadToPage(data), start+offset)
	})
	p.entry.ContentDigest = digest.GetSum()
	return err
}

func copyStdin(ctx context.Context, input sparse.Reader, w sparse.Writer) error {
	return ReadStdin(ctx, input, func(data []byte, offset uint64, isLast bool) error {
		if isLast {
			if err := writeStdinSize(ctx, w, offset+uint64(len(data))); err != nil || len(data) == 0 {
				return err
			}
		}
		return w.WriteAt(ctx, sparse.PadToPage(data), stdinDataOffset+offset)
	})
}
