package leader_test

import (
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestJobsWithNoQueueMustFitTogether(t *testing.T) {
	for rankCount, expected := range map[uint32]codes.Code{2: codes.OK, 3: codes.ResourceExhausted} {
		h, last := newHarness(t, 2), newSpec(2)
		last.NoQueue = true
		_, err := h.core.CreateJob(admin, &gangpb.CreateJobRequest{Spec: last, DryRun: true, JointSpecs: []*gangpb.JobSpec{newSpec(rankCount), last}})
		h.expectCode(err, expected)
	}
}
