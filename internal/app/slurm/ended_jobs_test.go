package slurm

import (
	"context"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestWaitReturnsOneForAJobThatASignalHasEnded(t *testing.T) {
	const failed = gangpb.JobState_JOB_STATE_FAILED
	for _, test := range []struct {
		job      *gangpb.Job
		expected ExitCode
	}{
		{&gangpb.Job{State: gangpb.JobState_JOB_STATE_CANCELED, ExitCode: 143}, 1},
		{&gangpb.Job{State: failed, ExitCode: 124, Cause: &gangpb.Cause{Kind: gangpb.CauseTimeLimit}}, 1},
		{&gangpb.Job{State: failed, ExitCode: 124, Cause: &gangpb.Cause{Kind: gangpb.CauseRankFailed}}, 124},
	} {
		if actual := getWaitExitCode(test.job); actual != test.expected {
			t.Errorf("the exit code for %v is %d, expected %d", test.job, actual, test.expected)
		}
	}
}

// expiringCluster has no job by the time of a cancellation.
type expiringCluster struct{ fakeCluster }

func (*expiringCluster) CancelJob(context.Context, *gangpb.JobRequest, ...grpc.CallOption) (*gangpb.Job, error) {
	return nil, status.Error(codes.NotFound, "the job does not exist")
}

func TestCancellationOfAJobThatHasJustExpiredSucceeds(t *testing.T) {
	if err := cancelJob(t.Context(), &expiringCluster{}, "j1", false); err != nil {
		t.Error(err)
	}
}
