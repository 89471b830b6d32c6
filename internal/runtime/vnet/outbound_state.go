package vnet

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

// hasRelay reports whether fileID is a guest's socket for the outside.
func (o *Outbound) hasRelay(fileID uint64) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.relays[fileID] != nil
}

// capture takes the sockets of a guest that is frozen or has exited. The relays go on unchanged afterwards.
func (o *Outbound) capture(files map[uint64]ExternalFile) (connections []*vnetpb.OutboundConnection, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for fileID, r := range o.relays {
		file, isHeld := files[fileID]
		if !isHeld && r.isReleased {
			delete(o.relays, fileID)
			continue
		}
		saved := &vnetpb.OutboundConnection{ConnectionId: r.connectionID, LocalAddress: encodeAddress(r.local), PeerAddress: encodeAddress(r.peer), IsIpv6: r.isIPv6}
		if isHeld {
			err = r.captureSocketLocked(file, saved)
		} else if err = r.drainGuestLocked(func(tcpCounters) bool { return false }); err == nil {
			r.abandonDeliveryLocked()
		}
		if err != nil {
			return nil, fmt.Errorf("connection to %s: %w", r.peer, err)
		}
		saved.Unsent, saved.SentOffset, saved.ReceivedOffset, saved.PeerState = slices.Clone(r.unsent), r.sentOffset, r.receivedOffset, r.peerState
		saved.HasGuestEnded, saved.IsGuestReset = r.hasGuestEnded, r.isGuestReset
		connections = append(connections, saved)
	}
	return connections, nil
}

// drainGuestLocked reads until the guest's end, or until hasArrived is true for the relay's socket and all is read.
func (r *relay) drainGuestLocked(hasArrived func(tcpCounters) bool) (err error) {
	controlSocket(r.socket, func(descriptor int) {
		for deadline := time.Now().Add(drainTimeout); !r.hasGuestEnded; time.Sleep(queuePollPeriod) {
			var counters tcpCounters
			if counters, err = readTCPCounters(descriptor); err != nil {
				return
			}
			for !r.hasGuestEnded && r.readOnceLocked(descriptor) {
				deadline = time.Now().Add(drainTimeout)
			}
			if r.hasGuestEnded || hasArrived(counters) {
				return
			}
			if time.Now().After(deadline) {
				err = fmt.Errorf("the guest's last bytes did not arrive within %s: %w", drainTimeout, ErrTransient)
				return
			}
		}
	})
	return err
}

func (r *relay) captureSocketLocked(file ExternalFile, saved *vnetpb.OutboundConnection) error {
	descriptor, err := file.fetch()
	if err != nil {
		return err
	}
	defer closeDescriptors(descriptor)
	counters, err := readTCPCounters(descriptor)
	if err != nil {
		return err
	}
	// Both counts include a FIN, and only the first the SYN.
	writtenBytes := counters.Bytes_acked + counters.unacknowledgedBytes - 1
	if err := r.drainGuestLocked(func(own tcpCounters) bool { return own.Bytes_received >= writtenBytes }); err != nil {
		return err
	}
	// Linux itself changes these options of a connected socket.
	options := readOptions(descriptor)
	maps.DeleteFunc(options, func(key optionKey, _ []byte) bool {
		return key.isBufferSize() || key == optionKey{unix.IPPROTO_TCP, unix.TCP_MAXSEG}
	})
	saved.FileId, saved.Options = file.ID, options.encode()
	if saved.Inbound, err = peekReceiveQueue(descriptor, counters.unreadBytes); err != nil || r.isGuestGone {
		return err
	}
	missingCount := int(r.deliveredCount-min(counters.Bytes_received, r.deliveredCount)) + r.undeliveredCount
	if missingCount > len(r.received) {
		return fmt.Errorf("the guest lacks %d bytes, but %d are kept: %w", missingCount, len(r.received), ErrTransient)
	}
	saved.Inbound = append(saved.Inbound, r.received[len(r.received)-missingCount:]...)
	return nil
}

// restore continues connections in the VM of process guestPID. It returns the guest's new sockets by the IDs of
// the old ones, also after an error. A connection that the gateway does not know is reset after its saved bytes.
func (o *Outbound) restore(guestPID int, connections []*vnetpb.OutboundConnection) (map[uint64]*socket, error) {
	if guestPID != 0 && len(o.config.Destinations) > 0 {
		o.startResolver(func() (int, error) { return createSocketInNamespace(guestPID, unix.AF_INET, unix.SOCK_DGRAM, 0) })
	}
	sockets := map[uint64]*socket{}
	for _, saved := range connections {
		r := &relay{
			outbound: o, connectionID: saved.ConnectionId, local: decodeAddress(saved.LocalAddress), peer: decodeAddress(saved.PeerAddress),
			unsent: saved.Unsent, sentOffset: saved.SentOffset, hasGuestEnded: saved.HasGuestEnded, isGuestReset: saved.IsGuestReset,
			received: saved.Inbound, receivedOffset: saved.ReceivedOffset, undeliveredCount: len(saved.Inbound), peerState: saved.PeerState,
			isGuestGone: saved.FileId == 0, isIPv6: saved.IsIpv6,
			// A connection that has carried nothing can be made again. Its first message is the one that waited for this checkpoint.
			isOpen: saved.SentOffset > 0 || saved.ReceivedOffset > 0 || saved.PeerState != vnetpb.OutboundConnection_PEER_STATE_OPEN ||
				saved.HasGuestEnded && len(saved.Unsent) == 0,
		}
		// Socket IDs have 32 bits, so this key of a closed socket is none of them.
		fileID := saved.ConnectionId | 1<<63
		if saved.FileId != 0 {
			description := &vnetpb.NativeSocket{Family: unix.AF_INET, Type: unix.SOCK_STREAM, Options: saved.Options}
			if saved.IsIpv6 {
				description.Family = unix.AF_INET6
			}
			guestEnd, err := restoreNativeSocket(guestPID, description)
			if err != nil {
				return sockets, err
			}
			sockets[saved.FileId], fileID = guestEnd, guestEnd.fileID
			if r.socket, err = connectToRelay(guestEnd.descriptor); err == nil && saved.HasGuestEnded && saved.PeerState != vnetpb.OutboundConnection_PEER_STATE_RESET {
				err = unix.Shutdown(guestEnd.descriptor, unix.SHUT_WR)
			}
			if err != nil {
				return sockets, errors.Join(fmt.Errorf("connect the relay for %s: %w", r.peer, err), r.socket.Close())
			}
		}
		o.addRelay(fileID, r)
		r.start()
	}
	return sockets, nil
}
