package worker

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/internal/sparse"
	"github.com/gang-cluster/gang/internal/store"
	"github.com/gang-cluster/gang/internal/worker/workerpb"
)

// firstProbeReadBytes keeps the first reads of a probe short on a slow link. Later ones double.
const firstProbeReadBytes = 64 << 10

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
	writer, err := j.config.Store.NewWriter(current.ctx, j.id, nil, store.WriterOptions{})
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

// probeSource measures the rate at which this host can read a frozen rank's memory from the source.
func (j *job) probeSource(current *operation, step *workerpb.Probe, result *workerpb.Result) error {
	image, err := j.config.Store.OpenImage(current.ctx, j.id, step.Reference, []string{step.SourceAddress})
	if err != nil {
		return err
	}
	defer image.Close()
	image.PrepareOverlay(current.ctx)
	var requestedBytes atomic.Uint64
	startTime := time.Now()
	tasks, ctx := errgroup.WithContext(current.ctx)
	for range sparse.ParallelReadCount {
		tasks.Go(func() (err error) {
			buffer := make([]byte, sparse.MaxOverlayBytes)
			for length := uint64(firstProbeReadBytes); err == nil; length = min(2*length, sparse.MaxOverlayBytes) {
				requestedBytes.Add(length)
				err = image.ReadOverlay(ctx, []sparse.Extent{{Length: length}}, buffer[:length])
				if requestedBytes.Load() >= step.MaxBytes || time.Since(startTime) >= step.MaxDuration.AsDuration() {
					break
				}
			}
			return err
		})
	}
	if err := tasks.Wait(); err != nil {
		return err
	}
	result.BytesPerSecond = float64(requestedBytes.Load()) / time.Since(startTime).Seconds()
	return nil
}
