package leader_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

func (h *harness) commitAfterOOMKill(job *gangpb.Job) *gangpb.Job {
	h.t.Helper()
	request, err := h.buildCommit(job)
	h.check(err)
	request.Checkpoint.FollowsOomKill = true
	h.check(h.core.CommitCheckpoint(job.GetCoordinator(), request))
	h.flush()
	return h.getJob(job.GetId())
}

func TestJobResumesFromBeforeAnOOMKillOnlyIfItFailsOfIt(t *testing.T) {
	otherFailure := &gangpb.JobResult{State: gangpb.JobState_JOB_STATE_FAILED, ExitCode: 1, Cause: &gangpb.Cause{Kind: gangpb.CauseRankFailed}}
	for _, result := range []*gangpb.JobResult{memoryKill, otherFailure} {
		h := newHarness(t, 2)
		beforeKill := h.run(newSpec(2))
		newest := h.commitAfterOOMKill(h.commitAfterOOMKill(beforeKill))
		ended := h.commitOutput(newest, result)
		h.failOver()
		h.advance(time.Second)
		h.check(h.update(ended, &gangpb.UpdateJobRequest{Resume: true, MemoryBytesPerRank: proto.Uint64(2 * ended.GetSpec().GetMemoryBytesPerRank())}))
		resumed := h.expectJob(ended, "starting", 2, "")
		h.expectSameImages(resumed.GetCheckpoint(), map[*gangpb.JobResult]*gangpb.Job{memoryKill: beforeKill, otherFailure: newest}[result].GetCheckpoint())
		h.check(h.reportStarted(resumed))
		if job := h.commitOutput(resumed, success); !slices.Equal(job.ListCheckpoints(), []*gangpb.Checkpoint{job.GetCheckpoint()}) {
			t.Errorf("a job that succeeded keeps %v, expected only its output", job.ListCheckpoints())
		}
	}
}

// commitAt commits a checkpoint with the given running time and number of failed tasks, which is the job's output if result is set.
func (h *harness) commitAt(job *gangpb.Job, runTime time.Duration, taskFailureCount uint64, result *gangpb.JobResult) *gangpb.Job {
	h.t.Helper()
	request, err := h.buildCommit(job)
	h.check(err)
	request.Checkpoint.TimeAccount, request.Checkpoint.TaskFailureCount = &gangpb.TimeAccount{ProgressSeconds: runTime.Seconds()}, taskFailureCount
	if result != nil {
		request.Checkpoint.Ranks, request.Continuation, request.Result = nil, gangpb.Continuation_CONTINUATION_END, result
	}
	h.check(h.core.CommitCheckpoint(job.GetCoordinator(), request))
	h.flush()
	return h.getJob(job.GetId())
}

func TestFailedScriptResumesFromBeforeTheFailureOfItsTask(t *testing.T) {
	scriptFailure := &gangpb.JobResult{State: gangpb.JobState_JOB_STATE_FAILED, ExitCode: 1, Cause: &gangpb.Cause{Kind: gangpb.CauseRankFailed}}
	cancellation := &gangpb.JobResult{State: gangpb.JobState_JOB_STATE_CANCELED, Cause: &gangpb.Cause{Kind: gangpb.CauseCanceled}}
	for name, testCase := range map[string]struct {
		// failureCounts has an entry for each checkpoint, one interval apart, and then for the output.
		failureCounts   []uint64
		result          *gangpb.JobResult
		isBeforeFailure *bool
		expectedIndex   int
	}{
		"NoFailure":                 {[]uint64{0, 0, 0}, scriptFailure, nil, 1},
		"NoCutAfterFailure":         {[]uint64{0, 0, 1}, scriptFailure, nil, 1},
		"CutsAfterFailure":          {[]uint64{0, 0, 4, 4, 4, 4, 4}, scriptFailure, nil, 1},
		"CleanUpFailsToo":           {[]uint64{0, 0, 1, 2, 3}, scriptFailure, nil, 1},
		"EarlierFailureIsTolerated": {[]uint64{0, 1, 1, 1, 2, 2}, scriptFailure, nil, 3},
		"LaterFailureEndsScript":    {[]uint64{0, 1, 1, 1, 2}, scriptFailure, nil, 3},
		"NewestIsRequested":         {[]uint64{0, 1, 1}, scriptFailure, new(false), 1},
		"Canceled":                  {[]uint64{0, 1, 1}, cancellation, nil, 1},
		"CanceledBeforeFailure":     {[]uint64{0, 1, 1}, cancellation, new(true), 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 2)
			job := h.run(newSpec(2))
			var checkpoints []*gangpb.Checkpoint
			for index, count := range testCase.failureCounts {
				var result *gangpb.JobResult
				if index == len(testCase.failureCounts)-1 {
					result = testCase.result
				}
				job = h.commitAt(job, time.Duration(index)*job.GetSpec().GetCheckpointInterval().AsDuration(), count, result)
				checkpoints = append(checkpoints, job.GetCheckpoint())
			}
			h.failOver()
			h.advance(time.Second)
			h.check(h.update(job, &gangpb.UpdateJobRequest{Resume: true, IsBeforeFailure: testCase.isBeforeFailure}))
			h.expectSameImages(h.expectJob(job, "starting", 2, "").GetCheckpoint(), checkpoints[testCase.expectedIndex])
		})
	}
}

func TestDefaultResumeDoesNotUndoFilesPublishedAfterATaskFailure(t *testing.T) {
	scriptFailure := &gangpb.JobResult{State: gangpb.JobState_JOB_STATE_FAILED, ExitCode: 1, Cause: &gangpb.Cause{Kind: gangpb.CauseRankFailed}}
	for name, testCase := range map[string]struct {
		// laterFileCount is that of the publication after the failure, which includes one log.
		laterFileCount  uint64
		isBeforeFailure *bool
		// expectedIndex is -1 for a refusal.
		expectedIndex int
	}{
		"OnlyLog":       {1, nil, 0},
		"File":          {2, nil, -1},
		"BeforeFailure": {2, new(true), 0},
		"Newest":        {2, new(false), 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 3)
			job := h.run(newPublishingSpec())
			call, _ := h.expectDelivery(1, 0)
			h.answer(call, leader.CallResult{Delivery: &gangpb.DeliverOutputResponse{FileCount: 1, PublishedSequence: 1}})
			checkpoints := []*gangpb.Checkpoint{job.GetCheckpoint(), h.commitAt(job, time.Minute, 1, nil).GetCheckpoint()}
			call, _ = h.expectDelivery(2, 1)
			h.answer(call, leader.CallResult{Delivery: &gangpb.DeliverOutputResponse{FileCount: testCase.laterFileCount, LogCount: 1, PublishedSequence: 2}})
			job = h.commitAt(h.getJob(job.GetId()), 2*time.Minute, 1, scriptFailure)
			h.failOver()
			h.advance(time.Second)
			err := h.update(job, &gangpb.UpdateJobRequest{Resume: true, IsBeforeFailure: testCase.isBeforeFailure})
			if testCase.expectedIndex >= 0 {
				h.check(err)
				h.expectSameImages(h.expectJob(job, "starting", 2, "").GetCheckpoint(), checkpoints[testCase.expectedIndex])
			} else if err == nil || !strings.Contains(err.Error(), "--before-failure") {
				t.Errorf("the error is %v, expected a refusal that names --before-failure", err)
			} else {
				h.expectJob(job, "failed", 1, "--newest continues after it")
			}
		})
	}
}

func TestJobEndsAtAFaultAfterItHasSavedOnlyItsDirectory(t *testing.T) {
	h := newHarness(t, 3)
	running := h.run(newSpec(2))
	failure := &gangpb.JobResult{State: gangpb.JobState_JOB_STATE_FAILED, ExitCode: 7, Cause: &gangpb.Cause{Kind: gangpb.CauseRankFailed}}
	for range 2 {
		request, err := h.buildCommit(h.getJob(running.GetId()))
		h.check(err)
		request.Checkpoint.Ranks = nil
		if h.core.CommitCheckpoint(running.GetCoordinator(), request) == nil {
			t.Fatal("a job that is not stopping has committed a checkpoint without ranks")
		}
		request.Result = failure
		h.check(h.core.CommitCheckpoint(running.GetCoordinator(), request))
		h.flush()
	}
	h.check(h.core.RequestRestart(running.GetCoordinator(), &gangpb.RequestRestartRequest{Job: &gangpb.JobIncarnation{JobId: running.GetId(), Incarnation: 1}}))
	h.flush()
	ended := h.expectJob(running, "failed", 1, "")
	if ended.GetExitCode() != failure.GetExitCode() {
		t.Errorf("the exit code is %d, expected %d", ended.GetExitCode(), failure.GetExitCode())
	}
	h.check(h.update(ended, &gangpb.UpdateJobRequest{Resume: true}))
	h.expectSameImages(h.expectJob(ended, "starting", 2, "").GetCheckpoint(), running.GetCheckpoint())
}
