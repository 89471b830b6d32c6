package leader

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

const (
	// Restored managers postpone their work on jobs for restoreConnectTimeout until a host connects, and then
	// for restoreReportTimeout until it has returned its records.
	restoreConnectTimeout = 5 * time.Second
	restoreReportTimeout  = 20 * time.Second
	// A restore skips skippedEventFactor event sequences for each job number that it skips.
	skippedEventFactor = 100
)

// ExportRecords returns the stored state, without join tokens, for a backup.
func (c *Core) ExportRecords() *statepb.Snapshot {
	snapshot := &statepb.Snapshot{ClusterId: c.clusterID, Events: slices.Clone(c.events.events), Revocations: c.revocations, RemovedJobIds: c.removals.listJobIDs()}
	snapshot.LastJobNumber = c.lastJobNumber
	snapshot.Limits, snapshot.UsageRecords = listSortedValues(c.limits, compareSubjectKeys), listSortedValues(c.removedUsage, compareUsageKeys)
	for _, name := range slices.Sorted(maps.Keys(c.hostsByName)) {
		snapshot.Hosts = append(snapshot.Hosts, proto.CloneOf(c.hostsByName[name].record))
	}
	for _, j := range c.jobs {
		record := j.saved
		if isActive(record.GetJob()) {
			record = copyShallow(record)
			record.Usage = c.computeUsage(j, getStoredAccount(record.GetJob()))
		}
		snapshot.Jobs = append(snapshot.Jobs, record)
	}
	return snapshot
}

// BuildRestoreChanges returns the changes that turn empty storage into the cluster of backup. The
// cluster ID comes last, so storage that has one holds all of them, and a prefix may be repeated.
//
// The hosts may have moved on since the backup. Therefore:
//   - Hosts release no pin and remove no job until FinishRestore, and return their copies of newer records.
//   - Every copy is verified, and an image without a live holder is sought on all hosts.
//   - No job runs until its owner resumes it, since it may have ended or been canceled.
//   - Each job's incarnation jumps to the Unix time, past any that was placed since the backup, so
//     that fences and generations still order old and new.
func BuildRestoreChanges(backup *statepb.Backup, now time.Time) []*statepb.Change {
	records, backupTime := proto.CloneOf(backup.GetRecords()), backup.GetTime().AsTime().Format(time.RFC3339)
	var changes []*statepb.Change
	for _, record := range records.GetHosts() {
		record.NeedsVerification = true
		changes = append(changes, &statepb.Change{Host: record})
	}
	for _, record := range records.GetJobs() {
		markJobRestored(record, uint64(now.Unix()), now, "the managers were restored from a backup of "+backupTime)
		changes = append(changes, &statepb.Change{Job: record})
	}
	for _, id := range records.GetRemovedJobIds() {
		changes = append(changes, &statepb.Change{RemovedJob: id})
	}
	for _, revocation := range records.GetRevocations() {
		changes = append(changes, &statepb.Change{Revocation: revocation})
	}
	for _, limits := range records.GetLimits() {
		changes = append(changes, &statepb.Change{Limits: limits})
	}
	for _, usage := range records.GetUsageRecords() {
		changes = append(changes, &statepb.Change{UsageRecords: []*statepb.UsageRecord{usage}})
	}
	events := newEventLog(records.GetEvents())
	restoreEvent := &gangpb.Event{
		Time: timestamppb.New(now), Type: gangpb.EventClusterRestored,
		Message: fmt.Sprintf("the managers were restored from a backup of %s; hosts delete nothing until `gang restore --finish`", backupTime),
	}
	events.append(restoreEvent)
	// A client that follows the events continues after the last sequence that it got, which may be later than the backup.
	restoreEvent.Sequence += skippedEventFactor * countSkippedNumbers(now.Sub(backup.GetTime().AsTime()))
	for _, event := range events.events {
		changes = append(changes, &statepb.Change{Events: []*gangpb.Event{event}})
	}
	return append(changes, &statepb.Change{ClusterId: records.GetClusterId(), IsRestorePending: new(true), RestoreTime: timestamppb.New(now), LastJobNumber: records.GetLastJobNumber() + countSkippedNumbers(now.Sub(backup.GetTime().AsTime()))})
}

func stopRestoredJob(record *statepb.JobRecord, now time.Time, reason string) {
	restored := record.GetJob()
	restored.Reason, restored.Migration, restored.NetworkSecret, restored.PreemptedBy = reason, nil, nil, ""
	record.StateTime = timestamppb.New(now)
	hasFailed := holdsHosts(restored) && !restored.GetSpec().RestartsAfterFault()
	if !hasFailed {
		restored.Ranks, restored.Coordinator = nil, ""
	}
	trigger := triggerRestore
	if hasFailed || restored.GetState() == stateUploading {
		trigger, restored.ExitCode, restored.EndTime = triggerFail, exitCodeFailure, timestamppb.New(now)
	} else if restored.GetStopRequest().GetState() == stateCanceled {
		restored.StopRequest.IsRepeated = false // completeRestoredCancellations ends the job.
	} else {
		restored.StopRequest = nil
	}
	_ = applyJobTrigger(restored, trigger) // Both triggers apply to every unfinished state.
}

// completeRestoredCancellations ends the jobs that were being canceled when the managers were lost. Each has the output of its last checkpoint.
func (c *Core) completeRestoredCancellations() {
	for _, j := range c.jobs {
		if stop := j.GetStopRequest(); j.GetState() == stateSuspended && stop.GetState() == stateCanceled && j.predatesRestore(j.GetCheckpoint().GetGeneration()) {
			result := proto.CloneOf(stop)
			result.Reason = joinClauses("; ", stop.GetReason(), "the managers were restored before it had ended, so its output is that of its last checkpoint")
			c.endJob(j, result)
		}
	}
}

// markJobRestored stops an unfinished job with reason, and raises the incarnation of one that may run again to at least incarnation.
func markJobRestored(record *statepb.JobRecord, incarnation uint64, now time.Time, reason string) {
	restored := record.GetJob()
	record.RestoredVersion = getRecordVersion(record)
	record.Version, record.SurplusCopies = record.GetRestoredVersion(), nil
	if !restored.GetState().IsFinal() {
		stopRestoredJob(record, now, reason)
	}
	record.CommitRestoredIncarnation = getCommitRestoredIncarnation(record)
	record.RestoredIncarnation = max(restored.GetIncarnation()+1, incarnation)
	if restored.GetCheckpoint() != nil && restored.GetState() != stateSucceeded {
		restored.Incarnation = record.GetRestoredIncarnation()
	}
}

// predatesRestore reports whether the managers were restored after the job's checkpoint with generation
// was committed. Its holders may then have changed unknown to them.
func (j *job) predatesRestore(generation *gangpb.Generation) bool {
	return generation.GetIncarnation() < j.record.GetRestoredIncarnation()
}

// mayBeNeededByUnknownJob reports whether a host may still return the record of a job that was lost in the same restore as j.
func (c *Core) mayBeNeededByUnknownJob(j *job) bool {
	restoreTime := j.record.GetRestoredIncarnation()
	return restoreTime > 0 && c.now.Sub(time.Unix(int64(restoreTime), 0)) < RemovalRetention
}

// MayReportRecords reports whether FinishRestore must wait, because a host that is not down may still call ReportRecord.
func (c *Core) MayReportRecords() bool {
	return c.isRestorePending && slices.ContainsFunc(c.hosts, func(h *host) bool { return h.isUndecided() || h.isReportingRecords() })
}

// IsAwaitingRecords reports whether a restored job's record may soon be replaced, so that nothing may act on it or show it.
func (c *Core) IsAwaitingRecords() bool {
	return c.expectsRecords() && slices.ContainsFunc(c.hosts, func(h *host) bool {
		return !h.isDown() && !h.liveness.isConfirmed && c.uptime < restoreConnectTimeout ||
			h.isReportingRecords() && c.uptime-h.connectedAt < restoreReportTimeout
	})
}

// expectsRecords reports whether hosts may have newer records, because the managers were restored or a restore was undone.
func (c *Core) expectsRecords() bool { return c.isRestorePending || len(c.foreignRecordHosts) > 0 }

// findForeignRecords takes the versions in a host's first report of this term. Only other managers can have given it a higher one than the term began with.
func (c *Core) findForeignRecords(name string, versions map[string]uint64) {
	for id, version := range versions {
		if j := c.jobsByID[id]; j != nil && version > j.loadedVersion {
			c.foreignRecordHosts[name] = true
		}
	}
}

func (h *host) isReportingRecords() bool {
	return h.isLive() && len(h.storedJobs) > 0 && !h.hasReportedRecords
}

// IsRestorePending reports whether hosts must keep everything that they store.
func (c *Core) IsRestorePending() bool { return c.isRestorePending }

// FinishRestore implements gangpb.ClusterServer.FinishRestore.
func (c *Core) FinishRestore() {
	if !c.isRestorePending {
		return
	}
	c.isRestorePending = false
	message := "the restore is finished; hosts delete what no job refers to"
	if ids := c.listUnknownJobs(); len(ids) > 0 {
		// Without a removal on record, hosts keep the data for RemovalRetention, and a host that returns can add the job.
		// The leader cannot tell that none is missing, because the backup lacks those that joined after it.
		message = truncateText(fmt.Sprintf("%s, but for 7 days keep the jobs whose records may be on a host that is down: %s", message, strings.Join(ids, ", ")), maxReasonLength)
	}
	c.record(&statepb.Change{IsRestorePending: new(false)}, &gangpb.Event{Type: gangpb.EventRestoreFinished, Message: message})
	for _, h := range c.hosts {
		c.staleHosts[h.name] = true
	}
}

// listUnknownJobs returns the IDs of the jobs that hosts store and that have no record.
func (c *Core) listUnknownJobs() []string {
	var ids []string
	for _, h := range c.hosts {
		ids = append(ids, h.storedJobs...)
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id string) bool { return c.jobsByID[id] != nil || c.removedSinceRestore[id] })
}
