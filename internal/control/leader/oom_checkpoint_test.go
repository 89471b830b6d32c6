package leader_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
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
