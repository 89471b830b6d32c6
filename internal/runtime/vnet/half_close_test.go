package vnet

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func (e *end) shutDown(how int) {
	e.getGuest().mustCall(unix.SYS_SHUTDOWN, e.descriptor, how)
}

func (e *end) waitForEvent(event int16) {
	e.getGuest().useSocket(e.descriptor, func(descriptor int) {
		waitUntil(e.cluster.t, "the socket has the event", func() bool { return pollDescriptor(descriptor, event, 0)&event != 0 })
	})
}

// connectHalfClosed returns a stream whose first end has shut down its direction.
func (c *cluster) connectHalfClosed() (a, b *end) {
	a, b = c.connectRanks(0, 1)
	a.write(100)
	a.shutDown(unix.SHUT_WR)
	b.waitForEvent(unix.POLLRDHUP)
	return a, b
}

func TestResetOfHalfClosedStreamIsReportedAfterBothGuestsExited(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(c *cluster) (victim, other *end){
		"at the end that shut down": (*cluster).connectHalfClosed,
		"at the other end":          func(c *cluster) (_, _ *end) { a, b := c.connectHalfClosed(); return b, a },
		"after a move":              func(c *cluster) (_, _ *end) { a, b := c.connectHalfClosed(); c.migrate(1, 0); return a, b },
		"after a restart":           func(c *cluster) (_, _ *end) { a, b := c.connectHalfClosed(); c.restart(1, 0); return b, a },
		"after SHUT_RD": func(c *cluster) (_, _ *end) {
			a, b := c.connectRanks(0, 1)
			a.shutDown(unix.SHUT_RD)
			return a, b
		},
		"with unsent bytes after both shut down": func(c *cluster) (_, _ *end) {
			a, b := c.connectHalfClosed()
			c.t.Cleanup(c.pauseDrains())
			b.fill()
			b.shutDown(unix.SHUT_WR)
			return a, b
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 2, 0, 1)
			victim, other := prepare(c)
			checkNoError(t, c.checkStreams())
			victim.reset()
			other.waitForReset()
			victim.getGuest().exit()
			other.getGuest().exit()
			expectStreamFailure(t, c.jobs[0].CheckStreams())
			expectStreamFailure(t, c.jobs[1].CheckStreams())
		})
	}
}

func TestEndOfHalfClosedStreamByGuestIsNotStreamFailure(t *testing.T) {
	t.Parallel()
	for name, finish := range map[string]func(a, b *end){
		"close":                   func(a, b *end) { b.readUpTo(100); b.write(100); b.close(); a.readUpTo(100); a.expectEnd(nil) },
		"shutdown":                func(a, b *end) { b.write(100); b.shutDown(unix.SHUT_WR); a.readUpTo(100); a.expectEnd(nil) },
		"close with unread bytes": func(a, b *end) { b.close(); a.expectEnd(unix.ECONNRESET) },
		"exit with unread bytes":  func(a, b *end) { b.getGuest().exit(); a.expectEnd(unix.ECONNRESET) },
		"write to a closed peer":  func(a, b *end) { a.close(); b.write(1); b.waitForReset() },
		"write after SHUT_RDWR":   func(a, b *end) { a.shutDown(unix.SHUT_RD); b.write(1); b.waitForReset() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, isMoved := range []bool{false, true} {
				c := newCluster(t, 2, 0, 1)
				a, b := c.connectHalfClosed()
				if isMoved {
					c.migrate(1, 0)
				}
				finish(a, b)
				checkNoError(t, c.checkStreams())
				c.checkpoint()
			}
		})
	}
}

func TestResetAfterFullShutdownFailsJobWhileSenderIsOpen(t *testing.T) {
	c := newCluster(t, 2, 0, 1)
	sender, reader := c.connectRanks(0, 1)
	defer c.pauseDrains()()
	sender.fill()
	sender.shutDown(unix.SHUT_RDWR)
	sender.getGuest().useSocket(sender.descriptor, func(descriptor int) {
		checkNoError(t, unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 500))
	})
	sender.waitForReset()
	reader.readUntilError()
	expectStreamFailure(t, c.jobs[1].CheckStreams())
}

// The reader has all bytes and the FIN at the cut, so a later reset takes neither from it.
func TestArrivedEndOfFileSurvivesResetAfterMove(t *testing.T) {
	runAcrossTransitions(t, func(_ *testing.T, c *cluster) func() {
		const size = 2 << 20 // Far more than the first window of a new connection.
		writer, reader := c.connectRanks(0, 1)
		reader.getGuest().useSocket(reader.descriptor, func(descriptor int) { checkNoError(t, bufferPolicy{}.setReceiveWindow(descriptor, 4*size)) })
		waitUntil(t, "all bytes are written", func() bool { writer.write(size - writer.writtenBytes); return writer.writtenBytes == size })
		reader.write(1)
		writer.shutDown(unix.SHUT_WR)
		reader.waitForEvent(unix.POLLRDHUP)
		return func() {
			writer.close()
			reader.waitForReset()
			reader.readUpTo(size)
			reader.expectEnd(nil)
		}
	})
}

func TestLostReportDoesNotHideTruncation(t *testing.T) {
	for name, overflowsBoth := range map[string]bool{"orderly neighbors": false, "aborted neighbors": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 2, 0, 1)
			sender, reader := c.connectRanks(0, 1)
			exchangeBytes(sender, reader)
			sender.fill()
			log := &c.hosts[0].monitor.closes
			log.mu.Lock() // Nothing reads the subscriptions meanwhile.
			overflowing := []int{log.allReports}
			if overflowsBoth {
				overflowing = append(overflowing, log.undeliveredReports)
			}
			for _, subscription := range overflowing {
				checkNoError(t, unix.SetsockoptInt(subscription, unix.SOL_SOCKET, unix.SO_RCVBUF, 0))
				waitUntil(t, "the subscription overflows", func() bool {
					destroyNeighborSocket(t)
					return pollDescriptor(subscription, 0, 0)&unix.POLLERR != 0
				})
			}
			witness := must(subscribeToDestroyedSockets(true))
			defer closeDescriptors(witness)
			cookie := queryTCPSocket(sender.getHostAddresses()).cookie
			sender.closeWithTimeout()
			waitUntil(t, "the kernel has sent the report", func() (isSent bool) {
				readTCPReports(witness, func(report tcpReport) { isSent = isSent || report.cookie == cookie })
				return isSent
			})
			log.mu.Unlock()
			reader.readUntilError()
			reader.getGuest().exit()
			var err error
			waitUntil(t, "the streams fail", func() bool { err = c.checkStreams(); return err != nil })
			expectStreamFailure(t, err)
		})
	}
}

// destroyNeighborSocket ends a connection of no job, with unacknowledged bytes.
func destroyNeighborSocket(t *testing.T) {
	listener := must(net.Listen("tcp4", "127.0.0.1:0"))
	defer listener.Close() // It resets the connection.
	descriptor := must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	defer closeDescriptors(descriptor)
	checkNoError(t, unix.Connect(descriptor, convertToSockaddr(listener.Addr().(*net.TCPAddr).AddrPort())))
	must(sendAvailable(descriptor, make([]byte, 1<<20), 0))
}

func TestUrgentByteBehindFullWindowKeepsItsMark(t *testing.T) {
	runAcrossTransitions(t, func(t *testing.T, c *cluster) func() {
		writer, reader := c.connectRanks(0, 1)
		writer.getGuest().useSocket(writer.descriptor, func(descriptor int) {
			if unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_PEEK_OFF, -1) != nil {
				t.Skip("TCP shows the bytes behind a mark since Linux 6.9")
			}
			checkNoError(t, bufferPolicy{}.setSize(descriptor, unix.SO_SNDBUF, 8<<20))
		})
		writer.write(1 << 20)
		writer.getGuest().mustCall(unix.SYS_SENDTO, writer.descriptor, []byte("!"), 1, unix.MSG_OOB)
		writer.write(100)
		return func() {
			urgent := []byte{0}
			if reader.getGuest().mustCall(unix.SYS_RECVFROM, reader.descriptor, urgent, 1, unix.MSG_OOB); string(urgent) != "!" {
				t.Errorf("the urgent byte is %q, expected !", urgent)
			}
			exchangeBytes(writer, reader)
		}
	})
}

func TestResetByClosedListenerSurvives(t *testing.T) {
	runAcrossTransitions(t, func(_ *testing.T, c *cluster) func() {
		listener := c.guests[1].listen(testPort, 0)
		idle, writing := &end{cluster: c, descriptor: c.guests[0].connect(1, testPort)}, &end{cluster: c, descriptor: c.guests[0].connect(1, testPort)}
		writing.write(100)
		writing.shutDown(unix.SHUT_WR)
		c.guests[1].mustCall(unix.SYS_CLOSE, listener)
		return func() {
			idle.expectEnd(unix.ECONNRESET)
			writing.expectEnd(unix.ECONNRESET)
		}
	})
}
