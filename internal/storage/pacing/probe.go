package pacing

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"time"
)

// probeTimeout closes a probe connection that has been silent.
const probeTimeout = 10 * time.Second

// TimestampedConn is a connection that knows when the kernel received its data. Probes then leave out the
// time for which either process waited for a CPU.
type TimestampedConn interface {
	// WaitForArrival waits until data can be read, and returns when it arrived.
	WaitForArrival() time.Time
}

// probeReply answers the single byte of a probe.
type probeReply struct {
	// HoldTime is the time from the probe's arrival to the reply.
	HoldTime time.Duration
	// IsPreempted asks the sender to yield to an urgent transfer of the receiver.
	IsPreempted bool
}

type probeResult struct {
	roundTrip   time.Duration
	isPreempted bool
}

func waitForArrival(conn net.Conn) (getHoldTime func() time.Duration) {
	if timestamped, ok := conn.(TimestampedConn); ok {
		arrivalTime := timestamped.WaitForArrival()
		return func() time.Duration { return max(time.Since(arrivalTime), 0) }
	}
	return func() time.Duration { return 0 }
}

// probeClient measures round trips to one host, on a connection that is treated like those of ranks.
type probeClient struct {
	dial         func(ctx context.Context, address string) (net.Conn, error)
	address      string
	conn         net.Conn
	stopWatching func() bool
}

func (c *probeClient) probe(ctx context.Context) (result probeResult, err error) {
	if c.conn == nil {
		var conn net.Conn
		if conn, err = c.dial(ctx, c.address); err != nil {
			return result, err
		}
		c.conn, c.stopWatching = conn, context.AfterFunc(ctx, func() { conn.Close() })
		// Both sides omit WaitForArrival at first, because it does not see what the handshake has buffered.
		_, err = exchangeProbe(struct{ net.Conn }{conn})
	}
	// A step of the wall clock, by which the kernel stamps packets, can make a round trip negative.
	for err == nil && result.roundTrip <= 0 {
		result, err = exchangeProbe(c.conn)
	}
	if err != nil {
		c.close()
	}
	return result, err
}

func exchangeProbe(conn net.Conn) (result probeResult, err error) {
	if err := conn.SetDeadline(time.Now().Add(probeTimeout)); err != nil {
		return result, err
	}
	sendTime := time.Now()
	if _, err := conn.Write([]byte{0}); err != nil {
		return result, err
	}
	getHoldTime := waitForArrival(conn)
	var reply probeReply
	if err := binary.Read(conn, binary.LittleEndian, &reply); err != nil {
		return result, err
	}
	holdTime := getHoldTime()
	return probeResult{time.Since(sendTime) - holdTime - min(max(reply.HoldTime, 0), probeTimeout), reply.IsPreempted}, nil
}

func (c *probeClient) close() {
	if c.conn != nil {
		c.stopWatching()
		c.conn.Close()
		c.conn = nil
	}
}

// Serve answers the probes of other hosts on listener, whose connections must already be authenticated.
// It returns the error of Accept.
func (p *Pacer) Serve(listener net.Listener) error {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		go p.answerProbes(conn)
	}
}

func (p *Pacer) answerProbes(conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(p.ctx, func() { conn.Close() })()
	for err := p.answerProbe(struct{ net.Conn }{conn}); err == nil; {
		err = p.answerProbe(conn)
	}
}

func (p *Pacer) answerProbe(conn net.Conn) error {
	if err := conn.SetDeadline(time.Now().Add(probeTimeout)); err != nil {
		return err
	}
	getHoldTime := waitForArrival(conn)
	if _, err := io.ReadFull(conn, make([]byte, 1)); err != nil {
		return err
	}
	p.mu.Lock()
	isPreempted := p.isPreemptedLocked(time.Now())
	p.mu.Unlock()
	return binary.Write(conn, binary.LittleEndian, probeReply{getHoldTime(), isPreempted})
}
