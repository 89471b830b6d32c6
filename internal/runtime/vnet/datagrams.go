package vnet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

const (
	maxDatagramBytes = 1 << 16
	udpHeaderBytes   = 8
	// deliveryTimeout bounds the wait for packets that the kernel has deferred to ksoftirqd.
	deliveryTimeout = 5 * time.Second
)

// captureDatagrams saves the receive queue and the pending error of a UDP socket of process pid.
func captureDatagrams(pid, descriptor int, saved *vnetpb.NativeSocket) error {
	events := pollDescriptor(descriptor, unix.POLLIN|unix.POLLRDHUP, 0)
	if saved.IsReadShutdown = events&unix.POLLRDHUP != 0; events&(unix.POLLIN|unix.POLLERR) == 0 {
		return nil
	}
	switch hasError := events&unix.POLLERR != 0; {
	case hasError && (saved.PeerAddress == nil || hasErrorQueue(descriptor)):
		return fmt.Errorf("%w: a UDP socket with an unread error queue", ErrTransientState)
	case getIntOption(descriptor, unix.SO_REUSEPORT) != 0:
		return fmt.Errorf("%w: an unread datagram on a UDP socket with SO_REUSEPORT", ErrTransientState)
	case hasError:
		// Any read clears the error. Within one namespace, only a closed port causes one.
		saved.IsRefused = getIntOption(descriptor, unix.SO_ERROR) != 0
	}
	var err error
	saved.Datagrams, err = peekDatagrams(descriptor)
	if err == nil && slices.ContainsFunc(saved.Datagrams, func(d *vnetpb.Datagram) bool { return len(d.Payload) == 0 }) {
		// A peek at an offset returns an empty datagram only once, so the next cut needs a new one.
		if saved.Datagrams, err = receiveDatagrams(descriptor, 0); err == nil {
			err = queueDatagrams(pid, descriptor, saved.Datagrams)
		}
	}
	if err == nil && saved.IsRefused {
		err = queueRefusal(pid, descriptor, decodeAddress(saved.PeerAddress))
	}
	if err != nil { // The guest's socket may have changed, and a restart would lead to the same state.
		return fmt.Errorf("capture the datagrams of a UDP socket: %w: %w", err, ErrUnsupported)
	}
	return nil
}

func hasErrorQueue(descriptor int) bool {
	ipv4, _ := unix.GetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_RECVERR)
	ipv6, _ := unix.GetsockoptInt(descriptor, unix.IPPROTO_IPV6, unix.IPV6_RECVERR)
	return ipv4 > 0 || ipv6 > 0
}

// peekDatagrams may stop after an empty datagram.
func peekDatagrams(descriptor int) (datagrams []*vnetpb.Datagram, err error) {
	// The guest may have peeked at the first one.
	if length, _, err := unix.Recvfrom(descriptor, []byte{0}, unix.MSG_PEEK|unix.MSG_DONTWAIT); err == nil && length == 0 {
		return []*vnetpb.Datagram{{}}, nil
	}
	err = runWithOption(descriptor, unix.SO_PEEK_OFF, 0, func() (err error) {
		datagrams, err = receiveDatagrams(descriptor, unix.MSG_PEEK)
		return err
	})
	return datagrams, err
}

func receiveDatagrams(descriptor, flags int) ([]*vnetpb.Datagram, error) {
	var datagrams []*vnetpb.Datagram
	buffer := make([]byte, maxDatagramBytes)
	for {
		length, source, err := unix.Recvfrom(descriptor, buffer, flags|unix.MSG_DONTWAIT)
		if errors.Is(err, unix.EAGAIN) || err == nil && source == nil {
			return datagrams, nil
		} else if err != nil {
			return nil, err
		}
		datagrams = append(datagrams, &vnetpb.Datagram{Source: encodeAddress(convertFromSockaddr(source)), Payload: slices.Clone(buffer[:length])})
	}
}

// getPacketAddresses returns the addresses of a packet from source to a socket, without IPv4 mapping.
func getPacketAddresses(descriptor int, source netip.AddrPort) (from, to netip.AddrPort) {
	local := getLocalAddress(descriptor)
	destination := local.Addr().Unmap()
	if destination.IsUnspecified() {
		destination = source.Addr().Unmap()
	}
	return netip.AddrPortFrom(source.Addr().Unmap(), source.Port()), netip.AddrPortFrom(destination, local.Port())
}

func encodeUDPHeader(from, to netip.AddrPort, payloadBytes int) []byte {
	header, _ := binary.Append(nil, binary.BigEndian, [4]uint16{from.Port(), to.Port(), uint16(udpHeaderBytes + payloadBytes)})
	return header
}

// sendRawPacket sends an IP payload within the network namespace of process pid.
func sendRawPacket(pid, protocol int, from, to netip.Addr, payload []byte) error {
	family := unix.AF_INET6
	if from.Is4() {
		family = unix.AF_INET
	}
	sender, err := createSocketInNamespace(pid, family, unix.SOCK_RAW, protocol)
	if err != nil {
		return err
	}
	defer closeDescriptors(sender)
	if family == unix.AF_INET6 && protocol == unix.IPPROTO_UDP { // Only IPv4 accepts a datagram without a checksum.
		const checksumOffset = 6
		err = unix.SetsockoptInt(sender, unix.IPPROTO_IPV6, unix.IPV6_CHECKSUM, checksumOffset)
	}
	if err := errors.Join(err, unix.Bind(sender, convertToSockaddr(netip.AddrPortFrom(from, 0)))); err != nil {
		return err
	}
	return unix.Sendto(sender, payload, 0, convertToSockaddr(netip.AddrPortFrom(to, 0)))
}

// queueDatagrams fills the empty receive queue of a bound socket. It sends raw packets, because a
// source port may be in use.
func queueDatagrams(pid, descriptor int, datagrams []*vnetpb.Datagram) error {
	if len(datagrams) == 0 {
		return nil
	}
	// The kernel may account more memory for the new packets. It doubles the size that it is given.
	size := getIntOption(descriptor, unix.SO_RCVBUF)
	if err := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, size); err != nil {
		return err
	}
	for _, datagram := range datagrams {
		from, to := getPacketAddresses(descriptor, decodeAddress(datagram.Source))
		previousBytes := readQueuedMemory(descriptor)
		packet := append(encodeUDPHeader(from, to, len(datagram.Payload)), datagram.Payload...)
		if err := sendRawPacket(pid, unix.IPPROTO_UDP, from.Addr(), to.Addr(), packet); err != nil {
			return fmt.Errorf("send a datagram from %s to %s: %w", from, to, err)
		}
		for start := time.Now(); readQueuedMemory(descriptor) == previousBytes; time.Sleep(queuePollPeriod) {
			if time.Since(start) > deliveryTimeout {
				return fmt.Errorf("a datagram from %s did not reach %s within %s", from, to, deliveryTimeout)
			}
		}
	}
	return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, size/2)
}

// readQueuedMemory returns the first field of SO_MEMINFO, which grows with each queued packet.
func readQueuedMemory(descriptor int) int { return getIntOption(descriptor, unix.SO_MEMINFO) }

// queueRefusal makes ECONNREFUSED the pending error of a connected socket, with the ICMP message
// "port unreachable". That message quotes the headers of the refused packet.
func queueRefusal(pid, descriptor int, peerAddress netip.AddrPort) error {
	peer, local := getPacketAddresses(descriptor, peerAddress)
	quote := slices.Concat(local.Addr().AsSlice(), peer.Addr().AsSlice(), encodeUDPHeader(local, peer, 0))
	protocol, message := unix.IPPROTO_ICMPV6, slices.Concat([]byte{0: 1, 1: 4, 8: 0x60, 13: udpHeaderBytes, 14: unix.IPPROTO_UDP, 15: 64}, quote)
	if peer.Addr().Is4() {
		protocol, message = unix.IPPROTO_ICMP, slices.Concat([]byte{0: 3, 1: 3, 8: 0x45, 11: 20 + udpHeaderBytes, 16: 64, 17: unix.IPPROTO_UDP, 19: 0}, quote)
		binary.BigEndian.PutUint16(message[2:], computeInternetChecksum(message))
	}
	if err := sendRawPacket(pid, protocol, peer.Addr(), local.Addr(), message); err != nil {
		return fmt.Errorf("send an ICMP error to %s: %w", local, err)
	}
	for start := time.Now(); pollDescriptor(descriptor, 0, readinessPollTimeout)&unix.POLLERR == 0; {
		if time.Since(start) > deliveryTimeout {
			return fmt.Errorf("an ICMP error did not reach %s within %s", local, deliveryTimeout)
		}
	}
	return nil
}

// computeInternetChecksum requires an even length.
func computeInternetChecksum(data []byte) uint16 {
	var sum uint32
	for word := range slices.Chunk(data, 2) {
		sum += uint32(binary.BigEndian.Uint16(word))
		sum = sum&0xffff + sum>>16
	}
	return ^uint16(sum)
}
