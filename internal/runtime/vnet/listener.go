package vnet

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

const (
	// maxBacklogLength replaces the guest's backlog argument. Further connections are refused.
	maxBacklogLength = 16384
	// A blocked call is checked for signals at these periods.
	idleInterruptPeriod   = 20 * time.Millisecond
	freezeInterruptPeriod = 100 * time.Microsecond
)

// listener is a guest's listening socket. The guest holds one end of a socket pair, which has one
// unread byte for each waiting connection, so that poll and edge-triggered epoll work natively.
type listener struct {
	fileID          uint64
	address         netip.AddrPort
	agentEnd        *os.File
	agentDescriptor int // Valid while the listener is in Endpoint.listeners.

	// The remaining fields are guarded by Endpoint.mu.
	options         optionSet
	backlog         []*stream
	isShutDown      bool
	unreadByteCount int
}

func (e *Endpoint) startListener(call socketCall) error {
	guestEnd, err := e.createListener(call.descriptor)
	if err != nil {
		return err
	}
	defer closeDescriptors(guestEnd.descriptor)
	return e.replaceSocket(call, guestEnd.descriptor)
}

func (e *Endpoint) createListener(native int) (*socket, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if address := getLocalAddress(native); address.Port() == 0 {
		if err := e.bindPortLocked(native, address); err != nil {
			return nil, err
		}
	}
	l := &listener{address: getLocalAddress(native), options: readOptions(native)}
	if e.findListenerLocked(l.address) != nil {
		return nil, unix.EADDRINUSE
	}
	return e.addListenerLocked(l)
}

// addListenerLocked returns the guest's end. The listener is removed when that end is closed.
func (e *Endpoint) addListenerLocked(l *listener) (*socket, error) {
	if err := e.ctx.Err(); err != nil {
		return nil, err
	}
	pair, err := createSocketPair()
	if err != nil {
		return nil, err
	}
	// A freeze reads the timeout of accept from the guest's end.
	timeout := optionSet{}
	if value := l.options[receiveTimeoutKey]; value != nil {
		timeout[receiveTimeoutKey] = value
	}
	if err := errors.Join(unix.SetNonblock(pair[0].descriptor, true), timeout.applyToStream(pair[1].descriptor)); err != nil {
		closeDescriptors(pair[0].descriptor, pair[1].descriptor)
		return nil, fmt.Errorf("configure listener %s: %w", l.address, err)
	}
	l.fileID, l.agentDescriptor, l.agentEnd = pair[1].fileID, pair[0].descriptor, os.NewFile(uintptr(pair[0].descriptor), "listener")
	e.listeners[l.fileID] = l
	e.signalListenerLocked(l)
	e.goroutines.Go(func() {
		_, _ = io.Copy(io.Discard, l.agentEnd)
		e.mu.Lock()
		defer e.mu.Unlock()
		e.removeListenerLocked(l)
	})
	return pair[1], nil
}

// createSocketPair returns nil sockets with an error.
func createSocketPair() (pair [2]*socket, err error) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return pair, fmt.Errorf("create a socket pair: %w", err)
	}
	for i, descriptor := range descriptors {
		fileID, statError := getFileID(descriptor)
		pair[i] = &socket{descriptor: descriptor, fileID: fileID}
		// Autobinding keeps a guest from claiming an abstract name in the host's network namespace.
		err = errors.Join(err, statError, unix.Bind(descriptor, &unix.SockaddrUnix{}))
	}
	if err != nil {
		closeDescriptors(descriptors[:]...)
		return [2]*socket{}, fmt.Errorf("configure a socket pair: %w", err)
	}
	return pair, nil
}

// findListenerLocked returns the open listener whose address overlaps address, or nil.
func (e *Endpoint) findListenerLocked(address netip.AddrPort) *listener {
	for _, l := range e.listeners {
		overlaps := l.address.Addr() == address.Addr() || l.address.Addr().IsUnspecified() || address.Addr().IsUnspecified()
		if overlaps && l.address.Port() == address.Port() && !l.isShutDown && pollDescriptor(l.agentDescriptor, 0, 0) == 0 {
			return l
		}
	}
	return nil
}

// signalListenerLocked makes the guest's end readable if accept would not block.
func (e *Endpoint) signalListenerLocked(l *listener) {
	for e.listeners[l.fileID] == l && (l.unreadByteCount < len(l.backlog) || l.isShutDown && l.unreadByteCount == 0) {
		// Some hundred bytes fill the buffer. The write fails if the guest has closed its end.
		if rest, err := sendAvailable(l.agentDescriptor, []byte{0}, 0); err != nil || len(rest) > 0 {
			break
		}
		l.unreadByteCount++
	}
	e.broadcastChangeLocked()
}

func (e *Endpoint) shutDownListener(l *listener, how int) {
	if how != unix.SHUT_WR {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.shutDownListenerLocked(l)
	}
}

func (e *Endpoint) shutDownListenerLocked(l *listener) {
	for _, s := range l.backlog {
		// Linux resets these connections. That clears the socket's counters, so its final report must not count.
		e.job.host.monitor.remove(s.connection)
		if descriptor, err := e.sockets.take(s.fileID); err == nil {
			_ = unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}) // Every socket has the option.
			closeDescriptors(descriptor)
		}
		e.removeStreamLocked(s)
	}
	l.backlog, l.isShutDown = nil, true
	e.signalListenerLocked(l)
}

func (e *Endpoint) removeListenerLocked(l *listener) {
	delete(e.listeners, l.fileID)
	e.shutDownListenerLocked(l)
	l.agentEnd.Close()
}

// admitStream appends a new stream to a backlog. takeSocket acknowledges it to the initiator; that
// happens under e.mu, so that neither a cut nor the guest can see the stream in between.
func (e *Endpoint) admitStream(connect *vnetpb.ConnectRequest, takeSocket socketSource) (vnetpb.Status, error) {
	s := &stream{
		end:         streamEnd{id: connect.StreamId},
		peerRank:    int(connect.SourceRank),
		local:       decodeAddress(connect.Destination),
		peer:        decodeAddress(connect.Source),
		isInBacklog: true,
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.ctx.Err() != nil {
		return vnetpb.Status_STATUS_NOT_READY, nil
	}
	l := e.findListenerLocked(s.local)
	if l == nil || len(l.backlog) >= maxBacklogLength {
		return vnetpb.Status_STATUS_REFUSED, nil
	}
	kernelSocket, err := takeSocket(nil)
	if err != nil {
		return vnetpb.Status_STATUS_UNSPECIFIED, err
	}
	s.options = l.options
	if err := s.options.applyToStream(kernelSocket.descriptor); err != nil {
		e.job.host.discardSocket(kernelSocket)
		return vnetpb.Status_STATUS_UNSPECIFIED, err
	}
	e.attachSocketLocked(s, kernelSocket)
	e.sockets.put(kernelSocket.fileID, kernelSocket.descriptor)
	l.backlog = append(l.backlog, s)
	e.signalListenerLocked(l)
	return vnetpb.Status_STATUS_OK, nil
}

func (e *Endpoint) acceptStream(call socketCall, l *listener, flags int) (int, error) {
	if flags&^(unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC) != 0 {
		return 0, unix.EINVAL
	}
	s, descriptor, err := e.waitForStream(call, l)
	if err != nil {
		return 0, err
	}
	number, err := injectAcceptedStream(call, s, descriptor, flags)
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.injecting, s.end)
	if err != nil && !l.isShutDown { // The guest may free a descriptor and call accept again.
		s.isInBacklog, l.backlog = true, slices.Insert(l.backlog, 0, s)
		e.sockets.put(s.fileID, descriptor)
		e.signalListenerLocked(l)
		return 0, err
	}
	closeDescriptors(descriptor)
	return number, err
}

func injectAcceptedStream(call socketCall, s *stream, descriptor, flags int) (int, error) {
	if call.arguments[1] != 0 {
		if err := call.writeAddress(s.peer); err != nil {
			return 0, err
		}
	}
	if err := unix.SetNonblock(descriptor, flags&unix.SOCK_NONBLOCK != 0); err != nil {
		return 0, err
	}
	return call.addDescriptor(descriptor, flags&unix.SOCK_CLOEXEC != 0)
}

// waitForStream removes the oldest stream from the backlog, and blocks as accept would.
func (e *Endpoint) waitForStream(call socketCall, l *listener) (*stream, int, error) {
	for start := time.Now(); ; {
		e.mu.Lock()
		s, descriptor, err := e.popBacklogLocked(call, l)
		timeout, changed := l.options.getReceiveTimeout(), e.changed
		e.mu.Unlock()
		if s != nil || err != nil {
			return s, descriptor, err
		}
		if isNonblocking(call.descriptor) || timeout > 0 && time.Since(start) >= timeout {
			return nil, -1, unix.EAGAIN
		}
		if err := e.waitInterruptibly(call.notification, changed); err != nil {
			return nil, -1, err
		}
	}
}

// popBacklogLocked returns no stream and no error if the backlog is empty.
func (e *Endpoint) popBacklogLocked(call socketCall, l *listener) (*stream, int, error) {
	if err := e.ctx.Err(); err != nil {
		return nil, -1, err
	}
	if l.isShutDown {
		return nil, -1, unix.EINVAL
	}
	if len(l.backlog) == 0 {
		return nil, -1, nil
	}
	s := l.backlog[0]
	descriptor, err := e.sockets.take(s.fileID)
	if err != nil {
		return nil, -1, err
	}
	s.isInBacklog, e.injecting[s.end], l.backlog = false, true, l.backlog[1:]
	if l.unreadByteCount > len(l.backlog) {
		_, _, _ = unix.Recvfrom(call.descriptor, []byte{0}, unix.MSG_DONTWAIT)
		l.unreadByteCount--
	}
	return s, descriptor, nil
}

// waitInterruptibly waits briefly, or until changed is closed. It returns errRestartSyscall if the
// thread must handle a signal or stop for a freeze; the kernel then repeats the call.
func (e *Endpoint) waitInterruptibly(n *notification, changed <-chan struct{}) error {
	if err := n.checkValid(); err != nil {
		return err
	}
	if n.isInterrupted() {
		return errRestartSyscall
	}
	period := idleInterruptPeriod
	e.mu.Lock()
	if e.freezeCount > 0 {
		period = freezeInterruptPeriod
	}
	e.mu.Unlock()
	select {
	case <-changed:
	case <-time.After(period):
	case <-e.ctx.Done():
	}
	return e.ctx.Err()
}
