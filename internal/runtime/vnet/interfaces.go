package vnet

import (
	"encoding/binary"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Any socket answers the ioctls about interfaces and routes for its own network namespace. That of an injected
// socket is not the guest's, so the agent executes them on a socket of the guest's namespace.

const (
	interfaceRequestBytes = 40 // struct ifreq
	// maxInterfaceDataBytes exceeds the interface list of a guest and each answer of ethtool.
	maxInterfaceDataBytes = 4096
)

// interfaceQueries fill in the struct ifreq of their argument.
var interfaceQueries = []uint32{
	unix.SIOCGIFNAME, unix.SIOCGIFFLAGS, unix.SIOCGIFADDR, unix.SIOCGIFDSTADDR, unix.SIOCGIFBRDADDR, unix.SIOCGIFNETMASK, unix.SIOCGIFMETRIC,
	unix.SIOCGIFMTU, unix.SIOCGIFHWADDR, unix.SIOCGIFINDEX, unix.SIOCGIFTXQLEN, unix.SIOCGIFMAP,
}

// ethtoolRequestBytes holds the supported commands of SIOCETHTOOL, with the sizes of their fixed parts.
var ethtoolRequestBytes = map[uint32]int{unix.ETHTOOL_GSET: 44, unix.ETHTOOL_GDRVINFO: 196, unix.ETHTOOL_GLINK: 8, unix.ETHTOOL_GLINKSETTINGS: 48}

// getInterfaceSocket keeps the socket, because UCX makes hundreds of queries at its start. Only the goroutine of Serve calls it.
func (e *Endpoint) getInterfaceSocket(n *notification) (int, error) {
	if e.interfaceSocket == nil {
		descriptor, err := createSocketInNamespace(int(n.threadID), unix.AF_INET, unix.SOCK_DGRAM, 0)
		if err != nil {
			return -1, err
		}
		if err := n.checkValid(); err != nil { // The thread's ID may have gone to a process of another namespace.
			closeDescriptors(descriptor)
			return -1, err
		}
		e.interfaceSocket = &socket{descriptor: descriptor}
	}
	return e.interfaceSocket.descriptor, nil
}

func (e *Endpoint) executeInterfaceIoctl(n *notification) error {
	request := uint32(n.arguments[1])
	if request != unix.SIOCGIFCONF && request != unix.SIOCETHTOOL && !slices.Contains(interfaceQueries, request) {
		return unix.EPERM // Linux gives this for a change, because a guest lacks CAP_NET_ADMIN.
	}
	socket, err := e.getInterfaceSocket(n)
	if err != nil {
		return err
	}
	if request == unix.SIOCGIFCONF {
		return n.listInterfaces(socket)
	}
	argument, err := n.readMemory(n.arguments[2], interfaceRequestBytes)
	if err != nil {
		return err
	}
	if request == unix.SIOCETHTOOL {
		return n.queryEthtool(socket, argument)
	}
	if _, err := callIoctl(socket, uintptr(request), unsafe.Pointer(&argument[0])); err != nil {
		return err
	}
	return n.writeMemory(n.arguments[2], argument)
}

// callIoctlWithData replaces the pointer at pointerOffset of argument by that of data, which may be nil.
func callIoctlWithData(socket int, request uintptr, argument []byte, pointerOffset int, data []byte) error {
	var pinner runtime.Pinner
	defer pinner.Unpin()
	pinner.Pin(unsafe.SliceData(data))
	binary.NativeEndian.PutUint64(argument[pointerOffset:], uint64(uintptr(unsafe.Pointer(unsafe.SliceData(data)))))
	_, err := callIoctl(socket, request, unsafe.Pointer(&argument[0]))
	return err
}

func (n *notification) listInterfaces(socket int) error {
	const pointerOffset, argumentBytes = 8, 16 // struct ifconf
	argument, err := n.readMemory(n.arguments[2], argumentBytes)
	if err != nil {
		return err
	}
	var list []byte // Without it, the kernel reports only the length.
	address := binary.NativeEndian.Uint64(argument[pointerOffset:])
	if address != 0 {
		list = make([]byte, maxInterfaceDataBytes)
		copy(argument, encodeInt(min(int(int32(binary.NativeEndian.Uint32(argument))), len(list))))
	}
	if err := callIoctlWithData(socket, unix.SIOCGIFCONF, argument, pointerOffset, list); err != nil {
		return err
	}
	if err := n.writeMemory(address, list[:min(int(binary.NativeEndian.Uint32(argument)), len(list))]); err != nil {
		return err
	}
	return n.writeMemory(n.arguments[2], argument[:4])
}

func (n *notification) queryEthtool(socket int, argument []byte) error {
	const maskWordCountOffset, maskCount = 15, 3 // struct ethtool_link_settings
	address := binary.NativeEndian.Uint64(argument[unix.IFNAMSIZ:])
	head, err := n.readMemory(address, 4)
	if err != nil {
		return err
	}
	command := binary.NativeEndian.Uint32(head)
	length, isSupported := ethtoolRequestBytes[command]
	if !isSupported {
		return unix.EOPNOTSUPP
	}
	request, err := n.readMemory(address, length)
	if err != nil {
		return err
	}
	data := slices.Concat(head, request[len(head):], make([]byte, maxInterfaceDataBytes))
	if err := callIoctlWithData(socket, unix.SIOCETHTOOL, argument, unix.IFNAMSIZ, data); err != nil {
		return err
	}
	if command == unix.ETHTOOL_GLINKSETTINGS {
		length += maskCount * 4 * max(int(int8(data[maskWordCountOffset])), 0)
	}
	return n.writeMemory(address, data[:length])
}
