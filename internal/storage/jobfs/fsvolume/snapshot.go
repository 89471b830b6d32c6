package fsvolume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/internal/storage/jobfs/blockmap"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/extentmap"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// volumeWriterCount is the number of objects that a snapshot writes at a time.
const volumeWriterCount = 4

// Snapshot is a volume at one instant. It must be ended with Write or Discard. Snapshots of one
// volume may overlap, and are written in the order in which they were taken.
type Snapshot struct {
	volume     *Volume
	generation uint64
	objects    []*object
	// isFirst is closed once all earlier snapshots have ended.
	isFirst chan struct{}
}

// WriteImageFunc builds an image from base, which may be nil, and the changes that fill writes.
type WriteImageFunc func(base Image, fill func(sparse.Writer) error) (Image, error)

// Snapshot captures the volume without copying file contents. It returns nil if the volume is empty.
func (v *Volume) Snapshot() (*Snapshot, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if err := context.Cause(v.Context); err != nil || len(v.objects) == 0 {
		return nil, err
	}
	v.growthBytes.Store(0)
	s := &Snapshot{volume: v, generation: v.generation.Add(1) - 1, isFirst: make(chan struct{})}
	for _, objects := range v.objects {
		for _, o := range objects {
			o.userCount++
			s.objects = append(s.objects, o)
		}
	}
	if v.snapshots = append(v.snapshots, s); len(v.snapshots) == 1 {
		close(s.isFirst)
	}
	return s, nil
}

// Discard leaves the snapshot's changes to the next snapshot. It does nothing if s is nil or has ended.
func (s *Snapshot) Discard() {
	if s == nil {
		return
	}
	v := s.volume
	v.mu.Lock()
	defer v.mu.Unlock()
	index := slices.Index(v.snapshots, s)
	if index < 0 {
		return
	}
	v.releaseLocked(s.objects...)
	if v.snapshots = slices.Delete(v.snapshots, index, index+1); index == 0 && len(v.snapshots) > 0 {
		close(v.snapshots[0].isFirst)
	}
}

// frozenObject is an object as of a snapshot, and its slot in the snapshot's image.
type frozenObject struct {
	*object
	file    blockmap.File
	scratch *blockmap.Scratch
	image   *VolumeImage
	saved   *jobfspb.VolumeIndex_Object
}

// Write stores the snapshot as one image and ends it. The volume owns the image that writeImage returns,
// and frees the scratch space of the snapshot. The base is the image that holds most of the volume, and
// the objects of other images are copied, so a host saves one image however many it has imported.
func (s *Snapshot) Write(ctx context.Context, writeImage WriteImageFunc) error {
	defer s.Discard()
	select {
	case <-s.isFirst:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	objects, base := s.freezeObjects()
	assignSlots(objects, base)
	var baseImage Image
	if base != nil {
		baseImage = base.image
	}
	image, err := writeImage(baseImage, func(writer sparse.Writer) error {
		err := writeObjects(ctx, writer, objects, base)
		if errors.Is(err, blockmap.ErrDamaged) { // No later snapshot could be written either.
			return s.volume.fail(err)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("store volume of job directory: %w", err)
	}
	written := newVolumeImage(image)
	defer written.Close()
	s.volume.copyMu.Lock()
	defer s.volume.copyMu.Unlock()
	for _, frozen := range objects {
		frozen.replaceLayers(s.generation, written, frozen.saved.Slot)
	}
	return nil
}

// freezeObjects also returns the image that holds most of the objects' bytes, or nil.
func (s *Snapshot) freezeObjects() (objects []frozenObject, base *VolumeImage) {
	byteCounts := map[*VolumeImage]uint64{}
	for _, o := range s.objects {
		o.mu.RLock()
		frozen := frozenObject{o, o.getFile(), o.scratch, o.image, &jobfspb.VolumeIndex_Object{Key: o.Encode(), Slot: o.slot, End: o.end}}
		o.mu.RUnlock()
		frozen.file.Layers = frozen.file.DetachLayers(s.generation)
		objects = append(objects, frozen)
		if frozen.image != nil {
			if byteCounts[frozen.image] += frozen.saved.End + 1; byteCounts[frozen.image] > byteCounts[base] {
				base = frozen.image
			}
		}
	}
	return objects, base
}

func (o frozenObject) isInBase(base *VolumeImage) bool { return base != nil && o.image == base }

// assignSlots gives the lowest free slots to the objects that are not in base, and sorts objects by slot.
func assignSlots(objects []frozenObject, base *VolumeImage) {
	isUsed := map[uint32]bool{}
	for _, o := range objects {
		if o.isInBase(base) {
			isUsed[o.saved.Slot] = true
		}
	}
	slot := uint32(0)
	for _, o := range objects {
		if !o.isInBase(base) {
			for isUsed[slot] {
				slot++
			}
			o.saved.Slot, isUsed[slot] = slot, true
		}
	}
	slices.SortFunc(objects, func(a, b frozenObject) int { return cmp.Compare(a.saved.Slot, b.saved.Slot) })
}

// writeObjects takes objects that are sorted by slot.
func writeObjects(ctx context.Context, writer sparse.Writer, objects []frozenObject, base *VolumeImage) error {
	index, changed := &jobfspb.VolumeIndex{}, make(chan frozenObject, len(objects))
	// The slots that keep no object of the base are cleared.
	keptSlots := extentmap.Map{}
	for _, o := range objects {
		index.Objects = append(index.Objects, o.saved)
		if slot := dirformat.GetSlotExtent(o.saved.Slot); o.isInBase(base) {
			keptSlots = keptSlots.Add(extentmap.Extent{Start: slot.Offset, End: slot.End(), Owner: 1})
		}
		if !o.isInBase(base) || len(o.file.Layers) > 0 {
			changed <- o
		}
	}
	close(changed)
	for _, unused := range keptSlots.ListGaps(dirformat.GetSlotExtent(0).Offset, sparse.Everything.End()) {
		if err := writer.Clear(ctx, sparse.Extent{Offset: unused.Start, Length: unused.End - unused.Start}); err != nil {
			return err
		}
	}
	writers, writerCtx := errgroup.WithContext(ctx)
	for range min(volumeWriterCount, len(changed)) {
		writers.Go(func() error {
			buffer := new(blockmap.CopyBuffer)
			for o := range changed {
				if err := o.writeContents(writerCtx, writer, base, buffer); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	return sparse.WriteMessage(ctx, writer, volumeIndexExtent, dirformat.Version, index)
}

func (o frozenObject) writeContents(ctx context.Context, writer sparse.Writer, base *VolumeImage, buffer *blockmap.CopyBuffer) error {
	target := blockmap.File{Extent: dirformat.GetSlotExtent(o.saved.Slot), Layers: o.file.Layers}
	if !o.isInBase(base) {
		if err := o.file.CopyImagePages(ctx, o.image.getReader(), writer, target.Extent.Offset, buffer); err != nil {
			return err
		}
	}
	return target.WriteChanges(ctx, o.scratch, writer, buffer)
}
