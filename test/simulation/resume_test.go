package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

func isStop(command *workerpb.Command) bool { return command.GetStop() != nil }

func (s *scenario) cancelJob() {
	s.job.isCanceled, s.job.resumesAfterStop = true, true
	s.runOnLeader(func(core *leader.Core) { _ = core.CancelJob(admin, s.job.id) })
}

func (s *scenario) runUntilEnded(timeout time.Duration) {
	s.runUntil("the job's end", timeout, func() bool { return s.job.stored.State.IsFinal() })
}

// expectNoLostWork requires an output, and a checkpoint from no earlier than the step before it.
func (s *scenario) expectNoLostWork() {
	if s.job.output == nil {
		s.reportViolation("the job ended without its output: %s", s.job.stored.Reason)
		return
	}
	for index, written := range s.getImage(s.job.output.Directory).output {
		if saved := s.getImage(s.job.resumePoint.Ranks[index]).rank.step; written.step > saved+1 {
			s.reportViolation("rank %d stopped at step %d, and its checkpoint is of step %d", index, written.step, saved)
		}
	}
}

func TestJobResumesFromItsTimeLimit(t *testing.T) {
	runScenario(t, 0, func(s *scenario) {
		s.limitRunTime(s.job, 5*time.Second)
		s.runUntilEnded(5 * time.Second)
		s.expectNoLostWork()
	})
}

func TestSlowSavesOfACanceledJobComplete(t *testing.T) {
	runScenario(t, 0, func(s *scenario) {
		quickDiskTime := s.maxDiskTime
		s.maxDiskTime = 90 * time.Second
		s.cancelJob()
		s.runUntilEnded(2*s.maxDiskTime + time.Second)
		s.expectNoLostWork()
		s.maxDiskTime = quickDiskTime
	})
}

func (s *scenario) crashCoordinatorAtStop() {
	s.runUntilCommand(isStop)
	s.crashHost(s.hostsByName[s.job.stored.Coordinator], false, time.Minute)
}

func (s *scenario) expectUnsavedOutput(expectedID uint64) {
	if record := s.job.stored; record.Checkpoint.Id != expectedID || !strings.Contains(record.Reason, "its last output could not be saved") {
		s.reportViolation("the job ended at checkpoint %d, expected %d and a report of the loss: %s", record.Checkpoint.Id, expectedID, record.Reason)
	}
}

func TestCrashAfterTheLastCheckpointRepeatsTheStop(t *testing.T) {
	runScenario(t, 1, func(s *scenario) {
		s.cancelJob()
		s.crashCoordinatorAtStop()
		s.runUntilEnded(5 * time.Second)
		s.expectNoLostWork()
	})
}

func TestEachCrashAfterTheLastCheckpointRepeatsTheStop(t *testing.T) {
	runScenario(t, 2, func(s *scenario) {
		s.cancelJob()
		s.crashCoordinatorAtStop()
		s.runUntil("the restart", 5*time.Second, func() bool { return s.job.stored.Incarnation == 2 })
		s.crashCoordinatorAtStop()
		s.runUntilEnded(5 * time.Second)
		s.expectNoLostWork()
	})
}

func TestRepeatedStopEndsWithoutHosts(t *testing.T) {
	runScenario(t, 0, func(s *scenario) {
		expectedID := s.job.committed.Id + 1
		s.cancelJob()
		s.runUntilCommand(isStop)
		for _, h := range s.hosts {
			s.crashHost(h, false, time.Minute)
		}
		s.runUntilEnded(35 * time.Second)
		s.expectUnsavedOutput(expectedID)
	})
}

func TestRetainedCheckpointSurvivesTheLossOfBothOriginalHolders(t *testing.T) {
	runScenario(t, 0, func(s *scenario) {
		s.cancelJob()
		s.runUntilEnded(5 * time.Second)
		for _, holder := range s.job.resumePoint.Ranks[1].Holders {
			s.crashHost(s.hostsByName[holder.Host], false, 2*time.Minute)
			repairedTime := s.now + 15*time.Second
			s.runUntil("the repair", time.Minute, func() bool { return s.now > repairedTime })
		}
		s.resumeJobs()
		s.runUntil("the job's success", time.Minute, func() bool { return s.job.stored.State == gangpb.JobState_JOB_STATE_SUCCEEDED })
	})
}
