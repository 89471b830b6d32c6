package vnet

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/osthread"
)

// localPort is the port of the only listener in a localNetwork.
const localPort = 1

// localSysctls are the settings of a localNetwork, below /proc/sys/net/ipv4.
var localSysctls = map[string]string{
	// A closed socket keeps its unsent bytes for as long as its reader waits, if this exceeds tcp_retries2.
	"tcp_orphan_retries": "255",
	// The remaining ones save CPU time on a path without loss or delay.
	"tcp_congestion_control":    "reno",
	"tcp_slow_start_after_idle": "0",
	"tcp_timestamps":            "0",
	"tcp_no_metrics_save":       "1",
}

// localNetwork is a network namespace for the streams within a host. No other process and no packet filter can reach
// those, so they need no authentication and no monitor. See journal/local-streams.md.
type localNetwork struct {
	mu sync.Mutex
	// namespace and listener are valid while isOpen is true.
	namespace, listener int
	isOpen, isClosed    bool
	// connectionCount selects the destination address, so that the streams do not share one range of ports.
	connectionCount uint8
}

func (n *localNetwork) openLocked() error {
	if n.isClosed {
		return errors.New("the host is closed")
	}
	if n.isOpen {
		return nil
	}
	result := make(chan error)
	osthread.StartDisposableThread(func() { result <- n.createNamespace() })
	err := <-result
	n.isOpen = err == nil
	return err
}

// createNamespace moves the calling thread into the new namespace.
func (n *localNetwork) createNamespace() (err error) {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("create a network namespace: %w", err)
	}
	for name, value := range localSysctls {
		if err := os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0); err != nil {
			return err
		}
	}
	if n.listener, err = unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0); err != nil {
		return fmt.Errorf("create a listener: %w", err)
	}
	request, _ := unix.NewIfreq("lo")
	request.SetUint16(unix.IFF_UP)
	n.namespace, err = unix.IoctlRetInt(n.listener, unix.SIOCGSKNS)
	err = errors.Join(err, unix.IoctlIfreq(n.listener, unix.SIOCSIFFLAGS, request), unix.Bind(n.listener, &unix.SockaddrInet4{Port: localPort}), unix.Listen(n.listener, 1))
	if err != nil {
		closeDescriptors(n.listener, n.namespace)
		return fmt.Errorf("listen in a new network namespace: %w", err)
	}
	return nil
}

// connect returns the dialer's and the acceptor's end of a new TCP connection. It calls configure with the dialer's
// end and with the listener, whose options the other end inherits.
func (n *localNetwork) connect(configure func(descriptor int) error) (descriptors [2]int, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := n.openLocked(); err != nil {
		return descriptors, err
	}
	if descriptors[0], err = createSocketIn(n.namespace, unix.AF_INET, unix.SOCK_STREAM, 0); err != nil {
		return descriptors, err
	}
	n.connectionCount++
	destination := convertToSockaddr(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, n.connectionCount, 1}), localPort))
	if err = errors.Join(configure(descriptors[0]), configure(n.listener)); err == nil {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			err = unix.Connect(descriptors[0], destination)
		}
	}
	if err == nil {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			descriptors[1], _, err = unix.Accept4(n.listener, unix.SOCK_CLOEXEC)
		}
		if err != nil { // The next accept must not return this connection.
			n.releaseLocked()
		}
	}
	if err != nil {
		closeDescriptors(descriptors[0])
	}
	return descriptors, err
}

// releaseLocked leaves the namespace to the connections that are in it.
func (n *localNetwork) releaseLocked() {
	if n.isOpen {
		closeDescriptors(n.listener, n.namespace)
		n.isOpen = false
	}
}

func (n *localNetwork) close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.releaseLocked()
	n.isClosed = true
}

// createLocalPair returns both ends of a TCP connection within this host, of which the first is the dialer's.
// It returns nil sockets with an error.
func (h *Host) createLocalPair() (pair [2]*socket, err error) {
	descriptors, err := h.localNetwork.connect(func(descriptor int) error {
		return errors.Join(configureTCP(descriptor), h.buffers.limitDescriptor(descriptor))
	})
	if err != nil {
		return pair, fmt.Errorf("create a TCP connection within the host: %w", err)
	}
	id := rand.Uint64()
	for i, descriptor := range descriptors {
		fileID, statError := getFileID(descriptor)
		pair[i], err = &socket{descriptor: descriptor, fileID: fileID, connection: &connection{end: connectionEnd{id, i == 0}}}, errors.Join(err, statError)
	}
	if err != nil {
		closeDescriptors(descriptors[:]...)
		return [2]*socket{}, fmt.Errorf("identify a TCP connection within the host: %w", err)
	}
	pair[0].connection.writtenOffset = 1 // The SYN.
	return pair, nil
}
