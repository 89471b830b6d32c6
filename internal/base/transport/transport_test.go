package transport

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/pki/pkitest"
)

func TestMain(m *testing.M) {
	goleak.VerifyTestMain(m)
}

// The stream of WatchJob stays open for endlessJob.
const endlessJob = "endless"

// testNode answers with its own name as the job ID and the caller's name as the owner.
type testNode struct {
	gangpb.UnimplementedClusterServer
	name       string
	mux        *Mux
	isFollower atomic.Bool
}

func (n *testNode) GetJob(ctx context.Context, _ *gangpb.JobRequest) (*gangpb.Job, error) {
	if n.isFollower.Load() {
		return nil, status.Error(codes.Unavailable, "not the leader")
	}
	caller, _ := pki.GetPeerIdentity(ctx)
	return &gangpb.Job{Id: n.name, Owner: &gangpb.Owner{Name: caller.Name}}, nil
}

func (n *testNode) WatchJob(request *gangpb.JobRequest, stream grpc.ServerStreamingServer[gangpb.Job]) error {
	job, err := n.GetJob(stream.Context(), request)
	if err != nil {
		return err
	}
	if err = stream.Send(job); request.GetJob() == endlessJob {
		<-stream.Context().Done()
	}
	return err
}

func startNode(t *testing.T, authority *pki.Authority, role pki.Role, name string) *testNode {
	t.Helper()
	mux, err := Listen("127.0.0.1:0", pkitest.IssueCredentials(t, authority, role, name))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { mux.Close() })
	node := &testNode{name: name, mux: mux}
	for protocol, server := range map[string]*grpc.Server{
		ProtocolJoin: NewJoinServer(),
		ProtocolGRPC: NewGRPCServer(mux.credentials, map[string][]pki.Role{
			gangpb.Cluster_ServiceDesc.ServiceName: {pki.RoleUser},
			gangpb.Cluster_GetJob_FullMethodName:   {pki.RoleUser, pki.RoleAgent},
		}),
	} {
		gangpb.RegisterClusterServer(server, node)
		listener := mux.GetListener(protocol)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
	}
	return node
}

func (n *testNode) getAddress() string { return n.mux.Addr().String() }

func dialTestLeader(t *testing.T, credentials *pki.Credentials, addresses ...string) *LeaderConn {
	t.Helper()
	conn, err := DialLeader(addresses, credentials)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func getJob(t *testing.T, conn grpc.ClientConnInterface) (*gangpb.Job, error) {
	return gangpb.NewClusterClient(conn).GetJob(t.Context(), &gangpb.JobRequest{})
}

func watchJob(t *testing.T, conn grpc.ClientConnInterface) (*gangpb.Job, error) {
	stream, err := gangpb.NewClusterClient(conn).WatchJob(t.Context(), &gangpb.JobRequest{})
	if err != nil {
		return nil, err
	}
	return stream.Recv()
}

func TestAccessIsCheckedByRole(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	node := startNode(t, authority, pki.RoleManager, "manager-0")
	for role, expected := range map[pki.Role][2]codes.Code{
		pki.RoleUser:    {codes.OK, codes.OK},
		pki.RoleAgent:   {codes.OK, codes.PermissionDenied},
		pki.RoleManager: {codes.PermissionDenied, codes.PermissionDenied},
	} {
		conn := dialTestLeader(t, pkitest.IssueCredentials(t, authority, role, "caller"), node.getAddress())
		job, unaryErr := getJob(t, conn)
		_, streamErr := watchJob(t, conn)
		if actual := [2]codes.Code{status.Code(unaryErr), status.Code(streamErr)}; actual != expected {
			t.Errorf("role %s: codes %v, expected %v", role, actual, expected)
		}
		if unaryErr == nil && job.Owner.Name != "caller" {
			t.Errorf("role %s: server saw caller %q", role, job.Owner.Name)
		}
	}
}

func TestServerRoleAndAuthorityAreVerified(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	user := pkitest.IssueCredentials(t, authority, pki.RoleUser, "ada")
	agent := startNode(t, authority, pki.RoleAgent, "host-0")
	for _, node := range []*testNode{agent, startNode(t, pkitest.NewAuthority(t), pki.RoleManager, "foreign")} {
		conn := dialTestLeader(t, user, node.getAddress())
		conn.SetRetryTimeout(time.Nanosecond)
		if _, err := getJob(t, conn); status.Code(err) != codes.Unavailable {
			t.Errorf("%s as leader: error %v, expected UNAVAILABLE", node.name, err)
		}
	}
	pool := NewPool(user)
	defer pool.Close()
	conn, err := pool.Get(agent.getAddress())
	if err != nil {
		t.Fatal(err)
	}
	if job, err := getJob(t, conn); job.GetId() != "host-0" {
		t.Errorf("call through the pool: job %v, error %v", job, err)
	}
}

func TestRawProtocolAdmitsOnlyAgents(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	node := startNode(t, authority, pki.RoleAgent, "host-0")
	listener := node.mux.GetListener("greeting")
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			identity, _ := pki.GetConnIdentity(conn)
			_, _ = io.WriteString(conn, identity.Name)
			conn.Close()
		}
	}()
	for role, expected := range map[pki.Role]string{pki.RoleAgent: "caller", pki.RoleAdmin: ""} {
		conn, err := Dial(t.Context(), pkitest.IssueCredentials(t, authority, role, "caller"), node.getAddress(), "greeting")
		if err != nil {
			t.Fatal(err)
		}
		if actual, _ := io.ReadAll(conn); string(actual) != expected {
			t.Errorf("role %s read %q, expected %q", role, actual, expected)
		}
		conn.Close()
	}
}

func TestJoinNeedsOnlyTheFingerprint(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	node := startNode(t, authority, pki.RoleManager, "manager-0")
	for fingerprint, expected := range map[string]codes.Code{
		authority.GetFingerprint():               codes.OK,
		pkitest.NewAuthority(t).GetFingerprint(): codes.Unavailable,
	} {
		conn, err := DialJoin([]string{node.getAddress()}, fingerprint)
		if err != nil {
			t.Fatal(err)
		}
		conn.SetRetryTimeout(time.Nanosecond)
		if _, err := getJob(t, conn); status.Code(err) != expected {
			t.Errorf("error %v, expected %v", err, expected)
		}
		conn.Close()
	}
}

func TestCallsFollowTheLeader(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	first, second := startNode(t, authority, pki.RoleManager, "first"), startNode(t, authority, pki.RoleManager, "second")
	conn := dialTestLeader(t, pkitest.IssueCredentials(t, authority, pki.RoleUser, "ada"), first.getAddress(), second.getAddress())

	first.isFollower.Store(true)
	if job, err := getJob(t, conn); job.GetId() != "second" {
		t.Fatalf("unary call: job %v, error %v, expected an answer from second", job, err)
	}
	first.isFollower.Store(false)
	second.isFollower.Store(true)
	if _, err := watchJob(t, conn); status.Code(err) != codes.Unavailable {
		t.Fatalf("stream to a follower: error %v, expected UNAVAILABLE", err)
	}
	if job, err := watchJob(t, conn); job.GetId() != "first" {
		t.Fatalf("next stream: job %v, error %v, expected an answer from first", job, err)
	}
}

// muteConn drops what it is asked to write while isMuted is set.
type muteConn struct {
	net.Conn
	isMuted *atomic.Bool
}

func (c muteConn) Write(data []byte) (int, error) {
	if c.isMuted.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestCallLeavesASilentManager(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	first, second := startNode(t, authority, pki.RoleManager, "first"), startNode(t, authority, pki.RoleManager, "second")
	dial := newDialer(pkitest.IssueCredentials(t, authority, pki.RoleUser, "ada").NewClientConfig(pki.RoleManager), ProtocolGRPC)
	var isMuted atomic.Bool
	conn, err := newLeaderConn([]string{first.getAddress(), second.getAddress()}, func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dial(ctx, address)
		if err == nil && address == first.getAddress() {
			conn = muteConn{conn, &isMuted}
		}
		return conn, err
	})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	for _, expected := range []string{"first", "second"} {
		if job, err := getJob(t, conn); job.GetId() != expected {
			t.Fatalf("job %v, error %v, expected an answer from %s", job, err, expected)
		}
		isMuted.Store(true)
	}
}
