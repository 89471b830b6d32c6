package harness

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	cacheLineBytes = 64
	chunkBytes     = 64 << 10
	// cacheBytes is half of a typical last-level cache, and memoryBytes far beyond it.
	cacheBytes  = 16 << 20
	memoryBytes = 256 << 20

	diskBytesPerSecond = 100 << 20
	diskPeriod         = 100 * time.Millisecond
	diskWriteBytes     = 1 << 20
	fileBytes          = 64 << 20
)

// loadWork is what one thread of a load does.
type loadWork struct {
	// advance does a small part of a period's work.
	advance func() error
	// getService returns the CPU time received so far, or the time of the written bytes at diskBytesPerSecond.
	getService func() time.Duration
	period     time.Duration
	release    func()
}

func newLoadWork(kind string) (loadWork, error) {
	switch kind {
	case KindCPU, KindAllCPUs:
		return newArithmeticWork(), nil
	case KindCache:
		return newSweepWork(cacheBytes)
	case KindMemory:
		return newSweepWork(memoryBytes)
	case KindIO:
		return newDiskWork()
	}
	return loadWork{}, fmt.Errorf("kind is %q, expected one of %v", kind, Kinds)
}

func getThreadCPUTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // The clock always exists.
	return time.Duration(now.Nano())
}

func newArithmeticWork() loadWork {
	state := uint64(1)
	return loadWork{getService: getThreadCPUTime, period: dutyPeriod, release: func() {}, advance: func() error {
		for range 5000 {
			state = state*6364136223846793005 + 1
		}
		return nil
	}}
}

// newSweepWork dirties every cache line of a buffer, over and over.
func newSweepWork(bufferBytes int) (loadWork, error) {
	buffer, err := unix.Mmap(-1, 0, bufferBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	_ = unix.Madvise(buffer, unix.MADV_HUGEPAGE) // Without huge pages, the load only starts more slowly.
	offset := 0
	return loadWork{getService: getThreadCPUTime, period: dutyPeriod, release: func() { _ = unix.Munmap(buffer) }, advance: func() error {
		for index := offset; index < offset+chunkBytes; index += cacheLineBytes {
			buffer[index]++
		}
		offset = (offset + chunkBytes) % bufferBytes
		return nil
	}}, err
}

// newDiskWork overwrites a file in the working directory, with synchronous writes.
func newDiskWork() (loadWork, error) {
	file, err := os.CreateTemp(".", "load-")
	if err != nil {
		return loadWork{}, err
	}
	block, writtenBytes := make([]byte, diskWriteBytes), int64(0)
	for index := range block {
		block[index] = byte(index * index >> 7)
	}
	return loadWork{
		getService: func() time.Duration {
			return time.Duration(float64(writtenBytes) / diskBytesPerSecond * float64(time.Second))
		},
		period:  diskPeriod,
		release: func() { file.Close() },
		advance: func() error {
			if _, err := file.WriteAt(block, writtenBytes%fileBytes); err != nil {
				return err
			}
			writtenBytes += diskWriteBytes
			return file.Sync()
		},
	}, os.Remove(file.Name())
}
