package client

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/delivery"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
)

const confirmationTimeout = 5 * time.Second

// OutputSummary describes what DownloadOutput did.
type OutputSummary struct {
	WrittenFileCount int
	WrittenBytes     uint64
	RemovedCount     int
	// Warnings name the changes that were not applied, and the backups that were made.
	Warnings []string
}

// DownloadOutput applies to directory what the job changed in its job directory, as of its newest
// saved checkpoint. Each file is replaced atomically, and the call may be repeated. onProgress,
// if it is not nil, receives the number of bytes received so far. The files are durable when it
// returns. A finished job can expire only after a call that applied every change.
func (c *Client) DownloadOutput(ctx context.Context, idOrName, directory string, onProgress func(byteCount int64)) (OutputSummary, error) {
	var summary transfer.Summary
	err := repeatTransfer(ctx, func() error {
		job, err := c.GetJob(ctx, &gangpb.JobRequest{Job: idOrName})
		if err != nil || job.GetCheckpoint().GetId() == 0 {
			return err
		}
		err = c.readFromAnyHolder(job, job.GetCheckpoint().GetDirectory(), func(address *gangpb.HostAddress) (err error) {
			// A repeated transfer does not report the backups of a failed one again.
			earlierWarnings := summary.Warnings
			summary, err = c.downloadOutput(ctx, job, address, directory, onProgress)
			newWarnings := slices.DeleteFunc(summary.Warnings, func(warning string) bool { return slices.Contains(earlierWarnings, warning) })
			summary.Warnings = append(earlierWarnings, newWarnings...)
			return err
		})
		if err == nil && job.GetHasUnfetchedOutput() && !summary.IsPartial {
			c.confirmOutput(ctx, job)
		}
		return err
	})
	return OutputSummary{
		WrittenFileCount: summary.WrittenFileCount,
		WrittenBytes:     summary.WrittenBytes,
		RemovedCount:     summary.RemovedCount,
		Warnings:         summary.Warnings,
	}, err
}

// confirmOutput ignores a failure, after which the cluster only keeps the output for longer.
func (c *Client) confirmOutput(ctx context.Context, job *gangpb.Job) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	_, _ = c.ConfirmOutput(ctx, &gangpb.ConfirmOutputRequest{Job: job.GetId(), CheckpointId: job.GetCheckpoint().GetId()})
}

// readFromAnyHolder calls read with the holders of image until one succeeds. The error is
// transient if that of any holder was.
func (c *Client) readFromAnyHolder(job *gangpb.Job, image *gangpb.SavedImage, read func(*gangpb.HostAddress) error) error {
	failure := status.Errorf(codes.DataLoss, "no host has a copy of checkpoint %d of job %s", job.GetCheckpoint().GetId(), job.GetId())
	for _, holder := range image.GetHolders() {
		err := read(job.GetAddresses()[holder.GetHost()])
		if !isHostError(err) {
			return err
		}
		if !isTransient(failure) {
			failure = status.Errorf(status.Code(err), "read job %s from host %s: %s", job.GetId(), holder.GetHost(), status.Convert(err).Message())
		}
	}
	return failure
}

// isHostError reports whether err came from a host, and another host may answer differently.
func isHostError(err error) bool {
	_, isRemote := status.FromError(err)
	return err != nil && isRemote && status.Code(err) != codes.PermissionDenied
}

func (c *Client) downloadOutput(ctx context.Context, job *gangpb.Job, address *gangpb.HostAddress, directory string, onProgress func(int64)) (transfer.Summary, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	agent, err := c.connectToAgent(address)
	if err != nil {
		return transfer.Summary{}, err
	}
	displaced, err := delivery.LoadDisplacedInputs(job, directory)
	if err != nil {
		return transfer.Summary{}, err
	}
	stream, err := agent.DownloadOutput(ctx, &gangpb.DownloadOutputRequest{JobId: job.GetId(), RestoredInputs: displaced.Paths})
	if err != nil {
		return transfer.Summary{}, err
	}
	reader := &chunkReader{stream: stream, onProgress: onProgress}
	summary, err := transfer.ApplyChangesWithOptions(ctx, reader, directory, transfer.ApplyOptions{KeepsOtherOutput: job.GetFollowsUnconfirmedOutput()})
	if err != nil && reader.err != nil && !errors.Is(reader.err, io.EOF) {
		err = reader.err
	}
	summary.Warnings = append(summary.Warnings, displaced.Update(summary.DisplacedInputs, err == nil)...)
	return summary, err
}

type chunkReader struct {
	stream     grpc.ServerStreamingClient[gangpb.Chunk]
	onProgress func(int64)
	unread     []byte
	byteCount  int64
	err        error
}

func (r *chunkReader) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 {
		if r.err != nil {
			return 0, r.err
		}
		var chunk *gangpb.Chunk
		chunk, r.err = r.stream.Recv()
		r.unread = chunk.GetData()
		if r.byteCount += int64(len(r.unread)); r.onProgress != nil {
			r.onProgress(r.byteCount)
		}
	}
	byteCount := copy(buffer, r.unread)
	r.unread = r.unread[byteCount:]
	return byteCount, nil
}
