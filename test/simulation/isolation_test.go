package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

const isolationSeedCount = 200

// isolateLeader cuts the manager that leads off from hosts. It still reaches the other managers.
func (s *simulation) isolateLeader(hosts []*host, duration time.Duration) {
	s.recordFault("leader isolation", "from %d hosts for %v", len(hosts), duration)
	for _, h := range hosts {
		s.blockLink(&h.node, &s.leaderNode, duration)
		// TCP delivers no report for long without acknowledgements, so a block of either direction stops them.
		h.blockedUntil[s.leaderNode.index] = max(h.blockedUntil[s.leaderNode.index], s.now+duration)
	}
}

// transferLeadership follows a resignation. The successor is another machine, with intact links.
func (s *simulation) transferLeadership() {
	s.stopLeader(true, s.drawDuration(time.Millisecond, 200*time.Millisecond))
	for _, h := range s.hosts {
		h.blockedUntil[s.leaderNode.index], s.leaderNode.blockedUntil[h.index] = h.lacksManagersUntil, h.lacksManagersUntil
	}
}

func (s *scenario) expectCount(eventType string, expected int) {
	if s.counts[eventType] != expected {
		s.reportViolation("%d events of type %s, expected %d", s.counts[eventType], eventType, expected)
	}
}

func TestIsolatedLeaderResignsAndEvictsNoHost(t *testing.T) {
	runScenario(t, 0, func(s *scenario) {
		s.isolateLeader(s.hosts[:s.drawInteger(maxHostCount/2+1, maxHostCount)], forever)
		s.runFor(time.Minute)
		s.expectCount(gangpb.EventLeaderResigned, 1)
		s.expectCount(gangpb.EventHostFailed, 0)
	})
}

func TestIsolationThatEndsNearTheTimeoutEvictsNoHost(t *testing.T) {
	runScenario(t, 0, func(s *scenario) {
		s.isolateLeader(s.hosts, s.drawDuration(7*time.Second, 11*time.Second))
		s.runFor(time.Minute)
		s.expectCount(gangpb.EventHostFailed, 0)
	})
}

func TestLossOfMostHostsCostsOneResignation(t *testing.T) {
	runScenario(t, 1, func(s *scenario) {
		coordinator, peers, idle := s.getHosts()
		lostHosts := append(peers, coordinator, idle[0])
		for _, h := range lostHosts {
			s.crashHost(h, true, time.Minute)
		}
		s.runFor(21 * time.Second)
		s.expectCount(gangpb.EventLeaderResigned, 1)
		s.expectCount(gangpb.EventHostFailed, len(lostHosts))
	})
}

// The random faults are too short for a resignation, so these schedules add a longer one to them.
func TestSchedulesWithAnIsolatedLeader(t *testing.T) {
	resignationCount := 0
	for seed := range uint64(isolationSeedCount) {
		s := newSchedule(seed, true)
		s.scheduleRandomly(1, func() { s.isolateLeader(s.hosts[s.drawInteger(0, 1):], s.drawDuration(8*time.Second, 30*time.Second)) })
		if s.runToCompletion(); s.violation != nil {
			t.Fatalf("seed %d: %v\n%s", seed, s.violation, strings.Join(s.trace, "\n"))
		}
		resignationCount += s.counts[gangpb.EventLeaderResigned]
	}
	if resignationCount < isolationSeedCount/4 {
		t.Errorf("%d schedules had %d resignations, expected at least %d", isolationSeedCount, resignationCount, isolationSeedCount/4)
	}
}
