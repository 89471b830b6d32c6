package leader_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

func TestSimultaneousFailuresCauseOneRestart(t *testing.T) {
	h := newHarness(t, 12)
	h.advance(15 * time.Second)
	job := h.run(newSpec(6))
	h.agents[job.GetRanks()[4].GetHost()].state = agentPaused
	h.advance(time.Second)
	h.agents[job.GetRanks()[2].GetHost()].state = agentPaused
	h.advance(5 * time.Second)
	after := h.expectJob(job, "recovering", 2, "")
	h.expectEventCount(gangpb.EventJobRestarted, 1)
	if !slices.Equal(listHosts(after)[:2], listHosts(job)[:2]) {
		t.Errorf("survivors moved: %v, were %v", listHosts(after), listHosts(job))
	}
	if replica := job.GetCheckpoint().GetRanks()[2].GetHolders()[1].GetHost(); listHosts(after)[2] != replica {
		t.Errorf("rank 2 is on %s, expected its replica holder %s", listHosts(after)[2], replica)
	}
}

func TestRecoveryGoesBeforeTheQueue(t *testing.T) {
	h := newHarness(t, 3)
	job, queued := h.run(newSpec(6)), h.submit(newSpec(2))
	h.expectJob(queued, "queued", 0, "placeable ranks: 0 of 2; reserved CPUs exhausted on 3 hosts")
	h.crash("host-2")
	h.advance(time.Minute)
	h.expectJob(job, "recovering", 1, "placeable ranks: 4 of 6")
	h.expectJob(queued, "queued", 0, "")
	h.restart("host-2", false)
	h.advance(time.Second)
	h.expectJob(job, "recovering", 2, "")
}

func TestJobFailsOnlyWhenEveryCopyIsGone(t *testing.T) {
	h := newHarness(t, 5)
	job := h.run(newSpec(2))
	holders := job.GetCheckpoint().GetRanks()[1].GetHolders()
	h.crash(holders[0].GetHost())
	h.crash(holders[1].GetHost())
	h.advance(time.Minute)
	h.expectJob(job, "recovering", 1, "waiting for a host that holds")
	h.restart(holders[0].GetHost(), true)
	h.advance(time.Minute)
	h.expectJob(job, "recovering", 1, "waiting for a host that holds")
	h.check(h.core.RemoveHost(holders[1].GetHost()))
	h.advance(time.Second)
	h.expectJob(job, "failed", 1, "every copy of")
}

func TestRestartsWithoutCommitAreBounded(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newSpec(2))
	restart := func(count int) {
		for range count {
			h.check(h.core.RequestRestart(job.GetCoordinator(), &gangpb.RequestRestartRequest{Job: getFence(job), Reason: "a stream was reset"}))
			h.advance(6 * time.Second)
			job = h.getJob(job.GetId())
		}
	}
	restart(leader.MaxFailureCount)
	h.commit(job)
	restart(leader.MaxFailureCount + 1)
	h.expectJob(job, "failed", 2*leader.MaxFailureCount+1, "a stream was reset")

	h.check(h.core.ResumeJob(admin, job.GetId()))
	h.advance(time.Second)
	job = h.getJob(job.GetId())
	if job.GetState().IsFinal() || job.GetEndTime() != nil || len(job.GetCheckpoint().GetRanks()) != 2 || len(job.GetRanks()) != 2 {
		t.Fatalf("the resumed job is %v, expected it to be placed with its checkpoint", job)
	}
	restart(1)
	h.commit(job)
}

func TestFailedRestoreKeepsCheckpoint(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newSpec(2))
	result := &gangpb.JobResult{State: gangpb.JobState_JOB_STATE_FAILED, ExitCode: 1, Reason: "a mount is missing"}
	h.check(h.core.EndJob(job.GetCoordinator(), &gangpb.EndJobRequest{Job: getFence(job), Result: result}))
	h.flush()
	h.expectJob(job, "failed", 1, "gang resume")
	h.check(h.core.ResumeJob(admin, job.GetId()))
	h.flush()
	if resumed := h.expectJob(job, "starting", 2, ""); len(resumed.GetCheckpoint().GetRanks()) != 2 {
		t.Errorf("the job resumes from %v, expected 2 rank images", resumed.GetCheckpoint())
	}
}

func TestRestartAvoidsOneOfTwoSuspects(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newSpec(4))
	suspects := slices.Compact(listHosts(job))
	h.check(h.core.RequestRestart(job.GetCoordinator(), &gangpb.RequestRestartRequest{Job: getFence(job), SuspectHosts: suspects}))
	h.advance(time.Second)
	if hosts := listHosts(h.expectJob(job, "recovering", 2, "")); slices.Contains(hosts, suspects[0]) && slices.Contains(hosts, suspects[1]) {
		t.Errorf("ranks are on %v, which has both of %v", hosts, suspects)
	}
}

func TestJobThatKeepsFailingWaitsForSlotsOffItsSuspects(t *testing.T) {
	h := newHarness(t, 3)
	job, other := h.run(newSpec(4)), h.run(newSpec(2))
	suspect := slices.DeleteFunc(listHosts(job), func(name string) bool { return name == job.GetCoordinator() })[:1]
	for range 3 {
		h.check(h.core.RequestRestart(job.GetCoordinator(), &gangpb.RequestRestartRequest{Job: getFence(job), SuspectHosts: suspect}))
		h.advance(time.Second)
		job = h.getJob(job.GetId())
	}
	h.expectJob(job, "recovering", 3, "waiting for slots that avoid host")
	h.check(h.core.EndJob(other.GetCoordinator(), &gangpb.EndJobRequest{Job: getFence(other), Result: succeeded}))
	h.advance(time.Second)
	if hosts := listHosts(h.expectJob(job, "recovering", 4, "")); !slices.Contains(hosts, other.GetCoordinator()) {
		t.Errorf("ranks are on %v, expected some on %s", hosts, other.GetCoordinator())
	}
}

func TestImagesOfFinishedJobsAreRepaired(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newSpec(2))
	h.check(h.core.EndJob(job.GetCoordinator(), &gangpb.EndJobRequest{Job: getFence(job), Result: succeeded}))
	directory := job.GetCheckpoint().GetDirectory()
	damaged := directory.GetHolders()[1].GetHost()
	h.check(h.core.ReportDamagedCopy(damaged, &gangpb.ReportDamagedCopyRequest{JobId: job.GetId(), Reference: directory.GetReference(), Host: damaged}))
	h.flush()
	failed := h.calls[0]
	h.core.CompleteCall(failed.ID, leader.CallResult{Err: errors.New("no space left on device")})
	h.calls = nil
	h.advance(2 * time.Second)
	h.completeCopies()
	holders := h.getJob(job.GetId()).GetCheckpoint().GetDirectory().GetHolders()
	if len(holders) != 2 || holders[1].GetHost() == failed.Address {
		t.Errorf("holders are %v after a failed copy to %s", holders, failed.Address)
	}
	if lost := h.getJob(job.GetId()).GetCheckpoint().GetDirectory().GetLostHolders(); !slices.Equal(lost, []string{damaged}) {
		t.Errorf("lost holders are %v, expected %s", lost, damaged)
	}
}

func TestCopyOfSupersededCheckpointIsIgnored(t *testing.T) {
	h := newHarness(t, 4)
	job := h.run(newSpec(2))
	h.crash(job.GetCheckpoint().GetRanks()[0].GetHolders()[1].GetHost())
	h.advance(100 * time.Millisecond)
	call := h.calls[slices.IndexFunc(h.calls, isCopy)]
	request, err := h.buildCommit(job)
	h.check(err)
	h.check(h.core.CommitCheckpoint(job.GetCoordinator(), request))
	h.core.CompleteCall(call.ID, leader.CallResult{Holder: h.getHolder(call.Address)})
	h.flush()
	h.expectEventCount(gangpb.EventReplicaRepaired, 0)
}

func TestDrainWaitsForCutPlannedBeforeIt(t *testing.T) {
	h := newHarness(t, 4)
	job := h.submit(newSpec(2))
	h.check(h.reportStarted(job))
	request, err := h.buildCommit(job)
	h.check(err)
	h.check(h.core.SetDraining(request.GetCheckpoint().GetRanks()[1].GetHolders()[1].GetHost(), true))
	h.flush()
	h.completeCopies()
	h.expectEventCount(gangpb.EventHostDrained, 0)
	h.commit(job)
	h.expectEventCount(gangpb.EventHostDrained, 1)
}
