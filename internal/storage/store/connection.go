package store

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/base/frame"
	"github.com/gang-cluster/gang/internal/base/liveness"
	"github.com/gang-cluster/gang/internal/storage/pacing"
	"github.com/gang-cluster/gang/internal/storage/store/storepb"
)

const (
	protocolVersion = 3
	// maxHeaderSize bounds the message of a frame.
	maxHeaderSize = 64 << 10
	// writeChunkSize is the progress that a write must make within the connection's timeout.
	writeChunkSize = 256 << 10

	// keepaliveInterval is well below the shortest timeout of a client.
	keepaliveInterval = failoverTimeout / 4

	// A read may time out early by this fraction of the timeout.
	deadlineSlackDivisor = 64

	maxIdleConnectionCount = 4 * sharedSlotCount
	idleConnectionTimeout  = 90 * time.Second
)

// connection carries frames. One goroutine may receive while others send.
type connection struct {
	conn   net.Conn
	reader *bufio.Reader
	sendMu sync.Mutex
	// timeout bounds the time without progress. Zero means no bound.
	timeout      time.Duration
	readDeadline time.Time
	// readCount is shared by the connections to one address. It is nil for an accepted one.
	readCount *atomic.Uint64
}

func newConnection(conn net.Conn) *connection {
	c := &connection{conn: conn}
	c.reader = bufio.NewReader(c)
	return c
}

func (c *connection) getDeadline() time.Time {
	if c.timeout == 0 {
		return time.Time{}
	}
	return time.Now().Add(c.timeout)
}

// Read implements io.Reader for the connection's own buffered reader.
func (c *connection) Read(data []byte) (int, error) {
	// TLS returns one record for each call, and moving the deadline each time took 5% of a transfer.
	if deadline := c.getDeadline(); deadline.Sub(c.readDeadline).Abs() > c.timeout/deadlineSlackDivisor {
		if err := c.conn.SetReadDeadline(deadline); err != nil {
			return 0, err
		}
		c.readDeadline = deadline
	}
	length, err := c.conn.Read(data)
	if length > 0 && c.readCount != nil {
		c.readCount.Add(1)
	}
	return length, err
}

// close skips the TLS closure alert, whose write could block on a paused peer.
func (c *connection) close() {
	if wrapper, isWrapper := c.conn.(interface{ NetConn() net.Conn }); isWrapper {
		wrapper.NetConn().Close()
	}
	c.conn.Close()
}

func (c *connection) send(header proto.Message, payload []byte) error {
	return c.sendPaced(context.Background(), header, payload, nil)
}

// sendPaced writes payload as paced allows. The time for which it waits for that is not silence of the peer.
func (c *connection) sendPaced(ctx context.Context, header proto.Message, payload []byte, paced *pacing.Frame) error {
	defer paced.End()
	head, err := frame.EncodeHead(nil, header, len(payload))
	if err != nil {
		return err
	}
	c.sendMu.Lock()
	defer c.sendMu.Unlock()
	err = c.write(head)
	for err == nil && len(payload) > 0 {
		var length int
		if length, err = paced.WaitForChunk(ctx, c.conn, len(payload)); err == nil {
			err, payload = c.write(payload[:length]), payload[length:]
		}
	}
	return err
}

func (c *connection) write(data []byte) error {
	for chunk := range slices.Chunk(data, writeChunkSize) {
		if err := c.conn.SetWriteDeadline(c.getDeadline()); err != nil {
			return err
		}
		if _, err := c.conn.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

// startKeepalives tells the client that its request is pending, until stop returns.
func (c *connection) startKeepalives() (stop func()) {
	var mu sync.Mutex
	var timer *time.Timer
	mu.Lock()
	defer mu.Unlock()
	isStopped := false
	timer = time.AfterFunc(keepaliveInterval, func() {
		mu.Lock()
		defer mu.Unlock()
		if !isStopped && c.send(&storepb.Response{IsPending: true}, nil) == nil {
			timer.Reset(keepaliveInterval)
		}
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		isStopped = true
		timer.Stop()
	}
}

// receiveFrame decodes a frame into header and a prefix of buffer, which it returns.
func receiveFrame(reader io.Reader, header proto.Message, buffer []byte) (payload []byte, err error) {
	headerSize, payloadSize, err := frame.ReadPrefix(reader)
	if err != nil {
		return nil, err
	}
	if headerSize > maxHeaderSize || uint64(payloadSize) > uint64(len(buffer)) {
		return nil, fmt.Errorf("frame has a header of %d and a payload of %d bytes, expected at most %d and %d: %w",
			headerSize, payloadSize, maxHeaderSize, len(buffer), ErrInvalid)
	}
	data := make([]byte, headerSize)
	if _, err := io.ReadFull(reader, data); err != nil {
		return nil, err
	}
	if err := proto.Unmarshal(data, header); err != nil {
		return nil, fmt.Errorf("decode frame header: %w: %w", ErrInvalid, err)
	}
	_, err = io.ReadFull(reader, buffer[:payloadSize])
	return buffer[:payloadSize], err
}

type idleConnection struct {
	*connection
	address string
	expiry  *time.Timer
}

// connectionPool reuses connections to other stores. Each carries one exchange at a time.
type connectionPool struct {
	dial func(ctx context.Context, address string) (net.Conn, error)

	mu         sync.Mutex
	idle       []*idleConnection // Oldest first.
	isClosed   bool
	readCounts map[string]*atomic.Uint64
}

func newConnectionPool(dial func(ctx context.Context, address string) (net.Conn, error)) *connectionPool {
	return &connectionPool{dial: dial, readCounts: map[string]*atomic.Uint64{}}
}

// CountAnswers returns a number that grows whenever the store at address sends data to this one.
func (s *Store) CountAnswers(address string) uint64 { return s.pool.getReadCount(address).Load() }

// waitForSilence returns true once address has sent nothing for timeout, or false when ctx ends.
func (p *connectionPool) waitForSilence(ctx context.Context, address string, timeout time.Duration) bool {
	readCount := p.getReadCount(address)
	lastCount, clock := readCount.Load(), liveness.NewClock(time.Now())
	for {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(keepaliveInterval / 2):
		}
		if count := readCount.Load(); count != lastCount {
			lastCount, clock = count, liveness.NewClock(time.Now())
		} else if clock.Advance(time.Now()) >= timeout {
			return true
		}
	}
}

func (p *connectionPool) getReadCount(address string) *atomic.Uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.readCounts[address] == nil {
		p.readCounts[address] = new(atomic.Uint64)
	}
	return p.readCounts[address]
}

// runExchange calls exchange with a connection to address that is closed when ctx ends. exchange
// must be idempotent: it runs again on a new connection if an idle one turns out to be broken.
// Every error wraps ErrUnavailable.
func (p *connectionPool) runExchange(ctx context.Context, address string, timeout time.Duration, exchange func(*connection) error) error {
	var err error
	c := p.takeIdle(address)
	if c != nil {
		err = p.useConnection(ctx, c, address, timeout, exchange)
	}
	if c == nil || (err != nil && ctx.Err() == nil && !errors.Is(err, os.ErrDeadlineExceeded)) {
		if c, err = p.openConnection(ctx, address, timeout); err == nil {
			err = p.useConnection(ctx, c, address, timeout, exchange)
		}
	}
	if err == nil {
		return nil
	}
	if ctx.Err() != nil {
		err = ctx.Err()
		if cause := context.Cause(ctx); errors.Is(cause, os.ErrDeadlineExceeded) {
			err = cause
		}
	}
	return fmt.Errorf("%w: %s: %w", ErrUnavailable, address, err)
}

func (p *connectionPool) openConnection(ctx context.Context, address string, timeout time.Duration) (*connection, error) {
	if p.dial == nil {
		return nil, fmt.Errorf("Config.Dial is nil: %w", ErrInvalid)
	}
	if timeout == 0 {
		timeout = sourceTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conn, err := p.dial(ctx, address)
	if err != nil {
		return nil, err
	}
	c := newConnection(conn)
	c.readCount = p.getReadCount(address)
	return c, nil
}

func (p *connectionPool) useConnection(ctx context.Context, c *connection, address string, timeout time.Duration, exchange func(*connection) error) error {
	c.timeout = timeout
	stopWatching := context.AfterFunc(ctx, c.close)
	err := exchange(c)
	if stopWatching() && err == nil {
		p.addIdle(address, c)
	} else {
		c.close()
	}
	return err
}

// openIdle tries to have count idle connections to address.
func (p *connectionPool) openIdle(ctx context.Context, address string, count int) {
	connections := make([]*connection, count)
	var tasks sync.WaitGroup
	for index := range connections {
		if connections[index] = p.takeIdle(address); connections[index] == nil {
			tasks.Go(func() { connections[index], _ = p.openConnection(ctx, address, failoverTimeout) })
		}
	}
	tasks.Wait()
	for _, c := range connections {
		if c != nil {
			p.addIdle(address, c)
		}
	}
}

func (p *connectionPool) takeIdle(address string) *connection {
	p.mu.Lock()
	defer p.mu.Unlock()
	for index, idle := range slices.Backward(p.idle) {
		if idle.address == address {
			return p.removeLocked(index)
		}
	}
	return nil
}

func (p *connectionPool) addIdle(address string, c *connection) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isClosed {
		c.close()
		return
	}
	if len(p.idle) == maxIdleConnectionCount {
		p.removeLocked(0).close()
	}
	idle := &idleConnection{connection: c, address: address}
	idle.expiry = time.AfterFunc(idleConnectionTimeout, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if index := slices.Index(p.idle, idle); index >= 0 {
			p.removeLocked(index).close()
		}
	})
	p.idle = append(p.idle, idle)
}

func (p *connectionPool) removeLocked(index int) *connection {
	idle := p.idle[index]
	idle.expiry.Stop()
	p.idle = slices.Delete(p.idle, index, index+1)
	return idle.connection
}

func (p *connectionPool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.isClosed = true
	for len(p.idle) > 0 {
		p.removeLocked(0).close()
	}
}
