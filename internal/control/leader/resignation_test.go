package leader_test

import (
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/liveness"
)

// newReplicatedHarness returns a harness with five hosts, whose leader can resign.
func newReplicatedHarness(t *testing.T) *harness {
	h := newHarness(t, 5)
	h.hasOtherManagers = true
	h.failOver()
	h.advance(15 * time.Second)
	return h
}

// turnOffWait starts a term that evicts at the failure timeout.
func (h *harness) turnOffWait() {
	h.evictionTimeout = liveness.DefaultTimeout
	h.failOver()
	h.advance(15 * time.Second)
}

func (h *harness) expectVerdicts(resignationCount, failureCount int) {
	h.t.Helper()
	h.expectEventCount(gangpb.EventLeaderResigned, resignationCount)
	h.expectEventCount(gangpb.EventHostFailed, failureCount)
}

func TestLeaderThatHearsFewHostsResignsEachTime(t *testing.T) {
	h := newReplicatedHarness(t)
	job := h.run(newSpec(4))
	for count := 1; count <= 2; count++ {
		h.pauseAgents(h.names[:3], 12*time.Second)
		h.advance(time.Minute)
		h.expectVerdicts(count, 0)
	}
	h.expectJob(job, "running", 1, "")
}

func TestSuccessorEvictsHostsThatItDoesNotHearEither(t *testing.T) {
	h := newReplicatedHarness(t)
	h.turnOffWait()
	h.pauseAgents(h.names[:3], 21*time.Second)
	h.expectVerdicts(1, 3)
}

func TestLeaderThatHearsMostHostsEvictsTheOthers(t *testing.T) {
	h := newReplicatedHarness(t)
	h.pauseAgents(h.names[:2], 4*time.Second)
	h.expectVerdicts(0, 2)
}

func TestSingleManagerDoesNotResign(t *testing.T) {
	h := newHarness(t, 5)
	h.turnOffWait()
	h.pauseAgents(h.names[:3], 11*time.Second)
	h.expectVerdicts(0, 3)
}

func TestHostsThatRefuseConnectionsCauseNoResignation(t *testing.T) {
	h := newReplicatedHarness(t)
	for _, name := range h.names {
		h.crash(name)
	}
	h.failOver()
	h.advance(11 * time.Second)
	h.expectVerdicts(0, 5)
}
