package transport

import (
	"cmp"
	"crypto/tls"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// bulkTrafficClass is DSCP CS1, which switches can be told to forward below other traffic.
	bulkTrafficClass = 0x20
	// bulkPriority is TC_PRIO_BULK, the lowest band of the pfifo_fast, prio and fq queueing disciplines.
	bulkPriority = 2
)

var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

// batchingConn lies below TLS, which makes a system call for each record of 16 KiB.
type batchingConn struct {
	net.Conn
	// bulk, unless it is nil, replaces Conn for reads and batches.
	bulk *bulkSocket

	mu sync.Mutex
	// records collects the writes of a batch. It is nil outside of one.
	records *[]byte
}

func (c *batchingConn) Read(data []byte) (int, error) { return c.getStream().Read(data) }

func (c *batchingConn) getStream() io.ReadWriter {
	if c.bulk != nil {
		return c.bulk
	}
	return c.Conn
}

func (c *batchingConn) Write(data []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.records == nil {
		return c.Conn.Write(data)
	}
	*c.records = append(*c.records, data...)
	return len(data), nil
}

func (c *batchingConn) beginBatch() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.records = recordBuffers.Get().(*[]byte)
}

func (c *batchingConn) sendBatch() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, err := c.getStream().Write(*c.records)
	*c.records = (*c.records)[:0]
	recordBuffers.Put(c.records)
	c.records = nil
	return err
}

type bulkConn struct {
	*tls.Conn
	raw        *batchingConn
	socket     syscall.RawConn
	writeMu    sync.Mutex
	pacingRate atomic.Uint64
}

// getSocket returns the socket below a connection from Dial or from a Mux.
func getSocket(conn net.Conn) syscall.RawConn {
	socket, _ := conn.(*tls.Conn).NetConn().(*batchingConn).Conn.(syscall.Conn).SyscallConn() // It fails only for nil.
	return socket
}

// NewBatchedConn adapts a connection from Dial or from a Mux to large writes: each Write is buffered
// whole and sent with one system call. After an error of Write, the connection must be closed.
func NewBatchedConn(conn net.Conn) net.Conn {
	secure := conn.(*tls.Conn)
	return &bulkConn{Conn: secure, raw: secure.NetConn().(*batchingConn), socket: getSocket(conn)}
}

// NewBulkConn is NewBatchedConn for checkpoint traffic, whose packets yield to those of ranks. The result
// implements pacing.Socket.
func NewBulkConn(conn net.Conn) net.Conn {
	// The options affect only speed, and one of the first two fails, depending on the address family.
	_ = getSocket(conn).Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_TOS, bulkTrafficClass)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IPV6, unix.IPV6_TCLASS, bulkTrafficClass)
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PRIORITY, bulkPriority)
	})
	batched := NewBatchedConn(conn).(*bulkConn)
	batched.raw.bulk = &bulkSocket{socket: batched.socket}
	return batched
}

// SetPacingRate makes the kernel space packets at bytesPerSecond, or lifts that limit if it is 0.
func (c *bulkConn) SetPacingRate(bytesPerSecond uint64) {
	if c.pacingRate.Swap(bytesPerSecond) != bytesPerSecond {
		_ = c.socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptUint64(int(descriptor), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, cmp.Or(bytesPerSecond, math.MaxUint64))
		})
	}
}

// GetUnacknowledgedBytes returns the length of the send queue, or 0 if the connection is closed.
func (c *bulkConn) GetUnacknowledgedBytes() (byteCount int) {
	_ = c.socket.Control(func(descriptor uintptr) { byteCount, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
	return byteCount
}

func (c *bulkConn) Write(data []byte) (int, error) {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	c.raw.beginBatch()
	length, err := c.Conn.Write(data)
	if sendErr := c.raw.sendBatch(); sendErr != nil {
		return 0, sendErr
	}
	return length, err
}

type adaptingListener struct {
	net.Listener
	adapt func(net.Conn) net.Conn
}

// AdaptListener applies a function such as NewBulkConn to the connections of a listener from a Mux.
func AdaptListener(listener net.Listener, adapt func(net.Conn) net.Conn) net.Listener {
	return adaptingListener{listener, adapt}
}

func (l adaptingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.adapt(conn), nil
}
