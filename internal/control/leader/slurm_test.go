package leader_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

var failure = &gangpb.JobResult{State: gangpb.JobState_JOB_STATE_FAILED, ExitCode: 1}

func newConditionalSpec(earlier *gangpb.Job, condition gangpb.DependencyCondition, isOrderOnly bool) *gangpb.JobSpec {
	spec := newSpec(1)
	spec.After = []*gangpb.Dependency{{Job: strconv.FormatUint(earlier.GetNumber(), 10), Condition: condition, IsOrderOnly: isOrderOnly}}
	return spec
}

func (h *harness) getSummary(job *gangpb.Job) *gangpb.JobSummary {
	return h.core.ListJobSummaries(&gangpb.ListJobSummariesRequest{Numbers: []uint64{job.GetNumber()}})[0]
}

func TestNumberOfARemovedJobIsNotReused(t *testing.T) {
	h := newHarness(t, 3)
	first := h.commitOutput(h.run(newSpec(1)), success)
	h.check(h.core.RemoveJob(admin, "1"))
	h.flush()
	h.failOver()
	h.advance(time.Second)
	if second := h.submit(newSpec(1)); first.GetNumber() != 1 || second.GetNumber() != 2 || h.getJob("2").GetId() != second.GetId() {
		t.Errorf("the numbers are %d and %d, expected 1 and 2", first.GetNumber(), second.GetNumber())
	}
}

func TestStoredJobsWithoutNumbersGetLastingOnes(t *testing.T) {
	h := newHarness(t, 3)
	jobs := []*gangpb.Job{h.submit(newSpec(1)), h.submit(newSpec(1))}
	h.stored.lastJobNumber = 0
	for _, record := range h.stored.jobs {
		record.Job.Number = 0
	}
	h.failOver()
	h.flush()
	for index, job := range jobs {
		if number := h.stored.jobs[job.GetId()].GetJob().GetNumber(); number != uint64(index+1) {
			t.Errorf("job %d has the stored number %d", index+1, number)
		}
	}
}

func TestOwnNameTakesPrecedenceOverANumber(t *testing.T) {
	h, spec := newHarness(t, 3), newSpec(1)
	spec.Name = "1"
	h.submit(newSpec(1))
	if named := h.submit(spec); h.getJob("1").GetId() != named.GetId() {
		t.Error("the reference 1 selects the job with that number, expected the caller's job with that name")
	}
}

func TestJobAfterAnyEndGetsTheOutputOfAFailedJob(t *testing.T) {
	h := newHarness(t, 3)
	failed, neverRun := h.run(newSpec(1)), h.submit(newSpec(5))
	spec := newConditionalSpec(neverRun, gangpb.DependencyCondition_DEPENDENCY_CONDITION_ENDED, false)
	spec.After = append(spec.After, newConditionalSpec(failed, gangpb.DependencyCondition_DEPENDENCY_CONDITION_ENDED, false).GetAfter()...)
	later := h.submit(spec)
	h.check(h.core.KillJob(admin, neverRun.GetId()))
	if neverRun.GetCoordinator() != "" {
		h.check(h.core.EndJob(neverRun.GetCoordinator(), &gangpb.EndJobRequest{Job: getFence(neverRun), Result: failure}))
	}
	h.flush()
	h.expectJob(later, "queued", 0, "waiting for job "+failed.GetId())
	h.commitOutput(failed, failure)
	request := h.completeOverlay()
	if after := request.GetJob().GetSpec().GetAfter(); len(request.GetDependencies()) != 1 || len(after) != 1 || after[0].GetJob() != failed.GetId() {
		t.Errorf("the overlay is for %v, expected only the job that has an output", after)
	}
	h.expectJob(later, "starting", 1, "")
}

func TestOrderOnlyDependenciesWaitForTheWrittenOutput(t *testing.T) {
	for _, isPartial := range []bool{false, true} {
		h := newHarness(t, 4)
		earlier := h.run(newDeliveredSpec())
		submitAfter := func(condition gangpb.DependencyCondition) *gangpb.Job {
			return h.submit(newConditionalSpec(earlier, condition, true))
		}
		h.expectJob(submitAfter(gangpb.DependencyCondition_DEPENDENCY_CONDITION_STARTED), "starting", 1, "")
		afterEnd := submitAfter(gangpb.DependencyCondition_DEPENDENCY_CONDITION_ENDED)
		released, stopped := submitAfter(gangpb.DependencyCondition_DEPENDENCY_CONDITION_SUCCEEDED), submitAfter(gangpb.DependencyCondition_DEPENDENCY_CONDITION_FAILED)
		if isPartial {
			released, stopped = stopped, released
		}
		h.commitOutput(earlier, success)
		for _, job := range []*gangpb.Job{afterEnd, released, stopped} {
			h.expectJob(job, "queued", 0, "waiting for job "+earlier.GetId())
		}
		if !h.getSummary(earlier).GetIsCompleting() {
			t.Error("a job whose output is pending is not completing")
		}
		call, _ := getOnlyCall[*gangpb.DeliverOutputRequest](h)
		h.answer(call, leader.CallResult{Delivery: &gangpb.DeliverOutputResponse{IsPartial: isPartial}})
		h.expectJob(afterEnd, "starting", 1, "")
		h.expectJob(released, "starting", 1, "")
		h.expectJob(stopped, "canceled", 0, "it runs after")
		if summary := h.getSummary(earlier); summary.GetIsCompleting() || summary.GetHasUnwrittenOutput() != isPartial {
			t.Errorf("with is_partial %t, the summary is %v", isPartial, summary)
		}
	}
}

func TestJobWaitsForItsBeginTime(t *testing.T) {
	h, spec := newHarness(t, 3), newSpec(1)
	spec.BeginTime = timestamppb.New(h.now.Add(time.Minute))
	job := h.submit(spec)
	h.expectJob(h.submit(newSpec(6)), "starting", 1, "")
	h.failOver()
	h.advance(59 * time.Second)
	h.expectJob(job, "queued", 0, "begin time")
	h.advance(time.Second)
	if cause := h.getSummary(job).GetWaitCause(); cause != gangpb.WaitCause_WAIT_CAUSE_RESOURCES {
		t.Errorf("at its begin time the job waits for %v, expected resources", cause)
	}
}

func TestArrayRunsAtMostItsLimit(t *testing.T) {
	h := newHarness(t, 4)
	var members []*gangpb.Job
	for index := range 4 {
		spec := newSpec(1)
		spec.Slurm = &gangpb.SlurmJob{Array: &gangpb.ArrayTask{JobNumber: uint64(min(index, 1)), Index: uint32(10 + index), MaxRunningCount: 2}}
		spec.PublishedLogs = []string{"/run/%A-%3j-%%j"}
		members = append(members, h.submit(spec))
	}
	last := h.getJob("1_13").GetSpec()
	if last.GetPublishedLogs()[0] != "/run/1-004-%j" || !slices.Contains(last.GetEnvironment(), "SLURM_ARRAY_JOB_ID=1") || !slices.Contains(last.GetEnvironment(), "SLURM_JOB_ID=4") {
		t.Errorf("the last member has the spec %v", last)
	}
	h.expectJob(members[2], "queued", 0, "at most 2")
	h.check(h.reportStarted(members[0]))
	h.commitOutput(h.commit(members[0]), success)
	h.expectJob(members[2], "starting", 1, "")
	h.expectJob(members[3], "queued", 0, "at most 2")
}

func TestSingletonWaitsForJobsWithItsName(t *testing.T) {
	h, spec := newHarness(t, 3), newSpec(1)
	spec.Slurm = &gangpb.SlurmJob{IsSingleton: true}
	first := h.run(spec)
	second := h.expectJob(h.submit(spec), "queued", 0, fmt.Sprint("waiting for job ", first.GetId()))
	h.commitOutput(first, failure)
	h.expectJob(second, "starting", 1, "")
}

func TestHeldJobStartsOnceItIsResumed(t *testing.T) {
	h, spec := newHarness(t, 3), newSpec(1)
	spec.Slurm = &gangpb.SlurmJob{IsHeld: true}
	job := h.expectJob(h.submit(spec), "suspended", 0, "")
	h.check(h.core.ResumeJob(admin, job.GetId()))
	h.flush()
	h.expectJob(job, "starting", 1, "")
}
