package agent

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/pki/pkitest"
	"github.com/gang-cluster/gang/internal/base/transport"
	"github.com/gang-cluster/gang/internal/host/machine"
	"github.com/gang-cluster/gang/internal/host/worker"
)

const testTimeout = time.Minute

type leaderSession = grpc.BidiStreamingServer[gangpb.HostReport, gangpb.HostDirective]

// fakeLeader hands each session to the test, and knows the jobs in jobs.
type fakeLeader struct {
	gangpb.UnimplementedControlServer
	gangpb.UnimplementedClusterServer
	sessions chan leaderSession
	jobs     map[string]*gangpb.Job
	// fetchedCopies has the answers of GetRecordCopy, and reportedCopies receives the calls of ReportRecordCopies.
	fetchedCopies  chan *gangpb.RecordCopy
	reportedCopies chan *gangpb.RecordCopies
}

func (l *fakeLeader) Connect(session leaderSession) error {
	select {
	case l.sessions <- session:
	case <-session.Context().Done():
	}
	<-session.Context().Done()
	return nil
}

func (l *fakeLeader) GetJob(_ context.Context, request *gangpb.JobRequest) (*gangpb.Job, error) {
	return l.jobs[request.Job], nil
}

// testHost is the configuration of a real agent without VMs, and the leader that it connects to.
type testHost struct {
	*testing.T
	authority *pki.Authority
	leader    *fakeLeader
	config    Config
}

func newTestHost(t *testing.T) *testHost {
	h := &testHost{T: t, authority: pkitest.NewAuthority(t), leader: &fakeLeader{sessions: make(chan leaderSession), jobs: map[string]*gangpb.Job{}}}
	h.leader.fetchedCopies, h.leader.reportedCopies = make(chan *gangpb.RecordCopy, 1), make(chan *gangpb.RecordCopies, 1)
	managerCredentials := pkitest.IssueCredentials(t, h.authority, pki.RoleManager, "manager")
	mux, err := transport.Listen("127.0.0.1:0", managerCredentials)
	h.requireSuccess(err)
	server := transport.NewGRPCServer(managerCredentials, map[string][]pki.Role{
		gangpb.Control_ServiceDesc.ServiceName: {pki.RoleAgent}, gangpb.Cluster_ServiceDesc.ServiceName: {pki.RoleAgent},
	})
	gangpb.RegisterControlServer(server, h.leader)
	gangpb.RegisterClusterServer(server, h.leader)
	listener := mux.GetListener(transport.ProtocolGRPC)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		server.Stop()
		_ = mux.Close()
	})
	cpus, err := machine.ListCPUs()
	h.requireSuccess(err)
	h.config = Config{
		Name: "host", Rack: "rack", DataDirectory: t.TempDir(), Credentials: pkitest.IssueCredentials(t, h.authority, pki.RoleAgent, "host"),
		Managers: []string{mux.Addr().String()}, ListenAddress: "127.0.0.1:0", StreamListenAddress: "127.0.0.1:0",
		CPUs: cpus[:1], SharedCPUs: true, ReservedCPUCount: 1, ReservedMemoryBytes: 64 << 20, Logger: slog.New(slog.DiscardHandler),
		OpenGroup: func(worker.GroupConfig) (worker.Group, error) { return nil, errors.ErrUnsupported },
	}
	return h
}

func (h *testHost) requireSuccess(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

// startAgent returns a function that stops the agent, and one that waits for it. Both return its error.
func (h *testHost) startAgent() (stop, wait func() error) {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	result := make(chan error, 1)
	go func() { result <- Run(ctx, h.config) }()
	wait = sync.OnceValue(func() error { return <-result })
	stop = func() error {
		cancel()
		return wait()
	}
	h.Cleanup(func() { _ = stop() })
	return stop, wait
}

// acceptSession returns the agent's next session and its first report.
func (h *testHost) acceptSession() (leaderSession, *gangpb.HostReport) {
	h.Helper()
	select {
	case session := <-h.leader.sessions:
		report, err := session.Recv()
		h.requireSuccess(err)
		return session, report
	case <-time.After(testTimeout):
		h.Fatal("the agent opened no session")
		return nil, nil
	}
}

// exchangeUntil answers each report with directive, until one matches.
func (h *testHost) exchangeUntil(session leaderSession, directive *gangpb.HostDirective, matches func(*gangpb.HostReport) bool) {
	h.Helper()
	for {
		h.requireSuccess(session.Send(directive))
		report, err := session.Recv()
		h.requireSuccess(err)
		if matches(report) {
			return
		}
	}
}

func (h *testHost) dialAgent(report *gangpb.HostReport, role pki.Role, name string) grpc.ClientConnInterface {
	pool := transport.NewPool(pkitest.IssueCredentials(h, h.authority, role, name))
	h.Cleanup(func() { _ = pool.Close() })
	conn, err := pool.Get(report.Description.Address.Control)
	h.requireSuccess(err)
	return conn
}
