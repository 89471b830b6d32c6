package transport

import (
	"errors"
	"net"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/gang-cluster/gang/internal/base/pki"
)

// Pool shares one gRPC connection to each agent. Calls to an unreachable agent fail with
// UNAVAILABLE unless they pass grpc.WaitForReady.
type Pool struct {
	dial    dialFunc
	options []grpc.DialOption

	mu sync.Mutex
	// By address. Nil after Close.
	connections map[string]*grpc.ClientConn
}

// NewPool returns an empty pool.
func NewPool(credentials *pki.Credentials) *Pool {
	return &Pool{
		dial:        newAgentDialer(credentials, ProtocolGRPC),
		connections: map[string]*grpc.ClientConn{},
	}
}

// NewResumablePool returns an empty pool whose calls wait during an outage, and are executed exactly once. A
// call fails with UNAVAILABLE only if no connection can be opened, or if resumer gives its connection up.
func NewResumablePool(resumer *Resumer) *Pool {
	return &Pool{
		dial:        resumer.Dial,
		options:     []grpc.DialOption{grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: noKeepalive})},
		connections: map[string]*grpc.ClientConn{},
	}
}

// Get returns the connection to the agent at address. It performs no I/O.
func (p *Pool) Get(address string) (grpc.ClientConnInterface, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.connections == nil {
		return nil, net.ErrClosed
	}
	if p.connections[address] == nil {
		conn, err := newClientConn(address, p.dial, p.options...)
		if err != nil {
			return nil, err
		}
		p.connections[address] = conn
	}
	return p.connections[address], nil
}

// Close closes all connections, which ends their calls.
func (p *Pool) Close() error {
	p.mu.Lock()
	connections := p.connections
	p.connections = nil
	p.mu.Unlock()
	var err error
	for _, conn := range connections {
		err = errors.Join(err, conn.Close())
	}
	return err
}
