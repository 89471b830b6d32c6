package agent

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/cadence"
	"github.com/gang-cluster/gang/internal/storage/joblog"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// maxConcurrentUpdateCount records are fetched and synced at once. One at a time, each fetch waits for a pass of the leader
// over all jobs, and a confirmed cancellation waits for that fetch (journal/cost-of-the-fixes.md).
const maxConcurrentUpdateCount = 32

// inventory is what the host stores.
type inventory struct {
	storeID              string
	jobIDs               []string
	usedBytes, freeBytes uint64
	bytesByJob           map[string]uint64
}

// listChangedBytes returns gangpb.HostReport.StoredBytes for a session that has reported reportedBytes.
func (i *inventory) listChangedBytes(reportedBytes map[string]uint64) map[string]uint64 {
	changes := map[string]uint64{}
	for _, bytesByJob := range []map[string]uint64{reportedBytes, i.bytesByJob} {
		for jobID := range bytesByJob {
			if byteCount := i.bytesByJob[jobID]; byteCount != reportedBytes[jobID] {
				changes[jobID] = byteCount
			}
		}
	}
	return changes
}

// retentionList is the retention of one directive, with the state of its session.
type retentionList struct {
	entries []*gangpb.Retention
	reports *recordReports
}

// retentionQueue applies the leader's latest retention list in the background, and keeps the
// inventory that the heartbeat reports.
type retentionQueue struct {
	store   *store.Store
	logs    joblog.Archive
	records *recordCopies
	logger  *slog.Logger
	surplus surplusFence
	// applied has the entries that have been applied since the last refresh, by job.
	applied map[string]*gangpb.Retention

	// latest holds at most one list. Only the session sends to it.
	latest    chan retentionList
	inventory atomic.Pointer[inventory]
}

func newRetentionQueue(blocks *store.Store, logs joblog.Archive, records *recordCopies, logger *slog.Logger) *retentionQueue {
	q := &retentionQueue{store: blocks, logs: logs, records: records, logger: logger, latest: make(chan retentionList, 1), applied: map[string]*gangpb.Retention{}}
	q.refreshInventory()
	return q
}

func (q *retentionQueue) replace(retention retentionList) {
	select {
	case <-q.latest:
	default:
	}
	q.latest <- retention
}

func (q *retentionQueue) getInventory() *inventory {
	return q.inventory.Load()
}

func (q *retentionQueue) refreshInventory() {
	current := &inventory{storeID: q.store.GetID(), jobIDs: mergeJobIDs(q.store.ListJobs(), q.logs.ListJobs(), q.records.listJobs())}
	current.bytesByJob, current.freeBytes = q.store.MeasureJobs()
	for _, byteCount := range current.bytesByJob {
		current.usedBytes += byteCount
	}
	q.inventory.Store(current)
}

// run retries an entry that failed at each refresh, until a newer list replaces it.
func (q *retentionQueue) run(ctx context.Context) error {
	refreshDue := cadence.After(inventoryInterval)
	var pending retentionList
	for isSuperseded := false; ; {
		refresh := refreshDue
		if isSuperseded {
			refresh = nil // It would make the entries due again that precede the unfinished ones.
		}
		select {
		case <-ctx.Done():
			return nil
		case pending = <-q.latest:
		case <-refresh:
			refreshDue = cadence.After(inventoryInterval)
			q.refreshInventory()
			clear(q.applied)
		}
		isSuperseded = false
		if err := q.records.report(ctx, pending.entries, pending.reports); err != nil {
			// The entries could replace or delete the newest records.
			q.logger.Warn("cannot return job records to the leader", "error", err)
			continue
		}
		pending.entries, isSuperseded = q.applyEntries(ctx, pending.entries)
		// Restored managers ask only for the records of the jobs that a session's first report lists.
		if q.hasUnlistedRecord() {
			current := *q.getInventory()
			current.jobIDs = mergeJobIDs(current.jobIDs, q.records.listJobs())
			q.inventory.Store(&current)
		}
	}
}

// applyEntries returns the entries that have failed, and those that wait for the refresh. It stops once a newer list
// is there, whose first entries may be more urgent than the rest of these.
func (q *retentionQueue) applyEntries(ctx context.Context, entries []*gangpb.Retention) (remaining []*gangpb.Retention, isSuperseded bool) {
	var due []*gangpb.Retention
	for _, entry := range entries {
		// Each directive lists all the host's jobs, so a repetition waits for the refresh.
		if proto.Equal(entry, q.applied[entry.JobId]) {
			remaining = append(remaining, entry)
		} else {
			due = append(due, entry)
		}
	}
	hasProgressed := false
	for group := range slices.Chunk(due, maxConcurrentUpdateCount) {
		if hasProgressed && len(q.latest) > 0 {
			return nil, true
		}
		recordErrors := q.records.updateAll(ctx, group)
		for index, entry := range group {
			if err := errors.Join(recordErrors[index], q.releaseStorage(entry), q.surplus.releaseCopies(q.store, entry)); err != nil {
				q.logger.Warn("cannot apply a job's retention", "job", entry.JobId, "error", err)
				remaining = append(remaining, entry)
			} else {
				q.applied[entry.JobId], hasProgressed = entry, true
			}
		}
	}
	return remaining, false
}

func mergeJobIDs(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

func (q *retentionQueue) hasUnlistedRecord() bool {
	return slices.ContainsFunc(q.records.listJobs(), func(jobID string) bool {
		_, isListed := slices.BinarySearch(q.getInventory().jobIDs, jobID)
		return !isListed
	})
}

func (q *retentionQueue) releaseStorage(entry *gangpb.Retention) (err error) {
	if entry.Remove {
		return errors.Join(q.store.RemoveJob(entry.JobId), q.logs.Remove(entry.JobId))
	}
	if entry.Floor.GetIncarnation() > 0 {
		err = q.store.Release(entry.JobId, convertGeneration(entry.Floor))
	}
	for _, abandoned := range entry.Abandoned {
		err = errors.Join(err, q.store.ReleaseRange(entry.JobId, convertGeneration(abandoned.After), convertGeneration(abandoned.Before)))
	}
	return err
}

func convertGeneration(generation *gangpb.Generation) store.Generation {
	return store.Generation{Incarnation: generation.GetIncarnation(), Operation: generation.GetOperation()}
}
