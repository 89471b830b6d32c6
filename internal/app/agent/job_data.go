package agent

import (
	"bufio"
	"context"
	"errors"
	"io/fs"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/transport"
	"github.com/gang-cluster/gang/internal/host/worker"
	"github.com/gang-cluster/gang/internal/storage/diskspace"
	"github.com/gang-cluster/gang/internal/storage/jobfs"
	"github.com/gang-cluster/gang/internal/storage/joblog"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// chunkSize is the size of the messages in which output is sent.
const chunkSize = 1 << 20

// jobDataService implements gangpb.JobDataServer.
type jobDataService struct {
	gangpb.UnimplementedJobDataServer
	*agent
}

// getOwnJob returns the job with the given ID, if the caller owns it or is an administrator.
func (s *jobDataService) getOwnJob(ctx context.Context, jobID string) (*gangpb.Job, error) {
	caller, err := pki.GetPeerIdentity(ctx)
	if err != nil {
		return nil, status.Error(codes.Unauthenticated, err.Error())
	}
	// The client tries another host if this one is cut off from the managers.
	const leaderTimeout = 5 * time.Second
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	job, err := s.cluster.GetJob(ctx, &gangpb.JobRequest{Job: jobID})
	if status.Code(err) == codes.DeadlineExceeded {
		return nil, status.Errorf(codes.Unavailable, "host %s has reached no leader for %v", s.config.Name, leaderTimeout)
	}
	if err != nil {
		return nil, err
	}
	if caller.Role != pki.RoleAdmin && caller.Name != job.Owner.GetName() {
		return nil, status.Errorf(codes.PermissionDenied, "job %s belongs to %s, not to %s", job.Id, job.Owner.GetName(), caller.Name)
	}
	return job, nil
}

// readSavedImage calls read with one image of job's checkpoint.
func (a *agent) readSavedImage(ctx context.Context, job *gangpb.Job, saved *gangpb.SavedImage, read func(*store.Image) error) error {
	if saved == nil {
		return nil
	}
	image, err := worker.OpenSavedImage(ctx, a.store, job, saved)
	if err == nil {
		defer image.Close()
		err = read(image)
	}
	return convertReadError(job, err)
}

// readSavedDirectory calls read with the job directory of job's checkpoint.
func (a *agent) readSavedDirectory(ctx context.Context, job *gangpb.Job, read func(sparse.Reader) error) error {
	directory, err := worker.OpenSavedDirectory(ctx, a.store, job)
	if err == nil {
		defer directory.Close()
		err = read(directory)
	}
	return convertReadError(job, err)
}

func convertReadError(job *gangpb.Job, err error) error {
	if errors.Is(err, store.ErrLost) && !job.State.IsFinal() {
		return status.Errorf(codes.Unavailable, "a newer checkpoint may have replaced checkpoint %d: %v", job.Checkpoint.GetId(), err)
	}
	return convertStoreError(err)
}

func (s *jobDataService) DownloadOutput(request *gangpb.DownloadOutputRequest, stream grpc.ServerStreamingServer[gangpb.Chunk]) error {
	ctx := stream.Context()
	job, err := s.getOwnJob(ctx, request.JobId)
	if err != nil {
		return err
	}
	if job.Checkpoint.GetDirectory() == nil {
		return status.Errorf(codes.FailedPrecondition, "job %s has no saved directory", job.Id)
	}
	if request.PublishedCheckpointId != 0 {
		return s.sendPublication(job, request, stream)
	}
	return s.sendOutput(job, request, nil, stream)
}

// sendOutput takes a nil publication for all of the job's output.
func (s *jobDataService) sendOutput(job *gangpb.Job, request *gangpb.DownloadOutputRequest, publication *jobfs.Publication, stream grpc.ServerStreamingServer[gangpb.Chunk]) error {
	ctx := stream.Context()
	release, err := s.reserveExportMemory(ctx, job)
	if err != nil {
		return err
	}
	defer release()
	return s.readSavedDirectory(ctx, job, func(image sparse.Reader) error {
		writer := bufio.NewWriterSize(transport.ChunkWriter{Stream: stream}, chunkSize)
		if err := s.exportOutput(ctx, job, image, writer, request.RestoredInputs, jobfs.Additions{WrittenVersions: request.WrittenVersions, Publication: publication}); err != nil {
			return err
		}
		return writer.Flush()
	})
}

func (s *jobDataService) ReadLogs(request *gangpb.ReadLogsRequest, stream grpc.ServerStreamingServer[gangpb.LogBatch]) error {
	ctx := stream.Context()
	job, err := s.getOwnJob(ctx, request.JobId)
	if err != nil {
		return err
	}
	if job.Spec.IsBatch() && job.State.IsFinal() && job.Checkpoint.GetLogs() == nil {
		if err := s.getUnsavedLogs().Read(job.Id, stream.Send); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil // The job has ended before its log was opened.
	}
	isHeld := request.Follow && len(request.HeldStreams) > 0
	if log := s.worker.GetLog(getIncarnation(job)); log != nil && len(job.Ranks) > 0 && !job.State.IsFinal() {
		if isHeld {
			err = log.FollowCommits(ctx, request.HeldStreams, stream.Send)
		} else {
			err = log.Read(ctx, request.Follow, stream.Send)
		}
		if !errors.Is(err, joblog.ErrClosed) {
			return convertStoreError(err)
		}
		if request.Follow {
			return nil
		}
		return status.Errorf(codes.Unavailable, "incarnation %d of job %s has ended", job.Incarnation, job.Id)
	}
	if isHeld {
		return nil // The saved log would replace the client's held lines, which may be the job's last.
	}
	return s.readSavedImage(ctx, job, job.Checkpoint.GetLogs(), func(image *store.Image) error {
		return joblog.ReadImage(ctx, image, stream.Send)
	})
}

func (s *jobDataService) WriteStdin(ctx context.Context, request *gangpb.WriteStdinRequest) (*gangpb.WriteStdinResponse, error) {
	job, err := s.getOwnJob(ctx, request.JobId)
	if err != nil {
		return nil, err
	}
	if log := s.worker.GetLog(getIncarnation(job)); log != nil {
		if response, err := log.WriteStdin(request); errors.Is(err, diskspace.ErrReserved) {
			return nil, status.Errorf(codes.ResourceExhausted, "host %s: %v", s.config.Name, err)
		} else if !errors.Is(err, joblog.ErrClosed) {
			return response, err
		}
	}
	return nil, status.Errorf(codes.Unavailable, "host %s does not coordinate job %s now", s.config.Name, job.Id)
}

func (s *jobDataService) HoldStdin(ctx context.Context, request *gangpb.HoldStdinRequest) (*emptypb.Empty, error) {
	job, err := s.getOwnJob(ctx, request.JobId)
	if err != nil {
		return nil, err
	}
	if log := s.worker.GetLog(getIncarnation(job)); log != nil {
		_ = log.HoldStdin(ctx) // The caller has gone, or the incarnation has ended.
	}
	return nil, status.Errorf(codes.Unavailable, "host %s does not coordinate job %s now", s.config.Name, job.Id)
}

func (s *jobDataService) GetTimeline(ctx context.Context, request *gangpb.GetTimelineRequest) (*gangpb.Timeline, error) {
	job, err := s.getOwnJob(ctx, request.JobId)
	if err != nil {
		return nil, err
	}
	if running := s.coordinators.find(getIncarnation(job)); running != nil {
		if timeline, err := running.GetTimeline(request); err == nil {
			return timeline, nil
		}
	}
	return nil, status.Errorf(codes.Unavailable, "host %s does not coordinate job %s now", s.config.Name, job.Id)
}
