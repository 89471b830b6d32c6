package vnet

import (
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"
)

// getHostAddresses returns the addresses of the TCP connection in the host's network.
func (e *end) getHostAddresses() (local, remote netip.AddrPort) {
	e.getGuest().useSocket(e.descriptor, func(descriptor int) {
		local, remote = getLocalAddress(descriptor), convertFromSockaddr(must(unix.Getpeername(descriptor)))
	})
	return local, remote
}

// closeWithTimeout closes the end with a connection timeout, and returns once the kernel has discarded its send queue.
func (e *end) closeWithTimeout() {
	defer e.cluster.pauseDrains()()
	local, remote := e.getHostAddresses()
	e.getGuest().useSocket(e.descriptor, func(descriptor int) {
		checkNoError(e.cluster.t, unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 500))
	})
	e.close()
	waitUntilDestroyed(e.cluster.t, local, remote)
}

func waitUntilDestroyed(t testing.TB, local, remote netip.AddrPort) {
	waitUntil(t, "the socket is destroyed", func() bool { return queryTCPSocket(local, remote).State == 0 })
}

// readUntilError reads all bytes that have arrived, and then the error.
func (e *end) readUntilError() {
	for count := 1; count > 0; {
		count, _ = e.receive(maxPatternBytes)
	}
}

func (e *end) waitForReset() {
	e.getGuest().useSocket(e.descriptor, func(descriptor int) {
		waitUntil(e.cluster.t, "the reset arrives", func() bool { return pollDescriptor(descriptor, 0, 0)&unix.POLLERR != 0 })
	})
}

func TestResetAfterCloseFailsJob(t *testing.T) {
	for name, check := range map[string]func(c *cluster, reader *end) error{
		"host of the sender": func(c *cluster, _ *end) error { return c.jobs[0].CheckStreams() },
		"host of the reader": func(c *cluster, _ *end) error { return c.jobs[1].CheckStreams() },
		"after the reader's exit": func(c *cluster, reader *end) error {
			reader.getGuest().exit()
			return c.checkStreams()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 2, 0, 1)
			sender, reader := c.connectRanks(0, 1)
			exchangeBytes(sender, reader)
			sender.fill()
			sender.closeWithTimeout()
			reader.readUntilError()
			var err error
			waitUntil(t, "the streams fail", func() bool { err = check(c, reader); return err != nil })
			expectStreamFailure(t, err)
		})
	}
}

func TestResetThatGuestCausesAfterCloseIsNotStreamFailure(t *testing.T) {
	for name, causeReset := range map[string]func(sender, reader *end){
		"close with unread bytes": func(sender, reader *end) { reader.write(1); sender.close(); reader.waitForReset() },
		"write to a closed peer":  func(sender, reader *end) { sender.close(); reader.write(1); reader.waitForReset() },
		"close of the reader":     func(sender, reader *end) { sender.close(); reader.close() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 2, 0, 1)
			sender, reader := c.connectRanks(0, 1)
			local, remote := sender.getHostAddresses()
			sender.fill()
			causeReset(sender, reader)
			waitUntilDestroyed(t, local, remote)
			checkNoError(t, c.checkStreams())
			c.checkpoint()
		})
	}
}

func TestFinishedStreamAcceptsOneWriteAfterRestart(t *testing.T) {
	c := newCluster(t, 2, 0, 1)
	sender, reader := c.connectRanks(0, 1)
	sender.fill()
	sender.close()
	c.restart(0, 1)
	c.restart(1, 0)
	reader.getGuest().mustCall(unix.SYS_WRITE, reader.descriptor, []byte{0}, 1)
	reader.readUpTo(sender.writtenBytes)
	reader.expectEnd(nil)
}

func TestWriteToClosedPeerLeavesEndOfFileAfterRestart(t *testing.T) {
	for _, unreadBytes := range []int{0, 100} {
		c := newCluster(t, 2, 0, 1)
		sender, reader := c.connectRanks(0, 1)
		sender.write(unreadBytes)
		sender.close()
		c.checkpoint() // It waits for the FIN.
		reader.write(1)
		reader.waitForReset()
		c.restart(0, 1)
		reader.readUpTo(unreadBytes)
		reader.expectEnd(nil)
	}
}

func TestMoveEndsWithFewerBytesThanLowWaterMark(t *testing.T) {
	c := newCluster(t, 2, 0, 0)
	a, b := c.connectRanks(0, 1)
	b.getGuest().mustCall(unix.SYS_SETSOCKOPT, b.descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, encodeInt(64), 4)
	a.write(10)
	c.migrate(0, 1)
	exchangeBytes(a, b)
}
