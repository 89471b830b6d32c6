package transport

import (
	"context"
	"io"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/pki/pkitest"
)

const revocationNanoseconds = 1000

func newRevocation(isHost bool, name string) *gangpb.Revocation {
	return &gangpb.Revocation{Holder: &gangpb.CertificateHolder{IsHost: isHost, Name: name}, Time: timestamppb.New(time.Unix(0, revocationNanoseconds))}
}

func TestRevocationRefusesOnlyOlderCertificatesOfItsHolder(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	node, path := startNode(t, authority, pki.RoleManager, "manager-0"), filepath.Join(t.TempDir(), "revocations")
	predecessor := pkitest.IssueCredentials(t, authority, pki.RoleManager, "manager-0")
	predecessor.Revoke(newRevocation(false, "ada"))
	if err := predecessor.SaveRevocations(path); err != nil {
		t.Fatal(err)
	}
	if err := node.mux.credentials.LoadRevocations(path); err != nil {
		t.Fatal(err)
	}
	for identity, isRevoked := range map[pki.Identity]bool{
		{Role: pki.RoleUser, Name: "ada", IssueTimeNanoseconds: revocationNanoseconds}:     true,
		{Role: pki.RoleAdmin, Name: "ada"}:                                                 true,
		{Role: pki.RoleUser, Name: "ada", IssueTimeNanoseconds: revocationNanoseconds + 1}: false,
		{Role: pki.RoleUser, Name: "grace"}:                                                false,
		{Role: pki.RoleAgent, Name: "ada"}:                                                 false,
	} {
		credentials, err := authority.IssueCredentials(identity, time.Hour)
		if err != nil {
			t.Fatal(err)
		}
		_, err = getJob(t, dialTestLeader(t, credentials, node.getAddress()))
		isRefused := status.Code(err) == codes.PermissionDenied && strings.Contains(err.Error(), "revoked")
		if isRefused != isRevoked || !isRevoked && err != nil {
			t.Errorf("%+v: error %v, expected a revocation: %t", identity, err, isRevoked)
		}
	}
}

func TestRevocationClosesConnectionsInBothDirections(t *testing.T) {
	const protocol = "blocks"
	for _, revokedName := range []string{"dialer", "listener"} {
		authority := pkitest.NewAuthority(t)
		node, dialer := startNode(t, authority, pki.RoleAgent, "listener"), pkitest.IssueCredentials(t, authority, pki.RoleAgent, "dialer")
		listener := node.mux.GetListener(protocol)
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go func() { _, _ = io.Copy(conn, conn) }()
			}
		}()
		connect := func() (net.Conn, error) {
			conn, err := Dial(t.Context(), dialer, node.getAddress(), protocol)
			if err != nil {
				return nil, err
			}
			t.Cleanup(func() { conn.Close() })
			_, _ = conn.Write([]byte{1}) // The read shows a failure.
			_, err = conn.Read(make([]byte, 1))
			return conn, err
		}
		conn, err := connect()
		if err != nil {
			t.Fatal(err)
		}
		for _, credentials := range []*pki.Credentials{dialer, node.mux.credentials} {
			credentials.Revoke(newRevocation(true, revokedName))
		}
		if _, err := conn.Read(make([]byte, 1)); err == nil {
			t.Errorf("the connection of the revoked %s stayed open", revokedName)
		}
		if _, err := connect(); err == nil {
			t.Errorf("the revoked %s has a new connection", revokedName)
		}
	}
}

func TestOpenStreamEndsWithTheCredentialsOfItsUser(t *testing.T) {
	for _, isRevoked := range []bool{true, false} {
		authority := pkitest.NewAuthority(t)
		node := startNode(t, authority, pki.RoleManager, "manager-0")
		var stream gangpb.Cluster_WatchJobClient
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		// A slow machine needs a longer lifetime to open the stream before the expiry.
		for lifetime := 2 * time.Second; stream == nil && ctx.Err() == nil; lifetime *= 2 {
			credentials, err := authority.IssueCredentials(pki.Identity{Role: pki.RoleUser, Name: "ada"}, map[bool]time.Duration{true: time.Hour, false: lifetime}[isRevoked])
			if err == nil {
				stream = openEndlessStream(ctx, t, node, credentials)
			}
		}
		if stream == nil {
			t.Fatal("no stream opened")
		}
		if isRevoked {
			node.mux.credentials.Revoke(newRevocation(false, "ada"))
		}
		if _, err := stream.Recv(); status.Code(err) != codes.Unavailable {
			t.Errorf("isRevoked %t: the stream ended with %v, expected a closed connection", isRevoked, err)
		}
		cancel()
	}
}

// openEndlessStream returns nil unless the stream has delivered its first message.
func openEndlessStream(ctx context.Context, t *testing.T, node *testNode, credentials *pki.Credentials) gangpb.Cluster_WatchJobClient {
	conn := dialTestLeader(t, credentials, node.getAddress())
	conn.SetRetryTimeout(time.Second)
	stream, err := gangpb.NewClusterClient(conn).WatchJob(ctx, &gangpb.JobRequest{Job: endlessJob})
	if err == nil {
		_, err = stream.Recv()
	}
	if err != nil {
		return nil
	}
	return stream
}
