package leader_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
)

func (h *harness) sendSignal(job *gangpb.Job, number int32, requestID string) {
	h.t.Helper()
	isRecorded, err := h.core.SignalJob(admin, &gangpb.SignalJobRequest{Job: job.GetId(), Signal: number, RequestId: requestID})
	if h.check(err); !isRecorded {
		h.t.Fatalf("signal %d is not recorded", number)
	}
	h.flush()
}

func (h *harness) expectSignals(job *gangpb.Job, expected ...int32) {
	h.t.Helper()
	var numbers []int32
	for _, signal := range h.getJob(job.GetId()).GetSignals() {
		numbers = append(numbers, signal.GetNumber())
	}
	if !slices.Equal(numbers, expected) {
		h.t.Fatalf("pending signals are %v, expected %v", numbers, expected)
	}
}

func TestSignalStaysUntilEveryImageIncludesIt(t *testing.T) {
	h := newHarness(t, 2)
	job := h.run(newSpec(2))
	h.sendSignal(job, 10, "first")
	h.sendSignal(job, 12, "second")
	h.failOver()
	h.advance(time.Second)
	h.sendSignal(job, 12, "second")
	h.expectSignals(job, 10, 12)

	request, err := h.buildCommit(job)
	h.check(err)
	request.Checkpoint.Ranks[0].SignalSequence, request.Checkpoint.Ranks[1].SignalSequence = 2, 1
	h.check(h.core.CommitCheckpoint(job.GetCoordinator(), request))
	h.sendSignal(job, 10, "first")
	h.expectSignals(job, 12)

	h.commitOutput(h.getJob(job.GetId()), &gangpb.JobResult{State: gangpb.JobState_JOB_STATE_FAILED, Cause: &gangpb.Cause{Kind: gangpb.CauseRankFailed}})
	h.expectSignals(job)
}

func TestWarningIsSentOnceForEachTimeLimit(t *testing.T) {
	h := newHarness(t, 2)
	spec := newSpec(2)
	spec.TimeLimit, spec.WarningSignal = durationpb.New(time.Minute), &gangpb.WarningSignal{Number: 10, LeadTime: durationpb.New(time.Minute)}
	_, err := h.trySubmit(spec)
	h.expectRefusal(err, codes.InvalidArgument, "expected less than the time limit")

	spec.WarningSignal.LeadTime = durationpb.New(20 * time.Second)
	job := h.run(spec)
	h.advance(39900 * time.Millisecond)
	h.expectSignals(job)
	h.advance(200 * time.Millisecond)
	h.expectSignals(job, 10)
	h.failOver()
	h.advance(5 * time.Second)
	h.expectSignals(job, 10)
	h.check(h.update(job, &gangpb.UpdateJobRequest{TimeLimit: durationpb.New(2 * time.Minute)}))
	h.advance(50 * time.Second)
	h.expectSignals(job, 10)
	h.advance(10 * time.Second)
	h.expectSignals(job, 10, 10)
	h.expectEventCount(gangpb.EventTimeLimitWarning, 2)
}

func TestNewLeaderDoesNotDateASignalByTheSilenceOfTheJobsHost(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newSpec(1))
	h.advance(40 * time.Second)
	h.agents[job.GetCoordinator()].state = agentPaused
	h.failOver()
	h.advance(20 * time.Second)
	h.sendSignal(job, 10, "")
	if actual := h.getJob(job.GetId()).GetSignals()[0].GetRunTime().AsDuration(); actual < 40*time.Second || actual > 42*time.Second {
		t.Errorf("the signal has the running time %v, expected 40s to 42s", actual)
	}
}
