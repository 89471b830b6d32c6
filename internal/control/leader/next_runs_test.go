package leader_test

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gang-cluster/gang/api/gangpb"
)

func newRequeueSpec(previous *gangpb.Job) *gangpb.JobSpec {
	return &gangpb.JobSpec{Slurm: &gangpb.SlurmJob{PreviousRunId: previous.GetId()}}
}

func TestNextRunTakesTheNumberAndDependentsOfItsJob(t *testing.T) {
	h := newHarness(t, 3)
	first, spec := h.run(newSlurmSpec()), newSlurmSpec()
	spec.After = []*gangpb.Dependency{{Job: first.GetId(), IsOrderOnly: true}}
	dependent := h.submit(spec)
	_, err := h.trySubmit(newRequeueSpec(dependent))
	h.expectRefusal(err, codes.FailedPrecondition, "has not started")
	_, err = h.trySubmitAs(dutyUser, newRequeueSpec(first))
	h.expectCode(err, codes.PermissionDenied)

	second := h.submit(newRequeueSpec(first))
	h.failOver()
	h.advance(time.Second)
	repeated, err := h.core.CreateJob(admin, &gangpb.CreateJobRequest{Spec: newRequeueSpec(first)})
	if h.check(err); repeated.GetJob().GetId() != second.GetId() || repeated.GetJob().GetNumber() != first.GetNumber() {
		t.Fatalf("a repeated request returned %v, expected job %s with number %d", repeated.GetJob(), second.GetId(), first.GetNumber())
	}
	h.expectJob(second, "queued", 0, "waiting for job "+first.GetId())
	h.check(h.core.EndJob(first.GetCoordinator(), &gangpb.EndJobRequest{Job: getFence(first), Result: h.getJob(first.GetId()).GetStopRequest()}))
	h.flush()
	h.expectJob(first, "canceled", 1, "requeued")
	h.expectJob(second, "starting", 1, "")
	h.expectJob(dependent, "queued", 0, "waiting for job "+second.GetId())
	if summaries := h.core.ListJobSummaries(&gangpb.ListJobSummariesRequest{}); len(summaries) != 2 {
		t.Errorf("the summaries are %v, expected those of the dependent and the second run", summaries)
	}
}

func TestJobWithNoRequeueSurvivesItsHost(t *testing.T) {
	h, spec := newHarness(t, 3), newSlurmSpec()
	spec.Slurm.NoRequeue = true
	job := h.run(spec)
	_, err := h.trySubmit(newRequeueSpec(job))
	h.expectRefusal(err, codes.FailedPrecondition, "--no-requeue")
	h.crash(job.GetCoordinator())
	h.advance(time.Second)
	h.expectJob(job, "recovering", 2, job.GetCoordinator())
}
