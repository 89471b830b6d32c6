package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
)

// FileUpload is a local file, and its path relative to the job directory.
type FileUpload struct {
	LocalPath, JobPath string
}

// PutFiles writes files into the directory of a running MPI job, each atomically and in order. It
// returns once they are in a checkpoint or the job has succeeded. If the job restarts before that, it writes those again that the checkpoint precedes.
func (c *Client) PutFiles(ctx context.Context, idOrName string, files []FileUpload) error {
	for _, file := range files {
		switch info, err := os.Stat(file.LocalPath); {
		case err != nil:
			return err
		case !info.Mode().IsRegular():
			return fmt.Errorf("%s is not a regular file", file.LocalPath)
		case !filepath.IsLocal(file.JobPath):
			return fmt.Errorf("%s is outside the job directory", file.JobPath)
		}
	}
	request := &gangpb.JobRequest{Job: idOrName}
	job, err := c.GetJob(ctx, request)
	if err != nil {
		return err
	}
	request.Job = job.GetId()
	// The job may have consumed a file, so its directory recognizes the ID of one that it has received.
	var incarnation uint64
	writtenCount, firstFileID := 0, 1+rand.Uint64N(math.MaxInt64)
	return repeatTransfer(ctx, func() error {
		job, err := c.GetJob(ctx, request)
		if err != nil {
			return err
		}
		if err := checkAcceptsFiles(job); err != nil {
			return err
		}
		if job.GetIncarnation() != incarnation {
			incarnation, writtenCount = job.GetIncarnation(), 0
		}
		for ; writtenCount < len(files); writtenCount++ {
			if err := c.putFile(ctx, job, files[writtenCount], firstFileID+uint64(writtenCount)); err != nil {
				return err
			}
		}
		return c.saveIncarnation(ctx, job)
	})
}

func checkAcceptsFiles(job *gangpb.Job) error {
	code := codes.FailedPrecondition
	switch state := job.GetState(); {
	case job.GetSpec().GetKind() == gangpb.JobKind_JOB_KIND_BATCH:
		return status.Errorf(code, "cannot put files into job %s: it is a batch job", job.GetId())
	case state == gangpb.JobState_JOB_STATE_RUNNING:
		return nil
	case state == gangpb.JobState_JOB_STATE_STARTING || state == gangpb.JobState_JOB_STATE_RECOVERING:
		code = codes.Unavailable
	}
	return status.Errorf(code, "cannot put files into job %s in state %s", job.GetId(), job.GetState().FormatName())
}

// saveIncarnation takes a checkpoint. The error is transient if job has restarted since, or is stopping.
func (c *Client) saveIncarnation(ctx context.Context, job *gangpb.Job) error {
	current, err := c.CheckpointJob(ctx, &gangpb.JobRequest{Job: job.GetId(), InitialState: job.BuildInitialState(0)})
	if status.Code(err) == codes.FailedPrecondition {
		// The job is ending, perhaps because of the files. Unless it succeeds, its last cut may precede them.
		for retry := (backoff{}); ; {
			current, err = c.GetJob(ctx, &gangpb.JobRequest{Job: job.GetId()})
			if err != nil || current.GetState() != gangpb.JobState_JOB_STATE_RUNNING || current.GetIncarnation() != job.GetIncarnation() {
				break
			}
			_ = retry.wait(ctx) // GetJob reports the end of ctx.
		}
		if err == nil && current.GetState() != gangpb.JobState_JOB_STATE_SUCCEEDED {
			return status.Errorf(codes.Unavailable, "job %s stopped before the files were saved", job.GetId())
		}
	}
	switch {
	case err != nil:
		return fmt.Errorf("the files are in the job directory, but a restart would lose them: %w", err)
	case current.GetIncarnation() != job.GetIncarnation():
		return status.Errorf(codes.Unavailable, "job %s restarted before the files were saved", job.GetId())
	}
	return nil
}

func (c *Client) putFile(ctx context.Context, job *gangpb.Job, upload FileUpload, fileID uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	file, err := os.Open(upload.LocalPath)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	agent, err := c.connectToAgent(job.GetAddresses()[job.GetRanks()[0].GetHost()])
	if err != nil {
		return err
	}
	stream, err := agent.PutFile(ctx)
	if err != nil {
		return err
	}
	err = stream.Send(&gangpb.PutFileRequest{
		JobId: job.GetId(), Incarnation: job.GetIncarnation(), Path: []byte(upload.JobPath), Mode: uint32(info.Mode().Perm()), SizeBytes: uint64(info.Size()),
		FileId: fileID,
	})
	for remainingBytes := info.Size(); remainingBytes > 0 && err == nil; remainingBytes -= uploadChunkBytes {
		data := make([]byte, min(remainingBytes, uploadChunkBytes))
		if _, err := io.ReadFull(file, data); err != nil {
			return fmt.Errorf("read %s: %w", upload.LocalPath, err)
		}
		err = stream.Send(&gangpb.PutFileRequest{Data: data})
	}
	if err == nil || errors.Is(err, io.EOF) {
		_, err = stream.CloseAndRecv()
	}
	return err
}
