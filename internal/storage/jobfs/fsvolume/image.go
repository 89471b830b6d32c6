package fsvolume

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// The image of a volume holds its index in region 0, and its objects in slots, like the files of a
// directory's image.
var volumeIndexExtent = dirformat.TreeExtent

// Image is an open image.
type Image interface {
	sparse.Reader
	Close()
}

// VolumeImage is the image of a volume, shared by the objects that lie over it. A nil *VolumeImage is all zeros.
type VolumeImage struct {
	image     Image
	userCount atomic.Int64
	// objects is the index, until a volume imports the image.
	objects []*jobfspb.VolumeIndex_Object
}

func newVolumeImage(image Image) *VolumeImage {
	shared := &VolumeImage{image: image}
	shared.retain()
	return shared
}

// LoadVolumeImage reads the index of image, and takes ownership of image.
func LoadVolumeImage(ctx context.Context, image Image) (loaded *VolumeImage, err error) {
	loaded = newVolumeImage(image)
	if loaded.objects, err = ReadVolumeIndex(ctx, image); err != nil {
		loaded.Close()
		return nil, err
	}
	return loaded, nil
}

func ReadVolumeIndex(ctx context.Context, image sparse.Reader) ([]*jobfspb.VolumeIndex_Object, error) {
	index := &jobfspb.VolumeIndex{}
	if err := sparse.ReadMessage(ctx, image, volumeIndexExtent, dirformat.Version, index); err != nil {
		return nil, fmt.Errorf("load volume of job directory: %w", err)
	}
	for position, saved := range index.Objects {
		if saved.Key.GetId() == 0 || saved.Slot >= dirformat.SlotCount || saved.End > dirformat.MaxFileSize || position > 0 && saved.Slot <= index.Objects[position-1].Slot {
			return nil, fmt.Errorf("load volume of job directory: %w: object {%v} is out of range or out of order", dirformat.ErrInvalidImage, saved)
		}
	}
	return index.Objects, nil
}

func (i *VolumeImage) retain() {
	if i != nil {
		i.userCount.Add(1)
	}
}

// Close ends one use of the image.
func (i *VolumeImage) Close() {
	if i != nil && i.userCount.Add(-1) == 0 {
		i.image.Close()
	}
}

func (i *VolumeImage) getReader() sparse.Reader {
	if i == nil {
		return emptyImage{}
	}
	return i.image
}

type emptyImage struct{}

func (emptyImage) ReadAt(_ context.Context, buffer []byte, _ uint64) error {
	clear(buffer)
	return nil
}

func (emptyImage) ListExtents(context.Context, sparse.Extent) ([]sparse.Extent, error) {
	return nil, nil
}
