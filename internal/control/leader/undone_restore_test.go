package leader_test

import (
	"maps"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

func TestOriginalManagersTakeACommitOfAnUndoneRestore(t *testing.T) {
	for _, hasCompleted := range []bool{false, true} {
		h := newHarness(t, 3)
		job := h.run(newSpec(1))
		backup, original := h.takeBackup(), h.stored
		h.restoreManagers(backup)
		expected, expectedState := job, "running"
		if hasCompleted {
			h.check(h.core.ResumeJob(admin, job.GetId()))
			h.advance(time.Second)
			h.check(h.reportStarted(h.getJob(job.GetId())))
			expected, expectedState = h.commitOutput(h.getJob(job.GetId()), success), "succeeded"
		}
		h.advance(time.Second)
		holder := listDirectoryHolders(expected)[0]
		a := h.agents[holder]
		records := maps.Clone(a.records)

		h.stored = original
		h.failOver()
		versions := map[string]uint64{job.GetId(): records[job.GetId()].GetVersion()}
		var err error
		a.session, err = h.core.Connect(holder, &gangpb.HostReport{Description: a.description, StoredJobs: &gangpb.StoredJobs{JobIds: []string{job.GetId()}}, RecordVersions: versions})
		h.check(err)
		if h.flush(); hasCompleted && (!h.core.IsAwaitingRecords() || !a.directive.GetRetention()[0].GetIsRestored()) {
			t.Fatalf("the leader does not wait for the record of host %s, whose directive is %v", holder, a.directive)
		}
		h.core.ReportRecord(holder, records[job.GetId()])
		h.advance(time.Second)
		if h.expectCheckpoint(expected, expectedState); h.core.IsAwaitingRecords() {
			t.Error("the leader still waits for records")
		}
	}
}
