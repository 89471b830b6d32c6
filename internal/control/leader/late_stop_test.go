package leader_test

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestCancellationDuringTheCommitOfASuspensionRestartsTheRanksForSIGTERM(t *testing.T) {
	for _, isForced := range []bool{false, true} {
		h := newHarness(t, 3)
		job := h.run(newSpec(2))
		request, err := h.buildCommit(job)
		h.check(err)
		request.Continuation = gangpb.Continuation_CONTINUATION_SUSPEND
		if isForced {
			h.check(h.core.KillJob(admin, job.GetId()))
		} else {
			h.check(h.core.CancelJob(admin, job.GetId()))
		}
		h.check(h.core.CommitCheckpoint(job.GetCoordinator(), request))
		h.advance(time.Second)
		if isForced {
			h.expectJob(job, "canceled", 1, "")
		} else if job = h.expectJob(job, "recovering", 2, ""); !job.GetStopRequest().GetIsRepeated() || job.GetCheckpoint().GetId() != request.GetCheckpoint().GetId() {
			t.Errorf("the job has the stop request %v and checkpoint %d, expected a repeated one and the suspension's", job.GetStopRequest(), job.GetCheckpoint().GetId())
		}
	}
}

func TestJobThatWaitsToRepeatItsStopIsNotSuspended(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newSpec(6))
	h.check(h.core.SetDraining(job.GetCoordinator(), true))
	request, err := h.buildCommit(job)
	h.check(err)
	request.Continuation = gangpb.Continuation_CONTINUATION_SUSPEND
	h.check(h.core.CancelJob(admin, job.GetId()))
	h.check(h.core.CommitCheckpoint(job.GetCoordinator(), request))
	h.advance(time.Second)
	_, err = h.core.SuspendWaitingJob(admin, job.GetId())
	h.expectCode(err, codes.FailedPrecondition)
	h.advance(2 * time.Minute)
	h.expectJob(job, "canceled", 1, "")
}
