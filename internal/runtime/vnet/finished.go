package vnet

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/retry"
	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

// createFinishedSocket returns a socket whose peer has sent saved.Inbound and then closed.
func (h *Host) createFinishedSocket(ctx context.Context, saved *vnetpb.Stream) (*socket, error) {
	pair, err := h.createLocalPair()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, preloadTimeout)
	defer cancel()
	reader, writer := pair[0].descriptor, pair[1].descriptor
	err = errors.Join(h.buffers.setReceiveWindow(reader, forcedBufferBytes), h.buffers.preloadInbound(ctx, writer, saved.Inbound, saved.UrgentMark))
	if err == nil && saved.ResetPending {
		err = errors.Join(
			waitForCounters(ctx, reader, func(c tcpCounters) bool { return c.Bytes_received >= uint64(len(saved.Inbound)) }),
			unix.SetsockoptLinger(writer, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}),
		)
	}
	if closeDescriptors(writer); err == nil {
		err = waitForCounters(ctx, reader, func(c tcpCounters) bool { return !c.expectsData() })
	}
	if err != nil {
		closeDescriptors(reader)
		return nil, fmt.Errorf("queue the last %d bytes: %w", len(saved.Inbound), err)
	}
	discardReadUrgentByte(reader, saved.UrgentMark)
	return pair[0], nil
}

func waitForCounters(ctx context.Context, descriptor int, isExpected func(tcpCounters) bool) error {
	for {
		if counters, err := readTCPCounters(descriptor); err != nil || isExpected(counters) {
			return err
		}
		if err := retry.Sleep(ctx, queuePollPeriod); err != nil {
			return err
		}
	}
}
