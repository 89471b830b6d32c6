package vnet

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// createUDPSocket returns a non-blocking socket that is bound to address.
func (g *guest) createUDPSocket(address netip.AddrPort) int {
	family := unix.AF_INET6
	if address.Addr().Is4() {
		family = unix.AF_INET
	}
	number, err := g.call(unix.SYS_SOCKET, family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK)
	if err != nil {
		g.t.Skipf("the kernel has no IPv6: %v", err)
	}
	g.useSocket(number, func(descriptor int) { checkNoError(g.t, unix.Bind(descriptor, convertToSockaddr(address))) })
	return number
}

func TestUnreadDatagramsAndRefusalSurvive(t *testing.T) {
	payloads := [][]byte{[]byte("first"), {}, getPattern(0, 60000), {}, []byte("last")}
	for name, addresses := range map[string]struct{ receiver, sender string }{
		"IPv4": {"0.0.0.0", "198.18.0.1"}, "IPv6": {"::1", "::1"}, "dual stack": {"::", "::ffff:127.0.0.1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 2, 0)
			g, senderAddress := c.guests[0], netip.AddrPortFrom(netip.MustParseAddr(addresses.sender), testPort+1)
			receiver := g.createUDPSocket(netip.AddrPortFrom(netip.MustParseAddr(addresses.receiver), testPort))
			sender := g.createUDPSocket(senderAddress)
			g.useSocket(sender, func(descriptor int) {
				for _, payload := range payloads {
					checkNoError(t, unix.Sendto(descriptor, payload, 0, convertToSockaddr(netip.AddrPortFrom(senderAddress.Addr(), testPort))))
				}
				checkNoError(t, unix.Connect(descriptor, convertToSockaddr(netip.AddrPortFrom(senderAddress.Addr(), testPort+2))))
				must(unix.Write(descriptor, []byte{1}))
				waitUntil(t, "the closed port has refused the datagram", func() bool { return pollDescriptor(descriptor, 0, 0) != 0 })
			})
			c.checkpoint()
			c.restart(1)
			c.migrate(0)
			c.checkpoint()
			g = c.guests[0]
			g.expectErrno(unix.ECONNREFUSED, unix.SYS_READ, sender, []byte{0}, 1)
			g.useSocket(receiver, func(descriptor int) {
				datagrams := must(receiveDatagrams(descriptor, 0))
				if len(datagrams) != len(payloads) {
					t.Fatalf("received %d datagrams, expected %d", len(datagrams), len(payloads))
				}
				for index, datagram := range datagrams {
					if source := decodeAddress(datagram.Source); source != senderAddress || !bytes.Equal(datagram.Payload, payloads[index]) {
						t.Errorf("datagram %d has %d bytes from %s, expected %d from %s", index, len(datagram.Payload), source, len(payloads[index]), senderAddress)
					}
				}
			})
		})
	}
}

func TestUDPOptionIsSavedOrRefused(t *testing.T) {
	c := newCluster(t, 1, 0)
	socket := c.guests[0].createUDPSocket(netip.AddrPortFrom(loopbackAddress, testPort))
	c.guests[0].mustCall(unix.SYS_SETSOCKOPT, socket, unix.IPPROTO_IP, unix.IP_TTL, encodeInt(7), 4)
	c.guests[0].expectErrno(unix.ENOPROTOOPT, unix.SYS_SETSOCKOPT, socket, unix.IPPROTO_IP, unix.IP_ADD_MEMBERSHIP, []byte{224, 0, 0, 9, 127, 0, 0, 1}, 8)
	c.restart(0)
	if actual := c.guests[0].getOption(socket, unix.IPPROTO_IP, unix.IP_TTL, 4); !bytes.Equal(actual, encodeInt(7)) {
		t.Errorf("IP_TTL is %v, expected 7", actual)
	}
}

func TestOutOfBandByteSurvives(t *testing.T) {
	for name, test := range map[string]struct {
		before, after string
		isRead        bool
	}{
		"alone": {}, "at the mark": {after: "after"}, "behind data": {before: "before", after: "after"},
		"received": {before: "before", after: "after", isRead: true},
	} {
		t.Run(name, func(t *testing.T) {
			runAcrossTransitions(t, func(t *testing.T, c *cluster) func() {
				a, b := c.connectRanks(0, 1)
				expectReceived := func(expected string, flags int) {
					t.Helper()
					buffer := make([]byte, 16)
					if count := b.getGuest().mustCall(unix.SYS_RECVFROM, b.descriptor, buffer, len(buffer), flags); string(buffer[:count]) != expected {
						t.Errorf("received %q with flags %#x, expected %q", buffer[:count], flags, expected)
					}
				}
				a.getGuest().mustCall(unix.SYS_SENDTO, a.descriptor, []byte(test.before+"!"), len(test.before)+1, unix.MSG_OOB)
				a.getGuest().mustCall(unix.SYS_WRITE, a.descriptor, []byte(test.after), len(test.after))
				var peekError error
				b.getGuest().useSocket(b.descriptor, func(descriptor int) {
					peekError = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_PEEK_OFF, -1)
					waitUntil(t, "the byte has arrived", func() bool { return pollDescriptor(descriptor, unix.POLLPRI, 0) != 0 })
				})
				parts := []string{test.before, test.after}
				if test.isRead {
					expectReceived("!", unix.MSG_OOB)
				}
				verify := func() {
					if test.isRead {
						b.getGuest().expectErrno(unix.EINVAL, unix.SYS_RECVFROM, b.descriptor, []byte{0}, 1, unix.MSG_OOB)
					} else {
						expectReceived("!", unix.MSG_OOB)
					}
					for _, expected := range slices.DeleteFunc(parts, func(part string) bool { return part == "" }) {
						expectReceived(expected, 0)
					}
				}
				if peekError == nil || test.before == "" {
					return verify
				}
				// TCP before Linux 6.9 cannot show the bytes behind a mark.
				if _, err := c.capture(Scope{}); !errors.Is(err, ErrTransientState) {
					t.Errorf("the cut returned %v, expected %v", err, ErrTransientState)
				}
				c.resume()
				verify()
				return func() {}
			})
		})
	}
}

func TestUnsavableDatagramIsNamed(t *testing.T) {
	c := newCluster(t, 1, 0)
	g, address := c.guests[0], netip.AddrPortFrom(loopbackAddress, testPort)
	socket := g.createUDPSocket(address)
	g.mustCall(unix.SYS_SETSOCKOPT, socket, unix.SOL_SOCKET, unix.SO_REUSEPORT, encodeInt(1), 4)
	g.mustCall(unix.SYS_SENDTO, socket, []byte{1}, 1, 0, formatSockaddr(address), unix.SizeofSockaddrInet4)
	waitUntil(t, "a cut is refused with the option's name", func() bool {
		defer c.resume()
		_, err := c.capture(Scope{})
		return errors.Is(err, ErrTransientState) && strings.Contains(err.Error(), "SO_REUSEPORT")
	})
}

func TestDatagramToAnotherRankFails(t *testing.T) {
	c := newCluster(t, 1, 0, 0)
	socket, peer := c.guests[0].mustCall(unix.SYS_SOCKET, unix.AF_INET, unix.SOCK_DGRAM), formatRankSockaddr(1, testPort)
	c.guests[0].expectErrno(unix.ENETUNREACH, unix.SYS_SENDTO, socket, []byte{1}, 1, 0, peer, len(peer))
	c.guests[0].mustCall(unix.SYS_CONNECT, socket, peer, len(peer))
	c.guests[0].expectErrno(unix.ENETUNREACH, unix.SYS_WRITE, socket, []byte{1}, 1)
	c.restart(0, 0)
	if actual := c.guests[0].getAddress(unix.SYS_GETSOCKNAME, socket).Addr(); actual != GetRankAddress(0) {
		t.Errorf("the local address is %s, expected %s", actual, GetRankAddress(0))
	}
}
