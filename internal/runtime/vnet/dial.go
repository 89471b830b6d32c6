package vnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

const (
	// maxIdleSessionCount bounds the idle sessions of a job to one host.
	maxIdleSessionCount = 2
	// allPairsHostCount is the number of hosts that one host must have opened streams to before the job
	// is assumed to connect all pairs of ranks. It exceeds the neighbors of a stencil and a reduction.
	allPairsHostCount = 24
	// The requests of one operation, and so its descriptors, are bounded by hostParallelCallCount for
	// all ranks of a host together, or by minParallelCallCount for each rank if that allows more.
	hostParallelCallCount = 256
	minParallelCallCount  = 8
)

// sessionPool keeps a job's idle sessions, and what it has learned about the hosts that it dials.
type sessionPool struct {
	mu   sync.Mutex
	idle map[Location][]*session
	// resolvedAddresses spares each of a job's thousands of connections a name lookup.
	resolvedAddresses map[Location]string
	streamLocations   map[Location]struct{}
	isClosed          bool
}

func newSessionPool() *sessionPool {
	return &sessionPool{idle: map[Location][]*session{}, resolvedAddresses: map[Location]string{}, streamLocations: map[Location]struct{}{}}
}

// take returns nil if no session to location is idle.
func (p *sessionPool) take(location Location) *session {
	p.mu.Lock()
	defer p.mu.Unlock()
	sessions := p.idle[location]
	if len(sessions) == 0 {
		return nil
	}
	p.idle[location] = sessions[1:]
	return sessions[0]
}

func (p *sessionPool) put(location Location, s *session) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isClosed || len(p.idle[location]) >= maxIdleSessionCount {
		s.conn.Close()
		return
	}
	p.idle[location] = append(p.idle[location], s)
}

func (p *sessionPool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, sessions := range p.idle {
		for _, s := range sessions {
			s.conn.Close()
		}
	}
	p.idle, p.isClosed = nil, true
}

// getAddress returns the IP address and port at which location last answered, or else its name.
func (p *sessionPool) getAddress(location Location) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return cmp.Or(p.resolvedAddresses[location], location.Address)
}

// setResolvedAddress with an empty address makes the next dial resolve the name again.
func (p *sessionPool) setResolvedAddress(location Location, address string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.resolvedAddresses[location] = address
}

// addStreamLocation records a guest's connect to location. It reports whether the recorded locations
// have just reached allPairsHostCount.
func (p *sessionPool) addStreamLocation(location Location) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	previousCount := len(p.streamLocations)
	p.streamLocations[location] = struct{}{}
	return previousCount < allPairsHostCount && len(p.streamLocations) == allPairsHostCount
}

func (p *sessionPool) hasStreamLocation(location Location) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, found := p.streamLocations[location]
	return found
}

// dialSession has no effect on the other host if it fails.
func (j *Job) dialSession(ctx context.Context, location Location) (s *session, err error) {
	ctx, cancel := context.WithTimeout(ctx, helloTimeout)
	defer cancel()
	var resolvedAddress string
	defer func() { j.pool.setResolvedAddress(location, resolvedAddress) }()
	dialer := net.Dialer{KeepAlive: -1}
	conn, err := dialer.DialContext(ctx, "tcp", j.pool.getAddress(location))
	if err != nil {
		return nil, fmt.Errorf("connect to host %s: %w", location.Host, err)
	}
	s = &session{conn: conn.(*net.TCPConn), isDialer: true, secret: j.config.Secret}
	if err = errors.Join(markConnected(s.conn), j.host.buffers.limitTCP(s.conn)); err == nil {
		err = s.exchange(ctx, j.buildHello(), &vnetpb.Hello{}, maxHelloBytes)
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("authenticate with host %s for job %s incarnation %d: %w", location.Host, j.config.ID, j.config.Incarnation, err)
	}
	resolvedAddress = conn.RemoteAddr().String()
	return s, nil
}

// markConnected repeats a non-blocking connect that has succeeded. Until then Linux counts the socket
// as connecting, and after a reset a send with MSG_FASTOPEN could connect it anew, in the host's
// network namespace. From then on that fails with EISCONN, as on an accepted socket.
func markConnected(conn *net.TCPConn) error {
	descriptor, err := duplicateDescriptor(conn)
	if err != nil {
		return err
	}
	defer closeDescriptors(descriptor)
	peer, err := unix.Getpeername(descriptor)
	if err == nil {
		err = unix.Connect(descriptor, peer)
	}
	if err != nil && !errors.Is(err, unix.EISCONN) {
		return fmt.Errorf("complete the connect to %s: %w", conn.RemoteAddr(), err)
	}
	return nil
}

// acquireStreamSession returns a session for a set-up request. An idle one saves two of three round trips.
func (j *Job) acquireStreamSession(ctx context.Context, location Location) (*session, error) {
	for s := j.pool.take(location); s != nil; s = j.pool.take(location) {
		// A set-up request cannot be repeated after a failure, so a session that has ended must not get it.
		if s.isOpen() {
			return s, nil
		}
		s.conn.Close()
	}
	return j.dialSession(ctx, location)
}

// isOpen reports whether an idle session has received neither a FIN nor a reset.
func (s *session) isOpen() (isOpen bool) {
	if raw, err := s.conn.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { isOpen = pollDescriptor(int(descriptor), unix.POLLIN, 0) == 0 })
	}
	return isOpen
}

// dialAheadOfGuest records a guest's connect to location. A connect waits for its set-up, so a rank that
// connects to all others would dial their hosts one after another. Once it appears to do that, the
// remaining hosts are dialed at once, in the background.
func (e *Endpoint) dialAheadOfGuest(location Location) {
	j := e.job
	if !j.pool.addStreamLocation(location) {
		return
	}
	for _, other := range j.getLocationsByHost() {
		if j.isLocal(other) || j.pool.hasStreamLocation(other) {
			continue
		}
		e.goroutines.Go(func() {
			if s, err := j.dialSession(e.ctx, other); err == nil {
				j.pool.put(other, s)
			}
		})
	}
}

// getParallelCallCount returns how many requests of one rank's operation may be outstanding.
func (j *Job) getParallelCallCount() int {
	j.mu.Lock()
	defer j.mu.Unlock()
	return max(hostParallelCallCount/max(len(j.endpoints), 1), minParallelCallCount)
}
