package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"math"
	"net"
	"slices"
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

// tlsHeaderSize is that of a TLS record. Its last two bytes are the length of the rest.
const tlsHeaderSize = 5

// batchingConn lies below TLS, which makes a system call for each record of 16 KiB.
type batchingConn struct {
	net.Conn
	// isClient is set for a dialed connection.
	isClient bool
	// Until hasHandshake is set, a read ends with the current TLS record, so TLS takes no byte that belongs to a bulkConn.
	// header holds what has been read of that record's header, and bodyLength is what remains of its body.
	hasHandshake bool
	header       []byte
	bodyLength   int

	mu sync.Mutex
	// records collects the writes of a batch. It is nil outside of one.
	records *[]byte
}

func (c *batchingConn) Read(data []byte) (length int, err error) {
	switch {
	case c.hasHandshake:
		return c.Conn.Read(data)
	case c.bodyLength > 0:
		length, err = c.Conn.Read(data[:min(len(data), c.bodyLength)])
		c.bodyLength -= length
		return length, err
	}
	length, err = c.Conn.Read(data[:min(len(data), tlsHeaderSize-len(c.header))])
	if c.header = append(c.header, data[:length]...); len(c.header) == tlsHeaderSize {
		c.header, c.bodyLength = nil, int(binary.BigEndian.Uint16(c.header[tlsHeaderSize-2:]))
	}
	return length, err
}

// performHandshake takes a connection over a batchingConn.
func performHandshake(ctx context.Context, conn *tls.Conn) error {
	err := conn.HandshakeContext(ctx)
	conn.NetConn().(*batchingConn).hasHandshake = true
	return err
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
	_, err := c.Conn.Write(*c.records)
	*c.records = (*c.records)[:0]
	recordBuffers.Put(c.records)
	c.records = nil
	return err
}

type batchedConn struct {
	*tls.Conn
	raw     *batchingConn
	writeMu sync.Mutex
}

func (c *batchedConn) Write(data []byte) (int, error) {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	c.raw.beginBatch()
	length, err := c.Conn.Write(data)
	if sendErr := c.raw.sendBatch(); sendErr != nil {
		return 0, sendErr
	}
	return length, err
}

// bulkConn carries the records of bulk_records.go over the socket of a TLS connection.
type bulkConn struct {
	net.Conn
	socket     syscall.RawConn
	pacingRate atomic.Uint64

	readMu sync.Mutex
	reader recordReader

	writeMu     sync.Mutex
	writeCipher recordCipher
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
	return &batchedConn{Conn: secure, raw: secure.NetConn().(*batchingConn)}
}

// NewBulkConn is NewBatchedConn for checkpoint traffic, whose packets yield to those of ranks. Both ends must call it
// before they use the connection. The result implements pacing.Socket.
func NewBulkConn(conn net.Conn) net.Conn {
	// The options affect only speed, and one of the first two fails, depending on the address family.
	_ = getSocket(conn).Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_TOS, bulkTrafficClass)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IPV6, unix.IPV6_TCLASS, bulkTrafficClass)
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PRIORITY, bulkPriority)
	})
	secure := conn.(*tls.Conn)
	raw, state, socket := secure.NetConn().(*batchingConn), secure.ConnectionState(), getSocket(conn)
	readLabel, writeLabel := clientKeyLabel, serverKeyLabel
	if raw.isClient {
		readLabel, writeLabel = writeLabel, readLabel
	}
	return &bulkConn{
		Conn: raw.Conn, socket: socket, writeCipher: recordCipher{state: state, label: writeLabel},
		reader: recordReader{socket: &bulkSocket{socket: socket}, cipher: recordCipher{state: state, label: readLabel}},
	}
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

func (c *bulkConn) Read(data []byte) (int, error) {
	c.readMu.Lock()
	defer c.readMu.Unlock()
	return c.reader.Read(data)
}

func (c *bulkConn) Write(data []byte) (int, error) {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	buffer := recordBuffers.Get().(*[]byte)
	defer recordBuffers.Put(buffer)
	*buffer = slices.Grow(*buffer, len(data)+(len(data)/maxRecordBytes+1)*recordOverhead)
	records, err := c.writeCipher.appendRecords(*buffer, data)
	if err == nil {
		_, err = c.reader.socket.Write(records)
	}
	if err != nil {
		return 0, err
	}
	return len(data), nil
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
