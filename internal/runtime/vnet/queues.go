package vnet

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/retry"
)

const (
	queuePollPeriod = 200 * time.Microsecond
	// drainTimeout bounds the time without progress while a closed peer's last bytes arrive.
	drainTimeout = 2 * time.Second
	// The values of TCP_REPAIR_QUEUE.
	repairNoQueue, repairReceiveQueue, repairSendQueue = 0, 1, 2
)

// tcpCounters is a consistent reading of one TCP socket. A FIN counts as one byte.
type tcpCounters struct {
	*unix.TCPInfo
	unacknowledgedBytes uint64
	unreadBytes         uint64
}

// readTCPCounters repeats until no segment arrives between TCP_INFO and the ioctls.
func readTCPCounters(descriptor int) (tcpCounters, error) {
	for {
		before, err1 := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		unacknowledged, err2 := unix.IoctlGetUint32(descriptor, unix.SIOCOUTQ)
		unread, err3 := unix.IoctlGetUint32(descriptor, unix.SIOCINQ)
		after, err4 := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err := errors.Join(err1, err2, err3, err4); err != nil {
			return tcpCounters{}, fmt.Errorf("read TCP counters: %w", err)
		}
		if before.Bytes_acked == after.Bytes_acked && before.Bytes_received == after.Bytes_received {
			return tcpCounters{after, uint64(unacknowledged), uint64(unread)}, nil
		}
	}
}

// expectsData reports whether neither a FIN nor a reset has arrived.
func (c tcpCounters) expectsData() bool {
	return c.State == unix.BPF_TCP_ESTABLISHED || c.State == unix.BPF_TCP_FIN_WAIT1 || c.State == unix.BPF_TCP_FIN_WAIT2
}

// readIdleCounters waits, until deadline at most, for a socket that is sending to go idle. An
// acknowledgment that arrives during peekSendQueue marks unsent bytes as sent, which costs a
// retransmission timeout.
func readIdleCounters(descriptor int, deadline time.Time) (tcpCounters, error) {
	for {
		counters, err := readTCPCounters(descriptor)
		if err != nil || counters.Notsent_bytes == 0 || counters.Unacked == 0 || time.Now().After(deadline) {
			return counters, err
		}
		time.Sleep(queuePollPeriod)
	}
}

// peekSendQueue returns a suffix of the written bytes that includes all unacknowledged ones. No
// other thread may use the socket meanwhile.
func peekSendQueue(descriptor int, unacknowledgedBytes uint64) (data []byte, err error) {
	setOption := func(name, value int) error { return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, name, value) }
	if err := setOption(unix.TCP_REPAIR, unix.TCP_REPAIR_ON); err != nil {
		return nil, fmt.Errorf("enable TCP_REPAIR, which needs CAP_NET_ADMIN: %w", err)
	}
	defer func() { err = errors.Join(err, leaveRepairMode(descriptor)) }()
	// The first buffer of the queue can start with acknowledged bytes.
	// A short read gives EFAULT, or the length of the whole queue.
	for _, slack := range []uint64{0, 1 << 20} {
		data = make([]byte, unacknowledgedBytes+slack)
		if err := setOption(unix.TCP_REPAIR_QUEUE, repairSendQueue); err != nil {
			return nil, fmt.Errorf("select the send queue: %w", err)
		}
		var count int
		if count, _, err = unix.Recvfrom(descriptor, data, unix.MSG_PEEK|unix.MSG_DONTWAIT); err != nil {
			continue
		}
		if count <= len(data) {
			return data[:count], nil
		}
		err = fmt.Errorf("it has %d bytes with the acknowledged ones: %w", count, ErrTransient)
	}
	return nil, fmt.Errorf("peek a send queue of %d bytes: %w", unacknowledgedBytes, err)
}

// leaveRepairMode restores SO_REUSEADDR, which that clears. Without it, an accepted socket in TIME_WAIT would
// keep a restarted agent from binding its stream port for a minute.
func leaveRepairMode(descriptor int) error {
	return errors.Join(
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_REPAIR_QUEUE, repairNoQueue),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_OFF_NO_WP),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
	)
}

// peekReceiveQueue returns the first length unread bytes.
func peekReceiveQueue(descriptor int, length uint64) ([]byte, error) {
	if length == 0 { // Reading an empty queue would clear a pending error.
		return nil, nil
	}
	data := make([]byte, length)
	count, _, err := unix.Recvfrom(descriptor, data, unix.MSG_PEEK|unix.MSG_DONTWAIT)
	if err != nil {
		return nil, fmt.Errorf("peek a receive queue of %d bytes: %w", length, err)
	}
	if count != len(data) {
		return nil, fmt.Errorf("peeked %d of %d unread bytes: %w", count, length, ErrTransient)
	}
	return data, nil
}

// hasReceivedFIN reports whether a FIN preceded the reset of a TCP socket, whose reads then end without an error.
// It leaves the pending error in place.
func hasReceivedFIN(descriptor int) bool {
	length, _ := readQueueLength(descriptor)
	if length == 0 {
		const requestBytes = 16 // struct tcp_zerocopy_receive, without the field that takes the error
		_, err := getRawOption(descriptor, optionKey{unix.IPPROTO_TCP, unix.TCP_ZEROCOPY_RECEIVE}, requestBytes)
		return errors.Is(err, unix.EIO)
	}
	// TCP_INQ counts the FIN, and SIOCINQ does not.
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_INQ, 1)
	control := make([]byte, unix.CmsgSpace(4))
	_, _, _, _, _ = unix.Recvmsg(descriptor, []byte{0}, control, unix.MSG_PEEK|unix.MSG_DONTWAIT)
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_INQ, 0)
	return uint64(binary.NativeEndian.Uint32(control[unix.SizeofCmsghdr:])) > length
}

// errLastBytesDropped reports a reset in answer to the drain. Linux silently drops an orphaned send
// queue whose reader has accepted nothing for some minutes.
var errLastBytesDropped = errors.New("the peer's kernel dropped the stream's last bytes")

// drainClosedPeer makes the rest of a closed peer's bytes arrive. They are in an orphaned send
// queue, which no process can read.
func (p bufferPolicy) drainClosedPeer(ctx context.Context, descriptor int) error {
	var progressTime time.Time
	var receivedBytes uint64
	for {
		counters, err := readTCPCounters(descriptor)
		// With an empty receive queue the window was open, so the reset is the peer's own abortive close.
		mayHaveStalled := err == nil && !progressTime.IsZero() && counters.unreadBytes > 0
		if mayHaveStalled && !counters.expectsData() && pollDescriptor(descriptor, 0, 0)&unix.POLLERR != 0 {
			return errLastBytesDropped
		}
		if err != nil || !counters.expectsData() {
			return err
		}
		if progressTime.IsZero() {
			if err := p.setReceiveWindow(descriptor, forcedBufferBytes); err != nil {
				return fmt.Errorf("enlarge the receive buffer: %w", err)
			}
		}
		if progressTime.IsZero() || counters.Bytes_received != receivedBytes {
			progressTime, receivedBytes = time.Now(), counters.Bytes_received
		} else if time.Since(progressTime) > drainTimeout {
			return fmt.Errorf("the peer closed the stream, but its last bytes did not arrive within %s: %w", drainTimeout, ErrTransient)
		}
		if counters.unreadBytes > 0 {
			sendWindowUpdate(descriptor)
		}
		if err := retry.Sleep(ctx, queuePollPeriod); err != nil {
			return err
		}
	}
}
