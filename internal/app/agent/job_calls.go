package agent

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/storage/jobfs"
	"github.com/gang-cluster/gang/internal/storage/sparse"
)

// callForJob implements worker.Config.CallForJob.
func (a *agent) callForJob(ctx context.Context, parent *gangpb.JobIncarnation, call *gangpb.JobCall) (*gangpb.JobCallResult, error) {
	request, child := &gangpb.CallForJobRequest{Job: parent, Call: call}, call.GetSubmit()
	if child == nil {
		return a.control.CallForJob(ctx, request)
	}
	record, err := a.cluster.GetJob(ctx, &gangpb.JobRequest{Job: parent.JobId})
	if err != nil {
		return nil, err
	}
	var writeInput func(sparse.Writer) error
	var deriveErr error
	err = a.readSavedDirectory(ctx, record, func(image sparse.Reader) error {
		stream, err := jobfs.DeriveInput(ctx, image, child.Stdin)
		writeInput, deriveErr = func(w sparse.Writer) error { return jobfs.ImportInput(ctx, stream, w, 0) }, err
		return err
	})
	if errors.Is(deriveErr, jobfs.ErrUploadedInput) {
		return nil, status.Errorf(codes.InvalidArgument, "%v, so it cannot submit jobs; give --write only directories that the hosts share", deriveErr)
	} else if err != nil {
		return nil, err
	}
	child.Stdin = nil
	result, err := a.control.CallForJob(ctx, request)
	if err != nil || child.DryRun {
		return &gangpb.JobCallResult{}, err
	}
	job := result.Job
	if result.Job = (&gangpb.Job{Id: job.Id, Number: job.Number}); job.State != gangpb.JobState_JOB_STATE_UPLOADING {
		return result, job.CheckInputSaved()
	}
	return result, a.runOnDisk(func() error { return a.saveChildInput(ctx, job, writeInput) })
}

// saveChildInput gives an error of the leader the code Unavailable, because a repeated call finds out what has become of the job.
func (a *agent) saveChildInput(ctx context.Context, job *gangpb.Job, writeInput func(sparse.Writer) error) error {
	image, storedBytes, err := a.writeInput(ctx, job.Id, writeInput)
	if err != nil {
		return err
	}
	defer image.Close()
	switch err := a.commitInput(ctx, job, image, storedBytes); status.Code(err) {
	case codes.FailedPrecondition, codes.PermissionDenied, codes.Aborted:
		return status.Error(codes.Unavailable, status.Convert(err).Message())
	default:
		return err
	}
}
