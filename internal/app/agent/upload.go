package agent

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
	"github.com/gang-cluster/gang/internal/storage/delivery"
	"github.com/gang-cluster/gang/internal/storage/diskspace"
	"github.com/gang-cluster/gang/internal/storage/jobfs"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/pacing"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// maxReplicaAttemptCount is the number of hosts that are tried for the input's second copy.
const maxReplicaAttemptCount = 3

type uploadStream = grpc.ClientStreamingServer[gangpb.UploadInputRequest, emptypb.Empty]

func (s *jobDataService) UploadInput(stream uploadStream) error {
	return s.runOnDisk(func() error { return s.receiveInput(stream) })
}

func (s *jobDataService) receiveInput(stream uploadStream) error {
	ctx := stream.Context()
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	job, err := s.getOwnJob(ctx, first.JobId)
	if err != nil {
		return err
	}
	if job.State != gangpb.JobState_JOB_STATE_UPLOADING {
		if err := job.CheckInputSaved(); err != nil {
			return err
		}
		// An earlier upload succeeded, but its answer was lost.
		return stream.SendAndClose(&emptypb.Empty{})
	}
	image, storedBytes, err := s.importInput(ctx, job, &uploadReader[*gangpb.UploadInputRequest]{receive: stream.Recv, data: first.Data})
	if err != nil {
		return err
	}
	defer image.Close()
	if err := s.commitInput(ctx, job, image, storedBytes); status.Code(err) == codes.PermissionDenied {
		// Another upload has committed, or the leader has replaced this upload host.
		if current, _ := s.getOwnJob(ctx, job.Id); current.GetCheckpoint() == nil {
			return status.Error(codes.Unavailable, status.Convert(err).Message())
		}
	} else if err != nil {
		return err
	}
	return stream.SendAndClose(&emptypb.Empty{})
}

// importInput is writeInput for an input stream. The next run of a requeued job gets that job's input instead.
func (a *agent) importInput(ctx context.Context, job *gangpb.Job, stream io.Reader) (image *store.Image, storedBytes uint64, err error) {
	if previousID := job.Spec.GetSlurm().GetPreviousRunId(); previousID != "" {
		if stream, err = a.deriveInput(ctx, previousID, nil); err != nil {
			return nil, 0, err
		}
	}
	entryCount, stream := transfer.PeekEntryCount(ctx, stream)
	release, err := a.transferMemory.reserve(ctx, uint64(entryCount)*jobfs.EntryMemoryBytes)
	if err != nil {
		return nil, 0, err
	}
	defer release()
	return a.writeInput(ctx, job.Id, func(w sparse.Writer) error { return jobfs.ImportInput(ctx, stream, w, len(job.SharedInputs)) })
}

// writeInput stores a new image, which write fills. The caller closes it. The code ResourceExhausted means
// that the image would take the disk space that other jobs need.
func (a *agent) writeInput(ctx context.Context, jobID string, write func(sparse.Writer) error) (image *store.Image, storedBytes uint64, err error) {
	writer, err := a.store.NewWriter(ctx, jobID, nil, store.WriterOptions{Admit: diskspace.NewInputGuard(a.getPath(storeDirectoryName))})
	if err != nil {
		return nil, 0, convertStoreError(err)
	}
	if err = write(writer); err == nil {
		image, err = writer.Finish(ctx)
	}
	if err != nil {
		writer.Abort()
		if errors.Is(err, diskspace.ErrReserved) {
			return nil, 0, status.Errorf(codes.ResourceExhausted, "the input does not fit on the disk of host %s: %v", a.config.Name, err)
		}
		return nil, 0, convertStoreError(err)
	}
	return image, writer.GetStoredBytes(), nil
}

func (s *jobDataService) PutFile(stream grpc.ClientStreamingServer[gangpb.PutFileRequest, emptypb.Empty]) error {
	ctx := stream.Context()
	header, err := stream.Recv()
	if err != nil {
		return err
	}
	job, err := s.getOwnJob(ctx, header.JobId)
	if err != nil {
		return err
	}
	err = s.worker.UseDirectory(ctx, &gangpb.JobIncarnation{JobId: job.Id, Incarnation: header.Incarnation}, func(mountPath string, beginCommit func() error) error {
		return delivery.PutFile(ctx, mountPath, job.Spec, header, &uploadReader[*gangpb.PutFileRequest]{receive: stream.Recv, data: header.Data}, beginCommit)
	})
	if err != nil {
		return err
	}
	return stream.SendAndClose(&emptypb.Empty{})
}

func (a *agent) commitInput(ctx context.Context, job *gangpb.Job, image *store.Image, storedBytes uint64) error {
	// Behind the paced saves of other jobs, the copy of a small input would get one batch a second.
	const maxUrgentInputBytes = 32 << 20
	if storedBytes <= maxUrgentInputBytes {
		ctx = pacing.WithClass(ctx, pacing.Urgent)
	}
	request := &gangpb.PlanCheckpointRequest{Job: getIncarnation(job)}
	var refusal error
	for {
		plan, err := a.control.PlanCheckpoint(ctx, request)
		if refusal != nil && (err != nil || slices.Contains(request.AvoidHosts, plan.DirectoryReplica)) {
			return refusal
		}
		if err != nil {
			return err
		}
		saved, err := a.pinAsPlanned(ctx, image, store.Generation{}, plan)
		if err == nil {
			checkpoint, err := describeInput(ctx, image, saved, &gangpb.Generation{}, storedBytes)
			if err == nil {
				_, err = a.control.CommitCheckpoint(ctx, &gangpb.CommitCheckpointRequest{Job: request.Job, Checkpoint: checkpoint})
			}
			return err
		}
		request.AvoidHosts = append(request.AvoidHosts, plan.DirectoryReplica)
		refusal = a.describeReplicaRefusal(err, storedBytes)
		if _, isReplicaFailure := errors.AsType[*workerpb.Failure](err); !isReplicaFailure || len(request.AvoidHosts) == maxReplicaAttemptCount {
			return cmp.Or(refusal, status.Errorf(codes.Unavailable, "save the input of job %s: %v", job.Id, err))
		}
	}
}

// describeReplicaRefusal returns an error with the code ResourceExhausted if pinAsPlanned has failed with err
// because of the input's size, and otherwise nil. For a small input, a full disk is a fault of the host.
func (a *agent) describeReplicaRefusal(err error, storedBytes uint64) error {
	failure, _ := errors.AsType[*workerpb.Failure](err)
	if failure.GetCause().GetKind() != gangpb.CauseDiskFull || !diskspace.ExceedsAllowance(a.getPath(storeDirectoryName), storedBytes) {
		return nil
	}
	return status.Errorf(codes.ResourceExhausted, "the input does not fit on the disk of a second host: %v", err)
}

// pinAsPlanned saves image here and on the plan's directory replica. A cluster of one host has none.
func (a *agent) pinAsPlanned(ctx context.Context, image *store.Image, generation store.Generation, plan *gangpb.CheckpointPlan) (*gangpb.SavedImage, error) {
	return a.worker.PinOnTwoHosts(ctx, image, generation, plan.DirectoryReplica, plan.Addresses[plan.DirectoryReplica].GetControl())
}

// uploadReader reads the data of an upload's messages.
type uploadReader[Message interface{ GetData() []byte }] struct {
	receive func() (Message, error)
	data    []byte
}

func (r *uploadReader[Message]) Read(buffer []byte) (int, error) {
	for len(r.data) == 0 {
		message, err := r.receive()
		if err != nil {
			return 0, err
		}
		r.data = message.GetData()
	}
	length := copy(buffer, r.data)
	r.data = r.data[length:]
	return length, nil
}
