package chains

import (
	"context"
	"fmt"
	"path"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/gang-cluster/gang/internal/storage/jobfs"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/extentmap"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// uploadIndex is the index of the layer that a job's submitter uploaded. The others have that of their Overlay.
const uploadIndex = -1

// layer is a saved job directory from which OverlayInput takes files.
type layer struct {
	index    int
	tree     *jobfs.Tree
	manifest *jobfspb.InputManifest
	inputs   map[string]*jobfspb.Entry
	// hasCopiedLinks means that transfer.IsCopiedLink is true for an input.
	hasCopiedLinks bool
	// sources is indexed by the offset of the contents, so hard links share an element.
	sources map[uint64]*fileSource
}

// fileSource locates the contents of a regular file. It does not keep its layer in memory.
type fileSource struct {
	layerIndex int
	extent     sparse.Extent
	// suffix follows extent, whose length is then a multiple of the page size.
	suffix []byte
	// sharedExtents is set for a shared input of the new job, which is not copied.
	sharedExtents extentmap.Map
	// linkedInputs are the unchanged inputs among the paths of a file with several.
	linkedInputs []*jobfspb.Entry
	// alias is the same file in another layer.
	alias *fileSource
}

func (s *fileSource) resolveAlias() *fileSource {
	for s.alias != nil {
		s = s.alias
	}
	return s
}

func readLayer(ctx context.Context, image sparse.Reader, index int) (*layer, error) {
	saved, _, err := jobfs.ReadTree(ctx, image)
	if err != nil {
		return nil, err
	}
	l := &layer{index: index, tree: saved, manifest: &jobfspb.InputManifest{}, inputs: map[string]*jobfspb.Entry{}, sources: map[uint64]*fileSource{}}
	if err := sparse.ReadMessage(ctx, image, dirformat.ManifestExtent, dirformat.Version, l.manifest); err != nil {
		return nil, fmt.Errorf("load input manifest: %w", err)
	}
	saved.DetachBase(l.manifest)
	saved.MarkCopiesChanged(l.manifest)
	for _, entry := range l.manifest.Entries {
		l.inputs[string(entry.Path)], l.hasCopiedLinks = entry, l.hasCopiedLinks || transfer.IsCopiedLink(entry)
	}
	return l, nil
}

// findLink returns nil if the layer has no such path, and for ".". isInput means that the path has never been renamed, removed or replaced.
func (l *layer) findLink(name string) (entry *jobfs.Link, isInput bool) {
	node, isInput := l.tree.Inodes[dirformat.RootInode], l.inputs[name] != nil
	for component := range strings.SplitSeq(name, "/") {
		if node.Children == nil || node.Children.ByName[component] == nil {
			return nil, false
		}
		entry = node.Children.ByName[component]
		node, isInput = entry.Child, isInput && entry.IsInput
	}
	return entry, isInput
}

// findInode returns nil if the layer has no such path. isInput means that the path still has the input's contents.
func (l *layer) findInode(name string) (node *jobfs.Inode, isInput bool) {
	entry, isInput := l.findLink(name)
	if entry == nil {
		return nil, false
	}
	return entry.Child, isInput && entry.Child.Version == 0
}

// findSource returns nil unless name is a regular file.
func (l *layer) findSource(name string) *fileSource {
	node, _ := l.findInode(name)
	if node == nil || !dirformat.IsRegular(node.Mode) {
		return nil
	}
	source := l.getSourceAt(jobfs.GetFileExtent(node))
	if l.index == uploadIndex {
		source.sharedExtents = node.Extents
	}
	return source
}

func (l *layer) getSourceAt(extent sparse.Extent) *fileSource {
	if l.sources[extent.Offset] == nil {
		l.sources[extent.Offset] = &fileSource{layerIndex: l.index, extent: extent}
	}
	return l.sources[extent.Offset]
}

// computeAuthor returns the nonzero ID of the job's changes as they appear below subdirectory.
func (l *layer) computeAuthor(subdirectory string) uint64 {
	return xxh3.HashString(l.manifest.Id+"/"+subdirectory) | 1
}

func (l *layer) getOriginalSource(input *jobfspb.Entry) *fileSource {
	return l.getSourceAt(sparse.Extent{Offset: input.OriginalOffset, Length: input.Size})
}

// upgradeManifest attributes what a job of an earlier release has inherited to one unknown ancestor.
func (l *layer) upgradeManifest() {
	manifest, author := l.manifest, l.computeAuthor("..")
	for _, removed := range manifest.InheritedRemovals {
		manifest.InheritedChanges = append(manifest.InheritedChanges, &jobfspb.InheritedChange{
			Path: removed.Path, ContentsAuthor: author, IsRemoved: true, BaseFingerprints: []uint64{computeFingerprint(removed)},
		})
	}
	isListed := map[string]bool{}
	for _, entry := range manifest.Entries {
		// An uploaded directory is not marked, even if it has inherited contents.
		for name := string(entry.Path); entry.IsInherited && !isListed[name]; name = path.Dir(name) {
			isListed[name] = true
			manifest.InheritedChanges = append(manifest.InheritedChanges, &jobfspb.InheritedChange{Path: []byte(name), ContentsAuthor: author})
		}
	}
	if len(manifest.InheritedChanges) > 0 {
		manifest.Ancestors = []uint64{author}
	}
}
