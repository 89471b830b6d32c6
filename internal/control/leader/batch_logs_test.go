package leader_test

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

// drainHostOfFailedBatchJob returns once the host is asked for the job's log.
func (h *harness) drainHostOfFailedBatchJob() (*gangpb.Job, leader.Call) {
	job := h.startBatchJob(newBatchSpec("host-0"))
	h.restart("host-0", false)
	h.advance(time.Second)
	h.expectJob(job, "failed", 1, "")
	h.startDrain(&gangpb.StartDrainRequest{Host: "host-0"})
	h.settleCopies()
	h.expectHostStates("draining ready ready")
	call, _ := getOnlyCall[*gangpb.SaveLogRequest](h)
	return job, call
}

func (h *harness) settleCopies() {
	for range 3 {
		h.completeCopies()
		h.advance(time.Second)
	}
}

func TestDrainMovesTheLogOfAFailedBatchJob(t *testing.T) {
	h := newHarness(t, 3)
	job, call := h.drainHostOfFailedBatchJob()
	h.answer(call, leader.CallResult{Log: h.newImage("host-0")})
	h.settleCopies()
	h.expectHostStates("drained ready ready")
	if holders := h.getJob(job.GetId()).GetCheckpoint().GetLogs().GetHolders(); len(holders) < 2 {
		t.Fatalf("the log has the holders %v, expected the two other hosts", holders)
	}
	h.check(h.core.ResumeJob(admin, job.GetId()))
	h.flush()
	if log := h.getJob(job.GetId()).GetCheckpoint().GetLogs(); log != nil {
		t.Errorf("the resumed job has the log %v, expected only its input", log)
	}
}

func TestDrainEndsIfTheHostHasNoLog(t *testing.T) {
	h := newHarness(t, 3)
	job, call := h.drainHostOfFailedBatchJob()
	h.answer(call, leader.CallResult{Err: status.Error(codes.ResourceExhausted, "no room")})
	h.advance(2 * time.Second)
	h.expectJob(job, "failed", 1, "or the job is removed: no room")
	call, _ = getOnlyCall[*gangpb.SaveLogRequest](h)
	h.answer(call, leader.CallResult{Err: status.Error(codes.NotFound, "no log")})
	h.advance(time.Second)
	h.expectHostStates("drained ready ready")
}
