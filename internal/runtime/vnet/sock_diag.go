package vnet

import (
	"encoding/binary"
	"math"
	"net/netip"

	"golang.org/x/sys/unix"
)

// diagRequest is a struct nlmsghdr followed by a struct inet_diag_req_v2.
type diagRequest struct {
	Header                      unix.NlMsghdr
	Family, Protocol            uint8
	_                           [2]uint8
	States                      uint32
	LocalPort, RemotePort       [2]byte
	LocalAddress, RemoteAddress [16]byte
	_                           uint32
	Cookie                      uint64
}

// getTCPState returns the state of the TCP socket with these addresses, or 0 if there is none or the
// kernel lacks sock_diag.
func getTCPState(local, remote netip.AddrPort) uint8 {
	request := diagRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: math.MaxUint32, Cookie: math.MaxUint64}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if local.Addr().Unmap().Is4() {
		request.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(request.LocalPort[:], local.Port())
	binary.BigEndian.PutUint16(request.RemotePort[:], remote.Port())
	copy(request.LocalAddress[:], local.Addr().Unmap().AsSlice())
	copy(request.RemoteAddress[:], remote.Addr().Unmap().AsSlice())
	message, err := binary.Append(nil, binary.NativeEndian, request)
	if err != nil {
		return 0
	}

	netlink, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0
	}
	defer closeDescriptors(netlink)
	if _, err := unix.Write(netlink, message); err != nil {
		return 0
	}
	// The kernel answers within the write. Only the type and idiag_state matter.
	const typeOffset, stateOffset = 4, unix.SizeofNlMsghdr + 1
	var response [stateOffset + 1]byte
	if _, err := unix.Read(netlink, response[:]); err != nil {
		return 0
	}
	if binary.NativeEndian.Uint16(response[typeOffset:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0
	}
	return response[stateOffset]
}
