package jobfs

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

func (m testMount) writeAt(name string, data []byte, offset int) {
	descriptor := m.open(name, unix.O_WRONLY|unix.O_CREAT)
	must(unix.Pwrite(descriptor, data, int64(offset)))
	check(unix.Close(descriptor))
}

func (m testMount) expectContents(t *testing.T, name string, expected []byte) {
	t.Helper()
	expectEqual(t, "contents of "+name, summarizeBytes(must(readPath(m.getPath(name)))), summarizeBytes(expected))
}

func TestDataStaysOnTheWritersHost(t *testing.T) {
	job := startJob(t, t.TempDir())
	mounts, data := []testMount{job.mount(0, 0), job.mount(1, 1)}, createRandomBytes(1, 3<<20+5)
	descriptor := mounts[1].open("file", unix.O_RDWR|unix.O_CREAT)
	defer unix.Close(descriptor)
	previousCount := mounts[1].countRequests()
	must(unix.Write(descriptor, data))
	expectEqual(t, "the writer reads its data", bytes.Equal(must(readDescriptor(descriptor)), data), true)
	expectEqual(t, "requests during the write and the read", mounts[1].countRequests()-previousCount, 0)
	mounts[0].expectContents(t, "file", data)
	expectEqual(t, "chunks on the server", job.server.storage.scratch.CountChunks(), 0)
	expectEqual(t, "the reader's volume is empty", job.getVolume(0).IsEmpty(), true)

	mounts[0].writeText("file", "replaced")
	waitUntil(t, "the first writer's volume is empty", job.getVolume(1).IsEmpty)
}

func TestInterleavedRecordsNeedFewRequests(t *testing.T) {
	const rankCount, recordCount, recordSize = 4, 600, 1000
	job, expected := startJob(t, t.TempDir()), createRandomBytes(1, rankCount*recordCount*recordSize)
	var mounts []testMount
	var descriptors []int
	for rank := range rankCount {
		mounts = append(mounts, job.mount(rank, rank))
		descriptors = append(descriptors, mounts[rank].open("file", unix.O_WRONLY|unix.O_CREAT))
	}
	previousCount := mounts[0].countRequests()
	for index := range rankCount * recordCount {
		must(unix.Pwrite(descriptors[index%rankCount], expected[index*recordSize:][:recordSize], int64(index*recordSize)))
	}
	if requestCount := mounts[0].countRequests() - previousCount; requestCount > 20 {
		t.Errorf("%d records took %d requests, expected at most 20", recordCount, requestCount)
	}
	for _, descriptor := range descriptors {
		check(unix.Close(descriptor))
	}
	mounts[1].expectContents(t, "file", expected)
	job.checkpoint(mounts...)
	output := t.TempDir()
	exportAndApply(job.mergeImages(), output)
	expectEqual(t, "the output is equal", bytes.Equal(must(os.ReadFile(filepath.Join(output, "file"))), expected), true)
}

// The ranks order their accesses to each record outside the directory, as MPI programs do, and use
// different records at the same time.
func TestLastWriteOfEachRecordWinsOnAllHosts(t *testing.T) {
	const recordCount, recordSize = 64, 700
	job, expected := startJob(t, t.TempDir()), make([]byte, recordCount*recordSize)
	mounts := []testMount{job.mount(0, 0), job.mount(0, 1), job.mount(1, 2), job.mount(2, 3)}
	mounts[0].writeAt("file", expected, 0)
	var recordLocks [recordCount]sync.Mutex
	var ranks sync.WaitGroup
	var mismatchCount atomic.Int64
	for rank, mount := range mounts {
		ranks.Go(func() {
			random, descriptor := rand.New(rand.NewPCG(uint64(rank), 0)), mount.open("file", unix.O_RDWR)
			defer unix.Close(descriptor)
			index, stride, actual := 0, 1, make([]byte, recordSize)
			for step := range 1500 {
				if step%20 == 0 {
					stride = 1 + random.IntN(5)
					expireContention(job)
				}
				index = (index + stride) % recordCount
				recordLocks[index].Lock()
				record, offset := expected[index*recordSize:][:recordSize], int64(index*recordSize)
				if choice := random.IntN(10); choice < 8 {
					length := []int{recordSize, 8}[choice/7]
					copy(record, createRandomBytes(random.Uint64(), length))
					must(unix.Pwrite(descriptor, record[:length], offset))
				} else if must(unix.Pread(descriptor, actual, offset)); !bytes.Equal(actual, record) {
					mismatchCount.Add(1)
				}
				recordLocks[index].Unlock()
			}
		})
	}
	ranks.Wait()
	expectEqual(t, "reads of outdated records", mismatchCount.Load(), 0)
	job.checkpoint(mounts...)
	job.restart()
	job.mount(1, 0).expectContents(t, "file", expected)
}

func TestHostSavesOneImageAfterMovesAndRestarts(t *testing.T) {
	job, shared := startJob(t, t.TempDir()), createRandomBytes(1, 12*100_000)
	for round := range 4 {
		var mounts []testMount
		for host := range 3 {
			index := 3*round + host
			mounts = append(mounts, job.mount(host, host))
			mounts[host].writeAt("shared", shared[index*100_000:][:100_000], index*100_000)
			mounts[host].writeAt(fmt.Sprint("file-", index), createRandomBytes(uint64(index), 9000), 0)
		}
		mounts[2].flush()
		job.moveVolume(2, 1)
		mounts[2].Disconnect()
		job.checkpoint(mounts[:2]...)
		expectEqual(t, "volume images", len(job.volumeImages), 2)
		job.restart()
	}
	job.mount(0, 0)
	reader := job.mount(1, 1)
	reader.expectContents(t, "shared", shared)
	for index := range 12 {
		reader.expectContents(t, fmt.Sprint("file-", index), createRandomBytes(uint64(index), 9000))
	}
}

func TestCutKeepsAFileThatIsRemovedBetweenItsSnapshots(t *testing.T) {
	job := startJob(t, t.TempDir())
	rank, user := job.mount(0, 0), job.mountWithConfig(0, MountConfig{Rank: 1, RunsDuringCuts: true})
	rank.writeText("file", "saved")
	rank.flush()
	cut := &testCut{server: must(job.server.Snapshot())}
	user.writeText("file", "later")
	user.flush()
	cut.volumes = append(cut.volumes, must(job.getVolume(0).Snapshot()))
	job.saveCut(cut)
	waitUntil(t, "the replaced contents are deleted", job.getVolume(0).IsEmpty)
	job.restart()
	expectEqual(t, "contents", job.mount(0, 0).readText("file"), "saved")
}

func TestOverlappingSnapshotsOfAVolumeKeepTheirContents(t *testing.T) {
	volume := NewVolume(VolumeConfig{ScratchDirectory: t.TempDir()})
	defer volume.Close()
	var snapshots []*VolumeSnapshot
	for _, text := range []string{"first", "other", "third"} {
		_, _, err := volume.writeAt(2, []byte(text), 0)
		check(err)
		snapshots = append(snapshots, must(volume.Snapshot()))
	}
	readSnapshot := func(snapshot *VolumeSnapshot) string {
		image, _ := writeTestVolume(snapshot)
		contents := make([]byte, 5)
		check(image.ReadAt(t.Context(), contents, getSlotExtent(0).Offset))
		return string(contents)
	}
	third := make(chan string)
	go func() { third <- readSnapshot(snapshots[2]) }()
	snapshots[1].Discard()
	expectEqual(t, "first snapshot", readSnapshot(snapshots[0]), "first")
	expectEqual(t, "third snapshot", <-third, "third")
}

func TestFailedVolumeFailsTheFlushAndTheSnapshot(t *testing.T) {
	job := startJob(t, t.TempDir())
	mount := job.mount(0, 0)
	job.getVolume(0).config.AdmitWrite = func(int, func() uint64) error { return unix.ENOSPC }
	descriptor, results := mount.open("file", unix.O_WRONLY|unix.O_CREAT), make(chan error)
	defer unix.Close(descriptor)
	go func() {
		_, err := unix.Write(descriptor, make([]byte, 1000))
		results <- err
	}()
	expectEqual(t, "reported failure", (<-job.failures).Error(), "job directory: no space left on device")
	_, err := job.getVolume(0).Snapshot()
	expectEqual(t, "the snapshot fails", err != nil, true)
	expectEqual(t, "the flush fails", mount.Flush(t.Context()) != nil, true)
	mount.Disconnect()
	expectEqual(t, "the write fails after Disconnect", <-results != nil, true)
}
