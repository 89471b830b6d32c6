package vnet

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/destination"
	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

// A guest's socket for the outside is connected to a relay, over the loopback interface of the guest's own
// network namespace. The relay exchanges its bytes with the job's gateway by offset, so another host can take over.

const (
	// attemptLifetime is how long the connection of an interrupted connect waits for the call's restart.
	attemptLifetime = time.Minute
	// localConnectTimeout bounds a handshake over loopback.
	localConnectTimeout = 30 * time.Second
	attemptPollPeriod   = 2 * time.Millisecond
)

// OutboundConfig is a job's access to the outside. The zero value gives none.
type OutboundConfig struct {
	Destinations destination.List
	// CallGateway fails only once its context has ended.
	CallGateway func(context.Context, *vnetpb.GatewayRequest) (*vnetpb.GatewayResponse, error)
}

// Outbound holds one VM's connections to the outside.
type Outbound struct {
	config     OutboundConfig
	address    netip.Addr
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	// mu also guards the fields of each relay.
	mu sync.Mutex
	// isFrozen stops all requests to the gateway, because another host may continue from a capture.
	isFrozen bool
	// changed is signaled when a relay has finished sending.
	changed *sync.Cond
	// relays is indexed by the ID of the guest's socket, and attempts by that and the destination.
	relays      map[uint64]*relay
	attempts    map[attemptKey]*attempt
	hasResolver bool
}

type attemptKey struct {
	fileID uint64
	peer   netip.AddrPort
}

// attempt is the opening of a connection. It outlasts a connect that a signal or a freeze interrupts.
type attempt struct {
	connectionID uint64
	// done is closed once errno is set, and claimed when a connect has taken the result.
	done, claimed chan struct{}
	errno         unix.Errno
}

// NewOutbound takes the address of the VM.
func NewOutbound(config OutboundConfig, address netip.Addr) *Outbound {
	o := &Outbound{config: config, address: address, relays: map[uint64]*relay{}, attempts: map[attemptKey]*attempt{}}
	o.ctx, o.cancel = context.WithCancel(context.Background())
	o.changed = sync.NewCond(&o.mu)
	return o
}

// Stop ends all relays without telling the gateway. It must precede the kill of a guest that may continue
// elsewhere, whose closed sockets would otherwise look like the end of its messages.
func (o *Outbound) Stop() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.cancel()
	o.wakeAllLocked()
}

// PrepareKill precedes the kill of a guest that continues nowhere. The relays send what it has written, and then
// reset each connection that only the kill closes.
func (o *Outbound) PrepareKill() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, r := range o.relays {
		r.isGuestReset = r.isGuestReset || !r.hasGuestEnded
	}
	o.isFrozen = false
	o.wakeAllLocked()
}

// Close calls Stop, and resets the guest's connections.
func (o *Outbound) Close() {
	o.Stop()
	o.mu.Lock()
	var sockets []*os.File
	for _, r := range o.relays {
		sockets = append(sockets, r.socket)
	}
	o.mu.Unlock()
	for _, socket := range sockets {
		_ = socket.Close() // It may be nil or closed.
	}
	o.goroutines.Wait()
}

func (o *Outbound) wakeAllLocked() {
	o.changed.Broadcast()
	for _, r := range o.relays {
		r.changed.Broadcast()
	}
}

func (o *Outbound) setFrozen(isFrozen bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.isFrozen = isFrozen
	o.wakeAllLocked()
}

// IsFlushed reports whether the gateway has sent all that a guest which has exited wrote, or never will.
func (o *Outbound) IsFlushed() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, r := range o.relays {
		if !r.hasFinishedSending && o.ctx.Err() == nil {
			return false
		}
	}
	return true
}

// executeCall returns errRunNatively for a call that does not concern the outside.
func (o *Outbound) executeCall(call socketCall) error {
	if len(o.config.Destinations) == 0 {
		return errRunNatively
	}
	family := getIntOption(call.descriptor, unix.SO_DOMAIN)
	if family != unix.AF_INET && family != unix.AF_INET6 {
		return errRunNatively
	}
	if isUDPSocket(call.descriptor) {
		// A resolver binds or connects its socket before its first query.
		o.startResolver(func() (int, error) { return createSocketBeside(call.descriptor, unix.SOCK_DGRAM) })
		return errRunNatively
	}
	fileID, err := getFileID(call.descriptor)
	if err != nil {
		return fmt.Errorf("identify a socket: %w", err)
	}
	o.mu.Lock()
	r := o.relays[fileID]
	o.mu.Unlock()
	switch {
	case r == nil && call.number == unix.SYS_CONNECT:
		if peer, err := readIPv4Destination(call, family); err == nil && o.config.Destinations.Allows(peer) {
			return o.connect(call, attemptKey{fileID, peer})
		}
	case r == nil:
	case call.number == unix.SYS_CONNECT:
		return unix.EISCONN
	case call.number == unix.SYS_BIND || call.number == unix.SYS_LISTEN:
		return unix.EINVAL
	case call.number == unix.SYS_GETSOCKNAME:
		return call.writeSockaddr(r.formatAddress(r.local))
	case call.number == unix.SYS_GETPEERNAME:
		return call.writeSockaddr(r.formatAddress(r.peer))
	}
	return errRunNatively
}

// connect completes before it returns, as between ranks.
func (o *Outbound) connect(call socketCall, key attemptKey) error {
	if info, err := unix.GetsockoptTCPInfo(call.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err != nil || info.State != unix.BPF_TCP_CLOSE {
		return unix.EISCONN
	}
	a, err := o.claimAttempt(call.notification, key)
	if err != nil {
		return err
	}
	if a.errno != 0 {
		return a.errno
	}
	r := &relay{outbound: o, connectionID: a.connectionID, peer: key.peer, isIPv6: isIPv6Socket(call.descriptor), isOpen: true}
	if r.socket, err = connectToRelay(call.descriptor); err != nil {
		o.releaseConnection(a.connectionID)
		return unix.EADDRNOTAVAIL // The guest has bound the socket to something that loopback cannot serve, or has used up its ports.
	}
	r.local = netip.AddrPortFrom(o.address, getLocalAddress(call.descriptor).Port())
	o.addRelay(key.fileID, r)
	r.start()
	return nil
}

func (o *Outbound) addRelay(fileID uint64, r *relay) {
	o.mu.Lock()
	defer o.mu.Unlock()
	r.changed, o.relays[fileID] = sync.NewCond(&o.mu), r
	if o.ctx.Err() != nil { // Close has missed it.
		_ = r.socket.Close()
	}
}

// claimAttempt waits for the attempt of key, which it starts if there is none.
func (o *Outbound) claimAttempt(n *notification, key attemptKey) (*attempt, error) {
	for ticker := time.Tick(attemptPollPeriod); ; {
		a := o.findOrStartAttempt(key)
		select {
		case <-a.done:
			if o.removeAttempt(key, a) {
				close(a.claimed)
				return a, nil
			}
		case <-o.ctx.Done():
			return nil, unix.ECONNRESET
		case <-ticker:
			if err := n.checkValid(); err != nil {
				return nil, err
			} else if n.isInterrupted() {
				return nil, errRestartSyscall
			}
		}
	}
}

func (o *Outbound) findOrStartAttempt(key attemptKey) *attempt {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.attempts[key] != nil {
		return o.attempts[key]
	}
	a := &attempt{connectionID: rand.Uint64(), done: make(chan struct{}), claimed: make(chan struct{})}
	o.attempts[key] = a
	go func() {
		if response, err := o.config.CallGateway(o.ctx, newOpenRequest(a.connectionID, key.peer)); err == nil {
			a.errno = unix.Errno(response.Errno)
			close(a.done)
		}
		select {
		case <-a.claimed:
		case <-o.ctx.Done():
		case <-time.After(attemptLifetime):
		}
		if o.removeAttempt(key, a) {
			o.releaseConnection(a.connectionID)
		}
	}()
	return a
}

func newOpenRequest(connectionID uint64, peer netip.AddrPort) *vnetpb.GatewayRequest {
	return &vnetpb.GatewayRequest{ConnectionId: connectionID, Kind: &vnetpb.GatewayRequest_Open{Open: encodeAddress(peer)}}
}

func (o *Outbound) removeAttempt(key attemptKey, a *attempt) (wasPresent bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if wasPresent = o.attempts[key] == a; wasPresent {
		delete(o.attempts, key)
	}
	return wasPresent
}

// releaseConnection is for one that no image names. If it fails, the end of the incarnation releases the connection.
func (o *Outbound) releaseConnection(connectionID uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_, _ = o.config.CallGateway(ctx, &vnetpb.GatewayRequest{ConnectionId: connectionID, Kind: &vnetpb.GatewayRequest_Close{Close: true}})
}

// createSocketBeside creates an IPv4 socket in the network namespace of the socket neighbor.
func createSocketBeside(neighbor, socketType int) (int, error) {
	namespace, err := unix.IoctlRetInt(neighbor, unix.SIOCGSKNS)
	if err != nil {
		return -1, err
	}
	defer closeDescriptors(namespace)
	return createSocketIn(namespace, unix.AF_INET, socketType, 0)
}

// connectToRelay connects a guest's TCP socket within its own namespace, and returns the other end. Closing that resets the connection.
func connectToRelay(descriptor int) (*os.File, error) {
	listener, err := createSocketBeside(descriptor, unix.SOCK_STREAM|unix.SOCK_NONBLOCK)
	if err != nil {
		return nil, err
	}
	defer closeDescriptors(listener)
	if err := errors.Join(
		unix.SetsockoptInt(listener, unix.SOL_SOCKET, unix.SO_SNDBUF, relaySendBufferBytes), unix.SetsockoptInt(listener, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
		unix.SetsockoptLinger(listener, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}),
		unix.Bind(listener, convertToSockaddr(netip.AddrPortFrom(loopbackAddress, 0))), unix.Listen(listener, 1)); err != nil {
		return nil, err
	}
	listening := getLocalAddress(listener)
	if isIPv6Socket(descriptor) {
		listening = mapToIPv6(listening)
	}
	address := convertToSockaddr(listening)
	for deadline := time.Now().Add(localConnectTimeout); time.Now().Before(deadline); {
		// Only a repeated call marks a non-blocking socket as connected.
		if err := unix.Connect(descriptor, address); errors.Is(err, unix.EINPROGRESS) || errors.Is(err, unix.EALREADY) || errors.Is(err, unix.EINTR) {
			pollDescriptor(descriptor, unix.POLLOUT, time.Second)
			continue
		} else if err != nil && !errors.Is(err, unix.EISCONN) {
			return nil, err
		}
		pollDescriptor(listener, unix.POLLIN, time.Second)
		if accepted, peer, err := unix.Accept4(listener, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC); err == nil {
			if mapToIPv6(convertFromSockaddr(peer)) == mapToIPv6(getLocalAddress(descriptor)) {
				return os.NewFile(uintptr(accepted), "relay"), nil
			}
			closeDescriptors(accepted)
		}
	}
	return nil, unix.ETIMEDOUT
}
