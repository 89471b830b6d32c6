package leader_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

// newUnevenHarness returns one host for each of cpuCounts. Each has its name as a label, and the first two also "fast".
func newUnevenHarness(t testingT, cpuCounts ...uint32) *harness {
	h := newHarness(t, len(cpuCounts))
	for index, name := range h.names {
		h.restart(name, false)
		description := h.agents[name].description
		if description.ReservedCpuCount, description.Labels = cpuCounts[index], []string{name}; index < 2 {
			description.Labels = []string{"fast", name}
		}
	}
	h.advance(15 * time.Second)
	return h
}

func newShapedSpec(rankCount, cpuCount uint32, constraint string) *gangpb.JobSpec {
	spec := newSpec(rankCount)
	spec.CpusPerRank, spec.Constraint = cpuCount, constraint
	return spec
}

func (h *harness) reserveMove(job *gangpb.Job, destination string, ranks ...uint32) (operation uint64, err error) {
	migration := &gangpb.Migration{Operation: h.generateNumber(), Ranks: ranks, Destination: destination}
	_, err = h.core.ReserveMigration(job.GetCoordinator(), &gangpb.ReserveMigrationRequest{Job: getFence(job), Migration: migration})
	return migration.GetOperation(), err
}

func (h *harness) moveRanks(job *gangpb.Job, destination string, ranks ...uint32) error {
	operation, err := h.reserveMove(job, destination, ranks...)
	if err != nil {
		return err
	}
	return h.core.FinishMigration(job.GetCoordinator(), &gangpb.FinishMigrationRequest{Job: getFence(job), Operation: operation, Commit: true, Pids: make([]int32, len(ranks))})
}

// completeMoves acts as the coordinators that the leader has asked to move ranks.
func (h *harness) completeMoves() {
	for _, call := range listCalls[*gangpb.MigrateRequest](h) {
		request := call.Request.(*gangpb.MigrateRequest)
		h.answer(call, leader.CallResult{Err: h.moveRanks(h.getJob(request.GetJob().GetJobId()), request.GetDestination(), request.GetRanks()...)})
	}
}

func TestWaitingJobGetsSlotsThatAreFreedOneByOne(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		h := newUnevenHarness(t, 2, 2, 2)
		job, first, second := h.run(newSpec(4)), h.run(newSpec(1)), h.run(newSpec(1))
		queued := h.submit(newSpec(1))
		h.agents[findPeerHost(job)].state = agentPaused
		h.advance(10 * time.Second)
		h.commitOutput(first, success)
		if changesLeader {
			h.failOver()
		}
		h.advance(20 * time.Second)
		h.expectJob(queued, "queued", 0, "the recovery of job "+job.GetId()+" goes first")
		h.commitOutput(second, success)
		h.advance(time.Minute)
		h.expectJob(job, "recovering", 2, "")
	}
}

func TestBlockedRecoveryKeepsOnlyHostsThatItCanUse(t *testing.T) {
	h := newUnevenHarness(t, 2, 3, 2, 2)
	job := h.run(newShapedSpec(1, 2, "fast"))
	other := h.run(newShapedSpec(1, 2, "host-1"))
	h.crash("host-0")
	h.advance(time.Second)
	h.expectJob(job, "recovering", 1, "placeable ranks: 0 of 1")
	h.expectJob(h.submit(newShapedSpec(1, 1, "fast")), "queued", 0, "goes first")
	h.expectHosts(h.submit(newSpec(4)), "host-2", "host-3")
	h.commitOutput(other, success)
	h.expectJob(job, "recovering", 2, "")
}

func TestRecoveryPreemptsBehindOneThatHasNoVictim(t *testing.T) {
	h := newUnevenHarness(t, 2, 1, 3)
	runUrgentJob := func(cpuCount uint32, constraint string) *gangpb.Job {
		spec := newShapedSpec(1, cpuCount, constraint)
		spec.Priority = 1
		return h.run(spec)
	}
	runUrgentJob(2, "host-0")
	victim, large, small := h.run(newShapedSpec(1, 1, "host-1")), runUrgentJob(2, ""), runUrgentJob(1, "")
	h.crash("host-2")
	h.advance(time.Second)
	h.completeSuspension(victim)
	h.expectJob(small, "recovering", 2, "")
	h.expectJob(large, "recovering", 1, "placeable ranks")
}

func TestRanksMoveToMakeRoomForARecovery(t *testing.T) {
	h := newUnevenHarness(t, 2, 3, 0)
	large := h.run(newShapedSpec(2, 2, ""))
	small := h.run(newSpec(1))
	h.crash("host-1")
	h.advance(time.Second)
	h.check(h.reportStarted(h.expectJob(small, "recovering", 2, "")))
	h.restart("host-1", false)
	h.advance(2 * time.Second)
	failed, _ := getOnlyCall[*gangpb.MigrateRequest](h)
	h.answer(failed, leader.CallResult{Err: errors.New("the state cannot be saved")})
	h.advance(20 * time.Second)
	if calls := listCalls[*gangpb.MigrateRequest](h); len(calls) > 0 {
		t.Fatalf("the calls are %v soon after a failed move, expected none", calls)
	}
	h.advance(12 * time.Second)
	h.completeMoves()
	h.advance(time.Second)
	h.expectJob(large, "recovering", 2, "")
	if hosts := listHosts(h.expectJob(small, "running", 2, "")); hosts[0] != "host-1" {
		t.Errorf("the small job runs on %v, expected host-1", hosts)
	}
}

func TestHandoverKeepsItsSlots(t *testing.T) {
	h := newUnevenHarness(t, 1, 1, 1)
	job := h.run(newShapedSpec(1, 1, "fast"))
	h.check(h.core.SetDraining(job.GetCoordinator(), true))
	h.flush()
	h.expectJob(h.submit(newShapedSpec(1, 1, "fast")), "queued", 0, "")
	h.completeSuspension(job)
	h.expectJob(job, "recovering", 2, "")
}

func TestHandoverThatHasLostItsSlotsLeavesTheJobRunning(t *testing.T) {
	h := newUnevenHarness(t, 2, 2, 1, 1)
	job := h.run(newShapedSpec(1, 2, ""))
	h.check(h.core.SetDraining(job.GetCoordinator(), true))
	h.flush()
	h.crash(h.names[1-slices.Index(h.names, job.GetCoordinator())])
	h.advance(time.Second)
	commit, err := h.buildCommit(job)
	h.check(err)
	commit.Continuation = gangpb.Continuation_CONTINUATION_RESTART
	h.expectRefusal(h.core.CommitCheckpoint(job.GetCoordinator(), commit), codes.Aborted, "no longer fits")
	h.expectJob(job, "running", 1, "")
}

func TestDrainMovesNoRankIntoTheSlotsOfABlockedRecovery(t *testing.T) {
	h := newUnevenHarness(t, 2, 2, 1, 1)
	blocked := h.run(newShapedSpec(2, 1, "fast"))
	h.run(newShapedSpec(1, 1, "host-1"))
	job := h.run(newShapedSpec(1, 1, "host-1|host-2"))
	if listHosts(job)[0] != "host-2" {
		h.check(h.moveRanks(job, "host-2", 0))
	}
	h.crash("host-0")
	h.advance(time.Second)
	h.expectJob(blocked, "recovering", 1, "placeable ranks: 1 of 2")
	h.check(h.core.SetDraining("host-2", true))
	_, err := h.reserveMove(job, "", 0)
	h.expectCode(err, codes.Aborted)
}

func TestJobThatLacksAMountKeepsNoSlots(t *testing.T) {
	h, spec := newHarness(t, 4), newSpec(4*slotsPerHost)
	spec.Mounts = []string{mountPath}
	job := h.submit(spec)
	faulty := job.GetCoordinator()
	h.failForMount(job, func(name string) bool { return name == faulty })
	h.expectJob(job, "recovering", 1, "is quarantined")
	h.expectJob(h.submit(newSpec(1)), "starting", 1, "")
}

func TestRestartCountsAHostThatTakesOnlyCopies(t *testing.T) {
	for name, test := range map[string]struct {
		withdrawHost        func(*harness)
		expectedIncarnation uint64
	}{
		"health check": {func(h *harness) { h.reportFault("host-2", gangpb.FaultHealthCheck) }, 2},
		"drain":        {func(h *harness) { h.check(h.core.SetDraining("host-2", true)) }, 2},
		"failed disk":  {func(h *harness) { h.reportFault("host-2", gangpb.FaultDiskFailed) }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 3)
			test.withdrawHost(h)
			h.advance(3 * time.Second)
			job := h.run(newSpec(1))
			h.crash(job.GetCoordinator())
			h.advance(time.Second)
			h.expectJob(job, "recovering", test.expectedIncarnation, "")
		})
	}
}

func TestWaitingJobGetsAsManyFlappingHostsAsItNeeds(t *testing.T) {
	h := newUnevenHarness(t, slices.Concat([]uint32{2, 2, 1, 1, 1}, make([]uint32, 70))...)
	job := h.run(newSpec(4))
	for _, name := range h.names[2:5] {
		for range 3 {
			h.causeOutage(name)
		}
	}
	h.expectQuarantined(h.names[2:5]...)
	h.agents[findPeerHost(job)].state = agentPaused
	h.advance(70 * time.Second)
	h.expectJob(job, "recovering", 2, "")
	h.expectEventCount(gangpb.EventHostReleased, 2)
}

func TestDrainReliesOnlyOnHostsThatStayInService(t *testing.T) {
	for name, withdrawHost := range map[string]func(*harness){
		"down":        func(h *harness) { h.crash("host-2") },
		"quarantined": func(h *harness) { h.reportFault("host-2", gangpb.FaultHealthCheck) },
		"scheduled": func(h *harness) {
			h.startDrain(&gangpb.StartDrainRequest{Host: "host-2", StartTime: timestamppb.New(h.now.Add(time.Hour)), EvictionTimeout: durationpb.New(time.Minute)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 3)
			h.run(newSpec(1))
			withdrawHost(h)
			h.advance(3 * time.Second)
			for _, name := range h.names[:2] {
				h.expectRefusal(h.core.SetDraining(name, true), codes.FailedPrecondition, "remaining hosts: 1")
			}
			h.check(h.core.SetDraining("host-2", true))
		})
	}
}

func TestNoJobStartsOnASourceBeforeItsSwitchoverEnds(t *testing.T) {
	h := newUnevenHarness(t, 1, 1, 1)
	job := h.run(newShapedSpec(1, 1, "fast"))
	source := job.GetCoordinator()
	queued := h.submit(newShapedSpec(1, 1, source))
	h.check(h.moveRanks(job, "", 0))
	for _, isSwitchingOver := range []bool{true, false} {
		h.flush()
		h.expectJob(queued, "queued", 0, "")
		progress := map[string]*gangpb.JobProgress{job.GetId(): {Incarnation: 1, IsSwitchingOver: isSwitchingOver}}
		h.check(h.core.Report(source, h.agents[source].session, &gangpb.HostReport{Progress: progress}))
	}
	h.flush()
	h.expectJob(queued, "starting", 1, "")
}

func TestLaunchWaitsForASilentHostAsLongAsItHasTaken(t *testing.T) {
	h := newHarness(t, 6)
	job := h.submit(newSpec(4))
	h.advance(20 * time.Second)
	h.agents[job.GetCoordinator()].state = agentPaused
	h.advance(20 * time.Second)
	h.expectJob(job, "starting", 1, "the job waits for up to 23s")
	h.advance(5 * time.Second)
	h.expectJob(job, "recovering", 2, "")
}

func TestBlockedRecoveryTakesNoSlotsOfAJobThatCanRestart(t *testing.T) {
	for name, endIncarnation := range map[string]func(*harness, *gangpb.Job){
		"handover": func(h *harness, job *gangpb.Job) {
			h.check(h.core.SetDraining(job.GetCoordinator(), true))
			h.flush()
			h.completeSuspension(job)
		},
		"restart": func(h *harness, job *gangpb.Job) {
			h.check(h.core.RequestRestart(job.GetCoordinator(), &gangpb.RequestRestartRequest{Job: getFence(job), Reason: "a stream was reset"}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newUnevenHarness(t, 1, 1, 1, 0)
			older, filler := h.run(newShapedSpec(1, 1, "fast")), h.run(newShapedSpec(1, 1, "host-1"))
			newer := h.run(newShapedSpec(1, 1, "host-1|host-2"))
			h.commitOutput(filler, success)
			h.check(h.moveRanks(newer, "host-1", 0))
			// No move can make room for the older job.
			h.submit(newShapedSpec(1, 1, "host-2"))
			h.crash("host-0")
			h.advance(time.Second)
			h.completeCopies()
			endIncarnation(h, h.getJob(newer.GetId()))
			h.advance(time.Second)
			h.expectJob(newer, "recovering", 2, "")
			h.expectJob(older, "recovering", 1, "placeable ranks")
		})
	}
}
