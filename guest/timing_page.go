package guest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"sync"
	"time"
	"unsafe"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

const (
	pageBytes      = 4096
	gapBucketCount = 64
	probeCountBits = 16
	maxGapBucket   = 35 // up to about 25 s
	// dedicatedSpin is how long a rank with its own CPUs polls before it blocks. On a busy hypervisor,
	// waking an idle CPU takes milliseconds, and each hop of a collective pays that (journal/quiet-step-time.md).
	dedicatedSpin = 100 * time.Millisecond
	// gapWeightDecay is applied at every sample, so that start-up code is soon forgotten.
	gapWeightDecay = 0.95
)

// pageLayout mirrors struct timing_page in src/library.h.
type pageLayout struct {
	SpinNanoseconds uint64
	GuestPID        uint64
	InsideMPI       stopwatch
	Blocked         stopwatch
	CallCount       uint64
	CallTicks       uint64
	GapCounts       [gapBucketCount]uint64
	MemoryProbes    uint64
	TestCycleCount  uint64
}

// stopwatch mirrors the type of that name in src/library.h.
type stopwatch uint64

// getTicks returns the stopwatch's total at time now, modulo 2^64.
func (s stopwatch) getTicks(now uint64) uint64 {
	if s&1 != 0 {
		return uint64(s) + now
	}
	return uint64(s)
}

// pageReading is the content of a page at one instant.
type pageReading struct {
	page  pageLayout
	ticks uint64
	time  time.Time
}

// TimingPage is the agent's side of one rank's timing page. It is safe for concurrent use.
//
// The guest can write any bytes to the page or truncate it. So the agent reads the file instead of
// mapping it, and limits every difference to what can have happened between two samples.
type TimingPage struct {
	file          *os.File
	dedicatedCPUs bool

	mu           sync.Mutex
	getSlotUsage func() SlotUsage
	previous     pageReading
	totals       *stragglerpb.RankSample // nil while the guest publishes nothing
	process      *processReader          // nil exactly when totals is nil
	gapWeights   [gapBucketCount]float64
	untimed      *untimedProcess // nil unless SampleUntimed has been called
}

// CreateTimingPage creates a new page at hostPath, replacing any file there. Every user can write
// to the file, so its directory must be private.
func CreateTimingPage(hostPath string, dedicatedCPUs bool) (*TimingPage, error) {
	if err := os.Remove(hostPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("create timing page: %w", err)
	}
	file, err := os.OpenFile(hostPath, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, fmt.Errorf("create timing page: %w", err)
	}
	contents := make([]byte, pageBytes)
	if dedicatedCPUs {
		binary.NativeEndian.PutUint64(contents, uint64(dedicatedSpin))
	}
	_, err = file.Write(contents)
	if err = errors.Join(err, file.Chmod(0o666)); err != nil {
		return nil, errors.Join(fmt.Errorf("create timing page: %w", err), file.Close(), os.Remove(hostPath))
	}
	return &TimingPage{file: file, dedicatedCPUs: dedicatedCPUs}, nil
}

// SetSlotUsageSource makes the samples of later epochs use the counters of the rank's dedicated CPUs.
func (p *TimingPage) SetSlotUsageSource(getSlotUsage func() SlotUsage) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.getSlotUsage = getSlotUsage
}

// Sample returns the rank's counters, with Rank unset. hostPID is the VM's main process; the MPI
// process may be one of its descendants. The result is never nil.
func (p *TimingPage) Sample(hostPID int) *stragglerpb.RankSample {
	p.mu.Lock()
	defer p.mu.Unlock()
	reading := p.readPage()
	switch {
	case reading.page.GuestPID == 0:
		p.endEpoch()
	case p.totals == nil || reading.page.GuestPID != p.previous.page.GuestPID:
		p.startEpoch(hostPID, reading)
	default:
		activeTime := p.totals.ElapsedNanoseconds - p.totals.BlockedNanoseconds
		p.addPageDifference(reading)
		p.process.addUsage(p.totals, reading.time, p.totals.ElapsedNanoseconds-p.totals.BlockedNanoseconds-activeTime)
	}
	p.previous = reading
	if p.totals == nil {
		return &stragglerpb.RankSample{DedicatedCpus: p.dedicatedCPUs}
	}
	return proto.CloneOf(p.totals)
}

// Close releases the page's descriptors. The file stays.
func (p *TimingPage) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.endEpoch()
	p.endUntimedEpoch()
	_ = p.file.Close() // The contents are of no further use.
}

// readPage returns a zero page if the file is unreadable or truncated.
func (p *TimingPage) readPage() pageReading {
	var page pageLayout
	if _, err := p.file.ReadAt(unsafe.Slice((*byte)(unsafe.Pointer(&page)), unsafe.Sizeof(page)), 0); err != nil {
		page = pageLayout{}
	}
	return pageReading{page: page, ticks: readTicks(), time: time.Now()}
}

func (p *TimingPage) startEpoch(hostPID int, reading pageReading) {
	p.endEpoch()
	p.totals = &stragglerpb.RankSample{Epoch: rand.Uint64() | 1, GuestPid: reading.page.GuestPID, DedicatedCpus: p.dedicatedCPUs}
	p.process = openProcessReader(findGuestProcess(hostPID, reading.page.GuestPID), p.getSlotUsage)
	p.process.addUsage(p.totals, reading.time, 0)
	p.gapWeights = [gapBucketCount]float64{}
}

func (p *TimingPage) endEpoch() {
	if p.process != nil {
		p.process.close()
	}
	p.totals, p.process = nil, nil
}

func (p *TimingPage) addPageDifference(current pageReading) {
	previous := &p.previous
	elapsed := int64(current.time.Sub(previous.time))
	elapsedTicks := max(int64(current.ticks-previous.ticks), 1)
	toNanoseconds := func(ticks int64) int64 { return int64(float64(ticks) / float64(elapsedTicks) * float64(elapsed)) }
	getNanoseconds := func(before, after stopwatch) int64 {
		return toNanoseconds(limitDifference(before.getTicks(previous.ticks), after.getTicks(current.ticks), elapsedTicks))
	}
	inside := getNanoseconds(previous.page.InsideMPI, current.page.InsideMPI)
	p.totals.ElapsedNanoseconds += elapsed
	p.totals.MpiNanoseconds += inside
	p.totals.BlockedNanoseconds += min(inside, getNanoseconds(previous.page.Blocked, current.page.Blocked))
	if callCount := limitDifference(previous.page.CallCount, current.page.CallCount, elapsed); callCount > 0 {
		age := toNanoseconds(limitDifference(current.page.CallTicks, current.ticks, elapsedTicks))
		p.totals.CallCount += callCount
		p.totals.CallTimeNanoseconds = p.totals.ElapsedNanoseconds - age
	}
	if probes := current.page.MemoryProbes - previous.page.MemoryProbes; int64(probes>>probeCountBits) < elapsedTicks {
		p.totals.MemoryProbeCount += int64(probes % (1 << probeCountBits))
		p.totals.MemoryProbeNanoseconds += toNanoseconds(int64(probes >> probeCountBits))
	}
	p.totals.StepCount += p.countSteps(&previous.page, &current.page, elapsed)
}

// countSteps estimates the steps between two pages. A step is a gap between MPI calls whose length
// is at least about that of the gaps in which the rank spends most time.
func (p *TimingPage) countSteps(before, after *pageLayout, limit int64) (stepCount int64) {
	var counts [gapBucketCount]int64
	heaviest := 0
	for bucket := range counts {
		counts[bucket] = limitDifference(before.GapCounts[bucket], after.GapCounts[bucket], limit)
		// A gap this long spans a restore on a machine with another time stamp counter.
		if bucket <= maxGapBucket {
			p.gapWeights[bucket] = p.gapWeights[bucket]*gapWeightDecay + float64(counts[bucket])*float64(int64(1)<<bucket)
		}
		if p.gapWeights[bucket] > p.gapWeights[heaviest] {
			heaviest = bucket
		}
	}
	for _, count := range counts[max(heaviest-1, 0):] {
		stepCount += count
	}
	return stepCount
}

// limitDifference returns after-before, modulo 2^64, limited to the range from 0 to limit.
func limitDifference(before, after uint64, limit int64) int64 {
	return max(0, min(int64(after-before), limit))
}
