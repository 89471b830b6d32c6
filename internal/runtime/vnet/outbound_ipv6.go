package vnet

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/sys/unix"
)

// Java and ZeroMQ reach IPv4 servers through IPv6 sockets, with addresses such as ::ffff:192.0.2.1.

// The offsets of sin6_port and sin6_addr in struct sockaddr_in6.
const ipv6PortOffset, ipv6AddressOffset = 2, 8

func isIPv6Socket(descriptor int) bool {
	return getIntOption(descriptor, unix.SO_DOMAIN) == unix.AF_INET6
}

func mapToIPv6(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16(address.Addr().As16()), address.Port())
}

// readIPv4Destination returns an error if the argument of connect is no IPv4 address that its socket can reach.
func readIPv4Destination(call socketCall, family int) (netip.AddrPort, error) {
	if family == unix.AF_INET {
		return call.readInetAddress()
	}
	data, err := call.readSockaddr()
	if err != nil {
		return netip.AddrPort{}, err
	}
	isV6Only, _ := unix.GetsockoptInt(call.descriptor, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY)
	if len(data) < ipv6AddressOffset+16 || binary.NativeEndian.Uint16(data) != unix.AF_INET6 || isV6Only != 0 {
		return netip.AddrPort{}, unix.ENETUNREACH
	}
	address := netip.AddrFrom16([16]byte(data[ipv6AddressOffset:]))
	if !address.Is4In6() {
		return netip.AddrPort{}, unix.ENETUNREACH
	}
	return netip.AddrPortFrom(address.Unmap(), binary.BigEndian.Uint16(data[ipv6PortOffset:])), nil
}

// formatAddress encodes address for the family of the guest's socket.
func (r *relay) formatAddress(address netip.AddrPort) []byte {
	if !r.isIPv6 {
		return formatSockaddr(address)
	}
	data := make([]byte, unix.SizeofSockaddrInet6)
	binary.NativeEndian.PutUint16(data, unix.AF_INET6)
	binary.BigEndian.PutUint16(data[ipv6PortOffset:], address.Port())
	copy(data[ipv6AddressOffset:], mapToIPv6(address).Addr().AsSlice())
	return data
}
