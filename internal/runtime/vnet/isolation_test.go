package vnet

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/osthread"
)

func formatInterfaceRequest(name string) []byte {
	return append([]byte(name), make([]byte, interfaceRequestBytes-len(name))...)
}

// writeScratchMemory returns the address of a new copy of data in the guest.
func (g *guest) writeScratchMemory(data []byte) uint64 {
	address := g.mustCall(unix.SYS_MMAP, 0, len(data), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS, -1, 0)
	must(g.openMemory().WriteAt(data, int64(address)))
	return uint64(address)
}

func (g *guest) openMemory() *os.File {
	memory := must(os.OpenFile(fmt.Sprintf("/proc/%d/mem", g.pid), os.O_RDWR, 0))
	g.t.Cleanup(func() { memory.Close() })
	return memory
}

func TestInterfaceIoctlsSeeOnlyGuestNamespace(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, c *cluster) {
		g := c.guests[0]
		a, _ := c.connectRanks(0, 1)
		for name, descriptor := range map[string]int{"stream": a.descriptor, "listener": g.listen(0, 0), "passed in": guestTransferDescriptor, "own": g.createSocket(0)} {
			request := formatInterfaceRequest("eth0")
			g.mustCall(unix.SYS_IOCTL, descriptor, unix.SIOCGIFADDR, request)
			if actual := must(parseSockaddr(request[unix.IFNAMSIZ:])).Addr(); actual != GetRankAddress(0) {
				t.Errorf("%s socket: eth0 has address %s, expected %s", name, actual, GetRankAddress(0))
			}

			list := make([]byte, 8*interfaceRequestBytes)
			address := g.writeScratchMemory(list)
			argument := binary.NativeEndian.AppendUint64(binary.NativeEndian.AppendUint64(nil, uint64(len(list))), address)
			g.mustCall(unix.SYS_IOCTL, descriptor, unix.SIOCGIFCONF, argument)
			must(g.openMemory().ReadAt(list, int64(address)))
			if length := binary.NativeEndian.Uint32(argument); length != 2*interfaceRequestBytes || !bytes.Equal(list[interfaceRequestBytes:][:interfaceRequestBytes], request) {
				t.Errorf("%s socket: the interface list is %q, expected lo and eth0", name, list[:length])
			}

			linkState := binary.NativeEndian.AppendUint64(nil, unix.ETHTOOL_GLINK)
			address, request = g.writeScratchMemory(linkState), formatInterfaceRequest("lo")
			binary.NativeEndian.PutUint64(request[unix.IFNAMSIZ:], address)
			g.mustCall(unix.SYS_IOCTL, descriptor, unix.SIOCETHTOOL, request)
			if must(g.openMemory().ReadAt(linkState, int64(address))); linkState[4] != 1 {
				t.Errorf("%s socket: ETHTOOL_GLINK returned %v, expected a link", name, linkState)
			}

			for _, refused := range []int{unix.SIOCSIFMTU, unix.SIOCGARP, unix.SIOCGSKNS, unix.SIOCDEVPRIVATE, 0x8b01 /* SIOCGIWNAME */} {
				g.expectErrno(unix.EPERM, unix.SYS_IOCTL, descriptor, refused, make([]byte, 128))
			}
		}
		g.mustCall(unix.SYS_IOCTL, a.descriptor, unix.SIOCOUTQNSD, encodeInt(0))
		g.expectErrno(unix.ENOTTY, unix.SYS_IOCTL, g.mustCall(unix.SYS_EVENTFD2, 0, 0), unix.SIOCGIFADDR, formatInterfaceRequest("eth0"))
	})
}

func TestOptionsOfPassedInSocketRevealNoNamespace(t *testing.T) {
	g := newCluster(t, 1, 0).guests[0]
	g.expectErrno(unix.ENOPROTOOPT, unix.SYS_SETSOCKOPT, guestTransferDescriptor, unix.SOL_SOCKET, unix.SO_BINDTODEVICE, []byte("lo"), 2)
	g.expectErrno(unix.ENOPROTOOPT, unix.SYS_GETSOCKOPT, guestTransferDescriptor, unix.SOL_SOCKET, unix.SO_NETNS_COOKIE, make([]byte, 8), encodeInt(8))
	own := g.createSocket(0)
	g.mustCall(unix.SYS_SETSOCKOPT, own, unix.SOL_SOCKET, unix.SO_BINDTODEVICE, []byte("eth0"), 4)
	if name := unix.ByteSliceToString(g.getOption(own, unix.SOL_SOCKET, unix.SO_BINDTODEVICE, unix.IFNAMSIZ)); name != "eth0" {
		t.Errorf("SO_BINDTODEVICE is %q, expected eth0", name)
	}
	g.getOption(own, unix.IPPROTO_IP, unix.IP_MULTICAST_TTL, 4)
	g.expectErrno(unix.ENOPROTOOPT, unix.SYS_SETSOCKOPT, own, unix.IPPROTO_IP, unix.MCAST_JOIN_GROUP, make([]byte, 136), 136)
}

// A call that runs natively acts on whatever socket another thread has installed under its number by then.
func TestCallsThatReachNamespaceNeverRunNatively(t *testing.T) {
	g := newCluster(t, 1, 0).guests[0]
	for _, kind := range [][2]int{{unix.AF_INET, unix.SOCK_STREAM}, {unix.AF_INET, unix.SOCK_DGRAM}, {unix.AF_UNIX, unix.SOCK_STREAM}, {unix.AF_NETLINK, unix.SOCK_RAW}} {
		g.useSocket(g.mustCall(unix.SYS_SOCKET, kind[0], kind[1]), func(descriptor int) {
			for _, request := range []seccompRequest{
				{number: unix.SYS_BIND, arguments: [6]uint64{2: unix.SizeofSockaddrInet4}},
				{number: unix.SYS_CONNECT, arguments: [6]uint64{2: unix.SizeofSockaddrInet4}},
				{number: unix.SYS_GETSOCKNAME},
				{number: unix.SYS_GETPEERNAME},
				{number: unix.SYS_SETSOCKOPT, arguments: [6]uint64{1: unix.SOL_SOCKET, 2: unix.SO_BINDTODEVICE}},
				{number: unix.SYS_SETSOCKOPT, arguments: [6]uint64{1: unix.IPPROTO_IP, 2: unix.MCAST_JOIN_GROUP}},
				{number: unix.SYS_SETSOCKOPT, arguments: [6]uint64{1: unix.IPPROTO_IPV6, 2: unix.IPV6_JOIN_ANYCAST}},
				{number: unix.SYS_GETSOCKOPT, arguments: [6]uint64{1: unix.SOL_SOCKET, 2: unix.SO_PEERNAME}},
				{number: unix.SYS_GETSOCKOPT, arguments: [6]uint64{1: unix.IPPROTO_IP, 2: unix.IP_MTU}},
				{number: unix.SYS_GETSOCKOPT, arguments: [6]uint64{1: unix.SOL_MPTCP, 2: 3}},
			} {
				request.threadID = uint32(g.pid)
				call := socketCall{&notification{seccompRequest: request, listener: -1}, descriptor}
				if err := g.endpoint.executeOnNativeSocket(call, kind[0]); err == errRunNatively { //nolint:errorlint
					t.Errorf("call %d with arguments %v on a socket of family and type %v runs natively", request.number, request.arguments, kind)
				}
			}
		})
	}
}

func TestBindHasPermissionsOfGuest(t *testing.T) {
	g := newCluster(t, 1, 0).guests[0]
	bindPath := func(name string) error {
		address := formatUnixSockaddr(name)
		_, err := g.call(unix.SYS_BIND, g.mustCall(unix.SYS_SOCKET, unix.AF_UNIX, unix.SOCK_STREAM), address, len(address))
		return err
	}
	g.mustCall(unix.SYS_UMASK, 0o27)
	g.mustCall(unix.SYS_CHDIR, []byte("/tmp\x00"))
	checkNoError(t, bindPath("relative"))
	if mode := must(os.Stat(fmt.Sprintf("/proc/%d/root/tmp/relative", g.pid))).Mode(); mode != os.ModeSocket|0o750 {
		t.Errorf("the socket file has mode %s, expected Srwxr-x---", mode)
	}
	if err := bindPath("/usr/socket"); err == nil {
		t.Error("bind created a file in a read-only directory")
	}
	udp, address := g.mustCall(unix.SYS_SOCKET, unix.AF_INET, unix.SOCK_DGRAM), netip.AddrPortFrom(loopbackAddress, testPort)
	g.mustCall(unix.SYS_BIND, udp, formatSockaddr(address), unix.SizeofSockaddrInet4)
	if actual := g.getAddress(unix.SYS_GETSOCKNAME, udp); actual != address {
		t.Errorf("the UDP socket has address %s, expected %s", actual, address)
	}
}

func TestSocketPathResolvesWhileMountsChange(t *testing.T) {
	g := newCluster(t, 1, 0).guests[0]
	address := formatUnixSockaddr("/tmp/socket")
	g.mustCall(unix.SYS_BIND, g.mustCall(unix.SYS_SOCKET, unix.AF_UNIX, unix.SOCK_DGRAM), address, len(address))
	directory, isDone := t.TempDir(), make(chan error, 1)
	osthread.StartDisposableThread(func() {
		err := errors.Join(unix.Unshare(unix.CLONE_NEWNS), unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
		if err == nil {
			err = unix.Mount("tmpfs", directory, "tmpfs", 0, "")
		}
		for count := 0; count < 200 && err == nil; count++ {
			err = errors.Join(unix.Mount(directory, directory, "", unix.MS_BIND, ""), unix.Unshare(unix.CLONE_NEWNS))
		}
		isDone <- err
	})
	n := &notification{seccompRequest: seccompRequest{threadID: uint32(g.pid)}}
	for len(isDone) == 0 {
		descriptor, err := n.openSocketPath("/tmp/socket")
		checkNoError(t, err)
		closeDescriptors(descriptor)
	}
	checkNoError(t, <-isDone)
}
