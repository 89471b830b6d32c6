package jobfs

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestSmallWritesShareRequestsAndJoinTheCut(t *testing.T) {
	job := StartJob(t, t.TempDir())
	mounts := []TestMount{job.Mount(0, 0), job.Mount(0, 1)}
	descriptors := []int{mounts[0].open("a", unix.O_WRONLY|unix.O_CREAT), mounts[1].open("b", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)}
	const record, recordCount = "0123456789", 1000
	previousCount := mounts[0].CountRequests()
	for range recordCount {
		for _, descriptor := range descriptors {
			Must(unix.Write(descriptor, []byte(record)))
		}
	}
	ExpectEqual(t, "requests during the writes", mounts[0].CountRequests()-previousCount, 0)
	job.Checkpoint(mounts...)
	job.Restart()
	for index, name := range []string{"a", "b"} {
		_ = unix.Close(descriptors[index]) // Its mount is disconnected.
		ExpectEqual(t, "contents of "+name, job.Mount(1, index).ReadText(name), strings.Repeat(record, recordCount))
	}
}

// The readers keep the file open, so nothing but their reads and stat calls ends a batch.
func TestBatchedWritesAreVisibleToEveryRank(t *testing.T) {
	for name, readerHost := range map[string]int{"same host": 0, "other host": 1} {
		t.Run(name, func(t *testing.T) {
			job, random := StartJob(t, t.TempDir()), rand.New(rand.NewPCG(1, 0))
			writer := job.Mount(0, 0).open("file", unix.O_WRONLY|unix.O_CREAT)
			defer unix.Close(writer)
			reader := job.Mount(readerHost, 1).open("file", unix.O_RDONLY)
			defer unix.Close(reader)
			var expected []byte
			for round := range 200 {
				expireContention(job)
				offset := len(expected) - random.IntN(2)*random.IntN(len(expected)+1)
				for index := range 1 + random.IntN(8) {
					data := createRandomBytes(uint64(8*round+index), 1+random.IntN(1<<random.IntN(16)))
					Must(unix.Pwrite(writer, data, int64(offset)))
					expected = append(expected, make([]byte, max(0, offset+len(data)-len(expected)))...)
					offset += copy(expected[offset:], data)
				}
				if round%2 == 0 {
					ExpectEqual(t, "size", Must(unix.Seek(reader, 0, unix.SEEK_END)), int64(len(expected)))
				}
				ExpectEqual(t, "contents are equal", bytes.Equal(Must(readDescriptor(reader)), expected), true)
			}
		})
	}
}

// expireContention lets the server grant leases again at once.
func expireContention(job *TestJob) {
	job.server.mu.Lock()
	defer job.server.mu.Unlock()
	for _, node := range job.server.tree.Inodes {
		node.getSharing().contendedUntil = time.Time{}
	}
}
