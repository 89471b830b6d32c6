package vnet

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// No option restarts a timer of TCP that has backed off, and a socket that its guest has closed has no descriptor anyway. Two packets
// that carry no data do. Both need CAP_NET_RAW, and CAP_NET_ADMIN for their sequence numbers. See journal/stalled-streams.md.

// maxKeptBackoff doublings leave a retransmission timeout of 0.8 s.
const maxKeptBackoff = 2

// sequenceBases are the sequence numbers from which tcpi_bytes_acked and tcpi_bytes_received count.
type sequenceBases struct{ send, receive uint32 }

// readSequenceBases returns nil without CAP_NET_ADMIN. Nothing may be on its way to s, and nobody may use it meanwhile.
func readSequenceBases(descriptor int, s *session) (*sequenceBases, error) {
	if unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON) != nil {
		return nil, nil //nolint:nilerr,nilnil // The stream works without them.
	}
	readNext := func(queue int) (uint32, error) {
		selectError := unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_REPAIR_QUEUE, queue)
		next, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_QUEUE_SEQ)
		return uint32(next), errors.Join(selectError, err)
	}
	send, sendError := readNext(repairSendQueue)
	receive, receiveError := readNext(repairReceiveQueue)
	bases := &sequenceBases{send: send - uint32(s.countWrittenSequence()), receive: receive - uint32(s.readBytes)}
	return bases, errors.Join(sendError, receiveError, leaveRepairMode(descriptor))
}

// sendWindowProbe sends the segment that the socket of w would send at its next timeout. The peer answers with its window, and that
// lets the socket continue.
func sendWindowProbe(w *watch, report tcpReport) {
	if w.bases == nil {
		return
	}
	const headerWords, flagACK = 5, 0x10
	segment := binary.BigEndian.AppendUint32(appendSegmentStart(nil, w, w.bases.send+uint32(report.Bytes_acked)-1), w.bases.receive+uint32(report.Bytes_received))
	segment = append(segment, headerWords<<4, flagACK, 0, 0, 0, 0, 0, 0)
	source, destination := w.local.Addr().Unmap(), w.remote.Addr().Unmap()
	// The pseudo-headers of IPv4 and IPv6 have the same sum.
	checksum := computeInternetChecksum(slices.Concat(source.AsSlice(), destination.AsSlice(), []byte{0, unix.IPPROTO_TCP, 0, byte(len(segment))}, segment))
	binary.BigEndian.PutUint16(segment[16:], checksum)
	sendRawPackets(unix.IPPROTO_TCP, source, destination, segment, 1)
}

// reverseBackoff reports whether the retransmission timeout of the socket of w is short now. Linux undoes one doubling for each
// ICMP message that reports the oldest segment as unreachable (RFC 6069), so the agent sends its own host those.
func reverseBackoff(w *watch, report tcpReport) bool {
	if w.bases == nil || report.Backoff <= maxKeptBackoff {
		return w.bases != nil
	}
	const icmpUnreachable, icmpv6Unreachable = 3, 1
	source, destination := w.local.Addr().Unmap(), w.remote.Addr().Unmap()
	// The message quotes the segment's IP header up to its addresses.
	protocol, loopback, message := unix.IPPROTO_ICMPV6, netip.IPv6Loopback(), []byte{icmpv6Unreachable, 0, 0, 0, 0, 0, 0, 0, 6 << 4, 0, 0, 0, 0, 20, unix.IPPROTO_TCP, 64}
	if source.Is4() {
		protocol, loopback, message = unix.IPPROTO_ICMP, loopbackAddress, []byte{icmpUnreachable, 0, 0, 0, 0, 0, 0, 0, 4<<4 | 5, 0, 0, 40, 0, 0, 0, 0, 64, unix.IPPROTO_TCP, 0, 0}
	}
	message = appendSegmentStart(slices.Concat(message, source.AsSlice(), destination.AsSlice()), w, w.bases.send+uint32(report.Bytes_acked))
	if source.Is4() { // Linux computes the checksum of ICMPv6.
		binary.BigEndian.PutUint16(message[2:], computeInternetChecksum(message))
	}
	sendRawPackets(protocol, loopback, loopback, message, int(report.Backoff)-1)
	return queryTCPSocket(w.local, w.remote).Backoff < report.Backoff
}

// appendSegmentStart appends the ports and the sequence number of a segment of the socket of w.
func appendSegmentStart(packet []byte, w *watch, sequence uint32) []byte {
	packet = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(packet, w.local.Port()), w.remote.Port())
	return binary.BigEndian.AppendUint32(packet, sequence)
}

// sendRawPackets sends payload count times. A failure is like the loss of the packets.
func sendRawPackets(protocol int, source, destination netip.Addr, payload []byte, count int) {
	family, from, to := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Addr: source.As16()}), unix.Sockaddr(&unix.SockaddrInet6{Addr: destination.As16()})
	if source.Is4() {
		family, from, to = unix.AF_INET, &unix.SockaddrInet4{Addr: source.As4()}, &unix.SockaddrInet4{Addr: destination.As4()}
	}
	descriptor, err := unix.Socket(family, unix.SOCK_RAW|unix.SOCK_CLOEXEC, protocol)
	if err != nil {
		return
	}
	defer closeDescriptors(descriptor)
	for err = unix.Bind(descriptor, from); err == nil && count > 0; count-- {
		err = unix.Sendto(descriptor, payload, unix.MSG_DONTWAIT, to)
	}
}
