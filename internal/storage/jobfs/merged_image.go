package jobfs

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// mergedImage is the image that a directory would have if the server had stored every write.
type mergedImage struct {
	directory    sparse.Reader
	sharedInputs []sparse.Reader
	// files are those that have extents, by slot.
	files   map[uint32]*inode
	objects map[objectKey]savedObject
}

type savedObject struct {
	image  sparse.Reader
	extent sparse.Extent
}

// MergeVolumes returns a checkpoint's job directory as one image, for ExportChanges and OverlayInput.
// Each call of its methods must stay within one file.
func MergeVolumes(ctx context.Context, directory sparse.Reader, volumes []sparse.Reader, sharedInputs ...sparse.Reader) (sparse.Reader, error) {
	saved, _, err := readTree(ctx, directory)
	if err != nil {
		return nil, err
	}
	merged := &mergedImage{directory: directory, sharedInputs: sharedInputs, files: map[uint32]*inode{}, objects: map[objectKey]savedObject{}}
	for _, volume := range volumes {
		objects, err := readVolumeIndex(ctx, volume)
		if err != nil {
			return nil, err
		}
		for _, object := range objects {
			merged.objects[objectKey{object.Key.Inode, object.Key.Id}] = savedObject{volume, getSlotExtent(object.Slot)}
		}
	}
	for _, node := range saved.inodes {
		if len(node.extents) > 0 {
			merged.files[node.slot] = node
		}
	}
	return merged, nil
}

// findFile returns the file with extents that holds offset, or nil, and the offset of its slot.
func (m *mergedImage) findFile(offset uint64) (node *inode, slotOffset uint64) {
	firstOffset := getSlotExtent(0).Offset
	if offset < firstOffset {
		return nil, 0
	}
	slot := uint32((offset - firstOffset) / dirformat.MaxFileSize)
	return m.files[slot], getSlotExtent(slot).Offset
}

func (m *mergedImage) findObject(node *inode, id uint64) (savedObject, error) {
	if id <= uint64(len(m.sharedInputs)) {
		return savedObject{m.sharedInputs[id-1], sharedInputExtent}, nil
	}
	object, isFound := m.objects[objectKey{node.number, id}]
	if !isFound {
		return savedObject{}, fmt.Errorf("%w: no volume has object %016x of %q", ErrInvalidImage, id, node.getPath())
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
	extents := node.extents.clip(start, start+uint64(len(buffer)))
	if len(extents.listGaps(start, start+uint64(len(buffer)))) > 0 {
		if err := m.directory.ReadAt(ctx, buffer, offset); err != nil {
			return err
		}
	}
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(sparse.ParallelReadCount)
	for id, parts := range extents.groupByOwner() {
		readers.Go(func() error {
			object, err := m.findObject(node, id)
			if err != nil {
				return err
			}
			first, end := parts.getBounds()
			span := wire.NewBuffer(int(end - first))
			defer span.Release()
			if err := object.image.ReadAt(ctx, span.Bytes(), object.extent.Offset+first); err != nil {
				return err
			}
			parts.scatter(buffer, start, parts.gather(span.Bytes(), span.Bytes(), first))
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
		union.assign(convertToExtentMap(listed, object.extent.Offset)...)
	}
	listed = make([]sparse.Extent, len(union))
	for index, part := range union {
		listed[index] = sparse.Extent{Offset: slotOffset + part.start, Length: part.end - part.start}
	}
	return listed, nil
}

// convertToExtentMap makes the sorted extents of an image relative to origin, and gives them one owner.
func convertToExtentMap(extents []sparse.Extent, origin uint64) (converted extentMap) {
	for _, listed := range extents {
		converted = converted.add(extent{listed.Offset - origin, listed.End() - origin, 1})
	}
	return converted
}
