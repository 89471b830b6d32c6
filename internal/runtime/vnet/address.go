package vnet

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
	"github.com/gang-cluster/gang/internal/runtime/vnet/rankaddress"
)

var loopbackAddress = netip.MustParseAddr("127.0.0.1")

// GetRankAddress returns the virtual address of rank, which must be below 65534.
func GetRankAddress(rank int) netip.Addr { return rankaddress.GetAddress(rank) }

// GetRankHostname returns the host name that rank sees.
func GetRankHostname(rank int) string {
	return "rank-" + strconv.Itoa(rank)
}

// getAddressRank returns -1 for an address outside the virtual network.
func getAddressRank(address netip.Addr) int { return rankaddress.GetRank(address) }

// parseSockaddr decodes a struct sockaddr_in.
func parseSockaddr(data []byte) (netip.AddrPort, error) {
	if len(data) < unix.SizeofSockaddrInet4 {
		return netip.AddrPort{}, unix.EINVAL
	}
	if binary.NativeEndian.Uint16(data) != unix.AF_INET {
		return netip.AddrPort{}, unix.EAFNOSUPPORT
	}
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(data[4:])), binary.BigEndian.Uint16(data[2:])), nil
}

// formatSockaddr encodes a struct sockaddr_in.
func formatSockaddr(address netip.AddrPort) []byte {
	data := make([]byte, unix.SizeofSockaddrInet4)
	binary.NativeEndian.PutUint16(data, unix.AF_INET)
	binary.BigEndian.PutUint16(data[2:], address.Port())
	copy(data[4:], address.Addr().AsSlice())
	return data
}

func convertToSockaddr(address netip.AddrPort) unix.Sockaddr {
	if address.Addr().Is4() {
		return &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}
	}
	return &unix.SockaddrInet6{Addr: address.Addr().As16(), Port: int(address.Port())}
}

// convertFromSockaddr returns the zero value for a family other than AF_INET and AF_INET6.
func convertFromSockaddr(address unix.Sockaddr) netip.AddrPort {
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(address.Addr), uint16(address.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(address.Addr), uint16(address.Port))
	}
	return netip.AddrPort{}
}

func encodeAddress(address netip.AddrPort) *vnetpb.Address {
	return &vnetpb.Address{Ip: address.Addr().AsSlice(), Port: uint32(address.Port())}
}

func decodeAddress(address *vnetpb.Address) netip.AddrPort {
	ip, _ := netip.AddrFromSlice(address.GetIp())
	return netip.AddrPortFrom(ip, uint16(address.GetPort()))
}

// FormatHostEntries returns the lines of /etc/hosts for all VMs of a job but the one with index ownIndex.
// A VM has the name of its first rank.
func FormatHostEntries(rankCount, ranksPerVM, ownIndex int) string {
	var entries []byte
	for index := 0; index*ranksPerVM < rankCount; index++ {
		if index != ownIndex {
			entries = fmt.Appendf(entries, "%s %s\n", GetRankAddress(index), GetRankHostname(index*ranksPerVM))
		}
	}
	return string(entries)
}
