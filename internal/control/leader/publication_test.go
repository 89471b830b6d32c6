package leader_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

func newPublishingSpec() *gangpb.JobSpec {
	spec := newDeliveredSpec()
	spec.PublishedPaths = []string{"/run/products"}
	return spec
}

// expectDelivery returns the one outstanding delivery, which must be of this checkpoint and continue from sequence.
func (h *harness) expectDelivery(checkpointID, sequence uint64) (leader.Call, *gangpb.DeliverOutputRequest) {
	h.t.Helper()
	call, request := getOnlyCall[*gangpb.DeliverOutputRequest](h)
	if job := request.GetJob(); job.GetCheckpoint().GetId() != checkpointID || job.GetPublication().GetSequence() != sequence {
		h.t.Fatalf("the delivery is of checkpoint %d from sequence %d, expected %d from %d", job.GetCheckpoint().GetId(), job.GetPublication().GetSequence(), checkpointID, sequence)
	}
	return call, request
}

func TestCommitsGoOnWhileACheckpointIsPublished(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newPublishingSpec())
	call, _ := h.expectDelivery(1, 0)
	job = h.commit(h.commit(job))
	h.expectDelivery(1, 0)
	h.answer(call, leader.CallResult{Delivery: &gangpb.DeliverOutputResponse{FileCount: 1, PublishedSequence: 7, Warnings: []string{"conflict: a"}}})
	h.expectDelivery(3, 7)
	h.failOver()
	h.advance(time.Second)
	h.expectDelivery(3, 7)
	h.expectEventCount(gangpb.EventOutputPublished, 1)

	h.commitOutput(job, success)
	call, _ = h.expectDelivery(4, 7)
	h.answer(call, leader.CallResult{Delivery: &gangpb.DeliverOutputResponse{}})
	if summary := h.getSummary(job); !summary.GetHasUnwrittenOutput() {
		t.Errorf("the summary is %v, expected the conflict of the earlier publication", summary)
	}
}

func TestUnwrittenPathsOutlastLaterPublicationsAndAFailover(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newPublishingSpec())
	for index, paths := range [][][]byte{{[]byte("second")}, {[]byte("first")}, nil} {
		call, _ := h.expectDelivery(uint64(index+1), uint64(index))
		h.answer(call, leader.CallResult{Delivery: &gangpb.DeliverOutputResponse{PublishedSequence: uint64(index + 1), UnwrittenPaths: paths}})
		job = h.commit(job)
	}
	h.failOver()
	publication := h.getJob(job.GetId()).GetPublication()
	if actual, expected := fmt.Sprintf("%s %d", publication.GetUnwrittenPaths(), publication.GetUnwrittenSequence()), "[first second] 2"; actual != expected {
		t.Errorf("the unwritten paths and their sequence are %s, expected %s", actual, expected)
	}
}

func TestResumedJobPublishesEverythingAgainAfterItsNextCommit(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newPublishingSpec())
	call, _ := h.expectDelivery(1, 0)
	h.answer(call, leader.CallResult{Delivery: &gangpb.DeliverOutputResponse{PublishedSequence: 7}})
	h.commitOutput(job, failure)
	h.check(h.core.ResumeJob(admin, job.GetId()))
	h.advance(time.Second)
	if calls := listCalls[*gangpb.DeliverOutputRequest](h); len(calls) > 0 {
		t.Fatalf("the calls are %v, expected none", calls)
	}
	job = h.getJob(job.GetId())
	h.check(h.reportStarted(job))
	h.commit(job)
	h.expectDelivery(3, 0)
}

func TestResumeKeepsWhatWasPublishedWithTheOutput(t *testing.T) {
	for expected, response := range map[uint64]*gangpb.DeliverOutputResponse{7: nil, math.MaxUint64: {}} {
		h := newHarness(t, 3)
		job := h.run(newPublishingSpec())
		call, _ := h.expectDelivery(1, 0)
		h.answer(call, leader.CallResult{Delivery: &gangpb.DeliverOutputResponse{PublishedSequence: 7}})
		if h.commitOutput(job, failure); response != nil {
			call, _ = h.expectDelivery(2, 7)
			h.answer(call, leader.CallResult{Delivery: response})
		}
		h.check(h.core.ResumeJob(admin, job.GetId()))
		h.flush()
		h.failOver()
		if actual := h.getJob(job.GetId()).GetRetainedCheckpoint().GetPublication().GetSequence(); actual != expected {
			t.Errorf("the retained output is published up to sequence %d, expected %d", actual, expected)
		}
	}
}

func TestOpenFileIsPublishedOnlyFromALateCut(t *testing.T) {
	h := newHarness(t, 3)
	job := h.submit(newPublishingSpec())
	h.check(h.reportStarted(job))
	for index, expected := range []bool{false, false, true} {
		request, err := h.buildCommit(h.getJob(job.GetId()))
		h.check(err)
		// The job is paused for half of the time.
		request.Checkpoint.CutTime = timestamppb.New(h.now)
		request.Checkpoint.TimeAccount = &gangpb.TimeAccount{UnpausedSeconds: float64(index) * gangpb.MaxPublicationBlockTime.Seconds() * 2 / 3}
		h.check(h.core.CommitCheckpoint(job.GetCoordinator(), request))
		h.advance(gangpb.MaxPublicationBlockTime * 4 / 3)
		call, delivery := h.expectDelivery(uint64(index+1), uint64(min(index, 1)))
		if delivery.GetPublishesOpenFiles() != expected {
			t.Errorf("checkpoint %d has publishes_open_files %t", index+1, !expected)
		}
		h.answer(call, leader.CallResult{Delivery: &gangpb.DeliverOutputResponse{PublishedSequence: 1, BlockingPath: "/run/products/history"}})
	}
}

func TestFailedPublicationIsReportedOnceAndRepeated(t *testing.T) {
	h := newHarness(t, 2)
	job := h.run(newPublishingSpec())
	for range 2 {
		for range 2 {
			call, _ := h.expectDelivery(1, 0)
			h.answer(call, leader.CallResult{Err: status.Error(codes.Unknown, "disk quota exceeded")})
		}
		h.advance(time.Minute)
	}
	h.expectEventCount(gangpb.EventOutputNotWritten, 1)
	call, _ := h.expectDelivery(1, 0)
	h.answer(call, leader.CallResult{Delivery: &gangpb.DeliverOutputResponse{}})
	if publication := h.getJob(job.GetId()).GetPublication(); publication.GetCheckpointId() != 1 || publication.GetReason() != "" {
		t.Errorf("the publication is %v, expected checkpoint 1 without a reason", publication)
	}
}
