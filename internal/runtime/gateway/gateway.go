// Package gateway holds a job's connections to the outside. It is on the coordinator's host, so they
// outlast the moves of ranks and end with the incarnation.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gang-cluster/gang/internal/base/destination"
	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

const (
	// dialTimeout is short, because even a non-blocking connect of a guest waits for the result.
	dialTimeout = 10 * time.Second
	// maxConnectionCount keeps one job from using up its agent's descriptors and memory.
	maxConnectionCount = 4096
	// A read takes minReadBytes, or maxReadBytes if the previous one was full.
	minReadBytes, maxReadBytes = 16 << 10, 512 << 10
)

// Config describes a job's gateway. Its functions fail only once their context has ended.
type Config struct {
	Destinations destination.List
	// WaitUntilAllowed precedes each connect and each write. It returns if no fault can have caused what the job did before the call.
	WaitUntilAllowed func(context.Context) error
	// WaitForPublication, if set, returns once the files that the job closed before the call are published.
	WaitForPublication func(context.Context) error
	// ServeLocally, if set, gets each connection to LocalAddress, whose bytes wait for no publication.
	ServeLocally func(context.Context, net.Conn)
	LocalAddress netip.AddrPort
	// Resolver is nil for the host's.
	Resolver *net.Resolver
}

// Gateway is safe for concurrent use.
type Gateway struct {
	config Config
	ctx    context.Context
	cancel context.CancelFunc

	mu          sync.Mutex
	connections map[uint64]*connection
}

// result is the outcome of an operation that goes on if its caller leaves.
type result struct {
	done chan struct{}
	data []byte
	err  error
}

func startOperation(operation func() ([]byte, error)) *result {
	r := &result{done: make(chan struct{})}
	go func() {
		defer close(r.done)
		r.data, r.err = operation()
	}()
	return r
}

type connection struct {
	ctx     context.Context
	cancel  context.CancelFunc
	isLocal bool
	// socket is valid once opening has succeeded.
	opening *result
	socket  *net.TCPConn

	// writeLock guards writtenOffset and writeError.
	writeLock     *semaphore.Weighted
	writtenOffset uint64
	writeError    error

	// Linux reports a reset only once. isReset is set if a write has taken it, after which a read finds an end of file.
	resetMu sync.Mutex
	isReset bool

	readMu sync.Mutex
	// reading is for the bytes from readOffset on. It is nil before the first read.
	reading    *result
	readOffset uint64
}

// New returns a gateway without connections. The end of ctx closes it.
func New(ctx context.Context, config Config) *Gateway {
	ctx, cancel := context.WithCancel(ctx)
	return &Gateway{config: config, ctx: ctx, cancel: cancel, connections: map[uint64]*connection{}}
}

// Close resets each connection whose guest has not ended its direction.
func (g *Gateway) Close() { g.cancel() }

// Execute returns an error only if ctx or the gateway has ended.
func (g *Gateway) Execute(ctx context.Context, request *vnetpb.GatewayRequest) (*vnetpb.GatewayResponse, error) {
	response := &vnetpb.GatewayResponse{}
	var err error
	switch kind := request.GetKind().(type) {
	case *vnetpb.GatewayRequest_Resolve:
		response.Addresses, err = g.resolveName(ctx, kind.Resolve)
	case *vnetpb.GatewayRequest_Open:
		_, err = waitForResult(ctx, g.open(request.ConnectionId, kind.Open))
	case *vnetpb.GatewayRequest_Close:
		g.closeConnection(request.ConnectionId)
	default:
		response.Data, err = g.transfer(ctx, request)
	}
	if endError := errors.Join(ctx.Err(), g.ctx.Err()); endError != nil {
		return nil, endError
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		response.Errno = uint32(errno)
	} else if err != nil {
		response.Errno = uint32(syscall.ECONNRESET)
	}
	return response, nil
}

func waitForResult(ctx context.Context, r *result) ([]byte, error) {
	select {
	case <-r.done:
		return r.data, r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func newFailure(errno syscall.Errno) *result {
	return startOperation(func() ([]byte, error) { return nil, errno })
}

func (g *Gateway) resolveName(ctx context.Context, name string) (allowed []*vnetpb.Address, err error) {
	if len(g.config.Destinations) == 0 {
		return nil, nil
	}
	addresses, err := g.config.Resolver.LookupNetIP(ctx, "ip4", name)
	if failure, ok := errors.AsType[*net.DNSError](err); ok && !failure.IsNotFound {
		return nil, syscall.EAGAIN
	}
	for _, address := range addresses {
		if address = address.Unmap(); g.config.Destinations.AllowsAddress(address) {
			allowed = append(allowed, &vnetpb.Address{Ip: address.AsSlice()})
		}
	}
	return allowed, nil
}

func (g *Gateway) open(id uint64, encoded *vnetpb.Address) *result {
	address, _ := netip.AddrFromSlice(encoded.GetIp()) // No list allows the zero value.
	target := netip.AddrPortFrom(address, uint16(encoded.GetPort()))
	isLocal := g.config.ServeLocally != nil && target == g.config.LocalAddress
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case g.connections[id] != nil:
		return g.connections[id].opening
	case !isLocal && !g.config.Destinations.Allows(target):
		return newFailure(syscall.ENETUNREACH)
	case len(g.connections) >= maxConnectionCount:
		return newFailure(syscall.EADDRNOTAVAIL)
	}
	c := &connection{isLocal: isLocal, writeLock: semaphore.NewWeighted(1)}
	c.ctx, c.cancel = context.WithCancel(g.ctx)
	c.opening = startOperation(func() (_ []byte, err error) {
		if err = g.config.WaitUntilAllowed(c.ctx); err == nil && isLocal {
			err = c.connectLocally(g.config.ServeLocally)
		} else if err == nil {
			err = c.dial(target)
		}
		if err != nil {
			g.closeConnection(id)
		}
		return nil, err
	})
	g.connections[id] = c
	return c.opening
}

func (c *connection) dial(target netip.AddrPort) error {
	socket, err := (&net.Dialer{Timeout: dialTimeout}).DialTCP(c.ctx, "tcp4", netip.AddrPort{}, target)
	if failure, ok := errors.AsType[net.Error](err); ok && failure.Timeout() {
		return syscall.ETIMEDOUT
	} else if err != nil {
		return err
	}
	c.socket = socket
	context.AfterFunc(c.ctx, func() { _ = socket.Close() })
	// Even if the agent is killed, the peer must not take a part of a message for the whole.
	return socket.SetLinger(0)
}

func (g *Gateway) closeConnection(id uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if c := g.connections[id]; c != nil {
		c.cancel()
		delete(g.connections, id)
	}
}

func (g *Gateway) transfer(ctx context.Context, request *vnetpb.GatewayRequest) ([]byte, error) {
	g.mu.Lock()
	c := g.connections[request.GetConnectionId()]
	g.mu.Unlock()
	if c == nil {
		return nil, syscall.ECONNRESET
	}
	if _, err := waitForResult(ctx, c.opening); err != nil {
		return nil, err
	}
	if write := request.GetWrite(); write != nil {
		return waitForResult(ctx, startOperation(func() ([]byte, error) { return nil, g.write(c, write) }))
	}
	return waitForResult(ctx, c.startRead(request.GetReadOffset()))
}

// write skips the bytes that an earlier request has sent.
func (g *Gateway) write(c *connection, write *vnetpb.GatewayWrite) error {
	if err := c.writeLock.Acquire(c.ctx, 1); err != nil {
		return err
	}
	defer c.writeLock.Release(1)
	if write.Offset > c.writtenOffset {
		return syscall.ECONNRESET
	}
	data := write.Data[min(c.writtenOffset-write.Offset, uint64(len(write.Data))):]
	if c.writeError == nil && len(data) > 0 && !c.isLocal && g.config.WaitForPublication != nil {
		c.writeError = g.config.WaitForPublication(c.ctx)
	}
	if c.writeError == nil {
		c.writeError = g.config.WaitUntilAllowed(c.ctx)
	}
	if c.writeError == nil && len(data) > 0 {
		c.writtenOffset += uint64(len(data))
		c.writeError = c.writeToSocket(data)
	}
	if c.writeError == nil && write.IsEnd {
		_, _ = c.socket.SetLinger(-1), c.socket.CloseWrite() // The peer may be gone, and has all bytes.
	}
	return c.writeError
}

func (c *connection) writeToSocket(data []byte) error {
	raw, err := c.socket.SyscallConn()
	if err != nil {
		return err
	}
	waitError := raw.Write(func(descriptor uintptr) bool {
		c.resetMu.Lock()
		defer c.resetMu.Unlock()
		for err = nil; err == nil && len(data) > 0; {
			var count int
			count, err = syscall.SendmsgN(int(descriptor), data, nil, nil, syscall.MSG_NOSIGNAL)
			data = data[count:]
		}
		c.isReset = err != nil && !errors.Is(err, syscall.EAGAIN) && !errors.Is(err, syscall.EPIPE)
		return !errors.Is(err, syscall.EAGAIN)
	})
	return cmp.Or(waitError, err)
}

func (c *connection) readFromSocket(size int) ([]byte, error) {
	buffer := make([]byte, size)
	count, err := c.socket.Read(buffer)
	if !errors.Is(err, io.EOF) {
		return buffer[:count], err
	}
	c.resetMu.Lock()
	defer c.resetMu.Unlock()
	if c.isReset {
		return nil, syscall.ECONNRESET
	}
	return nil, nil
}

func (c *connection) startRead(offset uint64) *result {
	c.readMu.Lock()
	defer c.readMu.Unlock()
	size := minReadBytes
	if c.reading != nil {
		if offset == c.readOffset {
			return c.reading
		}
		select {
		case <-c.reading.done:
		default:
			return newFailure(syscall.ECONNRESET)
		}
		if len(c.reading.data) >= minReadBytes {
			size = maxReadBytes
		}
		if offset != c.readOffset+uint64(len(c.reading.data)) {
			return newFailure(syscall.ECONNRESET)
		}
	} else if offset != 0 {
		return newFailure(syscall.ECONNRESET)
	}
	c.readOffset, c.reading = offset, startOperation(func() ([]byte, error) { return c.readFromSocket(size) })
	return c.reading
}
