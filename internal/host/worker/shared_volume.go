package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsvolume"
	"github.com/gang-cluster/gang/internal/storage/pacing"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// volume is the part of the job directory that is on this host. Only a host with ranks has objects in it.
type volume struct {
	*fsvolume.Volume

	mu sync.Mutex
	// newestReference names the image from which the next one is expected to descend.
	newestReference []byte
	// committed, if not nil, is an ancestor of that image in the job's checkpoint, and pinned holds
	// those of the cuts that may still commit, by operation.
	committed *workerpb.VolumeCopies
	pinned    map[uint64]*workerpb.VolumeCopies
	// replica is the host of the second copy of the newest pinned image.
	replica string
	// presaveTarget is nil before the first cut, and after a failed presave.
	presaveTarget *presaveTarget
}

func (j *job) newVolume(description *gangpb.Job) *volume {
	return &volume{pinned: map[uint64]*workerpb.VolumeCopies{}, Volume: fsvolume.New(fsvolume.Config{
		ScratchDirectory: filepath.Join(j.directory, "volume"),
		Disk:             j.config.Store.GetDisk(),
		AdmitWrite:       j.newVolumeGuard(description.Spec),
		OnFailure:        func(err error) { j.recordDirectoryFailure(description, err) },
		OnFatal:          j.recordFatalFailure,
	})}
}

// getVolume returns nil if the host has had no ranks.
func (j *job) getVolume() *volume {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.volume
}

// restoreVolumes imports this host's share of the checkpoint's volumes, which are all that workerpb.NewPacker has left.
func (j *job) restoreVolumes(ctx context.Context, description *gangpb.Job) error {
	for _, saved := range description.Checkpoint.GetDirectoryVolumes() {
		image, err := OpenSavedImage(ctx, j.config.Store, description, saved)
		if err != nil {
			return DescribeRestoreError(description, gangpb.ImageDirectory, err)
		}
		loaded, err := loadVolume(ctx, image)
		if err != nil {
			return DescribeRestoreError(description, gangpb.ImageDirectory, err)
		}
		j.volume.mu.Lock()
		j.volume.newestReference, j.volume.committed = saved.Reference, j.describeCopies(saved, description.Addresses)
		j.volume.mu.Unlock()
		j.importVolume(loaded)
	}
	return nil
}

// loadedVolume is the image of a volume that this host may import.
type loadedVolume struct {
	image *store.Image
	// objects has its own handle of image.
	objects *fsvolume.VolumeImage
}

// loadVolume takes ownership of image.
func loadVolume(ctx context.Context, image *store.Image) (*loadedVolume, error) {
	loaded := &loadedVolume{image: image}
	handle, err := image.Reopen()
	if err == nil {
		loaded.objects, err = fsvolume.LoadVolumeImage(ctx, handle)
	}
	if err != nil {
		image.Close()
		return nil, err
	}
	return loaded, nil
}

func (l *loadedVolume) close() {
	if l != nil {
		l.image.Close()
		l.objects.Close()
	}
}

// importVolume takes ownership of loaded, and fetches its blocks in the background. The next save needs
// them all, and reports it if one cannot be read.
func (j *job) importVolume(loaded *loadedVolume) {
	loaded.image.WaitForSources()
	j.volume.Import(loaded.objects)
	j.actions.Go(func() {
		defer loaded.image.Close()
		_ = loaded.image.Fetch(pacing.WithClass(j.ctx, pacing.Save))
	})
}

// describeCopies lists the addresses of the holders of saved, but for this host.
func (j *job) describeCopies(saved *gangpb.SavedImage, addresses map[string]*gangpb.HostAddress) *workerpb.VolumeCopies {
	copies := &workerpb.VolumeCopies{Reference: saved.Reference}
	for _, holder := range saved.Holders {
		if address := addresses[holder.Host].GetControl(); address != "" && holder.Host != j.config.Name {
			copies.Addresses = append(copies.Addresses, address)
		}
	}
	return copies
}

// recordSavedOperation takes the newest cut that is known to have committed.
func (v *volume) recordSavedOperation(operation uint64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if copies := v.pinned[operation]; copies != nil {
		v.committed = copies
	}
	maps.DeleteFunc(v.pinned, func(pinnedOperation uint64, _ *workerpb.VolumeCopies) bool { return pinnedOperation <= operation })
}

// recordImage records that image, which descends from base, is the volume's newest.
func (v *volume) recordImage(image, base *store.Image) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if base == nil || !bytes.Equal(base.GetReference(), v.newestReference) {
		v.committed = nil
		clear(v.pinned)
	}
	v.newestReference = image.GetReference()
}

// writeVolume calls record with the new image and its base before a later snapshot is written.
func writeVolume(ctx context.Context, images *imageSeries, snapshot *fsvolume.Snapshot, record func(image, base *store.Image)) (written *store.Image, storedBytes uint64, err error) {
	err = snapshot.Write(ctx, func(baseImage fsvolume.Image, fill func(sparse.Writer) error) (fsvolume.Image, error) {
		base, _ := baseImage.(*store.Image)
		writer, err := images.newWriter(ctx, base)
		if err != nil {
			return nil, err
		}
		defer writer.Abort()
		if err := fill(writer); err != nil {
			return nil, err
		}
		if written, err = writer.Finish(ctx); err != nil {
			return nil, err
		}
		handle, err := written.Reopen()
		if err != nil {
			written.Close()
			return nil, err
		}
		record(written, base)
		storedBytes = writer.GetStoredBytes()
		return handle, nil
	})
	return written, storedBytes, err
}

// captureVolume takes the snapshot of a cut. All ranks are frozen or have exited.
func (j *job) captureVolume(current *operation) (err error) {
	if j.volume != nil {
		current.volumeSnapshot, err = j.volume.Snapshot()
		for _, m := range j.listMembers() {
			current.volumeRanks = append(current.volumeRanks, m.index)
		}
	}
	return err
}

// selectRank returns the one of ranks whose replica host the volume shares: the volume's previous one if possible,
// which has most of its blocks.
func (v *volume) selectRank(plan *gangpb.CheckpointPlan, ranks []int) int {
	v.mu.Lock()
	defer v.mu.Unlock()
	if position := slices.IndexFunc(ranks, func(rank int) bool { return plan.RankReplicas[rank] == v.replica }); position >= 0 {
		return ranks[position]
	}
	return slices.Min(ranks)
}

func (v *volume) setReplica(generation store.Generation, replica replicaHost) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.replica, v.presaveTarget = replica.name, &presaveTarget{generation, replica.name, replica.address}
}

// startVolume saves the cut's snapshot of the volume in the background. It streams nothing while it
// writes, because the final snapshot of a migration would wait for that paced stream.
func (s *saver) startVolume() {
	snapshot, j := s.current.volumeSnapshot, s.job
	if len(s.current.volumeRanks) == 0 {
		if snapshot != nil {
			s.tasks.Go(func() error { return fmt.Errorf("host %s has files of the job directory but no rank", j.config.Name) })
		}
		return
	}
	index, generation := j.volume.selectRank(s.replicas.plan, s.current.volumeRanks), store.Generation{Incarnation: j.incarnation, Operation: s.current.number}
	j.volume.setReplica(generation, s.replicas.getAttempt(index).replicaHost)
	if snapshot == nil {
		return
	}
	images := j.newImageSeries()
	write := func(ctx context.Context, _ string) (*store.Image, uint64, error) {
		return writeVolume(ctx, images, snapshot, j.volume.recordImage)
	}
	s.startImage("files of host "+j.config.Name, index, images, write, func(saved *gangpb.SavedImage, replica replicaHost) {
		s.result.DirectoryVolume = saved
		j.volume.setReplica(generation, replica)
		j.volume.mu.Lock()
		defer j.volume.mu.Unlock()
		j.volume.pinned[s.current.number] = j.describeCopies(saved, map[string]*gangpb.HostAddress{replica.name: {Control: replica.address}})
	})
}

// exportVolume adds the volume to the image of one moving rank, if no rank stays on this host.
func (j *job) exportVolume(current *operation, isFinal bool, result *workerpb.Result) error {
	isCopied := j.copiesVolume(current)
	if len(current.series) == 0 || len(current.series) < len(j.listMembers()) || isCopied && !isFinal {
		return nil
	}
	snapshot, err := j.volume.Snapshot()
	if snapshot == nil {
		return err
	}
	carrier, images := current.series[slices.Min(slices.Collect(maps.Keys(current.series)))], j.newImageSeries()
	if isFinal {
		images.streamTo = carrier.destinationAddress
	}
	var image *store.Image
	var storedBytes uint64
	if isCopied {
		image, storedBytes, err = j.copyVolume(current.ctx, current, snapshot, images.streamTo)
	} else {
		image, storedBytes, err = writeVolume(current.ctx, images, snapshot, j.volume.recordImage)
	}
	if err != nil {
		return classifyStoreError(err)
	}
	current.update(func() { current.cleanups = append(current.cleanups, image.Close) })
	index := slices.IndexFunc(result.Images, func(exported *workerpb.RankImage) bool { return int(exported.Rank) == carrier.index })
	if index < 0 {
		return fmt.Errorf("operation %d has no image of %s to carry the host's files", current.number, j.formatVM(carrier.index))
	}
	j.volume.mu.Lock()
	defer j.volume.mu.Unlock()
	result.StoredBytes += storedBytes
	result.Images[index].Volume = &workerpb.MovingVolume{Reference: image.GetReference()}
	if !isCopied {
		result.Images[index].Volume.Committed = j.volume.committed
	}
	return nil
}

// receiveVolume copies the blocks of a moving volume that only the source has. The others stay with
// the holders of the job's checkpoint until the move is over.
func (j *job) receiveVolume(ctx context.Context, current *operation, rankImages []*workerpb.RankImage, sourceAddress string) error {
	previous := current.arrivingVolume
	current.arrivingVolume = nil
	defer previous.close()
	index := slices.IndexFunc(rankImages, func(image *workerpb.RankImage) bool { return image.Volume != nil })
	if index < 0 {
		return nil
	}
	moving := rankImages[index].Volume
	sources := append([]string{sourceAddress}, moving.Committed.GetAddresses()...)
	image, err := j.config.Store.OpenImage(ctx, j.id, moving.Reference, sources)
	if err != nil {
		return err
	}
	if current.arrivingVolume, err = loadVolume(ctx, image); err != nil {
		return err
	}
	if len(moving.Committed.GetAddresses()) > 0 {
		// A newer checkpoint may release the older image before the comparison has read it.
		if err := j.fetchVolumeChanges(ctx, image, previous, moving.Committed.Reference, sources); !errors.Is(err, store.ErrLost) {
			return err
		}
	}
	return image.Fetch(ctx)
}

// fetchVolumeChanges compares image with previous or, if that is nil, with the image of committedReference.
func (j *job) fetchVolumeChanges(ctx context.Context, image *store.Image, previous *loadedVolume, committedReference []byte, sources []string) error {
	if previous != nil {
		return image.FetchChanges(ctx, previous.image)
	}
	committed, err := j.config.Store.OpenImage(ctx, j.id, committedReference, sources)
	if err != nil {
		return err
	}
	defer committed.Close()
	return image.FetchChanges(ctx, committed)
}

// placeVolume completes the move of a volume, on its source and on its destination.
func (j *job) placeVolume(current *operation) {
	if current.arrivingVolume != nil {
		j.importVolume(current.arrivingVolume)
		current.arrivingVolume = nil
	}
	if len(j.listMembers()) == 0 {
		j.volume.Clear()
	}
}

func (j *job) recordDirectoryFailure(description *gangpb.Job, err error) {
	if errors.Is(err, store.ErrLost) {
		err = DescribeRestoreError(description, gangpb.ImageDirectory, err)
	}
	j.recordFailure(err)
}

func (j *job) recordFatalFailure(err error) {
	j.recordFailure(stepfailure.New(workerpb.Fatal, err))
}
