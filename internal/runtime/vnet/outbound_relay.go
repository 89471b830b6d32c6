package vnet

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

const (
	// maxUnsentBytes bounds what a relay reads ahead of the gateway, and one request to it.
	maxUnsentBytes = 2 << 20
	// relayReadBytes is the least room for one read from a guest.
	relayReadBytes = 32 << 10
	// retainedBytes exceeds what a send buffer of relaySendBufferBytes, which Linux doubles, can hold.
	relaySendBufferBytes = 128 << 10
	retainedBytes        = 512 << 10
	releasePollPeriod    = 50 * time.Millisecond
)

// relay is the agent's end of a guest's connection to the outside. Outbound.mu guards the fields after socket.
type relay struct {
	outbound     *Outbound
	connectionID uint64
	local, peer  netip.AddrPort
	isIPv6       bool
	// socket is nil if the guest had closed its end before the relay was restored.
	socket *os.File

	changed *sync.Cond
	// isOpen is false while a restored relay repeats the opening.
	isOpen bool

	// unsent follows the sentOffset bytes that the gateway has confirmed.
	unsent     []byte
	sentOffset uint64
	// hasGuestEnded is set after its last byte. isGuestReset tells that this was no shutdown.
	hasGuestEnded, isGuestReset bool
	// hasFinishedSending is set once the end is passed on, or a write has failed.
	hasFinishedSending, hasWriteFailed bool

	// received ends at receivedOffset. Its last undeliveredCount bytes are not in socket yet, and the
	// others are kept while they may be in its send queue.
	received         []byte
	receivedOffset   uint64
	undeliveredCount int
	// deliveredCount counts the bytes written to socket.
	deliveredCount uint64
	peerState      vnetpb.OutboundConnection_PeerState
	// isGuestGone is set once nothing more can be delivered.
	isGuestGone bool
	// stopReading cancels the wait for the peer's bytes.
	stopReading context.CancelFunc
	isReleased  bool
}

func (r *relay) start() {
	o := r.outbound
	ctx, cancel := context.WithCancel(o.ctx)
	o.mu.Lock()
	defer o.mu.Unlock()
	if r.stopReading = cancel; o.ctx.Err() != nil {
		return
	}
	o.goroutines.Go(r.readGuest)
	o.goroutines.Go(func() {
		defer cancel()
		var directions sync.WaitGroup
		r.repeatOpening()
		directions.Go(r.sendToGateway)
		directions.Go(func() { r.deliverToGuest(ctx) })
		directions.Wait()
		r.release()
	})
}

// waitLocked returns once isReady is true and the guest is not frozen, or false after Outbound.Stop.
func (r *relay) waitLocked(isReady func() bool) bool {
	o := r.outbound
	for o.ctx.Err() == nil && (o.isFrozen || !isReady()) {
		r.changed.Wait()
	}
	return o.ctx.Err() == nil
}

// callGatewayLocked releases the lock meanwhile. It returns nil once ctx has ended.
func (r *relay) callGatewayLocked(ctx context.Context, request *vnetpb.GatewayRequest) *vnetpb.GatewayResponse {
	r.outbound.mu.Unlock()
	defer r.outbound.mu.Lock()
	request.ConnectionId = r.connectionID
	response, err := r.outbound.config.CallGateway(ctx, request)
	if err != nil {
		return nil
	}
	return response
}

// repeatOpening ignores a failure, which the first transfer reports as a reset.
func (r *relay) repeatOpening() {
	r.outbound.mu.Lock()
	defer r.outbound.mu.Unlock()
	if !r.isOpen {
		r.callGatewayLocked(r.outbound.ctx, newOpenRequest(r.connectionID, r.peer))
	}
}

// useSocket calls use with Outbound.mu held, whenever wait reports readiness, until it returns true. It returns false if the socket is closed.
func (r *relay) useSocket(isWrite bool, use func(descriptor int) (isDone bool)) bool {
	raw, err := r.socket.SyscallConn()
	if err != nil {
		return false
	}
	wait := raw.Read
	if isWrite {
		wait = raw.Write
	}
	return wait(func(descriptor uintptr) bool {
		r.outbound.mu.Lock()
		defer r.outbound.mu.Unlock()
		return use(int(descriptor))
	}) == nil
}

func (r *relay) readGuest() {
	o := r.outbound
	for {
		o.mu.Lock()
		isActive := r.waitLocked(func() bool { return len(r.unsent) < maxUnsentBytes }) && !r.hasGuestEnded
		o.mu.Unlock()
		if !isActive {
			return
		}
		if !r.useSocket(false, func(descriptor int) bool { return o.isFrozen || r.hasGuestEnded || r.readOnceLocked(descriptor) }) {
			o.mu.Lock()
			r.endGuestLocked(true)
			o.mu.Unlock()
		}
	}
}

// readOnceLocked returns false if the guest has written nothing more.
func (r *relay) readOnceLocked(descriptor int) bool {
	r.unsent = slices.Grow(r.unsent, relayReadBytes)
	count, err := unix.Read(descriptor, r.unsent[len(r.unsent):cap(r.unsent)])
	switch {
	case errors.Is(err, unix.EAGAIN):
		return false
	case count <= 0:
		r.endGuestLocked(err != nil || r.isGuestReset)
	case !r.hasFinishedSending:
		r.unsent = r.unsent[:len(r.unsent)+count]
		r.changed.Broadcast()
	}
	return true
}

func (r *relay) endGuestLocked(isReset bool) {
	if !r.hasGuestEnded {
		r.hasGuestEnded, r.isGuestReset = true, isReset
	}
	if isReset {
		r.abandonDeliveryLocked()
	}
	r.changed.Broadcast()
}

func (r *relay) abandonDeliveryLocked() {
	r.isGuestGone = true
	r.stopReading()
	r.changed.Broadcast()
}

func (r *relay) sendToGateway() {
	o := r.outbound
	o.mu.Lock()
	defer o.mu.Unlock()
	for !r.hasFinishedSending && r.waitLocked(func() bool { return len(r.unsent) > 0 || r.hasGuestEnded }) {
		count := min(len(r.unsent), maxUnsentBytes)
		isLast := r.hasGuestEnded && count == len(r.unsent)
		write := &vnetpb.GatewayWrite{Offset: r.sentOffset, Data: r.unsent[:count], IsEnd: isLast && !r.isGuestReset}
		response := r.callGatewayLocked(o.ctx, &vnetpb.GatewayRequest{Kind: &vnetpb.GatewayRequest_Write{Write: write}})
		if response == nil {
			return
		}
		r.unsent, r.sentOffset = r.unsent[count:], r.sentOffset+uint64(count)
		if r.hasWriteFailed = response.Errno != 0 && count > 0; isLast || r.hasWriteFailed {
			r.unsent, r.hasFinishedSending = nil, true
			o.changed.Broadcast()
		}
		r.changed.Broadcast()
	}
}

func (r *relay) deliverToGuest(ctx context.Context) {
	o := r.outbound
	o.mu.Lock()
	defer o.mu.Unlock()
	for r.waitLocked(func() bool { return true }) && !r.isGuestGone {
		switch {
		case r.undeliveredCount > 0:
			o.mu.Unlock()
			isOpen := r.useSocket(true, r.writeOnceLocked)
			if o.mu.Lock(); !isOpen {
				r.abandonDeliveryLocked()
			}
		case r.peerState == vnetpb.OutboundConnection_PEER_STATE_OPEN:
			r.receiveLocked(ctx)
		case r.peerState == vnetpb.OutboundConnection_PEER_STATE_ENDED:
			controlSocket(r.socket, func(descriptor int) { _ = unix.Shutdown(descriptor, unix.SHUT_WR) }) // The guest may have closed its end.
			if !r.waitLocked(func() bool { return r.hasFinishedSending }) || !r.hasWriteFailed {
				return
			}
			r.peerState = vnetpb.OutboundConnection_PEER_STATE_RESET
		default:
			r.closeSocketLocked()
			r.abandonDeliveryLocked()
		}
	}
}

func (r *relay) receiveLocked(ctx context.Context) {
	switch response := r.callGatewayLocked(ctx, &vnetpb.GatewayRequest{Kind: &vnetpb.GatewayRequest_ReadOffset{ReadOffset: r.receivedOffset}}); {
	case response == nil:
	case response.Errno != 0:
		r.peerState = vnetpb.OutboundConnection_PEER_STATE_RESET
	case len(response.Data) == 0:
		r.peerState = vnetpb.OutboundConnection_PEER_STATE_ENDED
	default:
		r.received = append(r.received[max(0, len(r.received)-retainedBytes):], response.Data...)
		r.receivedOffset, r.undeliveredCount = r.receivedOffset+uint64(len(response.Data)), len(response.Data)
	}
}

// writeOnceLocked returns false if the socket is full.
func (r *relay) writeOnceLocked(descriptor int) bool {
	count, err := unix.SendmsgN(descriptor, r.received[len(r.received)-r.undeliveredCount:], nil, nil, unix.MSG_NOSIGNAL)
	if errors.Is(err, unix.EAGAIN) {
		return false
	}
	r.undeliveredCount, r.deliveredCount = r.undeliveredCount-count, r.deliveredCount+uint64(count)
	if err != nil {
		// Linux reports a reset only once, so the next read could find an end of file.
		r.isGuestReset = r.isGuestReset || errors.Is(err, unix.ECONNRESET) && !r.hasGuestEnded
		r.abandonDeliveryLocked()
	}
	return true
}

func controlSocket(socket *os.File, use func(descriptor int)) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { use(int(descriptor)) }) // A closed socket needs nothing.
	}
}

// closeSocketLocked releases the lock meanwhile, because Close waits for useSocket.
func (r *relay) closeSocketLocked() {
	r.outbound.mu.Unlock()
	defer r.outbound.mu.Lock()
	_ = r.socket.Close() // It may be nil or closed.
}

// release follows the end of both directions. The relay stays listed, because the guest may still hold its socket.
func (r *relay) release() {
	o := r.outbound
	o.mu.Lock()
	defer o.mu.Unlock()
	if !r.waitLocked(func() bool { return true }) {
		return
	}
	r.callGatewayLocked(o.ctx, &vnetpb.GatewayRequest{Kind: &vnetpb.GatewayRequest_Close{Close: true}})
	// The guest reads the last bytes at its own pace. Until they are in its queue, a capture needs them and the socket.
	for ticker := time.Tick(releasePollPeriod); !r.isGuestGone && o.ctx.Err() == nil && countUnacknowledgedBytes(r.socket) > 0; {
		o.mu.Unlock()
		<-ticker
		o.mu.Lock()
	}
	if !r.isGuestGone {
		controlSocket(r.socket, func(descriptor int) {
			_ = unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{})
		})
	}
	r.closeSocketLocked()
	r.received, r.undeliveredCount, r.isReleased = nil, 0, true
}

func countUnacknowledgedBytes(socket *os.File) (byteCount uint64) {
	controlSocket(socket, func(descriptor int) {
		if counters, err := readTCPCounters(descriptor); err == nil && counters.State != unix.BPF_TCP_CLOSE {
			byteCount = counters.unacknowledgedBytes
		}
	})
	return byteCount
}
