package guest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

const (
	probeCountBits = 16
	maxGapBucket   = 35 // up to about 25 s
	// dedicatedSpin is how long a rank with its own CPUs polls before it blocks. On a busy hypervisor,
	// waking an idle CPU takes milliseconds, and each hop of a collective pays that (journal/quiet-step-time.md).
	dedicatedSpin = 100 * time.Millisecond
	// gapWeightDecay is applied at every sample, so that start-up code is soon forgotten.
	gapWeightDecay = 0.95
)

// timedTask is one MPI process of the slot.
type timedTask struct {
	// counters are those of the last sample.
	counters taskCounters
	process  *processReader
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
	tasks        []*timedTask            // empty exactly when totals is nil
	slot         slotMeter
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
	contents := make([]byte, timingFileBytes)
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
// processes may be among its descendants. The result is never nil.
//
// If the slot has several tasks, the first one's calls are its progress. Its times in each interval are
// those of the task that has waited least for others, because the rest of the job waits for that one.
func (p *TimingPage) Sample(hostPID int) *stragglerpb.RankSample {
	p.mu.Lock()
	defer p.mu.Unlock()
	reading := p.readPage()
	previousCounters := p.updateTasks(hostPID, reading)
	switch {
	case len(p.tasks) == 0:
		p.totals = nil
	case p.totals.GetGuestPid() != p.tasks[0].counters.GuestPID:
		p.startEpoch()
	default:
		span := tickSpan{p.previous.ticks, reading.ticks, int64(reading.time.Sub(p.previous.time))}
		p.totals.ElapsedNanoseconds += span.nanoseconds
		p.addProgress(span, &previousCounters[0], &p.tasks[0].counters)
		p.addTimes(span, previousCounters, reading.time)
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
	p.updateTasks(0, pageReading{})
	p.totals = nil
	p.endUntimedEpoch()
	_ = p.file.Close() // The contents are of no further use.
}

// updateTasks makes p.tasks those of reading, and returns the previous counters of each. Those of a new task are its current ones.
func (p *TimingPage) updateTasks(hostPID int, reading pageReading) (previousCounters []taskCounters) {
	var tasks []*timedTask
	for _, counters := range reading.listTasks() {
		task := &timedTask{counters: counters}
		if index := slices.IndexFunc(p.tasks, func(known *timedTask) bool { return known.counters.GuestPID == counters.GuestPID }); index >= 0 {
			task = p.tasks[index]
			p.tasks = slices.Delete(p.tasks, index, index+1)
		} else {
			task.process = openProcessReader(findGuestProcess(hostPID, counters.GuestPID), reading.time)
		}
		tasks, previousCounters, task.counters = append(tasks, task), append(previousCounters, task.counters), counters
	}
	for _, ended := range p.tasks {
		ended.process.close()
	}
	p.tasks = tasks
	return previousCounters
}

func (p *TimingPage) startEpoch() {
	p.totals = &stragglerpb.RankSample{Epoch: rand.Uint64() | 1, GuestPid: p.tasks[0].counters.GuestPID, DedicatedCpus: p.dedicatedCPUs}
	p.slot, p.gapWeights = newSlotMeter(p.getSlotUsage), [gapBucketCount]float64{}
}

// tickSpan is the time between two readings.
type tickSpan struct {
	start, end  uint64
	nanoseconds int64
}

func (s tickSpan) countTicks() int64 { return max(int64(s.end-s.start), 1) }

func (s tickSpan) toNanoseconds(ticks int64) int64 {
	return int64(float64(ticks) / float64(s.countTicks()) * float64(s.nanoseconds))
}

// measureStopwatch returns the nanoseconds for which a stopwatch ran, given its values at both ends of s.
func (s tickSpan) measureStopwatch(before, after stopwatch) int64 {
	return s.toNanoseconds(limitDifference(before.getTicks(s.start), after.getTicks(s.end), s.countTicks()))
}

func (p *TimingPage) addProgress(span tickSpan, before, after *taskCounters) {
	if callCount := limitDifference(before.CallCount, after.CallCount, span.nanoseconds); callCount > 0 {
		p.totals.CallCount += callCount
		p.totals.CallTimeNanoseconds = p.totals.ElapsedNanoseconds - span.toNanoseconds(limitDifference(after.CallTicks, span.end, span.countTicks()))
	}
	if probes := after.MemoryProbes - before.MemoryProbes; int64(probes>>probeCountBits) < span.countTicks() {
		p.totals.MemoryProbeCount += int64(probes % (1 << probeCountBits))
		p.totals.MemoryProbeNanoseconds += span.toNanoseconds(int64(probes >> probeCountBits))
	}
	p.totals.StepCount += p.countSteps(before, after, span.nanoseconds)
}

func (p *TimingPage) addTimes(span tickSpan, previousCounters []taskCounters, now time.Time) {
	var slotUsage processUsage
	var inside, blocked int64
	for index, task := range p.tasks {
		usage, before := task.process.readUsage(now), &previousCounters[index]
		slotUsage.cpu, slotUsage.fileBytes = slotUsage.cpu+usage.cpu, slotUsage.fileBytes+usage.fileBytes
		taskInside := span.measureStopwatch(before.InsideMPI, task.counters.InsideMPI)
		// A task that has ended without MPI_Finalize seems to compute for ever.
		if index == 0 || task.process.isRunning() && taskInside-usage.thread.delay < inside-slotUsage.thread.delay {
			slotUsage.thread, inside = usage.thread, taskInside
			blocked = min(inside, span.measureStopwatch(before.Blocked, task.counters.Blocked))
		}
	}
	p.totals.MpiNanoseconds += inside
	p.totals.BlockedNanoseconds += blocked
	p.slot.addUsage(p.totals, slotUsage, span.nanoseconds-blocked)
}

// countSteps estimates the steps between two pages. A step is a gap between MPI calls whose length
// is at least about that of the gaps in which the rank spends most time.
func (p *TimingPage) countSteps(before, after *taskCounters, limit int64) (stepCount int64) {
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
