package agent

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/atomicfile"
)

func (l *fakeLeader) GetRecordCopy(ctx context.Context, _ *gangpb.JobRequest) (*gangpb.RecordCopy, error) {
	select {
	case fetched := <-l.fetchedCopies:
		return fetched, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *fakeLeader) ReportRecordCopies(_ context.Context, copies *gangpb.RecordCopies) (*emptypb.Empty, error) {
	l.reportedCopies <- copies
	return &emptypb.Empty{}, nil
}

func newRetentionDirective(entry *gangpb.Retention) *gangpb.HostDirective {
	return &gangpb.HostDirective{ProtocolVersion: gangpb.ClusterProtocolVersion, ClusterId: "a", Retention: []*gangpb.Retention{entry}}
}

// storeRecordCopy returns once the agent has reported the copy's version.
func (h *testHost) storeRecordCopy(session leaderSession, version uint64) *gangpb.RecordCopy {
	stored := &gangpb.RecordCopy{JobId: "job", Version: version, SealedRecord: []byte("sealed"), AuthorityFingerprint: h.authority.GetFingerprint()}
	h.leader.fetchedCopies <- stored
	h.exchangeUntil(session, newRetentionDirective(&gangpb.Retention{JobId: "job", RecordVersion: version}), func(report *gangpb.HostReport) bool {
		return report.RecordVersions["job"] == version
	})
	return stored
}

// expectReportedCopy has the agent delete its copy for restored managers, which it must precede with a report of expected.
func (h *testHost) expectReportedCopy(session leaderSession, expected *gangpb.RecordCopy) {
	h.Helper()
	h.exchangeUntil(session, newRetentionDirective(&gangpb.Retention{JobId: "job", IsRestored: true, DeletesRecord: true}), func(report *gangpb.HostReport) bool {
		return report.StoredJobs != nil && !slices.Contains(report.StoredJobs.JobIds, "job")
	})
	if len(h.leader.reportedCopies) == 0 {
		h.Fatal("the agent deleted its copy without a report")
	}
	if actual := (<-h.leader.reportedCopies).Copies; len(actual) != 1 || !proto.Equal(actual[0], expected) {
		h.Errorf("reported copies are %v, expected %v", actual, expected)
	}
}

func TestRecordCopySurvivesARestartAndIsReportedBeforeItsDeletion(t *testing.T) {
	h := newTestHost(t)
	stop, _ := h.startAgent()
	session, _ := h.acceptSession()
	h.storeRecordCopy(session, 7)
	stored := h.storeRecordCopy(session, 8)
	h.requireSuccess(stop())

	h.startAgent()
	session, first := h.acceptSession()
	if first.RecordVersions["job"] != stored.Version {
		t.Errorf("the first report has the versions %v, expected %d", first.RecordVersions, stored.Version)
	}
	h.expectReportedCopy(session, stored)
}

// gatheringLeader answers no call of GetRecordCopy before pendingCalls is done.
type gatheringLeader struct {
	gangpb.ControlClient
	pendingCalls sync.WaitGroup
}

func (l *gatheringLeader) GetRecordCopy(_ context.Context, request *gangpb.JobRequest, _ ...grpc.CallOption) (*gangpb.RecordCopy, error) {
	l.pendingCalls.Done()
	l.pendingCalls.Wait()
	if request.Job == "refused" {
		return nil, errors.New("refused")
	}
	return &gangpb.RecordCopy{JobId: request.Job, Version: 7}, nil
}

func TestRecordCopiesOfSeveralJobsAreFetchedAtOnce(t *testing.T) {
	leader := &gatheringLeader{}
	records := openRecordCopies(t.TempDir(), "", leader, slog.New(slog.DiscardHandler))
	queue := retentionQueue{records: records, logger: records.logger, applied: map[string]*gangpb.Retention{}}
	entries := []*gangpb.Retention{{JobId: "first", RecordVersion: 7}, {JobId: "refused", RecordVersion: 7}, {JobId: "last", RecordVersion: 7}}
	leader.pendingCalls.Add(len(entries))
	if remaining, _ := queue.applyEntries(t.Context(), entries); !slices.Equal(remaining, entries[1:2]) {
		t.Errorf("the remaining entries are %v, expected %v", remaining, entries[1:2])
	}
	if expected := map[string]uint64{"first": 7, "last": 7}; !maps.Equal(records.stored, expected) {
		t.Errorf("the stored versions are %v, expected %v", records.stored, expected)
	}
}

func TestNewerRetentionListDoesNotWaitForALongOne(t *testing.T) {
	leader := &gatheringLeader{}
	records := openRecordCopies(t.TempDir(), "", leader, slog.New(slog.DiscardHandler))
	queue := retentionQueue{records: records, logger: records.logger, applied: map[string]*gangpb.Retention{}, latest: make(chan retentionList, 1)}
	var entries []*gangpb.Retention
	for index := range 2 * maxConcurrentUpdateCount {
		entries = append(entries, &gangpb.Retention{JobId: strconv.Itoa(index), RecordVersion: 7})
	}
	queue.replace(retentionList{})
	for _, expectedCount := range []int{maxConcurrentUpdateCount, len(entries)} {
		leader.pendingCalls.Add(maxConcurrentUpdateCount)
		if _, isSuperseded := queue.applyEntries(t.Context(), entries); len(records.stored) != expectedCount || isSuperseded != (expectedCount < len(entries)) {
			t.Fatalf("%d records are stored, expected %d; isSuperseded is %t", len(records.stored), expectedCount, isSuperseded)
		}
	}
}

func TestRecordCopyOfAnEarlierReleaseIsReported(t *testing.T) {
	h := newTestHost(t)
	ended := &gangpb.Job{Id: "job", State: gangpb.JobState_JOB_STATE_SUCCEEDED}
	encoded, err := proto.Marshal(ended)
	h.requireSuccess(err)
	h.requireSuccess(atomicfile.Write(filepath.Join(h.config.DataDirectory, "outputs", "job"), encoded))
	h.startAgent()
	session, _ := h.acceptSession()
	h.expectReportedCopy(session, &gangpb.RecordCopy{JobId: "job", EndedJob: ended})
}

func TestHostThatCannotWriteARecordCopyReportsTheFailure(t *testing.T) {
	h := newTestHost(t)
	h.requireSuccess(os.WriteFile(filepath.Join(h.config.DataDirectory, recordsDirectoryName), nil, 0o600))
	h.startAgent()
	session, _ := h.acceptSession()
	h.leader.fetchedCopies <- &gangpb.RecordCopy{JobId: "job", Version: 7}
	h.exchangeUntil(session, newRetentionDirective(&gangpb.Retention{JobId: "job", RecordVersion: 7}), func(report *gangpb.HostReport) bool {
		if version := report.RecordVersions["job"]; version != 0 {
			h.Fatalf("the host reports version %d as synced, expected none", version)
		}
		return report.FailedRecordVersions["job"] == 7
	})
}
