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

	"github.com/gang-cluster/gang/internal/storage/jobfs/dirformat"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsclient"
	"github.com/gang-cluster/gang/internal/storage/jobfs/fsvolume"
)

func (m TestMount) writeAt(name string, data []byte, offset int) {
	descriptor := m.open(name, unix.O_WRONLY|unix.O_CREAT)
	Must(unix.Pwrite(descriptor, data, int64(offset)))
	Check(unix.Close(descriptor))
}

func (m TestMount) expectContents(t *testing.T, name string, expected []byte) {
	t.Helper()
	ExpectEqual(t, "contents of "+name, summarizeBytes(Must(ReadPath(m.GetPath(name)))), summarizeBytes(expected))
}

func TestDataStaysOnTheWritersHost(t *testing.T) {
	job := StartJob(t, t.TempDir())
	mounts, data := []TestMount{job.Mount(0, 0), job.Mount(1, 1)}, createRandomBytes(1, 3<<20+5)
	descriptor := mounts[1].open("file", unix.O_RDWR|unix.O_CREAT)
	defer unix.Close(descriptor)
	previousCount := mounts[1].CountRequests()
	Must(unix.Write(descriptor, data))
	ExpectEqual(t, "the writer reads its data", bytes.Equal(Must(readDescriptor(descriptor)), data), true)
	ExpectEqual(t, "requests during the write and the read", mounts[1].CountRequests()-previousCount, 0)
	mounts[0].expectContents(t, "file", data)
	ExpectEqual(t, "chunks on the server", job.server.storage.scratch.CountChunks(), 0)
	ExpectEqual(t, "the reader's volume is empty", job.getVolume(0).IsEmpty(), true)

	mounts[0].WriteText("file", "replaced")
	waitUntil(t, "the first writer's volume is empty", job.getVolume(1).IsEmpty)
}

func TestWriteDuringASaveOutlastsIt(t *testing.T) {
	job := StartJob(t, t.TempDir())
	mount, saved, later := job.Mount(0, 0), createRandomBytes(1, 1<<20), createRandomBytes(2, 1<<20)
	mount.writeAt("file", saved, 0)
	cut := job.takeCut(mount)
	mount.writeAt("file", later, 0)
	job.saveCut(cut)
	mount.expectContents(t, "file", later)
	job.Restart()
	job.Mount(0, 0).expectContents(t, "file", saved)
}

func TestInterleavedRecordsNeedFewRequests(t *testing.T) {
	const rankCount, recordCount, recordSize = 4, 600, 1000
	job, expected := StartJob(t, t.TempDir()), createRandomBytes(1, rankCount*recordCount*recordSize)
	var mounts []TestMount
	var descriptors []int
	for rank := range rankCount {
		mounts = append(mounts, job.Mount(rank, rank))
		descriptors = append(descriptors, mounts[rank].open("file", unix.O_WRONLY|unix.O_CREAT))
	}
	previousCount := mounts[0].CountRequests()
	for index := range rankCount * recordCount {
		Must(unix.Pwrite(descriptors[index%rankCount], expected[index*recordSize:][:recordSize], int64(index*recordSize)))
	}
	if requestCount := mounts[0].CountRequests() - previousCount; requestCount > 20 {
		t.Errorf("%d records took %d requests, expected at most 20", recordCount, requestCount)
	}
	for _, descriptor := range descriptors {
		Check(unix.Close(descriptor))
	}
	mounts[1].expectContents(t, "file", expected)
	job.Checkpoint(mounts...)
	output := t.TempDir()
	ExportAndApply(job.MergeImages(), output)
	ExpectEqual(t, "the output is equal", bytes.Equal(Must(os.ReadFile(filepath.Join(output, "file"))), expected), true)
}

// The ranks order their accesses to each record outside the directory, as MPI programs do, and use
// different records at the same time.
func TestLastWriteOfEachRecordWinsOnAllHosts(t *testing.T) {
	const recordCount, recordSize = 64, 700
	job, expected := StartJob(t, t.TempDir()), make([]byte, recordCount*recordSize)
	mounts := []TestMount{job.Mount(0, 0), job.Mount(0, 1), job.Mount(1, 2), job.Mount(2, 3)}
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
					Must(unix.Pwrite(descriptor, record[:length], offset))
				} else if Must(unix.Pread(descriptor, actual, offset)); !bytes.Equal(actual, record) {
					mismatchCount.Add(1)
				}
				recordLocks[index].Unlock()
			}
		})
	}
	ranks.Wait()
	ExpectEqual(t, "reads of outdated records", mismatchCount.Load(), 0)
	job.Checkpoint(mounts...)
	job.Restart()
	job.Mount(1, 0).expectContents(t, "file", expected)
}

func TestHostSavesOneImageAfterMovesAndRestarts(t *testing.T) {
	job, shared := StartJob(t, t.TempDir()), createRandomBytes(1, 12*100_000)
	for round := range 4 {
		var mounts []TestMount
		for host := range 3 {
			index := 3*round + host
			mounts = append(mounts, job.Mount(host, host))
			mounts[host].writeAt("shared", shared[index*100_000:][:100_000], index*100_000)
			mounts[host].writeAt(fmt.Sprint("file-", index), createRandomBytes(uint64(index), 9000), 0)
		}
		mounts[2].flush()
		job.moveVolume(2, 1)
		mounts[2].Disconnect()
		job.Checkpoint(mounts[:2]...)
		ExpectEqual(t, "volume images", len(job.VolumeImages), 2)
		job.Restart()
	}
	job.Mount(0, 0)
	reader := job.Mount(1, 1)
	reader.expectContents(t, "shared", shared)
	for index := range 12 {
		reader.expectContents(t, fmt.Sprint("file-", index), createRandomBytes(uint64(index), 9000))
	}
}

func TestCutKeepsAFileThatIsRemovedBetweenItsSnapshots(t *testing.T) {
	job := StartJob(t, t.TempDir())
	rank, user := job.Mount(0, 0), job.MountWithConfig(0, fsclient.MountConfig{Rank: 1, RunsDuringCuts: true})
	rank.WriteText("file", "saved")
	rank.flush()
	cut := &testCut{server: Must(job.server.Snapshot())}
	user.WriteText("file", "later")
	user.flush()
	cut.volumes = append(cut.volumes, Must(job.getVolume(0).Snapshot()))
	job.saveCut(cut)
	waitUntil(t, "the replaced contents are deleted", job.getVolume(0).IsEmpty)
	job.Restart()
	ExpectEqual(t, "contents", job.Mount(0, 0).ReadText("file"), "saved")
}

func TestOverlappingSnapshotsOfAVolumeKeepTheirContents(t *testing.T) {
	volume := fsvolume.New(fsvolume.Config{ScratchDirectory: t.TempDir()})
	defer volume.Close()
	var snapshots []*fsvolume.Snapshot
	for _, text := range []string{"first", "other", "third"} {
		_, _, err := volume.WriteAt(2, []byte(text), 0)
		Check(err)
		snapshots = append(snapshots, Must(volume.Snapshot()))
	}
	readSnapshot := func(snapshot *fsvolume.Snapshot) string {
		image, _ := writeTestVolume(snapshot)
		contents := make([]byte, 5)
		Check(image.ReadAt(t.Context(), contents, dirformat.GetSlotExtent(0).Offset))
		return string(contents)
	}
	third := make(chan string)
	go func() { third <- readSnapshot(snapshots[2]) }()
	snapshots[1].Discard()
	ExpectEqual(t, "first snapshot", readSnapshot(snapshots[0]), "first")
	ExpectEqual(t, "third snapshot", <-third, "third")
}

func TestFailedVolumeFailsTheFlushAndTheSnapshot(t *testing.T) {
	job := StartJob(t, t.TempDir())
	mount := job.Mount(0, 0)
	job.getVolume(0).Config.AdmitWrite = func(int, func() uint64) error { return unix.ENOSPC }
	descriptor, results := mount.open("file", unix.O_WRONLY|unix.O_CREAT), make(chan error)
	defer unix.Close(descriptor)
	go func() {
		_, err := unix.Write(descriptor, make([]byte, 1000))
		results <- err
	}()
	ExpectEqual(t, "reported failure", (<-job.failures).Error(), "job directory: no space left on device")
	_, err := job.getVolume(0).Snapshot()
	ExpectEqual(t, "the snapshot fails", err != nil, true)
	ExpectEqual(t, "the flush fails", mount.Flush(t.Context()) != nil, true)
	mount.Disconnect()
	ExpectEqual(t, "the write fails after Disconnect", <-results != nil, true)
}
