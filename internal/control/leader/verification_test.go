package leader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestHolderVerifiesIdleCopiesAfterItsAgentRestarts(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newSpec(2))
	h.check(h.core.EndJob(job.GetCoordinator(), &gangpb.EndJobRequest{Job: getFence(job), Result: succeeded}))
	h.advance(time.Second)
	if slices.ContainsFunc(h.calls, isCopy) {
		t.Fatalf("calls are %v, expected no copy yet", h.calls)
	}
	holder := job.GetCheckpoint().GetDirectory().GetHolders()[1].GetHost()
	h.restart(holder, false)
	h.advance(time.Second)
	if index := slices.IndexFunc(h.calls, isCopy); index < 0 || h.calls[index].Address != holder {
		t.Fatalf("calls are %v, expected a copy to %s", h.calls, holder)
	}
	h.completeCopies()
	if holders := h.getJob(job.GetId()).GetCheckpoint().GetDirectory().GetHolders(); len(holders) != 2 {
		t.Errorf("holders are %v, expected 2", holders)
	}
	h.expectEventCount(gangpb.EventReplicaRepaired, 0)
}

func TestIdleCopiesAreVerifiedPeriodically(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newSpec(2))
	h.check(h.core.EndJob(job.GetCoordinator(), &gangpb.EndJobRequest{Job: getFence(job), Result: succeeded}))
	h.advance(61 * time.Minute)
	if !slices.ContainsFunc(h.calls, isCopy) {
		t.Errorf("calls are %v, expected a copy", h.calls)
	}
}
