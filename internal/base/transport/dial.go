package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/gang-cluster/gang/internal/base/liveness"
	"github.com/gang-cluster/gang/internal/base/pki"
)

const (
	// A connection without calls closes after idleTimeout, and reopens for the next call.
	idleTimeout       = time.Minute
	maxReconnectDelay = 200 * time.Millisecond
	windowBytes       = 4 << 20
	// maxRetransmissionTimeout is the lowest limit that Linux accepts.
	maxRetransmissionTimeout = time.Second
)

type dialFunc func(ctx context.Context, address string) (net.Conn, error)

// Dial connects to the listener for protocol of the agent at address.
func Dial(ctx context.Context, credentials *pki.Credentials, address, protocol string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := newAgentDialer(credentials, protocol)(ctx, address)
	if err != nil {
		return nil, fmt.Errorf("connect to agent %s for %s: %w", address, protocol, err)
	}
	return conn, nil
}

func connectTCP(ctx context.Context, address string) (net.Conn, error) {
	return (&net.Dialer{Control: limitRetransmissionTimeout}).DialContext(ctx, "tcp", address)
}

func newDialer(config *tls.Config, protocol string) dialFunc {
	return newDialerOver(connectTCP, config, protocol)
}

func newDialerOver(connect dialFunc, config *tls.Config, protocol string) dialFunc {
	config.NextProtos = []string{protocol}
	return func(ctx context.Context, address string) (net.Conn, error) {
		raw, err := connect(ctx, address)
		if err != nil {
			return nil, err
		}
		conn := tls.Client(&batchingConn{Conn: &revocableConn{TCPConn: raw.(*net.TCPConn)}}, config)
		if err := conn.HandshakeContext(ctx); err != nil {
			raw.Close()
			return nil, err
		}
		return conn, nil
	}
}

// limitRetransmissionTimeout keeps TCP's exponential back-off from silencing a connection for about as
// long again as the partition that has just healed. Linux before 6.15 lacks the option.
func limitRetransmissionTimeout(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		if unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(maxRetransmissionTimeout.Milliseconds())) == nil {
			// The kernel's own limit is a count of retransmissions, which would now take only seconds.
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(liveness.MaxTimeout.Milliseconds()))
		}
	})
}

// newClientConn returns a gRPC connection over dial, which provides the TLS.
func newClientConn(address string, dial dialFunc, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return nil, fmt.Errorf("parse address %q: %w", address, err)
	}
	return grpc.NewClient("passthrough:///"+address, append([]grpc.DialOption{
		grpc.WithContextDialer(dial),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		// Dynamic windows would answer every directive and report with a ping; see journal/manager-scale.md.
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithIdleTimeout(idleTimeout),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(MaxMessageBytes)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 10 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: maxReconnectDelay},
			MinConnectTimeout: handshakeTimeout,
		}),
	}, options...)...)
}
