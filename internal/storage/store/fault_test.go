package store

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/storage/store/vfs"
	"github.com/gang-cluster/gang/internal/storage/store/vfs/vfstest"
)

// startPair returns two hosts that have pinned the same image.
func startPair(t *testing.T, length int) (primary, replica *testHost, v version) {
	primary, replica = startHost(t), startHost(t)
	v = primary.writeDense(t, length)
	checkNoError(t, v.Pin(t.Context(), Generation{1, 1}))
	replicate(t, v.Image, replica, 1)
	return primary, replica, v
}

func getClosedAddress(t *testing.T) string {
	listener := listenOnLoopback(t)
	listener.Close()
	return listener.Addr().String()
}

// getPausedAddress returns an address that completes connections and never reads them.
func getPausedAddress(t *testing.T) string { return listenOnLoopback(t).Addr().String() }

func TestDamagedBlockIsHealedFromASource(t *testing.T) {
	for name, target := range map[string]span{"page": {70, 0}, "leaf": {64, 1}, "root": {0, 2}} {
		t.Run(name, func(t *testing.T) {
			primary, replica, v := startPair(t, mebibyte)
			replica.corrupt(t, v.Image, target)
			replica = replica.cutPower(t)
			image := replica.open(t, v.GetReference(), primary.address)
			checkContents(t, image, v.model)
			if reference := replica.waitForDamage(t); !bytes.Equal(reference, v.GetReference()) {
				t.Fatalf("OnDamage got %x, expected %x", reference, v.GetReference())
			}
			checkNoError(t, image.Pin(t.Context(), Generation{1, 1}))
			replica.cutPower(t).checkHeld(t, v)
		})
	}
}

func TestTwoDamagedCopiesMakeOneImage(t *testing.T) {
	primary, replica, v := startPair(t, mebibyte)
	primary.corrupt(t, v.Image, span{3, 0})
	replica.corrupt(t, v.Image, span{4, 0})
	third := startHost(t)
	checkNoError(t, third.open(t, v.GetReference(), primary.address, replica.address).Fetch(t.Context()))
	third.checkHeld(t, v)
}

func TestAwaitedSourceMayRefuseConnections(t *testing.T) {
	_, replica, v := startPair(t, mebibyte)
	address := replica.address
	var refusalCount atomic.Int64
	reader, err := Open(Config{Directory: testDirectory, FS: vfstest.New(), Dial: func(ctx context.Context, _ string) (net.Conn, error) {
		if refusalCount.Add(-1) >= 0 {
			return nil, syscall.ECONNREFUSED
		}
		return dialTCP(ctx, address)
	}})
	checkNoError(t, err)
	defer reader.Close()
	image, err := reader.OpenImage(t.Context(), testJob, v.GetReference(), []string{address})
	checkNoError(t, err)
	handle, err := image.Reopen()
	checkNoError(t, err)

	refusalCount.Store(8)
	address = replica.cutPower(t).address
	checkError(t, handle.ReadAt(t.Context(), make([]byte, pageSize), 0), ErrUnavailable)
	image.WaitForSources()
	checkContents(t, handle, v.model)
	if count := refusalCount.Load(); count >= 0 {
		t.Errorf("%d refusals are left, expected that the reads outlasted all", count)
	}
}

func TestLostOnlyIfEverySourceAnswered(t *testing.T) {
	primary, replica, v := startPair(t, mebibyte)
	primary.corrupt(t, v.Image, span{3, 0})
	replica.corrupt(t, v.Image, span{3, 0})
	third := startHost(t)
	checkError(t, third.open(t, v.GetReference(), primary.address, replica.address).Pin(t.Context(), Generation{1, 1}), ErrLost)
	primary.waitForDamage(t)
	replica.waitForDamage(t)

	err := third.open(t, v.GetReference(), primary.address, getClosedAddress(t)).Fetch(t.Context())
	if !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrLost) {
		t.Fatalf("error %v, expected only ErrUnavailable", err)
	}
	checkError(t, v.Pin(t.Context(), Generation{1, 2}), ErrLost)
	_, err = v.Replicate(t.Context(), third.address, Generation{1, 2})
	checkError(t, err, ErrLost)
	_, err = primary.NewWriter(t.Context(), testJob, v.Image, WriterOptions{})
	checkError(t, err, ErrLost)
}

func TestDamageIsReportedOnlyForImagesWithTheBlock(t *testing.T) {
	primary, _, older := startPair(t, mebibyte)
	newer := primary.write(t, older, "", change{data: generateData(newRandom(2), pageSize)})
	checkNoError(t, newer.Pin(t.Context(), Generation{1, 2}))
	primary.corrupt(t, newer.Image, span{0, 0})
	checkError(t, newer.ReadAt(t.Context(), make([]byte, 1), 0), ErrLost)
	if reference := primary.waitForDamage(t); !bytes.Equal(reference, newer.GetReference()) || older.root.isDamaged {
		t.Fatalf("OnDamage got %x, expected only %x", reference, newer.GetReference())
	}
}

func TestPinsRepairDamagedInheritedBlocks(t *testing.T) {
	const length = 3 * minScrubPageCount * pageSize
	primary, replica, v := startPair(t, length)
	primary.corrupt(t, v.Image, span{length/pageSize - 1, 0})
	replica.corrupt(t, v.Image, span{100, 0})
	for operation := uint64(2); operation <= 4; operation++ {
		v = primary.write(t, v, replica.address, change{data: generateData(newRandom(operation), pageSize)})
		checkNoError(t, v.Pin(t.Context(), Generation{1, operation}))
		replicate(t, v.Image, replica, operation)
	}
	primary.cutPower(t).checkHeld(t, v)
	replica.cutPower(t).checkHeld(t, v)
}

func TestPinNoticesARemovedSegment(t *testing.T) {
	primary, replica, older := startPair(t, 4*mebibyte)
	l := replica.findLineage(testJob, older.lineage.id)
	checkNoError(t, replica.disk.RemoveAll(l.getSegmentPath(older.root.top.address.segmentID)))
	// The stream creates the file again, with exactly the pages that the scrub verifies next.
	newer := primary.write(t, older, replica.address, change{offset: mebibyte, data: generateData(newRandom(2), mebibyte)})
	replicate(t, newer.Image, replica, 2)
	replica.cutPower(t).checkHeld(t, newer)
}

func TestPinRecreatesARemovedJobDirectory(t *testing.T) {
	_, replica, v := startPair(t, mebibyte)
	checkNoError(t, replica.disk.RemoveAll(replica.getPath(jobsDirectoryName, testJob)))
	checkNoError(t, replica.disk.SyncDirectory(replica.getPath(jobsDirectoryName)))
	replicate(t, v.Image, replica, 1)
	replica = replica.cutPower(t)
	replica.collect()
	replica.checkHeld(t, v)
}

func TestSweepKeepsBlocksBelowADamagedNode(t *testing.T) {
	primary, replica, v := startPair(t, mebibyte)
	primary.corrupt(t, v.Image, span{70, 0})
	replica.corrupt(t, v.Image, span{64, 1})
	replica = replica.cutPower(t)
	replica.collect()
	checkContents(t, replica.open(t, v.GetReference(), primary.address), v.model)
}

func TestDamagedPinRecordKeepsBlocks(t *testing.T) {
	_, replica, v := startPair(t, mebibyte)
	overwriteFile(t, replica.disk, filepath.Join(testDirectory, jobsDirectoryName, testJob, pinsFileName), 10)
	for range 2 {
		replica = replica.cutPower(t)
		checkNoError(t, replica.Release(testJob, Generation{1, 1}))
		replica.collect()
		replica.checkHeld(t, v)
	}
}

func TestFullDisk(t *testing.T) {
	primary, replica, older := startPair(t, mebibyte)
	rewrite := change{data: generateData(newRandom(2), mebibyte)}
	primary.disk.SetCapacity(3 * mebibyte / 2)
	_, err := primary.tryWrite(t.Context(), older, "", rewrite)
	checkError(t, err, ErrDiskFull)
	if usedBytes := primary.getUsedBytes(); usedBytes != older.storedBytes {
		t.Fatalf("%d bytes are used after the failure, expected %d", usedBytes, older.storedBytes)
	}
	primary.disk.SetCapacity(0)

	replica.disk.SetCapacity(1)
	newer := primary.write(t, older, replica.address, rewrite)
	_, err = newer.Replicate(t.Context(), replica.address, Generation{1, 2})
	checkError(t, err, ErrDiskFull)
	remote := replica.open(t, newer.GetReference(), primary.address)
	checkContents(t, remote, newer.model)
	checkError(t, remote.Fetch(t.Context()), ErrDiskFull)

	checkError(t, replica.Release(testJob, Generation{1, 2}), ErrDiskFull)
	replica.disk.SetCapacity(3 * mebibyte / 2)
	replica.collect()
	replicate(t, newer.Image, replica, 2)
	replica.cutPower(t).checkHeld(t, newer)
}

func TestWipeWhileRunning(t *testing.T) {
	for _, wiped := range []string{".", jobsDirectoryName} {
		directory := filepath.Join(t.TempDir(), "store")
		host := startHostOn(t, vfs.OS{}, directory)
		v, previousID := host.writeDense(t, mebibyte), host.GetID()
		checkNoError(t, v.Pin(t.Context(), Generation{1, 1}))
		checkNoError(t, os.RemoveAll(filepath.Join(directory, wiped)))
		checkError(t, v.Pin(t.Context(), Generation{1, 1}), ErrWiped)
		checkError(t, v.Pin(t.Context(), Generation{1, 2}), ErrWiped)
		if id := host.GetID(); id == previousID || id == "" || len(host.ListJobs()) > 0 {
			t.Fatalf("ID %q and jobs %v after wiping %q, expected a new ID and no job", id, host.ListJobs(), wiped)
		}
		checkNoError(t, host.writeDense(t, mebibyte).Pin(t.Context(), Generation{1, 3}))
	}
}

func TestPausedPeer(t *testing.T) {
	primary, other, paused := startHost(t), startHost(t), getPausedAddress(t)
	v := primary.writeDense(t, mebibyte)
	for name, operation := range map[string]func(context.Context) error{
		"OpenImage": func(ctx context.Context) error {
			_, err := startHost(t).OpenImage(ctx, testJob, v.GetReference(), []string{paused})
			return err
		},
		"Replicate": func(ctx context.Context) error {
			_, err := v.Replicate(ctx, paused, Generation{1, 1})
			return err
		},
		"Finish": func(ctx context.Context) error {
			_, err := primary.tryWrite(ctx, v, paused, change{data: generateData(newRandom(2), 8*mebibyte)})
			return err
		},
	} {
		t.Run(name+" obeys its context", func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
			defer cancel()
			checkError(t, operation(ctx), context.DeadlineExceeded)
		})
	}
	t.Run("reads fail over", func(t *testing.T) {
		t.Parallel()
		checkContents(t, other.open(t, v.GetReference(), paused, primary.address), v.model)
	})
	t.Run("the writer aborts its stream", func(t *testing.T) {
		t.Parallel()
		newer := primary.write(t, v, paused, change{data: generateData(newRandom(3), 8*mebibyte)})
		checkContents(t, newer.Image, newer.model)
	})
}

func TestIdleConnectionToARestartedPeer(t *testing.T) {
	primary, replica, v := startPair(t, mebibyte)
	for _, idle := range primary.pool.idle {
		idle.conn.Close()
	}
	replicate(t, v.Image, replica, 2)
}

func TestMigrationPathDoesNotSync(t *testing.T) {
	source, destination := startHost(t), startHost(t)
	for _, host := range []*testHost{source, destination} {
		host.disk.SetHook(func(operation vfstest.Operation, path string) error {
			if operation == vfstest.Sync || operation == vfstest.SyncDirectory {
				t.Errorf("unexpected %s of %s", operation, path)
			}
			return nil
		})
	}
	older := source.write(t, version{}, destination.address, change{data: generateData(newRandom(1), mebibyte)})
	newer := source.write(t, older, destination.address, change{offset: 8 * pageSize, data: generateData(newRandom(2), 40*pageSize)})
	source.Close()
	checkChanges(t, version{Image: destination.open(t, newer.GetReference()), model: newer.model},
		version{Image: destination.open(t, older.GetReference()), model: older.model})
	destination.checkHeld(t, newer)
}

func TestPinOfAnIdleImageVerifiesAllOfIt(t *testing.T) {
	const length = 3 * minScrubPageCount * pageSize
	primary, replica, v := startPair(t, length)
	replica.corrupt(t, v.Image, span{0, 0})
	image := replica.open(t, v.GetReference(), primary.address)
	image.lineage.mu.Lock()
	image.lineage.scrubTime = time.Now().Add(-scrubPeriod)
	image.lineage.mu.Unlock()
	checkNoError(t, image.Pin(t.Context(), Generation{1, 1}))
	replica.cutPower(t).checkHeld(t, v)
}

func TestCachedPagesOfAPredecessorAreNotTrusted(t *testing.T) {
	primary, replica := startHost(t), startHost(t)
	v := primary.write(t, version{}, replica.address, change{data: generateData(newRandom(1), mebibyte)})
	replica.Close()
	// The process receives a writeback error, and dies before it acts on it.
	replica.disk.SetHook(func(operation vfstest.Operation, _ string) error {
		return map[vfstest.Operation]error{vfstest.Sync: syscall.EIO}[operation]
	})
	file, err := replica.disk.Open(v.lineage.getSegmentPath(v.root.top.address.segmentID))
	checkNoError(t, err)
	checkError(t, errors.Join(file.Sync(), file.Close()), syscall.EIO)
	replica.disk.SetHook(nil)
	replica = startHostOn(t, replica.disk, testDirectory)
	_, err = replica.OpenImage(t.Context(), testJob, v.GetReference(), nil)
	checkError(t, err, ErrLost)
}
