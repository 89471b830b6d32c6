package daemon

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

const (
	memoryCheckInterval = 5 * time.Second
	// maxIdleCPUTime is the CPU time in one memoryCheckInterval above which a transfer may be running.
	maxIdleCPUTime = memoryCheckInterval / 3
	// minReleasedBytes is the growth that justifies two collections.
	minReleasedBytes = 16 << 20
)

// releaseIdleMemory returns a checkpoint's pooled buffers to the system once the process is idle,
// until ctx ends. An idle agent allocates so little that the runtime would keep them for minutes.
func releaseIdleMemory(ctx context.Context) {
	ticker := time.NewTicker(memoryCheckInterval)
	defer ticker.Stop()
	baseBytes := readRetainedBytes()
	for {
		startCPUTime := readCPUTime()
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if readCPUTime()-startCPUTime < maxIdleCPUTime && readRetainedBytes() > baseBytes+minReleasedBytes {
			// A sync.Pool drops its contents at the second collection.
			runtime.GC()
			debug.FreeOSMemory()
			baseBytes = readRetainedBytes()
		}
		baseBytes = min(baseBytes, readRetainedBytes())
	}
}

func readRetainedBytes() uint64 {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() - samples[1].Value.Uint64()
}

func readCPUTime() time.Duration {
	var cpuTime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpuTime) // The clock always exists.
	return time.Duration(cpuTime.Nano())
}
