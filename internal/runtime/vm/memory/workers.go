package memory

import (
	"context"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// imageWorkerCount calls of an image's writer overlap their waits for disk and network.
	imageWorkerCount   = 4
	maxCopyWorkerCount = 8
)

// countCopyWorkers returns one worker for each CPU that the calling thread may use.
func countCopyWorkers() int {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return min(runtime.NumCPU(), maxCopyWorkerCount)
	}
	return min(allowed.Count(), maxCopyWorkerCount)
}

// runInParallel calls work for each index below count, and stops at the first error.
func runInParallel(ctx context.Context, workerCount, count int, work func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var startedCount atomic.Int64
	runWorker := func() error {
		for ctx.Err() == nil {
			index := int(startedCount.Add(1)) - 1
			if index >= count {
				return nil
			}
			if err := work(ctx, index); err != nil {
				return err
			}
		}
		return ctx.Err()
	}
	for range min(workerCount, count) {
		group.Go(runWorker)
	}
	return group.Wait()
}
