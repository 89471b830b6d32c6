package vnet

import (
	"testing"

	"golang.org/x/sys/unix"
)

func (e *end) countUnreadBytes() (count int) {
	e.getGuest().useSocket(e.descriptor, func(descriptor int) { count = must(unix.IoctlGetInt(descriptor, unix.SIOCINQ)) })
	return count
}

// pauseDrains keeps the unsent bytes of closed sockets unsent, until resume is called. No cut can run meanwhile.
func (c *cluster) pauseDrains() (resume func()) {
	for _, g := range c.guests {
		g.endpoint.peekMu.Lock()
	}
	return func() {
		for _, g := range c.guests {
			g.endpoint.peekMu.Unlock()
		}
	}
}

func TestLastBytesOfClosedPeerArriveWithoutRead(t *testing.T) {
	t.Parallel()
	for name, closeWriter := range map[string]func(writer, reader *end){
		"close":                 func(writer, _ *end) { writer.close() },
		"close during a freeze": func(writer, reader *end) { reader.getGuest().endpoint.BeginFreeze(); writer.close() },
		"exit":                  func(writer, _ *end) { writer.getGuest().exit() },
		"close after the reader's shutdown": func(writer, reader *end) {
			reader.getGuest().mustCall(unix.SYS_SHUTDOWN, reader.descriptor, unix.SHUT_WR)
			writer.expectEnd(nil)
			writer.close()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 2, 0, 1)
			writer, reader := c.connectRanks(0, 1)
			openWriter, openReader := c.connectRanks(0, 1)
			writer.fill()
			openWriter.fill()
			closeWriter(writer, reader)
			waitUntil(t, "the closed socket's send queue has arrived", func() bool { return reader.countUnreadBytes() == writer.writtenBytes })
			if name != "exit" && openReader.countUnreadBytes() == openWriter.writtenBytes {
				t.Error("the receive buffer of a stream with an open peer has grown")
			}
			reader.getGuest().endpoint.EndFreeze()
			reader.readUpTo(writer.writtenBytes)
			reader.expectEnd(nil)
			checkNoError(t, c.checkStreams())
		})
	}
}
