package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/bench/internal/nodes"
)

const (
	rooflineConnectionCount = 8
	rooflineWriterCount     = 4
	// The first warmupDuration of rooflineDuration does not count.
	rooflineDuration, warmupDuration = 4 * time.Second, time.Second
	mebibyte                         = 1 << 20
)

// roofline holds bytes per second of a host, while the others do the same.
type roofline struct {
	LinkRate, DiskRate float64
}

// getSaveRate returns the most that a host can save, if the second copies all go to other disks.
func (r roofline) getSaveRate() float64 { return min(r.LinkRate, r.DiskRate) }

// measureRoofline returns the slowest link and disk among the hosts that are no spares. Each sends to the next.
func (n *node) measureRoofline(ctx context.Context) (own roofline, err error) {
	listener, err := net.Listen("tcp4", nodes.JoinAddress("", nodes.RooflinePort))
	if err != nil {
		return own, err
	}
	defer listener.Close()
	if err := n.peers.WaitForAll(); err != nil {
		return own, err
	}
	if n.nodeIndex >= 1 && n.nodeIndex <= n.hostCount {
		if own.LinkRate, err = measureLink(ctx, listener, nodes.JoinAddress(n.peers.Addresses[1+n.nodeIndex%n.hostCount], nodes.RooflinePort)); err != nil {
			return own, err
		}
		if own.DiskRate, err = measureDisk(); err != nil {
			return own, err
		}
	}
	all, err := nodes.GatherValues(n.peers, own)
	if err != nil {
		return own, err
	}
	var linkRates, diskRates []float64
	for _, host := range all[1:][:n.hostCount] {
		linkRates, diskRates = append(linkRates, host.LinkRate), append(diskRates, host.DiskRate)
	}
	if n.isControl() {
		fmt.Printf("median link %.0f MiB/s, median disk %.0f MiB/s\n", harness.GetQuantile(linkRates, 0.5)/mebibyte, harness.GetQuantile(diskRates, 0.5)/mebibyte)
	}
	return roofline{slices.Min(linkRates), slices.Min(diskRates)}, nil
}

func generateBlock() []byte {
	block := make([]byte, mebibyte)
	rand.Read(block)
	return block
}

// rateMeter counts the bytes written to it between the warm-up and the end of a measurement.
type rateMeter struct {
	start     time.Time
	byteCount atomic.Int64
}

func (m *rateMeter) isRunning() bool { return time.Since(m.start) < rooflineDuration }

func (m *rateMeter) Write(data []byte) (int, error) {
	if m.isRunning() && time.Since(m.start) > warmupDuration {
		m.byteCount.Add(int64(len(data)))
	}
	return len(data), nil
}

func (m *rateMeter) getRate() float64 {
	return float64(m.byteCount.Load()) / (rooflineDuration - warmupDuration).Seconds()
}

// measureLink sends to address, and returns the rate at which it receives meanwhile.
func measureLink(ctx context.Context, listener net.Listener, address string) (float64, error) {
	var transfers errgroup.Group
	meter, block := &rateMeter{start: time.Now()}, generateBlock()
	for range rooflineConnectionCount {
		transfers.Go(func() error {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp4", address)
			if err != nil {
				return err
			}
			for err == nil && meter.isRunning() {
				_, err = conn.Write(block)
			}
			return errors.Join(err, conn.Close())
		})
		transfers.Go(func() error {
			conn, err := listener.Accept()
			if err != nil {
				return err
			}
			_, err = io.CopyBuffer(meter, struct{ io.Reader }{conn}, slices.Clone(block))
			return errors.Join(err, conn.Close())
		})
	}
	err := transfers.Wait()
	return meter.getRate(), err
}

// measureDisk returns the rate of synced writes to the working directory.
func measureDisk() (float64, error) {
	const fileBytes = 128 * mebibyte
	var writers errgroup.Group
	meter, block := &rateMeter{start: time.Now()}, bytes.Repeat(generateBlock(), 8)
	for range rooflineWriterCount {
		writers.Go(func() error {
			file, err := os.CreateTemp(".", "roofline-")
			if err != nil {
				return err
			}
			defer file.Close()
			err = os.Remove(file.Name())
			for offset := 0; err == nil && meter.isRunning(); offset = (offset + len(block)) % fileBytes {
				_, err = file.WriteAt(block, int64(offset))
				err = errors.Join(err, file.Sync())
				_, _ = meter.Write(block) // It never fails.
			}
			return err
		})
	}
	err := writers.Wait()
	return meter.getRate(), err
}
