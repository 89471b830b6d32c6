package agent

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/storage/store"
)

// storeJob pins an empty image of a job in the store of the agent, which must not be running.
func (h *testHost) storeJob(jobID string) {
	blocks, err := store.Open(store.Config{Directory: filepath.Join(h.config.DataDirectory, storeDirectoryName), Logger: h.config.Logger})
	h.requireSuccess(err)
	writer, err := blocks.NewWriter(h.Context(), jobID, nil, store.WriterOptions{})
	h.requireSuccess(err)
	image, err := writer.Finish(h.Context())
	h.requireSuccess(err)
	h.requireSuccess(image.Pin(h.Context(), store.Generation{Incarnation: 1, Operation: 1}))
	image.Close()
	h.requireSuccess(blocks.Close())
}

func TestOnlyFirstReportOfSessionDescribesHost(t *testing.T) {
	h := newTestHost(t)
	h.startAgent()
	session, first := h.acceptSession()
	if d := first.Description; d.GetName() != "host" || d.GetRack() != "rack" || d.GetStoreId() == "" || first.StoredJobs == nil {
		t.Errorf("first report is %v, expected the host, its rack, its store and its jobs", first)
	}
	h.exchangeUntil(session, &gangpb.HostDirective{ProtocolVersion: gangpb.ClusterProtocolVersion, ClusterId: "a"}, func(second *gangpb.HostReport) bool {
		if second.Description != nil || second.StoredJobs != nil || second.Load == nil {
			t.Errorf("second report is %v, expected only the load", second)
		}
		return true
	})
}

func TestAgentReconnectsWhenLeaderIsSilent(t *testing.T) {
	t.Parallel()
	h := newTestHost(t)
	h.startAgent()
	_, first := h.acceptSession()
	if _, second := h.acceptSession(); second.Description.GetInstanceId() != first.Description.InstanceId {
		t.Errorf("second session has description %v, expected instance %s", second.Description, first.Description.InstanceId)
	}
}

func TestRestartedAgentIsNewInstanceWithSameStore(t *testing.T) {
	h := newTestHost(t)
	stop, _ := h.startAgent()
	_, before := h.acceptSession()
	h.requireSuccess(stop())
	h.startAgent()
	if _, after := h.acceptSession(); after.Description.InstanceId == before.Description.InstanceId || after.Description.StoreId != before.Description.StoreId {
		t.Errorf("description changed from %v to %v, expected another instance and the same store", before.Description, after.Description)
	}
}

func TestRetentionRemovesOnlyNamedJob(t *testing.T) {
	h := newTestHost(t)
	h.storeJob("kept")
	h.storeJob("removed")
	h.startAgent()
	session, _ := h.acceptSession()
	directive := &gangpb.HostDirective{ProtocolVersion: gangpb.ClusterProtocolVersion, ClusterId: "a", Retention: []*gangpb.Retention{{JobId: "removed", Remove: true}}}
	h.exchangeUntil(session, directive, func(report *gangpb.HostReport) bool {
		if report.StoredJobs != nil && !slices.Equal(report.StoredJobs.JobIds, []string{"kept"}) {
			t.Errorf("stored jobs are %v, expected [kept]", report.StoredJobs.JobIds)
		}
		return report.StoredJobs != nil
	})
}

func TestManagersOfAnotherClusterCannotRemoveCheckpoints(t *testing.T) {
	h := newTestHost(t)
	h.storeJob("kept")
	ready := make(chan struct{})
	h.config.OnReady = func() { close(ready) }
	stop, wait := h.startAgent()
	session, _ := h.acceptSession()
	h.requireSuccess(session.Send(&gangpb.HostDirective{ProtocolVersion: gangpb.ClusterProtocolVersion, ClusterId: "a"}))
	<-ready
	h.requireSuccess(errors.Join(stop(), wait()))

	_, wait = h.startAgent()
	session, _ = h.acceptSession()
	h.requireSuccess(session.Send(&gangpb.HostDirective{ProtocolVersion: gangpb.ClusterProtocolVersion, ClusterId: "b", Retention: []*gangpb.Retention{{JobId: "kept", Remove: true}}}))
	if err := wait(); !errors.Is(err, errOtherCluster) {
		t.Errorf("the agent ended with %v, expected %v", err, errOtherCluster)
	}
	h.startAgent()
	if _, report := h.acceptSession(); !slices.Equal(report.StoredJobs.GetJobIds(), []string{"kept"}) {
		t.Errorf("stored jobs are %v, expected [kept]", report.StoredJobs)
	}
}

func TestAgentExitsUnderALeaderOfAnotherProtocolVersion(t *testing.T) {
	h := newTestHost(t)
	_, wait := h.startAgent()
	session, _ := h.acceptSession()
	h.requireSuccess(session.Send(&gangpb.HostDirective{ClusterId: "a"}))
	if err := wait(); !errors.Is(err, gangpb.ErrProtocolMismatch) {
		t.Errorf("the agent ended with %v, expected %v", err, gangpb.ErrProtocolMismatch)
	}
}

func TestJobDataIsForOwnerAndAdministrators(t *testing.T) {
	h := newTestHost(t)
	h.leader.jobs["job"] = &gangpb.Job{Id: "job", Owner: &gangpb.Owner{Name: "alice"}}
	h.startAgent()
	_, report := h.acceptSession()
	for _, caller := range []struct {
		role     pki.Role
		name     string
		expected codes.Code
	}{
		// The host does not coordinate the job, which only a permitted caller learns.
		{pki.RoleUser, "alice", codes.Unavailable},
		{pki.RoleAdmin, "root", codes.Unavailable},
		{pki.RoleUser, "bob", codes.PermissionDenied},
		{pki.RoleAgent, "alice", codes.PermissionDenied},
	} {
		client := gangpb.NewJobDataClient(h.dialAgent(report, caller.role, caller.name))
		if _, err := client.GetTimeline(t.Context(), &gangpb.GetTimelineRequest{JobId: "job"}); status.Code(err) != caller.expected {
			t.Errorf("%s %s got %v, expected code %v", caller.role, caller.name, err, caller.expected)
		}
	}
}
