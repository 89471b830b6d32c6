package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

const (
	grayScheduleCount = 400
	// stopTimeout is that of a stopping agent.
	stopTimeout = 30 * time.Second
)

// hostCondition holds the times until which a host is alive but faulty.
type hostCondition struct {
	checkFailsUntil, diskFailsUntil, linkLosesUntil time.Duration
}

func (a *agent) buildHealth() *gangpb.HostHealth {
	health, condition := &gangpb.HostHealth{DiskId: a.host.name, IsStopping: a.stopDowntime > 0}, a.host.condition
	if a.now < condition.checkFailsUntil {
		health.Faults = append(health.Faults, &gangpb.HostFault{Kind: gangpb.FaultHealthCheck, Reason: "its check fails"})
	}
	if a.now < condition.diskFailsUntil {
		health.Faults = append(health.Faults, &gangpb.HostFault{Kind: gangpb.FaultDiskFailed, Reason: "its disk fails"})
	}
	for _, peer := range a.hosts {
		if lossRatio := a.measureLink(peer).LossRatio; lossRatio > 0 && peer != a.host && a.usedSlotCount > 0 && peer.agent != nil && peer.agent.usedSlotCount > 0 {
			health.StreamPaths = append(health.StreamPaths, &gangpb.StreamPath{Peer: peer.name, LossRatio: lossRatio})
		}
	}
	return health
}

func (a *agent) measureLink(peer *host) *gangpb.LinkMeasurement {
	if a.now < max(a.host.condition.linkLosesUntil, peer.condition.linkLosesUntil) {
		return &gangpb.LinkMeasurement{BytesPerSecond: 1e7, LossRatio: 0.05, IsNetworkLimited: true}
	}
	return &gangpb.LinkMeasurement{BytesPerSecond: 1e9}
}

// stopAgent models SIGTERM, and a new start after downtime.
func (s *simulation) stopAgent(h *host, downtime time.Duration) {
	if a := h.agent; a != nil && a.stopDowntime == 0 {
		s.recordFault("agent stop", "%s for %v", h.name, downtime)
		a.stopDowntime = downtime
		s.schedule(a.process, stopTimeout, func() { s.crashHost(h, false, downtime) })
	}
}

func (a *agent) stopIfPermitted(directive *gangpb.HealthDirective) {
	if !directive.GetMayStop() {
		return
	}
	if a.stopDowntime == 0 {
		a.reportViolation("%s may stop, but was not asked to", a.host.name)
	}
	a.repeat(a.process, 20*time.Millisecond, func() bool {
		if len(a.assigned) > 0 || a.usedSlotCount == 0 {
			a.crashHost(a.host, false, a.stopDowntime)
		}
		return true
	})
}

func (s *simulation) failDisk(h *host, duration time.Duration) {
	s.recordFault("failed disk", "%s for %v", h.name, duration)
	h.condition.diskFailsUntil, h.store.fullUntil = s.now+duration, s.now+duration
}

func (s *simulation) injectGrayFault(h *host) {
	duration := s.drawDuration(time.Second, 20*time.Second)
	switch s.random.IntN(5) {
	case 0:
		s.recordFault("failed health check", "%s for %v", h.name, duration)
		h.condition.checkFailsUntil = s.now + duration
	case 1:
		s.failDisk(h, duration)
	case 2:
		s.recordFault("lossy link", "%s for %v", h.name, duration)
		h.condition.linkLosesUntil = s.now + duration
	default:
		s.stopAgent(h, duration)
	}
}

func (s *simulation) countQuarantinedHosts() (count int) {
	for _, record := range s.stored.hosts {
		if record.GetQuarantine() != nil {
			count++
		}
	}
	return count
}

func TestSchedulesWithGrayFaults(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(grayScheduleCount) {
		s := newSchedule(seed+1, true)
		s.scheduleRandomly(s.drawInteger(1, 6), func() { s.injectGrayFault(drawElement(&s.engine, s.hosts)) })
		s.repeat(nil, tickPeriod, func() bool {
			if count := s.countQuarantinedHosts(); count > len(s.hosts)/2 {
				s.reportViolation("quarantine: %d of %d hosts, expected at most half", count, len(s.hosts))
			}
			return true
		})
		if s.runToCompletion(); s.violation != nil {
			t.Fatalf("seed %d: %v\n%s", seed+1, s.violation, strings.Join(s.trace[max(0, len(s.trace)-traceLineCount):], "\n"))
		}
		for kind, count := range s.counts {
			counts[kind] += count
		}
	}
	for _, kind := range []string{gangpb.EventHostQuarantined, gangpb.EventHostReleased, gangpb.EventHostStopped} {
		if counts[kind] < grayScheduleCount/20 {
			t.Errorf("%d events of type %s, expected at least %d", counts[kind], kind, grayScheduleCount/20)
		}
	}
}

func TestRanksLeaveAFaultyHostWithoutARestartAndItReturns(t *testing.T) {
	for name, inject := range map[string]func(*scenario, *host){
		"health check": func(s *scenario, h *host) { h.condition.checkFailsUntil = s.now + 10*time.Second },
		"disk":         func(s *scenario, h *host) { s.failDisk(h, 10*time.Second) },
		"link":         func(s *scenario, h *host) { h.condition.linkLosesUntil = s.now + 10*time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 0, func(s *scenario) {
				_, peers, _ := s.getHosts()
				inject(s, peers[0])
				s.runUntil("the rank's move", 8*time.Second, func() bool { return s.findRankIndex(peers[0]) < 0 })
				s.runUntil("the host's return", time.Minute, func() bool { return s.countQuarantinedHosts() == 0 })
				if count := s.counts[gangpb.EventHostQuarantined]; count != 1 {
					s.reportViolation("%d quarantines, expected 1", count)
				}
			})
		})
	}
}

func TestFaultOfEveryHostMovesNoRank(t *testing.T) {
	runScenario(t, 0, func(s *scenario) {
		for _, h := range s.hosts {
			h.condition = hostCondition{checkFailsUntil: forever, linkLosesUntil: forever}
		}
		s.runUntil("the job's end", 2*time.Minute, func() bool { return s.job.stored.GetState().IsFinal() })
		if count := s.counts[gangpb.EventHostQuarantined] + s.counts[gangpb.EventMigrationStarted]; count > 0 {
			s.reportViolation("%d quarantines and moves, expected none", count)
		}
	})
}

// runStops stops the agents of hosts, and requires that no incarnation ends with unsaved work.
func (s *scenario) runStops(hosts ...*host) {
	for _, h := range hosts {
		s.stopAgent(h, 5*time.Second)
	}
	if s.drawBool(0.3) {
		s.schedule(nil, s.drawDuration(0, time.Second), func() { s.crashLeader(s.drawDuration(0, time.Second)) })
	}
	s.runUntil("the agents' stops", stopTimeout/2, func() bool {
		return !slices.ContainsFunc(hosts, func(h *host) bool { return h.agent != nil && h.agent.stopDowntime > 0 })
	})
	s.runUntil("the job's next step", 20*time.Second, func() bool {
		return s.job.stored.GetState() == gangpb.JobState_JOB_STATE_RUNNING && !slices.ContainsFunc(s.hosts, func(h *host) bool { return h.agent == nil })
	})
	if incarnation := s.stored.jobs[s.job.id].GetRolledBackIncarnation(); incarnation != 0 {
		s.reportViolation("incarnation %d was rolled back", incarnation)
	}
}

func TestStopOfAgentsLosesNoWork(t *testing.T) {
	for name, test := range map[string]struct {
		restartCount int
		selectHosts  func(coordinator *host, peers, idle []*host) []*host
	}{
		"two peers":          {0, func(_ *host, peers, _ []*host) []*host { return peers }},
		"the coordinator":    {1, func(coordinator *host, _, _ []*host) []*host { return []*host{coordinator} }},
		"a peer, and spares": {1, func(_ *host, peers, idle []*host) []*host { return append(idle, peers[0]) }},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, test.restartCount, func(s *scenario) { s.runStops(test.selectHosts(s.getHosts())...) })
		})
	}
}
