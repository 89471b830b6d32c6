package fsvolume

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gang-cluster/gang/internal/storage/diskio"
	"github.com/gang-cluster/gang/internal/storage/diskspace"
	"github.com/gang-cluster/gang/internal/storage/jobfs/blockmap"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// scratchCount is the number of a volume's scratch files. Linux serializes the writes to one file.
const scratchCount = 8

// Config configures a Volume. The callbacks are as in ServerConfig.
type Config struct {
	// ScratchDirectory holds the writes since the last snapshot, in unlinked files.
	ScratchDirectory string
	// Disk, if set, is that of ScratchDirectory and of the client's cache.
	Disk *diskio.Disk
	// AdmitWrite, if set, may refuse a write to those files, which is then a storage error.
	AdmitWrite         diskspace.AdmitFunc
	OnFailure, OnFatal func(error)
}

// Volume holds what the ranks of one host have written to a job directory, and what the host has taken
// over from others. It is safe for concurrent use.
type Volume struct {
	// copyMu keeps a written snapshot from freeing the layers and images that WriteCopy reads.
	copyMu sync.Mutex

	Config Config
	// Context ends, with the cause, when the volume fails or is closed.
	Context     context.Context
	cancel      context.CancelCauseFunc
	failureOnce sync.Once
	// generation is that of the layers that may change.
	generation atomic.Uint64
	// growthBytes is by how much the sum of the objects' ends has risen since the last snapshot.
	growthBytes atomic.Int64
	// deletions counts the goroutines that free objects.
	deletions sync.WaitGroup

	mu sync.Mutex
	// objects lists each inode's objects. Writes go to the first.
	objects      map[uint64][]*object
	Scratches    []*blockmap.Scratch
	createdCount int
	// snapshots are those that have not ended, oldest first.
	snapshots []*Snapshot
	// announce, if set, tells the server about imported objects.
	announce func([]*jobfspb.ObjectKey)
}

type ObjectKey struct{ Inode, ID uint64 }

func (k ObjectKey) Encode() *jobfspb.ObjectKey { return &jobfspb.ObjectKey{Inode: k.Inode, Id: k.ID} }

// object is a sparse copy of parts of a file. Only the server knows which of them are current. It is
// never truncated, so a reader that the server has sent here finds either its data or no object.
type object struct {
	ObjectKey
	// userCount counts the volume's reference, reads, writes and snapshots. Volume.mu guards it.
	userCount int

	mu      sync.RWMutex
	scratch *blockmap.Scratch // nil before the first write
	// layers lie over the slot of image, or over zeros if image is nil.
	layers blockmap.Layers
	image  *VolumeImage
	slot   uint32
	// end is the end of the highest range that was written.
	end uint64
}

func (o *object) getFile() blockmap.File {
	return blockmap.File{Extent: dirformat.GetSlotExtent(o.slot), Layers: o.layers}
}

// New returns an empty volume.
func New(config Config) *Volume {
	v := &Volume{Config: config, objects: map[uint64][]*object{}}
	v.Context, v.cancel = context.WithCancelCause(context.Background())
	return v
}

// IsEmpty reports whether the volume has no object.
func (v *Volume) IsEmpty() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return len(v.objects) == 0
}

// MeasureObjects returns an upper bound of the bytes in all objects.
func (v *Volume) MeasureObjects() (byteCount uint64) {
	v.mu.Lock()
	objects := slices.Concat(slices.Collect(maps.Values(v.objects))...)
	v.mu.Unlock()
	for _, o := range objects {
		o.mu.RLock()
		byteCount += o.end
		o.mu.RUnlock()
	}
	return byteCount
}

// Clear deletes all objects, because another host has imported them.
func (v *Volume) Clear() {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, objects := range v.objects {
		v.releaseLocked(objects...)
	}
	clear(v.objects)
}

// Close deletes the scratch files and closes the images. It follows the end of the volume's snapshots.
func (v *Volume) Close() {
	v.cancel(wire.ErrClosed)
	v.mu.Lock()
	scratches := v.Scratches
	v.mu.Unlock()
	for _, scratch := range scratches {
		_ = scratch.Close() // The file is unlinked, so an error loses nothing.
	}
	v.Clear()
	v.deletions.Wait()
}

// fail stops the volume if err is not nil, and returns err.
func (v *Volume) fail(err error) error {
	if err == nil || v.Context.Err() != nil {
		return err
	}
	err = fmt.Errorf("job directory: %w", err)
	v.failureOnce.Do(func() {
		v.cancel(err)
		callback := v.Config.OnFailure
		if errors.Is(err, blockmap.ErrTooManyChunks) {
			callback = v.Config.OnFatal
		}
		if callback != nil {
			go callback(err)
		}
	})
	return err
}

func (v *Volume) release(objects ...*object) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.releaseLocked(objects...)
}

// releaseLocked ends one use of each object. It frees the unused ones in the background, because
// punching holes in a large file is slow.
func (v *Volume) releaseLocked(objects ...*object) {
	var unused []*object
	for _, o := range objects {
		if o.userCount--; o.userCount == 0 {
			unused = append(unused, o)
		}
	}
	free := func() {
		for _, o := range unused {
			v.growthBytes.Add(-int64(o.end))
			o.replaceLayers(math.MaxUint64, nil, 0)
		}
	}
	switch {
	case len(unused) == 0:
	case v.Context.Err() != nil:
		free()
	default:
		v.deletions.Go(free)
	}
}

// replaceLayers frees the layers up to and including generation, whose contents are in the slot of image.
func (o *object) replaceLayers(generation uint64, image *VolumeImage, slot uint32) {
	image.retain()
	o.mu.Lock()
	file, previousImage, scratch := o.getFile(), o.image, o.scratch
	unusedLayers := file.DetachLayers(generation)
	o.layers, o.image, o.slot = file.Layers, image, slot
	o.mu.Unlock()
	scratch.FreeLayers(unusedLayers)
	previousImage.Close()
}

// acquireWritable returns the object that receives the writes to inode. The caller releases it.
func (v *Volume) acquireWritable(inode uint64) (*object, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if err := context.Cause(v.Context); err != nil {
		return nil, err
	}
	if len(v.objects[inode]) == 0 {
		v.objects[inode] = []*object{{ObjectKey: ObjectKey{inode, max(rand.Uint64(), transfer.MaxSharedInputCount+1)}, userCount: 1}}
	}
	o := v.objects[inode][0]
	o.userCount++
	return o, nil
}

// selectScratch uses the scratch files in turn.
func (v *Volume) selectScratch() (*blockmap.Scratch, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if err := context.Cause(v.Context); err != nil {
		return nil, err
	}
	if len(v.Scratches) < scratchCount {
		scratch, err := blockmap.NewScratch(v.Config.Disk, v.Config.ScratchDirectory)
		if err != nil {
			return nil, err
		}
		v.Scratches = append(v.Scratches, scratch)
	}
	v.createdCount++
	return v.Scratches[(v.createdCount-1)%len(v.Scratches)], nil
}

func (v *Volume) measureDiskUse() (byteCount uint64) {
	v.mu.Lock()
	scratches := v.Scratches
	v.mu.Unlock()
	for _, scratch := range scratches {
		byteCount += scratch.MeasureDiskUse()
	}
	return byteCount
}

// HasNewOutput reports whether no snapshot is open, at least minBytes are in none, and half of those have made the volume larger.
// Saving files that replace earlier ones would only fill the store.
func (v *Volume) HasNewOutput(minBytes uint64) bool {
	v.mu.Lock()
	hasSnapshot := len(v.snapshots) > 0
	v.mu.Unlock()
	growthBytes := uint64(max(0, v.growthBytes.Load()))
	if hasSnapshot || 2*growthBytes < minBytes {
		return false
	}
	unsavedBytes := v.measureDiskUse()
	return unsavedBytes >= minBytes && 2*growthBytes >= unsavedBytes
}

// WriteAt stores data in an object of inode. The object was all zeros from previousEnd on.
func (v *Volume) WriteAt(inode uint64, data []byte, offset uint64) (id, previousEnd uint64, err error) {
	if admit := v.Config.AdmitWrite; admit != nil {
		if err := admit(len(data), v.measureDiskUse); err != nil {
			return 0, 0, v.fail(err)
		}
	}
	o, err := v.acquireWritable(inode)
	if err != nil {
		return 0, 0, err
	}
	defer v.release(o)
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.scratch == nil {
		if o.scratch, err = v.selectScratch(); err != nil {
			return 0, 0, v.fail(err)
		}
	}
	file := o.getFile()
	err = file.WriteAt(v.Context, &blockmap.Backing{Scratch: o.scratch, Image: o.image.getReader(), Generation: v.generation.Load()}, data, offset)
	previousEnd, o.layers, o.end = o.end, file.Layers, max(o.end, offset+uint64(len(data)))
	v.growthBytes.Add(int64(o.end - previousEnd))
	return o.ID, previousEnd, v.fail(err)
}

func (v *Volume) findIndexLocked(key ObjectKey) int {
	return slices.IndexFunc(v.objects[key.Inode], func(o *object) bool { return o.ID == key.ID })
}

// ErrObjectMissing reports that an object is not, or no longer, in a volume.
var ErrObjectMissing = errors.New("the volume does not have the object")

// ReadAt fills buffer from an object.
func (v *Volume) ReadAt(key ObjectKey, buffer []byte, offset uint64) error {
	v.mu.Lock()
	index := v.findIndexLocked(key)
	if index < 0 || v.Context.Err() != nil {
		v.mu.Unlock()
		return ErrObjectMissing
	}
	o := v.objects[key.Inode][index]
	o.userCount++
	v.mu.Unlock()
	defer v.release(o)

	o.mu.RLock()
	file, image := o.getFile(), o.image
	imageReads, err := file.ReadLayers(o.scratch, buffer, offset)
	image.retain()
	o.mu.RUnlock()
	defer image.Close()
	if err == nil {
		err = blockmap.ReadImage(v.Context, image.getReader(), imageReads)
	}
	return v.fail(err)
}

// DeleteObject deletes an object that no file refers to. If keepWritable is set, it spares the one that
// receives writes.
func (v *Volume) DeleteObject(key ObjectKey, keepWritable bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	index := v.findIndexLocked(key)
	if index < 0 || index == 0 && keepWritable {
		return
	}
	v.releaseLocked(v.objects[key.Inode][index])
	if v.objects[key.Inode] = slices.Delete(v.objects[key.Inode], index, index+1); len(v.objects[key.Inode]) == 0 {
		delete(v.objects, key.Inode)
	}
}

// Import adds the objects of image, none of which the volume has, and takes ownership of image. It reads
// nothing: the next snapshot's image includes them.
func (v *Volume) Import(image *VolumeImage) {
	defer image.Close()
	var keys []*jobfspb.ObjectKey
	v.mu.Lock()
	for _, saved := range image.objects {
		image.retain()
		imported := &object{ObjectKey: ObjectKey{saved.Key.Inode, saved.Key.Id}, userCount: 1, image: image, slot: saved.Slot, end: saved.End}
		v.objects[imported.Inode], keys = append(v.objects[imported.Inode], imported), append(keys, saved.Key)
	}
	image.objects = nil
	announce := v.announce
	v.mu.Unlock()
	if announce != nil {
		announce(keys)
	}
}

// SetAnnouncer calls announce with the volume's objects, and later with those that it imports.
func (v *Volume) SetAnnouncer(announce func([]*jobfspb.ObjectKey)) {
	var keys []*jobfspb.ObjectKey
	v.mu.Lock()
	v.announce = announce
	for _, objects := range v.objects {
		for _, o := range objects {
			keys = append(keys, o.Encode())
		}
	}
	v.mu.Unlock()
	announce(keys)
}
