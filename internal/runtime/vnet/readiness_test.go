package vnet

import (
	"context"
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestReadableSocketIsReadableAfterReconnection(t *testing.T) {
	const reconnectionCount = 100
	t.Parallel()
	runOnBothTransports(t, func(t *testing.T, c *cluster) {
		a, b := c.connectRanks(0, 1)
		a.write(100)
		b.write(100)
		a.readUpTo(1)
		b.readUpTo(1)
		for range reconnectionCount {
			_, err := c.capture(Scope{})
			checkNoError(t, err)
			c.commitPlacement(c.hostIndexes)
			checkNoError(t, c.runForEachRank(func(ctx context.Context, rank int) error {
				return c.guests[rank].endpoint.ReconnectAndInstall(ctx, c.operation, func(files map[uint64]*os.File) error {
					for _, file := range files {
						if pollDescriptor(int(file.Fd()), unix.POLLIN, 0) == 0 {
							return errors.New("the new socket is not readable")
						}
					}
					return c.guests[rank].replaceSockets(c.files[rank], files)
				})
			}))
			c.resume()
		}
		exchangeBytes(a, b)
	})
}
