package leader_test

import (
	"maps"
	"slices"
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

func TestJobWaitsForHostsThatMayHaveTheRecordOfAnUndoneRestore(t *testing.T) {
	for _, lineage := range []string{"", "restored"} {
		h := newHarness(t, 5)
		job := h.commit(h.run(newSpec(1)))
		// These two have no copy of the job.
		unheard := slices.DeleteFunc(slices.Clone(h.names), func(name string) bool {
			return slices.ContainsFunc(job.ListImages(), func(image *gangpb.SavedImage) bool {
				return slices.ContainsFunc(image.GetHolders(), func(holder *gangpb.Holder) bool { return holder.GetHost() == name })
			})
		})[:2]
		h.failOver()
		h.crash(unheard[0])
		h.crash(unheard[1])
		h.restart(job.GetCoordinator(), false)
		a := h.agents[job.GetCoordinator()]
		var err error
		a.session, err = h.core.Connect(job.GetCoordinator(), &gangpb.HostReport{Description: a.description, DiskRevisions: &gangpb.DiskRevisions{Lineage: lineage}})
		h.check(err)
		if h.advance(5 * time.Minute); lineage != "" {
			h.expectJob(job, "recovering", job.GetIncarnation(), "undone restore")
			h.check(h.core.RemoveHost(unheard[0]))
			h.advance(time.Second)
		}
		if actual := h.getJob(job.GetId()); actual.GetIncarnation() <= job.GetIncarnation() {
			t.Errorf("with the lineage %q, the job has not restarted: %v", lineage, actual)
		}
	}
}

func TestFinishedRestoreKeepsAJobWhoseRecordIsOnHostsThatAreDown(t *testing.T) {
	h := newHarness(t, 5)
	backup := h.takeBackup()
	job := h.commit(h.run(newSpec(1)))
	h.storeOnAllHosts(job)
	copies, holders := h.restoreManagers(backup), listDirectoryHolders(job)
	for _, name := range holders {
		h.crash(name)
	}
	h.advance(5 * time.Minute)
	h.core.FinishRestore()
	h.advance(time.Second)
	for name, a := range h.agents {
		if slices.ContainsFunc(a.directive.GetRetention(), (*gangpb.Retention).GetRemove) {
			t.Fatalf("host %s deletes the job's data", name)
		}
	}
	h.restart(holders[0], false)
	h.advance(time.Second)
	h.reportRecords(copies, holders[0])
	h.expectCheckpoint(job, "suspended")
}
