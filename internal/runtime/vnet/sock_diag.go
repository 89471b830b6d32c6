package vnet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	attributeTCPInfo = 2 // INET_DIAG_INFO
	// The layout of struct inet_diag_msg.
	stateOffset, cookieOffset, receiveQueueOffset, sendQueueOffset, diagMessageBytes = 1, 44, 56, 60, 72
)

// diagRequest is a struct nlmsghdr followed by a struct inet_diag_req_v2.
type diagRequest struct {
	Header                      unix.NlMsghdr
	Family, Protocol            uint8
	Extensions                  uint8
	_                           uint8
	States                      uint32
	LocalPort, RemotePort       [2]byte
	LocalAddress, RemoteAddress [16]byte
	_                           uint32
	Cookie                      uint64
}

// tcpReport is what sock_diag reports about a TCP socket. All fields are zero if there is no such socket.
type tcpReport struct {
	tcpCounters
	cookie uint64
}

func newTCPReport() tcpReport { return tcpReport{tcpCounters: tcpCounters{TCPInfo: &unix.TCPInfo{}}} }

func openDiagSocket() (int, error) {
	return unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
}

// subscribeToDestroyedSockets returns a socket that receives a report on each TCP socket that the kernel destroys
// or, with isFiltered, only on those that have more than one unacknowledged byte.
func subscribeToDestroyedSockets(isFiltered bool) (int, error) {
	const (
		groups      = 1<<0 | 1<<2 // SKNLGRP_INET_TCP_DESTROY and SKNLGRP_INET6_TCP_DESTROY
		bufferBytes = 64 << 20    // About 100,000 reports, which are read once a second or more often.
	)
	netlink, err := openDiagSocket()
	if err != nil {
		return -1, fmt.Errorf("subscribe to sock_diag: %w", err)
	}
	if isFiltered {
		filter := []unix.SockFilter{ // A load swaps the bytes, so the mask omits the count's lowest bit.
			{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: unix.SizeofNlMsghdr + sendQueueOffset},
			{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: 0xfeffffff, Jf: 1},
			{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
			{Code: unix.BPF_RET | unix.BPF_K},
		}
		err = unix.SetsockoptSockFprog(netlink, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
	}
	if err := errors.Join(err, unix.Bind(netlink, &unix.SockaddrNetlink{Groups: groups})); err != nil {
		closeDescriptors(netlink)
		return -1, fmt.Errorf("subscribe to sock_diag: %w", err)
	}
	if unix.SetsockoptInt(netlink, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, bufferBytes) != nil {
		_ = unix.SetsockoptInt(netlink, unix.SOL_SOCKET, unix.SO_RCVBUF, bufferBytes)
	}
	// Only a query makes the kernel load the module tcp_diag, which fills in the reports.
	queryTCPSocket(netip.AddrPortFrom(loopbackAddress, 0), netip.AddrPortFrom(loopbackAddress, 0))
	return netlink, nil
}

// readTCPReports passes on the reports of all queued datagrams. isComplete is false if the kernel has dropped some.
func readTCPReports(netlink int, handle func(tcpReport)) (isComplete bool) {
	var buffer [8192]byte // The kernel fills no larger datagram than the reads have asked for.
	for isComplete = true; ; {
		count, err := unix.Read(netlink, buffer[:])
		if errors.Is(err, unix.ENOBUFS) {
			isComplete = false
			continue
		}
		if err != nil {
			return isComplete
		}
		messages, _ := syscall.ParseNetlinkMessage(buffer[:count])
		for _, message := range messages {
			if message.Header.Type == unix.SOCK_DIAG_BY_FAMILY && len(message.Data) >= diagMessageBytes {
				handle(parseTCPReport(message.Data))
			}
		}
	}
}

// parseTCPReport decodes a struct inet_diag_msg with its attributes.
func parseTCPReport(message []byte) tcpReport {
	report := newTCPReport()
	for attributes := message[diagMessageBytes:]; len(attributes) >= unix.SizeofNlAttr; {
		length := min(max(int(binary.NativeEndian.Uint16(attributes)), unix.SizeofNlAttr), len(attributes))
		if binary.NativeEndian.Uint16(attributes[2:]) == attributeTCPInfo {
			copy(unsafe.Slice((*byte)(unsafe.Pointer(report.TCPInfo)), unix.SizeofTCPInfo), attributes[unix.SizeofNlAttr:length])
		}
		attributes = attributes[min((length+unix.NLA_ALIGNTO-1)&^(unix.NLA_ALIGNTO-1), len(attributes)):]
	}
	report.State, report.cookie = message[stateOffset], binary.NativeEndian.Uint64(message[cookieOffset:])
	report.unreadBytes = uint64(binary.NativeEndian.Uint32(message[receiveQueueOffset:]))
	report.unacknowledgedBytes = uint64(binary.NativeEndian.Uint32(message[sendQueueOffset:]))
	return report
}

// send passes on the reports that answer the request. A kernel without sock_diag has none.
func (r diagRequest) send(flags uint16, handle func(tcpReport)) {
	r.Protocol, r.Extensions, r.Cookie = unix.IPPROTO_TCP, 1<<(attributeTCPInfo-1), math.MaxUint64
	r.Header = unix.NlMsghdr{Len: uint32(binary.Size(r)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST | flags}
	message, _ := binary.Append(nil, binary.NativeEndian, r) // All fields have a fixed size.
	if netlink, err := openDiagSocket(); err == nil {
		defer closeDescriptors(netlink)
		_, _ = unix.Write(netlink, message) // The kernel answers within the write, and continues a dump within each read.
		readTCPReports(netlink, handle)
	}
}

// queryTCPSocket reports on the TCP socket with these addresses. A socket whose connection has ended has none.
func queryTCPSocket(local, remote netip.AddrPort) tcpReport {
	request := diagRequest{Family: unix.AF_INET6, States: math.MaxUint32}
	if local.Addr().Unmap().Is4() {
		request.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(request.LocalPort[:], local.Port())
	binary.BigEndian.PutUint16(request.RemotePort[:], remote.Port())
	copy(request.LocalAddress[:], local.Addr().Unmap().AsSlice())
	copy(request.RemoteAddress[:], remote.Addr().Unmap().AsSlice())
	result := newTCPReport()
	request.send(0, func(report tcpReport) { result = report })
	return result
}

// listTCPSockets reports on the TCP sockets whose states have their bits in stateMask.
func listTCPSockets(stateMask uint32) (reports []tcpReport) {
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		diagRequest{Family: family, States: stateMask}.send(unix.NLM_F_DUMP, func(report tcpReport) { reports = append(reports, report) })
	}
	return reports
}
