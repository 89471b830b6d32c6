package leader_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

var memoryKill = &gangpb.JobResult{State: gangpb.JobState_JOB_STATE_FAILED, ExitCode: 137, Cause: &gangpb.Cause{Kind: gangpb.CauseMemoryLimit}}

// commitOutput ends the job as its coordinator does after the ranks have stopped.
func (h *harness) commitOutput(job *gangpb.Job, result *gangpb.JobResult) *gangpb.Job {
	h.t.Helper()
	request, err := h.buildCommit(job)
	h.check(err)
	request.Checkpoint.Ranks, request.Continuation, request.Result = nil, gangpb.Continuation_CONTINUATION_END, result
	h.check(h.core.CommitCheckpoint(job.GetCoordinator(), request))
	h.flush()
	return h.getJob(job.GetId())
}

func (h *harness) update(job *gangpb.Job, request *gangpb.UpdateJobRequest) error {
	request.Job = job.GetId()
	defer h.flush()
	return h.core.UpdateJob(admin, request)
}

func (h *harness) expectRefusal(err error, code codes.Code, message string) {
	h.t.Helper()
	if h.expectCode(err, code); !strings.Contains(err.Error(), message) {
		h.t.Fatalf("error is %v, expected one with %q", err, message)
	}
}

func (h *harness) expectSameImages(actual, expected *gangpb.Checkpoint) {
	h.t.Helper()
	if len(actual.GetRanks()) != len(expected.GetRanks()) || !proto.Equal(actual.GetDirectory(), expected.GetDirectory()) || !proto.Equal(actual.GetLogs(), expected.GetLogs()) {
		h.t.Fatalf("checkpoint is %v, expected the images of %v", actual, expected)
	}
}

func TestResumeAfterTimeLimitNeedsAHigherOne(t *testing.T) {
	h := newHarness(t, 2)
	spec := newSpec(2)
	spec.TimeLimit = durationpb.New(10 * time.Second)
	running := h.run(spec)
	h.advance(25 * time.Second)
	h.expectRefusal(h.update(running, &gangpb.UpdateJobRequest{TimeLimit: durationpb.New(time.Hour)}), codes.FailedPrecondition, "it is ending")
	job := h.commitOutput(running, h.getJob(running.GetId()).GetStopRequest())
	h.expectJob(job, "failed", 1, "--time-limit")
	h.failOver()
	h.advance(time.Second)
	h.expectRefusal(h.core.ResumeJob(admin, job.GetId()), codes.FailedPrecondition, "has run for 10s, so a time limit of 10s is used up")
	h.check(h.update(job, &gangpb.UpdateJobRequest{Resume: true, TimeLimit: durationpb.New(20 * time.Second)}))
	job = h.expectJob(job, "starting", 2, "")
	h.expectSameImages(job.GetCheckpoint(), running.GetCheckpoint())
	h.check(h.reportStarted(job))
	for _, isStopExpected := range []bool{false, true} {
		h.advance(9 * time.Second)
		if request := h.getJob(job.GetId()).GetStopRequest(); (request != nil) != isStopExpected {
			t.Errorf("stop request is %v, expected one: %v", request, isStopExpected)
		}
	}
}

func TestResumeAfterMemoryKillNeedsMoreMemoryAndWaitsForIt(t *testing.T) {
	const hostBytes = 1 << 40
	h := newHarness(t, 2)
	job := h.expectJob(h.commitOutput(h.run(newSpec(2)), memoryKill), "failed", 1, "--memory-per-rank")
	resume := func(memoryBytes uint64) error {
		return h.update(job, &gangpb.UpdateJobRequest{Resume: true, MemoryBytesPerRank: &memoryBytes})
	}
	h.expectRefusal(h.core.ResumeJob(admin, job.GetId()), codes.FailedPrecondition, "memory limit of 512 MiB")
	h.expectRefusal(resume(2*hostBytes), codes.ResourceExhausted, "never fit")
	other := h.run(newSpec(2))
	h.check(resume(hostBytes))
	h.expectJob(job, "queued", 1, "memory")
	h.commitOutput(other, succeeded)
	h.expectJob(job, "starting", 2, "")
	h.check(resume(hostBytes))
	h.expectRefusal(resume(hostBytes/2), codes.FailedPrecondition, "`gang suspend` it first")
	for _, host := range h.core.ListHosts() {
		if host.GetReservedMemoryBytesUsed() != hostBytes {
			t.Errorf("host is %v, expected %d bytes in use", host, hostBytes)
		}
	}
}

func TestOutputOfAResumedJobStaysUntilItsNextCommit(t *testing.T) {
	h := newHarness(t, 2)
	failed := h.commitOutput(h.run(newSpec(2)), &gangpb.JobResult{State: gangpb.JobState_JOB_STATE_FAILED})
	blocker := h.run(newSpec(4))
	h.check(h.core.ResumeJob(admin, failed.GetId()))
	h.check(h.core.CancelJob(admin, failed.GetId()))
	h.commitOutput(blocker, succeeded)
	h.expectSameImages(h.expectJob(failed, "canceled", 1, "").GetCheckpoint(), failed.GetCheckpoint())

	h.check(h.core.ResumeJob(admin, failed.GetId()))
	h.flush()
	job := h.commit(h.expectJob(failed, "starting", 2, ""))
	if expectedID := failed.GetCheckpoint().GetId() + 1; job.GetRetainedCheckpoint() != nil || job.GetCheckpoint().GetId() != expectedID {
		t.Errorf("job is %v, expected only checkpoint %d", job, expectedID)
	}
	if job = h.commitOutput(job, succeeded); job.GetRetainedCheckpoint() != nil || job.GetIsResumable() {
		t.Errorf("a job that succeeded keeps a checkpoint: %v", job)
	}
	h.expectRefusal(h.core.ResumeJob(admin, job.GetId()), codes.FailedPrecondition, "in state succeeded")
}

func TestJobThatEndsBeforeItsFirstCutResumesFromItsInput(t *testing.T) {
	h := newHarness(t, 2)
	started := h.submit(newSpec(2))
	job := h.commitOutput(started, memoryKill)
	h.check(h.update(job, &gangpb.UpdateJobRequest{Resume: true, MemoryBytesPerRank: proto.Uint64(1 << 30)}))
	h.expectSameImages(h.expectJob(job, "starting", 2, "").GetCheckpoint(), started.GetCheckpoint())
}

func TestUpdateChangesTheQueueOrderAndTheTimeLimit(t *testing.T) {
	h := newHarness(t, 2)
	spec := newSpec(4)
	spec.TimeLimit = durationpb.New(10 * time.Second)
	running, first, second := h.run(spec), h.submit(newSpec(4)), h.submit(newSpec(4))
	h.advance(5 * time.Second)
	h.expectRefusal(h.update(running, &gangpb.UpdateJobRequest{TimeLimit: durationpb.New(time.Second)}), codes.FailedPrecondition, "used up")
	h.expectRefusal(h.update(running, &gangpb.UpdateJobRequest{TimeLimit: durationpb.New(2 * leader.MaxDuration)}), codes.InvalidArgument, "time_limit")
	h.check(h.update(running, &gangpb.UpdateJobRequest{TimeLimit: durationpb.New(0)}))
	h.check(h.update(second, &gangpb.UpdateJobRequest{Priority: proto.Int32(1)}))
	h.failOver()
	h.advance(time.Minute)
	h.commitOutput(h.expectJob(running, "running", 1, ""), succeeded)
	h.expectJob(second, "starting", 1, "")
	h.expectJob(first, "queued", 0, "")
	h.expectRefusal(h.update(running, &gangpb.UpdateJobRequest{Priority: proto.Int32(1)}), codes.FailedPrecondition, "in state succeeded")
}

func TestFinishedJobsDoNotDisplaceAResumableOne(t *testing.T) {
	h := newHarness(t, 2)
	canceled := h.commitOutput(h.run(newSpec(1)), &gangpb.JobResult{State: gangpb.JobState_JOB_STATE_CANCELED})
	for range leader.MaxFinishedJobs + 1 {
		response, err := h.core.CreateJob(admin, &gangpb.CreateJobRequest{Spec: newSpec(1)})
		h.check(err)
		h.check(h.core.CancelJob(admin, response.GetJob().GetId()))
	}
	h.advance(time.Second)
	if count := len(h.core.ListJobs(false)); count != leader.MaxFinishedJobs+1 || !h.getJob(canceled.GetId()).GetIsResumable() {
		t.Errorf("%d jobs remain, expected %d and the resumable one", count, leader.MaxFinishedJobs)
	}
	h.expectEventCount(gangpb.EventJobExpired, 0)
}

func TestExpiryOfACheckpointIsRecorded(t *testing.T) {
	h := newHarness(t, 2)
	h.commitOutput(h.run(newSpec(1)), &gangpb.JobResult{State: gangpb.JobState_JOB_STATE_CANCELED})
	h.now = h.now.Add(leader.FinishedJobRetention)
	h.advance(time.Hour + time.Minute)
	h.expectEventCount(gangpb.EventJobExpired, 1)
}
