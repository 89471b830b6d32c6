package worker

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// firstProbeReadBytes keeps the first reads of a probe short on a slow link. Later ones double.
const firstProbeReadBytes = 64 << 10

// An agent that uses more than maxProbeCPUShare of its CPUs during a probe may be slower than the link.
const maxProbeCPUShare = 0.5

// probeOverlay is a sparse.Overlay of incompressible bytes.
type probeOverlay struct{}

var getProbeBytes = sync.OnceValue(func() []byte {
	data := make([]byte, sparse.MaxOverlayBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	return data
})

func (probeOverlay) ReadOverlay(_ context.Context, _ []sparse.Extent, buffer []byte) error {
	copy(buffer, getProbeBytes())
	return nil
}

// serveProbe gives an empty image a probeOverlay until the operation is over, and returns its reference.
func (j *job) serveProbe(current *operation) ([]byte, error) {
	writer, err := j.getMigrationStore(current).NewWriter(current.ctx, j.id, nil, store.WriterOptions{})
	if err != nil {
		return nil, err
	}
	image, err := writer.Finish(current.ctx)
	if err != nil {
		return nil, err
	}
	current.cleanups = append(current.cleanups, image.ServeOverlay(probeOverlay{}), image.Close)
	return image.GetReference(), nil
}

func getProcessCPUTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now) // The clock always exists.
	return time.Duration(now.Nano())
}

// countAllowedCPUs follows the agent's confinement, which runtime.NumCPU does not.
func countAllowedCPUs() int {
	var cpus unix.CPUSet
	if unix.SchedGetaffinity(0, &cpus) != nil {
		return runtime.NumCPU()
	}
	return cpus.Count()
}

// probeLink executes a Probe that belongs to no operation. Without a source, this host serves as one for step.MaxDuration.
// A low rate becomes 0 if this agent's CPUs may have limited it, as they do while ranks fill their memory or are saved.
func (j *job) probeLink(step *workerpb.Probe, result *workerpb.Result) (err error) {
	current := newOperation(j.ctx, 0)
	current.ctx = current.lifetime
	if step.SourceAddress != "" {
		defer current.release()
		startTime, startCPUTime := time.Now(), getProcessCPUTime()
		err := j.probeSource(current, step, result)
		cpuShare := (getProcessCPUTime() - startCPUTime).Seconds() / time.Since(startTime).Seconds() / float64(countAllowedCPUs())
		j.logger.Debug("link probe", "source", step.SourceAddress, "bytes_per_second", result.BytesPerSecond, "cpu_share", cpuShare, "error", err)
		if cpuShare > maxProbeCPUShare && result.BytesPerSecond < workerpb.FastLinkBytesPerSecond {
			result.BytesPerSecond = 0
		}
		return err
	}
	result.ProbeReference, err = j.serveProbe(current)
	context.AfterFunc(current.lifetime, current.release)
	time.AfterFunc(step.MaxDuration.AsDuration(), current.cancel)
	return err
}

// probeSource measures the rate at which this host can read a frozen rank's memory from the source.
func (j *job) probeSource(current *operation, step *workerpb.Probe, result *workerpb.Result) error {
	image, err := j.config.Store.OpenImage(current.ctx, j.id, step.Reference, []string{step.SourceAddress})
	if err != nil {
		return err
	}
	defer image.Close()
	image.PrepareOverlay(current.ctx)
	// The first quarter opens the connections' congestion windows, and does not count.
	maxDuration := step.MaxDuration.AsDuration()
	if _, err := measureOverlayRate(current.ctx, image, step.MaxBytes/4, maxDuration/4); err != nil {
		return err
	}
	result.BytesPerSecond, err = measureOverlayRate(current.ctx, image, step.MaxBytes/4*3, maxDuration/4*3)
	return err
}

// measureOverlayRate reads overlay as a restore does, and begins no read after maxBytes or maxDuration.
func measureOverlayRate(ctx context.Context, overlay sparse.Overlay, maxBytes uint64, maxDuration time.Duration) (bytesPerSecond float64, err error) {
	var requestedBytes atomic.Uint64
	startTime := time.Now()
	tasks, ctx := errgroup.WithContext(ctx)
	for range sparse.ParallelReadCount {
		tasks.Go(func() (err error) {
			buffer := make([]byte, sparse.MaxOverlayBytes)
			for length := uint64(firstProbeReadBytes); err == nil; length = min(2*length, sparse.MaxOverlayBytes) {
				requestedBytes.Add(length)
				err = overlay.ReadOverlay(ctx, []sparse.Extent{{Length: length}}, buffer[:length])
				if requestedBytes.Load() >= maxBytes || time.Since(startTime) >= maxDuration {
					break
				}
			}
			return err
		})
	}
	err = tasks.Wait()
	return float64(requestedBytes.Load()) / time.Since(startTime).Seconds(), err
}
