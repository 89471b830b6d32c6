package vnet

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

// readinessPollTimeout bounds one wait for a socket to become readable.
const readinessPollTimeout = 10 * time.Millisecond

// transfer is one end of a new connection, whose two directions carry the bytes that were in flight at the cut.
type transfer struct {
	saved *vnetpb.Stream
	// The descriptor of socket is not valid, because the socket may be parked.
	socket socket
	// outboundBytes is the AwaitedBytes of the other end.
	outboundBytes uint64
}

// countAwaitedBytes returns how many inbound bytes must arrive before the guest resumes. A FIN counts as one.
func (h *Host) countAwaitedBytes(saved *vnetpb.Stream) uint64 {
	count := saved.ArrivedBytes
	if saved.WasReadable && !saved.ReadShutdown {
		count = 1
		if lowWaterMark := decodeOptions(saved.Options)[optionKey{unix.SOL_SOCKET, unix.SO_RCVLOWAT}]; lowWaterMark != nil {
			count = max(min(uint64(binary.NativeEndian.Uint32(lowWaterMark)), uint64(len(saved.Inbound))), 1)
		}
	}
	count = min(count, h.buffers.getMaxAwaitedBytes())
	if saved.UrgentMark != nil {
		count = max(count, saved.UrgentMark.Offset+1)
	}
	return count
}

func (h *Host) buildPreload(saved *vnetpb.Stream) *vnetpb.Preload {
	return &vnetpb.Preload{Data: saved.Inbound, UrgentMark: saved.UrgentMark, AwaitedBytes: h.countAwaitedBytes(saved), IsWriteShutdown: saved.WriteShutdown}
}

// waitForTransfers receives before it waits for its own bytes to be sent, which needs the other end to receive.
func (e *Endpoint) waitForTransfers(ctx context.Context, r *reconnection) error {
	e.mu.Lock()
	transfers := r.transfers
	e.mu.Unlock()
	for _, t := range transfers {
		if count := e.job.host.countAwaitedBytes(t.saved); count > 0 {
			if err := e.useStoredSocket(t.socket.fileID, func(descriptor int) error {
				if err := e.job.host.buffers.receiveAtLeast(ctx, descriptor, t.socket.connection.readOffset+count); err != nil {
					return err
				}
				discardReadUrgentByte(descriptor, t.saved.UrgentMark)
				return nil
			}); err != nil {
				return fmt.Errorf("wait for %d bytes in flight from rank %d: %w", count, t.saved.PeerRank, err)
			}
		}
	}
	for _, t := range transfers {
		if t.outboundBytes > 0 {
			isSent := func(c tcpCounters) bool {
				return c.State == unix.BPF_TCP_CLOSE || c.Bytes_acked+c.unacknowledgedBytes >= t.socket.connection.writtenOffset+t.outboundBytes+uint64(c.Notsent_bytes)
			}
			if err := e.useStoredSocket(t.socket.fileID, func(descriptor int) error { return waitForCounters(ctx, descriptor, isSent) }); err != nil {
				return fmt.Errorf("wait for %d bytes in flight to rank %d: %w", t.outboundBytes, t.saved.PeerRank, err)
			}
		}
	}
	return nil
}

// discardReadUrgentByte receives an out-of-band byte that the guest had received. mark may be nil.
func discardReadUrgentByte(descriptor int, mark *vnetpb.UrgentMark) {
	if mark.GetIsRead() {
		_, _, _ = unix.Recvfrom(descriptor, []byte{0}, unix.MSG_OOB|unix.MSG_DONTWAIT) // It fails only after a reset.
	}
}

func (e *Endpoint) useStoredSocket(fileID uint64, operation func(descriptor int) error) error {
	e.mu.Lock()
	descriptor, err := e.sockets.duplicate(fileID)
	e.mu.Unlock()
	if err != nil {
		return err
	}
	defer closeDescriptors(descriptor)
	return operation(descriptor)
}
