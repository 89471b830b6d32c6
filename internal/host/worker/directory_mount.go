package worker

import (
	"context"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
)

// DirectoryMounter is a Group that can mount the job directory apart from its ranks.
type DirectoryMounter interface {
	// UseDirectory calls use with the path of a temporary mount, and then flushes what it wrote.
	UseDirectory(ctx context.Context, use func(mountPath string) error) error
}

// errOutputIsFinal is UNAVAILABLE, because a restart may yet give the job another incarnation.
var errOutputIsFinal = status.Error(codes.Unavailable, "the job's ranks have ended, and its output is being saved")

// writeFence orders the writes from outside the ranks before the snapshot of the job's output.
type writeFence struct {
	mu       sync.Mutex
	isClosed atomic.Bool
	commits  sync.WaitGroup
}

func (f *writeFence) checkOpen() error {
	if f.isClosed.Load() {
		return errOutputIsFinal
	}
	return nil
}

// beginCommit admits a write, whose end the caller reports with commits.Done.
func (f *writeFence) beginCommit() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	err := f.checkOpen()
	if err == nil {
		f.commits.Add(1)
	}
	return err
}

// close returns once the admitted writes have ended.
func (f *writeFence) close() {
	f.mu.Lock()
	f.isClosed.Store(true)
	f.mu.Unlock()
	f.commits.Wait()
}

// UseDirectory is DirectoryMounter.UseDirectory for an incarnation that has ranks on this host. use calls beginCommit
// once, before it makes its change visible, and must not wait for a client afterward. If that call succeeds, the job's
// output includes the change. The error is UNAVAILABLE if the incarnation has no ranks here, or ends first.
func (h *Host) UseDirectory(ctx context.Context, target *gangpb.JobIncarnation, use func(mountPath string, beginCommit func() error) error) error {
	unavailable := status.Errorf(codes.Unavailable, "host %s does not run incarnation %d of job %s", h.config.Name, target.GetIncarnation(), target.GetJobId())
	j, _ := h.findShared(target.GetJobId())
	if j == nil || j.incarnation != target.GetIncarnation() {
		return unavailable
	}
	j.mu.Lock()
	mounter, isMounter := j.group.(DirectoryMounter)
	j.mu.Unlock()
	if !isMounter {
		return unavailable
	}
	if err := j.outsideWrites.checkOpen(); err != nil {
		return err
	}
	isCommitting := false
	err := mounter.UseDirectory(ctx, func(mountPath string) error {
		return use(mountPath, func() error {
			err := j.outsideWrites.beginCommit()
			isCommitting = err == nil
			return err
		})
	})
	if isCommitting {
		j.outsideWrites.commits.Done()
	}
	if err != nil && (j.ctx.Err() != nil || j.getFailure() != nil) {
		return unavailable
	}
	return err
}
