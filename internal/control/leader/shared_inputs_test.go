package leader_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/control/leader"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

func TestSharedInputIsStoredOnceForEachUserWhileAJobHasIt(t *testing.T) {
	h, other := newHarness(t, 4), pki.Identity{Role: pki.RoleUser, Name: "other"}
	spec := newSpec(2)
	spec.SharedInputs = [][]byte{bytes.Repeat([]byte{1}, 32)}
	inputSpec := &gangpb.JobSpec{Kind: gangpb.JobKind_JOB_KIND_SHARED_INPUT, SharedInputs: spec.SharedInputs}
	create := func(caller pki.Identity, spec *gangpb.JobSpec) *gangpb.Job {
		response, err := h.core.CreateJob(caller, &gangpb.CreateJobRequest{Spec: spec})
		h.check(err)
		return response.GetJob()
	}
	_, err := h.trySubmit(inputSpec)
	h.expectCode(err, codes.FailedPrecondition)
	earlyID, err := h.trySubmit(spec)
	h.expectCode(err, codes.Aborted)
	input := h.submit(inputSpec)
	job := h.submit(spec)
	h.failOver()
	h.advance(5 * time.Second)
	if actual := create(admin, inputSpec); actual.GetId() != input.GetId() || !actual.GetState().IsFinal() || len(h.core.ListJobs(false)) != 2 {
		t.Fatalf("a second upload got %v, expected the stored input %s, which is not listed", actual, input.GetId())
	}
	h.expectCode(h.core.RemoveJob(admin, input.GetId()), codes.FailedPrecondition)

	create(other, spec)
	if actual := create(other, inputSpec); actual.GetId() == input.GetId() || actual.GetState().IsFinal() {
		t.Errorf("another user got %v, expected a new upload", actual)
	}
	if view, err := h.core.GetJob(other, job.GetId()); err != nil || len(view.GetSpec().GetSharedInputs())+len(view.GetSharedInputs()) > 0 {
		t.Errorf("another user sees %v (error: %v), expected no shared input", view, err)
	}

	wiped := input.GetCheckpoint().GetDirectory().GetHolders()[0]
	h.restart(wiped.GetHost(), true)
	h.advance(10 * time.Second)
	h.completeCopies()
	if holders := h.getJob(job.GetId()).GetSharedInputs()[0].GetImage().GetHolders(); len(holders) != 2 || holders[0].GetStoreId() == wiped.GetStoreId() {
		t.Errorf("holders %v after a wipe of %v, expected two others", holders, wiped)
	}

	for _, id := range []string{earlyID, job.GetId()} {
		h.getJob(input.GetId())
		_ = h.core.CancelJob(admin, id) // The first job has failed already.
		h.advance(5 * time.Minute)
		h.check(h.core.RemoveJob(admin, id))
		h.advance(time.Minute)
	}
	_, err = h.core.GetJob(admin, input.GetId())
	h.expectCode(err, codes.NotFound)
}

func TestFinishedRestoreKeepsTheSharedInputOfAnUnknownJob(t *testing.T) {
	h, spec := newHarness(t, 4), newSpec(1)
	spec.SharedInputs = [][]byte{bytes.Repeat([]byte{1}, 32)}
	_, _ = h.trySubmit(spec) // Only an input that a job names can be uploaded.
	input := h.submit(&gangpb.JobSpec{Kind: gangpb.JobKind_JOB_KIND_SHARED_INPUT, SharedInputs: spec.SharedInputs})
	backup := h.takeBackup()
	backup.Records.Jobs = slices.DeleteFunc(backup.Records.Jobs, func(record *statepb.JobRecord) bool { return record.GetJob().GetId() != input.GetId() })
	h.restoreManagers(backup)
	h.core.FinishRestore()
	h.advance(time.Minute)
	h.getJob(input.GetId())
	h.shiftClock(leader.RemovalRetention)
	h.advance(time.Minute)
	_, err := h.core.GetJob(admin, input.GetId())
	h.expectCode(err, codes.NotFound)
}
