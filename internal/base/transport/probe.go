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
	conn              *grpc.ClientConn
	callCount         atomic.Int32
	getFailureTimeout func() time.Duration
}

// newManagerConn probes only if hasAlternative: leaving the only manager gains nothing.
func newManagerConn(address string, dial dialFunc, hasAlternative bool) (manager *managerConn, err error) {
	manager = &managerConn{getFailureTimeout: new(liveness.Timeout).Get}
	if !hasAlternative {
		manager.conn, err = newClientConn(address, dial)
		return manager, err
	}
	manager.conn, err = newClientConn(address, func(ctx context.Context, address string) (net.Conn, error) {
		ctx, cancelDial := context.WithTimeout(ctx, manager.getProbeTimeout())
		defer cancelDial()
		conn, err := dial(ctx, address)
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

func (m *managerConn) getProbeTimeout() time.Duration {
	return liveness.ComputeTimeouts(m.getFailureTimeout()).Suspicion
}

func (m *managerConn) closeWhenSilent(ctx context.Context, conn *probedConn) {
	for {
		readCount := conn.readCount.Load()
		select {
		case <-ctx.Done():
			return
		case <-cadence.After(probeInterval):
		}
		if m.callCount.Load() == 0 || conn.readCount.Load() != readCount {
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
