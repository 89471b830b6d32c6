package guest

import (
	"slices"
	"time"
	"unsafe"
)

const (
	pageBytes      = 4096
	gapBucketCount = 64
	maxTaskCount   = 64
	// timingFileBytes holds the page, and after it the counters of all tasks but the first.
	timingFileBytes = 10 * pageBytes
)

// taskCounters mirrors struct task_counters in src/library.h.
type taskCounters struct {
	GuestPID       uint64
	InsideMPI      stopwatch
	Blocked        stopwatch
	CallCount      uint64
	CallTicks      uint64
	GapCounts      [gapBucketCount]uint64
	MemoryProbes   uint64
	TestCycleCount uint64
}

// alignedTaskCounters fills whole cache lines.
type alignedTaskCounters struct {
	taskCounters
	_ uint64
}

// pageLayout mirrors the beginning of struct timing_page in src/library.h.
type pageLayout struct {
	SpinNanoseconds uint64
	// These are the first task's counters.
	taskCounters
	TaskOwners [maxTaskCount]uint32
}

// stopwatch mirrors the type of that name in src/library.h.
type stopwatch uint64

func (s stopwatch) isRunning() bool { return s&1 != 0 }

// getTicks returns the stopwatch's total at time now, modulo 2^64.
func (s stopwatch) getTicks(now uint64) uint64 {
	if s.isRunning() {
		return uint64(s) + now
	}
	return uint64(s)
}

// pageReading is the content of a page at one instant.
type pageReading struct {
	page pageLayout
	// otherTasks has the counters of the other MPI processes in the slot that publish any.
	otherTasks []taskCounters
	ticks      uint64
	time       time.Time
}

// listTasks returns the counters of all processes that are between their first MPI call and MPI_Finalize, or have ended there.
func (r *pageReading) listTasks() []taskCounters {
	if r.page.GuestPID == 0 {
		return r.otherTasks
	}
	return slices.Concat([]taskCounters{r.page.taskCounters}, r.otherTasks)
}

// readPage returns a zero page if the file is unreadable or truncated.
func (p *TimingPage) readPage() (reading pageReading) {
	reading.page = readValue[pageLayout](p, 0)
	for index, owner := range reading.page.TaskOwners[1:] {
		if owner == 0 {
			continue
		}
		// Until its first call returns, the counters are those of an earlier owner.
		if task := readValue[taskCounters](p, pageBytes+uintptr(index)*unsafe.Sizeof(alignedTaskCounters{})); task.GuestPID == uint64(owner) {
			reading.otherTasks = append(reading.otherTasks, task)
		}
	}
	reading.ticks, reading.time = readTicks(), time.Now()
	return reading
}

// readValue returns the zero value if the file has no whole one at offset.
func readValue[T pageLayout | taskCounters](p *TimingPage, offset uintptr) (zero T) {
	var value T
	if _, err := p.file.ReadAt(unsafe.Slice((*byte)(unsafe.Pointer(&value)), unsafe.Sizeof(value)), int64(offset)); err != nil {
		return zero
	}
	return value
}
