package agent

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/jobfs"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/store"
)

const (
	// The directories of running batch jobs may take one part in directoryMemoryDivisor of the agent's memory, and so may
	// those that are being uploaded or exported.
	directoryMemoryDivisor = 16
	// A directory of at most smallDirectoryBytes is not counted. The buffers of its job or transfer are about as large.
	smallDirectoryBytes = 4 << 20
	// maxReservationDuration keeps a stalled client or file system from blocking other transfers. A transfer that
	// lasts longer is past the peak of its memory, which is the decoding of its entries.
	maxReservationDuration = time.Minute
)

// transferMemory admits the transfers of large directories in order, while their entries fit in capacityBytes.
type transferMemory struct {
	capacityBytes uint64
	reserved      *semaphore.Weighted
}

func newTransferMemory(capacityBytes uint64) transferMemory {
	return transferMemory{capacityBytes, semaphore.NewWeighted(int64(capacityBytes))}
}

// reserve waits until memoryBytes are free. A transfer that needs more than the capacity runs alone.
func (m transferMemory) reserve(ctx context.Context, memoryBytes uint64) (release func(), err error) {
	if memoryBytes <= smallDirectoryBytes {
		return func() {}, nil
	}
	weight := int64(min(memoryBytes, m.capacityBytes))
	if err := m.reserved.Acquire(ctx, weight); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	releaseOnce := sync.OnceFunc(func() { m.reserved.Release(weight) })
	expiry := time.AfterFunc(maxReservationDuration, releaseOnce)
	return func() {
		expiry.Stop()
		releaseOnce()
	}, nil
}

// reserveExportMemory precedes the export of the directory of job's checkpoint.
func (a *agent) reserveExportMemory(ctx context.Context, job *gangpb.Job) (release func(), err error) {
	var memoryBytes uint64
	// The export reports an image that cannot be read.
	_ = a.readSavedImage(ctx, job, job.Checkpoint.GetDirectory(), func(image *store.Image) (err error) {
		memoryBytes, err = jobfs.EstimateMemoryBytes(ctx, image)
		return err
	})
	return a.transferMemory.reserve(ctx, memoryBytes)
}

// describeInput returns the record of an input that has been pinned as saved.
func describeInput(ctx context.Context, image sparse.Reader, saved *gangpb.SavedImage, generation *gangpb.Generation, storedBytes uint64) (*gangpb.Checkpoint, error) {
	memoryBytes, err := jobfs.EstimateMemoryBytes(ctx, image)
	if memoryBytes <= smallDirectoryBytes {
		memoryBytes = 0
	}
	return &gangpb.Checkpoint{Generation: generation, Directory: saved, StoredBytes: storedBytes, InputMemoryBytes: memoryBytes, CutTime: timestamppb.Now()}, convertStoreError(err)
}
