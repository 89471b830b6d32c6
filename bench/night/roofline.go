package main

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	rooflineConnectionCount = 4
	rooflineDuration        = 2 * time.Second
	mebibyte                = 1 << 20
)

// roofline holds bytes per second of a host, while the others do the same.
type roofline struct {
	LinkRate, DiskRate float64
}

// getSaveRate returns the most that a host can save, which writes both its own images and another's.
func (r roofline) getSaveRate() float64 { return min(r.LinkRate, r.DiskRate/2) }

// measureRoofline returns the slowest link and disk among the hosts that are no spares. Each sends to the next.
func (n *node) measureRoofline(ctx context.Context) (own roofline, err error) {
	listener, err := net.Listen("tcp4", joinAddress("", rooflinePort))
	if err != nil {
		return own, err
	}
	defer listener.Close()
	if err := n.peers.waitForAll(); err != nil {
		return own, err
	}
	if n.nodeIndex >= 1 && n.nodeIndex <= n.hostCount {
		if own.LinkRate, err = measureLink(ctx, listener, joinAddress(n.addresses[1+n.nodeIndex%n.hostCount], rooflinePort)); err != nil {
			return own, err
		}
		if own.DiskRate, err = measureDisk(); err != nil {
			return own, err
		}
	}
	all, err := gatherValues(n.peers, own)
	if err != nil {
		return own, err
	}
	slowest := all[1]
	for _, host := range all[1:][:n.hostCount] {
		slowest = roofline{min(slowest.LinkRate, host.LinkRate), min(slowest.DiskRate, host.DiskRate)}
	}
	return slowest, nil
}

func generateBlock() []byte {
	block := make([]byte, mebibyte)
	rand.Read(block)
	return block
}

// measureLink sends to address, and returns the rate at which it receives meanwhile.
func measureLink(ctx context.Context, listener net.Listener, address string) (float64, error) {
	var transfers errgroup.Group
	var receivedBytes atomic.Int64
	start, block := time.Now(), generateBlock()
	for range rooflineConnectionCount {
		transfers.Go(func() error {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp4", address)
			if err != nil {
				return err
			}
			for err == nil && time.Since(start) < rooflineDuration {
				_, err = conn.Write(block)
			}
			return errors.Join(err, conn.Close())
		})
		transfers.Go(func() error {
			conn, err := listener.Accept()
			if err != nil {
				return err
			}
			byteCount, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{conn}, slices.Clone(block))
			receivedBytes.Add(byteCount)
			return errors.Join(err, conn.Close())
		})
	}
	err := transfers.Wait()
	return float64(receivedBytes.Load()) / time.Since(start).Seconds(), err
}

// measureDisk returns the rate of synced writes to the working directory.
func measureDisk() (float64, error) {
	const syncBytes, maxBytes = 64 * mebibyte, 1024 * mebibyte
	file, err := os.CreateTemp(".", "roofline-")
	if err != nil {
		return 0, err
	}
	defer file.Close()
	err = os.Remove(file.Name())
	start, block, writtenBytes := time.Now(), generateBlock(), 0
	for err == nil && writtenBytes < maxBytes && (writtenBytes%syncBytes != 0 || time.Since(start) < rooflineDuration) {
		_, err = file.Write(block)
		if writtenBytes += len(block); writtenBytes%syncBytes == 0 {
			err = errors.Join(err, file.Sync())
		}
	}
	return float64(writtenBytes) / time.Since(start).Seconds(), err
}
