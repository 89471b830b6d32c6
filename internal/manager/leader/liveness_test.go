package leader_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/manager/leader"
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
	h.advance(2 * time.Second)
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
	if hosts := listHosts(h.expectJob(job, "recovering", 2, "")); !slices.Equal(hosts, listHosts(job)) || slices.ContainsFunc(h.calls, isCopy) {
		t.Errorf("ranks moved from %v to %v, or images are copied: %v", listHosts(job), hosts, h.calls)
	}
	h.expectEventCount(gangpb.EventHostFailed, 0)
}
