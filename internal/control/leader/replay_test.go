package leader_test

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

// displaceFinishedJobs ends as many jobs of another user as the leader keeps.
func (h *harness) displaceFinishedJobs() {
	for range leader.MaxFinishedJobs {
		response, err := h.core.CreateJob(dutyUser, &gangpb.CreateJobRequest{Spec: newSpec(1)})
		h.check(err)
		h.check(h.core.CancelJob(dutyUser, response.GetJob().GetId()))
	}
	h.advance(time.Second)
}

func (h *harness) countSummaries(job *gangpb.Job) int {
	return len(h.core.ListJobSummaries(&gangpb.ListJobSummariesRequest{Numbers: []uint64{job.GetNumber()}}))
}

func TestChildStaysWhileItsSubmitterCanReplayTheCall(t *testing.T) {
	h := newHarness(t, 3)
	parent := h.run(newSlurmSpec())
	child, err := h.callForJob(parent, newSubmitCall(newSlurmSpec()))
	h.check(err)
	h.check(h.core.CancelJob(admin, child.GetId()))
	h.advance(time.Second)
	h.expectRefusal(h.core.RemoveJob(admin, child.GetId()), codes.FailedPrecondition, "submit it again")
	h.displaceFinishedJobs()
	if repeated, err := h.callForJob(parent, newSubmitCall(newSlurmSpec())); err != nil || repeated.GetId() != child.GetId() {
		t.Fatalf("the repeated call returned job %s and error %v, expected job %s", repeated.GetId(), err, child.GetId())
	}
	request, err := h.buildCommit(h.getJob(parent.GetId()))
	h.check(err)
	request.Checkpoint.CutTime = timestamppb.New(h.now)
	h.check(h.core.CommitCheckpoint(parent.GetCoordinator(), request))
	if h.advance(time.Second); h.countSummaries(child) != 0 {
		t.Error("the child has not expired after a later checkpoint of its submitter")
	}
}

func TestReplayedCancellationLeavesAResumedJobAlone(t *testing.T) {
	h, spec := newHarness(t, 3), newSlurmSpec()
	spec.BeginTime = timestamppb.New(h.now.Add(time.Hour))
	parent, target := h.run(newSlurmSpec()), h.submit(spec)
	cancel := func(requestID string) {
		_, err := h.callForJob(parent, &gangpb.JobCall{RequestId: requestID, Kind: &gangpb.JobCall_Cancel{Cancel: target.GetId()}})
		h.check(err)
	}
	cancel("first")
	h.check(h.core.ResumeJob(admin, target.GetId()))
	h.flush()
	h.failOver()
	h.advance(time.Second)
	cancel("first")
	h.expectJob(target, "queued", 0, "")
	cancel("second")
	h.expectJob(target, "canceled", 0, "")
}

func TestTasksOfAnArrayExpireTogether(t *testing.T) {
	h := newHarness(t, 3)
	createTask := func(task *gangpb.ArrayTask) *gangpb.Job {
		response, err := h.core.CreateJob(admin, &gangpb.CreateJobRequest{Spec: newTaskSpec(newSpec(1), task)})
		h.check(err)
		return response.GetJob()
	}
	first := createTask(&gangpb.ArrayTask{})
	second := createTask(&gangpb.ArrayTask{JobNumber: first.GetNumber(), Index: 1})
	h.check(h.core.CancelJob(admin, second.GetId()))
	h.advance(time.Second)
	if h.displaceFinishedJobs(); h.countSummaries(first) != 2 {
		t.Fatal("a task of an unfinished array has expired")
	}
	h.check(h.core.CancelJob(admin, first.GetId()))
	if h.advance(time.Second); h.countSummaries(first) != 2 {
		t.Fatal("a task has expired at the end of its array")
	}
	if h.displaceFinishedJobs(); h.countSummaries(first) != 0 {
		t.Error("the array has not expired")
	}
}

func TestCanceledTaskStaysWhileAnotherTaskDoes(t *testing.T) {
	h := newHarness(t, 3)
	first := h.run(newTaskSpec(newSpec(1), &gangpb.ArrayTask{}))
	second, err := h.core.CreateJob(admin, &gangpb.CreateJobRequest{Spec: newTaskSpec(newSpec(1), &gangpb.ArrayTask{JobNumber: first.GetNumber(), Index: 1})})
	h.check(err)
	h.check(h.core.CancelJob(admin, second.GetJob().GetId()))
	h.commitOutput(first, success)
	if h.displaceFinishedJobs(); h.countSummaries(first) != 2 {
		t.Fatal("the canceled task has expired before the one with unfetched output")
	}
	h.confirmNewestOutput(first)
	if h.displaceFinishedJobs(); h.countSummaries(first) != 0 {
		t.Error("the array has not expired")
	}
}

func TestTaskWithAConflictStaysWhileAnotherTaskDoes(t *testing.T) {
	h := newHarness(t, 3)
	first := h.run(newTaskSpec(newSpec(1), &gangpb.ArrayTask{}))
	second := h.run(newTaskSpec(newSpec(1), &gangpb.ArrayTask{JobNumber: first.GetNumber(), Index: 1}))
	checkpointID := h.commitOutput(second, success).GetCheckpoint().GetId()
	h.check(h.core.ConfirmOutput(admin, &gangpb.ConfirmOutputRequest{Job: second.GetId(), CheckpointId: checkpointID, IsInOutputDirectory: true, Conflict: "conflict: stations"}))
	h.commitOutput(first, success)
	if h.displaceFinishedJobs(); h.countSummaries(first) != 2 {
		t.Fatal("the task with a conflict has expired before the one with unfetched output")
	}
}

func TestCheckpointWithoutAHolderIsNotDisplaced(t *testing.T) {
	h := newHarness(t, 3)
	failed := h.commitOutput(h.run(newSpec(1)), failure)
	h.confirmNewestOutput(failed)
	h.stored.jobs[failed.GetId()].GetJob().GetRetainedCheckpoint().GetRanks()[0].Holders = nil
	h.failOver()
	h.advance(time.Second)
	if h.displaceFinishedJobs(); h.countSummaries(failed) != 1 {
		t.Error("newer jobs have displaced a checkpoint whose holders may return")
	}
}

func TestExpiryOfAnArraySavesEachDependentOnce(t *testing.T) {
	const taskCount = 20
	h, spec := newHarness(t, 3), newSpec(1)
	var arrayNumber uint64
	for index := range uint32(taskCount) {
		response, err := h.core.CreateJob(admin, &gangpb.CreateJobRequest{Spec: newTaskSpec(newSpec(1), &gangpb.ArrayTask{JobNumber: arrayNumber, Index: index})})
		h.check(err)
		h.check(h.core.CancelJob(admin, response.GetJob().GetId()))
		arrayNumber = response.GetJob().GetSpec().GetSlurm().GetArray().GetJobNumber()
		spec.After = append(spec.After, &gangpb.Dependency{Job: response.GetJob().GetId(), Condition: gangpb.DependencyCondition_DEPENDENCY_CONDITION_ENDED, IsOrderOnly: true})
	}
	spec.Slurm = &gangpb.SlurmJob{IsHeld: true}
	dependent := h.submitAs(dutyUser, spec)
	h.now = h.now.Add(leader.FinishedJobRetention)
	// Versions follow the clock, and rise by one for each further save at the same time.
	h.advance(time.Hour + time.Minute)
	record := h.stored.jobs[dependent.GetId()]
	if saveCount := record.GetVersion() - uint64(record.GetSaveTime().AsTime().UnixNano()) + 1; len(record.GetJob().GetSpec().GetAfter()) > 0 || saveCount != 1 {
		t.Errorf("the dependent was saved %d times and still has %d dependencies, expected 1 and 0", saveCount, len(record.GetJob().GetSpec().GetAfter()))
	}
}
