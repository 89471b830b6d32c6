package vnet

import (
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

// The virtual ports of connecting sockets and of sockets bound to port 0 come from separate ranges.
const (
	firstConnectPort = 32768
	firstBindPort    = 49152
	portRangeSize    = 16384
)

// connectStream replaces an unconnected TCP socket with one end of a new stream. It completes
// synchronously, also for a non-blocking socket, as connect may.
func (e *Endpoint) connectStream(call socketCall) error {
	s, err := e.buildStream(call)
	if err != nil {
		return err
	}
	// The peer can shut the stream down before this guest has the socket.
	e.mu.Lock()
	e.injecting[s.end] = true
	e.mu.Unlock()
	defer func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		delete(e.injecting, s.end)
	}()
	e.dialAheadOfGuest(e.job.getPlacement()[s.peerRank])
	connect := &vnetpb.ConnectRequest{
		StreamId:    s.end.id,
		SourceRank:  uint32(e.rank),
		Source:      encodeAddress(s.local),
		Destination: encodeAddress(s.peer),
	}
	request := &vnetpb.Request{Rank: uint32(s.peerRank), Kind: &vnetpb.Request_Connect{Connect: connect}}
	opened, err := e.openSocket(e.ctx, request, func(peer *Endpoint, takeSocket socketSource) (vnetpb.Status, error) {
		return peer.admitStream(connect, takeSocket)
	})
	if err != nil {
		return fmt.Errorf("connect to rank %d: %w", s.peerRank, err)
	}
	if opened.status != vnetpb.Status_STATUS_OK {
		return unix.ECONNREFUSED
	}
	defer closeDescriptors(opened.socket.descriptor)
	if err := s.options.applyToStream(opened.socket.descriptor); err != nil {
		return err
	}
	e.mu.Lock()
	e.attachSocketLocked(s, opened.socket)
	e.mu.Unlock()
	return e.replaceSocket(call, opened.socket.descriptor)
}

func (e *Endpoint) buildStream(call socketCall) (*stream, error) {
	peer, err := call.readInetAddress()
	if err != nil {
		return nil, err
	}
	if peer.Addr().IsUnspecified() {
		peer = netip.AddrPortFrom(loopbackAddress, peer.Port())
	}
	peerRank, localAddress := getAddressRank(peer.Addr()), GetRankAddress(e.rank)
	if peer.Addr().IsLoopback() {
		peerRank, localAddress = e.rank, loopbackAddress
	}
	if peerRank < 0 || peerRank >= len(e.job.getPlacement()) {
		return nil, unix.ENETUNREACH
	}
	e.mu.Lock()
	e.connectCount++
	serial := e.connectCount
	e.mu.Unlock()
	localPort := getLocalAddress(call.descriptor).Port()
	if localPort == 0 {
		localPort = uint16(firstConnectPort + serial%portRangeSize)
	}
	return &stream{
		end:      streamEnd{id: uint64(e.rank)<<32 | uint64(serial), isInitiator: true},
		peerRank: peerRank,
		local:    netip.AddrPortFrom(localAddress, localPort),
		peer:     peer,
		options:  readOptions(call.descriptor),
	}, nil
}

// bindPort binds a TCP socket in the guest's network namespace. The kernel there does not know the
// ports of listeners, because their sockets were replaced.
func (e *Endpoint) bindPort(call socketCall) error {
	address, err := call.readInetAddress()
	if err != nil {
		return err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.bindPortLocked(call.descriptor, address)
}

func (e *Endpoint) bindPortLocked(descriptor int, address netip.AddrPort) error {
	if address.Port() != 0 {
		if e.findListenerLocked(address) != nil {
			return unix.EADDRINUSE
		}
		return unix.Bind(descriptor, convertToSockaddr(address))
	}
	for range portRangeSize {
		e.bindCount++
		port := uint16(firstBindPort + e.bindCount%portRangeSize)
		if err := e.bindPortLocked(descriptor, netip.AddrPortFrom(address.Addr(), port)); !errors.Is(err, unix.EADDRINUSE) {
			return err
		}
	}
	return unix.EADDRINUSE
}

func getLocalAddress(descriptor int) netip.AddrPort {
	address, _ := unix.Getsockname(descriptor)
	return convertFromSockaddr(address)
}
