package leader_test

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/control/leader"
)

func TestOutputWaitsForAnEarlierOneInAnOverlappingDirectory(t *testing.T) {
	for realPath, expectedCallCount := range map[string]int{"/results/storm-0": 1, "/results": 1, "/": 1, "/results-2": 2} {
		h, spec := newHarness(t, 4), newDeliveredSpec()
		spec.OutputDirectory, spec.OutputIdentities[0].RealPath = "/link", realPath
		first, second := h.run(spec), h.run(newDeliveredSpec())
		h.commitOutput(first, success)
		h.advance(leader.TickInterval)
		h.commitOutput(second, success)
		if calls := listCalls[*gangpb.DeliverOutputRequest](h); len(calls) != expectedCallCount {
			t.Errorf("%s and /results have %d deliveries at once, expected %d", realPath, len(calls), expectedCallCount)
		}
	}
}

func TestOutputDoesNotWaitForAnotherOwners(t *testing.T) {
	h := newHarness(t, 4)
	for _, owner := range []pki.Identity{ada, bob} {
		job := h.submitAs(owner, newDeliveredSpec())
		h.check(h.reportStarted(job))
		h.commitOutput(h.commit(job), success)
	}
	if calls := listCalls[*gangpb.DeliverOutputRequest](h); len(calls) != 2 {
		t.Errorf("two owners have %d deliveries at once, expected 2", len(calls))
	}
}

func TestStalledDeliveryIsRepeatedUntilAClientWritesIt(t *testing.T) {
	h := newHarness(t, 2)
	job := h.commitOutput(h.run(newDeliveredSpec()), success)
	for range 2 {
		call, _ := getOnlyCall[*gangpb.DeliverOutputRequest](h)
		h.answer(call, leader.CallResult{Err: status.Error(codes.DeadlineExceeded, "no answer")})
	}
	later := h.commitOutput(h.run(newDeliveredSpec()), success)
	for _, id := range []string{job.GetId(), later.GetId()} {
		if view := h.getJob(id); !view.IsDeliveryPending() || view.IsDeliveryExpected() || view.GetOutputDelivery().GetHost() != "" {
			t.Fatalf("the delivery of job %s is %v, expected a stalled one without a host", id, view.GetOutputDelivery())
		}
	}
	h.advance(time.Minute)
	if h.getJob(job.GetId()).GetOutputDelivery().GetHost() == "" {
		t.Error("no host repeats the stalled delivery")
	}
	h.check(h.core.ConfirmOutput(admin, &gangpb.ConfirmOutputRequest{Job: job.GetId(), CheckpointId: job.GetCheckpoint().GetId(), IsInOutputDirectory: true}))
	h.advance(time.Second)
	if _, request := getOnlyCall[*gangpb.DeliverOutputRequest](h); request.GetJob().GetId() != later.GetId() {
		t.Errorf("a host writes job %s, expected only the later job", request.GetJob().GetId())
	}
}

func TestUnconfirmedOutputIsProtectedUntilItsConfirmation(t *testing.T) {
	h := newHarness(t, 4)
	job := h.commitOutput(h.run(newDeliveredSpec()), success)
	call, _ := getOnlyCall[*gangpb.DeliverOutputRequest](h)
	h.answer(call, leader.CallResult{Delivery: &gangpb.DeliverOutputResponse{}})
	h.advance(2 * time.Minute)
	if h.run(newDeliveredSpec()).GetUnconfirmedOutputTime() == nil {
		t.Error("a job that follows an unconfirmed output by two minutes may overwrite it")
	}
	h.check(h.core.ConfirmOutput(admin, &gangpb.ConfirmOutputRequest{Job: job.GetId(), CheckpointId: job.GetCheckpoint().GetId()}))
	if h.run(newDeliveredSpec()).GetUnconfirmedOutputTime() != nil {
		t.Error("a job keeps backups of a confirmed output")
	}
}

func TestJobFailsOnceThreeHostsHaveDiedWithItsOverlay(t *testing.T) {
	h := newHarness(t, 6)
	first := h.run(newSpec(1))
	second := h.submit(newSpecAfter(first.GetId()))
	h.commitOutput(first, success)
	for range 3 {
		call, _ := getOnlyCall[*gangpb.OverlayInputRequest](h)
		h.advance(2 * time.Second)
		h.answer(call, leader.CallResult{Err: status.Error(codes.Unavailable, "connection reset")})
		h.crash(call.Address)
		h.advance(leader.TickInterval)
		h.restart(call.Address, false)
		h.advance(2 * time.Second)
	}
	h.expectJob(second, "failed", 0, "failed while they added")
}

func TestAppliedOutputIsNotWrittenAgainAndKeepsItsConflict(t *testing.T) {
	h := newHarness(t, 3)
	job := h.commitOutput(h.run(newDeliveredSpec()), success)
	call, _ := getOnlyCall[*gangpb.DeliverOutputRequest](h)
	h.answer(call, leader.CallResult{Delivery: &gangpb.DeliverOutputResponse{HasKeptRecord: true, Warnings: []string{"conflict: a"}}})
	h.failOver()
	h.advance(time.Second)
	cleanup, request := getOnlyCall[*gangpb.DeliverOutputRequest](h)
	if !request.GetDiscardsOriginals() || cleanup.Address != call.Address || !h.getJob(job.GetId()).IsDeliveryPending() {
		t.Fatalf("%s gets %v, expected that %s deletes the record of a pending delivery", cleanup.Address, request, call.Address)
	}
	h.answer(cleanup, leader.CallResult{Err: status.Error(codes.Unknown, "no such directory")})
	if view := h.getJob(job.GetId()); !view.IsDelivered() || view.GetHasUnfetchedOutput() || len(view.GetOutputDelivery().GetWarnings()) != 1 {
		t.Errorf("the delivery is %v, expected a written one with the conflict", view.GetOutputDelivery())
	}
	h.expectEventCount(gangpb.EventOutputWritten, 1)
}
