package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/host/batch"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

const (
	batchCommitRetryDelay = 500 * time.Millisecond
	// batchGracePeriod separates SIGTERM from SIGKILL, as for MPI jobs.
	batchGracePeriod = 30 * time.Second
)

// commitBatchOutput ends a batch job with result, once its output is on two hosts. A batch job cannot
// be repeated, so it waits for a leader and a second host until ctx ends.
func (a *agent) commitBatchOutput(ctx context.Context, job *gangpb.Job, output batch.Output, result *gangpb.JobResult) error {
	planRequest := &gangpb.PlanCheckpointRequest{Job: getIncarnation(job)}
	checkpoint := &gangpb.Checkpoint{
		Id: job.Checkpoint.GetId() + 1, Generation: &gangpb.Generation{Incarnation: job.Incarnation, Operation: 1}, StoredBytes: output.StoredBytes, CutTime: timestamppb.Now(),
	}
	var lastMessage string
	return retry.Until(ctx, batchCommitRetryDelay, func() (bool, error) {
		err := a.replicateBatchOutput(ctx, planRequest, output, checkpoint)
		if err == nil {
			_, err = a.control.CommitCheckpoint(ctx, &gangpb.CommitCheckpointRequest{
				Job: planRequest.Job, Checkpoint: checkpoint, Continuation: gangpb.Continuation_CONTINUATION_END, Result: result,
			})
		}
		if err == nil || status.Code(err) == codes.FailedPrecondition {
			return true, err
		}
		if ctx.Err() == nil && err.Error() != lastMessage {
			lastMessage = err.Error()
			a.config.Logger.Warn("a batch job waits for its output to be saved", "job", job.Id, "error", err)
		}
		return false, err
	})
}

// replicateBatchOutput fills in the images of checkpoint. It adds a host that fails to request.AvoidHosts.
func (a *agent) replicateBatchOutput(ctx context.Context, request *gangpb.PlanCheckpointRequest, output batch.Output, checkpoint *gangpb.Checkpoint) error {
	plan, err := a.control.PlanCheckpoint(ctx, request)
	if err != nil {
		return err
	}
	replica, generation := plan.DirectoryReplica, convertGeneration(checkpoint.Generation)
	if checkpoint.Directory, err = a.pinAsPlanned(ctx, output.Directory, generation, plan); err == nil {
		checkpoint.Logs, err = a.pinAsPlanned(ctx, output.Logs, generation, plan)
	}
	if err == nil && output.Volume != nil {
		checkpoint.DirectoryVolumes = make([]*gangpb.SavedImage, 1)
		checkpoint.DirectoryVolumes[0], err = a.pinAsPlanned(ctx, output.Volume, generation, plan)
	}
	if _, isReplicaFailure := errors.AsType[*workerpb.Failure](err); isReplicaFailure {
		request.AvoidHosts = append(request.AvoidHosts[max(len(request.AvoidHosts)-maxReplicaAttemptCount, 0):], replica)
		return fmt.Errorf("copy to host %s: %w", replica, err)
	}
	return err
}
