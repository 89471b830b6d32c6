package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

// checkShownCapacity checks that the spare slots, which only the leader knows, fit their hosts too (P4).
func (s *simulation) checkShownCapacity(core *leader.Core) {
	for _, view := range core.ListHosts() {
		if int(view.ReservedCpusUsed) > s.slotsPerHost {
			s.reportViolation("P4: %s shows %d reserved slots, expected at most %d", view.Description.Name, view.ReservedCpusUsed, s.slotsPerHost)
		}
	}
}

func TestRestartFindsItsImagesOnTheSpareHost(t *testing.T) {
	for _, name := range []string{"host", "coordinator host", "link between peers"} {
		t.Run(name, func(t *testing.T) {
			runOutageScenario(t, 4, 20*time.Second, 1, func(s *scenario) {
				outages[name](s, 2*maxWait)
				s.runUntil("the second incarnation", maxWait, func() bool { return s.job.stored.Incarnation == 2 })
				for index, placement := range s.job.stored.Ranks {
					if !s.hostsByName[placement.Host].store.isIntact(s.getImage(s.job.stored.Checkpoint.Ranks[index])) {
						s.reportViolation("standby: %s has not fetched the image of rank %d", placement.Host, index)
					}
				}
			})
		})
	}
}

func TestSpareSlotIsReservedUntilTheWaitEnds(t *testing.T) {
	for restartCount, duration := range []time.Duration{15 * time.Second, maxWait} {
		runOutageScenario(t, maxHostCount-1, 30*time.Second, restartCount, func(s *scenario) {
			s.isolateHosts(duration, s.getPeer())
			s.runFor(5 * time.Second)
			queued := s.submitFillerJob(1)
			s.runFor(min(duration, 40*time.Second) - 5*time.Second)
			if queued.stored.Incarnation > 0 {
				s.reportViolation("standby: a new job has taken the spare slot")
			}
			s.runUntil("the new job's start", duration, func() bool { return queued.stored.Incarnation > 0 })
		})
	}
}

func TestJobThatMustRestartTakesTheSpareSlot(t *testing.T) {
	runOutageScenario(t, 3, maxWait, 1, func(s *scenario) {
		other := s.addFillerJob(2)
		s.isolateHosts(2*maxWait, s.getPeer())
		s.runFor(10 * time.Second)
		s.runUntil("repairs", 5*time.Second, func() bool { return !s.needsCopyOn(other, s.getPeer()) })
		s.crashHost(s.hostsByName[other.stored.Ranks[1].Host], false, 3*maxWait)
		s.runUntilRecovered(maxRestartDelay)
		s.runWithoutRestart(2 * maxWait)
	})
}

// needsCopyOn reports whether h has one of the only two copies of an image of j.
func (s *scenario) needsCopyOn(j *job, h *host) bool {
	return slices.ContainsFunc(j.stored.ListImages(), func(saved *gangpb.SavedImage) bool {
		return len(saved.Holders) == 2 && slices.ContainsFunc(saved.Holders, func(holder *gangpb.Holder) bool { return holder.Host == h.name })
	})
}

func TestTwoJobsThatWaitForOneSpareSlotCostOneRollback(t *testing.T) {
	runOutageScenario(t, 3, 0, 1, func(s *scenario) {
		s.job.setStepCount(int(time.Minute / stepPeriod))
		other := s.addFillerJob(2)
		s.runFor(20 * time.Second)
		s.isolateHosts(maxWait, s.getPeer())
		// The copies on one host are repaired before the other falls silent.
		s.runFor(6 * time.Second)
		s.isolateHosts(maxWait-6*time.Second, s.hostsByName[other.stored.Ranks[1].Host])
		s.runFor(maxWait + 10*time.Second)
	})
}

// A host can be given up by one job and return before the deadline of another.
func TestHostReturnsBetweenTheDeadlinesOfTwoJobs(t *testing.T) {
	for seed := range uint64(outageSeedCount) {
		s := &scenario{simulation: newSimulation(seed, maxHostCount, maxWait, true)}
		s.rates, s.slotsPerHost, s.maxDiskTime = faultRates{}, 2, 20*time.Millisecond
		s.runFor(warmupPeriod)
		s.job = s.addFillerJob(3)
		s.runFor(maxWait)
		young := s.addFillerJob(1)
		shared := s.hostsByName[young.stored.Ranks[0].Host]
		if s.findRankIndex(shared) < 0 {
			t.Fatalf("seed %d: the jobs share no host", seed)
		}
		s.isolateHosts(30*time.Second, shared)
		s.runUntilRecovered(10 * time.Second)
		s.runWithoutRestart(maxWait)
		s.expectCount(gangpb.EventHostFailed, 0)
		s.finish(t, seed, 1)
	}
}
