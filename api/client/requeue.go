package client

import (
	"context"
	"io"

	"github.com/gang-cluster/gang/api/gangpb"
)

// RequeueJob cancels the job of sbatch with this ID, and queues a job with its script, settings and number.
func (c *Client) RequeueJob(ctx context.Context, jobID string) error {
	request := &gangpb.CreateJobRequest{Spec: &gangpb.JobSpec{Slurm: &gangpb.SlurmJob{PreviousRunId: jobID}}}
	response, err := c.createJobWithGracePeriod(ctx, request)
	if err != nil {
		return err
	}
	defer c.keepUploadAlive(ctx, response.GetJob().GetId())()
	// The host copies the input from the previous run, so the stream only has to name the job.
	return c.uploadDirectory(ctx, request, response, func(w io.Writer) error {
		_, err := w.Write([]byte{0})
		return err
	})
}
