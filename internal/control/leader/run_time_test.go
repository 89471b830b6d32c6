package leader_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
)

func (h *harness) reportUnpausedTime(job *gangpb.Job, unpausedTime time.Duration) {
	progress := &gangpb.JobProgress{Incarnation: job.GetIncarnation(), TimeAccount: &gangpb.TimeAccount{UnpausedSeconds: unpausedTime.Seconds()}}
	report := &gangpb.HostReport{Progress: map[string]*gangpb.JobProgress{job.GetId(): progress}}
	h.check(h.core.Report(job.GetCoordinator(), h.agents[job.GetCoordinator()].session, report))
}

func (h *harness) expectStopRequest(job *gangpb.Job, isExpected bool) {
	h.t.Helper()
	if request := h.getJob(job.GetId()).GetStopRequest(); (request != nil) != isExpected {
		h.t.Fatalf("stop request is %v, expected one: %t", request, isExpected)
	}
}

func TestTimeLimitFollowsTheCoordinatorsClock(t *testing.T) {
	h := newHarness(t, 2)
	spec := newSpec(2)
	spec.TimeLimit, spec.WarningSignal = durationpb.New(10*time.Second), &gangpb.WarningSignal{Number: 10, LeadTime: durationpb.New(5 * time.Second)}
	job := h.run(spec)
	for second := range 20 {
		if h.reportUnpausedTime(job, 4500*time.Millisecond); second == 10 {
			h.failOver()
		}
		h.advance(time.Second)
	}
	h.expectStopRequest(job, false)
	h.expectEventCount(gangpb.EventTimeLimitWarning, 1)
	for second := 5; second < 10; second++ {
		h.expectStopRequest(job, false)
		h.reportUnpausedTime(job, time.Duration(second)*time.Second)
		h.advance(time.Second)
	}
	h.advance(100 * time.Millisecond)
	h.expectStopRequest(job, true)
}

func TestReportBeyondTheTimeLimitStopsAJobWithoutAWarning(t *testing.T) {
	h, spec := newHarness(t, 2), newSpec(2)
	spec.TimeLimit = durationpb.New(10 * time.Second)
	job := h.run(spec)
	h.reportUnpausedTime(job, 10*time.Second)
	h.advance(100 * time.Millisecond)
	h.expectStopRequest(job, true)
}

func TestLeadTimePassesOnlyWhileTheJobIsReported(t *testing.T) {
	for _, lastReported := range []time.Duration{time.Second, 14500 * time.Millisecond} {
		h, spec := newHarness(t, 2), newSpec(2)
		spec.TimeLimit, spec.WarningSignal = durationpb.New(25*time.Second), &gangpb.WarningSignal{Number: 10, LeadTime: durationpb.New(10 * time.Second)}
		job := h.run(spec)
		h.reportUnpausedTime(job, lastReported)
		h.advance(time.Second)
		for second := 40; second < 49; second++ {
			h.reportUnpausedTime(job, time.Duration(second)*time.Second)
			if h.advance(500 * time.Millisecond); second == 44 {
				h.failOver()
			}
			h.expectSignals(job, 10)
			h.expectStopRequest(job, false)
		}
		h.advance(10 * time.Second)
		h.expectStopRequest(job, true)
	}
}

func TestRollbackTurnsTheRunningTimeBack(t *testing.T) {
	h := newHarness(t, 4)
	spec := newSpec(2)
	spec.TimeLimit = durationpb.New(time.Minute)
	job := h.run(spec)
	h.commitAt(job, 10*time.Second, 0, nil)
	h.reportUnpausedTime(job, 50*time.Second)
	h.crash(job.GetCoordinator())
	h.advance(3 * time.Second)
	job = h.expectJob(job, "recovering", 2, "")
	h.check(h.reportStarted(job))
	h.advance(45 * time.Second)
	h.expectStopRequest(job, false)
	h.advance(6 * time.Second)
	h.expectStopRequest(job, true)
}

func TestNewLeaderLetsACanceledJobWaitForItsOutage(t *testing.T) {
	h := newHarness(t, 2)
	job := h.runWithWorkAtRisk(newSpec(4))
	silentHost := map[string]string{"host-0": "host-1", "host-1": "host-0"}[job.GetCoordinator()]
	h.agents[silentHost].state = agentPaused
	waitInOutage := func(start, end time.Duration) {
		for duration := start; duration < end; duration += time.Second {
			h.advance(time.Second)
			outage := &gangpb.Outage{Duration: durationpb.New(duration), SilentHosts: []string{silentHost}}
			report := &gangpb.HostReport{Progress: map[string]*gangpb.JobProgress{job.GetId(): {Incarnation: 1, Outage: outage}}}
			h.check(h.core.Report(job.GetCoordinator(), h.agents[job.GetCoordinator()].session, report))
		}
	}
	waitInOutage(0, 2*time.Minute)
	h.check(h.core.CancelJob(admin, job.GetId()))
	h.flush()
	h.failOver()
	waitInOutage(120*time.Second, 170*time.Second)
	h.expectJob(job, "running", 1, "")
	waitInOutage(170*time.Second, 190*time.Second)
	h.expectJob(job, "canceled", 1, "")
}
