package leader_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/liveness"
	"github.com/gang-cluster/gang/internal/control/leader"
)

// The simulation covers the waits of MPI jobs. These tests have what it does not model.

// runWithWorkAtRisk returns a job whose newest checkpoint is a minute old.
func (h *harness) runWithWorkAtRisk(spec *gangpb.JobSpec) *gangpb.Job {
	job := h.run(spec)
	request, err := h.buildCommit(job)
	h.check(err)
	request.Checkpoint.CutTime = timestamppb.New(h.now)
	h.check(h.core.CommitCheckpoint(job.GetCoordinator(), request))
	h.advance(time.Minute)
	return h.getJob(job.GetId())
}

func TestBatchJobWaitsForTheEvictionTimeout(t *testing.T) {
	h := newHarness(t, 3)
	job := h.submit(newBatchSpec("host-1"))
	h.advance(15 * time.Second)
	h.agents["host-1"].state = agentPaused
	h.advance(liveness.DefaultEvictionTimeout - time.Second)
	h.expectJob(job, "running", 1, "does not hear host host-1")
	h.advance(2 * time.Second)
	h.expectJob(job, "failed", 1, "host host-1 failed")
}

func TestSpareSlotsAreNoMigrationDestination(t *testing.T) {
	h := newHarness(t, 4)
	other, job := h.run(newSpec(2)), h.runWithWorkAtRisk(newSpec(4))
	request := &gangpb.ReserveMigrationRequest{Job: getFence(other), Migration: &gangpb.Migration{Operation: 100, Ranks: []uint32{0}}}
	victim := job.GetRanks()[3].GetHost()
	h.agents[victim].state = agentPaused
	h.advance(10 * time.Second)
	_, err := h.core.ReserveMigration(other.GetCoordinator(), request)
	h.expectCode(err, codes.Aborted)
	h.agents[victim].state = agentRunning
	h.advance(time.Second)
	_, err = h.core.ReserveMigration(other.GetCoordinator(), request)
	h.check(err)
}

func TestJobThatMayPreemptDoesNotWaitForFreeSlots(t *testing.T) {
	h := newHarness(t, 3)
	victim, urgent := h.run(newSpec(2)), h.runWithWorkAtRisk(newUrgentSpec(4))
	h.agents[urgent.GetRanks()[3].GetHost()].state = agentPaused
	h.advance(time.Minute - 2*time.Second)
	h.expectJob(urgent, "running", 1, "waits for up to")
	h.advance(3 * time.Second)
	h.expectJob(urgent, "recovering", 1, victim.GetId())
}

func TestPreemptedJobDoesNotWaitForSlotsToRestartOn(t *testing.T) {
	h := newHarness(t, 3)
	victim := h.runWithWorkAtRisk(newSpec(6))
	h.agents[victim.GetRanks()[5].GetHost()].state = agentPaused
	h.advance(2 * time.Minute)
	h.expectJob(victim, "running", 1, "cannot restart elsewhere")
	urgent := h.submit(newUrgentSpec(2))
	h.advance(5 * time.Second)
	h.expectJob(urgent, "starting", 1, "")
}

func TestDeliveryLeavesASuspectedHost(t *testing.T) {
	h := newHarness(t, 4)
	h.runWithWorkAtRisk(newSpec(7))
	h.commitOutput(h.run(newDeliveredSpec()), success)
	first, _ := getOnlyCall[*gangpb.DeliverOutputRequest](h)
	h.agents[first.Address].state = agentPaused
	h.advance(4 * time.Second)
	h.expectEventCount(gangpb.EventHostFailed, 0)
	if calls := listCalls[*gangpb.DeliverOutputRequest](h); len(calls) != 1 || slices.ContainsFunc(calls, func(call leader.Call) bool { return call.Address == first.Address }) {
		t.Errorf("the deliveries are %v, expected one on another host than %s", calls, first.Address)
	}
}

func TestRemovalOfASuspectedHostEndsTheWait(t *testing.T) {
	h := newHarness(t, 3)
	job := h.runWithWorkAtRisk(newSpec(4))
	victim := job.GetRanks()[3].GetHost()
	h.agents[victim].state = agentPaused
	h.advance(5 * time.Second)
	h.check(h.core.RemoveHost(victim))
	h.advance(time.Second)
	h.expectJob(job, "recovering", 2, "an administrator removed it")
}
