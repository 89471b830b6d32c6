package leader_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

func (h *harness) reportBrokenLinks(job *gangpb.Job, reporter string, peers ...string) {
	h.check(h.core.RequestRestart(job.GetCoordinator(), &gangpb.RequestRestartRequest{Job: getFence(job), SuspectHosts: peers, Reporter: reporter}))
	h.advance(time.Second)
}

func listPeers(job *gangpb.Job) []string {
	return slices.DeleteFunc(slices.Compact(listHosts(job)), func(name string) bool { return name == job.GetCoordinator() })
}

func TestRestartLeavesOnlyTheHostThatReachesNoPeer(t *testing.T) {
	h := newHarness(t, 6)
	job := h.run(newSpec(3 * slotsPerHost))
	h.reportBrokenLinks(job, job.GetCoordinator(), listPeers(job)...)
	for rank, host := range listHosts(h.expectJob(job, "recovering", 2, "")) {
		if previous := listHosts(job)[rank]; (host == previous) == (previous == job.GetCoordinator()) {
			t.Errorf("rank %d went from %s to %s, expected only the ranks of %s to move", rank, previous, host, job.GetCoordinator())
		}
	}
}

func TestRestartKeepsTheReporterOfAFailedHost(t *testing.T) {
	h := newHarness(t, 6)
	job := h.run(newSpec(2 * slotsPerHost))
	h.crash(listPeers(job)[0])
	h.reportBrokenLinks(job, job.GetCoordinator(), listPeers(job)...)
	if hosts := listHosts(h.expectJob(job, "recovering", 2, "")); !slices.Contains(hosts, job.GetCoordinator()) {
		t.Errorf("the ranks are on %v, expected some on %s", hosts, job.GetCoordinator())
	}
}

func TestSecondCopyAvoidsABrokenLink(t *testing.T) {
	h := newHarness(t, 3)
	job := h.commit(h.run(newSpec(2 * slotsPerHost)))
	ends := []string{job.GetCoordinator(), listPeers(job)[0]}
	h.reportBrokenLinks(job, ends[0], ends[1])
	job = h.getJob(job.GetId())
	plan, err := h.core.PlanCheckpoint(job.GetCoordinator(), &gangpb.PlanCheckpointRequest{Job: getFence(job)})
	h.check(err)
	for rank, source := range listHosts(job) {
		if replica := plan.GetRankReplicas()[rank]; slices.Contains(ends, source) && slices.Contains(ends, replica) {
			t.Errorf("rank %d on %s has its replica on %s, which it cannot reach", rank, source, replica)
		}
	}
}

func TestRestartOverABrokenLinkWaitsForItsProbe(t *testing.T) {
	h := newHarness(t, 2)
	job := h.run(newSpec(2 * slotsPerHost))
	h.reportBrokenLinks(job, job.GetCoordinator(), listPeers(job)...)
	for _, err := range []error{errors.New("timeout"), nil} {
		h.expectJob(job, "recovering", 1, "cannot reach each other")
		h.completeCalls(func(leader.Call) (leader.CallResult, bool) { return leader.CallResult{Err: err}, true })
		h.advance(time.Second)
	}
	h.expectJob(job, "recovering", 2, "")
}

func TestEarlierSuspectIsReadBeforeAFailedHolder(t *testing.T) {
	h := newHarness(t, 5)
	job := h.commit(h.run(newSpec(1)))
	holders := job.GetCheckpoint().GetRanks()[0].GetHolders()
	h.reportBrokenLinks(job, holders[0].GetHost(), holders[1].GetHost())
	h.crash(holders[0].GetHost())
	h.advance(time.Second)
	if addresses := h.getJob(job.GetId()).GetAddresses(); addresses[holders[1].GetHost()].GetIsSuspect() {
		t.Errorf("the addresses are %v, expected only %s to be suspect", addresses, holders[0].GetHost())
	}
}

func TestRestartAfterAHostFailureDoesNotBackOff(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newSpec(1))
	for range 8 {
		failed := job.GetCoordinator()
		h.crash(failed)
		h.advance(200 * time.Millisecond)
		job = h.expectJob(job, "recovering", job.GetIncarnation()+1, "")
		h.restart(failed, false)
		h.advance(time.Second)
	}
}
