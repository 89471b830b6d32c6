package leader

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// ReportRecord takes an authenticated copy of a job's record from the agent on host caller. The copy replaces
// the job's record if that is older, or is added if the job is unknown. The job then counts as restored.
func (c *Core) ReportRecord(caller string, reported *statepb.JobRecord) {
	j := c.jobsByID[reported.GetJob().GetId()]
	if j == nil && c.mayBeRemoved(reported) || j != nil && !j.isOlderThan(reported) {
		return
	}
	record := proto.CloneOf(reported)
	incarnation, isResumed := uint64(c.now.Unix()), false
	if j != nil {
		incarnation, isResumed = j.record.GetRestoredIncarnation(), !j.GetState().IsFinal() && j.GetState() != stateSuspended
	}
	markJobRestored(record, incarnation, c.now, "the managers were restored from a backup, and host "+caller+" returned the job's newer record")
	if record.GetJob().IsDeliveryPending() {
		// A host may have written the output already, and the user may have changed it since.
		record.Job.OutputDelivery = nil
	}
	c.dropUnknownHolders(record.GetJob())
	if j == nil {
		j = c.addJob(record)
		c.releaseNumber(j)
		c.indexNumber(j)
	} else {
		c.releaseJob(j, triggerRestore, "")
		c.takeReportedNumber(j, record.GetJob())
		record.Job.Incarnation, record.Version = max(record.GetJob().GetIncarnation(), j.getLastPlacedIncarnation()), max(record.GetVersion(), j.record.GetVersion())
		j.Job, j.record, j.stepHistory, j.exhaustedSources = record.GetJob(), record, record.GetStepHistory(), nil
	}
	// The difference from the previous record is no change of the job's state.
	c.publishJob(j, c.staleHosts)
	if isResumed && j.GetState() == stateSuspended {
		c.requeueJob(j)
	}
	j.requireVerifications(func(string) bool { return true })
	c.saveJob(j, &gangpb.Event{
		Type: gangpb.EventRecordRestored, Host: caller,
		Message: fmt.Sprintf("host %s returned a newer record of %s, which is %s at checkpoint %d", caller, j.formatReference(), j.GetState().FormatName(), j.GetCheckpoint().GetId()),
		Numbers: map[string]float64{"checkpoint": float64(j.GetCheckpoint().GetId())},
	})
	c.closeReleaseGate(j)
	c.addStoringHosts(c.staleHosts, j.GetId())
}

// mayBeRemoved reports whether the job of reported, which is unknown, may have been removed by these managers.
func (c *Core) mayBeRemoved(reported *statepb.JobRecord) bool {
	// A removal follows the copy's last change, and then stays on record for RemovalRetention.
	isRecent := c.now.Sub(reported.GetSaveTime().AsTime()) < RemovalRetention
	return c.WasRemoved(reported.GetJob().GetId()) || !c.isRestorePending && !isRecent
}

// isOlderThan reports whether the job has committed nothing since a restore, and lacks changes that reported has.
// It also holds if reported has a later commit, from a restore that was undone. That commit's files may have been written.
func (j *job) isOlderThan(reported *statepb.JobRecord) bool {
	if getCommitRestoredIncarnation(reported) > j.record.GetRestoredIncarnation() && compareCommits(reported, j.record) > 0 {
		return true
	}
	generation := getNewestGeneration(j.Job)
	isFromSameRestore := reported.GetRestoredIncarnation() == j.record.GetRestoredIncarnation()
	return j.predatesRestore(generation) && !isFromSameRestore &&
		cmp.Or(compareCommits(reported, j.record), cmp.Compare(getRecordVersion(reported), j.record.GetRestoredVersion())) > 0
}

// compareCommits orders two records of a job by their newest commits. Generations do so only after the same restore:
// a restore that was undone has left higher ones than the original managers have committed since.
func compareCommits(first, second *statepb.JobRecord) int {
	order := getNewestGeneration(first.GetJob()).Compare(getNewestGeneration(second.GetJob()))
	if getCommitRestoredIncarnation(first) == getCommitRestoredIncarnation(second) {
		return order
	}
	return cmp.Or(cmp.Compare(getDecisionVersion(first), getDecisionVersion(second)), order)
}

// getCommitRestoredIncarnation identifies the restore after which the job's newest commit was made. It is 0 without one.
func getCommitRestoredIncarnation(record *statepb.JobRecord) uint64 {
	if getNewestGeneration(record.GetJob()).GetIncarnation() >= record.GetRestoredIncarnation() {
		return record.GetRestoredIncarnation()
	}
	return record.GetCommitRestoredIncarnation()
}

// hasLaterRestore reports whether the managers were restored after the job's newest commit.
func hasLaterRestore(record *statepb.JobRecord) bool {
	return record.GetRestoredIncarnation() > getCommitRestoredIncarnation(record)
}

// getDecisionVersion derives statepb.JobRecord.DecisionVersion from the times in a record that has none.
func getDecisionVersion(record *statepb.JobRecord) uint64 {
	if record.GetDecisionVersion() > 0 {
		return record.GetDecisionVersion()
	}
	job := record.GetJob()
	times := []time.Time{job.GetCheckpoint().GetCommitTime().AsTime(), job.GetRetainedCheckpoint().GetCommitTime().AsTime()}
	if end := job.GetEndTime().AsTime(); job.GetState() == stateCanceled && (!hasLaterRestore(record) || uint64(end.Unix()) < record.GetRestoredIncarnation()) {
		times = append(times, end)
	}
	return uint64(slices.MaxFunc(times, time.Time.Compare).UnixNano())
}

// getLastPlacedIncarnation returns 0 unless the job has been placed since the restore.
func (j *job) getLastPlacedIncarnation() uint64 {
	if j.GetIncarnation() > j.record.GetRestoredIncarnation() {
		return j.GetIncarnation()
	}
	return 0
}

// dropUnknownHolders turns the holders that are not current stores into former ones. Those are sources for a salvage once they connect.
func (c *Core) dropUnknownHolders(record *gangpb.Job) {
	for _, image := range record.ListImages() {
		image.Holders = slices.DeleteFunc(image.Holders, func(holder *gangpb.Holder) bool {
			isUnknown := !c.isCurrentStore(holder)
			if isUnknown {
				image.LostHolders = mergeNames(image.LostHolders, []string{holder.GetHost()})
			}
			return isUnknown
		})
	}
}

// ReportEndedJob is ReportRecord for gangpb.RecordCopy.EndedJob. That is not authenticated and lacks the
// environment, so only the output is kept, and only from one of its holders.
func (c *Core) ReportEndedJob(caller string, ended *gangpb.Job) {
	if !ended.GetState().IsFinal() || !slices.Contains(listRecordHolders(ended), caller) {
		return
	}
	record := &statepb.JobRecord{Sequence: c.getNextJobSequence(), Job: proto.CloneOf(ended)}
	output := record.GetJob()
	if j := c.jobsByID[ended.GetId()]; j != nil {
		record.Sequence, output.Spec, output.Owner = j.record.GetSequence(), j.GetSpec(), j.GetOwner()
		record.Usage = j.record.GetUsage()
	}
	output.PreStallCheckpoint = nil
	output.RetainedCheckpoint, output.PreOomCheckpoint, output.Checkpoint.Ranks, output.Checkpoint.HostFiles = nil, nil, nil, nil
	output.Addresses, output.SharedInputs, output.TimeAccount, output.Progress = nil, nil, nil, nil
	c.ReportRecord(caller, record)
}
