package harness

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/host/machine"
)

// The values of Load.Kind.
const (
	KindCPU    = "cpu"
	KindCache  = "cache"
	KindMemory = "memory"
	KindIO     = "io"
	// KindAllCPUs is KindCPU on every CPU of the process, so that no re-pin escapes it.
	KindAllCPUs = "all-cpus"
)

// Kinds and Slowdowns are the noise that the benchmarks draw from.
var (
	Kinds     = []string{KindCPU, KindCache, KindMemory, KindIO}
	Slowdowns = []float64{0.2, 0.5, 1}
)

// IsKnownKind reports whether kind is a value of Load.Kind.
func IsKnownKind(kind string) bool {
	return slices.Contains(Kinds, kind) || kind == KindAllCPUs || Load{Kind: kind}.isProgram()
}

const (
	// dutyPeriod is far below a step, so that all steps are slowed alike.
	dutyPeriod   = 4 * time.Millisecond
	loadArgument = "generate-load"
)

// Load is a noisy neighbor. It is not `gang noise`, so that it is the same for every binary under test.
//
// KindCPU asks for Slowdown/(1+Slowdown) of CPU at real-time priority, which slows a rank there by
// Slowdown. The other kinds have a thread of normal priority on each of OtherCPUs, where no rank runs.
// They ask for twice that share, and slow a rank by whatever the contention costs on the machine.
// The commodity zone refuses both the CPUs and the priority.
//
// The kinds that run a real program use only WorkerCount and AllowedCPUs, and ask for a whole CPU for each worker.
type Load struct {
	Kind       string
	Slowdown   float64
	CPU        int
	OtherCPUs  []int
	Start, End time.Time

	WorkerCount int
	// AllowedCPUs is empty for all CPUs of the process.
	AllowedCPUs []int
}

func (l Load) isRealTime() bool { return l.Kind == KindCPU || l.Kind == KindAllCPUs }

// GetShare returns the share of a CPU, or of diskBytesPerSecond, that each of the load's threads asks for.
func (l Load) GetShare() float64 {
	if l.isProgram() {
		return 1
	}
	if l.isRealTime() {
		return l.Slowdown / (1 + l.Slowdown)
	}
	return 2 * l.Slowdown / (1 + l.Slowdown)
}

// LoadResult is the service that a thread of a load received on average, and what it asked for.
type LoadResult struct {
	ReceivedSeconds, RequestedSeconds float64
	// Start is when the load began, which can be after Load.Start.
	Start time.Time
}

// Run generates the load in this process, which is outside the manager's control.
func (l Load) Run(ctx context.Context) (result LoadResult, err error) {
	cpus := l.OtherCPUs
	switch {
	case l.isProgram():
		return l.runProgram(ctx)
	case l.Kind == KindCPU:
		cpus = []int{l.CPU}
	case l.Kind == KindAllCPUs:
		if cpus, err = machine.ListCPUs(); err != nil {
			return result, err
		}
	case len(cpus) == 0:
		return result, fmt.Errorf("%s load has no OtherCPUs, expected at least one", l.Kind)
	case l.Kind == KindIO:
		cpus = cpus[:1]
	}
	if !SleepUntil(ctx, l.Start) {
		return result, nil
	}
	result.Start = time.Now()
	var threads errgroup.Group
	received := make([]time.Duration, len(cpus))
	for index, cpu := range cpus {
		threads.Go(func() (err error) {
			received[index], err = l.runThread(ctx, cpu)
			return err
		})
	}
	err = threads.Wait()
	for _, duration := range received {
		result.ReceivedSeconds += duration.Seconds() / float64(len(cpus))
	}
	result.RequestedSeconds = l.GetShare() * time.Since(result.Start).Seconds()
	return result, err
}

// RunApart is Run, but real-time load gets a process of its own that never collects garbage, and has no result. In
// the caller's process, its threads could spin in the Go runtime for ever, on all CPUs, for one of normal priority.
func (l Load) RunApart(ctx context.Context) (result LoadResult, err error) {
	if !l.isRealTime() {
		return l.Run(ctx)
	}
	description, err := json.Marshal(l)
	if err != nil {
		return result, err
	}
	command := exec.CommandContext(ctx, "/proc/self/exe", loadArgument, string(description))
	command.Env = append(os.Environ(), "GOGC=off", "GODEBUG=asyncpreemptoff=1", fmt.Sprint("GOMAXPROCS=", 2*runtime.NumCPU()))
	if _, runError := runCommand(command); ctx.Err() == nil {
		err = runError
	}
	return result, err
}

// runThread returns the service that it received.
func (l Load) runThread(ctx context.Context, cpu int) (time.Duration, error) {
	runtime.LockOSThread() // The thread ends with the goroutine, and its settings with it.
	var cpus unix.CPUSet
	cpus.Set(cpu)
	if unix.SchedSetaffinity(0, &cpus) == nil && l.isRealTime() {
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0) // Otherwise it gets a fair share at most.
	}
	work, err := newLoadWork(l.Kind)
	if err != nil {
		return 0, fmt.Errorf("prepare %s load: %w", l.Kind, err)
	}
	defer work.release()
	return l.runPeriods(ctx, work)
}

// runPeriods does not catch up on a period that it missed, so a throttle shows as lost work.
func (l Load) runPeriods(ctx context.Context, work loadWork) (time.Duration, error) {
	start, initialService := time.Now(), work.getService()
	quota := time.Duration(l.GetShare() * float64(work.period))
	target := initialService
	for ctx.Err() == nil && time.Now().Before(l.End) {
		periodEnd := start.Add(time.Since(start).Truncate(work.period) + work.period)
		target = min(target, work.getService()) + quota
		for work.getService() < target && time.Now().Before(periodEnd) {
			if err := work.advance(); err != nil {
				return 0, fmt.Errorf("generate %s load: %w", l.Kind, err)
			}
		}
		if remaining := time.Until(periodEnd); remaining > 0 {
			timeout := unix.NsecToTimespec(int64(remaining))
			_ = unix.Nanosleep(&timeout, nil) // After EINTR, the next period starts early.
		}
	}
	return work.getService() - initialService, nil
}

// RunBatch generates the load as a batch job that is submitted with flags, such as --host.
func (c Cluster) RunBatch(ctx context.Context, load Load, flags ...string) (result LoadResult, err error) {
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
	command := c.NewCommand(ctx, slices.Concat([]string{"batch"}, flags, []string{"--", program, loadArgument, string(description)})...)
	command.Dir = emptyDirectory // The first release has no --input for batch jobs.
	output, err := runCommand(command)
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
