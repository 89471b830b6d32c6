package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"
)

const (
	// resumeWindowBytes bounds the bytes that one end has written and the other has not read.
	resumeWindowBytes = 4 << 20
	maxFramePayload   = 256 << 10
	// A frame's header is its stream offset (8 bytes), the count of bytes that its sender's user has
	// read (8), and the length of its payload or closeFrameLength (4).
	frameHeaderBytes = 20
	closeFrameLength = 1<<32 - 1
	// idleBufferBytes is the capacity that the buffers of an idle connection keep.
	idleBufferBytes = 32 << 10
)

// link is one of the successive connections that carry a resumableConn. resumableConn.mu guards its fields.
type link struct {
	conn net.Conn
	// sentBytes is the stream offset of the next frame.
	sentBytes uint64
	// announcedBytes is the read count in the latest frame.
	announcedBytes uint64
	isHeartbeatDue bool
	hasSentFrame   bool
	hasSentClose   bool
}

// closeLink skips the closing alert of TLS, whose write can block during an outage.
func closeLink(conn net.Conn) {
	if secure, isSecure := conn.(interface{ NetConn() net.Conn }); isSecure {
		conn = secure.NetConn()
	}
	_ = conn.Close()
}

// resumableConn is a byte stream that outlives its links. Each end keeps what it has written until the
// other end's user has read it, and sends it again on a new link. The receiver drops what it already has.
type resumableConn struct {
	// firstLink supplies the addresses and the peer's identity.
	firstLink net.Conn
	// ctx ends, with the cause, when the connection needs no more links.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// linkLost wakes the goroutine that replaces links.
	linkLost chan struct{}
	// writeMu keeps the bytes of one Write together.
	writeMu sync.Mutex

	mu                           sync.Mutex
	readable, writable, sendable sync.Cond
	link                         *link // nil while there is none
	// outbound starts at stream offset acknowledgedBytes, and inbound at consumedBytes.
	outbound, inbound                bytes.Buffer
	acknowledgedBytes, consumedBytes uint64
	readDeadline, writeDeadline      deadline
	// silentTickCount counts the heartbeat intervals since a byte has arrived.
	silentTickCount        int
	isClosed, isPeerClosed bool
}

// deadline wakes the waiters of a condition variable when it expires.
type deadline struct {
	time  time.Time
	timer *time.Timer
}

func (d *deadline) set(expiry time.Time, waiters *sync.Cond) {
	if d.timer != nil {
		d.timer.Stop()
	}
	if *d = (deadline{time: expiry}); !expiry.IsZero() {
		d.timer = time.AfterFunc(time.Until(expiry), func() {
			waiters.L.Lock()
			defer waiters.L.Unlock()
			waiters.Broadcast()
		})
	}
}

func (d *deadline) hasExpired() bool { return !d.time.IsZero() && !time.Now().Before(d.time) }

func newResumableConn(ctx context.Context, firstLink net.Conn) *resumableConn {
	c := &resumableConn{firstLink: firstLink, linkLost: make(chan struct{}, 1)}
	c.ctx, c.cancel = context.WithCancelCause(ctx)
	c.readable.L, c.writable.L, c.sendable.L = &c.mu, &c.mu, &c.mu
	return c
}

func (c *resumableConn) Read(buffer []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for ; ; c.readable.Wait() {
		switch {
		case c.isClosed:
			return 0, net.ErrClosed
		case c.readDeadline.hasExpired():
			return 0, os.ErrDeadlineExceeded
		case c.inbound.Len() > 0:
			count := copy(buffer, c.inbound.Next(len(buffer)))
			if c.consumedBytes += uint64(count); c.link != nil && c.isAcknowledgementDueLocked(c.link) {
				c.sendable.Broadcast()
			}
			return count, nil
		case c.isPeerClosed:
			return 0, io.EOF
		case c.ctx.Err() != nil:
			return 0, context.Cause(c.ctx)
		}
	}
}

func (c *resumableConn) Write(data []byte) (writtenBytes int, err error) {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	for ; ; c.writable.Wait() {
		switch {
		case c.isClosed:
			return writtenBytes, net.ErrClosed
		case c.isPeerClosed:
			return writtenBytes, io.ErrClosedPipe
		case c.ctx.Err() != nil:
			return writtenBytes, context.Cause(c.ctx)
		case c.writeDeadline.hasExpired():
			return writtenBytes, os.ErrDeadlineExceeded
		}
		count := min(len(data)-writtenBytes, resumeWindowBytes-c.outbound.Len())
		c.outbound.Write(data[writtenBytes:][:count])
		c.sendable.Broadcast()
		if writtenBytes += count; writtenBytes == len(data) {
			return writtenBytes, nil
		}
	}
}

// Close returns at once. What was written is delivered in the background, also across an outage.
func (c *resumableConn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.isClosed = true
	c.discardInboundLocked()
	c.wakeAllLocked()
	return nil
}

// discardInboundLocked counts as a read, so that a peer that writes to a closed end does not block.
func (c *resumableConn) discardInboundLocked() {
	c.consumedBytes += uint64(c.inbound.Len())
	c.inbound.Reset()
}

func (c *resumableConn) wakeAllLocked() {
	c.readable.Broadcast()
	c.writable.Broadcast()
	c.sendable.Broadcast()
}

func (c *resumableConn) LocalAddr() net.Addr  { return c.firstLink.LocalAddr() }
func (c *resumableConn) RemoteAddr() net.Addr { return c.firstLink.RemoteAddr() }

// ConnectionState requires links from Dial or from a Mux.
func (c *resumableConn) ConnectionState() tls.ConnectionState {
	return c.firstLink.(secureConn).ConnectionState()
}

func (c *resumableConn) SetDeadline(expiry time.Time) error {
	_ = c.SetReadDeadline(expiry)
	return c.SetWriteDeadline(expiry)
}

func (c *resumableConn) SetReadDeadline(expiry time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readDeadline.set(expiry, &c.readable)
	return nil
}

func (c *resumableConn) SetWriteDeadline(expiry time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writeDeadline.set(expiry, &c.writable)
	return nil
}

// runLink makes conn the current link, and returns once it has failed or was replaced.
func (c *resumableConn) runLink(conn net.Conn) {
	c.mu.Lock()
	current := &link{conn: conn, sentBytes: c.acknowledgedBytes, isHeartbeatDue: true}
	c.replaceLinkLocked(current)
	c.silentTickCount = 0
	c.mu.Unlock()
	defer context.AfterFunc(c.ctx, func() { c.dropLink(current) })()
	var sender sync.WaitGroup
	sender.Go(func() { c.sendFrames(current) })
	if !c.receiveFrames(current) {
		c.dropLink(current)
	}
	sender.Wait()
}

func (c *resumableConn) replaceLinkLocked(next *link) {
	if c.link != nil {
		closeLink(c.link.conn)
	}
	c.link = next
	c.sendable.Broadcast()
}

func (c *resumableConn) dropLink(failed *link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.link == failed {
		c.replaceLinkLocked(nil)
		select {
		case c.linkLost <- struct{}{}:
		default:
		}
	}
}

func (c *resumableConn) isAcknowledgementDueLocked(l *link) bool {
	return c.consumedBytes-l.announcedBytes >= resumeWindowBytes/4
}

func (c *resumableConn) sendFrames(l *link) {
	frame := make([]byte, 0, idleBufferBytes)
	for {
		if frame = c.waitForFrame(l, frame); frame == nil {
			return
		}
		if _, err := l.conn.Write(frame); err != nil {
			c.dropLink(l)
			return
		}
	}
}

// waitForFrame overwrites frame with the next one. It returns nil once l has nothing more to carry.
func (c *resumableConn) waitForFrame(l *link, frame []byte) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	for ; c.link == l; c.sendable.Wait() {
		if l.hasSentClose && c.isPeerClosed {
			c.cancel(net.ErrClosed)
			return nil
		}
		l.sentBytes = max(l.sentBytes, c.acknowledgedBytes)
		payload := c.outbound.Bytes()[l.sentBytes-c.acknowledgedBytes:]
		payload = payload[:min(len(payload), maxFramePayload)]
		length := uint32(len(payload))
		switch {
		case l.hasSentClose:
			continue
		case c.isPeerClosed || c.isClosed && length == 0:
			payload, length, l.hasSentClose = nil, closeFrameLength, true
		case length == 0 && l.isHeartbeatDue && cap(frame) > idleBufferBytes:
			frame = nil
		case length == 0 && !l.isHeartbeatDue && !c.isAcknowledgementDueLocked(l):
			continue
		}
		frame = binary.BigEndian.AppendUint64(frame[:0], l.sentBytes)
		frame = binary.BigEndian.AppendUint64(frame, c.consumedBytes)
		frame = binary.BigEndian.AppendUint32(frame, length)
		l.sentBytes += uint64(len(payload))
		l.announcedBytes, l.hasSentFrame, l.isHeartbeatDue = c.consumedBytes, !l.isHeartbeatDue, false
		return append(frame, payload...)
	}
	return nil
}

// receiveFrames returns true after the peer's last frame, and false if the link has failed.
func (c *resumableConn) receiveFrames(l *link) bool {
	buffer := make([]byte, idleBufferBytes)
	for {
		if _, err := io.ReadFull(l.conn, buffer[:frameHeaderBytes]); err != nil {
			return false
		}
		offset, length := binary.BigEndian.Uint64(buffer), binary.BigEndian.Uint32(buffer[16:])
		if err := c.applyHeader(offset, binary.BigEndian.Uint64(buffer[8:]), length); err != nil {
			c.cancel(err)
			return false
		}
		if length == closeFrameLength {
			return true
		}
		for end := offset + uint64(length); offset < end; {
			count, err := l.conn.Read(buffer[:min(uint64(len(buffer)), end-offset)])
			c.storePayload(offset, buffer[:count])
			if offset += uint64(count); err != nil {
				return false
			}
		}
	}
}

func (c *resumableConn) applyHeader(offset, acknowledgedBytes uint64, length uint32) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	receivedBytes, writtenBytes := c.consumedBytes+uint64(c.inbound.Len()), c.acknowledgedBytes+uint64(c.outbound.Len())
	if offset > receivedBytes || acknowledgedBytes > writtenBytes || length != closeFrameLength && offset+uint64(length) > c.consumedBytes+resumeWindowBytes {
		return fmt.Errorf("invalid frame of %d bytes at offset %d that acknowledges %d: %d bytes were received and %d written",
			length, offset, acknowledgedBytes, receivedBytes, writtenBytes)
	}
	if c.silentTickCount = 0; acknowledgedBytes > c.acknowledgedBytes {
		c.outbound.Next(int(acknowledgedBytes - c.acknowledgedBytes))
		c.acknowledgedBytes = acknowledgedBytes
		c.writable.Broadcast()
	}
	if length == closeFrameLength {
		c.isPeerClosed = true
		c.wakeAllLocked()
	}
	return nil
}

// storePayload drops the bytes that an earlier link has delivered.
func (c *resumableConn) storePayload(offset uint64, data []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	duplicateBytes := c.consumedBytes + uint64(c.inbound.Len()) - offset
	c.inbound.Write(data[min(duplicateBytes, uint64(len(data))):])
	if c.silentTickCount = 0; c.isClosed {
		c.discardInboundLocked()
		c.sendable.Broadcast()
	}
	c.readable.Broadcast()
}

// advanceTick ends a heartbeat interval, and returns the number of those without a byte from the peer.
func (c *resumableConn) advanceTick() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l := c.link; l != nil && l.hasSentFrame {
		l.hasSentFrame = false
	} else if l != nil {
		l.isHeartbeatDue = true
		c.sendable.Broadcast()
		for _, buffer := range []*bytes.Buffer{&c.inbound, &c.outbound} {
			if buffer.Len() == 0 && buffer.Cap() > idleBufferBytes {
				*buffer = bytes.Buffer{}
			}
		}
	}
	c.silentTickCount++
	return c.silentTickCount
}

// hasWorkingLink reports whether there is a link on which the peer has not fallen silent.
func (c *resumableConn) hasWorkingLink() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.link != nil && c.silentTickCount < maxSilentTickCount
}
