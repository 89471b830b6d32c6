package vnet

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// transitions are the operations that a stream between ranks 0 and 1 must survive.
var transitions = map[string]func(c *cluster){
	"checkpoint_and_restart": func(c *cluster) { c.checkpoint(); c.restart(2, 1+c.hostIndexes[1]) }, // Changes the transport.
	"move_initiator":         func(c *cluster) { c.migrate(2, c.hostIndexes[1]) },
	"move_acceptor_twice":    func(c *cluster) { c.migrate(0, 2); c.migrate(0, 0) },
}

// runAcrossTransitions calls prepare, then one transition, then the function that prepare returned.
func runAcrossTransitions(t *testing.T, prepare func(t *testing.T, c *cluster) (verify func())) {
	t.Parallel()
	for name, transition := range transitions {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runOnBothTransports(t, func(t *testing.T, c *cluster) {
				verify := prepare(t, c)
				transition(c)
				verify()
				checkNoError(t, c.checkStreams())
				c.checkpoint()
			})
		})
	}
}

func TestFullBuffersSurvive(t *testing.T) {
	runAcrossTransitions(t, func(_ *testing.T, c *cluster) func() {
		a, b := c.connectRanks(0, 1)
		a.fill()
		b.fill()
		b.readUpTo(12345)
		return func() { exchangeBytes(a, b) }
	})
}

func TestBacklogSurvivesInOrder(t *testing.T) {
	runAcrossTransitions(t, func(_ *testing.T, c *cluster) func() {
		listener := c.guests[1].listen(testPort, 0)
		open, closed := &end{cluster: c, descriptor: c.guests[0].connect(1, testPort)}, &end{cluster: c, descriptor: c.guests[0].connect(1, testPort)}
		open.fill()
		closed.write(100)
		closed.close()
		accept := func() *end {
			return &end{cluster: c, rank: 1, descriptor: c.guests[1].mustCall(unix.SYS_ACCEPT, listener)}
		}
		return func() {
			later := &end{cluster: c, descriptor: c.guests[0].connect(1, testPort)}
			exchangeBytes(open, accept())
			second := accept()
			second.readUpTo(100)
			second.expectEnd(nil)
			exchangeBytes(later, accept())
		}
	})
}

func TestHalfClosedStreamSurvives(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"fin_delivered": 100, "fin_queued": 1 << 30} {
		t.Run(name, func(t *testing.T) {
			runAcrossTransitions(t, func(_ *testing.T, c *cluster) func() {
				a, b := c.connectRanks(0, 1)
				a.write(size)
				b.write(size)
				a.getGuest().mustCall(unix.SYS_SHUTDOWN, a.descriptor, unix.SHUT_WR)
				return func() {
					b.readUpTo(a.writtenBytes)
					b.expectEnd(nil)
					a.getGuest().expectErrno(unix.EPIPE, unix.SYS_WRITE, a.descriptor, []byte{0}, 1)
					a.readUpTo(b.writtenBytes)
					b.write(100)
					a.readUpTo(b.writtenBytes)
				}
			})
		})
	}
}

func TestLastBytesOfClosedPeerSurvive(t *testing.T) {
	t.Parallel()
	for name, finish := range map[string]func(*end){
		"close":    (*end).close,
		"exit":     func(e *end) { e.getGuest().exit() },
		"shutdown": func(e *end) { e.getGuest().mustCall(unix.SYS_SHUTDOWN, e.descriptor, unix.SHUT_RDWR) },
	} {
		t.Run(name, func(t *testing.T) {
			runAcrossTransitions(t, func(_ *testing.T, c *cluster) func() {
				a, b := c.connectRanks(0, 1)
				a.fill()
				finish(a)
				return func() {
					b.readUpTo(a.writtenBytes)
					b.expectEnd(nil)
				}
			})
		})
	}
}

func TestAbortiveCloseDoesNotBecomeEndOfFile(t *testing.T) {
	runAcrossTransitions(t, func(_ *testing.T, c *cluster) func() {
		a, b := c.connectRanks(0, 1)
		b.write(2)
		a.readUpTo(1)
		a.close()
		return func() { b.expectEnd(unix.ECONNRESET) }
	})
}

func TestStreamOfRankToItselfSurvives(t *testing.T) {
	runAcrossTransitions(t, func(_ *testing.T, c *cluster) func() {
		g := c.guests[0]
		listener, connected := g.listen(testPort, 0), g.createSocket(0)
		g.mustCall(unix.SYS_CONNECT, connected, formatSockaddr(netip.AddrPortFrom(loopbackAddress, testPort)), unix.SizeofSockaddrInet4)
		a, b := &end{cluster: c, descriptor: connected}, &end{cluster: c, descriptor: g.mustCall(unix.SYS_ACCEPT, listener)}
		a.fill()
		b.write(100)
		return func() { exchangeBytes(a, b) }
	})
}

func TestOptionsAndAddressesSurvive(t *testing.T) {
	runAcrossTransitions(t, func(t *testing.T, c *cluster) func() {
		g, timeout := c.guests[0], encodeTimeval(20000)
		c.guests[1].listen(testPort, 0)
		connected := g.createSocket(0)
		g.mustCall(unix.SYS_SETSOCKOPT, connected, unix.SOL_SOCKET, unix.SO_RCVTIMEO, timeout, len(timeout))
		g.mustCall(unix.SYS_CONNECT, connected, formatRankSockaddr(1, testPort), unix.SizeofSockaddrInet4)
		g.mustCall(unix.SYS_SETSOCKOPT, connected, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, encodeInt(7), 4)
		address := g.getAddress(unix.SYS_GETSOCKNAME, connected)
		return func() {
			g := c.guests[0]
			g.expectErrno(unix.EAGAIN, unix.SYS_READ, connected, []byte{0}, 1)
			if actual := g.getOption(connected, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, 4); !bytes.Equal(actual, encodeInt(7)) {
				t.Errorf("TCP_KEEPIDLE is %v, expected 7", actual)
			}
			if actual := g.getAddress(unix.SYS_GETSOCKNAME, connected); actual != address {
				t.Errorf("local address is %s, expected %s", actual, address)
			}
		}
	})
}

func TestUnconnectedAndUDPSocketsSurvive(t *testing.T) {
	runAcrossTransitions(t, func(t *testing.T, c *cluster) func() {
		g, address := c.guests[0], formatRankSockaddr(0, testPort)
		unbound, bound, datagram := g.createSocket(0), g.createSocket(0), g.mustCall(unix.SYS_SOCKET, unix.AF_INET, unix.SOCK_DGRAM)
		g.mustCall(unix.SYS_BIND, bound, address, len(address))
		g.mustCall(unix.SYS_BIND, datagram, address, len(address))
		g.mustCall(unix.SYS_CONNECT, datagram, address, len(address))
		return func() {
			g := c.guests[0]
			g.mustCall(unix.SYS_LISTEN, bound, 1)
			g.mustCall(unix.SYS_CONNECT, unbound, address, len(address))
			g.mustCall(unix.SYS_WRITE, datagram, []byte{1}, 1)
			g.mustCall(unix.SYS_READ, datagram, []byte{0}, 1)
		}
	})
}

func TestIPv6OnlyListenerSurvives(t *testing.T) {
	c := newCluster(t, 1, 0)
	g := c.guests[0]
	listener, err := g.call(unix.SYS_SOCKET, unix.AF_INET6, unix.SOCK_STREAM|unix.SOCK_NONBLOCK)
	if err != nil {
		t.Skipf("the kernel has no IPv6: %v", err)
	}
	g.expectErrno(unix.EAFNOSUPPORT, unix.SYS_LISTEN, listener, 1)
	g.mustCall(unix.SYS_SETSOCKOPT, listener, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, encodeInt(1), 4)
	g.mustCall(unix.SYS_LISTEN, listener, 1)
	c.restart(0)
	if actual := c.guests[0].getOption(listener, unix.SOL_SOCKET, unix.SO_ACCEPTCONN, 4); !bytes.Equal(actual, encodeInt(1)) {
		t.Errorf("SO_ACCEPTCONN is %v, expected 1", actual)
	}
}

func TestConnectionToCapturedRankJoinsCut(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, c *cluster) {
		client, server := c.guests[0], c.guests[1]
		server.listen(testPort, 0)
		checkNoError(t, server.endpoint.CaptureSendQueues(server.listSockets(), Scope{}))
		(&end{cluster: c, descriptor: client.connect(1, testPort)}).write(100)
		checkNoError(t, client.endpoint.CaptureSendQueues(client.listSockets(), Scope{}))
		states, err := c.captureEndpoints(func(rank int) *Endpoint { return c.guests[rank].endpoint })
		checkNoError(t, err)
		if state := states[1]; len(state.Listeners[0].Backlog) != 1 || len(state.Streams[0].Inbound) != 100 {
			t.Errorf("state is %v, expected one pending stream with 100 bytes", state)
		}
	})
}

func TestMigrationLeavesOtherStreamsAlone(t *testing.T) {
	c := newCluster(t, 3, 0, 1, 1)
	a, b := c.connectRanks(0, 1)
	c.connectRanks(0, 2)
	a.fill()
	states := must(c.capture(Scope{MovingRanks: []int{2}}))
	if counts := [2]int{len(states[0].Streams), len(states[1].Streams)}; counts != [2]int{1, 0} {
		t.Errorf("ranks 0 and 1 captured %v streams, expected [1 0]", counts)
	}
	c.resume()
	c.migrate(0, 1, 2)
	exchangeBytes(a, b)
}

// runRandomReconnections keeps both directions full while the ranks move at random.
func runRandomReconnections(t *testing.T, c *cluster, roundCount, maxInFlightBytes int) {
	random := rand.New(rand.NewPCG(1, 2))
	a, b := c.connectRanks(0, 1)
	for round := range roundCount {
		a.readUpTo(a.readBytes + random.IntN(min(b.writtenBytes-a.readBytes, 300_000)+1))
		a.fill()
		b.fill()
		if inFlightBytes := max(a.writtenBytes-b.readBytes, b.writtenBytes-a.readBytes); inFlightBytes > maxInFlightBytes {
			t.Fatalf("round %d: %d bytes are in flight, expected at most %d", round, inFlightBytes, maxInFlightBytes)
		}
		if random.IntN(20) == 0 {
			c.migrate(random.IntN(2), random.IntN(2))
		} else {
			c.reconnectStreams()
		}
	}
	b.readUpTo(a.writtenBytes)
	b.fill()
	b.close()
	c.restart(0, 1)
	a.readUpTo(b.writtenBytes)
	a.expectEnd(nil)
	checkNoError(t, c.checkStreams())
}

func TestReconnectionDoesNotGrowBuffers(t *testing.T) {
	t.Parallel()
	runRandomReconnections(t, newCluster(t, 2, 0, 1), 10, 48<<20)
}

func TestReconnectionFitsDefaultUnprivilegedLimit(t *testing.T) {
	t.Parallel()
	const limitBytes = 2 * 212992
	c := startGuests(newLimitedNetwork(t, bufferPolicy{limitBytes}, 2, 0, 1))
	runRandomReconnections(t, c, 300, limitBytes)
}

func TestAgentIsRootOnlyInUserNamespace(t *testing.T) {
	t.Parallel()
	skipWithoutRoot(t)
	const tests = "TestFullBuffersSurvive/restart|TestLastBytesOfClosedPeerSurvive/exit/restart|TestUnconnectedAndUDPSocketsSurvive/restart|TestReset"
	command := exec.Command("sh", "-c", `ip link set lo up && exec "$@"`, "sh", must(os.Executable()), "-test.run", tests, "-test.timeout", "50s")
	mappings := []syscall.SysProcIDMap{{ContainerID: 0, HostID: 0, Size: 1}}
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWUSER | unix.CLONE_NEWNET, UidMappings: mappings, GidMappings: mappings}
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

func countOpenDescriptors() int {
	return len(must(os.ReadDir("/proc/self/fd")))
}

func TestAgentHoldsFewDescriptors(t *testing.T) {
	const streamCount, maxDescriptorCount = 600, 100
	c := newCluster(t, 2, 0, 1)
	listener := c.guests[1].listen(testPort, 0)
	initialCount := countOpenDescriptors()
	expectFewDescriptors := func() {
		t.Helper()
		if count := countOpenDescriptors() - initialCount; count > maxDescriptorCount {
			t.Errorf("the agents hold %d descriptors for %d streams, expected at most %d", count, streamCount, maxDescriptorCount)
		}
	}
	var initiators []*end
	for i := range streamCount {
		initiators = append(initiators, &end{cluster: c, descriptor: c.guests[0].connect(1, testPort)})
		initiators[i].write(i)
	}
	expectFewDescriptors()
	c.migrate(1, 0)
	expectFewDescriptors()
	for _, initiator := range initiators {
		exchangeBytes(initiator, &end{cluster: c, rank: 1, descriptor: c.guests[1].mustCall(unix.SYS_ACCEPT, listener)})
	}
	expectFewDescriptors()
}
