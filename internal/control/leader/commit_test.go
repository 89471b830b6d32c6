package leader_test

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

var succeeded = &gangpb.JobResult{State: gangpb.JobState_JOB_STATE_SUCCEEDED}

func TestInvalidCommitsAreRefused(t *testing.T) {
	for name, corrupt := range map[string]func(*gangpb.Checkpoint){
		"one copy":       func(c *gangpb.Checkpoint) { c.Ranks[1].Holders = c.Ranks[1].Holders[:1] },
		"one host twice": func(c *gangpb.Checkpoint) { c.Logs.Holders[1] = c.Logs.Holders[0] },
		"wiped store":    func(c *gangpb.Checkpoint) { c.Directory.Holders[1].StoreId = "earlier" },
		"unknown host":   func(c *gangpb.Checkpoint) { c.Directory.Holders[1].Host = "unknown" },
		"missing rank":   func(c *gangpb.Checkpoint) { c.Ranks = c.Ranks[:1] },
		"no ranks":       func(c *gangpb.Checkpoint) { c.Ranks = nil },
		"no directory":   func(c *gangpb.Checkpoint) { c.Directory = nil },
		"no logs":        func(c *gangpb.Checkpoint) { c.Logs = nil },
		"skipped ID":     func(c *gangpb.Checkpoint) { c.Id++ },
		"repeated ID":    func(c *gangpb.Checkpoint) { c.Id-- },
		"old operation":  func(c *gangpb.Checkpoint) { c.Generation.Operation = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 3)
			job := h.run(newSpec(2))
			request, err := h.buildCommit(job)
			h.check(err)
			corrupt(request.GetCheckpoint())
			h.expectCode(h.core.CommitCheckpoint(job.GetCoordinator(), request), codes.Aborted)
		})
	}
}

func TestRepeatedCommitSucceedsAfterAnyContinuation(t *testing.T) {
	for continuation, state := range []string{"running", "suspended", "recovering", "succeeded"} {
		h := newHarness(t, 3)
		job := h.run(newSpec(2))
		request, err := h.buildCommit(job)
		h.check(err)
		request.Continuation, request.Result = gangpb.Continuation(continuation), succeeded
		for range 2 {
			h.check(h.core.CommitCheckpoint(job.GetCoordinator(), request))
			h.flush()
			h.failOver()
			h.advance(time.Second)
		}
		h.expectEventCount(gangpb.EventCheckpointCommitted, 2)
		if actual := h.getJob(job.GetId()).GetState().FormatName(); actual != state {
			t.Errorf("state is %s after %v, expected %s", actual, request.GetContinuation(), state)
		}
	}
}

func TestCommitOfEndedIncarnationIsFenced(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newSpec(2))
	request, err := h.buildCommit(job)
	h.check(err)
	h.check(h.core.RestartJob(admin, job.GetId()))
	h.expectCode(h.core.CommitCheckpoint(job.GetCoordinator(), request), codes.FailedPrecondition)
	h.flush()
	h.expectJob(job, "recovering", 2, "")
	h.expectCode(h.core.CommitCheckpoint(job.GetCoordinator(), request), codes.FailedPrecondition)
}

func TestReplicasAreSpreadAndSticky(t *testing.T) {
	h := newHarness(t, 8)
	first := h.run(newSpec(4))
	h.run(newSpec(6))
	h.failOver()
	h.advance(time.Second)
	second := h.commit(first)
	replicas := map[string]bool{}
	for rank, image := range second.GetCheckpoint().GetRanks() {
		replica := image.GetHolders()[1].GetHost()
		replicas[replica] = true
		if earlier := first.GetCheckpoint().GetRanks()[rank].GetHolders()[1].GetHost(); replica != earlier {
			t.Errorf("replica of rank %d moved from %s to %s", rank, earlier, replica)
		}
	}
	if len(replicas) != 4 {
		t.Errorf("4 replicas are on hosts %v", replicas)
	}
}

func TestCutsOfJobsThatShareHostsAreStaggered(t *testing.T) {
	const deadline, duration = 10 * time.Minute, time.Minute
	h := newHarness(t, 2)
	var delays []time.Duration
	for _, job := range []*gangpb.Job{h.run(newSpec(1)), h.run(newSpec(1)), h.run(newSpec(1))} {
		plan, err := h.core.PlanCheckpoint(job.GetCoordinator(), &gangpb.PlanCheckpointRequest{
			Job: getFence(job), Deadline: durationpb.New(deadline), ExpectedDuration: durationpb.New(duration),
		})
		h.check(err)
		delays = append(delays, plan.GetDelay().AsDuration())
	}
	if delays[0]+duration >= deadline || delays[1] != delays[0]-duration || delays[2] != delays[1]-duration {
		t.Errorf("delays are %v, expected adjacent cuts that end before %v", delays, deadline)
	}
}

func TestRetentionFollowsCommitsAndRemoval(t *testing.T) {
	h := newHarness(t, 4)
	job := h.run(newSpec(2))
	name := job.GetCheckpoint().GetRanks()[0].GetHolders()[1].GetHost()
	a := h.agents[name]
	h.check(h.core.Report(name, a.session, &gangpb.HostReport{StoredJobs: &gangpb.StoredJobs{JobIds: []string{job.GetId()}}}))
	h.flush()
	job = h.commit(job)
	h.advance(leader.TickInterval)
	if retention := a.directive.GetRetention()[0]; retention.GetRemove() || !proto.Equal(retention.GetFloor(), job.GetCheckpoint().GetGeneration()) {
		t.Errorf("retention is %v, expected floor %v", retention, job.GetCheckpoint().GetGeneration())
	}
	h.expectCode(h.core.RemoveJob(admin, job.GetId()), codes.FailedPrecondition)
	h.check(h.core.EndJob(job.GetCoordinator(), &gangpb.EndJobRequest{Job: getFence(job), Result: succeeded}))
	h.check(h.core.RemoveJob(admin, job.GetId()))
	h.flush()
	if !a.directive.GetRetention()[0].GetRemove() {
		t.Errorf("directive is %v, expected a removal", a.directive)
	}
}

func TestFirstOutcomeOfMigrationStands(t *testing.T) {
	h := newHarness(t, 4)
	job := h.run(newSpec(2))
	destination := "host-2"
	reserve := func(operation uint64) error {
		migration := &gangpb.Migration{Operation: operation, Ranks: []uint32{1}, Destination: destination}
		_, err := h.core.ReserveMigration(job.GetCoordinator(), &gangpb.ReserveMigrationRequest{Job: getFence(job), Migration: migration})
		return err
	}
	finish := func(operation uint64, commit bool) error {
		return h.core.FinishMigration(job.GetCoordinator(), &gangpb.FinishMigrationRequest{Job: getFence(job), Operation: operation, Commit: commit, Pids: []int32{7}})
	}
	// An abort that overtakes its reservation.
	h.check(finish(1, false))
	h.expectCode(reserve(1), codes.Aborted)
	// A commit after an abort, and after a replacement.
	h.check(errors.Join(reserve(2), finish(2, false)))
	h.expectCode(finish(2, true), codes.Aborted)
	h.check(errors.Join(reserve(3), reserve(4), reserve(4)))
	h.expectCode(finish(3, true), codes.Aborted)
	// A late abort of the replaced one, and then an abort after a commit.
	h.check(errors.Join(finish(3, false), finish(4, true), finish(4, true)))
	h.expectCode(finish(4, false), codes.Aborted)
	// A destination that fails.
	destination = "host-3"
	h.check(reserve(5))
	h.crash(destination)
	h.advance(time.Second)
	h.expectCode(finish(5, true), codes.Aborted)
	h.expectJob(job, "running", 1, "")
}

func TestCommitWithAHolderThatIsDownIsRefused(t *testing.T) {
	h := newHarness(t, 4)
	job := h.run(newSpec(1))
	request, err := h.buildCommit(job)
	h.check(err)
	h.crash(request.Checkpoint.Ranks[0].Holders[1].Host)
	h.advance(time.Second)
	h.expectCode(h.core.CommitCheckpoint(job.GetCoordinator(), request), codes.Aborted)
	h.commit(job)
}

func TestCommitWithASuspectedHolderOutsideTheJobIsRefused(t *testing.T) {
	h := newHarness(t, 4)
	other, job := h.runWithWorkAtRisk(newSpec(2)), h.run(newSpec(2))
	request, err := h.buildCommit(job)
	h.check(err)
	replica := other.GetCoordinator()
	request.Checkpoint.Ranks[0] = h.newImage(job.GetRanks()[0].GetHost(), replica)
	h.agents[replica].state = agentPaused
	h.advance(10 * time.Second)
	h.expectJob(other, "running", 1, "does not hear host "+replica)
	h.expectCode(h.core.CommitCheckpoint(job.GetCoordinator(), request), codes.Aborted)
}
