package leader_test

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestSuspensionWithoutARollbackReportsNone(t *testing.T) {
	h := newHarness(t, 2)
	job := h.run(newSpec(4))
	request, err := h.buildCommit(job)
	h.check(err)
	request.Continuation = gangpb.Continuation_CONTINUATION_SUSPEND
	h.check(h.core.CommitCheckpoint(job.GetCoordinator(), request))
	h.flush()
	h.check(h.core.CheckNoRollback(job.GetId(), job.BuildInitialState(0)))
	if reason := h.expectJob(job, "suspended", 1, "").GetReason(); reason != "" {
		t.Errorf("reason is %q, expected none", reason)
	}
}

func TestSuspensionAfterAHostFailureReportsTheRollback(t *testing.T) {
	h := newHarness(t, 2)
	job := h.run(newSpec(4))
	h.crash(job.GetRanks()[0].GetHost())
	h.advance(15 * time.Second)
	_, err := h.core.SuspendWaitingJob(admin, job.GetId())
	h.check(err)
	h.flush()
	h.expectJob(job, "suspended", 1, "the work since checkpoint 1 was rolled back")
	h.expectCode(h.core.CheckNoRollback(job.GetId(), job.BuildInitialState(0)), codes.Aborted)
}
