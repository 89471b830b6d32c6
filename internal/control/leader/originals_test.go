package leader_test

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

func TestRemovalOfAFailedJobDiscardsItsOriginals(t *testing.T) {
	h, spec := newHarness(t, 2), newSpec(1)
	spec.Roots = []*gangpb.Root{{Path: "/home/user", HasLiveBase: true}}
	for _, result := range []*gangpb.JobResult{success, memoryKill} {
		h.check(h.core.RemoveJob(admin, h.commitOutput(h.run(spec), result).GetId()))
		h.advance(time.Second)
	}
	first, request := getOnlyCall[*gangpb.DeliverOutputRequest](h)
	if !request.GetDiscardsOriginals() {
		t.Fatalf("the request is %v, expected one that discards originals", request)
	}
	h.answer(first, leader.CallResult{Err: status.Error(codes.Unknown, "no such directory")})
	h.advance(time.Second)
	second, _ := getOnlyCall[*gangpb.DeliverOutputRequest](h)
	h.answer(second, leader.CallResult{Delivery: &gangpb.DeliverOutputResponse{}})
	h.advance(time.Second)
	if calls := listCalls[*gangpb.DeliverOutputRequest](h); second.Address == first.Address || len(calls) > 0 {
		t.Errorf("the calls went to %s and %s, and %d remain; expected two hosts and none", first.Address, second.Address, len(calls))
	}
}

func TestResumeFromBeforeAnOOMKillRetainsTheCheckpointThatWasTheOutput(t *testing.T) {
	h := newHarness(t, 2)
	newest := h.commitAfterOOMKill(h.run(newSpec(2)))
	incarnation := &gangpb.JobIncarnation{JobId: newest.GetId(), Incarnation: newest.GetIncarnation()}
	h.check(h.core.EndJob(newest.GetCoordinator(), &gangpb.EndJobRequest{Job: incarnation, Result: memoryKill}))
	h.flush()
	h.check(h.update(newest, &gangpb.UpdateJobRequest{Resume: true, MemoryBytesPerRank: proto.Uint64(2 * newest.GetSpec().GetMemoryBytesPerRank())}))
	if retained := h.getJob(newest.GetId()).GetRetainedCheckpoint(); !retained.IsOutput() || !proto.Equal(retained.GetGeneration(), newest.GetCheckpoint().GetGeneration()) {
		t.Errorf("the retained checkpoint is %v, expected the directory of %v", retained, newest.GetCheckpoint())
	}
}

func TestCleanupOfARemovedJobOutlastsItsLeader(t *testing.T) {
	h, spec := newHarness(t, 2), newSpec(1)
	spec.Roots = []*gangpb.Root{{Path: "/home/user", HasLiveBase: true}}
	job := h.commitOutput(h.run(spec), memoryKill)
	h.check(h.core.RemoveJob(admin, job.GetId()))
	h.flush()
	h.failOver()
	h.advance(time.Second)
	call, request := getOnlyCall[*gangpb.DeliverOutputRequest](h)
	if !request.GetDiscardsOriginals() || request.GetJob().GetId() != job.GetId() {
		t.Fatalf("the request is %v, expected one that discards the originals of job %s", request, job.GetId())
	}
	h.answer(call, leader.CallResult{Delivery: &gangpb.DeliverOutputResponse{}})
	h.advance(time.Second)
	h.failOver()
	h.advance(time.Second)
	if calls := listCalls[*gangpb.DeliverOutputRequest](h); len(calls) > 0 {
		t.Errorf("the next leader makes %d calls, expected none", len(calls))
	}
}
