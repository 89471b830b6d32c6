package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

const scenarioSeedCount = 40

// scenario is a schedule with no random fault: one job, with one rank on each of three of six hosts.
type scenario struct {
	*simulation
	job *job
}

// runScenario calls script once the job has a checkpoint, for several seeds. The job must then finish
// after restartCount restarts.
func runScenario(t *testing.T, restartCount int, script func(*scenario)) {
	for seed := range uint64(scenarioSeedCount) {
		s := newScenario(seed, noWait, &job{rankCount: 3, stepCount: 60, interval: 10 * time.Second})
		script(s)
		s.finish(t, seed, restartCount)
	}
}

// newScenario returns once j, of which only the sizes and the interval are set, has a checkpoint.
func newScenario(seed uint64, evictionTimeout time.Duration, j *job) *scenario {
	s := &scenario{simulation: newSimulation(seed, maxHostCount, evictionTimeout, true), job: j}
	s.rates, s.slotsPerHost, s.maxDiskTime = faultRates{}, 1, 20*time.Millisecond
	j.name, j.coordinatedIncarnations, s.jobs = "job", map[uint64]bool{}, []*job{j}
	j.setStepCount(j.stepCount)
	s.schedule(nil, warmupPeriod, func() { s.submitJob(j) })
	s.runUntil("a checkpoint", 10*time.Second, func() bool { return j.committed.GetId() > 0 })
	return s
}

// finish requires that all jobs end, after restartCount restarts.
func (s *scenario) finish(t *testing.T, seed uint64, restartCount int) {
	s.runToCompletion()
	if count := s.counts[gangpb.EventJobRestarted]; count != restartCount {
		s.reportViolation("the job restarted %d times, expected %d", count, restartCount)
	}
	if s.violation != nil {
		t.Fatalf("seed %d: %v\n%s", seed, s.violation, strings.Join(s.trace, "\n"))
	}
}

// runUntil reports a violation unless condition holds within timeout of simulated time.
func (s *scenario) runUntil(description string, timeout time.Duration, condition func() bool) {
	for deadline := s.now + timeout; s.violation == nil && !condition(); s.runNextEvent() {
		if s.now > deadline {
			s.reportViolation("%v passed without %s", timeout, description)
		}
	}
}

func (s *scenario) runUntilCommand(matches func(*workerpb.Command) bool) {
	hasArrived := false
	s.onCommand = func(_ *host, command *workerpb.Command) { hasArrived = hasArrived || matches(command) }
	s.runUntil("the command", time.Second, func() bool { return hasArrived })
}

func (s *scenario) runUntilRecovered(timeout time.Duration) {
	s.runUntil("a recovery", timeout, func() bool { return s.counts[gangpb.EventJobRecovered] > 0 })
}

func (s *scenario) runsOn(h *host) bool {
	return slices.ContainsFunc(s.listRanks(), func(r *rank) bool { return r.host == h && r.isRunning })
}

// getHosts returns the coordinator's host, those of the other two ranks, and those with no rank.
func (s *scenario) getHosts() (coordinator *host, peers, idle []*host) {
	for _, h := range s.hosts {
		switch {
		case h.name == s.job.stored.Coordinator:
			coordinator = h
		case s.findRankIndex(h) >= 0:
			peers = append(peers, h)
		default:
			idle = append(idle, h)
		}
	}
	return coordinator, peers, idle
}

func (s *scenario) findRankIndex(h *host) int {
	return slices.IndexFunc(s.job.stored.Ranks, func(placement *gangpb.RankPlacement) bool { return placement.Host == h.name })
}

func (s *scenario) migrate(source, destination *host) {
	fence := &gangpb.JobIncarnation{JobId: s.job.id, Incarnation: s.job.stored.Incarnation}
	s.sendTask(s.job, "migrate", &gangpb.MigrateRequest{Job: fence, Ranks: []uint32{uint32(s.findRankIndex(source))}, Destination: destination.name})
}

func isFinalReceive(command *workerpb.Command) bool { return command.GetReceive().GetFinal() }
func isPlace(command *workerpb.Command) bool        { return command.GetPlace() != nil }

func TestFailureOfHostWithoutRanksRestartsNothing(t *testing.T) {
	runScenario(t, 0, func(s *scenario) {
		_, _, idle := s.getHosts()
		s.crashHost(drawElement(&s.engine, idle), s.drawBool(0.5), time.Minute)
	})
}

func TestFailureOfDestinationRestartsNothing(t *testing.T) {
	runScenario(t, 0, func(s *scenario) {
		_, peers, idle := s.getHosts()
		s.migrate(peers[0], idle[0])
		s.runUntilCommand(isFinalReceive)
		s.crashHost(idle[0], s.drawBool(0.5), time.Minute)
		s.runUntil("the source's resumption", 2*time.Second, func() bool { return s.runsOn(peers[0]) })
	})
}

func TestMigrationAvoidsHostThatCannotReachAPeer(t *testing.T) {
	runScenario(t, 0, func(s *scenario) {
		_, peers, idle := s.getHosts()
		s.blockLink(&idle[0].node, &peers[1].node, forever)
		s.migrate(peers[0], idle[0])
		s.runUntil("an abort", 5*time.Second, func() bool { return s.counts[gangpb.EventMigrationAborted] > 0 })
	})
}

func TestGangRunsWhileManagersStallInThePlacementCommit(t *testing.T) {
	runScenario(t, 0, func(s *scenario) {
		_, peers, idle := s.getHosts()
		s.migrate(peers[0], idle[0])
		s.runUntilCommand(isFinalReceive)
		s.pauseLeader(6 * time.Second)
		s.runUntil("the destination's start", time.Second, func() bool { return s.runsOn(idle[0]) })
	})
}

func TestRefusedPlacementRestartsAGangThatHasResumed(t *testing.T) {
	runScenario(t, 1, func(s *scenario) {
		coordinator, peers, idle := s.getHosts()
		s.migrate(peers[0], idle[0])
		s.runUntilCommand(isFinalReceive)
		// The leader drops the reservation, as for a destination that it cannot reach, before the commit arrives.
		coordinator.blockedUntil[s.leaderNode.index] = s.now + time.Second
		s.leaderNode.blockedUntil[idle[0].index] = s.now + 5*time.Second
		s.runUntil("the destination's start", time.Second, func() bool { return s.runsOn(idle[0]) })
		fence := &gangpb.JobIncarnation{JobId: s.job.id, Incarnation: s.job.stored.Incarnation}
		s.runOnLeader(func(core *leader.Core) {
			_ = core.FinishMigration(coordinator.name, &gangpb.FinishMigrationRequest{Job: fence, Operation: s.job.stored.Migration.Operation})
		})
		s.runUntilRecovered(10 * time.Second)
	})
}

func TestDrainedHostMayStopAfterAFailoverInItsLastMigration(t *testing.T) {
	runScenario(t, 0, func(s *scenario) {
		_, peers, _ := s.getHosts()
		source := peers[0]
		s.runOnLeader(func(core *leader.Core) { _ = core.SetDraining(source.name, true) })
		s.runUntilCommand(isPlace)
		// The source is still needed while this peer has not replaced its streams.
		s.pauseHost(peers[1], 1400*time.Millisecond)
		s.crashLeader(0)
		s.runUntil("the drain's end", 20*time.Second, func() bool { return s.counts[gangpb.EventHostDrained] > 0 })
		if source.agent.usedSlotCount > 0 {
			s.reportViolation("%s is drained while it has a VM", source.name)
		}
		s.crashHost(source, false, time.Second)
		s.runUntil("the host's return", 5*time.Second, func() bool { return s.counts[gangpb.EventHostJoined] > len(s.hosts) })
		if s.counts[gangpb.EventHostFailed] > 0 {
			s.reportViolation("the restart of the drained agent counts as a failure")
		}
	})
}

func TestSourceFreesItsSlotWhenTheIncarnationEnds(t *testing.T) {
	runScenario(t, 1, func(s *scenario) {
		coordinator, peers, idle := s.getHosts()
		s.migrate(peers[0], idle[0])
		s.runUntilCommand(isPlace)
		s.crashHost(coordinator, false, time.Minute)
		s.runUntil("a free slot on the source", time.Second, func() bool { return peers[0].agent.findWorker(incarnation{s.job, 1}) == nil })
	})
}

func TestPartitionThatTheLeaderCannotSeeCostsOneRestart(t *testing.T) {
	for name, partition := range map[string]func(s *scenario, coordinator *host, peers []*host){
		"coordinator from a peer": func(s *scenario, coordinator *host, peers []*host) {
			s.blockLink(&coordinator.node, &peers[0].node, forever)
		},
		"two peers":            func(s *scenario, _ *host, peers []*host) { s.blockLink(&peers[0].node, &peers[1].node, forever) },
		"coordinator from all": func(s *scenario, coordinator *host, _ []*host) { s.isolateFromPeers(coordinator, forever) },
		"peer from all":        func(s *scenario, _ *host, peers []*host) { s.isolateFromPeers(peers[0], forever) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, func(s *scenario) {
				coordinator, peers, _ := s.getHosts()
				partition(s, coordinator, peers)
				s.runUntilRecovered(5 * time.Second)
			})
		})
	}
}

func TestSourceFreesItsSlotWhenItReturnsFromAPartition(t *testing.T) {
	runScenario(t, 1, func(s *scenario) {
		coordinator, _, idle := s.getHosts()
		s.migrate(coordinator, idle[0])
		s.runUntilCommand(isFinalReceive)
		coordinator.blockedUntil[s.leaderNode.index], s.leaderNode.blockedUntil[coordinator.index] = s.now+5*time.Second, s.now+5*time.Second
		s.runUntil("the host's return", 10*time.Second, func() bool { return s.counts[gangpb.EventHostJoined] > len(s.hosts) })
		s.runUntil("a free slot on the source", 4*time.Second, func() bool { return coordinator.agent.findWorker(incarnation{s.job, 1}) == nil })
	})
}
