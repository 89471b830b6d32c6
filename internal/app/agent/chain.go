package agent

import (
	"context"
	"errors"
	"io"
	"path"
	"syscall"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/host/worker"
	"github.com/gang-cluster/gang/internal/storage/delivery"
	"github.com/gang-cluster/gang/internal/storage/jobfs"
	"github.com/gang-cluster/gang/internal/storage/jobfs/chains"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

func (s *agentService) OverlayInput(ctx context.Context, request *gangpb.OverlayInputRequest) (*gangpb.Checkpoint, error) {
	job := request.Job
	input, err := worker.OpenSavedImage(ctx, s.store, job, job.Checkpoint.GetDirectory())
	if err != nil {
		return nil, convertStoreError(err)
	}
	defer input.Close()
	overlays := make([]chains.Overlay, len(request.Dependencies))
	for index, earlier := range request.Dependencies {
		readImage := func(read func(sparse.Reader) error) error {
			output, err := worker.OpenSavedDirectory(ctx, s.store, earlier)
			if err != nil {
				return err
			}
			defer output.Close()
			return read(output)
		}
		overlays[index] = chains.Overlay{
			ReadImage: readImage, Subdirectory: job.Spec.After[index].Subdirectory,
			WorkingDirectory: path.Clean(earlier.Spec.GetWorkingDirectory()), OutputDirectory: earlier.Spec.GetOutputDirectory(),
			IsWritten:      !earlier.HasUnfetchedOutput,
			PrecedesUpload: job.Spec.After[index].WasWritten && !earlier.HasUnfetchedOutput && earlier.Checkpoint.GetCutTime().AsTime().Before(job.SubmitTime.AsTime()),
		}
	}
	options := chains.OverlayOptions{KeepsOriginals: job.Spec.Ensemble != nil, WorkingDirectory: path.Clean(job.Spec.WorkingDirectory), Roots: delivery.ListRoots(job.Spec)}
	options.OutputOnlyPaths = job.Spec.OutputOnlyPaths
	image, storedBytes, err := s.writeInput(ctx, job.Id, func(w sparse.Writer) error { return chains.OverlayInput(ctx, input, overlays, w, options) })
	if errors.Is(err, transfer.ErrInputTooLarge) || errors.Is(err, chains.ErrInputLost) {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if err != nil {
		return nil, err
	}
	defer image.Close()
	saved, err := s.pinAsPlanned(ctx, image, convertGeneration(request.Generation), request.Plan)
	if refusal := s.describeReplicaRefusal(err, storedBytes); refusal != nil {
		return nil, refusal
	}
	if err != nil {
		return nil, err
	}
	return describeInput(ctx, image, saved, request.Generation, storedBytes)
}

func (s *agentService) DeliverOutput(ctx context.Context, request *gangpb.DeliverOutputRequest) (response *gangpb.DeliverOutputResponse, err error) {
	if request.DiscardsOriginals {
		return delivery.WriteOutput(ctx, request, func(context.Context, io.Writer, *gangpb.DownloadOutputRequest) error { return nil })
	}
	job, publication := request.Job, newPublication(request)
	if !job.State.IsFinal() {
		if hasPaths, err := s.hasPublishedPaths(ctx, job); err != nil || !hasPaths {
			return &gangpb.DeliverOutputResponse{}, err
		}
	}
	release, err := s.reserveExportMemory(ctx, job)
	if err != nil {
		return nil, err
	}
	defer release()
	response, err = delivery.WriteOutput(ctx, request, func(ctx context.Context, w io.Writer, download *gangpb.DownloadOutputRequest) error {
		if err := s.checkDeliveryIsCurrent(ctx, job); err != nil {
			return err
		}
		if publication != nil {
			publication.LogSizes = indexLogSizes(download.GetPublishedLogs())
		}
		var exportErr error
		err := s.readSavedDirectory(ctx, job, func(image sparse.Reader) error {
			exportErr = s.exportOutput(ctx, job, image, w, download.GetRestoredInputs(), jobfs.Additions{Publication: publication})
			return exportErr
		})
		if errors.Is(exportErr, syscall.EPIPE) {
			return exportErr // The writer has the cause.
		}
		return err
	})
	switch {
	case errors.Is(err, delivery.ErrStalled):
		return nil, status.Error(codes.DeadlineExceeded, err.Error())
	case errors.Is(err, transfer.ErrLeaseRevoked):
		return nil, status.Error(codes.Unavailable, err.Error())
	case err == nil && publication != nil:
		response.PublishedSequence = publication.Result.Sequence
		if blockingPath := publication.Result.BlockingPath; blockingPath != "" {
			response.BlockingPath = dirformat.GetTruePath(job.Spec.WorkingDirectory, blockingPath)
		}
	}
	return response, err
}

// checkDeliveryIsCurrent keeps a host that was paused or cut off from acting on an old request.
func (s *agentService) checkDeliveryIsCurrent(ctx context.Context, job *gangpb.Job) error {
	current, err := s.cluster.GetJob(ctx, &gangpb.JobRequest{Job: job.Id})
	if err != nil {
		return status.Errorf(codes.Unavailable, "get job %s: %v", job.Id, err)
	}
	if !job.State.IsFinal() {
		return s.checkPublicationIsCurrent(job, current)
	}
	if current.OutputDelivery.GetHost() != s.config.Name || current.OutputDelivery.GetApplied() != nil || current.Checkpoint.GetId() != job.Checkpoint.GetId() {
		return status.Errorf(codes.Unavailable, "host %s no longer writes checkpoint %d of job %s", s.config.Name, job.Checkpoint.GetId(), job.Id)
	}
	return nil
}
