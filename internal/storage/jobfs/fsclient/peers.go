package fsclient

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/gang-cluster/gang/internal/storage/jobfs/extentmap"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsvolume"
	"github.com/gang-cluster/gang/internal/storage/jobfs/jobfspb"
	"github.com/gang-cluster/gang/internal/storage/jobfs/wire"
)

// peerConnectionCount is the number of reads that a client has in flight to one volume.
const peerConnectionCount = 8

// peerReadTimeout bounds one attempt to read from another host.
const peerReadTimeout = 15 * time.Second

// slowReadTime is the duration after which a read from another host is passed to ClientConfig.OnSlowVolume.
const slowReadTime = 500 * time.Millisecond

// peerConn is a connection to another host's volume. It carries one read at a time.
type peerConn struct {
	conn   net.Conn
	reader *wire.Reader
	writer *wire.Writer
	// stopClosing keeps the end of the pool's context from closing conn.
	stopClosing func() bool
}

// peerPool reads from the volumes of other hosts. Its connections end with ctx.
type peerPool struct {
	ctx        context.Context
	dial       func(ctx context.Context, address string) (net.Conn, error)
	onSlowRead func(address string)

	mu sync.Mutex
	// idleConns has peerConnectionCount entries for each address. Nil stands for one that is not dialed.
	idleConns map[string]chan *peerConn
}

func (p *peerPool) getIdleConns(address string) chan *peerConn {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.idleConns[address] == nil {
		p.idleConns[address] = make(chan *peerConn, peerConnectionCount)
		for range peerConnectionCount {
			p.idleConns[address] <- nil
		}
	}
	return p.idleConns[address]
}

// readExtents is Volume.readExtents for the volume at address.
func (p *peerPool) readExtents(ctx context.Context, address string, inode uint64, extents extentmap.Map) (data *wire.Buffer, err error) {
	if p.onSlowRead != nil {
		timer := time.AfterFunc(slowReadTime, func() { p.onSlowRead(address) })
		defer func() {
			if timer.Stop(); err != nil && !errors.Is(err, fsvolume.ErrObjectMissing) {
				p.onSlowRead(address)
			}
		}()
	}
	idleConns := p.getIdleConns(address)
	var peer *peerConn
	select {
	case peer = <-idleConns:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	defer func() { idleConns <- peer }()
	if peer == nil {
		if peer, err = p.connect(address); err != nil {
			return nil, fmt.Errorf("connect to volume at %s: %w", address, err)
		}
	}
	data, err = peer.readExtents(inode, extents)
	if err != nil && !errors.Is(err, fsvolume.ErrObjectMissing) {
		peer.stopClosing()
		_ = peer.conn.Close()
		peer = nil
	}
	if err != nil {
		return nil, fmt.Errorf("read from volume at %s: %w", address, err)
	}
	return data, nil
}

func (p *peerPool) connect(address string) (*peerConn, error) {
	ctx, cancel := context.WithTimeout(p.ctx, peerReadTimeout)
	defer cancel()
	conn, err := p.dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return &peerConn{conn, wire.NewReader(conn), wire.NewWriter(conn), context.AfterFunc(p.ctx, func() { _ = conn.Close() })}, nil
}

func (c *peerConn) readExtents(inode uint64, extents extentmap.Map) (*wire.Buffer, error) {
	request, response := &jobfspb.ObjectRead{Inode: inode, Extents: extents.Encode()}, &jobfspb.ObjectData{}
	if err := errors.Join(c.conn.SetDeadline(time.Now().Add(peerReadTimeout)), c.writer.WriteFrame(request, nil), c.writer.Flush()); err != nil {
		return nil, err
	}
	switch data, err := c.reader.ReadFrame(response); {
	case err != nil:
		return nil, err
	case response.IsMissing:
		return nil, fsvolume.ErrObjectMissing
	case uint64(len(data.Bytes())) != extents.CountBytes():
		return nil, fmt.Errorf("%w: %d bytes, expected %d", wire.ErrInvalidFrame, len(data.Bytes()), extents.CountBytes())
	default:
		return data, nil
	}
}
