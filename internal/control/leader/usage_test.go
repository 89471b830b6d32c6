package leader_test

import (
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"google.golang.org/protobuf/testing/protocmp"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
)

// expectUsage takes the usage of the only owner.
func (h *harness) expectUsage(startTime *timestamppb.Timestamp, expected *gangpb.Usage) {
	h.t.Helper()
	owners := h.core.GetUsage(&gangpb.GetUsageRequest{StartTime: startTime}).GetOwners()
	if len(owners) != 1 || !cmp.Equal(owners[0].GetUsage(), expected, protocmp.Transform(), cmpopts.EquateApprox(0, 1e-6)) {
		h.t.Fatalf("usage is %v, expected %v", owners, expected)
	}
}

func TestUsageOutlastsLeadersRemovalAndRestore(t *testing.T) {
	h, batchSpec := newHarness(t, 3), newBatchSpec("")
	batchSpec.BatchCpuCount = 2
	job, batch := h.run(newSpec(3)), h.startBatchJob(batchSpec)
	h.advance(10 * time.Second)
	h.expectUsage(nil, &gangpb.Usage{JobCount: 2, ReservedCpuSeconds: 30, BatchCpuSeconds: 20})
	h.check(h.core.EndJob(batch.GetCoordinator(), &gangpb.EndJobRequest{Job: getFence(batch), Result: failure}))
	h.check(h.core.RequestRestart(job.GetCoordinator(), &gangpb.RequestRestartRequest{Job: getFence(job)}))
	h.advance(2 * time.Second)
	h.check(h.reportStarted(h.getJob(job.GetId())))
	h.advance(5 * time.Second)
	h.failOver()
	h.advance(3 * time.Second)
	h.commitOutput(h.getJob(job.GetId()), success)
	h.advance(time.Minute)

	// The rollback lost 10 s, and the recovery 2 s.
	expected := &gangpb.Usage{JobCount: 2, ReservedCpuSeconds: 60, LostCpuSeconds: 36, BatchCpuSeconds: 20}
	for _, removed := range []*gangpb.Job{job, batch} {
		h.expectUsage(nil, expected)
		h.check(h.core.RemoveJob(admin, removed.GetId()))
		h.flush()
		h.failOver()
	}
	h.expectUsage(nil, expected)
	h.restoreManagers(h.takeBackup())
	h.expectUsage(nil, expected)
}

func TestUsageIsDividedAtMidnight(t *testing.T) {
	h := newHarness(t, 2)
	midnight := h.now.Truncate(24 * time.Hour).Add(24 * time.Hour)
	h.shiftClock(midnight.Sub(h.now) - 11*time.Second)
	job := h.run(newSpec(2))
	h.advance(30 * time.Second)
	h.commitOutput(job, success)
	h.check(h.core.RemoveJob(admin, job.GetId()))
	h.expectUsage(timestamppb.New(midnight.Add(time.Hour)), &gangpb.Usage{ReservedCpuSeconds: 40})
	h.expectUsage(timestamppb.New(midnight.Add(-time.Second)), &gangpb.Usage{JobCount: 1, ReservedCpuSeconds: 60})
}

func TestNewLeaderChargesALongBatchJobButNoLongDowntime(t *testing.T) {
	h := newHarness(t, 2)
	h.startBatchJob(newBatchSpec(""))
	// Each shift is followed by one second.
	h.shiftClock(72 * time.Hour)
	h.expectUsage(nil, &gangpb.Usage{JobCount: 1, BatchCpuSeconds: 70*60 + 1})
	for range 3 {
		h.shiftClock(time.Hour)
	}
	h.expectUsage(nil, &gangpb.Usage{JobCount: 1, BatchCpuSeconds: 70*60 + 1 + 3*3601})
}

func TestRestoreKeepsTheHourlyUsageOfABatchJob(t *testing.T) {
	h := newHarness(t, 2)
	backup := h.takeBackup()
	job := h.startBatchJob(newBatchSpec(""))
	earlier, err := h.core.GetRecord(job.GetId())
	h.check(err)
	h.advance(time.Hour + time.Minute)
	if later, _ := h.core.GetRecord(job.GetId()); later.GetVersion() <= earlier.GetVersion() {
		t.Errorf("the record has version %d after an hour, expected more than %d, so that hosts copy it", later.GetVersion(), earlier.GetVersion())
	}
	h.reportRecords(h.restoreManagers(backup), h.names...)
	owners := h.core.GetUsage(&gangpb.GetUsageRequest{}).GetOwners()
	if len(owners) != 1 || owners[0].GetUsage().GetBatchCpuSeconds() < time.Hour.Seconds() {
		t.Errorf("usage is %v, expected at least one CPU-hour", owners)
	}
}
