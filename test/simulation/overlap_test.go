package simulation

import (
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

func isSave(command *workerpb.Command) bool { return command.GetSave() != nil }

// moveDuringSave moves a rank while its host takes at least a second to save it, and returns that host.
func (s *scenario) moveDuringSave() (source *host) {
	_, peers, idle := s.getHosts()
	source = peers[0]
	checkpointID := s.job.committed.Id
	source.store.slowUntil = s.now + time.Second
	s.requestCheckpoint()
	s.runUntilCommand(isSave)
	s.runFor(10 * time.Millisecond)
	source.store.slowUntil = 0
	s.migrate(source, idle[0])
	s.runUntil("the move", 500*time.Millisecond, func() bool { return s.counts[gangpb.EventMigrationCompleted] > 0 })
	if s.job.committed.Id != checkpointID {
		s.reportViolation("checkpoint %d committed before the move", s.job.committed.Id)
	}
	return source
}

func (s *scenario) runUntilCommit(timeout time.Duration) {
	checkpointID := s.job.committed.Id
	s.runUntil("a commit", timeout, func() bool { return s.job.committed.Id > checkpointID })
}

func TestSaveSurvivesTheMoveOfItsRank(t *testing.T) {
	runScenario(t, 0, func(s *scenario) {
		source := s.moveDuringSave()
		s.runUntilCommit(4 * time.Second)
		s.runUntil("the source's release", time.Second, func() bool { return len(source.agent.workers) == 0 })
		if count := s.counts[gangpb.EventCheckpointAborted]; count > 0 || s.counts["save after a departure"] != 1 {
			s.reportViolation("%d cuts aborted, expected the source to finish the save", count)
		}
	})
}

func TestFailureOfASourceThatOnlySavesRestartsNothing(t *testing.T) {
	runScenario(t, 0, func(s *scenario) {
		s.crashHost(s.moveDuringSave(), s.drawBool(0.5), time.Minute)
		s.runUntilCommit(10 * time.Second)
	})
}

func TestSourceThatOnlySavesLetsGoWithoutItsCoordinator(t *testing.T) {
	runScenario(t, 1, func(s *scenario) {
		coordinator, _, _ := s.getHosts()
		source := s.moveDuringSave()
		s.crashLeader(0)
		s.crashHost(coordinator, true, time.Minute)
		s.runUntil("the source's release", 35*time.Second, func() bool { return source.agent.findWorker(incarnation{s.job, 1}) == nil })
	})
}

func TestCutCommitsDuringALongPrecopy(t *testing.T) {
	runScenario(t, 0, func(s *scenario) {
		_, peers, idle := s.getHosts()
		idle[0].store.slowUntil = s.now + time.Second
		s.migrate(peers[0], idle[0])
		s.runUntilCommand(func(command *workerpb.Command) bool { return command.GetReceive() != nil })
		s.runFor(10 * time.Millisecond)
		idle[0].store.slowUntil = 0
		s.requestCheckpoint()
		s.runUntilCommit(500 * time.Millisecond)
		s.runUntil("the move", 5*time.Second, func() bool { return s.counts[gangpb.EventMigrationCompleted] > 0 })
	})
}
