package worker

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/gang-cluster/gang/internal/protocol/workerpb"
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

// rescueState is what a job needs to rescue ranks beside a save that hangs.
type rescueState struct {
	// requested is done once a rescue has been asked for.
	requested     context.Context
	markRequested context.CancelFunc
	// detachedCount counts the saves that go on after their operation's end.
	detachedCount atomic.Int32
}

// beginRescue makes a new migration a rescue if the disk is avoided.
func (j *job) beginRescue(current *operation) (err error) {
	if j.config.Store.WatchDisk().Err() != nil && j.group != nil {
		current.rescueStore, current.releaseRescueStore, err = j.config.Store.OpenInMemory(max(j.group.GetStagingMemory().Capacity, minRescueBytes))
	}
	return err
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
	if disk := j.config.Store.WatchDisk(); command.GetReceive() != nil {
		isDiskAvoided = disk.Done()
	} else if command.GetScan() != nil && disk.Err() != nil {
		j.rescue.markRequested()
	}
	select {
	case <-answered:
		return nil
	case <-isDiskAvoided:
		return store.ErrDiskAvoided
	}
}

// runDetachably returns the result of save, or an error as soon as a rescue needs the host. save may hang on the disk,
// and would keep its cut open and every later operation waiting. It then goes on, and so does the release of current.
func (j *job) runDetachably(current *operation, save func() error) error {
	var err error
	ended := make(chan struct{})
	j.actions.Go(func() {
		defer close(ended)
		err = save()
	})
	for _, getCondition := range []func() context.Context{func() context.Context { return j.rescue.requested }, j.config.Store.WatchDisk} {
		select {
		case <-ended:
			return err
		case <-getCondition().Done():
		}
	}
	current.detachedSave = ended
	j.rescue.detachedCount.Add(1)
	return store.ErrDiskAvoided
}

func (j *job) releaseOperation(current *operation) {
	if current.detachedSave == nil {
		current.release()
		return
	}
	j.actions.Go(func() {
		<-current.detachedSave
		current.release()
		j.rescue.detachedCount.Add(-1)
	})
}

// checkNoDetachedSave returns an error while a cut could not use the series of the ranks.
func (j *job) checkNoDetachedSave() error {
	if j.rescue.detachedCount.Load() > 0 {
		return fmt.Errorf("an earlier save has not ended: %w", store.ErrDiskAvoided)
	}
	return nil
}
