package leader_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

// storeOnAllHosts makes every agent report that its store has job.
func (h *harness) storeOnAllHosts(job *gangpb.Job) {
	for _, a := range h.agents {
		a.storedJobs = &gangpb.StoredJobs{JobIds: []string{job.GetId()}}
	}
	h.advance(time.Second)
}

// answerCopies lets 20 s pass. A copy succeeds if its destination and sources include all of requiredHosts.
func (h *harness) answerCopies(requiredHosts ...string) {
	for range 200 {
		h.advance(100 * time.Millisecond)
		h.completeCalls(func(call leader.Call) (leader.CallResult, bool) {
			request, isCopy := call.Request.(*gangpb.CopyImageRequest)
			if slices.ContainsFunc(requiredHosts, func(name string) bool { return name != call.Address && request.GetAddresses()[name] == nil }) {
				return leader.CallResult{Err: status.Error(codes.DataLoss, "no intact copy exists")}, isCopy
			}
			return leader.CallResult{Holder: h.getHolder(call.Address)}, isCopy
		})
	}
}

func TestImageIsLostOnlyIfItsDamagedCopiesTogetherLackABlock(t *testing.T) {
	for _, isComplete := range []bool{true, false} {
		h := newHarness(t, 4)
		job := h.run(newSpec(1))
		h.storeOnAllHosts(job)
		image := job.GetCheckpoint().GetRanks()[0]
		for _, holder := range image.GetHolders() {
			h.check(h.core.ReportDamagedCopy(holder.GetHost(), &gangpb.ReportDamagedCopyRequest{JobId: job.GetId(), Reference: image.GetReference(), Host: holder.GetHost()}))
		}
		h.check(h.core.RequestRestart(job.GetCoordinator(), &gangpb.RequestRestartRequest{Job: getFence(job)}))
		if isComplete {
			h.answerCopies(image.GetHolders()[0].GetHost(), image.GetHolders()[1].GetHost())
			h.expectJob(job, "recovering", 2, "")
		} else {
			h.answerCopies("no host")
			h.expectJob(job, "failed", 1, "every copy of")
		}
	}
}

func TestJobIsResumableOnceAFormerStoreReturns(t *testing.T) {
	h := newHarness(t, 2)
	job := h.run(newSpec(1))
	for _, name := range h.names {
		h.restart(name, true)
	}
	h.advance(time.Second)
	h.expectJob(job, "failed", 1, "every copy of")
	h.restart("host-0", true)
	h.agents["host-0"].storedJobs = &gangpb.StoredJobs{JobIds: []string{job.GetId()}}
	h.answerCopies("host-0")
	if job = h.getJob(job.GetId()); !job.GetIsResumable() {
		t.Fatalf("job is %v, expected it to be resumable", job)
	}
}

func TestVerificationSurvivesAFailoverAndAFailedCall(t *testing.T) {
	h := newHarness(t, 2)
	h.run(newSpec(1))
	h.restart("host-1", false)
	h.advance(time.Second)
	h.failOver()
	for range 2 {
		if h.advance(5 * time.Second); !slices.ContainsFunc(h.calls, isCopy) {
			t.Fatalf("calls are %v, expected a verification", h.calls)
		}
		h.completeCalls(func(call leader.Call) (leader.CallResult, bool) {
			return leader.CallResult{Err: errors.New("connection refused")}, isCopy(call)
		})
	}
	h.answerCopies()
	h.failOver()
	if h.advance(5 * time.Second); slices.ContainsFunc(h.calls, isCopy) {
		t.Fatalf("calls are %v, expected no further verification", h.calls)
	}
}

func TestJobWaitsForItsOnlyHolderWithACurrentStore(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newSpec(1))
	h.crash(job.GetCoordinator())
	for _, name := range h.names {
		if name != job.GetCoordinator() {
			h.restart(name, false)
		}
	}
	h.answerCopies(job.GetCoordinator())
	if job = h.getJob(job.GetId()); job.GetCoordinator() != "" {
		h.check(h.core.RequestRestart(job.GetCoordinator(), &gangpb.RequestRestartRequest{Job: getFence(job)}))
	}
	h.advance(time.Minute)
	h.expectJob(job, "recovering", job.GetIncarnation(), "waiting for a host that holds")
}

func TestDamageReportFromBeforeTheCommitKeepsTheHolder(t *testing.T) {
	h := newHarness(t, 3)
	earlier := h.run(newSpec(1))
	job := h.commit(earlier)
	h.check(h.core.ReportDamagedCopy(job.GetCoordinator(), &gangpb.ReportDamagedCopyRequest{
		JobId: job.GetId(), Reference: job.GetCheckpoint().GetLogs().GetReference(), Host: job.GetCoordinator(), Generation: earlier.GetCheckpoint().GetGeneration(),
	}))
	if holders := h.getJob(job.GetId()).GetCheckpoint().GetLogs().GetHolders(); len(holders) != 2 {
		t.Fatalf("holders are %v, expected 2", holders)
	}
}

func TestAbortedCutIsReleasedAndNeverCommits(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newSpec(1))
	h.storeOnAllHosts(job)
	request, err := h.buildCommit(job)
	h.check(err)
	aborted := request.GetCheckpoint().GetGeneration()
	_, err = h.core.PlanCheckpoint(job.GetCoordinator(), &gangpb.PlanCheckpointRequest{Job: getFence(job), AbortedOperation: aborted.GetOperation()})
	h.check(err)
	h.flush()
	for name, a := range h.agents {
		ranges := a.directive.GetRetention()[0].GetAbandoned()
		if len(ranges) != 1 || ranges[0].GetAfter().Compare(job.GetCheckpoint().GetGeneration()) != 0 || ranges[0].GetBefore().GetOperation() != aborted.GetOperation()+1 {
			t.Errorf("host %s releases %v, expected the generations after the checkpoint up to %v", name, ranges, aborted)
		}
	}
	h.failOver()
	h.expectCode(h.core.CommitCheckpoint(job.GetCoordinator(), request), codes.Aborted)
}

func TestJobsOfAnotherUserDisplaceNoSavedWork(t *testing.T) {
	h := newHarness(t, 2)
	cancel := func(job *gangpb.Job) {
		h.check(h.core.EndJob(job.GetCoordinator(), &gangpb.EndJobRequest{Job: getFence(job), Result: &gangpb.JobResult{State: gangpb.JobState_JOB_STATE_CANCELED}}))
	}
	first := h.run(newSpec(1))
	cancel(first)
	for range leader.MaxFinishedJobs + 1 {
		cancel(h.submitAs(dutyUser, newSpec(1)))
	}
	h.advance(time.Second)
	h.expectJob(first, "canceled", 1, "")
}

func TestFullDiskReleasesTheThirdCopyOfAnImage(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newSpec(1))
	h.storeOnAllHosts(job)
	replica := job.GetCheckpoint().GetRanks()[0].GetHolders()[1].GetHost()
	h.crash(replica)
	h.answerCopies()
	h.restart(replica, false)
	h.answerCopies()
	third := h.agents[h.getJob(job.GetId()).GetCheckpoint().GetRanks()[0].GetHolders()[2].GetHost()]
	_, err := h.core.PlanCheckpoint(job.GetCoordinator(), &gangpb.PlanCheckpointRequest{Job: getFence(job), AbortedOperation: h.generateNumber(), WasDiskFull: true})
	h.check(err)
	h.flush()
	image := h.getJob(job.GetId()).GetCheckpoint().GetRanks()[0]
	isReleased := func() bool {
		return slices.ContainsFunc(third.directive.GetRetention()[0].GetSurplusReferences(), func(reference []byte) bool { return bytes.Equal(reference, image.GetReference()) })
	}
	if len(image.GetHolders()) != 2 || !isReleased() {
		t.Fatalf("holders are %v and the retention is %v, expected the release of the third copy", image.GetHolders(), third.directive.GetRetention())
	}
	h.crash(replica)
	if h.answerCopies(); isReleased() {
		t.Fatalf("the retention is %v, expected no release after the second repair", third.directive.GetRetention())
	}
}
