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
	h.expectRefusal(h.core.ResumeJob(admin, first.GetId()), codes.FailedPrecondition, "requeued as job "+second.GetId())
	if h.getJob(first.GetId()).GetIsResumable() {
		t.Error("the first run is resumable, expected no advice to resume it")
	}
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

// replaceRun requeues a running job, and returns its next run once that runs.
func (h *harness) replaceRun(previous *gangpb.Job) *gangpb.Job {
	next := h.submit(newRequeueSpec(previous))
	h.check(h.core.EndJob(previous.GetCoordinator(), &gangpb.EndJobRequest{Job: getFence(previous), Result: h.getJob(previous.GetId()).GetStopRequest()}))
	h.flush()
	return h.getJob(next.GetId())
}

func newOrderedSpec(condition gangpb.DependencyCondition, earlier ...*gangpb.Job) *gangpb.JobSpec {
	spec := newSlurmSpec()
	for _, job := range earlier {
		spec.After = append(spec.After, &gangpb.Dependency{Job: job.GetId(), Condition: condition, IsOrderOnly: true})
	}
	return spec
}

func TestResumedDependentWaitsForTheNewestRun(t *testing.T) {
	h := newHarness(t, 3)
	first, failing := h.run(newSlurmSpec()), h.run(newSlurmSpec())
	spec := newOrderedSpec(gangpb.DependencyCondition_DEPENDENCY_CONDITION_ENDED, first)
	canceled := h.submit(spec)
	spec.After = append(spec.After, newOrderedSpec(gangpb.DependencyCondition_DEPENDENCY_CONDITION_SUCCEEDED, failing).GetAfter()...)
	stopped := h.submit(spec)
	h.check(h.core.CancelJob(admin, canceled.GetId()))
	h.commitOutput(failing, failure)
	second := h.replaceRun(first)
	h.check(h.core.ResumeJob(admin, canceled.GetId()))
	h.check(h.core.ResumeJob(admin, failing.GetId()))
	h.advance(time.Second)
	h.expectJob(canceled, "queued", 0, "waiting for job "+second.GetId())
	h.expectJob(stopped, "queued", 0, "waiting for job "+second.GetId())
}

func TestDependencyReachesTheNewestRunAcrossARemovedOne(t *testing.T) {
	h := newHarness(t, 3)
	first := h.run(newSlurmSpec())
	second := h.replaceRun(first)
	third := h.replaceRun(second)
	h.check(h.core.RemoveJob(admin, second.GetId()))
	h.expectJob(h.submit(newOrderedSpec(gangpb.DependencyCondition_DEPENDENCY_CONDITION_ENDED, first)), "queued", 0, "waiting for job "+third.GetId())
}
