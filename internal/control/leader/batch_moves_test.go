package leader_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

// takeMoves completes the outstanding moves with err, and returns their destinations.
func (h *harness) takeMoves(err error) (destinations []string) {
	h.completeCalls(func(call leader.Call) (leader.CallResult, bool) {
		request, isMove := call.Request.(*gangpb.MigrateRequest)
		if isMove {
			destinations = append(destinations, request.GetDestination())
		}
		return leader.CallResult{Err: err}, isMove
	})
	h.flush()
	return destinations
}

func TestBatchJobThatStaysThrottledMovesToAHostWithoutRanks(t *testing.T) {
	for _, mayLeave := range []bool{true, false} {
		h := newHarness(t, 3)
		source := h.run(newSpec(1)).GetRanks()[0].GetHost()
		spec := newBatchSpec(source)
		spec.MayLeaveHost = mayLeave
		job := h.startBatchJob(spec)
		expectMoves := func(isThrottled bool, duration time.Duration, err error, isExpected bool) {
			t.Helper()
			if h.agents[source].load = (&gangpb.HostLoad{}); isThrottled {
				h.agents[source].load.ThrottledJobs = []string{job.GetId()}
			}
			h.advance(duration)
			if moves := h.takeMoves(err); (len(moves) == 1 && moves[0] != source) != (isExpected && mayLeave) {
				t.Fatalf("may_leave_host %t: the moves after %v are %v, expected one: %t", mayLeave, duration, moves, isExpected)
			}
		}
		// A throttle that does not help ends after a second.
		expectMoves(true, time.Second, nil, false)
		expectMoves(false, time.Minute, nil, false)
		expectMoves(true, 4*time.Second, errors.New("its state cannot be saved"), true)
		expectMoves(true, 20*time.Second, nil, false)
		expectMoves(true, 20*time.Second, nil, true)
		h.expectJob(job, "running", 1, "")
	}
}

func TestRankDoesNotFollowItsThrottledNeighbor(t *testing.T) {
	h := newHarness(t, 2)
	job := h.run(newSpec(1))
	source := job.GetRanks()[0].GetHost()
	spec := newBatchSpec(source)
	spec.MayLeaveHost = true
	batch := h.startBatchJob(spec)
	h.agents[source].load = &gangpb.HostLoad{ThrottledJobs: []string{batch.GetId()}}
	h.advance(4 * time.Second)
	reserve := func(job *gangpb.Job) error {
		request := &gangpb.ReserveMigrationRequest{Job: getFence(job), Migration: &gangpb.Migration{Operation: 100, Ranks: []uint32{0}}}
		_, err := h.core.ReserveMigration(job.GetCoordinator(), request)
		return err
	}
	h.check(reserve(batch))
	for _, phase := range []string{"during", "after"} {
		if err := reserve(job); err == nil || !strings.Contains(err.Error(), "has been sent there") {
			t.Errorf("%s the batch job's move, the rank's reservation gives %v, expected a refusal", phase, err)
		}
		h.check(h.core.FinishMigration(source, &gangpb.FinishMigrationRequest{Job: getFence(batch), Operation: 100, Commit: true, Pids: []int32{7}}))
		h.takeMoves(nil)
	}
	h.agents[source].load = &gangpb.HostLoad{}
	h.advance(10 * time.Second)
	h.check(reserve(job))
}

func TestBatchJobRestartsAfterItsHostOnlyWithRequeue(t *testing.T) {
	h := newHarness(t, 3)
	spec := newBatchSpec("host-1")
	spec.MayLeaveHost = true
	plain := h.startBatchJob(spec)
	spec.Requeues = true
	requeued, published := h.startBatchJob(spec), h.startBatchJob(spec)
	request, err := h.buildCommit(published)
	h.check(err)
	request.Checkpoint.Ranks = nil
	h.check(h.core.CommitCheckpoint("host-1", request))
	h.crash("host-1")
	h.advance(time.Second)
	h.expectJob(plain, "failed", 1, "host host-1 failed")
	h.expectJob(published, "failed", 1, "host host-1 failed")
	if host := h.expectJob(requeued, "recovering", 2, "").GetCoordinator(); host == "host-1" {
		t.Errorf("the job has restarted on %s, which is down", host)
	}
}
