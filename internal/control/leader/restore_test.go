package leader_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

func (h *harness) takeBackup() *statepb.Backup {
	return &statepb.Backup{Time: timestamppb.New(h.now), Records: proto.CloneOf(h.core.ExportRecords())}
}

// restoreManagers starts a leader from backup. It returns each host's record copies, which no host has reported yet.
func (h *harness) restoreManagers(backup *statepb.Backup) map[string][]*statepb.JobRecord {
	h.advance(time.Second)
	copies := map[string][]*statepb.JobRecord{}
	for name, a := range h.agents {
		for _, job := range h.core.ListJobs(false) {
			if record := a.records[job.GetId()]; record != nil {
				copies[name] = append(copies[name], record)
			}
		}
	}
	h.stored = newStorage()
	h.store(leader.BuildRestoreChanges(backup, h.now))
	h.failOver()
	h.advance(time.Second)
	return copies
}

func (h *harness) reportRecords(copies map[string][]*statepb.JobRecord, names ...string) {
	for _, name := range names {
		for _, record := range copies[name] {
			h.core.ReportRecord(name, record)
		}
	}
	h.flush()
}

func (h *harness) expectCheckpoint(expected *gangpb.Job, state string) *gangpb.Job {
	h.t.Helper()
	actual := h.getJob(expected.GetId())
	if actual.GetState().FormatName() != state || actual.GetCheckpoint().GetGeneration().Compare(expected.GetCheckpoint().GetGeneration()) != 0 {
		h.t.Fatalf("job is %s at generation %v, expected %s at %v",
			actual.GetState().FormatName(), actual.GetCheckpoint().GetGeneration(), state, expected.GetCheckpoint().GetGeneration())
	}
	return actual
}

func listDirectoryHolders(job *gangpb.Job) (names []string) {
	for _, holder := range job.GetCheckpoint().GetDirectory().GetHolders() {
		names = append(names, holder.GetHost())
	}
	return names
}

func (h *harness) countReleasingHosts(job *gangpb.Job) (count int) {
	for _, a := range h.agents {
		if proto.Equal(a.directive.GetRetention()[0].GetFloor(), job.GetCheckpoint().GetGeneration()) {
			count++
		}
	}
	return count
}

func TestPinsAreReleasedOnceBothHoldersHaveTheRecord(t *testing.T) {
	h := newHarness(t, 4)
	job := h.run(newSpec(2))
	h.storeOnAllHosts(job)
	job = h.commit(job)
	for _, name := range listDirectoryHolders(job) {
		if count := h.countReleasingHosts(job); count != 0 {
			t.Fatalf("%d hosts release pins before host %s has the record, expected 0", count, name)
		}
		h.syncRecordCopies(name)
		h.flush()
	}
	if count := h.countReleasingHosts(job); count != len(h.names) {
		t.Fatalf("%d hosts release pins, expected %d", count, len(h.names))
	}
}

func TestCommitSendsOnlyTheHoldersOfTheRecordAnExtraDirective(t *testing.T) {
	h := newHarness(t, 6)
	job := h.run(newSpec(8))
	h.storeOnAllHosts(job)
	request, err := h.buildCommit(job)
	h.check(err)
	h.flush()
	h.check(h.core.CommitCheckpoint(job.GetCoordinator(), request))
	if count := len(h.core.Flush().Directives); count != 2 {
		t.Fatalf("%d directives precede the release, expected 2", count)
	}
}

func TestHolderThatSyncsNoRecordDelaysTheReleaseOnlyUntilTheTimeout(t *testing.T) {
	h := newHarness(t, 4)
	job := h.run(newSpec(2))
	h.storeOnAllHosts(job)
	job = h.commit(job)
	stalled := h.agents[listDirectoryHolders(job)[0]]
	stalled.isDiskStalled = true
	if h.advance(leader.RecordCopyTimeout - time.Second); h.countReleasingHosts(job) != 0 {
		t.Fatalf("%d hosts release pins before the timeout, expected 0", h.countReleasingHosts(job))
	}
	if h.advance(3 * time.Second); h.countReleasingHosts(job) != len(h.names) {
		t.Fatalf("%d hosts release pins after the timeout, expected %d", h.countReleasingHosts(job), len(h.names))
	}
}

func TestRestoreRecoversTheNewestCommitInAnyOrderOfReports(t *testing.T) {
	for seed := range uint64(50) {
		h, random := newHarness(t, 4), rand.New(rand.NewPCG(seed, 0))
		spec := newSpec(1)
		spec.Environment = []string{"TOKEN=secret"}
		older := h.run(spec)
		backup := h.takeBackup()
		newer := h.run(spec)
		h.advance(time.Second)
		// These stand for the copies of a host that was down at the later commits.
		outdated, names := h.core.ExportRecords().GetJobs(), append([]string{"outdated"}, h.names...)
		older, newer = h.commit(older), h.commit(newer)
		for range 1 + seed%2 {
			copies := h.restoreManagers(backup)
			copies["outdated"] = outdated
			for _, index := range random.Perm(len(names)) {
				if h.reportRecords(copies, names[index]); random.IntN(2) == 0 {
					h.failOver()
					h.advance(time.Second)
				}
			}
			for _, job := range []*gangpb.Job{older, newer} {
				h.expectCheckpoint(job, "suspended")
			}
		}
		h.core.FinishRestore()
		h.check(h.core.ResumeJob(admin, newer.GetId()))
		h.flush()
		resumed := h.expectCheckpoint(newer, "starting")
		if resumed.GetIncarnation() <= newer.GetIncarnation()+1 || !slices.Equal(resumed.GetSpec().GetEnvironment(), spec.GetEnvironment()) {
			t.Fatalf("job is %v, expected its environment and a raised incarnation", resumed)
		}
		h.check(h.reportStarted(resumed))
		h.commit(resumed)
	}
}

func TestRestoreRecoversACancellationWithoutANewCheckpoint(t *testing.T) {
	h := newHarness(t, 2)
	job := h.submit(newSpec(1))
	backup := h.takeBackup()
	h.check(h.core.EndJob(job.GetCoordinator(), &gangpb.EndJobRequest{Job: getFence(job), Result: &gangpb.JobResult{State: gangpb.JobState_JOB_STATE_CANCELED}}))
	h.reportRecords(h.restoreManagers(backup), h.names...)
	h.expectCheckpoint(job, "canceled")
}

func TestLateRecordReplacesTheCheckpointOfAResumedJobUntilItCommits(t *testing.T) {
	for _, hasCommitted := range []bool{false, true} {
		h := newHarness(t, 3)
		job := h.run(newSpec(1))
		backup := h.takeBackup()
		job = h.commit(job)
		copies := h.restoreManagers(backup)
		h.check(h.core.ResumeJob(admin, job.GetId()))
		h.advance(time.Second)
		resumed := h.getJob(job.GetId())
		h.check(h.reportStarted(resumed))
		if hasCommitted {
			resumed = h.commit(resumed)
			h.reportRecords(copies, h.names...)
			h.expectCheckpoint(resumed, "running")
			continue
		}
		h.reportRecords(copies, h.names...)
		h.expectCheckpoint(job, "starting")
		h.expectJob(job, "starting", resumed.GetIncarnation()+1, "")
	}
}

func TestLateRecordDoesNotUndoACancellationAfterTheRestore(t *testing.T) {
	h := newHarness(t, 2)
	job := h.run(newSpec(1))
	backup := h.takeBackup()
	h.check(h.core.UpdateJob(admin, &gangpb.UpdateJobRequest{Job: job.GetId(), Priority: proto.Int32(1)}))
	copies := h.restoreManagers(backup)
	h.check(h.core.CancelJob(admin, job.GetId()))
	h.reportRecords(copies, h.names...)
	h.expectCheckpoint(job, "canceled")
}

func TestRestoredLeaderKeepsOnlyTheOutputFromACopyOfAnEarlierRelease(t *testing.T) {
	h := newHarness(t, 3)
	backup := h.takeBackup()
	job := h.run(newSpec(1))
	h.check(h.core.EndJob(job.GetCoordinator(), &gangpb.EndJobRequest{Job: getFence(job), Result: &gangpb.JobResult{State: gangpb.JobState_JOB_STATE_FAILED}}))
	ended := h.getJob(job.GetId())
	h.restoreManagers(backup)
	h.core.ReportEndedJob("host-9", ended)
	_, err := h.core.GetJob(admin, job.GetId())
	h.expectCode(err, codes.NotFound)
	h.core.ReportEndedJob(job.GetCoordinator(), ended)
	if actual := h.expectCheckpoint(ended, "failed"); !actual.GetHasUnfetchedOutput() || len(actual.GetCheckpoint().GetRanks()) > 0 {
		t.Fatalf("job is %v, expected an unfetched output without rank images", actual)
	}
}

func TestRestoredLeaderIgnoresTheRecordOfARemovedJob(t *testing.T) {
	h := newHarness(t, 2)
	job := h.run(newSpec(1))
	h.check(h.core.EndJob(job.GetCoordinator(), &gangpb.EndJobRequest{Job: getFence(job), Result: succeeded}))
	ended, err := h.core.GetRecord(job.GetId())
	h.check(err)
	h.check(h.core.RemoveJob(admin, job.GetId()))
	h.restoreManagers(h.takeBackup())
	h.core.ReportRecord(job.GetCoordinator(), ended)
	_, err = h.core.GetJob(admin, job.GetId())
	h.expectCode(err, codes.NotFound)
}

func TestCommitsOfAnUndoneRestoreLoseToLaterOnes(t *testing.T) {
	checkOrderOfCommits(t, func(record *statepb.JobRecord, now time.Time) { record.DecisionVersion = uint64(now.UnixNano()) })
}

func TestRecordWithoutDecisionVersionIsOrderedByItsCommitTime(t *testing.T) {
	checkOrderOfCommits(t, func(record *statepb.JobRecord, now time.Time) {
		record.DecisionVersion, record.Job.Checkpoint.CommitTime = 0, timestamppb.New(now)
	})
}

func checkOrderOfCommits(t *testing.T, setCommitTime func(*statepb.JobRecord, time.Time)) {
	for _, isUndone := range []bool{false, true} {
		for _, order := range [][]string{{"original", "restored"}, {"restored", "original"}} {
			h := newHarness(t, 3)
			job := h.run(newSpec(1))
			backup := h.takeBackup()
			expected := h.commit(job)
			original := proto.CloneOf(h.core.ExportRecords().GetJobs()[0])
			h.restoreManagers(backup)
			h.check(h.core.ResumeJob(admin, job.GetId()))
			h.advance(time.Second)
			h.check(h.reportStarted(h.getJob(job.GetId())))
			resumed := h.commit(h.getJob(job.GetId()))
			if h.advance(time.Second); isUndone {
				setCommitTime(original, h.now)
			} else {
				expected = resumed
			}
			copies := map[string][]*statepb.JobRecord{"original": {original}, "restored": h.core.ExportRecords().GetJobs()}
			h.advance(10 * time.Second)
			h.restoreManagers(backup)
			h.reportRecords(copies, order...)
			h.expectCheckpoint(expected, "suspended")
		}
	}
}

func TestRecordCountsAsCopiedOnceOneHolderHasIt(t *testing.T) {
	h := newHarness(t, 3)
	job := h.commit(h.run(newSpec(1)))
	record, err := h.core.GetRecord(job.GetId())
	h.check(err)
	before := h.core.GetRecordCopyState(job.GetId(), record.GetVersion())
	h.syncRecordCopies(listDirectoryHolders(job)[1])
	if after := h.core.GetRecordCopyState(job.GetId(), record.GetVersion()); before != leader.RecordCopyPending || after != leader.RecordCopied {
		t.Fatalf("the states before and after the copy are %d and %d, expected %d and %d", before, after, leader.RecordCopyPending, leader.RecordCopied)
	}
}

func TestHolderThatCannotWriteConfirmsNoRecordAndDelaysNoRelease(t *testing.T) {
	h := newHarness(t, 3)
	job := h.run(newSpec(1))
	h.storeOnAllHosts(job)
	job = h.commit(job)
	record, err := h.core.GetRecord(job.GetId())
	h.check(err)
	for index, expected := range []leader.RecordCopyState{leader.RecordCopyPending, leader.RecordCopyFailed} {
		name := listDirectoryHolders(job)[index]
		h.check(h.core.Report(name, h.agents[name].session, &gangpb.HostReport{FailedRecordVersions: map[string]uint64{job.GetId(): record.GetVersion()}}))
		if actual := h.core.GetRecordCopyState(job.GetId(), record.GetVersion()); actual != expected {
			t.Fatalf("the state after %d failed copies is %d, expected %d", index+1, actual, expected)
		}
	}
	if h.flush(); h.countReleasingHosts(job) != len(h.names) {
		t.Fatalf("%d hosts release pins, expected %d", h.countReleasingHosts(job), len(h.names))
	}
}

// commitAfterRestore returns the job after a commit under restored managers whose clock is shifted by clockShift.
func (h *harness) commitAfterRestore(job *gangpb.Job, backup *statepb.Backup, clockShift time.Duration) *gangpb.Job {
	h.shiftClock(clockShift)
	h.restoreManagers(backup)
	h.check(h.core.ResumeJob(admin, job.GetId()))
	h.advance(time.Second)
	h.check(h.reportStarted(h.getJob(job.GetId())))
	return h.commit(h.getJob(job.GetId()))
}

// shiftClock starts a leader with another clock.
func (h *harness) shiftClock(shift time.Duration) {
	h.now = h.now.Add(shift)
	h.failOver()
	h.advance(time.Second)
}

func TestOrderOfCommitsAcrossRestoresIgnoresClocks(t *testing.T) {
	for _, clockShift := range []time.Duration{-30 * time.Minute, 30 * time.Minute} {
		for _, isUndone := range []bool{false, true} {
			h := newHarness(t, 3)
			job := h.run(newSpec(1))
			backup := h.takeBackup()
			expected := h.commitAfterRestore(job, backup, clockShift)
			h.advance(time.Second)
			copies := map[string][]*statepb.JobRecord{"restored": h.core.ExportRecords().GetJobs()}
			if isUndone {
				h.stored = newStorage()
				for _, record := range backup.GetRecords().GetHosts() {
					h.store([]*statepb.Change{{Host: record}})
				}
				h.store([]*statepb.Change{{Job: backup.GetRecords().GetJobs()[0]}})
				h.shiftClock(-clockShift)
				expected = h.commit(job)
				copies["original"] = h.core.ExportRecords().GetJobs()
			}
			for _, order := range [][]string{{"original", "restored"}, {"restored", "original"}} {
				h.advance(10 * time.Second)
				h.restoreManagers(backup)
				h.reportRecords(copies, order...)
				h.expectCheckpoint(expected, "suspended")
			}
		}
	}
}

func TestFinishedRestoreKeepsAnUnknownJobAlthoughNoKnownHostIsDown(t *testing.T) {
	h := newHarness(t, 3)
	backup := h.takeBackup()
	job := h.commit(h.run(newSpec(3)))
	h.storeOnAllHosts(job)
	copies := h.restoreManagers(backup)
	h.core.FinishRestore()
	h.advance(time.Minute)
	h.reportRecords(copies, h.names...)
	h.expectCheckpoint(job, "suspended")
}
