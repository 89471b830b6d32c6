package leader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

const largeRankCount = 16 * slotsPerHost

func hasRankOnCoordinator(job *gangpb.Job) bool {
	return slices.Contains(listHosts(job), job.GetCoordinator())
}

func TestOnlyLargeJobGetsCoordinatorWithoutRanks(t *testing.T) {
	for rankCount, expected := range map[uint32]bool{largeRankCount - slotsPerHost: true, largeRankCount: false} {
		if job := newHarness(t, 19).run(newSpec(rankCount)); hasRankOnCoordinator(job) != expected {
			t.Errorf("%d ranks are on %v with the coordinator on %s, expected a shared host: %t", rankCount, listHosts(job), job.GetCoordinator(), expected)
		}
	}
}

func TestCoordinatorAvoidsRanksAfterRestartsAndTakesNoSlot(t *testing.T) {
	h := newHarness(t, 19)
	job := h.commit(h.run(newSpec(largeRankCount)))
	crash := func(name string) {
		h.crash(name)
		h.advance(time.Second)
		job = h.expectJob(job, "recovering", job.GetIncarnation()+1, "")
		h.check(h.reportStarted(job))
		job = h.commit(h.getJob(job.GetId()))
	}
	crash(job.GetCoordinator())
	crash(listHosts(job)[0])
	if hasRankOnCoordinator(job) {
		t.Errorf("the coordinator is on %s, expected the one host that is not in %v", job.GetCoordinator(), listHosts(job))
	}
	// The last spare host is the coordinator's, and the lost ranks need it.
	crash(listHosts(job)[0])
	if !hasRankOnCoordinator(job) {
		t.Errorf("the coordinator is on %s, expected one of the remaining hosts %v", job.GetCoordinator(), listHosts(job))
	}
}

func TestRestartTellsSurvivorsToKeepTheirMemory(t *testing.T) {
	h := newHarness(t, 2)
	job := h.commit(h.run(newSpec(2 * slotsPerHost)))
	survivor := listHosts(job)[0]
	h.check(h.core.Report(survivor, h.agents[survivor].session, &gangpb.HostReport{StoredJobs: &gangpb.StoredJobs{JobIds: []string{job.GetId()}}}))
	h.crash(listHosts(job)[slotsPerHost])
	h.advance(time.Second)
	if directive := h.agents[survivor].directive; len(directive.GetIncarnations()) > 0 || !slices.Equal(directive.GetRestartingJobIds(), []string{job.GetId()}) {
		t.Errorf("the directive is %v, expected job %s to be restarting", directive, job.GetId())
	}
}
