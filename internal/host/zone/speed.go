package zone

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	speedProbeInterval = 2 * time.Second
	// speedHistoryLength probes outvote one that shared its core or its memory channel by chance.
	speedHistoryLength = 7
	computeIterations  = 100_000
	// computeRepeats gives an idle core time to raise its frequency.
	computeRepeats   = 4
	memoryProbeBytes = 2 << 20
)

// speedMonitor measures how fast this host computes and reads memory, so that hosts can be compared
// before a rank runs on them. It counts CPU time, so waiting for a CPU does not lower a result.
type speedMonitor struct {
	buffer []byte

	mu                          sync.Mutex
	computeSpeeds, memorySpeeds []float64
}

// measureThreadSeconds returns the CPU time of work. The goroutine must be locked to its thread.
func measureThreadSeconds(work func()) float64 {
	var start, end unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start) // The clock always exists.
	work()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end)
	return time.Duration(max(1, end.Nano()-start.Nano())).Seconds()
}

const operationsPerIteration = 8

//go:noinline
func runArithmetic(factor float64) float64 {
	a, b, c, d := 1.0, 2.0, 3.0, 4.0
	for range computeIterations {
		a, b, c, d = a*factor+1, b*factor+1, c*factor+1, d*factor+1
	}
	return a + b + c + d
}

func (m *speedMonitor) probe() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if m.buffer == nil {
		m.buffer = slices.Repeat([]byte{1}, memoryProbeBytes) // Unwritten pages would all be the zero page.
	}
	var computeSpeed float64
	for range computeRepeats {
		computeSpeed = max(computeSpeed, operationsPerIteration*computeIterations/measureThreadSeconds(func() { runtime.KeepAlive(runArithmetic(0.5)) }))
	}
	flushCacheLines(m.buffer)
	memorySpeed := memoryProbeBytes / measureThreadSeconds(func() { readCacheLines(m.buffer) })

	m.mu.Lock()
	defer m.mu.Unlock()
	first := max(0, len(m.computeSpeeds)+1-speedHistoryLength)
	m.computeSpeeds, m.memorySpeeds = append(m.computeSpeeds[first:], computeSpeed), append(m.memorySpeeds[first:], memorySpeed)
}

// getSpeeds returns the medians of the recent probes, or zeros while those are too few.
func (m *speedMonitor) getSpeeds() (computeSpeed, memoryBytesPerSecond float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.computeSpeeds) < speedHistoryLength/2 {
		return 0, 0
	}
	getMedian := func(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }
	return getMedian(m.computeSpeeds), getMedian(m.memorySpeeds)
}
