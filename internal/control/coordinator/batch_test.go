package coordinator_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/coordinator"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

func TestBatchJobThatRestartsSavesPeriodically(t *testing.T) {
	for _, test := range []struct {
		requeues, isUnsavable                    bool
		expectedFreezeCount, expectedCommitCount int
	}{{true, false, 3, 3}, {true, true, 3, 0}, {false, false, 0, 0}} {
		s := &scenario{now: time.Unix(1_800_000_000, 0), hosts: []string{"a"}}
		var effects coordinator.Effects
		s.core, effects = coordinator.New(s.now, &gangpb.Job{
			Id: "job", Incarnation: 1, Coordinator: "a", Ranks: []*gangpb.RankPlacement{{Host: "a"}}, Checkpoint: &gangpb.Checkpoint{},
			Spec:      &gangpb.JobSpec{Kind: gangpb.JobKind_JOB_KIND_BATCH, Requeues: test.requeues, CheckpointInterval: durationpb.New(1000 * time.Hour)},
			Addresses: map[string]*gangpb.HostAddress{"a": {Control: "a"}},
		})
		s.perform(effects)
		freezeCount, commitCount := 0, 0
		for range 30 * time.Minute / coordinator.TickInterval {
			for len(s.pending) > 0 {
				outcome := &datadriven.TestData{}
				if command, _ := s.pending[0].Message.(*workerpb.Command); command.GetFreeze() != nil {
					if freezeCount++; test.isUnsavable {
						outcome.CmdArgs = []datadriven.CmdArg{{Key: "fail", Vals: []string{"fatal"}}}
					}
				}
				if commit, _ := s.pending[0].Message.(*gangpb.CommitCheckpointRequest); len(commit.GetCheckpoint().GetRanks()) > 0 {
					commitCount++
				}
				s.answerPending(t, outcome)
			}
			s.now = s.now.Add(coordinator.TickInterval)
			s.apply(coordinator.HostReport{Host: "a", Report: &workerpb.Report{}})
			s.apply(coordinator.Tick{})
		}
		if freezeCount != test.expectedFreezeCount || commitCount != test.expectedCommitCount || s.core.String() != "running" {
			t.Errorf("%+v: the job is %q after %d cuts and %d commits in 30 minutes", test, s.core, freezeCount, commitCount)
		}
	}
}
