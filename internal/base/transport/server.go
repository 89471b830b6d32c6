package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/internal/base/pki"
)

const (
	// MaxMessageBytes limits one gRPC message.
	MaxMessageBytes      = 64 << 20
	maxJoinMessageBytes  = 64 << 10
	maxJoinConnectionAge = time.Minute

	keepaliveInterval = 10 * time.Second
	keepaliveTimeout  = 10 * time.Second
	// noKeepalive is the interval at which gRPC sends no pings. A Resumer detects silence itself.
	noKeepalive = time.Duration(math.MaxInt64)
)

// NewGRPCServer returns a server for the ProtocolGRPC listener of a Mux. The keys of access are
// service names ("gang.v1.Cluster") or full method names ("/gang.v1.Cluster/GetJob"), and a
// method's entry replaces its service's. A call that access does not allow is denied, and so
// is every call of a peer that node knows to be revoked.
func NewGRPCServer(node *pki.Credentials, access map[string][]pki.Role, options ...grpc.ServerOption) *grpc.Server {
	return grpc.NewServer(append([]grpc.ServerOption{
		grpc.Creds(muxCredentials{}),
		grpc.MaxRecvMsgSize(MaxMessageBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveInterval / 2, PermitWithoutStream: true}),
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			if err := authorizeCall(ctx, node, access, info.FullMethod); err != nil {
				return nil, err
			}
			return handler(ctx, request)
		}),
		grpc.ChainStreamInterceptor(func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			if err := authorizeCall(stream.Context(), node, access, info.FullMethod); err != nil {
				return err
			}
			return handler(service, stream)
		}),
	}, options...)...)
}

// NewResumableGRPCServer is NewGRPCServer for a Resumer.
func NewResumableGRPCServer(node *pki.Credentials, access map[string][]pki.Role) *grpc.Server {
	return NewGRPCServer(node, access, grpc.KeepaliveParams(keepalive.ServerParameters{Time: noKeepalive}))
}

// NewJoinServer returns a server for the ProtocolJoin listener of a Mux. Its callers are not
// authenticated, so each registered method must check a token itself.
func NewJoinServer(options ...grpc.ServerOption) *grpc.Server {
	return grpc.NewServer(append(options,
		grpc.Creds(muxCredentials{}),
		grpc.MaxRecvMsgSize(maxJoinMessageBytes),
		grpc.MaxHeaderListSize(maxJoinMessageBytes),
		grpc.MaxConcurrentStreams(4),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionAge: maxJoinConnectionAge, MaxConnectionAgeGrace: keepaliveTimeout}),
	)...)
}

func authorizeCall(ctx context.Context, node *pki.Credentials, access map[string][]pki.Role, method string) error {
	identity, err := pki.GetPeerIdentity(ctx)
	if err != nil {
		return status.Errorf(codes.Unauthenticated, "call %s: %v", method, err)
	}
	if err := node.CheckRevocation(identity); err != nil {
		return status.Error(codes.PermissionDenied, err.Error())
	}
	// A node renews its certificate and keeps its connections.
	if identity.Role == pki.RoleUser || identity.Role == pki.RoleAdmin {
		if err := pki.CheckPeerExpiry(ctx); err != nil {
			return status.Error(codes.Unauthenticated, err.Error())
		}
	}
	roles, ok := access[method]
	if !ok {
		service, _, _ := strings.Cut(strings.TrimPrefix(method, "/"), "/")
		roles = access[service]
	}
	if !slices.Contains(roles, identity.Role) {
		return status.Errorf(codes.PermissionDenied, "%s %s may not call %s; allowed roles: %v", identity.Role, identity.Name, method, roles)
	}
	return nil
}

// secureConn is a connection whose TLS handshake is complete.
type secureConn interface {
	ConnectionState() tls.ConnectionState
}

// muxCredentials gives gRPC the result of the handshake that a Mux has already performed.
type muxCredentials struct{}

func (muxCredentials) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	tlsConn, ok := conn.(secureConn)
	if !ok {
		return nil, nil, fmt.Errorf("connection has type %T, expected one from a Mux or a Resumer", conn)
	}
	return conn, credentials.TLSInfo{
		State:          tlsConn.ConnectionState(),
		CommonAuthInfo: credentials.CommonAuthInfo{SecurityLevel: credentials.PrivacyAndIntegrity},
	}, nil
}

func (muxCredentials) ClientHandshake(context.Context, string, net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return nil, nil, errors.ErrUnsupported
}

func (muxCredentials) Info() credentials.ProtocolInfo {
	return credentials.ProtocolInfo{SecurityProtocol: "tls"}
}

func (c muxCredentials) Clone() credentials.TransportCredentials { return c }

func (muxCredentials) OverrideServerName(string) error { return nil }
