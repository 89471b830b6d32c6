package transport

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/internal/base/cadence"
	"github.com/gang-cluster/gang/internal/base/liveness"
	"github.com/gang-cluster/gang/internal/base/retry"
)

// MaxOutage is the silence after which a session fails without proof that its peer is gone. It exceeds the time
// for which a job waits for a suspected host.
const MaxOutage = 2 * liveness.MaxTimeout

const (
	heartbeatInterval = 500 * time.Millisecond
	// A link that is silent for maxSilentTickCount heartbeat intervals is raced against a new one, which does
	// not have to wait for TCP's retransmission back-off.
	maxSilentTickCount = 4
	maxOutageTickCount = int(MaxOutage / heartbeatInterval)
	// connectInterval separates the overlapping TCP connects of one attempt, each of which has connectTimeout.
	connectInterval = 500 * time.Millisecond
	connectTimeout  = 5 * time.Second
	// queryDelay is how long the accepting end waits for a new link before it asks whether its peer still exists.
	queryDelay = 50 * time.Millisecond
)

var errUnknownConnection = errors.New("the peer has restarted or has given up the connection")

// helloKind is the purpose of a link.
type helloKind byte

const (
	helloOpen helloKind = iota
	helloResume
	// helloQuery comes from the accepting end, which asks whether the dialing end still exists.
	helloQuery
)

// connectionID is a secret of the two ends.
type connectionID [16]byte

type connectionKey struct {
	id       connectionID
	isDialer bool
}

// Resumer dials and accepts connections between agents that survive TCP resets and outages. Each byte is
// delivered exactly once. During an outage, Read and Write only block. They fail once the peer is proven
// to be gone (its port refuses connections, its certificate is revoked, or it does not know the connection),
// or after MaxOutage of silence. See journal/resumable-connections.md.
//
// A link starts with a hello: a helloKind, a connectionID, and the length and text of the sender's address. The
// answer is one byte, 1 if the receiver has the connection. The frames of resumableConn follow.
type Resumer struct {
	listener net.Listener
	// address is where peers reach listener.
	address      string
	dial, redial dialFunc
	// maxOutageTickCount differs from the constant only in tests.
	maxOutageTickCount int
	ctx                context.Context
	cancel             context.CancelCauseFunc
	accepted           chan net.Conn
	startAccepting     func()

	mu sync.Mutex
	// connections has nil for one that is being dialed, about which its peer may already ask.
	connections map[connectionKey]*resumableConn
}

// NewResumer serves protocol on mux, which peers reach at address. Its peers must use a Resumer for protocol too.
func NewResumer(mux *Mux, protocol, address string) *Resumer {
	newLinkDialer := func(connect dialFunc) dialFunc {
		dial := newAgentDialerOver(connect, mux.credentials, protocol)
		return func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := dial(ctx, address)
			if err != nil {
				return nil, err
			}
			return NewBatchedConn(conn), nil
		}
	}
	return newResumer(AdaptListener(mux.GetListener(protocol), NewBatchedConn), address, newLinkDialer(connectTCP), newLinkDialer(connectRepeatedly))
}

func newResumer(listener net.Listener, address string, dial, redial dialFunc) *Resumer {
	r := &Resumer{
		listener: listener, address: address, dial: dial, redial: redial, maxOutageTickCount: maxOutageTickCount,
		accepted: make(chan net.Conn), connections: map[connectionKey]*resumableConn{},
	}
	r.ctx, r.cancel = context.WithCancelCause(context.Background())
	r.startAccepting = sync.OnceFunc(func() { go r.acceptLinks() })
	return r
}

// Dial opens a connection to the Resumer at address. It makes one attempt.
func (r *Resumer) Dial(ctx context.Context, address string) (net.Conn, error) {
	key := connectionKey{isDialer: true}
	rand.Read(key.id[:])
	r.setConnection(key, nil)
	conn, err := r.openLink(ctx, r.dial, address, helloOpen, key.id)
	if err != nil {
		r.deleteConnection(key)
		return nil, fmt.Errorf("connect to agent %s: %w", address, err)
	}
	c := r.startConnection(key, conn, address)
	go c.runLink(conn)
	return c, nil
}

// Accept implements net.Listener. Connections that this Resumer has dialed also need a call of it.
func (r *Resumer) Accept() (net.Conn, error) {
	r.startAccepting()
	select {
	case conn := <-r.accepted:
		return conn, nil
	case <-r.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Close ends all connections, dialed or accepted.
func (r *Resumer) Close() error {
	r.cancel(net.ErrClosed)
	return r.listener.Close()
}

// Addr implements net.Listener.
func (r *Resumer) Addr() net.Addr { return r.listener.Addr() }

// openLink returns a link whose hello the peer has accepted.
func (r *Resumer) openLink(ctx context.Context, dial dialFunc, address string, kind helloKind, id connectionID) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := dial(ctx, address)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { closeLink(conn) })
	hello := append(append([]byte{byte(kind)}, id[:]...), byte(len(r.address)>>8), byte(len(r.address)))
	var answer [1]byte
	if _, err = conn.Write(append(hello, r.address...)); err == nil {
		_, err = io.ReadFull(conn, answer[:])
	}
	if !stop() {
		err = ctx.Err()
	} else if err == nil && answer[0] != 1 {
		err = errUnknownConnection
	}
	if err != nil {
		closeLink(conn)
		return nil, err
	}
	return conn, nil
}

func (r *Resumer) acceptLinks() {
	defer r.cancel(net.ErrClosed)
	for {
		conn, err := r.listener.Accept()
		if err != nil {
			return
		}
		go r.serveLink(conn)
	}
}

func readHello(reader io.Reader) (kind helloKind, id connectionID, address string, err error) {
	var head [1 + len(id) + 2]byte
	if _, err := io.ReadFull(reader, head[:]); err != nil {
		return 0, id, "", err
	}
	text := make([]byte, int(head[len(head)-2])<<8|int(head[len(head)-1]))
	_, err = io.ReadFull(reader, text)
	return helloKind(head[0]), connectionID(head[1:]), string(text), err
}

func (r *Resumer) serveLink(conn net.Conn) {
	defer closeLink(conn)
	ctx, cancel := context.WithTimeout(r.ctx, handshakeTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { closeLink(conn) })
	kind, id, peerAddress, err := readHello(conn)
	if !stop() || err != nil {
		return
	}
	key := connectionKey{id: id, isDialer: kind == helloQuery}
	r.mu.Lock()
	c, isKnown := r.connections[key]
	r.mu.Unlock()
	if !isKnown && kind == helloOpen {
		c, isKnown = r.startConnection(key, conn, peerAddress), true
		go func() {
			select {
			case r.accepted <- c:
			case <-c.ctx.Done():
			}
		}()
	}
	if !isKnown {
		_, _ = conn.Write([]byte{0})
	} else if _, err := conn.Write([]byte{1}); err == nil && kind != helloQuery {
		c.runLink(conn)
	}
}

func (r *Resumer) setConnection(key connectionKey, c *resumableConn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.connections[key] = c
}

func (r *Resumer) deleteConnection(key connectionKey) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.connections, key)
}

func (r *Resumer) startConnection(key connectionKey, firstLink net.Conn, peerAddress string) *resumableConn {
	c := newResumableConn(r.ctx, firstLink)
	r.setConnection(key, c)
	go func() {
		r.maintainConnection(c, key, peerAddress)
		r.deleteConnection(key)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.wakeAllLocked()
	}()
	return c
}

// maintainConnection sends heartbeats, and contacts the peer while c has no working link, until c ends. It counts
// ticks and not time, so that a pause of this process is not the peer's silence.
func (r *Resumer) maintainConnection(c *resumableConn, key connectionKey, peerAddress string) {
	// attemptDone is nil unless an attempt runs.
	var attemptDone chan struct{}
	cancelAttempt := func() {}
	for tick := cadence.After(heartbeatInterval); ; {
		linkLost := c.linkLost
		if attemptDone != nil {
			linkLost = nil // The lost link may be the attempt's result.
		}
		select {
		case <-c.ctx.Done():
			cancelAttempt()
			return
		case <-attemptDone:
			attemptDone = nil
			continue
		case <-linkLost:
		case <-tick:
			if tick = cadence.After(heartbeatInterval); c.advanceTick() > r.maxOutageTickCount {
				c.cancel(fmt.Errorf("agent %s did not answer for %v", peerAddress, time.Duration(r.maxOutageTickCount)*heartbeatInterval))
			}
		}
		if c.hasWorkingLink() {
			cancelAttempt()
		} else if attemptDone == nil {
			ctx, cancel := context.WithCancel(c.ctx)
			done := make(chan struct{})
			attemptDone, cancelAttempt = done, cancel
			go func() {
				conn := r.contactPeer(ctx, c, key, peerAddress)
				cancel()
				if close(done); conn != nil {
					c.runLink(conn)
				}
			}()
		}
	}
}

// contactPeer returns a new link for the dialing end, or nil. It ends c if the peer is proven to be gone.
func (r *Resumer) contactPeer(ctx context.Context, c *resumableConn, key connectionKey, peerAddress string) net.Conn {
	kind := helloResume
	if !key.isDialer {
		kind = helloQuery
		// The dialing end usually resumes first.
		if retry.Sleep(ctx, queryDelay) != nil || c.hasWorkingLink() {
			return nil
		}
	}
	conn, err := r.openLink(ctx, r.redial, peerAddress, kind, key.id)
	switch {
	case errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, errUnknownConnection) || errors.Is(err, errAgentRejected):
		c.cancel(fmt.Errorf("resume the connection to agent %s: %w", peerAddress, err))
	case err == nil && !key.isDialer:
		closeLink(conn)
		return nil
	}
	return conn
}

// connectRepeatedly returns the first of overlapping TCP connects that succeeds or is refused. One connect
// alone would double the interval between its packets.
func connectRepeatedly(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		conn net.Conn
		err  error
	}
	results := make(chan result)
	for {
		go func() {
			connectCtx, cancelConnect := context.WithTimeout(ctx, connectTimeout)
			defer cancelConnect()
			conn, err := connectTCP(connectCtx, address)
			if err != nil && !errors.Is(err, syscall.ECONNREFUSED) {
				return
			}
			select {
			case results <- result{conn, err}:
			case <-ctx.Done():
				if err == nil {
					_ = conn.Close()
				}
			}
		}()
		select {
		case first := <-results:
			return first.conn, first.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(connectInterval):
		}
	}
}
