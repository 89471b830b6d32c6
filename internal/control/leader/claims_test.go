package leader_test

import (
	"math"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
)

func (h *harness) expectClaim(job *gangpb.Job, claim *gangpb.Claim, isGranted bool) {
	h.t.Helper()
	call := &gangpb.JobCall{Kind: &gangpb.JobCall_Claim{Claim: claim}}
	result, err := h.core.CallForJob(job.GetCoordinator(), &gangpb.CallForJobRequest{Job: getFence(job), Call: call})
	h.check(err)
	if h.flush(); (len(result.GetClaim().GetDeniedKeys()) == 0) != isGranted {
		h.t.Fatalf("the result of %v is %v, expected isGranted = %t", claim, result, isGranted)
	}
}

func TestClaimOutlastsAFailoverAndEndsWithItsPublication(t *testing.T) {
	h := newHarness(t, 4)
	holder, waiter, foreign := h.run(newPublishingSpec()), h.run(newSpec(1)), h.submitAs(dutyUser, newSpec(1))
	early, late := &gangpb.Claim{Key: 1, Sequence: 7}, &gangpb.Claim{Key: 2, Sequence: 8}
	h.expectClaim(holder, early, true)
	h.expectClaim(holder, late, true)
	h.failOver()
	h.advance(time.Second)
	h.expectClaim(waiter, early, false)
	h.expectClaim(h.getJob(foreign.GetId()), early, true)
	h.expectClaim(holder, early, true)

	call, _ := h.expectDelivery(1, 0)
	h.answer(call, leader.CallResult{Delivery: &gangpb.DeliverOutputResponse{PublishedSequence: 7}})
	h.expectClaim(waiter, early, true)
	h.commitOutput(holder, success)
	h.expectClaim(waiter, late, false)
	call, _ = h.expectDelivery(2, 7)
	h.answer(call, leader.CallResult{Delivery: &gangpb.DeliverOutputResponse{}})
	h.expectClaim(waiter, late, true)
}

func TestClaimOfALockGoesToAWaiterAndEndsWithARestart(t *testing.T) {
	h := newHarness(t, 3)
	holder, waiter := h.run(newPublishingSpec()), h.run(newSpec(1))
	lock, other := &gangpb.Claim{Key: 1, Sequence: math.MaxUint64, IsLock: true}, &gangpb.Claim{Key: 2, Sequence: math.MaxUint64, IsLock: true}
	h.expectClaim(holder, lock, true)
	h.expectClaim(holder, other, true)
	h.expectClaim(waiter, lock, false)
	h.expectClaim(holder, &gangpb.Claim{Key: 1, Sequence: 7, IsLock: true}, true)
	h.expectClaim(holder, lock, false)
	call, _ := h.expectDelivery(1, 0)
	h.answer(call, leader.CallResult{Delivery: &gangpb.DeliverOutputResponse{PublishedSequence: 7}})
	h.expectClaim(waiter, lock, true)

	h.check(h.core.RestartJob(admin, holder.GetId()))
	h.advance(time.Second)
	h.expectClaim(waiter, other, false)
	h.check(h.reportStarted(h.getJob(holder.GetId())))
	h.expectClaim(waiter, other, true)
}

func TestClaimOfARenameOutlastsAPartialPublicationAndNoneOutlastsAResume(t *testing.T) {
	h := newHarness(t, 3)
	holder, waiter := h.run(newPublishingSpec()), h.run(newSpec(1))
	rename := &gangpb.Claim{Key: dirformat.ComputeClaimKey(dirformat.RenameClaimKind, "/run/item"), Sequence: 7, IsRename: true}
	other := &gangpb.Claim{Key: 1, Sequence: 7, IsRename: true}
	h.expectClaim(holder, other, true)
	h.expectClaim(holder, rename, true)
	call, _ := h.expectDelivery(1, 0)
	h.answer(call, leader.CallResult{Delivery: &gangpb.DeliverOutputResponse{PublishedSequence: 9, UnwrittenPaths: [][]byte{[]byte(dirformat.GetRemovalPath("item"))}}})
	h.failOver()
	h.advance(time.Second)
	h.expectClaim(waiter, rename, false)
	h.expectClaim(waiter, other, true)
	h.commitOutput(holder, failure)
	call, _ = h.expectDelivery(2, 9)
	h.answer(call, leader.CallResult{Delivery: &gangpb.DeliverOutputResponse{}})
	h.check(h.core.ResumeJob(admin, holder.GetId()))
	h.expectClaim(waiter, rename, true)
}

func TestLoserOfAMkdirEndsOnceTheWinnerHasPublishedIt(t *testing.T) {
	h := newHarness(t, 3)
	winner, loser := h.run(newPublishingSpec()), h.run(newSpec(1))
	h.expectClaim(winner, &gangpb.Claim{Key: 1, Sequence: 7}, true)
	h.expectClaim(loser, &gangpb.Claim{Key: 1, Sequence: 2}, false)
	h.commitOutput(loser, success)
	wasCompleting := h.getSummary(loser).GetIsCompleting()
	call, _ := h.expectDelivery(1, 0)
	h.answer(call, leader.CallResult{Delivery: &gangpb.DeliverOutputResponse{PublishedSequence: 7}})
	if isCompleting := h.getSummary(loser).GetIsCompleting(); !wasCompleting || isCompleting {
		t.Errorf("the loser is completing before the publication: %t, and after it: %t; expected only the first", wasCompleting, isCompleting)
	}
}

func TestReplayLowersTheSequenceOfAClaim(t *testing.T) {
	h := newHarness(t, 3)
	holder, waiter := h.run(newPublishingSpec()), h.run(newSpec(1))
	h.expectClaim(holder, &gangpb.Claim{Key: 1, Sequence: 90}, true)
	h.check(h.core.RestartJob(admin, holder.GetId()))
	h.advance(time.Second)
	h.expectClaim(h.getJob(holder.GetId()), &gangpb.Claim{Key: 1, Sequence: 7}, true)
	call, _ := h.expectDelivery(1, 0)
	h.answer(call, leader.CallResult{Delivery: &gangpb.DeliverOutputResponse{PublishedSequence: 7}})
	h.expectClaim(waiter, &gangpb.Claim{Key: 1, Sequence: 1}, true)
}

func TestJobLearnsOfMoreClaimsThanItsRecordKeeps(t *testing.T) {
	h := newHarness(t, 3)
	holder := h.run(newPublishingSpec())
	for key := range uint64(100) {
		h.expectClaim(holder, &gangpb.Claim{Key: key, Sequence: 1 + key}, true)
	}
	call := &gangpb.JobCall{Kind: &gangpb.JobCall_QueryClaims{QueryClaims: &gangpb.ClaimQuery{}}}
	result, err := h.core.CallForJob(holder.GetCoordinator(), &gangpb.CallForJobRequest{Job: getFence(holder), Call: call})
	if h.check(err); len(result.GetClaim().GetOwnClaims()) != 100 {
		t.Errorf("the job learns of %d claims, expected 100", len(result.GetClaim().GetOwnClaims()))
	}
}

func TestRolledBackClaimOutlastsTheReplaysOtherChanges(t *testing.T) {
	h := newHarness(t, 3)
	holder, waiter := h.run(newPublishingSpec()), h.run(newSpec(1))
	saved, rolledBack := &gangpb.Claim{Key: 1, Sequence: 4}, &gangpb.Claim{Key: 2, Sequence: 5}
	h.expectClaim(holder, saved, true)
	h.expectClaim(holder, rolledBack, true)
	query := &gangpb.JobCall{Kind: &gangpb.JobCall_QueryClaims{QueryClaims: &gangpb.ClaimQuery{RestartSequence: new(uint64(4))}}}
	_, err := h.core.CallForJob(holder.GetCoordinator(), &gangpb.CallForJobRequest{Job: getFence(holder), Call: query})
	h.check(err)
	call, _ := h.expectDelivery(1, 0)
	h.answer(call, leader.CallResult{Delivery: &gangpb.DeliverOutputResponse{PublishedSequence: 7}})
	h.expectClaim(waiter, saved, true)
	h.expectClaim(waiter, rolledBack, false)
}
