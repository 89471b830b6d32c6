package leader_test

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

func newTaskSpec(spec *gangpb.JobSpec, task *gangpb.ArrayTask) *gangpb.JobSpec {
	spec.Slurm = &gangpb.SlurmJob{Array: task}
	return spec
}

func newAttachedSpec() *gangpb.JobSpec {
	spec := newSpec(1)
	spec.OutputDirectory = "/results"
	return spec
}

func (h *harness) completeOnlyDelivery() {
	h.t.Helper()
	call, _ := getOnlyCall[*gangpb.DeliverOutputRequest](h)
	h.answer(call, leader.CallResult{Delivery: &gangpb.DeliverOutputResponse{}})
}

func (h *harness) confirmNewestOutput(job *gangpb.Job) {
	h.t.Helper()
	h.check(h.core.ConfirmOutput(admin, &gangpb.ConfirmOutputRequest{Job: job.GetId(), CheckpointId: h.getJob(job.GetId()).GetCheckpoint().GetId(), IsInOutputDirectory: true}))
	h.flush()
}

func TestArrayLimitCountsATaskUntilItsFilesAreWritten(t *testing.T) {
	h := newHarness(t, 3)
	first := h.run(newTaskSpec(newDeliveredSpec(), &gangpb.ArrayTask{MaxRunningCount: 1}))
	second := h.submit(newTaskSpec(newDeliveredSpec(), &gangpb.ArrayTask{JobNumber: first.GetNumber(), Index: 1, MaxRunningCount: 1}))
	h.commitOutput(first, success)
	h.expectJob(second, "queued", 0, "at most 1")
	h.completeOnlyDelivery()
	h.expectJob(second, "starting", 1, "")
}

func TestNoTaskStartsBeforeItsArrayIsComplete(t *testing.T) {
	h := newHarness(t, 3)
	first := h.submit(newTaskSpec(newSpec(1), &gangpb.ArrayTask{AwaitedTaskCount: 3}))
	second := h.submit(newTaskSpec(newSpec(1), &gangpb.ArrayTask{JobNumber: first.GetNumber(), Index: 1}))
	h.failOver()
	h.advance(time.Second)
	h.expectJob(first, "queued", 0, "all tasks")
	h.expectJob(second, "queued", 0, "all tasks")
	third := h.submit(newTaskSpec(newSpec(1), &gangpb.ArrayTask{JobNumber: first.GetNumber(), Index: 2}))
	for _, task := range []*gangpb.Job{first, second, third} {
		h.expectJob(task, "starting", 1, "")
	}
}

func TestIncompleteArrayIsCanceledAndTakesNoFurtherTask(t *testing.T) {
	h := newHarness(t, 3)
	first := h.submit(newTaskSpec(newSpec(1), &gangpb.ArrayTask{AwaitedTaskCount: 2}))
	h.advance(leader.ArraySubmissionTimeout + time.Second)
	h.expectJob(first, "canceled", 0, "1 of the 2 tasks")
	_, err := h.trySubmit(newTaskSpec(newSpec(1), &gangpb.ArrayTask{JobNumber: first.GetNumber(), Index: 1}))
	h.expectRefusal(err, codes.FailedPrecondition, "was canceled")
}

func TestUserCannotJoinAnotherUsersOrAFutureArray(t *testing.T) {
	h := newHarness(t, 3)
	first := h.submit(newTaskSpec(newSpec(1), &gangpb.ArrayTask{}))
	for _, number := range []uint64{first.GetNumber(), first.GetNumber() + 5} {
		_, err := h.trySubmitAs(dutyUser, newTaskSpec(newSpec(1), &gangpb.ArrayTask{JobNumber: number, Index: 1}))
		h.expectRefusal(err, codes.InvalidArgument, "has no array")
	}
}

func TestOrderOnlyDependencyWaitsForAClientThatWritesTheOutput(t *testing.T) {
	h := newHarness(t, 3)
	earlier := h.run(newAttachedSpec())
	later := h.submit(newConditionalSpec(earlier, gangpb.DependencyCondition_DEPENDENCY_CONDITION_SUCCEEDED, true))
	h.commitOutput(earlier, success)
	h.advance(2 * leader.ClientOutputTimeout)
	if h.expectJob(later, "queued", 0, "gang wait"); !h.getSummary(earlier).GetIsCompleting() {
		t.Error("a job whose output no client has written is not completing")
	}
	h.confirmNewestOutput(earlier)
	h.expectJob(later, "starting", 1, "")
}

func TestSuccessorWithALiveBaseWaitsForTheOutput(t *testing.T) {
	for name, test := range map[string]struct {
		spec        *gangpb.JobSpec
		endWait     func(*harness, *gangpb.Job)
		isInherited bool
	}{
		"host":          {newDeliveredSpec(), func(h *harness, _ *gangpb.Job) { h.completeOnlyDelivery() }, false},
		"client":        {newAttachedSpec(), (*harness).confirmNewestOutput, false},
		"killed client": {newAttachedSpec(), func(h *harness, _ *gangpb.Job) { h.advance(leader.ClientOutputTimeout) }, true},
	} {
		h := newHarness(t, 3)
		earlier := h.run(test.spec)
		spec := newConditionalSpec(earlier, gangpb.DependencyCondition_DEPENDENCY_CONDITION_ENDED, false)
		spec.Roots = []*gangpb.Root{{Path: "/home/ada", HasLiveBase: true}}
		later := h.submit(spec)
		h.commitOutput(earlier, failure)
		h.expectJob(later, "queued", 0, "is written")
		test.endWait(h, earlier)
		if isInherited := h.completeOverlay().GetDependencies()[0].GetHasUnfetchedOutput(); isInherited != test.isInherited {
			t.Errorf("%s: has_unfetched_output is %t, expected %t", name, isInherited, test.isInherited)
		}
	}
}

func TestOrderOnlyDependentNeitherKeepsNorNeedsTheRecord(t *testing.T) {
	h := newHarness(t, 3)
	removed, running := h.commitOutput(h.run(newSpec(1)), success), h.run(newSpec(1))
	submitAfter := func(condition gangpb.DependencyCondition) *gangpb.Job {
		spec := newConditionalSpec(removed, condition, true)
		spec.After = append(spec.After, newConditionalSpec(running, gangpb.DependencyCondition_DEPENDENCY_CONDITION_ENDED, true).GetAfter()...)
		return h.submitAs(dutyUser, spec)
	}
	released := submitAfter(gangpb.DependencyCondition_DEPENDENCY_CONDITION_SUCCEEDED)
	stopped := submitAfter(gangpb.DependencyCondition_DEPENDENCY_CONDITION_FAILED)
	h.check(h.core.RemoveJob(admin, removed.GetId()))
	h.flush()
	h.commitOutput(running, success)
	h.expectJob(released, "starting", 1, "")
	h.expectJob(stopped, "canceled", 0, "it runs after")
}

func TestDependentsFollowARequeuedJobUntilAllItsRunsHaveEnded(t *testing.T) {
	h := newHarness(t, 3)
	first := h.run(newSlurmSpec())
	submitAfter := func(isOrderOnly bool) *gangpb.Job {
		spec := newSpec(1)
		spec.After = []*gangpb.Dependency{{Job: first.GetId(), Condition: gangpb.DependencyCondition_DEPENDENCY_CONDITION_ENDED, IsOrderOnly: isOrderOnly}}
		return h.submit(spec)
	}
	dependents := []*gangpb.Job{submitAfter(true), submitAfter(false)}
	second := h.submit(newRequeueSpec(first))
	dependents = append(dependents, submitAfter(true))
	h.check(h.core.CancelJob(admin, second.GetId()))
	h.flush()
	for _, dependent := range dependents {
		h.expectJob(dependent, "queued", 0, "waiting for job "+second.GetId())
	}
	if !h.getSummary(first).GetIsCompleting() {
		t.Error("a job whose first run is still ending is not completing")
	}
	h.check(h.core.EndJob(first.GetCoordinator(), &gangpb.EndJobRequest{Job: getFence(first), Result: h.getJob(first.GetId()).GetStopRequest()}))
	h.flush()
	for _, dependent := range dependents {
		h.expectJob(dependent, "starting", 1, "")
	}
	h.expectRefusal(h.core.ResumeJob(admin, first.GetId()), codes.FailedPrecondition, "has been requeued")
}

func TestRequeueDoesNotReviveACanceledDependent(t *testing.T) {
	h := newHarness(t, 3)
	first := h.run(newSlurmSpec())
	dependent := h.submit(newConditionalSpec(first, gangpb.DependencyCondition_DEPENDENCY_CONDITION_SUCCEEDED, true))
	h.commitOutput(first, failure)
	h.submit(newRequeueSpec(first))
	h.expectJob(dependent, "canceled", 0, "it runs after")
}

func TestBatchOutputThatEqualsALaterCheckpointIsKeptUntilFetched(t *testing.T) {
	h := newHarness(t, 2)
	job := h.startBatchJob(newBatchSpec(""))
	saved := h.commit(job)
	request, err := h.buildCommit(saved)
	h.check(err)
	request.Checkpoint.Directory.Reference = saved.GetCheckpoint().GetDirectory().GetReference()
	request.Checkpoint.Ranks, request.Continuation, request.Result = nil, gangpb.Continuation_CONTINUATION_END, success
	h.check(h.core.CommitCheckpoint(job.GetCoordinator(), request))
	if h.flush(); !h.expectJob(job, "succeeded", 1, "").GetHasUnfetchedOutput() {
		t.Error("has_unfetched_output is false for an output that differs from the input")
	}
}

func TestPartialOutputOfAClientEndsTheJobAsUnwritten(t *testing.T) {
	h := newHarness(t, 3)
	earlier := h.run(newAttachedSpec())
	afterEnd := h.submit(newConditionalSpec(earlier, gangpb.DependencyCondition_DEPENDENCY_CONDITION_ENDED, true))
	afterSuccess := h.submit(newConditionalSpec(earlier, gangpb.DependencyCondition_DEPENDENCY_CONDITION_SUCCEEDED, true))
	checkpointID := h.commitOutput(earlier, success).GetCheckpoint().GetId()
	h.check(h.core.ConfirmOutput(admin, &gangpb.ConfirmOutputRequest{Job: earlier.GetId(), CheckpointId: checkpointID, IsPartial: true, IsInOutputDirectory: true}))
	h.flush()
	h.expectJob(afterEnd, "starting", 1, "")
	h.expectJob(afterSuccess, "canceled", 0, "not written")
}

func TestConflictThatAClientFindsFailsAfterOK(t *testing.T) {
	h := newHarness(t, 3)
	earlier := h.run(newAttachedSpec())
	afterSuccess := h.submit(newConditionalSpec(earlier, gangpb.DependencyCondition_DEPENDENCY_CONDITION_SUCCEEDED, true))
	checkpointID := h.commitOutput(earlier, success).GetCheckpoint().GetId()
	h.check(h.core.ConfirmOutput(admin, &gangpb.ConfirmOutputRequest{Job: earlier.GetId(), CheckpointId: checkpointID, IsInOutputDirectory: true, Conflict: "conflict: stations"}))
	h.flush()
	h.expectJob(afterSuccess, "canceled", 0, "conflict: stations")
}
