package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	rooflineBytes = 1024 * mebibyte
	chunkBytes    = 4 * mebibyte
)

// roofline holds the machine's limits, in bytes per second.
type roofline struct {
	// copyRate is that of a memory copy on the 2 CPUs of a host.
	copyRate float64
	// linkRate is that of one plain TCP connection on the loopback interface.
	linkRate float64
	// diskRate is that of synced direct writes. All hosts share the disk.
	diskRate float64
}

func (r roofline) String() string {
	return fmt.Sprintf("memory copy %.0f MB/s, link %.0f MB/s, disk %.0f MB/s", r.copyRate/1e6, r.linkRate/1e6, r.diskRate/1e6)
}

// measureRoofline writes at least diskBytes, because a disk can be faster for a short burst.
func measureRoofline(directory string, diskBytes int) (r roofline, err error) {
	memory, err := unix.Mmap(-1, 0, 2*rooflineBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_POPULATE)
	if err != nil {
		return r, fmt.Errorf("map memory: %w", err)
	}
	defer func() { err = errors.Join(err, unix.Munmap(memory)) }()
	chunk := memory[:chunkBytes]
	rand.Read(chunk)
	var linkErr, diskErr error
	r.linkRate, linkErr = measureLinkRate(chunk)
	r.diskRate, diskErr = measureDiskRate(filepath.Join(directory, "roofline"), chunk, max(diskBytes, rooflineBytes))
	r.copyRate, _ = measureRate(rooflineBytes, 2, func(offset int) error {
		copy(memory[rooflineBytes+offset:], memory[offset:offset+chunkBytes])
		return nil
	}, func() error { return nil })
	return r, errors.Join(linkErr, diskErr)
}

// measureRate times process, which workerCount goroutines call for each chunk, and then finish.
func measureRate(byteCount, workerCount int, process func(offset int) error, finish func() error) (float64, error) {
	var tasks errgroup.Group
	tasks.SetLimit(workerCount)
	start := time.Now()
	for offset := 0; offset < byteCount; offset += chunkBytes {
		tasks.Go(func() error { return process(offset) })
	}
	err := errors.Join(tasks.Wait(), finish())
	return float64(byteCount) / time.Since(start).Seconds(), err
}

func measureDiskRate(path string, chunk []byte, byteCount int) (float64, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|unix.O_DIRECT, 0o600)
	if err != nil {
		return 0, err
	}
	rate, err := measureRate(byteCount, 8, func(offset int) error {
		_, err := file.WriteAt(chunk, int64(offset))
		return err
	}, file.Sync)
	return rate, errors.Join(err, file.Close(), os.Remove(path))
}

func measureLinkRate(chunk []byte) (float64, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return 0, err
	}
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return 0, err
	}
	defer sender.Close()
	receiver, err := listener.Accept()
	if err != nil {
		return 0, err
	}
	var receiving errgroup.Group
	receiving.Go(func() (err error) {
		defer receiver.Close()
		buffer := make([]byte, chunkBytes)
		for offset := 0; offset < rooflineBytes && err == nil; offset += chunkBytes {
			_, err = io.ReadFull(receiver, buffer)
		}
		return err
	})
	return measureRate(rooflineBytes, 1, func(int) error {
		_, err := sender.Write(chunk)
		return err
	}, receiving.Wait)
}
