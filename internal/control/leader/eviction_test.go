package leader_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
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
	job := h.startBatchJob(newBatchSpec("host-1"))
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

// listImageCopies returns the outstanding copies of image.
func (h *harness) listImageCopies(image *gangpb.SavedImage) (destinations []string, areUrgent bool) {
	areUrgent = true
	for _, call := range listCalls[*gangpb.CopyImageRequest](h) {
		if request := call.Request.(*gangpb.CopyImageRequest); bytes.Equal(request.GetImage().GetReference(), image.GetReference()) {
			destinations, areUrgent = append(destinations, call.Address), areUrgent && request.GetIsUrgent()
		}
	}
	return destinations, areUrgent
}

// The leader may suspect a host before the coordinator reports the outage, and has then begun an ordinary repair.
func TestStandbyReplacesARepairAndKeepsItsHostUntilTheRestart(t *testing.T) {
	for _, hostReturns := range []bool{false, true} {
		h := newHarness(t, 8)
		job := h.runWithWorkAtRisk(newSpec(12))
		// Neither spare host has this rank's image.
		rank := len(job.GetRanks()) - 1
		for !slices.Contains(listHosts(job), job.GetCheckpoint().GetRanks()[rank].GetHolders()[1].GetHost()) {
			rank--
		}
		image, victim := job.GetCheckpoint().GetRanks()[rank], job.GetRanks()[rank].GetHost()
		progress := &gangpb.JobProgress{Incarnation: 1, WorkAtRisk: durationpb.New(time.Minute)}
		reportProgress := func() {
			coordinator := job.GetCoordinator()
			h.check(h.core.Report(coordinator, h.agents[coordinator].session, &gangpb.HostReport{Progress: map[string]*gangpb.JobProgress{job.GetId(): proto.CloneOf(progress)}}))
			h.advance(leader.TickInterval)
		}
		reportProgress()
		h.agents[victim].state = agentPaused
		h.advance(4 * time.Second)
		if destinations, areUrgent := h.listImageCopies(image); len(destinations) != 1 || areUrgent {
			t.Fatalf("the copies go to %v (urgent: %t), expected one repair", destinations, areUrgent)
		}
		progress.Outage = &gangpb.Outage{Duration: durationpb.New(4 * time.Second), SilentHosts: []string{victim}}
		reportProgress()
		spares, areUrgent := h.listImageCopies(image)
		if len(spares) != 1 || !areUrgent || slices.Contains(listHosts(job), spares[0]) {
			t.Fatalf("the copies go to %v (urgent: %t), expected an urgent one to a spare host", spares, areUrgent)
		}
		// A new plan would now prefer the other spare host.
		h.agents[spares[0]].load = &gangpb.HostLoad{Noise: 0.5, AverageNoise: 0.5}
		h.advance(10 * time.Second)
		expected := spares
		if hostReturns {
			h.agents[victim].state, progress.Outage, expected = agentRunning, nil, nil
			reportProgress()
		}
		h.advance(time.Minute)
		if destinations, _ := h.listImageCopies(image); !slices.Equal(destinations, expected) {
			t.Errorf("host returns: %t; the copies go to %v, expected %v", hostReturns, destinations, expected)
		}
		if host := h.getJob(job.GetId()).GetRanks()[rank].GetHost(); !hostReturns && host != spares[0] {
			t.Errorf("rank %d restarts on %s, expected %s", rank, host, spares[0])
		}
	}
}

func TestRepairEndsWhenTheSilentHolderReturns(t *testing.T) {
	h := newHarness(t, 4)
	job := h.runWithWorkAtRisk(newSpec(4))
	holder := h.agents[job.GetRanks()[3].GetHost()]
	holder.state = agentPaused
	h.advance(5 * time.Second)
	if len(listCalls[*gangpb.CopyImageRequest](h)) == 0 {
		t.Fatal("no copy is in progress during the silence, expected repairs")
	}
	holder.state = agentRunning
	h.advance(2 * time.Second)
	if calls := listCalls[*gangpb.CopyImageRequest](h); len(calls) != 0 {
		t.Errorf("the copies are %v after the holder has returned, expected none", calls)
	}
}

func TestOnlyAReportFromAfterTheDeadlineEndsTheWaitForALink(t *testing.T) {
	for _, linkReturns := range []bool{false, true} {
		h := newHarness(t, 4)
		job := h.runWithWorkAtRisk(newSpec(4))
		coordinator := job.GetCoordinator()
		report := func(outage *gangpb.Outage) {
			progress := &gangpb.JobProgress{Incarnation: 1, WorkAtRisk: durationpb.New(10 * time.Second), Outage: outage}
			h.check(h.core.Report(coordinator, h.agents[coordinator].session, &gangpb.HostReport{Progress: map[string]*gangpb.JobProgress{job.GetId(): progress}}))
			h.flush()
		}
		silentHosts := []string{job.GetRanks()[3].GetHost()}
		report(&gangpb.Outage{Duration: durationpb.New(9800 * time.Millisecond), SilentHosts: silentHosts})
		h.advance(400 * time.Millisecond)
		h.expectJob(job, "running", 1, "")
		if linkReturns {
			report(nil)
			h.advance(time.Minute)
			h.expectJob(job, "running", 1, "")
		} else {
			report(&gangpb.Outage{Duration: durationpb.New(10200 * time.Millisecond), SilentHosts: silentHosts})
			h.expectJob(job, "recovering", 1, "cannot reach host")
		}
	}
}

func TestCanceledJobFreesItsSpareSlotsAndKeepsItsOwn(t *testing.T) {
	h := newHarness(t, 3)
	job := h.runWithWorkAtRisk(newSpec(4))
	h.agents[job.GetRanks()[3].GetHost()].state = agentPaused
	h.advance(5 * time.Second)
	small, large := h.submit(newSpec(2)), h.submit(newSpec(2))
	h.expectJob(small, "queued", 0, "")
	h.check(h.core.CancelJob(admin, job.GetId()))
	h.advance(45 * time.Second)
	h.expectJob(job, "running", 1, "gang cancel --force")
	h.expectJob(small, "starting", 1, "")
	h.expectJob(large, "queued", 0, "")
	h.advance(15 * time.Second)
	h.expectJob(job, "canceled", 1, "failed")
}

func TestCancellationAfterALongWaitForSlotsWaitsForTheEvictionTimeout(t *testing.T) {
	h := newHarness(t, 3)
	job := h.runWithWorkAtRisk(newSpec(6))
	h.agents[job.GetRanks()[5].GetHost()].state = agentPaused
	h.advance(2 * time.Minute)
	h.check(h.core.CancelJob(admin, job.GetId()))
	h.advance(liveness.DefaultEvictionTimeout - time.Second)
	h.expectJob(job, "running", 1, "to save its work")
	h.advance(2 * time.Second)
	h.expectJob(job, "canceled", 1, "failed")
}

func TestRestoreWaitsForASilentHostAsLongAsItHasTaken(t *testing.T) {
	h := newHarness(t, 6)
	job := h.commit(h.run(newSpec(4)))
	h.crash(job.GetRanks()[3].GetHost())
	h.advance(20 * time.Second)
	job = h.expectJob(job, "recovering", 2, "")
	h.agents[job.GetCoordinator()].state = agentPaused
	h.advance(20 * time.Second)
	h.expectJob(job, "recovering", 2, "the job waits for up to 23s")
	h.advance(5 * time.Second)
	h.expectJob(job, "recovering", 2, "failed: no answer for 22s")
}
