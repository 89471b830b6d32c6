package vnet

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

// maxUrgentOffset keeps the urgent byte within the first receive window of a new connection.
const maxUrgentOffset = 32 << 10

// inboundData is the bytes in flight to one end of a stream.
type inboundData struct {
	bytes []byte
	mark  *vnetpb.UrgentMark // Nil unless one of bytes was sent with MSG_OOB.
}

func getInboundData(saved *vnetpb.Stream) inboundData {
	return inboundData{saved.Inbound, saved.UrgentMark}
}

func readQueueLength(descriptor int) (uint64, error) {
	length, err := unix.IoctlGetUint32(descriptor, unix.SIOCINQ)
	if err != nil {
		return 0, fmt.Errorf("read the length of the receive queue: %w", err)
	}
	return uint64(length), nil
}

func isAtUrgentMark(descriptor int) bool {
	isAtMark, _ := unix.IoctlGetUint32(descriptor, unix.SIOCATMARK) // AF_UNIX can lack out-of-band data.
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
func findUrgentMark(descriptor int, isTCP bool) (*vnetpb.UrgentMark, error) {
	offset, err := readQueueLength(descriptor)
	isAtMark := isAtUrgentMark(descriptor)
	if err != nil || offset == 0 && !isAtMark {
		return nil, err
	}
	count, _, err := unix.Recvfrom(descriptor, []byte{0}, unix.MSG_OOB|unix.MSG_PEEK|unix.MSG_DONTWAIT)
	if errors.Is(err, unix.EAGAIN) {
		return nil, fmt.Errorf("%w: an out-of-band byte that is announced but has not arrived", ErrTransientState)
	}
	isRead, length := count != 1, offset
	switch {
	case isAtMark:
		return &vnetpb.UrgentMark{IsRead: isRead}, nil
	case isTCP: // SIOCINQ counts up to the mark, unless urgent data is inline. The queue only grows.
		err = runWithOption(descriptor, unix.SO_OOBINLINE, 1, func() (err error) {
			length, err = readQueueLength(descriptor)
			return err
		})
		if err == nil {
			offset, err = readQueueLength(descriptor)
		}
	default: // A read ends at the mark.
		count, _, err = unix.Recvfrom(descriptor, make([]byte, length), unix.MSG_PEEK|unix.MSG_DONTWAIT)
		offset = uint64(count)
	}
	switch {
	case err != nil || offset >= length:
		return nil, err
	case offset > maxUrgentOffset:
		return nil, fmt.Errorf("%w: an out-of-band byte behind %d unread bytes, over the limit of %d", ErrTransientState, offset, maxUrgentOffset)
	}
	return &vnetpb.UrgentMark{Offset: offset, IsRead: isRead}, nil
}

// peekFunc returns the first length unread bytes of a socket.
type peekFunc func(length uint64) ([]byte, error)

// captureWithUrgentData calls capture while the socket's counters and peek include any urgent byte.
func captureWithUrgentData(descriptor int, isTCP bool, capture func(peek peekFunc) error) (*vnetpb.UrgentMark, error) {
	mark, err := findUrgentMark(descriptor, isTCP)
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
		return capture(func(length uint64) ([]byte, error) { return peekAcrossMark(descriptor, length, mark, isTCP) })
	})
}

func peekAcrossMark(descriptor int, length uint64, mark *vnetpb.UrgentMark, isTCP bool) ([]byte, error) {
	data, err := peekReceiveQueue(descriptor, mark.Offset)
	if err != nil {
		return nil, err
	}
	if mark.IsRead && !isTCP { // AF_UNIX has removed the byte.
		data = append(data, 0)
	}
	peekRest := func() error {
		rest, err := peekReceiveQueue(descriptor, length-mark.Offset)
		data = append(data, rest...)
		return err
	}
	if mark.Offset == 0 {
		err = peekRest()
	} else if err = runWithOption(descriptor, unix.SO_PEEK_OFF, int(mark.Offset), peekRest); errors.Is(err, unix.EOPNOTSUPP) {
		err = fmt.Errorf("%w: an out-of-band byte behind unread bytes, which needs Linux 6.9", ErrTransientState)
	}
	return data, err
}

// preloadInbound is preload for data that may have an urgent byte.
func (p bufferPolicy) preloadInbound(ctx context.Context, descriptor int, data inboundData) error {
	if data.mark == nil {
		return p.preload(ctx, descriptor, data.bytes)
	}
	offset := data.mark.Offset
	if offset >= uint64(len(data.bytes)) {
		return fmt.Errorf("the urgent mark is at offset %d of %d bytes", offset, len(data.bytes))
	}
	if err := p.preload(ctx, descriptor, data.bytes[:offset]); err != nil {
		return err
	}
	for {
		_, err := unix.SendmsgN(descriptor, data.bytes[offset:offset+1], nil, nil, unix.MSG_OOB|unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
		if err == nil {
			return p.preload(ctx, descriptor, data.bytes[offset+1:])
		}
		if !errors.Is(err, unix.EAGAIN) || ctx.Err() != nil {
			return fmt.Errorf("write the out-of-band byte: %w", err)
		}
		pollDescriptor(descriptor, unix.POLLOUT, preloadPollPeriod)
	}
}
