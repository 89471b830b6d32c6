package vnet

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestFirstWriteToClosedPeerSucceeds(t *testing.T) {
	runOnBothTransports(t, func(_ *testing.T, c *cluster) {
		writer, closing := c.connectRanks(0, 1)
		closing.close()
		writer.expectEnd(nil)
		writer.getGuest().mustCall(unix.SYS_WRITE, writer.descriptor, []byte{0}, 1)
		writer.waitForReset()
		writer.getGuest().expectErrno(unix.EPIPE, unix.SYS_WRITE, writer.descriptor, []byte{0}, 1)
	})
}

func TestClosedLocalSocketKeepsUnsentBytes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0, 0)
	writer, reader := c.connectRanks(0, 1)
	// By default, Linux discards a closed socket at the first window probe whose interval is the maximum.
	probeCount := uint32(7)
	writer.getGuest().useSocket(writer.descriptor, func(descriptor int) {
		if unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, optionMaxRetransmitTimeout, 1000) != nil {
			probeCount = 0 // Before Linux 6.15, that probe comes after minutes.
		}
	})
	writer.fill()
	writer.close()
	reader.getGuest().useSocket(reader.descriptor, func(descriptor int) {
		initialCount := must(readTCPCounters(descriptor)).Segs_in
		waitUntil(t, "the writer has probed the window", func() bool { return must(readTCPCounters(descriptor)).Segs_in >= initialCount+probeCount })
	})
	reader.readUpTo(writer.writtenBytes)
	reader.expectEnd(nil)
	checkNoError(t, c.checkStreams())
}
