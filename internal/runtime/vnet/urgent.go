package vnet

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

// sentUrgentData bounds the position of the last byte that a guest has sent with MSG_OOB. Linux shows that
// position only at the reader, so a cut makes the byte arrive.
type sentUrgentData struct {
	// isNew is true from the send until the next cut, which sets limit to the count of written bytes.
	isNew bool
	limit uint64
}

// recordUrgentSend ignores a nil stream.
func (e *Endpoint) recordUrgentSend(s *stream) {
	if s != nil {
		e.mu.Lock()
		defer e.mu.Unlock()
		s.urgent.isNew = true
	}
}

func (u *sentUrgentData) describe(queue *vnetpb.SendQueue) {
	if u.isNew {
		*u = sentUrgentData{limit: queue.WrittenBytes}
	}
	queue.UrgentLimit = u.limit
}

// receiveUrgentData returns once the socket's count of received bytes is at least receivedBytes.
func (p bufferPolicy) receiveUrgentData(ctx context.Context, descriptor int, receivedBytes uint64) error {
	counters, err := readTCPCounters(descriptor)
	if err != nil || counters.Bytes_received >= receivedBytes {
		return err
	}
	if count, limit := counters.unreadBytes+receivedBytes-counters.Bytes_received, p.getMaxAwaitedBytes(); count > limit {
		return fmt.Errorf("%w: an out-of-band byte among %d unread bytes, over the limit of %d", ErrTransientState, count, limit)
	}
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	if err = p.receiveAtLeast(ctx, descriptor, receivedBytes); errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("an out-of-band byte did not arrive within %s: %w", drainTimeout, ErrTransient)
	}
	return err
}

func readQueueLength(descriptor int) (uint64, error) {
	length, err := unix.IoctlGetUint32(descriptor, unix.SIOCINQ)
	if err != nil {
		return 0, fmt.Errorf("read the length of the receive queue: %w", err)
	}
	return uint64(length), nil
}

func isAtUrgentMark(descriptor int) bool {
	isAtMark, _ := unix.IoctlGetUint32(descriptor, unix.SIOCATMARK)
	return isAtMark != 0
}

// runWithOption sets a SOL_SOCKET option for the duration of function.
func runWithOption(descriptor, name, value int, function func() error) error {
	previous := getIntOption(descriptor, name)
	if err := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, name, value); err != nil {
		return fmt.Errorf("set socket option %d to %d: %w", name, value, err)
	}
	return errors.Join(function(), unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, name, previous))
}

// findUrgentMark returns nil if no mark lies in the receive queue. A mark outlasts the reading of its byte.
func findUrgentMark(descriptor int) (*vnetpb.UrgentMark, error) {
	offset, err := readQueueLength(descriptor)
	isAtMark := isAtUrgentMark(descriptor)
	if err != nil || offset == 0 && !isAtMark {
		return nil, err
	}
	count, _, err := unix.Recvfrom(descriptor, []byte{0}, unix.MSG_OOB|unix.MSG_PEEK|unix.MSG_DONTWAIT)
	if errors.Is(err, unix.EAGAIN) {
		return nil, fmt.Errorf("%w: an out-of-band byte that is announced but has not arrived", ErrTransientState)
	}
	mark := &vnetpb.UrgentMark{IsRead: count != 1}
	if isAtMark {
		return mark, nil
	}
	// SIOCINQ counts up to the mark, unless urgent data is inline. The queue only grows.
	var length uint64
	err = runWithOption(descriptor, unix.SO_OOBINLINE, 1, func() (err error) {
		length, err = readQueueLength(descriptor)
		return err
	})
	if err == nil {
		mark.Offset, err = readQueueLength(descriptor)
	}
	if err != nil || mark.Offset >= length {
		return nil, err
	}
	return mark, nil
}

// peekFunc returns the first length unread bytes of a socket.
type peekFunc func(length uint64) ([]byte, error)

// captureWithUrgentData calls capture while the socket's counters and peek include any urgent byte.
func captureWithUrgentData(descriptor int, capture func(peek peekFunc) error) (*vnetpb.UrgentMark, error) {
	mark, err := findUrgentMark(descriptor)
	if err != nil {
		return nil, err
	}
	if mark == nil {
		if err := capture(func(length uint64) ([]byte, error) { return peekReceiveQueue(descriptor, length) }); err != nil {
			return nil, err
		}
		if pollDescriptor(descriptor, unix.POLLPRI, 0)&unix.POLLPRI != 0 {
			return nil, fmt.Errorf("out-of-band data arrived during the capture: %w", ErrTransient)
		}
		return nil, nil
	}
	return mark, runWithOption(descriptor, unix.SO_OOBINLINE, 1, func() error {
		return capture(func(length uint64) ([]byte, error) { return peekAcrossMark(descriptor, length, mark) })
	})
}

func peekAcrossMark(descriptor int, length uint64, mark *vnetpb.UrgentMark) ([]byte, error) {
	data, err := peekReceiveQueue(descriptor, mark.Offset)
	if err != nil {
		return nil, err
	}
	peekRest := func() error {
		// A read at the mark returns EAGAIN while any signal is pending, such as the Go runtime's SIGURG.
		const maxAttemptCount = 1000
		for attemptCount := 1; ; attemptCount++ {
			rest, err := peekReceiveQueue(descriptor, length-mark.Offset)
			if !errors.Is(err, unix.EAGAIN) || attemptCount == maxAttemptCount {
				data = append(data, rest...)
				return err
			}
		}
	}
	if mark.Offset == 0 {
		err = peekRest()
	} else if err = runWithOption(descriptor, unix.SO_PEEK_OFF, int(mark.Offset), peekRest); errors.Is(err, unix.EOPNOTSUPP) {
		err = fmt.Errorf("%w: an out-of-band byte behind unread bytes, which needs Linux 6.9", ErrTransientState)
	}
	return data, err
}

// preloadInbound is preload for data that may have an urgent byte at mark.
func (p bufferPolicy) preloadInbound(ctx context.Context, descriptor int, data []byte, mark *vnetpb.UrgentMark) error {
	if mark == nil {
		return p.preload(ctx, descriptor, data, 0)
	}
	if mark.Offset >= uint64(len(data)) {
		return fmt.Errorf("the urgent mark is at offset %d of %d bytes", mark.Offset, len(data))
	}
	if err := p.preload(ctx, descriptor, data[:mark.Offset], 0); err != nil {
		return err
	}
	if err := p.preload(ctx, descriptor, data[mark.Offset:][:1], unix.MSG_OOB); err != nil {
		return err
	}
	return p.preload(ctx, descriptor, data[mark.Offset+1:], 0)
}
