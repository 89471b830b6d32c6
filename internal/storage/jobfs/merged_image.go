package jobfs

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/extentmap"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsvolume"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// mergedImage is the image that a directory would have if the server had stored every write.
type mergedImage struct {
	directory    sparse.Reader
	sharedInputs []sparse.Reader
	// files are those that have extents, by slot.
	files   map[uint32]*Inode
	objects map[fsvolume.ObjectKey]savedObject
}

type savedObject struct {
	image  sparse.Reader
	extent sparse.Extent
}

// MergeVolumes returns a checkpoint's job directory as one image, for ExportChanges and OverlayInput.
// Each call of its methods must stay within one file.
func MergeVolumes(ctx context.Context, directory sparse.Reader, volumes []sparse.Reader, sharedInputs ...sparse.Reader) (sparse.Reader, error) {
	saved, _, err := ReadTree(ctx, directory)
	if err != nil {
		return nil, err
	}
	merged := &mergedImage{directory: directory, sharedInputs: sharedInputs, files: map[uint32]*Inode{}, objects: map[fsvolume.ObjectKey]savedObject{}}
	for _, volume := range volumes {
		objects, err := fsvolume.ReadVolumeIndex(ctx, volume)
		if err != nil {
			return nil, err
		}
		for _, object := range objects {
			merged.objects[fsvolume.ObjectKey{Inode: object.Key.Inode, ID: object.Key.Id}] = savedObject{volume, dirformat.GetSlotExtent(object.Slot)}
		}
	}
	for _, node := range saved.Inodes {
		if len(node.Extents) > 0 {
			merged.files[node.Slot] = node
		}
	}
	return merged, nil
}

// findFile returns the file with extents that holds offset, or nil, and the offset of its slot.
func (m *mergedImage) findFile(offset uint64) (node *Inode, slotOffset uint64) {
	firstOffset := dirformat.GetSlotExtent(0).Offset
	if offset < firstOffset {
		return nil, 0
	}
	slot := uint32((offset - firstOffset) / dirformat.MaxFileSize)
	return m.files[slot], dirformat.GetSlotExtent(slot).Offset
}

func (m *mergedImage) findObject(node *Inode, id uint64) (savedObject, error) {
	if id <= uint64(len(m.sharedInputs)) {
		return savedObject{m.sharedInputs[id-1], sharedInputExtent}, nil
	}
	object, isFound := m.objects[fsvolume.ObjectKey{Inode: node.number, ID: id}]
	if !isFound {
		return savedObject{}, fmt.Errorf("%w: no volume has object %016x of %q", dirformat.ErrInvalidImage, id, node.getPath())
	}
	return object, nil
}

// ReadAt implements sparse.Reader for at most wire.MaxPayloadSize bytes of a file.
func (m *mergedImage) ReadAt(ctx context.Context, buffer []byte, offset uint64) error {
	node, slotOffset := m.findFile(offset)
	if node == nil || len(buffer) == 0 {
		return m.directory.ReadAt(ctx, buffer, offset)
	}
	start := offset - slotOffset
	extents := node.Extents.Clip(start, start+uint64(len(buffer)))
	if len(extents.ListGaps(start, start+uint64(len(buffer)))) > 0 {
		if err := m.directory.ReadAt(ctx, buffer, offset); err != nil {
			return err
		}
	}
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(sparse.ParallelReadCount)
	for id, parts := range extents.GroupByOwner() {
		readers.Go(func() error {
			object, err := m.findObject(node, id)
			if err != nil {
				return err
			}
			first, end := parts.GetBounds()
			span := wire.NewBuffer(int(end - first))
			defer span.Release()
			if err := object.image.ReadAt(ctx, span.Bytes(), object.extent.Offset+first); err != nil {
				return err
			}
			parts.Scatter(buffer, start, parts.Gather(span.Bytes(), span.Bytes(), first))
			return nil
		})
	}
	return readers.Wait()
}

// ListExtents implements sparse.Reader, except that the result may include pages of zeros.
func (m *mergedImage) ListExtents(ctx context.Context, within sparse.Extent) ([]sparse.Extent, error) {
	listed, err := m.directory.ListExtents(ctx, within)
	node, slotOffset := m.findFile(within.Offset)
	if err != nil || node == nil {
		return listed, err
	}
	union := convertToExtentMap(listed, slotOffset)
	for id := range node.objects {
		object, err := m.findObject(node, id)
		if err != nil {
			return nil, err
		}
		if listed, err = object.image.ListExtents(ctx, sparse.Extent{Offset: object.extent.Offset + within.Offset - slotOffset, Length: within.Length}); err != nil {
			return nil, err
		}
		union.Assign(convertToExtentMap(listed, object.extent.Offset)...)
	}
	listed = make([]sparse.Extent, len(union))
	for index, part := range union {
		listed[index] = sparse.Extent{Offset: slotOffset + part.Start, Length: part.End - part.Start}
	}
	return listed, nil
}

// convertToExtentMap makes the sorted extents of an image relative to origin, and gives them one owner.
func convertToExtentMap(extents []sparse.Extent, origin uint64) (converted extentmap.Map) {
	for _, listed := range extents {
		converted = converted.Add(extentmap.Extent{Start: listed.Offset - origin, End: listed.End() - origin, Owner: 1})
	}
	return converted
}
