package worker

import (
	"bytes"
	"context"
	"errors"
	"syscall"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/diskspace"
	"github.com/gang-cluster/gang/internal/storage/jobfs"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// IOPacer is a Group in the commodity zone.
type IOPacer interface {
	// AdmitIO charges the group with I/O that the agent performs for it, and waits as long as a throttle requires.
	AdmitIO(byteCount int)
}

// newDiskGuard returns the guard of one writer of the job. A batch job that exceeds its limit is killed and fails, but
// the write goes ahead, because a refusal would lose what the job has written so far.
func (j *job) newDiskGuard(spec *gangpb.JobSpec) diskspace.AdmitFunc {
	if !spec.IsBatch() {
		return diskspace.NewGuard(j.directory, diskspace.MPI)
	}
	guard := diskspace.NewGuard(j.directory, diskspace.Batch)
	return func(byteCount int, getUnsavedBytes func() uint64) error {
		if pacer := j.ioPacer.Load(); pacer != nil {
			(*pacer).AdmitIO(byteCount)
		}
		if err := guard(byteCount, getUnsavedBytes); err != nil {
			go func() { // The caller may hold a lock of the job directory.
				j.recordFatalFailure(err)
				j.signalRanks(syscall.SIGKILL)
			}()
		}
		return nil
	}
}

// newVolumeGuard is newDiskGuard for the writes to the host's volume. They hold no lock that a save needs, so they can wait for its commit.
// None waits while an action waits for the ranks, because that commit may depend on the action.
func (j *job) newVolumeGuard(spec *gangpb.JobSpec) diskspace.AdmitFunc {
	if spec.IsBatch() {
		return j.newDiskGuard(spec)
	}
	return diskspace.NewWaitingGuard(j.ctx, j.directory, diskspace.MPI, j.config.Store.ReclaimSpace, func() bool { return j.foregroundActionCount.Load() > 0 })
}

// newDirectoryWriteFunc gives a batch job that has changed no file its input as its output, from which the leader learns that.
func (s *saver) newDirectoryWriteFunc(shared *sharedState) writeImageFunc {
	write := s.newWriteFunc(shared.directoryImages)
	if !s.job.stopped {
		shared.closeBatchInput() // This cut may publish files, which a later output must undo.
	}
	if shared.batchInput == nil || s.current.volumeSnapshot != nil {
		return write
	}
	return func(ctx context.Context, replicaAddress string) (*store.Image, uint64, error) {
		image, storedBytes, err := write(ctx, replicaAddress)
		if err != nil || hasChanges(ctx, shared.batchInput, image) {
			return image, storedBytes, err
		}
		image.Close()
		if err := shared.batchInput.Fetch(ctx); err != nil {
			return nil, 0, err
		}
		image, err = shared.batchInput.Reopen()
		return image, 0, err
	}
}

func (s *sharedState) closeBatchInput() {
	if s.batchInput != nil {
		s.batchInput.Close()
		s.batchInput = nil
	}
}

var errDifferent = errors.New("the streams differ")

// hasChanges reports whether writing back output would change anything.
func hasChanges(ctx context.Context, input, output sparse.Reader) bool {
	var unchanged bytes.Buffer
	return jobfs.ExportChanges(ctx, input, &unchanged) != nil || jobfs.ExportChanges(ctx, output, comparingWriter{&unchanged}) != nil
}

// comparingWriter fails at the first write that differs from the next bytes of expected.
type comparingWriter struct{ expected *bytes.Buffer }

func (w comparingWriter) Write(data []byte) (int, error) {
	if !bytes.Equal(data, w.expected.Next(len(data))) {
		return 0, errDifferent
	}
	return len(data), nil
}

// isBatch is false until the job has its group here.
func (j *job) isBatch() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.spec.IsBatch()
}
