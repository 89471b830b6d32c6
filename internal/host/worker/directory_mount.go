package worker

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
)

// DirectoryMounter is a Group that can mount the job directory apart from its ranks.
type DirectoryMounter interface {
	// UseDirectory calls use with the path of a temporary mount, and then flushes what it wrote.
	UseDirectory(ctx context.Context, use func(mountPath string) error) error
}

// UseDirectory is DirectoryMounter.UseDirectory for an incarnation that has ranks on this host. The error
// is UNAVAILABLE if it has none, or ends meanwhile.
func (h *Host) UseDirectory(ctx context.Context, target *gangpb.JobIncarnation, use func(mountPath string) error) error {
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
	err := mounter.UseDirectory(ctx, use)
	if err != nil && (j.ctx.Err() != nil || j.getFailure() != nil) {
		return unavailable
	}
	return err
}
