package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

const (
	replicaSeedCount = 12
	// wholeImageTime is the transfer of a rank's whole image on a normal link.
	wholeImageTime = 8 * time.Second
)

// runReplicaScenario calls injectFault during the second save of a job with large ranks, with the replica host of one image.
// That cut must commit within timeout, with no other image sent again. injectFault returns whether the host must be replaced.
func runReplicaScenario(t *testing.T, timeout time.Duration, injectFault func(s *scenario, replica *host) bool) {
	t.Parallel()
	for seed := range uint64(replicaSeedCount) {
		j := &job{name: "job", rankCount: 3, interval: 2 * time.Minute, imageBytes: rankBytes, changedBytes: rankBytes / 2, coordinatedIncarnations: map[uint64]bool{}}
		s := &scenario{simulation: newSimulation(seed, maxHostCount, maxWait, true), job: j}
		s.rates, s.slotsPerHost, s.maxDiskTime, s.jobs = faultRates{}, 1, 20*time.Millisecond, []*job{j}
		for _, h := range s.hosts {
			h.bytesPerSecond = rankBytes / wholeImageTime.Seconds()
		}
		j.setStepCount(int(80 * time.Second / stepPeriod))
		s.schedule(nil, warmupPeriod, func() { s.submitJob(j) })
		s.runUntil("a checkpoint", 2*wholeImageTime, func() bool { return j.committed.GetId() > 0 })

		_, _, idle := s.getHosts()
		// The job directory is confirmed at once, so its writer would repeat its Save.
		directoryReplica := j.committed.GetDirectory().GetHolders()[1].Host
		index := slices.IndexFunc(j.committed.GetRanks(), func(saved *gangpb.SavedImage) bool {
			return saved.Holders[1].Host != directoryReplica && slices.Contains(idle, s.hostsByName[saved.Holders[1].Host])
		})
		if index < 0 {
			t.Fatalf("seed %d: checkpoint %v has no copy on a host without ranks; violation: %v", seed, j.committed, s.violation)
		}
		replica, previousID := s.hostsByName[j.committed.Ranks[index].Holders[1].Host], j.committed.Id
		sentBytes := map[*worker]uint64{}
		for rank, saved := range j.committed.Ranks {
			if w := s.hostsByName[j.stored.Ranks[rank].Host].agent.workers[0]; saved.Holders[1].Host != replica.name {
				sentBytes[w] = w.countTransferredBytes()
			}
		}
		mustBeReplaced := injectFault(s, replica)
		s.runUntil("the commit", timeout, func() bool { return j.committed.Id > previousID })

		if count := s.counts[gangpb.EventCheckpointAborted]; count > 0 {
			s.reportViolation("replicas: %d cuts were aborted, expected none", count)
		}
		if isReplaced := j.committed.Ranks[index].Holders[1].Host != replica.name; isReplaced != mustBeReplaced {
			s.reportViolation("replicas: %s is replaced: %t, expected %t", replica.name, isReplaced, mustBeReplaced)
		}
		for w, previousBytes := range sentBytes {
			if byteCount := w.countTransferredBytes() - previousBytes; byteCount != j.changedBytes {
				s.reportViolation("replicas: %s sent %d bytes, expected %d", w.host.name, byteCount, j.changedBytes)
			}
		}
		s.finish(t, seed, 0)
	}
}

// beginSave requests a checkpoint, and returns at a random time of its transfers.
func (s *scenario) beginSave() {
	s.sendTask(s.job, "checkpoint", &gangpb.CheckpointRequest{Job: &gangpb.JobIncarnation{JobId: s.job.id, Incarnation: s.job.stored.Incarnation}})
	s.runFor(s.drawDuration(time.Second, wholeImageTime/3))
}

func TestFullReplicaHostIsReplacedWithinTheCut(t *testing.T) {
	runReplicaScenario(t, 2*wholeImageTime, func(s *scenario, replica *host) bool {
		s.beginSave()
		replica.store.fullUntil = s.now + 3*wholeImageTime
		return true
	})
}

func TestDeadReplicaHostIsReplacedWithinTheCut(t *testing.T) {
	runReplicaScenario(t, 2*wholeImageTime, func(s *scenario, replica *host) bool {
		s.beginSave()
		s.crashHost(replica, s.drawBool(0.5), 3*wholeImageTime)
		return true
	})
}

func TestSlowReplicaHostIsReplacedWithinTheCut(t *testing.T) {
	runReplicaScenario(t, 3*wholeImageTime, func(s *scenario, replica *host) bool {
		replica.receivedBytesPerSecond = replica.bytesPerSecond / 15
		s.beginSave()
		return true
	})
}

func TestReplicaHostStaysIfAWholeImageWouldTakeLonger(t *testing.T) {
	runReplicaScenario(t, 3*wholeImageTime, func(s *scenario, replica *host) bool {
		replica.receivedBytesPerSecond = replica.bytesPerSecond / 4
		s.beginSave()
		return false
	})
}

func TestOutageOfAWriterReplacesNoReplicaHost(t *testing.T) {
	runReplicaScenario(t, 4*wholeImageTime, func(s *scenario, _ *host) bool {
		s.runFor(30 * time.Second)
		s.beginSave()
		_, peers, _ := s.getHosts()
		s.isolateHosts(12*time.Second, peers...)
		return false
	})
}

func TestHostThatDiesAfterItConfirmedACopyIsReplacedWithinTheCut(t *testing.T) {
	runReplicaScenario(t, 4*wholeImageTime, func(s *scenario, replica *host) bool {
		for _, h := range s.hosts {
			// The other copies are not slow enough to be replaced, and outlast the detection of the crash.
			h.receivedBytesPerSecond = h.bytesPerSecond / 2.5
		}
		replica.receivedBytesPerSecond = 0
		s.beginSave()
		s.runFor(wholeImageTime/2 - time.Second/2)
		s.crashHost(replica, s.drawBool(0.5), 4*wholeImageTime)
		return true
	})
}

func TestNoCommitNamesAHostThatDiedAfterItConfirmedACopy(t *testing.T) {
	runScenario(t, 0, func(s *scenario) {
		_, peers, idle := s.getHosts()
		previousID, replica := s.job.committed.Id, drawElement(&s.engine, idle)
		peers[0].store.slowUntil = s.now + time.Second
		s.sendTask(s.job, "checkpoint", &gangpb.CheckpointRequest{Job: &gangpb.JobIncarnation{JobId: s.job.id, Incarnation: s.job.stored.Incarnation}})
		s.runFor(300 * time.Millisecond)
		s.crashHost(replica, false, time.Minute)
		s.runUntil("a commit", 10*time.Second, func() bool { return s.job.committed.Id > previousID })
		if slices.ContainsFunc(s.job.committed.Ranks, func(saved *gangpb.SavedImage) bool { return saved.Holders[1].Host == replica.name }) {
			s.reportViolation("replicas: checkpoint %d names %s, which has crashed", s.job.committed.Id, replica.name)
		}
	})
}

func TestHostThatDiesAfterItConfirmedACopyAbortsNoShortSave(t *testing.T) {
	runScenario(t, 0, func(s *scenario) {
		_, _, idle := s.getHosts()
		previousID, abortCount := s.job.committed.Id, s.counts[gangpb.EventCheckpointAborted]
		for _, h := range s.hosts {
			h.bytesPerSecond = 2 * rankBytes
		}
		s.job.imageBytes, s.job.changedBytes = rankBytes, rankBytes
		index := slices.IndexFunc(s.job.committed.Ranks, func(saved *gangpb.SavedImage) bool {
			return slices.Contains(idle, s.hostsByName[saved.Holders[1].Host])
		})
		replica := s.hostsByName[s.job.committed.Ranks[index].Holders[1].Host]
		// Its copy takes 0.1 s or less, and the others 0.5 s.
		replica.receivedBytesPerSecond, s.hostsByName[s.job.stored.Ranks[index].Host].bytesPerSecond = 20*rankBytes, 20*rankBytes
		s.sendTask(s.job, "checkpoint", &gangpb.CheckpointRequest{Job: &gangpb.JobIncarnation{JobId: s.job.id, Incarnation: s.job.stored.Incarnation}})
		s.runFor(300 * time.Millisecond)
		s.crashHost(replica, false, time.Minute)
		s.runUntil("a commit", 10*time.Second, func() bool { return s.job.committed.Id > previousID })
		if count := s.counts[gangpb.EventCheckpointAborted] - abortCount; count > 0 {
			s.reportViolation("replicas: %d cuts were aborted, expected none", count)
		}
	})
}
