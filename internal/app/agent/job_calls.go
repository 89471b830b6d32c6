package agent

import (
	"context"
	"errors"
	"io"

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
	var input io.Reader
	var err error
	if child.Spec != nil && child.Spec.GetSlurm().GetPreviousRunId() == "" {
		if input, err = a.deriveInput(ctx, parent.JobId, child); err != nil {
			return nil, err
		}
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
	return result, a.runOnDisk(func() error { return a.saveChildInput(ctx, job, input) })
}

// deriveInput returns an input stream with the live roots of the job with jobID, for child or, if that is nil, for the job's next run.
// It sets the output directory of child to the working directory of the stream.
func (a *agent) deriveInput(ctx context.Context, jobID string, child *gangpb.ChildJob) (stream io.Reader, err error) {
	record, err := a.cluster.GetJob(ctx, &gangpb.JobRequest{Job: jobID})
	if err != nil {
		return nil, err
	}
	var input *jobfs.LiveInput
	var deriveErr error
	script := child.GetStdin()
	err = a.readSavedDirectory(ctx, record, func(image sparse.Reader) error {
		if child == nil {
			deriveErr = jobfs.ReadStdin(ctx, image, func(data []byte, _ uint64, _ bool) error {
				script = append(script, data...)
				return nil
			})
		}
		if deriveErr == nil {
			input, deriveErr = jobfs.ReadLiveInput(ctx, image)
		}
		return deriveErr
	})
	if errors.Is(deriveErr, jobfs.ErrUploadedInput) {
		return nil, status.Errorf(codes.InvalidArgument, "%v, so it cannot submit jobs or be requeued; give --write only directories that the hosts share", deriveErr)
	} else if err != nil {
		return nil, err
	}
	if child != nil {
		child.Spec.OutputDirectory = record.Spec.GetWorkingDirectory()
		if ancestor := record.Spec.FindChildDirectory(child.Spec.WorkingDirectory); ancestor != "" && input.CanRaiseDirectory(record.Spec.GetWorkingDirectory(), ancestor) {
			input.RaiseDirectory(ancestor)
			child.Spec.OutputDirectory = ancestor
		}
	}
	return input.BuildStream(ctx, script)
}

// saveChildInput gives an error of the leader the code Unavailable, because a repeated call finds out what has become of the job.
func (a *agent) saveChildInput(ctx context.Context, job *gangpb.Job, input io.Reader) error {
	image, storedBytes, err := a.importInput(ctx, job, input)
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
