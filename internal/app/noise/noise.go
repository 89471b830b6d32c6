// Package noise generates CPU, cache and disk load, and counts the work that it completes.
package noise

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// Values of Config.Kind.
const (
	KindCPU   = "cpu"
	KindCache = "cache"
	KindIO    = "io"
)

// Config describes a load.
type Config struct {
	Kind string
	// Duration limits the run. Zero means until the context ends.
	Duration time.Duration
	// Threads is the number of workers. Zero means one for each CPU that the process may use.
	Threads int
	// Directory holds the unlinked files of KindIO. Empty means the temporary directory.
	Directory string
	// RealtimeCPUs gives KindCPU one worker on each of these CPUs, which takes half of it at real-time priority.
	RealtimeCPUs []int
}

// Result is the work that a run completed. Results of one kind are comparable.
type Result struct {
	Kind    string  `json:"kind"`
	Threads int     `json:"threads"`
	Seconds float64 `json:"seconds"`
	// Work is a count of Unit.
	Work uint64 `json:"work"`
	Unit string `json:"unit"`
}

func (r Result) String() string {
	return fmt.Sprintf("%s noise: completed %d %s in %.2f s on %d threads (%.1f a second)",
		r.Kind, r.Work, r.Unit, r.Seconds, r.Threads, float64(r.Work)/r.Seconds)
}

// A worker repeats one unit of work until ctx ends, and adds the completed units to work.
type worker func(ctx context.Context, work *atomic.Uint64) error

// Run generates load until config.Duration has passed or ctx ends. Neither is an error.
func Run(ctx context.Context, config Config) (Result, error) {
	if config.Threads < 0 || config.Duration < 0 {
		return Result{}, fmt.Errorf("generate noise: threads %d and duration %s must not be negative", config.Threads, config.Duration)
	}
	run, unit, err := selectWorker(config)
	if err != nil {
		return Result{}, err
	}
	if len(config.RealtimeCPUs) > 0 {
		if config.Kind != KindCPU || config.Threads != 0 {
			return Result{}, fmt.Errorf("generate real-time noise: kind is %q and threads is %d, expected %s and 0", config.Kind, config.Threads, KindCPU)
		}
		config.Threads = len(config.RealtimeCPUs)
	}
	if config.Threads == 0 {
		config.Threads = runtime.NumCPU()
	}
	// Workers beyond GOMAXPROCS would take turns in the Go scheduler and add no load.
	if previous := runtime.GOMAXPROCS(0); config.Threads > previous {
		runtime.GOMAXPROCS(config.Threads)
		defer runtime.GOMAXPROCS(previous)
	}
	if config.Duration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, config.Duration)
		defer cancel()
	}

	start := time.Now()
	var work atomic.Uint64
	group, ctx := errgroup.WithContext(ctx)
	for index := range config.Threads {
		group.Go(func() error {
			if len(config.RealtimeCPUs) > 0 {
				return loadCPUInRealtime(ctx, config.RealtimeCPUs[index], &work)
			}
			return run(ctx, &work)
		})
	}
	if err := group.Wait(); err != nil {
		return Result{}, fmt.Errorf("generate %s noise: %w", config.Kind, err)
	}
	return Result{Kind: config.Kind, Threads: config.Threads, Seconds: time.Since(start).Seconds(), Work: work.Load(), Unit: unit}, nil
}

func selectWorker(config Config) (run worker, unit string, err error) {
	switch config.Kind {
	case KindCPU:
		return loadCPU, "million iterations", nil
	case KindCache:
		return loadCache, "MiB", nil
	case KindIO:
		if config.Directory == "" {
			config.Directory = os.TempDir()
		}
		return func(ctx context.Context, work *atomic.Uint64) error { return loadDisk(ctx, config.Directory, work) }, "MiB", nil
	}
	return nil, "", fmt.Errorf("generate noise: kind is %q, expected %s, %s or %s", config.Kind, KindCPU, KindCache, KindIO)
}
