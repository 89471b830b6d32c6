package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/gang-cluster/gang/internal/base/pki"
)

var errAgentRejected = errors.New("verify agent")

// revocableConn is the socket below a TLS connection. It closes when the peer's certificate is revoked, or if it is a client's, expires.
type revocableConn struct {
	*net.TCPConn
	stopWatching func()
	expiryTimer  *time.Timer
}

// watchPeer returns the peer of secure, or an error if it is already revoked. It must be called after
// the handshake, and before another goroutine uses the connection.
func (c *revocableConn) watchPeer(secure *tls.Conn, node *pki.Credentials) (pki.Identity, error) {
	peer, err := pki.GetConnIdentity(secure)
	if err != nil {
		return peer, err
	}
	// A call is authorized once, and may last for hours. A node renews its certificate and keeps its connections.
	if peer.Role == pki.RoleUser || peer.Role == pki.RoleAdmin {
		c.expiryTimer = time.AfterFunc(time.Until(secure.ConnectionState().PeerCertificates[0].NotAfter), func() { _ = c.TCPConn.Close() })
	}
	c.stopWatching, err = node.WatchRevocation(peer, func() { _ = c.TCPConn.Close() })
	return peer, err
}

func (c *revocableConn) Close() error {
	if c.stopWatching != nil {
		c.stopWatching()
	}
	if c.expiryTimer != nil {
		c.expiryTimer.Stop()
	}
	return c.TCPConn.Close()
}

// newAgentDialer returns a dialer for agents that are not revoked.
func newAgentDialer(node *pki.Credentials, protocol string) dialFunc {
	return newAgentDialerOver(connectTCP, node, protocol)
}

func newAgentDialerOver(connect dialFunc, node *pki.Credentials, protocol string) dialFunc {
	dial := newDialerOver(connect, node.NewClientConfig(pki.RoleAgent), protocol)
	return func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		secure := conn.(*tls.Conn)
		if _, err := secure.NetConn().(*batchingConn).Conn.(*revocableConn).watchPeer(secure, node); err != nil {
			conn.Close()
			return nil, fmt.Errorf("%w: %w", errAgentRejected, err)
		}
		return conn, nil
	}
}
