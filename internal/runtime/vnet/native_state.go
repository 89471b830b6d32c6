package vnet

import (
	"errors"
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

func isUDPSocket(descriptor int) bool {
	return getIntOption(descriptor, unix.SO_PROTOCOL) == unix.IPPROTO_UDP && getIntOption(descriptor, unix.SO_TYPE) == unix.SOCK_DGRAM &&
		getIntOption(descriptor, unix.SO_DOMAIN) != unix.AF_NETLINK
}

// captureNativeSocket returns nil for a socket that is not IP, such as the PMI socket.
func captureNativeSocket(file ExternalFile, usesKernelTCP bool) (*vnetpb.NativeSocket, error) {
	descriptor, err := file.fetch()
	if err != nil {
		return nil, err
	}
	defer closeDescriptors(descriptor)
	family, protocol := getIntOption(descriptor, unix.SO_DOMAIN), getIntOption(descriptor, unix.SO_PROTOCOL)
	socketType := getIntOption(descriptor, unix.SO_TYPE)
	isUDP := isUDPSocket(descriptor)
	switch {
	case family != unix.AF_INET && family != unix.AF_INET6:
		return nil, nil
	case !isUDP && (socketType != unix.SOCK_STREAM || protocol != unix.IPPROTO_TCP && protocol != unix.IPPROTO_MPTCP):
		return nil, fmt.Errorf("descriptor %d has socket type %d and IP protocol %d, expected TCP or UDP: %w", file.Descriptor, socketType, protocol, ErrUnsupported)
	}
	saved := &vnetpb.NativeSocket{FileId: file.ID, Family: int32(family), Type: int32(socketType), Options: readOptions(descriptor).encode()}
	saved.IsListening = getIntOption(descriptor, unix.SO_ACCEPTCONN) != 0
	if usesKernelTCP && !isUDP {
		// For a listener, tcpi_unacked is the length of its queue. Any other socket may have been connected.
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err != nil || !saved.IsListening || info.Unacked > 0 {
			return nil, fmt.Errorf("descriptor %d is a TCP connection within a batch job: %w", file.Descriptor, ErrUnsupported)
		}
	}
	if local := getLocalAddress(descriptor); local.Port() != 0 {
		saved.LocalAddress = encodeAddress(local)
	}
	if peer, err := unix.Getpeername(descriptor); err == nil {
		if !isUDP {
			return nil, fmt.Errorf("descriptor %d is a TCP connection outside the virtual network: %w", file.Descriptor, ErrUnsupported)
		}
		saved.PeerAddress = encodeAddress(convertFromSockaddr(peer))
	}
	if !isUDP {
		return saved, nil
	}
	saved.Options = readUDPOptions(descriptor).encode()
	return saved, captureDatagrams(file.PID, descriptor, saved)
}

// restoreNativeSocket recreates a socket in the network namespace of the process guestPID.
func restoreNativeSocket(guestPID int, saved *vnetpb.NativeSocket) (*socket, error) {
	if guestPID == 0 {
		return nil, errors.New("SetGuestPID was not called")
	}
	descriptor, err := createSocketInNamespace(guestPID, int(saved.Family), int(saved.Type), 0)
	if err != nil {
		return nil, err
	}
	fileID, err := getFileID(descriptor)
	if err == nil {
		err = decodeOptions(saved.Options).applyToNativeSocket(descriptor)
	}
	if err == nil && saved.LocalAddress != nil {
		err = unix.Bind(descriptor, convertToSockaddr(decodeAddress(saved.LocalAddress)))
	}
	if err == nil && saved.IsListening {
		err = unix.Listen(descriptor, unix.SOMAXCONN)
	}
	if err == nil { // Some may have arrived before the guest's connect.
		err = queueDatagrams(guestPID, descriptor, saved.Datagrams)
	}
	if err == nil && saved.PeerAddress != nil {
		err = runWithRouteToRanks(descriptor, func() error { return unix.Connect(descriptor, convertToSockaddr(decodeAddress(saved.PeerAddress))) })
	}
	if err == nil && saved.IsRefused {
		err = queueRefusal(guestPID, descriptor, decodeAddress(saved.PeerAddress))
	}
	if err == nil && saved.IsReadShutdown {
		_ = unix.Shutdown(descriptor, unix.SHUT_RD) // It takes effect even when it reports ENOTCONN.
	}
	if err != nil {
		closeDescriptors(descriptor)
		return nil, err
	}
	return &socket{descriptor: descriptor, fileID: fileID}, nil
}

func createSocketInNamespace(pid, family, socketType, protocol int) (int, error) {
	namespace, err := unix.Open(fmt.Sprintf("/proc/%d/ns/net", pid), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("open the network namespace of process %d: %w", pid, err)
	}
	defer closeDescriptors(namespace)
	return createSocketIn(namespace, family, socketType, protocol)
}

// createSocketIn creates a socket in the network namespace that the descriptor namespace refers to.
func createSocketIn(namespace, family, socketType, protocol int) (descriptor int, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		var ownNamespace int
		if ownNamespace, err = unix.Open("/proc/thread-self/ns/net", unix.O_RDONLY|unix.O_CLOEXEC, 0); err != nil {
			runtime.UnlockOSThread()
			return
		}
		defer closeDescriptors(ownNamespace)
		if err = unix.Setns(namespace, unix.CLONE_NEWNET); err == nil {
			descriptor, err = unix.Socket(family, socketType|unix.SOCK_CLOEXEC, protocol)
		}
		if unix.Setns(ownNamespace, unix.CLONE_NEWNET) == nil { // Otherwise the thread must end.
			runtime.UnlockOSThread()
		}
	}()
	if <-done; err != nil {
		return -1, fmt.Errorf("create a socket in another network namespace: %w", err)
	}
	return descriptor, nil
}
