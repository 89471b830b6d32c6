package worker

import (
	"context"

	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/storage/diskio"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsvolume"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// A rescue is a migration off a host whose disk is faulty. Its images have no base, and are in a store in memory. They
// omit nearly all of the ranks' memory, which the destinations read from the frozen VMs.

// minRescueBytes is the least size of that store.
const minRescueBytes = 256 << 20

// Rescuable is a Rank that can move without the images of its checkpoints.
type Rescuable interface {
	// ForkEmptyBase is ForkBase for a series that starts at an empty image, and whose snapshots omit all the memory that they can.
	ForkEmptyBase()
}

// beginRescue makes a new migration a rescue if the disk is avoided.
func (j *job) beginRescue(current *operation) (err error) {
	if j.config.Store.WatchDisk().Err() != nil && j.group != nil {
		current.rescueStore, current.releaseRescueStore, err = j.config.Store.OpenInMemory(j.getRescueBytes())
	}
	return err
}

func (j *job) getRescueBytes() uint64 {
	return max(j.group.GetStagingMemory().Capacity, minRescueBytes)
}

// copiesVolume reports whether a migration copies the whole volume to its store in memory, which needs no earlier image. A larger
// volume moves as in any other migration, and the host's store retains its changes.
func (j *job) copiesVolume(current *operation) bool {
	return current.rescueStore != nil && j.volume.MeasureObjects() <= j.getRescueBytes()/2
}

// getMigrationStore returns the store to which the source of a migration writes.
func (j *job) getMigrationStore(current *operation) *store.Store {
	if current.rescueStore != nil {
		return current.rescueStore
	}
	return j.config.Store
}

// forkSeries begins the series of a moving rank.
func (j *job) forkSeries(current *operation, m *member) (*imageSeries, error) {
	if rank, isRescuable := m.Rank.(Rescuable); isRescuable && current.rescueStore != nil {
		rank.ForkEmptyBase()
		return newImageSeries(current.rescueStore, j.id), nil
	}
	return m.images.fork(m)
}

// copyVolume is writeVolume for a rescue.
func (j *job) copyVolume(ctx context.Context, current *operation, snapshot *fsvolume.Snapshot, streamTo string) (*store.Image, uint64, error) {
	defer snapshot.Discard()
	writer, err := current.rescueStore.NewWriter(ctx, j.id, nil, store.WriterOptions{StreamTo: streamTo})
	if err != nil {
		return nil, 0, err
	}
	defer writer.Abort()
	if err := snapshot.WriteCopy(ctx, writer); err != nil {
		return nil, 0, err
	}
	image, err := writer.Finish(ctx)
	return image, writer.GetStoredBytes(), err
}

// waitForAnswer returns an error instead if ranks are arriving on a faulty disk. They can go elsewhere.
func (j *job) waitForAnswer(command *workerpb.Command, answered <-chan struct{}) error {
	var isDiskAvoided <-chan struct{}
	if command.GetReceive() != nil {
		isDiskAvoided = j.config.Store.WatchDisk().Done()
	}
	select {
	case <-answered:
		return nil
	case <-isDiskAvoided:
		return diskio.ErrAvoided
	}
}
