package transport

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/internal/base/cadence"
	"github.com/gang-cluster/gang/internal/base/liveness"
)

const (
	// probeInterval exceeds the 500 ms between directives, so an agent's session needs no probes.
	probeInterval = 600 * time.Millisecond
	// No server implements probeMethod. The refusal shows that the process runs.
	probeMethod = "/gang.transport.Probe/Probe"
)

// managerConn is the connection to one manager. gRPC keepalive needs more than 10 s to notice a
// paused or unreachable peer, so a connection that has calls but receives nothing is probed, and
// closed if it stays silent. Its calls then fail with UNAVAILABLE.
type managerConn struct {
	address   string
	conn      *grpc.ClientConn
	callCount atomic.Int32
	list      *managerList
}

func newManagerConn(address string, list *managerList) (manager *managerConn, err error) {
	manager = &managerConn{address: address, list: list}
	manager.conn, err = newClientConn(address, func(ctx context.Context, address string) (net.Conn, error) {
		if manager.hasAlternative() {
			var cancelDial func()
			ctx, cancelDial = context.WithTimeout(ctx, manager.getProbeTimeout())
			defer cancelDial()
		}
		conn, err := list.dial(ctx, address)
		if err != nil {
			return nil, err
		}
		openCtx, cancel := context.WithCancel(context.Background())
		probed := &probedConn{Conn: conn, stopProbing: cancel}
		go manager.closeWhenSilent(openCtx, probed)
		return probed, nil
	})
	return manager, err
}

// hasAlternative is false for the only manager, which is not probed: leaving it gains nothing.
func (m *managerConn) hasAlternative() bool { return len(m.list.getConns()) > 1 }

func (m *managerConn) getProbeTimeout() time.Duration {
	return liveness.ComputeTimeouts(m.list.getFailureTimeout()).Suspicion
}

func (m *managerConn) closeWhenSilent(ctx context.Context, conn *probedConn) {
	for {
		readCount := conn.readCount.Load()
		select {
		case <-ctx.Done():
			return
		case <-cadence.After(probeInterval):
		}
		if !m.hasAlternative() || m.callCount.Load() == 0 || conn.readCount.Load() != readCount {
			continue
		}
		if m.isProbeOverdue(ctx) && conn.readCount.Load() == readCount {
			conn.Close()
		}
	}
}

func (m *managerConn) isProbeOverdue(ctx context.Context) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		_ = m.conn.Invoke(ctx, probeMethod, &emptypb.Empty{}, &emptypb.Empty{})
	}()
	return new(liveness.Watchdog).WaitForSilence(ctx, m.getProbeTimeout)
}

type probedConn struct {
	net.Conn
	readCount   atomic.Uint64
	stopProbing context.CancelFunc
}

func (c *probedConn) Read(buffer []byte) (int, error) {
	defer c.readCount.Add(1)
	return c.Conn.Read(buffer)
}

func (c *probedConn) Close() error {
	c.stopProbing()
	return c.Conn.Close()
}
