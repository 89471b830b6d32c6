package leader_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

func TestCrashIsDetectedByOnePing(t *testing.T) {
	h := newHarness(t, 3)
	h.crash("host-1")
	h.flush()
	h.advance(leader.TickInterval)
	h.expectEventCount(gangpb.EventHostFailed, 1)
}

func TestBrokenSessionOfLiveAgentIsNoFailure(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newSpec(4))
	a := h.agents[job.GetCoordinator()]
	h.core.Disconnect(job.GetCoordinator(), a.session)
	a.session = 0
	h.advance(15 * time.Second)
	h.expectJob(job, "running", 1, "")
}

func TestSilenceTimeout(t *testing.T) {
	h := newHarness(t, 3)
	// The pause begins just before a report is due.
	h.advance(15*time.Second - leader.TickInterval)
	h.agents["host-1"].state = agentPaused
	h.advance(2 * time.Second)
	h.agents["host-1"].state = agentRunning
	h.advance(5 * time.Second)
	h.expectEventCount(gangpb.EventHostFailed, 0)

	h.agents["host-1"].state = agentPaused
	h.advance(3100 * time.Millisecond)
	h.expectEventCount(gangpb.EventHostFailed, 1)
}

func TestSilenceOfMostHostsGetsMoreTime(t *testing.T) {
	h := newHarness(t, 5)
	h.advance(15 * time.Second)
	for _, a := range h.agents {
		a.state = agentPaused
	}
	h.advance(6 * time.Second)
	for _, name := range h.names[1:] {
		h.agents[name].state = agentRunning
		h.advance(500 * time.Millisecond)
	}
	h.expectEventCount(gangpb.EventHostFailed, 0)
	// The four that returned show an overload, which extends the timeout to 24 s.
	h.advance(17 * time.Second)
	h.expectEventCount(gangpb.EventHostFailed, 1)
}

func TestTimeOfStalledLeaderDoesNotCount(t *testing.T) {
	h := newHarness(t, 3)
	h.advance(15 * time.Second)
	h.now = h.now.Add(time.Minute)
	h.core.Tick(h.now)
	h.flush()
	h.expectEventCount(gangpb.EventHostFailed, 0)
}

func TestHeartbeatsStoreNothing(t *testing.T) {
	h := newHarness(t, 3)
	h.run(newSpec(4))
	h.advance(leader.TickInterval) // The holders confirm the commit's record.
	trace := h.trace.Sum(nil)
	h.advance(time.Minute)
	if !bytes.Equal(trace, h.trace.Sum(nil)) {
		t.Error("a minute of heartbeats had effects")
	}
}

func TestReturningHostIsToldToKillStaleRanks(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newSpec(4))
	a := h.agents[job.GetCoordinator()]
	a.state = agentPaused
	h.advance(5 * time.Second)
	a.state = agentRunning
	h.advance(time.Second)
	h.expectJob(job, "recovering", 2, "no answer")
	if len(a.directive.GetIncarnations())+len(a.directive.GetJobs()) > 0 {
		t.Errorf("directive is %v, expected no incarnation", a.directive)
	}
}

func TestColdStartWaitsForSlowHosts(t *testing.T) {
	h := newHarness(t, 4)
	job := h.run(newSpec(4))
	slow := job.GetRanks()[3].GetHost()
	for _, name := range h.names {
		h.restart(name, false)
	}
	h.crash(slow)
	h.failOver()
	h.advance(8 * time.Second)
	h.expectJob(job, "recovering", 1, "waiting to hear from host "+slow)
	h.restart(slow, false)
	h.advance(100 * time.Millisecond)
	if hosts := listHosts(h.expectJob(job, "recovering", 2, "")); !slices.Equal(hosts, listHosts(job)) {
		t.Errorf("ranks moved from %v to %v", listHosts(job), hosts)
	}
	// Holders verify their copies, and no other host gets one.
	h.completeCopies()
	h.expectEventCount(gangpb.EventReplicaRepaired, 0)
	h.expectEventCount(gangpb.EventHostFailed, 0)
}

func TestConfiguredFailureTimeout(t *testing.T) {
	h := newHarness(t, 3)
	h.failureTimeout = 20 * time.Second
	h.failOver()
	h.advance(time.Minute)
	h.expectFailureTimeout("host-0", h.failureTimeout)
	h.agents["host-1"].state = agentPaused
	h.advance(19 * time.Second)
	h.expectEventCount(gangpb.EventHostFailed, 0)
	h.advance(2 * time.Second)
	h.expectEventCount(gangpb.EventHostFailed, 1)
}

func (h *harness) expectFailureTimeout(name string, expected time.Duration) {
	h.t.Helper()
	if timeout := h.agents[name].directive.GetFailureTimeout().AsDuration(); timeout != expected {
		h.t.Fatalf("the failure timeout of %s is %v, expected %v", name, timeout, expected)
	}
}

func (h *harness) pauseAgents(names []string, duration time.Duration) {
	for _, name := range names {
		h.agents[name].state = agentPaused
	}
	h.advance(duration)
	for _, name := range names {
		h.agents[name].state = agentRunning
	}
	h.advance(time.Second)
}

func TestOverloadExtendsTheTimeouts(t *testing.T) {
	h := newHarness(t, 40)
	job := h.run(newSpec(1))
	h.advance(15 * time.Second)
	h.pauseAgents(h.names[10:13], 2100*time.Millisecond)
	h.pauseAgents(h.names[20:21], 8*time.Second)
	h.expectEventCount(gangpb.EventHostFailed, 0)
	h.expectFailureTimeout(job.GetCoordinator(), 12*time.Second)

	h.advance(30 * time.Second)
	h.expectFailureTimeout(job.GetCoordinator(), 3*time.Second)
	h.pauseAgents(h.names[20:21], 4*time.Second)
	h.expectEventCount(gangpb.EventHostFailed, 1)
}

func TestSilenceOfManyHostsGetsMoreTime(t *testing.T) {
	h := newHarness(t, 40)
	h.advance(15 * time.Second)
	h.pauseAgents(h.names[:5], 6*time.Second)
	h.expectEventCount(gangpb.EventHostFailed, 0)
}

func TestRepeatedRestartsExtendTheTimeoutUntilACommit(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newSpec(1))
	for _, seconds := range []time.Duration{3, 3, 6, 12, 24, 24} {
		h.reportBrokenLinks(job, job.GetCoordinator(), "host-2")
		h.advance(6 * time.Second)
		job = h.getJob(job.GetId())
		h.expectFailureTimeout(job.GetCoordinator(), seconds*time.Second)
	}
	h.commit(job)
	h.advance(time.Second)
	h.expectFailureTimeout(job.GetCoordinator(), 3*time.Second)
}
