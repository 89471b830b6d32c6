package jobfs

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func (m testMount) countRequests() uint64 {
	m.connection.mu.Lock()
	defer m.connection.mu.Unlock()
	return m.connection.lastRequestID
}

func TestSmallWritesShareRequestsAndJoinTheCut(t *testing.T) {
	job := startJob(t, t.TempDir())
	mounts := []testMount{job.mount(0, 0), job.mount(0, 1)}
	descriptors := []int{mounts[0].open("a", unix.O_WRONLY|unix.O_CREAT), mounts[1].open("b", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)}
	const record, recordCount = "0123456789", 1000
	previousCount := mounts[0].countRequests()
	for range recordCount {
		for _, descriptor := range descriptors {
			must(unix.Write(descriptor, []byte(record)))
		}
	}
	expectEqual(t, "requests during the writes", mounts[0].countRequests()-previousCount, 0)
	job.checkpoint(mounts...)
	job.restart()
	for index, name := range []string{"a", "b"} {
		_ = unix.Close(descriptors[index]) // Its mount is disconnected.
		expectEqual(t, "contents of "+name, job.mount(1, index).readText(name), strings.Repeat(record, recordCount))
	}
}

// The readers keep the file open, so nothing but their reads and stat calls ends a batch.
func TestBatchedWritesAreVisibleToEveryRank(t *testing.T) {
	for name, readerHost := range map[string]int{"same host": 0, "other host": 1} {
		t.Run(name, func(t *testing.T) {
			job, random := startJob(t, t.TempDir()), rand.New(rand.NewPCG(1, 0))
			writer := job.mount(0, 0).open("file", unix.O_WRONLY|unix.O_CREAT)
			defer unix.Close(writer)
			reader := job.mount(readerHost, 1).open("file", unix.O_RDONLY)
			defer unix.Close(reader)
			var expected []byte
			for round := range 200 {
				expireContention(job)
				offset := len(expected) - random.IntN(2)*random.IntN(len(expected)+1)
				for index := range 1 + random.IntN(8) {
					data := createRandomBytes(uint64(8*round+index), 1+random.IntN(1<<random.IntN(16)))
					must(unix.Pwrite(writer, data, int64(offset)))
					expected = append(expected, make([]byte, max(0, offset+len(data)-len(expected)))...)
					offset += copy(expected[offset:], data)
				}
				if round%2 == 0 {
					expectEqual(t, "size", must(unix.Seek(reader, 0, unix.SEEK_END)), int64(len(expected)))
				}
				expectEqual(t, "contents are equal", bytes.Equal(must(readDescriptor(reader)), expected), true)
			}
		})
	}
}

// expireContention lets the server grant leases again at once.
func expireContention(job *testJob) {
	job.server.mu.Lock()
	defer job.server.mu.Unlock()
	for _, node := range job.server.tree.inodes {
		node.getSharing().contendedUntil = time.Time{}
	}
}
