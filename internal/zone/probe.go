package zone

import (
	"math/rand/v2"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	probeBytes     = 4 << 20
	cacheLineBytes = 64
	// A probe takes the median of probeRunCount runs, which hides a preemption during one of them.
	probeRunCount = 5
	probeRunLoads = 64
	probeInterval = 45 * time.Millisecond
)

// cacheLine is one element of the probe's random cycle.
type cacheLine struct {
	next uint32
	_    [cacheLineBytes - 4]byte
}

// memoryProbe measures the latency of main memory, which rises when a neighbor uses its bandwidth.
// It follows a random cycle, and flushes each run's lines from the caches after the run. So the
// result does not depend on what ranks keep in the cache.
type memoryProbe struct {
	memory   []byte // outside the Go heap, so that it does not raise the collector's target
	lines    []cacheLine
	position uint32
	time     time.Time
	// latencies is the last results, newest first. Their minimum counts, because single results are
	// often three times too high.
	latencies [3]float64
	isClosed  bool
}

// getLatency returns nanoseconds for each load, or 0 until the probe has run three times.
func (p *memoryProbe) getLatency(now time.Time) float64 {
	if now.Sub(p.time) < probeInterval || p.isClosed || p.lines == nil && !p.allocate() {
		return slices.Min(p.latencies[:])
	}
	var durations [probeRunCount]time.Duration
	for index := range durations {
		durations[index] = p.timeRun()
	}
	slices.Sort(durations[:])
	copy(p.latencies[1:], p.latencies[:])
	p.time, p.latencies[0] = now, float64(durations[probeRunCount/2])/probeRunLoads
	return slices.Min(p.latencies[:])
}

func (p *memoryProbe) timeRun() time.Duration {
	var visited [probeRunLoads]uint32
	position := p.position
	start := time.Now()
	for index := range visited {
		visited[index] = position
		position = p.lines[position].next
	}
	duration := time.Since(start)
	p.position = position
	for _, line := range visited {
		flushCacheLine(&p.lines[line])
	}
	return duration
}

func (p *memoryProbe) allocate() bool {
	memory, err := unix.Mmap(-1, 0, probeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return false
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // Without huge pages, the result includes page walks.
	p.memory, p.lines = memory, unsafe.Slice((*cacheLine)(unsafe.Pointer(&memory[0])), probeBytes/cacheLineBytes)
	order := rand.Perm(len(p.lines))
	for index, line := range order {
		p.lines[line].next = uint32(order[(index+1)%len(order)])
	}
	for index := range p.lines {
		flushCacheLine(&p.lines[index])
	}
	return true
}

func (p *memoryProbe) close() {
	if p.memory != nil {
		_ = unix.Munmap(p.memory) // The range is a whole mapping.
	}
	*p = memoryProbe{isClosed: true}
}
