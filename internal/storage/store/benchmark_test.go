package store

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/pki/pkitest"
	"github.com/gang-cluster/gang/internal/base/transport"
)

// The benchmarks use mutual TLS over loopback, and the file system of $TMPDIR for both hosts.

const (
	benchmarkImageSize = 512 * mebibyte
	linkRoundTrip      = 3 * time.Millisecond
	linkBytesPerSecond = 53e6
)

// shapedConn is the dialing end of a connection with the round trip and rate of a data center link.
type shapedConn struct {
	net.Conn
	isRequestSent chan struct{}
	readDebt      time.Duration
}

func getTransferTime(length int) time.Duration {
	return time.Duration(float64(length) / linkBytesPerSecond * float64(time.Second))
}

func (c *shapedConn) Write(data []byte) (int, error) {
	time.Sleep(getTransferTime(len(data)).Truncate(100 * time.Microsecond))
	select {
	case c.isRequestSent <- struct{}{}:
	default:
	}
	return c.Conn.Write(data)
}

func (c *shapedConn) Read(data []byte) (int, error) {
	length, err := c.Conn.Read(data)
	select {
	case <-c.isRequestSent:
		c.readDebt += linkRoundTrip
	default:
	}
	if c.readDebt += getTransferTime(length); c.readDebt >= linkRoundTrip {
		start := time.Now()
		time.Sleep(c.readDebt)
		c.readDebt -= time.Since(start)
	}
	return length, err
}

// benchmarkPair is two stores, and the contents of the ranks that the first one checkpoints.
type benchmarkPair struct {
	primary, replica *testHost
	data             []byte
	images           []*Image
	operation        uint64
}

func startBenchmarkPair(b *testing.B, isShaped bool, rankCount, length int) *benchmarkPair {
	credentials := pkitest.IssueCredentials(b, pkitest.NewAuthority(b), pki.RoleAgent, "host")
	start := func() *testHost {
		mux, err := transport.Listen("127.0.0.1:0", credentials)
		checkNoError(b, err)
		store, err := Open(Config{Directory: b.TempDir(), Dial: func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := transport.Dial(ctx, credentials, address, "store")
			if err != nil {
				return nil, err
			}
			if conn = transport.NewBulkConn(conn); isShaped {
				time.Sleep(2 * linkRoundTrip)
				conn = &shapedConn{Conn: conn, isRequestSent: make(chan struct{}, 1)}
			}
			return conn, nil
		}})
		checkNoError(b, err)
		listener := transport.AdaptListener(mux.GetListener("store"), transport.NewBulkConn)
		go func() { _ = store.Serve(listener) }()
		b.Cleanup(func() { store.Close(); mux.Close() })
		return &testHost{Store: store, address: mux.Addr().String()}
	}
	return &benchmarkPair{primary: start(), replica: start(), data: generateData(newRandom(1), length), images: make([]*Image, rankCount)}
}

func runOnLinks(b *testing.B, name string, benchmark func(b *testing.B, isShaped bool)) {
	b.Run("link=loopback/"+name, func(b *testing.B) { benchmark(b, false) })
	b.Run("link=shaped/"+name, func(b *testing.B) { benchmark(b, true) })
}

// dirty modifies percent of the data, in runs of 64 KiB unless it is 100, and returns the changes.
func (p *benchmarkPair) dirty(percent int) (changes []change, changedBytes int) {
	p.operation++
	changes = []change{{data: p.data}}
	if percent < 100 {
		changes = generateRuns(p.operation, len(p.data), len(p.data)*percent/100/runSize)
	}
	for index, c := range changes {
		changes[index].data = p.data[c.offset:][:len(c.data)]
		for page := range slices.Chunk(changes[index].data, pageSize) {
			binary.LittleEndian.PutUint64(page, p.operation)
		}
		changedBytes += len(c.data)
	}
	return changes, changedBytes
}

func (p *benchmarkPair) writeImage(ctx context.Context, rank int, streamTo string, changes []change) (storedBytes uint64, err error) {
	writer, err := p.primary.NewWriter(ctx, testJob, p.images[rank], WriterOptions{StreamTo: streamTo})
	if err != nil {
		return 0, err
	}
	defer writer.Abort()
	for _, c := range changes {
		if err := c.applyTo(ctx, writer); err != nil {
			return 0, err
		}
	}
	if p.images[rank] != nil {
		p.images[rank].Close()
	}
	p.images[rank], err = writer.Finish(ctx)
	return writer.GetStoredBytes(), err
}

// checkpoint writes, pins and replicates every rank, and returns the bytes stored for the first.
func (p *benchmarkPair) checkpoint(b *testing.B, streamTo string, changes []change) uint64 {
	var group errgroup.Group
	storedBytes, generation := make([]uint64, len(p.images)), Generation{1, p.operation}
	for rank := range p.images {
		group.Go(func() (err error) {
			if storedBytes[rank], err = p.writeImage(b.Context(), rank, streamTo, changes); err != nil {
				return err
			}
			group.Go(func() error { return p.images[rank].Pin(b.Context(), generation) })
			_, err = p.images[rank].Replicate(b.Context(), p.replica.address, generation)
			return err
		})
	}
	checkNoError(b, group.Wait())
	return storedBytes[0]
}

// release collects the older generations, and returns the time that both hosts need for it.
func (p *benchmarkPair) release(b *testing.B) time.Duration {
	start := time.Now()
	for _, host := range []*testHost{p.primary, p.replica} {
		checkNoError(b, host.Release(testJob, Generation{1, p.operation}))
		host.collect()
	}
	return time.Since(start)
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkCheckpoint(b *testing.B) {
	for _, c := range []struct {
		rankCount, length, percent int
		isStreamed                 bool
	}{
		{1, benchmarkImageSize, 100, true},
		{1, benchmarkImageSize, 100, false},
		{1, benchmarkImageSize, 40, true},
		{1, benchmarkImageSize, 1, true},
		{1, benchmarkImageSize, 1, false},
		{32, mebibyte / 4, 100, true},
	} {
		name := fmt.Sprintf("ranks=%d/dirty=%d/streamed=%t", c.rankCount, c.percent, c.isStreamed)
		runOnLinks(b, name, func(b *testing.B, isShaped bool) {
			pair, streamTo := startBenchmarkPair(b, isShaped, c.rankCount, c.length), ""
			if c.isStreamed {
				streamTo = pair.replica.address
			}
			changes, _ := pair.dirty(100)
			pair.checkpoint(b, streamTo, changes)
			var cpuTime, collectionTime time.Duration
			for b.Loop() {
				b.StopTimer()
				collectionTime += pair.release(b)
				changes, changedBytes := pair.dirty(c.percent)
				b.SetBytes(int64(changedBytes * c.rankCount))
				b.StartTimer()
				cpuTime -= getCPUTime()
				b.ReportMetric(float64(pair.checkpoint(b, streamTo, changes))/float64(changedBytes), "stored/changed")
				cpuTime += getCPUTime()
			}
			b.ReportMetric(cpuTime.Seconds()*1000/float64(b.N), "cpu-ms/op")
			b.ReportMetric(collectionTime.Seconds()*1000/float64(b.N), "collection-ms/op")
		})
	}
}

// BenchmarkFetch restores an image on a host that has none of it.
func BenchmarkFetch(b *testing.B) {
	runOnLinks(b, "full", func(b *testing.B, isShaped bool) {
		pair := startBenchmarkPair(b, isShaped, 1, benchmarkImageSize)
		_, err := pair.writeImage(b.Context(), 0, "", []change{{data: pair.data}})
		checkNoError(b, err)
		checkNoError(b, pair.images[0].Pin(b.Context(), Generation{}))
		b.SetBytes(benchmarkImageSize)
		for b.Loop() {
			checkNoError(b, pair.replica.open(b, pair.images[0].GetReference(), pair.primary.address).Fetch(b.Context()))
			b.StopTimer()
			checkNoError(b, pair.replica.RemoveJob(testJob))
			b.StartTimer()
		}
	})
}

// BenchmarkMigrationRound measures the store's part of a blackout: 1% of 128 MiB, from the first
// write on the source to the last read on the destination.
func BenchmarkMigrationRound(b *testing.B) {
	runOnLinks(b, "dirty=1", func(b *testing.B, isShaped bool) {
		pair, buffer := startBenchmarkPair(b, isShaped, 1, 128*mebibyte), make([]byte, 128*mebibyte)
		changes, _ := pair.dirty(100)
		pair.checkpoint(b, pair.replica.address, changes)
		older := pair.replica.open(b, pair.images[0].GetReference())
		for b.Loop() {
			b.StopTimer()
			changes, _ := pair.dirty(1)
			b.StartTimer()
			_, err := pair.writeImage(b.Context(), 0, pair.replica.address, changes)
			checkNoError(b, err)
			newer := pair.replica.open(b, pair.images[0].GetReference(), pair.primary.address)
			extents, err := newer.ListChanges(b.Context(), older)
			checkNoError(b, err)
			for _, extent := range extents {
				checkNoError(b, newer.ReadAt(b.Context(), buffer[:extent.Length], extent.Offset))
			}
			older.Close()
			older = newer
		}
	})
}

func BenchmarkLocalRead(b *testing.B) {
	pair := startBenchmarkPair(b, false, 1, benchmarkImageSize)
	_, err := pair.writeImage(b.Context(), 0, "", []change{{data: pair.data}})
	checkNoError(b, err)
	b.SetBytes(benchmarkImageSize)
	for b.Loop() {
		checkNoError(b, pair.images[0].ReadAt(b.Context(), pair.data, 0))
	}
}

func BenchmarkRooflineHash(b *testing.B) {
	hasher := newBlockHasher(1)
	data := generateData(newRandom(1), benchmarkImageSize)
	b.SetBytes(benchmarkImageSize)
	for b.Loop() {
		for page := range slices.Chunk(data, pageSize) {
			hasher.hashPage(page)
		}
	}
}

// BenchmarkRooflineDisk writes and syncs two copies of an image with direct I/O and nothing else.
func BenchmarkRooflineDisk(b *testing.B) {
	const chunkSize = 8 * mebibyte
	data, err := unix.Mmap(-1, 0, chunkSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	checkNoError(b, err)
	copy(data, generateData(newRandom(1), chunkSize))
	b.SetBytes(benchmarkImageSize)
	for b.Loop() {
		var group errgroup.Group
		for range 2 {
			file, err := os.OpenFile(filepath.Join(b.TempDir(), "copy"), os.O_CREATE|os.O_WRONLY|unix.O_DIRECT, 0o600)
			checkNoError(b, err)
			group.Go(func() error {
				defer file.Close()
				for range benchmarkImageSize / chunkSize {
					if _, err := file.Write(data); err != nil {
						return err
					}
				}
				return file.Sync()
			})
		}
		checkNoError(b, group.Wait())
	}
}
