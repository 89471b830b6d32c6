// Package transport carries all control and checkpoint traffic over mutual TLS.
//
// A node listens on one port. The application protocol negotiated in the TLS handshake (ALPN)
// selects the listener that receives a connection:
//   - ProtocolGRPC admits every certificate of the cluster; NewGRPCServer checks roles per call.
//   - ProtocolJoin admits peers without a certificate, and exists only on managers.
//   - Every other protocol admits only agents.
//
// Revoking a certificate closes its connections, accepted or dialed. Its later connections reach only
// ProtocolGRPC, where each call fails with the reason. The expiry of a client's certificate also closes its connections.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/gang-cluster/gang/internal/base/pki"
)

const (
	// ProtocolGRPC is the protocol of authenticated gRPC.
	ProtocolGRPC = "h2"
	// ProtocolJoin is the protocol of gRPC for hosts that have a join token but no certificate.
	ProtocolJoin = "gang-join/1"

	handshakeTimeout = 20 * time.Second
	acceptRetryDelay = 50 * time.Millisecond
)

// Mux accepts TLS connections on one port and distributes them by protocol.
type Mux struct {
	listener    net.Listener
	credentials *pki.Credentials
	config      *tls.Config
	ctx         context.Context
	cancel      context.CancelFunc
	// Accepting starts with the first Accept of any listener. Until then connections wait in the
	// backlog, so that a node can register all its protocols before a peer is refused.
	startAccepting func()

	mu        sync.Mutex
	listeners map[string]*protocolListener
}

// Listen opens address. The caller gets its listeners before it accepts on any of them.
func Listen(address string, credentials *pki.Credentials) (*Mux, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	m := &Mux{listener: listener, credentials: credentials, config: credentials.NewServerConfig(), listeners: map[string]*protocolListener{}}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.startAccepting = sync.OnceFunc(func() { go m.acceptConnections() })
	return m, nil
}

// GetListener returns the listener for protocol. Its connections are *tls.Conn after a handshake.
func (m *Mux) GetListener(protocol string) net.Listener {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.listeners[protocol] == nil {
		listener := &protocolListener{mux: m, connections: make(chan net.Conn)}
		listener.ctx, listener.cancel = context.WithCancel(m.ctx)
		m.listeners[protocol] = listener
	}
	return m.listeners[protocol]
}

// Addr returns the address of the port.
func (m *Mux) Addr() net.Addr {
	return m.listener.Addr()
}

// Close closes the port and all listeners. Accepted connections stay open.
func (m *Mux) Close() error {
	m.cancel()
	return m.listener.Close()
}

func (m *Mux) acceptConnections() {
	for {
		conn, err := m.listener.Accept()
		switch {
		case err == nil:
			go m.routeConnection(conn)
		case errors.Is(err, net.ErrClosed):
			return
		default:
			// Descriptors or memory are exhausted for now.
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (m *Mux) routeConnection(raw net.Conn) {
	ctx, cancel := context.WithTimeout(m.ctx, handshakeTimeout)
	defer cancel()
	revocable := &revocableConn{TCPConn: raw.(*net.TCPConn)}
	// The listener cannot pass the limit on: it is a multipath socket, which lacks the option.
	if socket, err := revocable.SyscallConn(); err == nil {
		_ = limitRetransmissionTimeout("", "", socket)
	}
	conn := tls.Server(&batchingConn{Conn: revocable}, &tls.Config{GetConfigForClient: m.selectConfig})
	if conn.HandshakeContext(ctx) != nil {
		raw.Close()
		return
	}
	listener := m.findListener(conn.ConnectionState().NegotiatedProtocol)
	if listener == nil || !m.admit(conn, revocable) {
		conn.Close()
		return
	}
	select {
	case listener.connections <- conn:
	case <-listener.ctx.Done():
		conn.Close()
	}
}

func (m *Mux) selectConfig(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	for _, protocol := range hello.SupportedProtos {
		if m.findListener(protocol) == nil {
			continue
		}
		config := m.config.Clone()
		config.NextProtos = []string{protocol}
		if protocol == ProtocolJoin {
			config.ClientAuth = tls.NoClientCert
		}
		return config, nil
	}
	return nil, fmt.Errorf("no listener for protocols %q", hello.SupportedProtos)
}

func (m *Mux) findListener(protocol string) *protocolListener {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.listeners[protocol]
}

func (m *Mux) admit(conn *tls.Conn, revocable *revocableConn) bool {
	protocol := conn.ConnectionState().NegotiatedProtocol
	if protocol == ProtocolJoin {
		return true
	}
	identity, err := revocable.watchPeer(conn, m.credentials)
	return protocol == ProtocolGRPC || err == nil && identity.Role == pki.RoleAgent
}

type protocolListener struct {
	mux         *Mux
	connections chan net.Conn
	ctx         context.Context
	cancel      context.CancelFunc
}

func (l *protocolListener) Accept() (net.Conn, error) {
	l.mux.startAccepting()
	select {
	case conn := <-l.connections:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *protocolListener) Close() error {
	l.cancel()
	return nil
}

func (l *protocolListener) Addr() net.Addr {
	return l.mux.Addr()
}
