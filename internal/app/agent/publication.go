package agent

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/host/worker"
	"github.com/gang-cluster/gang/internal/storage/jobfs"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// newPublication returns nil if all of the job's output is to be written.
func newPublication(request *gangpb.DeliverOutputRequest) *jobfs.Publication {
	job := request.Job
	if job.Publication == nil {
		return nil
	}
	return &jobfs.Publication{
		Paths: worker.GetPublishedPaths(job.Spec), Sequence: job.Publication.Sequence, IsFinal: job.State.IsFinal(), PublishesOpenFiles: request.PublishesOpenFiles,
	}
}

// hasPublishedPaths is false for a job that merely may connect to the outside, and has not.
func (a *agent) hasPublishedPaths(ctx context.Context, job *gangpb.Job) (hasPaths bool, err error) {
	if !worker.GetPublishedPaths(job.Spec).IsEmpty() {
		return true, nil
	}
	err = a.readSavedDirectory(ctx, job, func(image sparse.Reader) (err error) {
		hasPaths, err = jobfs.HasSentMessages(ctx, image)
		return err
	})
	return hasPaths, err
}

// checkPublicationIsCurrent compares the request's job with the leader's current record.
func (a *agent) checkPublicationIsCurrent(job, current *gangpb.Job) error {
	pending := current.Publication
	if current.State.IsFinal() || pending.GetHost() != a.config.Name || pending.GetPendingCheckpointId() != job.Checkpoint.GetId() ||
		pending.GetCheckpointId() != job.Publication.GetCheckpointId() {
		return status.Errorf(codes.Unavailable, "host %s no longer publishes checkpoint %d of job %s", a.config.Name, job.Checkpoint.GetId(), job.Id)
	}
	return nil
}
