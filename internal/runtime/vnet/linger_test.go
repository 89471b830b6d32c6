package vnet

import (
	"fmt"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestCloseWithoutLingerTimeResetsTheStream(t *testing.T) {
	for _, readerHost := range []int{0, 1} {
		for lingerSeconds, expected := range []error{unix.ECONNRESET, nil} {
			for _, restartIndex := range []int{0, 1, 2} {
				t.Run(fmt.Sprintf("host=%d/linger=%d/restart=%d", readerHost, lingerSeconds, restartIndex), func(t *testing.T) {
					c := newCluster(t, 2, 0, readerHost)
					sender, reader := c.connectRanks(0, 1)
					linger := slices.Concat(encodeInt(1), encodeInt(lingerSeconds))
					sender.getGuest().mustCall(unix.SYS_SETSOCKOPT, sender.descriptor, unix.SOL_SOCKET, unix.SO_LINGER, linger, len(linger))
					if sender.write(100); restartIndex == 1 {
						c.restart(readerHost, 0)
					}
					c.migrate(1, 1-readerHost)
					reader.readUpTo(100)
					if sender.close(); expected != nil {
						reader.waitForReset()
					}
					checkNoError(t, c.checkStreams())
					if c.checkpoint(); restartIndex == 2 {
						c.restart(readerHost, 0)
					}
					reader.expectEnd(expected)
				})
			}
		}
	}
}
