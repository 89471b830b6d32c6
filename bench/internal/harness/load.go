package harness

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// The values of Load.Kind.
const (
	KindCPU   = "cpu"
	KindCache = "cache"
	KindIO    = "io"
)

// Kinds and Slowdowns are the noise that both benchmarks draw from.
var (
	Kinds     = []string{KindCPU, KindCache, KindIO}
	Slowdowns = []float64{0.2, 0.5, 1}
)

const (
	// dutyPeriod is far below a step, so that all steps are slowed alike.
	dutyPeriod     = 4 * time.Millisecond
	chunkBytes     = 64 << 10
	cacheBytes     = 64 << 20
	cacheLineBytes = 64
	fileBytes      = 8 << 20
	syncInterval   = 200 * time.Millisecond
	loadArgument   = "generate-load"
)

// Load is a neighbor that asks for Slowdown/(1+Slowdown) of one CPU at real-time priority, and
// spends that time computing, dirtying cache lines, or writing a file that is synced. Where it gets
// its request, a rank on that CPU is slowed by Slowdown, plus what the cache or the disk adds. The
// commodity zone refuses both the CPU and the priority.
//
// It is not `gang noise`, so that the load is the same for every binary under test.
type Load struct {
	Kind       string
	Slowdown   float64
	CPU        int
	Start, End time.Time
}

// GetShare returns the share of a CPU that the load asks for.
func (l Load) GetShare() float64 { return l.Slowdown / (1 + l.Slowdown) }

// LoadResult is the CPU time that a load received, and what it would have received undisturbed.
type LoadResult struct {
	ReceivedSeconds, RequestedSeconds float64
	// Start is when the load began, which can be after Load.Start.
	Start time.Time
}

// Run generates the load in this process, which is outside the manager's control.
func (l Load) Run(ctx context.Context) (result LoadResult, err error) {
	work, release, err := l.prepareWork()
	if err != nil {
		return result, fmt.Errorf("prepare %s load: %w", l.Kind, err)
	}
	defer release()
	if !SleepUntil(ctx, l.Start) {
		return result, nil
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // The thread ends with the goroutine, and its settings with it.
		var cpus unix.CPUSet
		cpus.Set(l.CPU)
		if unix.SchedSetaffinity(0, &cpus) == nil {
			_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0) // Otherwise it gets a fair share at most.
		}
		result, err = l.runPeriods(ctx, work)
	}()
	<-done
	return result, err
}

// runPeriods does not catch up on a period that it missed, so a throttle shows as lost work.
func (l Load) runPeriods(ctx context.Context, work func() error) (LoadResult, error) {
	start, startCPUTime := time.Now(), getThreadCPUTime()
	quota := time.Duration(l.GetShare() * float64(dutyPeriod))
	target := startCPUTime
	for ctx.Err() == nil && time.Now().Before(l.End) {
		periodEnd := start.Add(time.Since(start).Truncate(dutyPeriod) + dutyPeriod)
		target = min(target, getThreadCPUTime()) + quota
		for getThreadCPUTime() < target && time.Now().Before(periodEnd) {
			if err := work(); err != nil {
				return LoadResult{}, fmt.Errorf("generate %s load: %w", l.Kind, err)
			}
		}
		if remaining := time.Until(periodEnd); remaining > 0 {
			timeout := unix.NsecToTimespec(int64(remaining))
			_ = unix.Nanosleep(&timeout, nil) // After EINTR, the next period starts early.
		}
	}
	return LoadResult{
		ReceivedSeconds:  (getThreadCPUTime() - startCPUTime).Seconds(),
		RequestedSeconds: l.GetShare() * time.Since(start).Seconds(),
		Start:            start,
	}, nil
}

func getThreadCPUTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // The clock always exists.
	return time.Duration(now.Nano())
}

// prepareWork returns a function that does some microseconds of the load's work.
func (l Load) prepareWork() (work func() error, release func(), err error) {
	switch l.Kind {
	case KindCPU:
		state := uint64(1)
		return func() error {
			for range 5000 {
				state = state*6364136223846793005 + 1
			}
			return nil
		}, func() {}, nil
	case KindCache:
		return prepareCacheWork()
	case KindIO:
		return prepareFileWork()
	}
	return nil, nil, fmt.Errorf("kind is %q, expected one of %v", l.Kind, Kinds)
}

func prepareCacheWork() (work func() error, release func(), err error) {
	buffer, err := unix.Mmap(-1, 0, cacheBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	offset := 0
	return func() error {
		for index := offset; index < offset+chunkBytes; index += cacheLineBytes {
			buffer[index]++
		}
		offset = (offset + chunkBytes) % cacheBytes
		return nil
	}, func() { _ = unix.Munmap(buffer) }, err
}

func prepareFileWork() (work func() error, release func(), err error) {
	file, err := os.CreateTemp(".", "load-")
	if err != nil {
		return nil, nil, err
	}
	go func() {
		for file.Sync() == nil {
			time.Sleep(syncInterval)
		}
	}()
	block, offset := make([]byte, chunkBytes), int64(0)
	return func() error {
		offset = (offset + chunkBytes) % fileBytes
		_, err := file.WriteAt(block, offset)
		return err
	}, func() { file.Close() }, os.Remove(file.Name())
}

// RunBatch generates the load as a batch job in the commodity zone of host.
func (c Cluster) RunBatch(ctx context.Context, host string, load Load) (result LoadResult, err error) {
	program, err := os.Executable()
	if err != nil || !SleepUntil(ctx, load.Start) {
		return result, err
	}
	description, err := json.Marshal(load)
	if err != nil {
		return result, err
	}
	emptyDirectory, err := os.MkdirTemp("", "batch")
	if err != nil {
		return result, err
	}
	defer os.RemoveAll(emptyDirectory)
	output, err := c.Run(ctx, "batch", "--input", emptyDirectory, "--output", emptyDirectory, "--host", host, "--", program, loadArgument, string(description))
	if err != nil {
		return result, err
	}
	return result, json.Unmarshal(output, &result)
}

// RunLoadIfRequested is the first call in main. It does not return in a job of RunBatch.
func RunLoadIfRequested() {
	if len(os.Args) != 3 || os.Args[1] != loadArgument {
		return
	}
	var load Load
	var result LoadResult
	err := json.Unmarshal([]byte(os.Args[2]), &load)
	if err == nil {
		result, err = load.Run(context.Background())
	}
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(result)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}
