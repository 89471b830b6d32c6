package leader_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

// commitCurrentCut commits a checkpoint whose cut follows all that has happened.
func (h *harness) commitCurrentCut(job *gangpb.Job) {
	h.advance(time.Second)
	request, err := h.buildCommit(h.getJob(job.GetId()))
	h.check(err)
	request.Checkpoint.CutTime = timestamppb.New(h.now)
	h.check(h.core.CommitCheckpoint(job.GetCoordinator(), request))
	h.advance(time.Second)
}

// submitChild also commits the input.
func (h *harness) submitChild(parent *gangpb.Job, spec *gangpb.JobSpec) *gangpb.Job {
	child, err := h.callForJob(parent, newSubmitCall(spec))
	h.check(err)
	h.check(h.commitInput(child.GetId(), parent.GetCoordinator()))
	h.flush()
	return h.getJob(child.GetId())
}

func TestSubmitterKeepsTheResultOfARemovedJob(t *testing.T) {
	for name, remove := range map[string]func(*harness, *gangpb.Job){
		"expiry":  func(h *harness, _ *gangpb.Job) { h.displaceFinishedJobs() },
		"removal": func(h *harness, child *gangpb.Job) { h.check(h.core.RemoveJob(admin, child.GetId())) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 3)
			parent := h.run(newSlurmSpec())
			child := h.submitChild(parent, newSlurmSpec())
			h.check(h.reportStarted(child))
			h.confirmNewestOutput(h.commitOutput(h.commit(child), success))
			// A restored sbatch takes this checkpoint before it repeats its call.
			h.commitCurrentCut(parent)
			remove(h, child)
			h.flush()
			h.failOver()
			h.advance(time.Second)
			repeated, err := h.callForJob(parent, newSubmitCall(newSlurmSpec()))
			if h.check(err); repeated.GetId() != child.GetId() || repeated.GetNumber() != child.GetNumber() || h.countSummaries(child) != 0 {
				t.Fatalf("the repeated call returned %v, expected the removed job %s with number %d", repeated, child.GetId(), child.GetNumber())
			}
			if err := repeated.CheckInputSaved(); err != nil || !repeated.GetState().IsFinal() {
				t.Errorf("the job is %s with error %v, expected one that needs no upload", repeated.GetState().FormatName(), err)
			}
			call := &gangpb.JobCall{RequestId: "request", Kind: &gangpb.JobCall_List{List: &gangpb.ListJobSummariesRequest{Numbers: []uint64{child.GetNumber()}}}}
			result, err := h.core.CallForJob(parent.GetCoordinator(), &gangpb.CallForJobRequest{Job: getFence(parent), Call: call})
			if h.check(err); len(result.GetSummaries()) != 1 || result.GetSummaries()[0].GetState() != success.GetState() {
				t.Errorf("the summaries are %v, expected the success of job %s", result.GetSummaries(), child.GetId())
			}
		})
	}
}

func TestReplayedSubmissionOfARequeuedJobGetsItsNumber(t *testing.T) {
	h := newHarness(t, 3)
	parent := h.run(newSlurmSpec())
	child := h.submitChild(parent, newSlurmSpec())
	h.submit(newRequeueSpec(child))
	repeated, err := h.callForJob(parent, newSubmitCall(newSlurmSpec()))
	if h.check(err); repeated.GetNumber() != child.GetNumber() {
		t.Errorf("the repeated call returned number %d, expected %d", repeated.GetNumber(), child.GetNumber())
	}
}

func TestIncompleteArrayOfAJobWaitsOnlyForThatJobsRunningTime(t *testing.T) {
	h := newHarness(t, 3)
	parent := h.run(newSlurmSpec())
	first := h.submitChild(parent, newTaskSpec(newSpec(1), &gangpb.ArrayTask{AwaitedTaskCount: 2}))
	suspension, err := h.buildCommit(parent)
	h.check(err)
	suspension.Continuation = gangpb.Continuation_CONTINUATION_SUSPEND
	h.check(h.core.CommitCheckpoint(parent.GetCoordinator(), suspension))
	h.advance(leader.ArraySubmissionTimeout + time.Minute)
	h.check(h.core.ResumeJob(admin, parent.GetId()))
	h.flush()
	h.check(h.reportStarted(h.getJob(parent.GetId())))
	h.advance(leader.ArraySubmissionTimeout - time.Minute)
	h.expectJob(first, "queued", 0, "all tasks")
	h.advance(2 * time.Minute)
	h.expectJob(first, "canceled", 0, "1 of the 2 tasks")
}

func TestArraySubmissionTimeoutBeginsWithItsFirstTask(t *testing.T) {
	h := newHarness(t, 3)
	h.advance(leader.ArraySubmissionTimeout + time.Second)
	response, err := h.core.CreateJob(admin, &gangpb.CreateJobRequest{Spec: newTaskSpec(newSpec(1), &gangpb.ArrayTask{AwaitedTaskCount: 2})})
	h.check(err)
	h.advance(2 * time.Second)
	h.expectJob(response.GetJob(), "uploading", 0, "")
}
