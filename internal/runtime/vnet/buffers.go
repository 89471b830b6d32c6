package vnet

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/retry"
)

const (
	// forcedBufferBytes is larger than anything that a stream has in flight. It reserves no memory.
	forcedBufferBytes = 1 << 30
	preloadTimeout    = 5 * time.Second
	preloadPollPeriod = 10 * time.Millisecond
)

// bufferPolicy guarantees that the bytes in flight on one connection fit into any new one while no
// guest reads.
//
// With CAP_NET_ADMIN in the initial user namespace a buffer can be forced to any size, so sockets
// keep autotuning. Without it, sockets get fixed buffers that together hold half of the largest
// buffer that the agent can request.
type bufferPolicy struct {
	// limitBytes is that largest size, as the kernel accounts it. It is 0 if there is no limit.
	limitBytes int
}

func detectBufferPolicy() bufferPolicy {
	const linuxDefaultLimit = 2 * 212992
	probe, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return bufferPolicy{linuxDefaultLimit}
	}
	defer closeDescriptors(probe)
	if (bufferPolicy{}).setSize(probe, unix.SO_SNDBUF, forcedBufferBytes) == nil {
		return bufferPolicy{}
	}
	policy := bufferPolicy{forcedBufferBytes}
	for _, option := range []int{unix.SO_SNDBUF, unix.SO_RCVBUF} {
		if policy.setSize(probe, option, forcedBufferBytes) != nil {
			return bufferPolicy{linuxDefaultLimit}
		}
		policy.limitBytes = getIntOption(probe, option)
	}
	return policy
}

// setSize sets SO_SNDBUF or SO_RCVBUF so that getsockopt returns size, or the limit if that is lower.
func (p bufferPolicy) setSize(descriptor, option, size int) error {
	switch {
	case p.limitBytes > 0:
		size = min(size, p.limitBytes)
	case option == unix.SO_SNDBUF:
		option = unix.SO_SNDBUFFORCE
	default:
		option = unix.SO_RCVBUFFORCE
	}
	return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, option, size/2) // The kernel doubles it.
}

func (p bufferPolicy) setReceiveWindow(descriptor, size int) error {
	return errors.Join(
		p.setSize(descriptor, unix.SO_RCVBUF, size),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, size),
	)
}

// limitTCP must precede all traffic, because a window that autotuning has advertised cannot shrink.
func (p bufferPolicy) limitTCP(conn syscall.Conn) error {
	if p.limitBytes == 0 {
		return nil
	}
	descriptor, err := duplicateDescriptor(conn)
	if err != nil {
		return err
	}
	defer closeDescriptors(descriptor)
	return p.limitDescriptor(descriptor)
}

func (p bufferPolicy) limitDescriptor(descriptor int) error {
	if p.limitBytes == 0 {
		return nil
	}
	return errors.Join(p.setSize(descriptor, unix.SO_SNDBUF, p.limitBytes/4), p.setReceiveWindow(descriptor, p.limitBytes/4))
}

// getMaxAwaitedBytes returns how many unread bytes receiveAtLeast is sure to accept.
func (p bufferPolicy) getMaxAwaitedBytes() uint64 {
	const maxAwaitedBytes, initialWindowBytes = 64 << 20, 32 << 10
	if p.limitBytes > 0 {
		return initialWindowBytes
	}
	return maxAwaitedBytes
}

// receiveAtLeast waits until the socket's count of received bytes is at least receivedBytes, or no more can arrive.
// It enlarges the receive buffer by little more than necessary, because the peer's guest can fill the excess.
func (p bufferPolicy) receiveAtLeast(ctx context.Context, descriptor int, receivedBytes uint64) (err error) {
	var previousBytes uint64
	for isEnlarged := false; err == nil; {
		var counters tcpCounters
		if counters, err = readTCPCounters(descriptor); err != nil || counters.Bytes_received >= receivedBytes || !counters.expectsData() {
			if isEnlarged && p.limitBytes > 0 {
				err = errors.Join(err, p.limitDescriptor(descriptor))
			}
			return err
		}
		if counters.unreadBytes == 0 && pollDescriptor(descriptor, unix.POLLIN, 0) == 0 {
			pollDescriptor(descriptor, unix.POLLIN, time.Millisecond) // It ends sooner than a sleep.
			err = ctx.Err()
			continue
		}
		if counters.unreadBytes > 0 && (p.limitBytes == 0 || counters.Bytes_received == previousBytes) {
			isEnlarged, err = true, p.makeRoom(descriptor, int(receivedBytes-counters.Bytes_received))
		}
		previousBytes, err = counters.Bytes_received, errors.Join(err, retry.Sleep(ctx, queuePollPeriod))
	}
	return err
}

// makeRoom opens the receive window for missingBytes, and keeps autotuning.
func (p bufferPolicy) makeRoom(descriptor, missingBytes int) error {
	defer sendWindowUpdate(descriptor)
	if p.limitBytes > 0 { // The window's clamp stays, and bounds the excess.
		return p.setSize(descriptor, unix.SO_RCVBUF, p.limitBytes)
	}
	usage, err := getRawOption(descriptor, optionKey{unix.SOL_SOCKET, unix.SO_MEMINFO}, 4)
	if err != nil {
		return err
	}
	// Linux advertises no window below a sixteenth of the buffer, or below one segment.
	const segmentsBytes = 256 << 10
	size := int(binary.NativeEndian.Uint32(usage)) + missingBytes
	if size += size/8 + segmentsBytes; size > getIntOption(descriptor, unix.SO_RCVBUF) {
		locks := getIntOption(descriptor, unix.SO_BUF_LOCK)
		err = errors.Join(p.setReceiveWindow(descriptor, size), unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_BUF_LOCK, locks))
	}
	return err
}

// sendWindowUpdate needs unread bytes. A read sends the update; setsockopt does not.
func sendWindowUpdate(descriptor int) {
	_, _ = peekReceiveQueue(descriptor, 1) // It fails if the only unread byte is urgent.
}

// preload writes data to a socket whose peer does not read. It restores the buffer's size and
// autotuning afterwards, so the guest cannot write until the excess has drained, and repeated moves
// do not accumulate bytes in flight.
func (p bufferPolicy) preload(ctx context.Context, descriptor int, data []byte, flags int) (err error) {
	if data, err = sendAvailable(descriptor, data, flags); err != nil || len(data) == 0 {
		return err
	}
	size, locks := getIntOption(descriptor, unix.SO_SNDBUF), getIntOption(descriptor, unix.SO_BUF_LOCK)
	if err := p.setSize(descriptor, unix.SO_SNDBUF, forcedBufferBytes); err != nil {
		return fmt.Errorf("enlarge the send buffer: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, preloadTimeout)
	defer cancel()
	for {
		if data, err = sendAvailable(descriptor, data, flags); err != nil {
			return err
		}
		if len(data) == 0 {
			return errors.Join(p.setSize(descriptor, unix.SO_SNDBUF, size), unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_BUF_LOCK, locks))
		}
		if err := retry.Sleep(ctx, preloadPollPeriod); err != nil {
			return fmt.Errorf("%d bytes do not fit into a send buffer of %d bytes: %w", len(data), getIntOption(descriptor, unix.SO_SNDBUF), err)
		}
	}
}

// sendAvailable returns the bytes that did not fit. Without MSG_EOR, TCP would let the next writer
// append to the last segment however full the buffer is, which adds up to 64 KiB at every move.
func sendAvailable(descriptor int, data []byte, flags int) ([]byte, error) {
	for len(data) > 0 {
		count, err := unix.SendmsgN(descriptor, data, nil, nil, flags|unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL|unix.MSG_EOR)
		if errors.Is(err, unix.EAGAIN) {
			break
		}
		if err != nil {
			return nil, fmt.Errorf("write %d in-flight bytes: %w", len(data), err)
		}
		data = data[count:]
	}
	return data, nil
}
