package client

import (
	"context"
	"errors"
	"io"
	"strings"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/delivery"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

const publicationRetryDelay = time.Second

// PublishFiles writes the files of a job with JobSpec.IsPublishedByClient after each commit, which its outbound messages
// wait for. It returns once the job has ended or hosts have taken over. It repeats a publication that fails, and passes
// the first error of each checkpoint to onError.
func (c *Client) PublishFiles(ctx context.Context, jobID string, onError func(error)) error {
	isOver := func(job *gangpb.Job) bool { return job.GetState().IsFinal() || !job.IsPublishedByClient() }
	for failedID := uint64(0); ; {
		job, err := c.followJobUntil(ctx, jobID, nil, func(job *gangpb.Job) bool { return isOver(job) || job.NeedsPublication() })
		if err != nil || isOver(job) {
			return err
		}
		if err = c.publishCheckpoint(ctx, job); err == nil {
			continue
		}
		if checkpointID := job.GetCheckpoint().GetId(); !isTransient(err) && ctx.Err() == nil && failedID != checkpointID {
			failedID = checkpointID
			onError(err)
		}
		select {
		case <-time.After(publicationRetryDelay):
		case <-ctx.Done():
		}
	}
}

func (c *Client) publishCheckpoint(ctx context.Context, job *gangpb.Job) error {
	written := &gangpb.ClientPublication{RequeueTime: job.GetRequeueTime(), CutTime: job.GetCheckpoint().GetCutTime()}
	request := &gangpb.DownloadOutputRequest{JobId: job.GetId(), PublishedCheckpointId: job.GetCheckpoint().GetId()}
	err := c.readFromAnyHolder(job, job.GetCheckpoint().GetDirectory(), func(address *gangpb.HostAddress) error {
		if job.GetPublication().GetSequence() == 0 {
			// The output directory of a job that has not connected is left alone.
			err := c.readOutputStream(ctx, address, request, nil, func(r io.Reader) error {
				_, err := r.Read(make([]byte, 1))
				return err
			})
			if errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
		}
		return c.writePublication(ctx, job, address, request, written)
	})
	if err == nil {
		_, err = c.ConfirmOutput(ctx, &gangpb.ConfirmOutputRequest{Job: job.GetId(), CheckpointId: request.PublishedCheckpointId, Publication: written})
	}
	return err
}

func (c *Client) writePublication(ctx context.Context, job *gangpb.Job, address *gangpb.HostAddress, request *gangpb.DownloadOutputRequest, written *gangpb.ClientPublication) error {
	directory := job.GetSpec().GetOutputDirectory()
	if err := transfer.CreateDirectoryDurably(directory); err != nil {
		return err
	}
	lease, err := delivery.AcquireLease(ctx, job, directory, nil)
	if err != nil {
		return err
	}
	defer lease.Release()
	if request.RestoredInputs, err = lease.ListDisplacedInputs(); err != nil {
		return err
	}
	return c.readOutputStream(ctx, address, request, nil, func(r io.Reader) error {
		summary, err := lease.ApplyChanges(ctx, r, delivery.BuildApplyOptions(job, directory))
		if err != nil {
			return err
		}
		written.FileCount, written.SizeBytes, written.Warnings = uint64(summary.WrittenFileCount), summary.WrittenBytes, nil
		written.UnwrittenPaths, written.LogCount = summary.UnwrittenPaths, uint64(summary.WrittenLogCount)
		for _, warning := range summary.Warnings {
			written.Warnings = append(written.Warnings, strings.ToValidUTF8(warning, "?"))
		}
		_, err = io.Copy(io.Discard, r)
		last := r.(*chunkReader).lastChunk
		written.PublishedSequence, written.BlockingPath = last.GetPublishedSequence(), strings.ToValidUTF8(string(last.GetBlockingPath()), "?")
		return err
	})
}

// isOnlyUnpublishedOutputNeeded reports whether the output directory of job, which has ended, has all that a client has published.
// The output of a job that it ran after may have replaced such files since.
func isOnlyUnpublishedOutputNeeded(job *gangpb.Job) bool {
	return job.IsPublishedByClient() && job.GetPublication().GetSequence() > 0 && len(job.GetSpec().GetAfter()) == 0
}
