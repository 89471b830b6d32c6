package memory

import (
	"context"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	defaultWorkerCount = 4
	maxWorkerCount     = 8
)

// runOnCPUs calls work on a thread that is confined to cpus. If cpus is empty or the caller's
// cpuset excludes them, work runs where the caller does.
func runOnCPUs(cpus []int, work func() error) error {
	var original, confined unix.CPUSet
	for _, cpu := range cpus {
		confined.Set(cpu)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if len(cpus) > 0 && unix.SchedGetaffinity(0, &original) == nil && unix.SchedSetaffinity(0, &confined) == nil {
		defer func() { _ = unix.SchedSetaffinity(0, &original) }() // It fails only if the cpuset has lost all those CPUs.
	}
	return work()
}

// runInParallel calls work for each index below count, with one worker for each of cpus, and stops
// at the first error.
func runInParallel(ctx context.Context, cpus []int, count int, work func(ctx context.Context, index int) error) error {
	workerCount := defaultWorkerCount
	if len(cpus) > 0 {
		workerCount = min(len(cpus), maxWorkerCount)
	}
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
		group.Go(func() error { return runOnCPUs(cpus, runWorker) })
	}
	return group.Wait()
}
