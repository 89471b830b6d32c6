package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/store/vfs/vfstest"
)

const runSize = 64 << 10

// generateRuns rewrites runCount disjoint, unaligned runs of 64 KiB within the first length bytes.
func generateRuns(seed uint64, length, runCount int) []change {
	random, stride := newRandom(seed), length/runCount/pageSize
	changes := make([]change, runCount)
	for index := range changes {
		page := index*stride + random.IntN(stride-runSize/pageSize+1)
		changes[index] = change{offset: uint64(page * pageSize), data: generateData(random, runSize)}
	}
	return changes
}

func TestWorkIsProportionalToTheChange(t *testing.T) {
	const length, runCount = 32 * mebibyte, 5
	primary, replica, v := startPair(t, length)
	measureWork := func() (work []int) {
		for _, host := range []*testHost{primary, replica} {
			host.collect()
			statistics := host.disk.GetStatistics()
			work = append(work, statistics.WrittenBytes, statistics.ReadBytes)
		}
		return append(work, int(replica.servedBytes.Load()))
	}
	for operation := uint64(2); operation <= 4; operation++ {
		before := measureWork()
		next := primary.write(t, v, []string{"", replica.address}[operation%2], generateRuns(operation, length, runCount)...)
		v.Close()
		v = next
		checkNoError(t, v.Pin(t.Context(), Generation{1, operation}))
		replicate(t, v.Image, replica, operation)
		checkNoError(t, errors.Join(primary.Release(testJob, Generation{1, operation}), replica.Release(testJob, Generation{1, operation})))

		// Reads include the scrub, and the replica's first sweep.
		const transferLimit, readLimit = runCount * runSize * 125 / 100, 3 * mebibyte
		limits := []int{transferLimit, readLimit, transferLimit, readLimit, transferLimit}
		for index, after := range measureWork() {
			if after-before[index] > limits[index] {
				t.Errorf("generation %d: counter %d grew by %d bytes, expected at most %d", operation, index, after-before[index], limits[index])
			}
		}
	}
}

func TestUnchangedAndZeroPagesStoreNothing(t *testing.T) {
	host := startHost(t)
	data := generateData(newRandom(1), 100*pageSize)
	older := host.write(t, version{}, "", change{data: data})
	newer := host.write(t, older, "", change{length: sparse.Everything.Length}, change{data: data}, change{offset: 1 << 30, data: make([]byte, mebibyte)})
	if newer.storedBytes != 0 || !slices.Equal(newer.GetReference(), older.GetReference()) {
		t.Fatalf("stored %d bytes as %x, expected 0 bytes as %x", newer.storedBytes, newer.GetReference(), older.GetReference())
	}
}

func TestDistantPagesNeedFewNodes(t *testing.T) {
	var changes []change
	for index := range uint64(640) {
		changes = append(changes, change{offset: index << 42, data: generateData(newRandom(index), pageSize)})
	}
	if v := startHost(t).write(t, version{}, "", changes...); v.storedBytes != (640+11)*pageSize {
		t.Fatalf("stored %d blocks, expected 640 pages and 11 nodes", v.storedBytes/pageSize)
	}
}

func TestResourcesStayBounded(t *testing.T) {
	const length = mebibyte
	primary, replica, v := startPair(t, length)
	hosts := []*testHost{primary, replica}
	for operation := uint64(2); operation <= 200; operation++ {
		next := primary.write(t, v, replica.address, generateRuns(operation, length, 1)...)
		v.Close()
		v = next
		checkNoError(t, v.Pin(t.Context(), Generation{1, operation}))
		replicate(t, v.Image, replica, operation)
		for _, host := range hosts {
			checkNoError(t, host.Release(testJob, Generation{1, operation}))
			if usedBytes := host.getUsedBytes(); usedBytes > 2*length {
				t.Fatalf("generation %d uses %d bytes for %d bytes of data", operation, usedBytes, length)
			}
		}
	}
	v.Close()
	for _, host := range hosts {
		host.checkHeld(t, v)
		if names, _ := host.disk.ListDirectory(host.getPath(jobsDirectoryName, testJob)); len(names) != 2 {
			t.Errorf("files %v, expected the pin record and one segment", names)
		}
		checkNoError(t, host.Release(testJob, Generation{2, 0}))
		// The replica closes its image after it has replied.
		for deadline := time.Now().Add(10 * time.Second); len(host.listLineages()) > 0 && time.Now().Before(deadline); host.collect() {
			time.Sleep(time.Millisecond)
		}
		if usedBytes := host.getUsedBytes(); usedBytes != 0 || len(host.listLineages()) != 0 {
			t.Errorf("%d bytes in %d lineages remain without a pin", usedBytes, len(host.listLineages()))
		}
		host.Close()
		if count := host.disk.GetStatistics().OpenFileCount; count != 0 {
			t.Errorf("%d files remain open", count)
		}
	}
}

func TestSweepKeepsUnfinishedImages(t *testing.T) {
	primary, replica := startHost(t), startHost(t)
	data := generateData(newRandom(1), 8*mebibyte)
	writer, err := primary.NewWriter(t.Context(), testJob, nil, WriterOptions{StreamTo: replica.address})
	checkNoError(t, err)
	checkNoError(t, writer.WriteAt(t.Context(), data, 0))
	writer.appender.group.tasks.Wait()
	primary.sweep()
	replica.sweep()
	image, err := writer.Finish(t.Context())
	checkNoError(t, err)
	for _, host := range []*testHost{primary, replica} {
		checkNoError(t, host.open(t, image.GetReference()).ReadAt(t.Context(), data, 0))
	}
}

func TestCollectedImageIsReplicatedAgain(t *testing.T) {
	primary, replica, older := startPair(t, mebibyte)
	newer := primary.write(t, older, "", change{data: generateData(newRandom(2), mebibyte/2)})
	replicate(t, newer.Image, replica, 2)
	checkNoError(t, replica.Release(testJob, Generation{1, 2}))
	replica.sweep()
	replicate(t, older.Image, replica, 3)
	replica.checkHeld(t, older)
	replica.checkNoDamageFound(t)
}

func TestSweepWaitsForFetches(t *testing.T) {
	host := startHost(t)
	v := host.writeDense(t, mebibyte)
	v.lineage.beginFetch()
	v.Close()
	if usedBytes := host.getUsedBytes(); usedBytes != v.storedBytes {
		t.Fatalf("%d bytes are used during a fetch, expected %d", usedBytes, v.storedBytes)
	}
	v.lineage.endFetch()
	if usedBytes := host.getUsedBytes(); usedBytes != 0 {
		t.Fatalf("%d bytes are used after the fetch, expected 0", usedBytes)
	}
}

func TestConcurrentReadsMoveBlocksOnce(t *testing.T) {
	primary, other := startHost(t), startHost(t)
	v := primary.writeDense(t, 8*mebibyte)
	image := other.open(t, v.GetReference(), primary.address)
	var group errgroup.Group
	for range 3 {
		group.Go(func() error { return image.Fetch(t.Context()) })
		group.Go(func() error { return image.ReadAt(t.Context(), make([]byte, 7*mebibyte), 12345) })
	}
	checkNoError(t, group.Wait())
	if movedBytes := uint64(primary.servedBytes.Load()); movedBytes > v.storedBytes*105/100 {
		t.Fatalf("moved %d bytes for an image of %d", movedBytes, v.storedBytes)
	}
	other.checkHeld(t, v)
}

// TestConcurrentRanks checkpoints several lineages with concurrent writes while sweeps run continuously.
func TestConcurrentRanks(t *testing.T) {
	primary, replica := startHost(t), startHost(t)
	var isDone atomic.Bool
	var sweeper sync.WaitGroup
	sweeper.Go(func() {
		for !isDone.Load() {
			for _, host := range []*testHost{primary, replica} {
				host.sweep()
			}
		}
	})
	defer sweeper.Wait()
	defer isDone.Store(true)

	images, contents := make([]*Image, 4), make([][]byte, 4)
	for operation := uint64(1); operation <= 15; operation++ {
		var ranks errgroup.Group
		for rank := range images {
			ranks.Go(func() (err error) {
				random := newRandom(operation<<8 + uint64(rank))
				if operation == 1 {
					contents[rank] = generateData(random, mebibyte)
				}
				copy(contents[rank][random.IntN(256)*pageSize:], generateData(random, mebibyte/4))
				images[rank], err = checkpointConcurrently(t, primary, replica, images[rank], contents[rank], operation)
				return err
			})
		}
		checkNoError(t, ranks.Wait())
		checkNoError(t, errors.Join(primary.Release(testJob, Generation{1, operation}), replica.Release(testJob, Generation{1, operation})))
	}
	primary.checkNoDamageFound(t)
	replica.checkNoDamageFound(t)
	for _, host := range []*testHost{primary.cutPower(t), replica.cutPower(t)} {
		for rank, image := range images {
			data := make([]byte, mebibyte)
			checkNoError(t, host.open(t, image.GetReference()).ReadAt(t.Context(), data, 0))
			if !slices.Equal(data, contents[rank]) {
				t.Errorf("rank %d differs", rank)
			}
		}
	}
}

func checkpointConcurrently(t *testing.T, primary, replica *testHost, base *Image, data []byte, operation uint64) (*Image, error) {
	writer, err := primary.NewWriter(t.Context(), testJob, base, WriterOptions{StreamTo: []string{"", replica.address}[operation%2]})
	if err != nil {
		return nil, err
	}
	defer writer.Abort()
	if base != nil {
		base.Close()
	}
	var group errgroup.Group
	for offset := 0; offset < len(data); offset += 24 * pageSize {
		group.Go(func() error {
			return writer.WriteAt(t.Context(), data[offset:min(len(data), offset+24*pageSize)], uint64(offset))
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	image, err := writer.Finish(t.Context())
	if err != nil {
		return nil, err
	}
	group.Go(func() error { return image.Pin(t.Context(), Generation{1, operation}) })
	_, err = image.Replicate(t.Context(), replica.address, Generation{1, operation})
	return image, errors.Join(err, group.Wait())
}

func TestPinsShareWritesOfTheRecord(t *testing.T) {
	const imageCount = 16
	host := startHost(t)
	var images []*Image
	for range imageCount {
		images = append(images, host.writeDense(t, pageSize).Image)
	}
	j := images[0].lineage.job
	var writeCount atomic.Int64
	host.disk.SetHook(func(operation vfstest.Operation, _ string) error {
		if operation == vfstest.Rename {
			writeCount.Add(1)
		}
		return nil
	})
	var group errgroup.Group
	for _, image := range images {
		checkNoError(t, image.addPin(t.Context(), Generation{1, 1}, false))
	}
	for range images {
		group.Go(j.saveRecord)
	}
	checkNoError(t, group.Wait())
	if writeCount.Load() != 1 {
		t.Fatalf("the record was written %d times, expected once", writeCount.Load())
	}
}

func TestFloorAndGenerations(t *testing.T) {
	primary, replica, v := startPair(t, mebibyte)
	replicate(t, v.Image, replica, 5)
	replicate(t, v.Image, replica, 3)
	checkNoError(t, errors.Join(replica.Release(testJob, Generation{1, 5}), replica.Release(testJob, Generation{0, 9})))
	replica = replica.cutPower(t)
	replica.collect()
	replica.checkHeld(t, v)
	_, err := v.Replicate(t.Context(), replica.address, Generation{1, 4})
	checkError(t, err, ErrStale)

	checkNoError(t, primary.Release(testJob, Generation{2, 0}))
	primary.collect()
	checkContents(t, v.Image, v.model)
}

func TestJobsAreSeparate(t *testing.T) {
	primary, replica, v := startPair(t, mebibyte)
	_, err := primary.OpenImage(t.Context(), "other", v.GetReference(), []string{replica.address})
	checkError(t, err, ErrLost)
	_, err = primary.NewWriter(t.Context(), "other", v.Image, WriterOptions{})
	checkError(t, err, ErrInvalid)

	checkNoError(t, errors.Join(primary.RemoveJob("other"), primary.RemoveJob("unknown")))
	checkContents(t, v.Image, v.model)
	checkNoError(t, primary.RemoveJob(testJob))
	checkError(t, v.Pin(t.Context(), Generation{1, 2}), ErrClosed)
	if usedBytes := primary.getUsedBytes(); usedBytes != 0 || len(primary.ListJobs()) != 0 || !slices.Equal(replica.ListJobs(), []string{testJob}) {
		t.Fatalf("%d bytes, jobs %v and jobs %v remain, expected only the replica's job", usedBytes, primary.ListJobs(), replica.ListJobs())
	}
}

func TestInvalidInput(t *testing.T) {
	host := startHost(t)
	for _, jobID := range []string{"", ".", "..", "../x", "a/b", "a\n", "a\x00", strings.Repeat("a", 129)} {
		_, err := host.NewWriter(t.Context(), jobID, nil, WriterOptions{})
		checkError(t, err, ErrInvalid)
		checkError(t, host.RemoveJob(jobID), ErrInvalid)
		checkError(t, host.Release(jobID, Generation{}), ErrInvalid)
	}
	page := generateData(newRandom(1), pageSize)
	for index, changes := range [][]change{
		{{offset: 1, data: page}},
		{{data: page[1:]}},
		{{offset: 1 << 63, data: page}},
		{{offset: pageSize, length: 1<<64 - pageSize}},
		{{data: page}, {data: page}},
	} {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			_, err := host.tryWrite(t.Context(), version{}, "", changes...)
			checkError(t, err, ErrInvalid)
		})
	}
	v := host.writeDense(t, pageSize)
	checkError(t, v.ReadAt(t.Context(), page, 1<<63-1), ErrInvalid)
	_, err := host.OpenImage(t.Context(), testJob, v.GetReference()[1:], nil)
	checkError(t, err, ErrInvalid)
	v.Close()
	checkError(t, v.ReadAt(t.Context(), page, 0), ErrClosed)
}
