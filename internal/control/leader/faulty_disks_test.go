package leader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

func (h *harness) stallDisk(name string) {
	h.t.Helper()
	h.reportFault(name, gangpb.FaultDiskStalled)
	h.advance(2 * time.Second)
	h.expectQuarantined(name)
}

func TestCutHasASubstituteForAFaultyDisk(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newSpec(3 * slotsPerHost))
	faulty := job.GetCoordinator()
	h.stallDisk(faulty)
	plan, err := h.core.PlanCheckpoint(faulty, &gangpb.PlanCheckpointRequest{Job: getFence(job)})
	h.check(err)
	substitute, replicas := plan.GetSubstitutes()[faulty], []string{plan.GetDirectoryReplica()}
	for index, placement := range job.GetRanks() {
		if placement.GetHost() == faulty {
			replicas = append(replicas, plan.GetRankReplicas()[index])
		}
	}
	if len(plan.GetSubstitutes()) != 1 || plan.GetAddresses()[substitute] == nil || substitute == faulty || slices.Contains(replicas, substitute) || slices.Contains(replicas, faulty) {
		t.Errorf("the substitutes are %v and the replica hosts of %s are %v, expected two different other hosts", plan.GetSubstitutes(), faulty, replicas)
	}
}

func TestRanksLeaveAFaultyDiskBeforeTheCoordinator(t *testing.T) {
	h := newHarness(t, 5)
	job := h.run(newSpec(3))
	h.stallDisk(job.GetCoordinator())
	if _, request := findRequest[*gangpb.MigrateRequest](h); job.FindRankHost(request.GetRanks()[0]) != job.GetCoordinator() {
		t.Errorf("ranks %v move, expected those of host %s", request.GetRanks(), job.GetCoordinator())
	}
}

func TestRecoveredDiskRollsBackNoJob(t *testing.T) {
	h := newHarness(t, 5)
	job := h.run(newSpec(3))
	h.stallDisk(job.GetCoordinator())
	h.advance(10 * time.Second)
	h.reportHealth(job.GetCoordinator(), &gangpb.HostHealth{})
	h.advance(8 * time.Second)
	h.expectQuarantined(job.GetCoordinator())
	h.expectJob(job, "running", 1, "")
}

func TestCanceledJobWithNoOtherHostsWaitsTenMinutesForItsDisk(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newSpec(3 * slotsPerHost))
	h.stallDisk(job.GetCoordinator())
	h.check(h.core.CancelJob(admin, job.GetId()))
	progress := map[string]*gangpb.JobProgress{job.GetId(): {Incarnation: 1, IsEnding: true}}
	for range 610 {
		h.check(h.core.Report(job.GetCoordinator(), h.agents[job.GetCoordinator()].session, &gangpb.HostReport{Progress: progress}))
		h.advance(time.Second)
	}
	h.expectJob(job, "running", 1, "")
	h.advance(10 * time.Second)
	h.expectJob(job, "canceled", 1, "could not leave it")
}
