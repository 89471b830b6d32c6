package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/atomicfile"
)

const (
	recordsDirectoryName = "records"
	// endedJobsDirectoryName has the values of gangpb.RecordCopy.EndedJob that earlier releases wrote.
	endedJobsDirectoryName = "outputs"
	recordFetchTimeout     = 2 * time.Second
	recordReportTimeout    = 30 * time.Second
	// A call of ReportRecordCopies ends with the copy that exceeds recordBatchBytes.
	recordBatchBytes = 1 << 20
)

// recordCopies keeps a copy of the record of each job whose directory this host holds. Managers that are
// restored from an older backup get the copies back. Only versions and failedVersions are safe for concurrent use.
type recordCopies struct {
	dataDirectory        string
	authorityFingerprint string
	control              gangpb.ControlClient
	logger               *slog.Logger
	// stored maps the job ID of each copy on disk to its version, or to 0 if the leader must replace it in any case.
	stored map[string]uint64
	// storedMu guards stored during updateAll.
	storedMu                 sync.Mutex
	versions, failedVersions *versionTable
}

// recordReports is the progress of one session's calls of ReportRecordCopies.
type recordReports struct {
	// isReported has the IDs of the jobs that need no further call. Only the retention queue uses it.
	isReported map[string]bool
	// isComplete is set once the leader has answered all calls that one directive demands.
	isComplete atomic.Bool
}

// versionTable holds gangpb.HostReport.RecordVersions or FailedRecordVersions.
type versionTable struct {
	// changed has a buffer of one. Other hosts release no pins until the leader has a new version.
	changed chan struct{}

	mu              sync.Mutex
	current, unsent map[string]uint64
}

func newVersionTable() *versionTable {
	return &versionTable{changed: make(chan struct{}, 1), current: map[string]uint64{}, unsent: map[string]uint64{}}
}

func (t *versionTable) set(jobID string, version uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.current[jobID] == version {
		return
	}
	t.current[jobID], t.unsent[jobID] = version, version
	if version == 0 {
		delete(t.current, jobID)
		return
	}
	select {
	case t.changed <- struct{}{}:
	default:
	}
}

// takeChanges returns the versions for the next report of the session with ctx. An ended session takes none from its successor.
func (t *versionTable) takeChanges(ctx context.Context, isFirstReport bool) (changes map[string]uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case ctx.Err() != nil:
	case isFirstReport:
		changes = maps.Clone(t.current)
		clear(t.unsent)
	case len(t.unsent) > 0:
		changes, t.unsent = t.unsent, map[string]uint64{}
	}
	return changes
}

func openRecordCopies(dataDirectory, authorityFingerprint string, control gangpb.ControlClient, logger *slog.Logger) *recordCopies {
	r := &recordCopies{
		dataDirectory: dataDirectory, authorityFingerprint: authorityFingerprint, control: control, logger: logger, stored: map[string]uint64{},
		versions: newVersionTable(), failedVersions: newVersionTable(),
	}
	for _, directoryName := range []string{recordsDirectoryName, endedJobsDirectoryName} {
		entries, err := os.ReadDir(filepath.Join(dataDirectory, directoryName))
		for _, entry := range entries {
			if strings.HasPrefix(entry.Name(), ".") {
				// A crash has interrupted atomicfile.Write.
				err = errors.Join(err, os.Remove(r.getPath(directoryName, entry.Name())))
			} else {
				r.setStored(entry.Name(), r.read(entry.Name()))
			}
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			logger.Warn("cannot list the copies of job records", "error", err)
		}
	}
	return r
}

func (r *recordCopies) getPath(directoryName, jobID string) string {
	return filepath.Join(r.dataDirectory, directoryName, jobID)
}

func (r *recordCopies) listJobs() []string { return slices.Collect(maps.Keys(r.stored)) }

func (r *recordCopies) setStored(jobID string, stored *gangpb.RecordCopy) {
	r.storedMu.Lock()
	defer r.storedMu.Unlock()
	if r.stored[jobID] = 0; stored.GetAuthorityFingerprint() == r.authorityFingerprint {
		r.stored[jobID] = stored.GetVersion()
	}
	r.versions.set(jobID, r.stored[jobID])
}

// read returns nil if the copy is unreadable. Another holder has one too.
func (r *recordCopies) read(jobID string) *gangpb.RecordCopy {
	stored := &gangpb.RecordCopy{}
	err := readMessage(r.getPath(recordsDirectoryName, jobID), stored)
	if errors.Is(err, fs.ErrNotExist) {
		stored.JobId, stored.EndedJob = jobID, &gangpb.Job{}
		err = readMessage(r.getPath(endedJobsDirectoryName, jobID), stored.EndedJob)
	}
	if err != nil {
		r.logger.Warn("ignoring an unreadable copy of a job record", "job", jobID, "error", err)
		return nil
	}
	return stored
}

func readMessage(path string, message proto.Message) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return proto.Unmarshal(encoded, message)
}

// updateAll calls update concurrently for entries, whose jobs differ, and returns the result for each.
func (r *recordCopies) updateAll(ctx context.Context, entries []*gangpb.Retention) []error {
	results := make([]error, len(entries))
	var tasks sync.WaitGroup
	for index, entry := range entries {
		tasks.Go(func() { results[index] = r.update(ctx, entry) })
	}
	tasks.Wait()
	return results
}

// update stores or deletes a job's copy, as entry demands.
func (r *recordCopies) update(ctx context.Context, entry *gangpb.Retention) (err error) {
	r.storedMu.Lock()
	version, isStored := r.stored[entry.JobId]
	r.storedMu.Unlock()
	switch {
	case entry.Remove || entry.DeletesRecord:
		r.failedVersions.set(entry.JobId, 0)
		if r.versions.set(entry.JobId, 0); isStored {
			if err = errors.Join(r.removeFile(recordsDirectoryName, entry.JobId), r.removeFile(endedJobsDirectoryName, entry.JobId)); err == nil {
				r.storedMu.Lock()
				delete(r.stored, entry.JobId)
				r.storedMu.Unlock()
			}
		}
	case entry.RecordVersion != 0 && entry.RecordVersion != version:
		err = r.fetch(ctx, entry.JobId)
		if err != nil && !slices.Contains([]codes.Code{codes.Unavailable, codes.DeadlineExceeded, codes.Canceled}, status.Code(err)) {
			r.failedVersions.set(entry.JobId, entry.RecordVersion)
		}
	}
	if err != nil {
		return fmt.Errorf("update the copy of the job's record: %w", err)
	}
	return nil
}

func (r *recordCopies) removeFile(directoryName, jobID string) error {
	if err := os.Remove(r.getPath(directoryName, jobID)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (r *recordCopies) fetch(ctx context.Context, jobID string) error {
	ctx, cancel := context.WithTimeout(ctx, recordFetchTimeout)
	defer cancel()
	fetched, err := r.control.GetRecordCopy(ctx, &gangpb.JobRequest{Job: jobID})
	if err != nil {
		return err
	}
	encoded, err := proto.Marshal(fetched)
	if err != nil {
		return err
	}
	if err := atomicfile.Write(r.getPath(recordsDirectoryName, jobID), encoded); err != nil {
		return err
	}
	r.setStored(jobID, fetched)
	return r.removeFile(endedJobsDirectoryName, jobID)
}

// report sends the leader each copy that entries ask for, unless reports has it or the leader has that version.
func (r *recordCopies) report(ctx context.Context, entries []*gangpb.Retention, reports *recordReports) error {
	var jobIDs []string
	for _, entry := range entries {
		version, isStored := r.stored[entry.JobId]
		isRequested := entry.IsRestorePending || entry.IsRestored || entry.IsUnknown
		if isRequested && isStored && !reports.isReported[entry.JobId] && (version == 0 || version != entry.RecordVersion) {
			jobIDs = append(jobIDs, entry.JobId)
		}
	}
	for len(jobIDs) > 0 {
		sentCount, err := r.sendBatch(ctx, jobIDs)
		if err != nil {
			return err
		}
		for _, id := range jobIDs[:sentCount] {
			reports.isReported[id] = true
		}
		jobIDs = jobIDs[sentCount:]
	}
	if reports != nil {
		reports.isComplete.Store(true)
	}
	return nil
}

// sendBatch reports the copies of the first sentCount elements of jobIDs.
func (r *recordCopies) sendBatch(ctx context.Context, jobIDs []string) (sentCount int, err error) {
	batch := &gangpb.RecordCopies{}
	for sizeBytes := 0; sentCount < len(jobIDs) && sizeBytes < recordBatchBytes; sentCount++ {
		if stored := r.read(jobIDs[sentCount]); stored != nil {
			batch.Copies, sizeBytes = append(batch.Copies, stored), sizeBytes+proto.Size(stored)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, recordReportTimeout)
	defer cancel()
	_, err = r.control.ReportRecordCopies(ctx, batch)
	return sentCount, err
}
