package vnet

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
)

const testPort = 5000

func encodeTimeval(microseconds int64) []byte {
	return must(binary.Append(nil, binary.NativeEndian, unix.NsecToTimeval(microseconds*1000)))
}

func formatUnixSockaddr(name string) []byte {
	return append(binary.NativeEndian.AppendUint16(nil, unix.AF_UNIX), name...)
}

func TestStreamLooksLikeTCP(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, c *cluster) {
		client, server := c.guests[0], c.guests[1]
		listener := server.listen(testPort, unix.SOCK_NONBLOCK)
		server.expectErrno(unix.EAGAIN, unix.SYS_ACCEPT, listener)

		connected := client.createSocket(unix.SOCK_NONBLOCK | unix.SOCK_CLOEXEC)
		client.mustCall(unix.SYS_CONNECT, connected, formatRankSockaddr(1, testPort), unix.SizeofSockaddrInet4)
		peerAddress := make([]byte, unix.SizeofSockaddrInet4)
		accepted := server.mustCall(unix.SYS_ACCEPT4, listener, peerAddress, encodeInt(len(peerAddress)), 0)

		clientAddress := client.getAddress(unix.SYS_GETSOCKNAME, connected)
		if actual := must(parseSockaddr(peerAddress)); actual != clientAddress || actual.Addr() != GetRankAddress(0) {
			t.Errorf("accept reported the peer %s, and the peer's getsockname %s", actual, clientAddress)
		}
		serverAddress := netip.AddrPortFrom(GetRankAddress(1), testPort)
		if a, b := client.getAddress(unix.SYS_GETPEERNAME, connected), server.getAddress(unix.SYS_GETSOCKNAME, accepted); a != serverAddress || b != serverAddress {
			t.Errorf("server addresses are %s and %s, expected %s", a, b, serverAddress)
		}
		if client.mustCall(unix.SYS_FCNTL, connected, unix.F_GETFL)&unix.O_NONBLOCK == 0 || client.mustCall(unix.SYS_FCNTL, connected, unix.F_GETFD) == 0 {
			t.Error("connect dropped O_NONBLOCK or FD_CLOEXEC")
		}
		if server.mustCall(unix.SYS_FCNTL, accepted, unix.F_GETFL)&unix.O_NONBLOCK != 0 || server.mustCall(unix.SYS_FCNTL, accepted, unix.F_GETFD) != 0 {
			t.Error("accept set O_NONBLOCK or FD_CLOEXEC")
		}
		if domain := client.getOption(connected, unix.SOL_SOCKET, unix.SO_DOMAIN, 4); !bytes.Equal(domain, encodeInt(unix.AF_INET)) {
			t.Errorf("SO_DOMAIN is %v, expected AF_INET", domain)
		}
		exchangeBytes(&end{cluster: c, rank: 0, descriptor: connected}, &end{cluster: c, rank: 1, descriptor: accepted})
	})
}

func TestListenerIsReadableWhileBacklogIsNotEmpty(t *testing.T) {
	c := newCluster(t, 1, 0, 0)
	server := c.guests[1]
	listener := server.listen(testPort, 0)
	expectReadable := func(expected bool) {
		t.Helper()
		server.useSocket(listener, func(descriptor int) {
			if actual := pollDescriptor(descriptor, unix.POLLIN, 0) != 0; actual != expected {
				t.Errorf("listener readable=%t, expected %t", actual, expected)
			}
		})
	}
	expectReadable(false)
	c.guests[0].connect(1, testPort)
	c.guests[0].connect(1, testPort)
	server.mustCall(unix.SYS_ACCEPT, listener)
	expectReadable(true)
	server.mustCall(unix.SYS_ACCEPT, listener)
	expectReadable(false)
}

func TestClosedListenerRefusesAndFreesItsPort(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, c *cluster) {
		client, server := c.guests[0], c.guests[1]
		listener := server.listen(testPort, 0)
		server.expectErrno(unix.EADDRINUSE, unix.SYS_BIND, server.createSocket(0), formatRankSockaddr(1, testPort), unix.SizeofSockaddrInet4)
		pending := &end{cluster: c, rank: 0, descriptor: client.connect(1, testPort)}
		server.mustCall(unix.SYS_CLOSE, listener)
		client.expectErrno(unix.ECONNREFUSED, unix.SYS_CONNECT, client.createSocket(0), formatRankSockaddr(1, testPort), unix.SizeofSockaddrInet4)
		pending.expectEnd(unix.ECONNRESET)
		server.listen(testPort, 0)
		client.connect(1, testPort)
		checkNoError(t, c.checkStreams())
	})
}

func waitUntilInAccept(t *testing.T, g *guest) {
	waitUntil(t, "the guest is in accept", func() bool {
		for _, path := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", g.pid))) {
			if data, _ := os.ReadFile(path); strings.HasPrefix(string(data), fmt.Sprint(unix.SYS_ACCEPT, " ")) {
				return true
			}
		}
		return false
	})
}

func TestBlockedAcceptStopsAndRestarts(t *testing.T) {
	c := newCluster(t, 2, 0, 1)
	server := c.guests[1]
	wait := server.startCall(unix.SYS_ACCEPT, server.listen(testPort, 0))
	for range 5 {
		waitUntilInAccept(t, server)
		server.endpoint.BeginFreeze()
		checkNoError(t, unix.Kill(server.pid, unix.SIGSTOP))
		waitUntil(t, "all threads are stopped", func() bool {
			for _, path := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", server.pid))) {
				if !bytes.Contains(must(os.ReadFile(path)), []byte("State:\tT")) {
					return false
				}
			}
			return true
		})
		checkNoError(t, unix.Kill(server.pid, unix.SIGCONT))
		server.endpoint.EndFreeze()
	}
	initiator := &end{cluster: c, rank: 0, descriptor: c.guests[0].connect(1, testPort)}
	exchangeBytes(initiator, &end{cluster: c, rank: 1, descriptor: must(wait())})
}

func TestAcceptHonorsTimeoutAndShutdown(t *testing.T) {
	g := newCluster(t, 1, 0).guests[0]
	listener := g.listen(testPort, 0)
	g.mustCall(unix.SYS_SETSOCKOPT, listener, unix.SOL_SOCKET, unix.SO_RCVTIMEO, encodeTimeval(1000), 16)
	g.expectErrno(unix.EAGAIN, unix.SYS_ACCEPT, listener)
	g.mustCall(unix.SYS_SHUTDOWN, listener, unix.SHUT_RDWR)
	g.expectErrno(unix.EINVAL, unix.SYS_ACCEPT, listener)
}

func TestConnectWaitsForRankThatHasNotStarted(t *testing.T) {
	n := newNetwork(t, 2, 0, 1)
	n.jobs[1].Close()
	client := startGuest(t, 0, n.jobs[0].AddEndpoint(0))
	wait := client.startCall(unix.SYS_CONNECT, client.createSocket(0), formatRankSockaddr(1, testPort), unix.SizeofSockaddrInet4)
	waitUntil(t, "host-1 is unreachable", func() bool { return len(n.jobs[0].ListUnreachableHosts(0)) == 1 })

	job := must(n.hosts[1].OpenJob(n.buildJobConfig(1)))
	endpoint := job.newEndpoint(1)
	startGuest(t, 1, endpoint).listen(testPort, 0)
	job.registerEndpoint(endpoint)
	_, err := wait()
	checkNoError(t, err)
	waitUntil(t, "host-1 is reachable", func() bool { return len(n.jobs[0].ListUnreachableHosts(0)) == 0 })
}

func TestGuestCannotLeaveItsJob(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, c *cluster) {
		hostListener := must(net.Listen("tcp", "127.0.0.1:0"))
		defer hostListener.Close()
		hostAddress := formatSockaddr(hostListener.Addr().(*net.TCPAddr).AddrPort())
		abstractName := "\x00gang-test-" + hostListener.Addr().String()
		defer must(net.Listen("unix", "@"+abstractName[1:])).Close()
		abstractAddress := formatUnixSockaddr(abstractName)

		g := c.guests[0]
		g.expectErrno(unix.ECONNREFUSED, unix.SYS_CONNECT, g.createSocket(0), hostAddress, len(hostAddress))
		g.expectErrno(unix.ENETUNREACH, unix.SYS_CONNECT, g.createSocket(0), formatRankSockaddr(2, testPort), unix.SizeofSockaddrInet4)
		g.expectErrno(unix.ECONNREFUSED, unix.SYS_CONNECT, g.mustCall(unix.SYS_SOCKET, unix.AF_UNIX, unix.SOCK_STREAM), abstractAddress, len(abstractAddress))

		a, b := c.connectRanks(0, 1)
		g.expectErrno(unix.EISCONN, unix.SYS_CONNECT, a.descriptor, make([]byte, 16), 16) // AF_UNSPEC
		g.expectErrno(unix.EISCONN, unix.SYS_CONNECT, a.descriptor, hostAddress, len(hostAddress))
		g.expectErrno(unix.EINVAL, unix.SYS_BIND, a.descriptor, hostAddress, len(hostAddress))
		g.expectErrno(unix.EINVAL, unix.SYS_LISTEN, a.descriptor, 1)
		// These two can also run natively, if another thread swaps the descriptor in.
		g.useSocket(a.descriptor, func(descriptor int) {
			if unix.Bind(descriptor, &unix.SockaddrUnix{Name: "@" + abstractName[1:] + "-2"}) == nil || unix.Listen(descriptor, 1) == nil {
				t.Error("the kernel allows bind or listen on an injected socket")
			}
		})
		// TCP ignores the address of sendto, and AF_UNIX rejects it.
		if count, err := g.call(unix.SYS_SENDTO, a.descriptor, bytes.Clone(getPattern(0, 1)), 1, 0, hostAddress, len(hostAddress)); err == nil {
			a.writtenBytes += count
		}
		exchangeBytes(a, b)
	})
}

func TestUnixSocketsWorkInsideGuest(t *testing.T) {
	g := newCluster(t, 1, 0).guests[0]
	createSocket := func() int { return g.mustCall(unix.SYS_SOCKET, unix.AF_UNIX, unix.SOCK_STREAM) }
	for _, name := range []string{"/tmp/socket", "/dev/shm/socket", "\x00abstract"} {
		address, listener := formatUnixSockaddr(name), createSocket()
		g.mustCall(unix.SYS_BIND, listener, address, len(address))
		g.mustCall(unix.SYS_LISTEN, listener, 1)
		g.mustCall(unix.SYS_CONNECT, createSocket(), address, len(address))
		g.mustCall(unix.SYS_ACCEPT, listener)
	}
	missing := formatUnixSockaddr("/var/run/nscd/missing")
	g.expectErrno(unix.ENOENT, unix.SYS_CONNECT, createSocket(), missing, len(missing))
}

func TestGuestCannotConnectToMountedHostSocket(t *testing.T) {
	path := filepath.Join(t.TempDir(), "s")
	defer must(net.Listen("unix", path)).Close()
	box := must(sandbox.Start(t.Context(), buildSandboxConfig(0, filepath.Dir(path))))
	defer box.Kill()
	pid := must(box.Run(t.Context(), sandbox.Command{Path: "/bin/sleep", Arguments: []string{"sleep", "60"}}))
	n := &notification{seccompRequest: seccompRequest{threadID: uint32(pid)}}
	if _, err := n.openSocketPath(path); !errors.Is(err, unix.EACCES) {
		t.Errorf("resolving a host socket returned %v, expected EACCES", err)
	}
}

func TestInvalidArgumentsReturnKernelErrors(t *testing.T) {
	c := newCluster(t, 1, 0, 0)
	g := c.guests[0]
	a, _ := c.connectRanks(0, 1)
	address := formatRankSockaddr(1, testPort)
	g.expectErrno(unix.EBADF, unix.SYS_CONNECT, 999, address, len(address))
	g.expectErrno(unix.ENOTSOCK, unix.SYS_GETSOCKNAME, g.mustCall(unix.SYS_EPOLL_CREATE1, 0), address, encodeInt(16))
	g.expectErrno(unix.EFAULT, unix.SYS_CONNECT, g.createSocket(0), 8, len(address))
	g.expectErrno(unix.EINVAL, unix.SYS_CONNECT, g.createSocket(0), address, 4)
	g.expectErrno(unix.EINVAL, unix.SYS_SHUTDOWN, a.descriptor, 7)
	g.expectErrno(unix.EINVAL, unix.SYS_GETPEERNAME, a.descriptor, address, encodeInt(-1))
	g.expectErrno(unix.ENOPROTOOPT, unix.SYS_SETSOCKOPT, a.descriptor, unix.SOL_SOCKET, unix.SO_PEEK_OFF, encodeInt(0), 4)
}
