package agent

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/host/worker"
	"github.com/gang-cluster/gang/internal/storage/jobfs"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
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
		Unwritten: getUnwrittenVersions(job),
	}
}

func getUnwrittenVersions(job *gangpb.Job) jobfs.UnwrittenVersions {
	return jobfs.UnwrittenVersions{Paths: job.Publication.GetUnwrittenPaths(), Sequence: job.Publication.GetUnwrittenSequence()}
}

// indexLogSizes returns jobfs.Publication.LogSizes.
func indexLogSizes(logs []*gangpb.PublishedLog) map[string]uint64 {
	sizes := map[string]uint64{}
	for _, log := range logs {
		sizes[string(log.GetPath())] = log.GetSizeBytes()
	}
	return sizes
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

// sendPublication serves a client that publishes the job's files. It sends nothing for a job that has not connected to the outside.
func (s *jobDataService) sendPublication(job *gangpb.Job, request *gangpb.DownloadOutputRequest, stream grpc.ServerStreamingServer[gangpb.Chunk]) error {
	if request.PublishedCheckpointId != job.Checkpoint.GetId() {
		return status.Errorf(codes.Unavailable, "job %s has checkpoint %d, expected %d", job.Id, job.Checkpoint.GetId(), request.PublishedCheckpointId)
	}
	if hasPaths, err := s.hasPublishedPaths(stream.Context(), job); err != nil || !hasPaths && !job.State.IsFinal() {
		return err
	}
	publication := &jobfs.Publication{Sequence: job.Publication.GetSequence(), IsFinal: job.State.IsFinal(), PublishesOpenFiles: job.PublishesOpenFiles(), Unwritten: getUnwrittenVersions(job)}
	if err := s.sendOutput(job, request, publication, stream); err != nil || publication.IsFinal {
		return err
	}
	last := &gangpb.Chunk{PublishedSequence: publication.Result.Sequence}
	if blockingPath := publication.Result.BlockingPath; blockingPath != "" {
		last.BlockingPath = []byte(dirformat.GetTruePath(job.Spec.WorkingDirectory, blockingPath))
	}
	return stream.Send(last)
}
