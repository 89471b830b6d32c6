package slurm

import (
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestOnlyAJobThatEndsWithItsHostIsNodeFailed(t *testing.T) {
	for _, cause := range []gangpb.CauseKind{gangpb.CauseHostFailed, gangpb.CauseHostUnreachable} {
		for state, expected := range map[gangpb.JobState]string{gangpb.JobState_JOB_STATE_FAILED: "NODE_FAIL", gangpb.JobState_JOB_STATE_RECOVERING: "RUNNING"} {
			if actual := getJobState(&gangpb.JobSummary{State: state, Cause: cause}).name; actual != expected {
				t.Errorf("a job in state %v with cause %v is %s, expected %s", state, cause, actual, expected)
			}
		}
	}
}
