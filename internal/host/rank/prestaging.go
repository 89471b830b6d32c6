package rank

import (
	"context"
	"time"

	"github.com/gang-cluster/gang/internal/host/worker"
	"github.com/gang-cluster/gang/internal/runtime/vm"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// EstimateCopiedBytes implements worker.Prestager.
func (r *Rank) EstimateCopiedBytes() uint64 {
	memoryBytes := r.sumMemoryBytes()
	return (memoryBytes - min(memoryBytes, r.unchangedBytes.Load())) / uint64(len(r.members))
}

func (r *Rank) sumMemoryBytes() (byteCount uint64) {
	for _, m := range r.members {
		byteCount += m.memoryBytes.Load()
	}
	return byteCount
}

// recordCopiedBytes takes the changed memory of a checkpoint.
func (r *Rank) recordCopiedBytes(byteCount uint64) {
	memoryBytes := r.sumMemoryBytes()
	r.unchangedBytes.Store(memoryBytes - min(memoryBytes, byteCount))
}

// ScanForPrestaging implements worker.Prestager.
func (r *Rank) ScanForPrestaging(ctx context.Context, writer sparse.Writer) (worker.Snapshot, error) {
	return r.captureRunning(ctx, writer, (*vm.VM).ScanForPrestaging)
}

// Prestage implements worker.Prestager.
func (r *Rank) Prestage(ctx context.Context, scanned worker.Snapshot, deadline time.Time) error {
	if machine := scanned.(*snapshot).machine; machine != nil {
		return machine.Prestage(ctx, deadline)
	}
	return nil
}

// GetUnsampledBytes implements worker.ScannedSnapshot.
func (s *snapshot) GetUnsampledBytes() uint64 {
	if s.machine == nil {
		return 0
	}
	return s.machine.GetUnsampledBytes()
}

// ObserveSweep implements worker.ScannedSnapshot.
func (s *snapshot) ObserveSweep(ctx context.Context, deadline time.Time) {
	if s.machine != nil {
		s.machine.ObserveSweep(ctx, deadline)
	}
}

// OmitPagesBeyond implements worker.ScannedSnapshot.
func (s *snapshot) OmitPagesBeyond(maxBytes uint64) {
	if s.machine != nil {
		s.machine.OmitPagesBeyond(maxBytes)
	}
}

// DropPrestaged implements worker.Prestager.
func (r *Rank) DropPrestaged() {
	if machine := r.getMachine(); machine != nil {
		machine.DropPrestaged()
	}
}
