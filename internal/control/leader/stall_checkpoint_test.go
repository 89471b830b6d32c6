package leader_test

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
)

var stallFailure = &gangpb.JobResult{State: gangpb.JobState_JOB_STATE_FAILED, ExitCode: 1, Cause: &gangpb.Cause{Kind: gangpb.CauseStalled}}

func (h *harness) commitWithStallMark(job *gangpb.Job, mayBeStalled, continuesStall bool) *gangpb.Job {
	h.t.Helper()
	request, err := h.buildCommit(job)
	h.check(err)
	request.Checkpoint.MayBeStalled, request.Checkpoint.ContinuesStall = mayBeStalled, continuesStall
	h.check(h.core.CommitCheckpoint(job.GetCoordinator(), request))
	h.flush()
	return h.getJob(job.GetId())
}

func TestJobResumesFromBeforeItsStallOnlyOnRequest(t *testing.T) {
	for _, isBeforeStall := range []bool{true, false} {
		h := newHarness(t, 2)
		beforeStall := h.commitWithStallMark(h.run(newSpec(2)), true, false) // Its wait has ended.
		newest := h.commitWithStallMark(h.commitWithStallMark(beforeStall, true, false), true, true)
		if err := h.update(newest, &gangpb.UpdateJobRequest{Resume: true, IsBeforeStall: true}); status.Code(err) != codes.FailedPrecondition {
			t.Errorf("resuming a running job from before its stall returned %v, expected a refusal", err)
		}
		ended := h.commitOutput(newest, stallFailure)
		h.failOver()
		h.advance(time.Second)
		h.check(h.update(ended, &gangpb.UpdateJobRequest{Resume: true, IsBeforeStall: isBeforeStall}))
		h.expectSameImages(h.expectJob(ended, "starting", 2, "").GetCheckpoint(), map[bool]*gangpb.Job{true: beforeStall, false: newest}[isBeforeStall].GetCheckpoint())
	}
}

func TestProgressFreesTheCheckpointFromBeforeAStall(t *testing.T) {
	h := newHarness(t, 2)
	job := h.commitWithStallMark(h.commitWithStallMark(h.run(newSpec(2)), true, false), false, false)
	if count := len(job.ListCheckpoints()); count != 1 {
		t.Errorf("the job keeps %d checkpoints, expected 1", count)
	}
	if err := h.update(h.commitOutput(job, stallFailure), &gangpb.UpdateJobRequest{Resume: true, IsBeforeStall: true}); status.Code(err) != codes.FailedPrecondition {
		t.Errorf("resuming from before a stall that has ended returned %v, expected a refusal", err)
	}
}
