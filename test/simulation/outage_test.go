package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/liveness"
	"github.com/gang-cluster/gang/internal/control/leader"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

const (
	outageSeedCount = 8
	// maxWait is the wait of a job with at least that much work at risk.
	maxWait = liveness.DefaultEvictionTimeout
	// maxResumeDelay separates the end of an outage from the next step, and maxRestartDelay an eviction from the recovery.
	maxResumeDelay  = 3 * time.Second
	maxRestartDelay = 2 * time.Second
)

// runOutageScenario calls script once a job with the default interval and timeouts has workAtRisk. It has one rank on
// each of rankCount of six hosts. The job must then finish after restartCount restarts.
func runOutageScenario(t *testing.T, rankCount int, workAtRisk time.Duration, restartCount int, script func(*scenario)) {
	for seed := range uint64(outageSeedCount) {
		s := newScenario(seed, maxWait, &job{rankCount: rankCount, stepCount: int((workAtRisk + 40*time.Second) / stepPeriod), interval: 10 * time.Minute})
		s.runFor(workAtRisk)
		script(s)
		s.faultEndTime = max(s.faultEndTime, s.now)
		s.finish(t, seed, restartCount)
	}
}

// partition blocks the links between two sides, each in a random direction or in both.
func (s *simulation) partition(side, otherSide []*node, duration time.Duration) {
	s.recordFault("outage", "%d nodes from %d for %v", len(side), len(otherSide), duration)
	s.faultEndTime = max(s.faultEndTime, s.now+duration)
	for _, a := range side {
		for _, b := range otherSide {
			s.blockLink(a, b, duration)
			if b == &s.leaderNode && a != b {
				// TCP delivers no report for long without acknowledgements.
				a.blockedUntil[b.index] = max(a.blockedUntil[b.index], s.now+duration)
			}
		}
	}
}

func listNodes(hosts ...*host) (nodes []*node) {
	for _, h := range hosts {
		nodes = append(nodes, &h.node)
	}
	return nodes
}

// isolateHosts separates hosts, which still reach each other, from all other nodes.
func (s *simulation) isolateHosts(duration time.Duration, hosts ...*host) {
	others := slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return slices.Contains(hosts, h) })
	s.partition(listNodes(hosts...), listNodes(others...), duration)
	s.separateFromManagers(duration, hosts...)
}

func (s *simulation) separateFromManagers(duration time.Duration, hosts ...*host) {
	s.partition(listNodes(hosts...), []*node{&s.leaderNode}, duration)
	for _, h := range hosts {
		h.lacksManagersUntil = max(h.lacksManagersUntil, s.now+duration)
	}
}

func (s *simulation) interruptNetwork(duration time.Duration) {
	s.partition(listNodes(s.hosts...), listNodes(s.hosts...), duration)
	s.separateFromManagers(duration, s.hosts...)
}

// outages are the faults that stop the scenario's job and destroy nothing.
var outages = map[string]func(s *scenario, duration time.Duration){
	"host":             func(s *scenario, duration time.Duration) { s.isolateHosts(duration, s.getPeer()) },
	"paused host":      func(s *scenario, duration time.Duration) { s.pauseHost(s.getPeer(), duration) },
	"coordinator host": func(s *scenario, duration time.Duration) { s.isolateHosts(duration, s.getCoordinator()) },
	"rack": func(s *scenario, duration time.Duration) {
		_, peers, idle := s.getHosts()
		s.isolateHosts(duration, peers[0], idle[0])
	},
	"link between peers": func(s *scenario, duration time.Duration) {
		_, peers, _ := s.getHosts()
		s.blockLink(&peers[0].node, &peers[1].node, duration)
	},
	"link of the coordinator": func(s *scenario, duration time.Duration) {
		s.blockLink(&s.getCoordinator().node, &s.getPeer().node, duration)
	},
	"network": func(s *scenario, duration time.Duration) { s.interruptNetwork(duration) },
	"network without a quorum": func(s *scenario, duration time.Duration) {
		s.interruptNetwork(duration)
		s.stopLeader(true, duration)
	},
}

// managerFaults leave the scenario's job running.
var managerFaults = map[string]func(s *scenario, duration time.Duration){
	"all managers":         func(s *scenario, duration time.Duration) { s.crashLeader(duration) },
	"leader from hosts":    func(s *scenario, duration time.Duration) { s.isolateLeader(s.hosts, duration) },
	"managers from hosts":  func(s *scenario, duration time.Duration) { s.separateFromManagers(duration, s.hosts...) },
	"managers from a peer": func(s *scenario, duration time.Duration) { s.separateFromManagers(duration, s.getPeer()) },
	"managers from the coordinator": func(s *scenario, duration time.Duration) {
		s.separateFromManagers(duration, s.getCoordinator())
	},
	"managers from a minority": func(s *scenario, duration time.Duration) {
		s.separateFromManagers(duration, s.getCoordinator(), s.getPeer())
	},
	"leader's power while the timeouts are extended": func(s *scenario, duration time.Duration) {
		_, _, idle := s.getHosts()
		s.isolateHosts(8*time.Second, idle...)
		s.runFor(12 * time.Second)
		s.stopLeader(true, time.Second)
	},
}

func (s *scenario) getCoordinator() *host { return s.hostsByName[s.job.stored.Coordinator] }

func (s *scenario) getPeer() *host {
	_, peers, _ := s.getHosts()
	return peers[0]
}

func (s *scenario) sumSteps() (sum int) {
	for _, r := range s.listRanks() {
		if r.target.job == s.job && r.target.isCurrent() {
			sum += r.state.step
		}
	}
	return sum
}

func (s *scenario) runUntilStep(timeout time.Duration) {
	initial := s.sumSteps()
	s.runUntil("a step of every rank", timeout, func() bool { return s.sumSteps() >= initial+s.job.rankCount })
}

func (s *scenario) getJobView() (view *gangpb.Job) {
	s.runOnLeader(func(core *leader.Core) { view, _ = core.GetJob(admin, s.job.id) })
	return view
}

func (s *scenario) getHostView(h *host) (view *gangpb.Host) {
	s.runOnLeader(func(core *leader.Core) { view, _ = core.GetHost(h.name) })
	return view
}

// runWithoutRestart lets duration pass, in which the first incarnation must stay placed.
func (s *scenario) runWithoutRestart(duration time.Duration) {
	if s.runFor(duration); !(incarnation{s.job, 1}).isCurrent() {
		s.reportViolation("needless rollback: %s", s.job.stored.Reason)
	}
}

func runEach(t *testing.T, faults map[string]func(*scenario, time.Duration), run func(*testing.T, func(*scenario, time.Duration))) {
	for _, name := range slices.Sorted(maps.Keys(faults)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, faults[name])
		})
	}
}

func TestOutageCostsOnlyItsDuration(t *testing.T) {
	runEach(t, outages, func(t *testing.T, inject func(*scenario, time.Duration)) {
		runOutageScenario(t, 3, maxWait, 0, func(s *scenario) {
			duration := s.drawDuration(5*time.Second, maxWait-maxResumeDelay)
			inject(s, duration)
			s.runWithoutRestart(duration)
			s.runUntilStep(maxResumeDelay)
			s.runWithoutRestart(20 * time.Second)
			// A paused coordinator counts nothing, and reports of a silent link lag by one probe.
			if lost := s.getJobView().GetTimeAccount().GetOutageSeconds(); lost < (duration-liveness.DefaultTimeout).Seconds()-1 || lost > (duration+maxResumeDelay).Seconds() {
				s.reportViolation("an outage of %v counts as %.1f s", duration, lost)
			}
		})
	})
}

func TestNoFaultOfTheManagersRestartsAJob(t *testing.T) {
	runEach(t, managerFaults, func(t *testing.T, inject func(*scenario, time.Duration)) {
		runOutageScenario(t, 3, 5*time.Second, 0, func(s *scenario) {
			s.job.setStepCount(int(3 * time.Minute / stepPeriod))
			inject(s, s.drawDuration(time.Minute, 2*time.Minute))
			for range 13 {
				s.runUntilStep(time.Second)
				s.runWithoutRestart(10 * time.Second)
			}
		})
	})
}

func TestWaitEqualsTheCostOfTheRollback(t *testing.T) {
	faults := maps.Clone(outages)
	maps.DeleteFunc(faults, func(name string, _ func(*scenario, time.Duration)) bool {
		return name == "rack" || name == "network" || name == "network without a quorum"
	})
	runEach(t, faults, func(t *testing.T, inject func(*scenario, time.Duration)) {
		for _, workAtRisk := range []time.Duration{20 * time.Second, 2 * maxWait} {
			runOutageScenario(t, 3, workAtRisk, 1, func(s *scenario) {
				inject(s, 2*maxWait)
				s.runWithoutRestart(min(workAtRisk, maxWait) - time.Second)
				s.runUntilRecovered(time.Second + maxRestartDelay)
			})
		}
	})
}

func TestRanksPauseDuringTheWait(t *testing.T) {
	runOutageScenario(t, 3, maxWait, 0, func(s *scenario) {
		victim := drawElement(&s.engine, []*host{s.getPeer(), s.getCoordinator()})
		s.isolateHosts(30*time.Second, victim)
		s.runPausedFor(5 * time.Second)
		if state := s.getHostView(victim).GetState(); state != gangpb.HostState_HOST_STATE_SUSPECTED || s.getHostView(victim).GetReservedCpusUsed() != 1 {
			s.reportViolation("wait: the silent host is %v, expected a suspected host with its slot", s.getHostView(victim))
		}
		s.runFor(30 * time.Second)
		s.expectCount(gangpb.EventHostSuspected, 1)
		s.expectCount(gangpb.EventHostReturned, 1)
		s.expectCount(gangpb.EventHostFailed, 0)
	})
}

// Only the two ends of a broken link know of it.
func TestCoordinatorPausesTheOtherRanks(t *testing.T) {
	runOutageScenario(t, 3, maxWait, 0, func(s *scenario) {
		outages["link between peers"](s, 30*time.Second)
		s.runPausedFor(5 * time.Second)
	})
}

// runPausedFor lets duration pass, after which no rank may run.
func (s *scenario) runPausedFor(duration time.Duration) {
	if s.runFor(duration); slices.ContainsFunc(s.listRanks(), func(r *rank) bool { return r.isRunning }) {
		s.reportViolation("wait: a rank runs")
	}
}

func TestHostThatAnswersPingsIsNotEvictedByANewLeader(t *testing.T) {
	runOutageScenario(t, 3, 5*time.Second, 0, func(s *scenario) {
		_, _, idle := s.getHosts()
		// It waits for its previous leader for as long as an overload had extended its timeout.
		idle[0].agent.failureTimeout.Set(liveness.DefaultTimeout, liveness.MaxFactor*liveness.DefaultTimeout)
		s.stopLeader(true, 0)
		s.runFor(30 * time.Second)
		s.expectCount(gangpb.EventHostReturned, 1)
		s.expectCount(gangpb.EventHostFailed, 0)
	})
}

func TestProofEndsTheWait(t *testing.T) {
	for name, downtime := range map[string]time.Duration{"refused connection": time.Minute, "new instance": 0} {
		t.Run(name, func(t *testing.T) {
			runOutageScenario(t, 3, maxWait, 1, func(s *scenario) {
				victim := s.getPeer()
				s.pauseHost(victim, time.Minute)
				s.runWithoutRestart(10 * time.Second)
				s.crashHost(victim, downtime == 0, downtime)
				s.runUntilRecovered(2*time.Second + maxRestartDelay)
			})
		})
	}
}

func TestJobWithoutSpareSlotsKeepsWaiting(t *testing.T) {
	runEach(t, outages, func(t *testing.T, inject func(*scenario, time.Duration)) {
		runOutageScenario(t, 3, 5*time.Second, 0, func(s *scenario) {
			s.addFillerJob(3)
			inject(s, 2*time.Minute)
			s.runWithoutRestart(2 * time.Minute)
			s.runUntilStep(maxResumeDelay)
		})
	})
}

func TestJobWithoutSpareSlotsGivesUpInTheEnd(t *testing.T) {
	runOutageScenario(t, maxHostCount, 5*time.Second, 1, func(s *scenario) {
		s.crashHost(s.getPeer(), true, 10*time.Minute)
		s.runWithoutRestart(8 * time.Minute)
		s.runFor(time.Minute + time.Second)
		s.expectCount(gangpb.EventHostFailed, 1)
		s.runUntilRecovered(time.Minute + maxRestartDelay)
	})
}

// addFillerJob returns a job that runs for minutes, once it has a checkpoint.
func (s *scenario) addFillerJob(rankCount int) *job {
	filler := s.submitFillerJob(rankCount)
	s.runUntil("the second job's checkpoint", 10*time.Second, func() bool { return filler.committed.GetId() > 0 })
	return filler
}

func (s *scenario) submitFillerJob(rankCount int) *job {
	filler := &job{name: fmt.Sprintf("filler-%d", len(s.jobs)), rankCount: rankCount, interval: 10 * time.Minute, coordinatedIncarnations: map[uint64]bool{}}
	filler.setStepCount(int(150 * time.Second / stepPeriod))
	s.jobs = append(s.jobs, filler)
	s.submitJob(filler)
	return filler
}

func TestFailoverDoesNotProlongTheWait(t *testing.T) {
	runOutageScenario(t, 3, maxWait, 1, func(s *scenario) {
		s.crashHost(s.getPeer(), true, 2*maxWait)
		s.runFor(maxWait / 2)
		s.crashLeader(time.Second)
		s.runWithoutRestart(maxWait/2 - time.Second)
		s.runUntilRecovered(time.Second + maxRestartDelay)
	})
}

func TestResignationDoesNotProlongTheWait(t *testing.T) {
	runOutageScenario(t, 3, maxWait, 1, func(s *scenario) {
		s.crashHost(s.getPeer(), true, 2*maxWait)
		s.runFor(maxWait / 4)
		s.isolateLeader(s.hosts, maxWait)
		s.runWithoutRestart(maxWait*3/4 - time.Second)
		s.expectCount(gangpb.EventLeaderResigned, 1)
		s.runUntilRecovered(time.Second + maxRestartDelay)
	})
}

func TestNewLeaderEstimatesTheWaitForALostCoordinator(t *testing.T) {
	runOutageScenario(t, 3, 30*time.Second, 1, func(s *scenario) {
		s.crashHost(s.getCoordinator(), true, 2*maxWait)
		s.stopLeader(false, 0)
		s.runWithoutRestart(29 * time.Second)
		s.runUntilRecovered(2*time.Second + maxRestartDelay)
	})
}

func TestHostReturnsDuringItsEviction(t *testing.T) {
	for seed := range uint64(scenarioSeedCount) {
		s := newScenario(seed, maxWait, &job{rankCount: 3, stepCount: 100, interval: 10 * time.Minute})
		s.runFor(10 * time.Second)
		s.isolateHosts(s.drawDuration(9*time.Second, 11500*time.Millisecond), drawElement(&s.engine, []*host{s.getPeer(), s.getCoordinator()}))
		s.runFor(20 * time.Second)
		s.finish(t, seed, min(s.counts[gangpb.EventJobRestarted], 1))
	}
}

func TestOutageInEachStepOfAnOperation(t *testing.T) {
	for _, step := range []string{"Freeze", "Capture", "Resume", "Save", "move Scan", "move Receive", "move Freeze", "move Capture", "move Place", "move Start"} {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			runOutageScenario(t, 3, 30*time.Second, 0, func(s *scenario) {
				_, peers, idle := s.getHosts()
				name, isMove := strings.CutPrefix(step, "move ")
				if isMove {
					s.migrate(peers[0], idle[0])
				} else {
					s.sendTask(s.job, "checkpoint", &gangpb.CheckpointRequest{Job: &gangpb.JobIncarnation{JobId: s.job.id, Incarnation: 1}})
				}
				s.runUntilCommand(func(command *workerpb.Command) bool {
					return fmt.Sprintf("%T", command.Step) == "*workerpb.Command_"+name
				})
				s.pauseHost(peers[1], 15*time.Second)
				s.runFor(15 * time.Second)
				s.runUntilStep(maxResumeDelay)
			})
		})
	}
}

func TestOutageOfASwitchoversCoordinatorOrSource(t *testing.T) {
	// A source without other ranks is no host of the job any more, so the job does not wait for it.
	for name, restartCount := range map[string]int{"coordinator": 0, "source": 1} {
		t.Run(name, func(t *testing.T) {
			runOutageScenario(t, 3, 30*time.Second, restartCount, func(s *scenario) {
				coordinator, peers, idle := s.getHosts()
				s.migrate(peers[0], idle[0])
				s.runUntilCommand(func(command *workerpb.Command) bool { return command.GetPlace() != nil })
				s.pauseHost(map[string]*host{"coordinator": coordinator, "source": peers[0]}[name], 15*time.Second)
				s.runFor(15 * time.Second)
				s.runUntilStep(maxResumeDelay)
			})
		})
	}
}

func TestOutageAtTheEndOfAJob(t *testing.T) {
	for _, name := range []string{"Stop", "Capture", "Save"} {
		t.Run(name, func(t *testing.T) {
			runOutageScenario(t, 3, 0, 0, func(s *scenario) {
				s.runUntil("the last step", time.Minute, func() bool { return s.sumSteps() == s.job.rankCount*s.job.stepCount })
				s.runUntilCommand(func(command *workerpb.Command) bool {
					return fmt.Sprintf("%T", command.Step) == "*workerpb.Command_"+name
				})
				s.pauseHost(s.getPeer(), 15*time.Second)
			})
		})
	}
}

var stopOutages = map[string]func(*scenario, time.Duration){"peer": outages["host"], "coordinator": outages["coordinator host"], "link": outages["link between peers"]}

func TestForcedCancellationDoesNotWait(t *testing.T) {
	runEach(t, stopOutages, func(t *testing.T, inject func(*scenario, time.Duration)) {
		runOutageScenario(t, 3, maxWait, 0, func(s *scenario) {
			inject(s, maxWait)
			s.runFor(5 * time.Second)
			s.job.isCanceled = true
			s.runOnLeader(func(core *leader.Core) { _ = core.KillJob(admin, s.job.id) })
			s.runUntilEnded(time.Second)
		})
	})
}

func TestCancellationInAnOutageLosesNoWork(t *testing.T) {
	const duration = maxWait - 10*time.Second
	runEach(t, stopOutages, func(t *testing.T, inject func(*scenario, time.Duration)) {
		for _, delay := range []time.Duration{0, 5 * time.Second} {
			runOutageScenario(t, 3, maxWait, 0, func(s *scenario) {
				inject(s, duration)
				s.runFor(delay)
				s.cancelJob()
				s.job.resumesAfterStop = false
				s.runUntilEnded(maxWait)
				s.expectNoLostWork()
				s.runFor(duration)
				s.job.resumesAfterStop = true
			})
		}
	})
}

func TestCancellationEndsWithTheWait(t *testing.T) {
	runEach(t, stopOutages, func(t *testing.T, inject func(*scenario, time.Duration)) {
		runOutageScenario(t, 3, maxWait, 0, func(s *scenario) {
			inject(s, 2*maxWait)
			s.job.isCanceled = true
			s.runOnLeader(func(core *leader.Core) { _ = core.CancelJob(admin, s.job.id) })
			s.runUntilEnded(maxWait + maxRestartDelay)
		})
	})
}

func TestRepairDoesNotWait(t *testing.T) {
	runOutageScenario(t, 3, maxWait, 0, func(s *scenario) {
		victim := s.getCoordinator()
		s.isolateHosts(30*time.Second, victim)
		s.runUntil("two copies elsewhere", 5*time.Second, func() bool { return !s.needsCopyOn(s.job, victim) })
	})
}
