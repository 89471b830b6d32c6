package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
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
	return c.downloadOutput(ctx, idOrName, &outputDownload{directory: directory, onProgress: onProgress})
}

// outputDownload is the state of a transfer through all of its attempts.
type outputDownload struct {
	directory  string
	onProgress func(int64)
	// log is set if the transfer is ordered with those of other jobs.
	log     OutputLog
	summary transfer.Summary
}

func (c *Client) downloadOutput(ctx context.Context, idOrName string, download *outputDownload) (OutputSummary, error) {
	err := transfer.ErrLeaseRevoked
	for errors.Is(err, transfer.ErrLeaseRevoked) || errors.Is(err, errOrderChanged) {
		err = repeatTransfer(ctx, func() error {
			job, err := c.GetJob(ctx, &gangpb.JobRequest{Job: idOrName})
			if err != nil || job.GetCheckpoint().GetId() == 0 {
				return err
			}
			// A name could select a newer job in a later attempt.
			idOrName = job.GetId()
			if download.log != nil {
				if err := c.waitForSuccessorDeliveries(ctx, job); err != nil {
					return err
				}
			}
			return c.downloadWithLease(ctx, job, download)
		})
	}
	summary := download.summary
	return OutputSummary{WrittenFileCount: summary.WrittenFileCount, WrittenBytes: summary.WrittenBytes, RemovedCount: summary.RemovedCount, Warnings: summary.Warnings}, err
}

func (c *Client) downloadWithLease(ctx context.Context, job *gangpb.Job, download *outputDownload) error {
	if err := transfer.CreateDirectoryDurably(download.directory); err != nil {
		return fmt.Errorf("write output directory %s: %w", download.directory, err)
	}
	lease, err := delivery.AcquireLease(ctx, job, download.directory, nil)
	if err != nil {
		return err
	}
	defer lease.Release()
	// Whoever writes a newer state than this one must first take the lease.
	if job, err = c.GetJob(ctx, &gangpb.JobRequest{Job: job.GetId()}); err != nil {
		return err
	}
	options, isOwner := delivery.BuildApplyOptions(job, download.directory), job.GetOwner().GetName() == c.GetUserName()
	if options.MayBeRepeated = job.IsOutputUnwritten(); !isOwner {
		// The owner has chosen the roots and the links, and must not write there with the rights of whoever fetches.
		options.Roots, options.IsInputLink = nil, func(uint64) bool { return false }
	}
	if download.log != nil {
		if !job.GetState().IsFinal() || job.IsDelivered() || download.log.IsWritten(job) {
			return nil
		}
		if options.LaterChanges, err = c.readLaterChanges(ctx, job, download.log); err != nil {
			return err
		}
	}
	err = c.readFromAnyHolder(job, job.GetCheckpoint().GetDirectory(), func(address *gangpb.HostAddress) error {
		restoredInputs, err := lease.ListDisplacedInputs()
		if err != nil {
			return err
		}
		request := &gangpb.DownloadOutputRequest{JobId: job.GetId(), RestoredInputs: restoredInputs}
		if download.log != nil && isOnlyUnpublishedOutputNeeded(job) {
			request.PublishedCheckpointId = job.GetCheckpoint().GetId()
			if len(download.summary.Warnings) == 0 {
				download.summary.Warnings = slices.Clone(job.GetPublication().GetWarnings())
			}
		}
		if request.WrittenVersions, err = lease.ListWrittenVersions(); err != nil {
			return err
		}
		return c.readOutputStream(ctx, address, request, download.onProgress, func(r io.Reader) (err error) {
			// A repeated transfer does not report the backups of a failed one again.
			earlierWarnings := download.summary.Warnings
			download.summary, err = lease.ApplyChanges(ctx, r, options)
			newWarnings := slices.DeleteFunc(download.summary.Warnings, func(warning string) bool { return slices.Contains(earlierWarnings, warning) })
			download.summary.Warnings = append(earlierWarnings, newWarnings...)
			return err
		})
	})
	if err != nil {
		return err
	}
	if download.log != nil {
		download.log.RecordWritten(job)
	}
	request := &gangpb.ConfirmOutputRequest{IsPartial: download.summary.IsPartial, IsInOutputDirectory: (isOwner || len(job.GetSpec().GetRoots()) == 0) && delivery.IsOutputDirectory(job, download.directory)}
	if index := slices.IndexFunc(download.summary.Warnings, transfer.IsConflict); index >= 0 {
		request.Conflict = strings.ToValidUTF8(download.summary.Warnings[index], "?")
	}
	if job.IsOutputUnwritten() && (!request.IsPartial || request.IsInOutputDirectory) || job.GetOutputDelivery().GetIsStalled() {
		c.confirmOutput(ctx, job, request)
	}
	if download.summary.HasKeptRecord {
		_ = lease.DiscardOriginals() // The output is complete without that.
	}
	return nil
}

// confirmOutput ignores a failure, after which the cluster only keeps the output for longer.
func (c *Client) confirmOutput(ctx context.Context, job *gangpb.Job, request *gangpb.ConfirmOutputRequest) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	request.Job, request.CheckpointId = job.GetId(), job.GetCheckpoint().GetId()
	_, _ = c.ConfirmOutput(ctx, request)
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

// readOutputStream calls read with the response to request. An error of the host takes precedence over that of read.
func (c *Client) readOutputStream(ctx context.Context, address *gangpb.HostAddress, request *gangpb.DownloadOutputRequest, onProgress func(int64), read func(io.Reader) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	agent, err := c.connectToAgent(address)
	if err != nil {
		return err
	}
	stream, err := agent.DownloadOutput(ctx, request)
	if err != nil {
		return err
	}
	reader := &chunkReader{stream: stream, onProgress: onProgress}
	if err = read(reader); err != nil && reader.err != nil && !errors.Is(reader.err, io.EOF) {
		return reader.err
	}
	return err
}

type chunkReader struct {
	stream     grpc.ServerStreamingClient[gangpb.Chunk]
	onProgress func(int64)
	lastChunk  *gangpb.Chunk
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
		if chunk, r.err = r.stream.Recv(); chunk != nil {
			r.lastChunk = chunk
		}
		r.unread = chunk.GetData()
		if r.byteCount += int64(len(r.unread)); r.onProgress != nil {
			r.onProgress(r.byteCount)
		}
	}
	byteCount := copy(buffer, r.unread)
	r.unread = r.unread[byteCount:]
	return byteCount, nil
}
