package vnet

import (
	"encoding/binary"
	"testing"

	"golang.org/x/sys/unix"
)

func TestDuplicatesAndRegistrationsFollowSocket(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, c *cluster) {
		const data = 0x1122334455667788
		event := binary.NativeEndian.AppendUint64(encodeInt(unix.EPOLLIN), data)
		createWatchedSocket := func(g *guest) (socket, duplicate, epoll int) {
			socket, epoll = g.createSocket(0), g.mustCall(unix.SYS_EPOLL_CREATE1, 0)
			duplicate = g.mustCall(unix.SYS_FCNTL, socket, unix.F_DUPFD_CLOEXEC, 100)
			g.mustCall(unix.SYS_DUP, epoll)
			g.mustCall(unix.SYS_EPOLL_CTL, epoll, unix.EPOLL_CTL_ADD, socket, event)
			return socket, duplicate, epoll
		}
		expectEvent := func(g *guest, epoll int) {
			t.Helper()
			actual := make([]byte, 2*len(event))
			if count := g.mustCall(unix.SYS_EPOLL_WAIT, epoll, actual, 2, 30_000); string(actual[:count*len(event)]) != string(event) {
				t.Errorf("epoll_wait returned %d events %x, expected %x", count, actual, event)
			}
		}
		client, server := c.guests[0], c.guests[1]
		listener, listenerDuplicate, serverEpoll := createWatchedSocket(server)
		server.mustCall(unix.SYS_BIND, listener, formatRankSockaddr(1, testPort), unix.SizeofSockaddrInet4)
		server.mustCall(unix.SYS_LISTEN, listener, 1)
		connected, duplicate, clientEpoll := createWatchedSocket(client)
		client.mustCall(unix.SYS_CONNECT, duplicate, formatRankSockaddr(1, testPort), unix.SizeofSockaddrInet4)
		expectEvent(server, serverEpoll)
		accepted := &end{cluster: c, rank: 1, descriptor: server.mustCall(unix.SYS_ACCEPT, listenerDuplicate)}
		accepted.write(1)
		expectEvent(client, clientEpoll)
		exchangeBytes(&end{cluster: c, rank: 0, descriptor: connected}, accepted)
		client.mustCall(unix.SYS_EPOLL_CTL, clientEpoll, unix.EPOLL_CTL_DEL, connected, 0)
		if client.mustCall(unix.SYS_FCNTL, connected, unix.F_GETFD) != 0 || client.mustCall(unix.SYS_FCNTL, duplicate, unix.F_GETFD) != unix.FD_CLOEXEC {
			t.Error("connect changed FD_CLOEXEC of the socket or of its duplicate")
		}
	})
}
