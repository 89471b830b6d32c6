package client

import (
	"context"
	"errors"
	"fmt"
	"io"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/delivery"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

// errOrderChanged makes a transfer release its lease, for which the host may be waiting, and start again.
var errOrderChanged = errors.New("a host is writing the output of a successor")

// OutputLog remembers which outputs a client has written to their output directories.
type OutputLog interface {
	IsWritten(job *gangpb.Job) bool
	RecordWritten(job *gangpb.Job)
}

// WriteOutputOnce is DownloadOutput for the output directory of an ended job, unless a host has written that or
// log has it. It leaves the paths at which the output of a job that ran after this one has already arrived.
func (c *Client) WriteOutputOnce(ctx context.Context, job *gangpb.Job, log OutputLog, onProgress func(byteCount int64)) (OutputSummary, error) {
	return c.downloadOutput(ctx, job.GetId(), &outputDownload{directory: job.GetSpec().GetOutputDirectory(), onProgress: onProgress, log: log})
}

// ListEarlierOutputs returns the jobs whose outputs must be written before that of job, in order: those that it
// ran after and nobody has fetched, and those of awaitedIDs that ended before it.
func (c *Client) ListEarlierOutputs(ctx context.Context, job *gangpb.Job, awaitedIDs []string) ([]*gangpb.Job, error) {
	var related *gangpb.ListRelatedOutputsResponse
	err := repeatTransfer(ctx, func() (err error) {
		related, err = c.findRelatedOutputs(ctx, job, awaitedIDs)
		return err
	})
	return related.GetEarlierJobs(), err
}

// findRelatedOutputs finds none in a cluster of an earlier release.
func (c *Client) findRelatedOutputs(ctx context.Context, job *gangpb.Job, awaitedIDs []string) (*gangpb.ListRelatedOutputsResponse, error) {
	related, err := c.ListRelatedOutputs(ctx, &gangpb.ListRelatedOutputsRequest{Job: job.GetId(), AwaitedJobIds: awaitedIDs})
	if status.Code(err) == codes.Unimplemented {
		return &gangpb.ListRelatedOutputsResponse{}, nil
	}
	return related, err
}

func (c *Client) waitForSuccessorDeliveries(ctx context.Context, job *gangpb.Job) error {
	related, err := c.findRelatedOutputs(ctx, job, nil)
	for _, successor := range related.GetSuccessors() {
		if _, err := c.FollowDelivery(ctx, successor); err != nil && status.Code(err) != codes.NotFound {
			return err
		}
	}
	return err
}

func (c *Client) readLaterChanges(ctx context.Context, job *gangpb.Job, log OutputLog) (changes transfer.LaterChanges, err error) {
	related, err := c.findRelatedOutputs(ctx, job, nil)
	for _, successor := range related.GetSuccessors() {
		if successor.IsDeliveryExpected() {
			return changes, errOrderChanged
		}
		if !successor.IsDelivered() && !log.IsWritten(successor) {
			continue
		}
		// The files of a successor whose listing is gone are kept as backups.
		if err := c.addSuccessorChanges(ctx, &changes, successor.GetId(), job); err != nil && status.Code(err) != codes.NotFound && status.Code(err) != codes.DataLoss {
			return changes, fmt.Errorf("list the output of job %s, which ran after it: %w", successor.GetId(), err)
		}
	}
	return changes, err
}

func (c *Client) addSuccessorChanges(ctx context.Context, changes *transfer.LaterChanges, successorID string, job *gangpb.Job) error {
	successor, err := c.GetJob(ctx, &gangpb.JobRequest{Job: successorID})
	if err != nil || successor.IsDelivered() && !delivery.HasMarkedDirectory(successor) {
		return err
	}
	return c.readFromAnyHolder(successor, successor.GetCheckpoint().GetDirectory(), func(address *gangpb.HostAddress) error {
		return c.readOutputStream(ctx, address, &gangpb.DownloadOutputRequest{JobId: successorID}, nil, func(r io.Reader) error {
			return changes.AddSuccessor(ctx, r, resolveOutputDirectory(successor), resolveOutputDirectory(job))
		})
	})
}

func resolveOutputDirectory(job *gangpb.Job) string {
	if resolved, err := getRealPath(job.GetSpec().GetOutputDirectory()); err == nil {
		return resolved
	}
	return job.GetSpec().GetOutputDirectory()
}
