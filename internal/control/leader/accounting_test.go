package leader_test

import (
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestTimeAccountSurvivesRestartsAndFailovers(t *testing.T) {
	h := newHarness(t, 4)
	job := h.run(newSpec(2))
	request, err := h.buildCommit(job)
	h.check(err)
	request.Checkpoint.CutTime = timestamppb.New(h.now)
	request.Checkpoint.TimeAccount = &gangpb.TimeAccount{ProductiveSeconds: 100, CheckpointSeconds: 1}
	h.check(h.core.CommitCheckpoint(job.GetCoordinator(), request))
	// The second failure loses only its own incarnation's time, although the cut is the same.
	for range 2 {
		h.advance(10 * time.Second)
		h.check(h.core.RequestRestart(job.GetCoordinator(), &gangpb.RequestRestartRequest{Job: getFence(job)}))
		h.advance(3 * time.Second)
		job = h.getJob(job.GetId())
		h.check(h.reportStarted(job))
		h.flush()
		h.failOver()
	}
	account := h.getJob(job.GetId()).GetTimeAccount()
	if goodput, _ := account.GetGoodput(); account.GetRollbackSeconds() != 20 || account.GetRecoverySeconds() != 6 || math.Abs(goodput-100.0/127) > 1e-9 {
		t.Errorf("account is %v, expected 100 s productive, 1 s checkpoint, 20 s rollback and 6 s recovery", account)
	}
}

func TestTimeBetweenAFailureAndItsResumptionCountsAsStopped(t *testing.T) {
	h := newHarness(t, 2)
	job := h.commitOutput(h.run(newSpec(2)), &gangpb.JobResult{State: gangpb.JobState_JOB_STATE_FAILED, ExitCode: 1})
	h.advance(time.Minute)
	h.check(h.update(job, &gangpb.UpdateJobRequest{Resume: true}))
	h.check(h.reportStarted(h.getJob(job.GetId())))
	h.advance(time.Minute)
	if actual := h.getJob(job.GetId()).GetStoppedSeconds(); actual != 60 {
		t.Errorf("stopped_seconds is %v, expected 60", actual)
	}
}
