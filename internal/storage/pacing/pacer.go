// Package pacing decides when a host sends image data, so that transfers use only the bandwidth that
// ranks leave. docs/transfers.md describes the design.
package pacing

import (
	"cmp"
	"context"
	"math"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// A chunk is what one write sends: the bytes of chunkTime, or at least minChunkBytes.
	chunkTime     = 2 * time.Millisecond
	minChunkBytes = 16 << 10
	// timerSlack is how late a timer may fire without a loss of rate.
	timerSlack = 2 * time.Millisecond
	// The kernel spreads a chunk at socketRateFactor times the rate, so that it ends before the next begins.
	socketRateFactor = 1.5
	// preemptionTime is how long an urgent frame of at least minUrgentBytes suspends the other classes.
	preemptionTime = 50 * time.Millisecond
	minUrgentBytes = 128 << 10
	// With backlogFrameCount frames waiting, the link is the limit.
	backlogFrameCount = 4
	// pollInterval is the period in which blocked frames are examined again.
	pollInterval = time.Millisecond
	// The deadline raises the rate to at most maxFloorRate. A path's window bounds the queue that this builds.
	maxFloorRate = 16 << 30
)

// Config configures a Pacer.
type Config struct {
	// Dial connects to the listener that another host's Pacer serves.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// MaxBytesPerSecond caps all classes but Urgent. 0 means no cap.
	MaxBytesPerSecond uint64
}

// Pacer schedules the image data that one host sends. It is safe for concurrent use. A nil Pacer never waits.
type Pacer struct {
	config     Config
	ctx        context.Context // Ends at Close.
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	wakeup     chan struct{}
	phases     phaseDetector

	mu sync.Mutex
	// The queue that the ranks' own messages build says nothing about the rate while they compute.
	controllers     [activityCount]controller
	paths           map[string]*path
	probedPathCount int
	// waiting holds the frames that wait for a chunk, in the order of their arrival.
	waiting []*Frame
	// sendTime is when the rate allows the next chunk.
	sendTime time.Time
	// limitTime is when a chunk last had to wait for the rate, and increaseTime when that rate last grew.
	limitTime, increaseTime time.Time
	// windowTime is when a chunk last had to wait for its path's window.
	windowTime    time.Time
	preemptionEnd time.Time
	// preemptionCount is the number of calls of BeginPreemption that have not ended.
	preemptionCount int
	phase           phase
}

// NewPacer returns a Pacer, which the caller must close.
func NewPacer(config Config) *Pacer {
	maxRate := cmp.Or(float64(config.MaxBytesPerSecond), maxFloorRate)
	p := &Pacer{config: config, wakeup: make(chan struct{}, 1), paths: map[string]*path{}}
	p.controllers = [activityCount]controller{newController(maxRate), newController(maxRate)}
	p.phases.jobs, p.phases.phase = map[string]*observedJob{}, phase{computingShare: 1, burstFreeShare: 1}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.goroutines.Go(p.runScheduler)
	return p
}

// Close makes all waits fail, and ends the probes.
func (p *Pacer) Close() {
	p.cancel()
	p.goroutines.Wait()
}

// IsBacklogged reports whether frames wait for the link, so that CPU time spent on fewer bytes delays nothing.
func (p *Pacer) IsBacklogged() bool {
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.waiting) >= backlogFrameCount
}

// RecordUrgentFrame reports that this host sends or receives an urgent frame of length bytes. Other transfers
// from and to this host then yield.
func (p *Pacer) RecordUrgentFrame(length int) {
	if p != nil && length >= minUrgentBytes {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.preemptionEnd = time.Now().Add(preemptionTime)
	}
}

// BeginPreemption makes other transfers from and to this host yield as they do to an urgent one, until the call of end.
func (p *Pacer) BeginPreemption() (end func()) {
	addCount := func(change int) {
		if p != nil {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.preemptionCount += change
		}
	}
	addCount(+1)
	return func() { addCount(-1) }
}

func (p *Pacer) isPreemptedLocked(now time.Time) bool {
	return p.preemptionCount > 0 || now.Before(p.preemptionEnd)
}

func (p *Pacer) removeLocked(f *Frame) {
	p.waiting = slices.DeleteFunc(p.waiting, func(other *Frame) bool { return other == f })
}

func (p *Pacer) runScheduler() {
	for {
		var due <-chan time.Time
		p.mu.Lock()
		if now := time.Now(); len(p.waiting) > 0 && now.Sub(p.phase.time) >= pollInterval/2 {
			p.mu.Unlock()
			current := p.phases.readPhase(now)
			p.mu.Lock()
			p.setPhaseLocked(current)
		}
		if delay := p.grantChunksLocked(time.Now()); delay > 0 {
			due = time.After(delay)
		}
		p.mu.Unlock()
		select {
		case <-p.ctx.Done():
			return
		case <-p.wakeup:
		case <-due:
		}
	}
}

func (p *Pacer) getControllerLocked() *controller { return &p.controllers[p.phase.activity] }

// setPhaseLocked converts the rest of the wait for the previous chunk to the rate of the new phase.
func (p *Pacer) setPhaseLocked(current phase) {
	previousRate := p.selectRateLocked(current.time)
	p.phase = current
	if wait := p.sendTime.Sub(current.time); wait > 0 {
		p.sendTime = current.time.Add(time.Duration(float64(wait) * previousRate / p.selectRateLocked(current.time)))
	}
}

// grantChunksLocked grants what may be sent now. It returns when to try again, or 0 if no frame waits.
func (p *Pacer) grantChunksLocked(now time.Time) time.Duration {
	for len(p.waiting) > 0 {
		rate := p.selectRateLocked(now)
		f := p.selectFrameLocked(now, rate)
		switch {
		case f == nil:
			return pollInterval
		case f.transfer.GetClass() == Urgent:
			p.preemptionEnd = now.Add(preemptionTime)
			f.path.addUrgentBytes(now, f.remainingBytes)
			p.grantLocked(now, f, grant{byteCount: f.remainingBytes})
		case now.Before(p.sendTime):
			p.limitTime = now
			return min(p.sendTime.Sub(now), pollInterval)
		default:
			byteCount := max(int(rate*chunkTime.Seconds()), minChunkBytes)
			if p.isLateLocked(now, f, rate) {
				byteCount = min(byteCount, f.path.lateWindow.getBytes()/2)
			}
			if f.remainingBytes < byteCount+byteCount/2 {
				byteCount = f.remainingBytes
			}
			if earliest := now.Add(-timerSlack); p.sendTime.Before(earliest) {
				p.sendTime = earliest
			}
			p.sendTime = p.sendTime.Add(time.Duration(float64(byteCount) / rate * float64(time.Second)))
			p.startProbingLocked(f.path, now)
			p.grantLocked(now, f, grant{byteCount, uint64(socketRateFactor * rate)})
		}
	}
	return 0
}

func (p *Pacer) grantLocked(now time.Time, f *Frame, granted grant) {
	if !f.isAdmitted {
		f.isAdmitted, f.transfer.admissionTime = true, now
		f.transfer.admittedBytes += int64(f.remainingBytes)
	}
	p.removeLocked(f)
	f.grantTime, f.grantedBytes = now, granted.byteCount
	f.path.grantedBytes += granted.byteCount
	f.path.totalBytes += int64(granted.byteCount)
	f.grants <- granted
}

// selectRateLocked returns the controller's rate, or the higher one that the deadlines require.
func (p *Pacer) selectRateLocked(now time.Time) float64 {
	var transfers []*Transfer
	var floor float64
	for _, f := range p.waiting {
		if !slices.Contains(transfers, f.transfer) {
			rate := f.transfer.computeFloorRate(now)
			if p.keepsToPhasesLocked(now, f) {
				rate /= p.phase.computingShare
			} else if p.avoidsBurstsLocked(now, f) {
				rate /= p.phase.burstFreeShare
			}
			transfers, floor = append(transfers, f.transfer), floor+rate
		}
	}
	return math.Min(max(p.getControllerLocked().rate, floor), p.getControllerLocked().maxRate)
}

// selectFrameLocked returns the first of the most important frames that may be sent, or nil.
func (p *Pacer) selectFrameLocked(now time.Time, rate float64) (selected *Frame) {
	busyBytes := map[*path]int{}
	precedes := func(a, b *Frame) bool {
		// An overdue frame that must wait for the rate would leave the link idle.
		if isUrgent := a.transfer.GetClass() == Urgent; now.Before(p.sendTime) && isUrgent != (b.transfer.GetClass() == Urgent) {
			return isUrgent
		}
		return compareFrames(now, a, b) < 0
	}
	for _, f := range p.waiting {
		if p.mustYieldLocked(now, f) || selected != nil && !precedes(f, selected) {
			continue
		}
		if _, isKnown := busyBytes[f.path]; !isKnown {
			busyBytes[f.path] = f.path.countBusyBytes(now)
		}
		windowBytes := f.path.computeWindowBytes(rate/float64(max(p.probedPathCount, 1)), p.keepsToPhasesLocked(now, f))
		if f.transfer.GetClass() == Urgent {
			windowBytes = f.path.computeUrgentWindowBytes(now)
		} else if p.isPreemptedLocked(now) {
			windowBytes = fullWindowBytes
		} else if p.isLateLocked(now, f, rate) {
			windowBytes = min(f.path.lateWindow.getBytes(), fullWindowBytes/max(p.probedPathCount, 1))
			f.path.lateWindow.addSample(now, f.path.totalBytes-int64(busyBytes[f.path]), busyBytes[f.path] >= windowBytes)
		}
		if busyBytes[f.path] < windowBytes {
			selected = f
		} else {
			p.windowTime = now
		}
	}
	return selected
}

// isLateLocked reports whether a floor governs f, at the selected rate.
func (p *Pacer) isLateLocked(now time.Time, f *Frame, rate float64) bool {
	return rate > p.getControllerLocked().rate || f.transfer.computeCatchUpRate(now) > 0
}

// mustYieldLocked reports whether f leaves the link to an urgent transfer or to the messages of ranks.
func (p *Pacer) mustYieldLocked(now time.Time, f *Frame) bool {
	switch {
	case f.transfer.GetClass() == Urgent, f.isOverdue(now):
		return false
	case p.isPreemptedLocked(now) || now.Before(f.path.preemptionEnd):
		return true
	}
	return p.phase.isCommunicating && p.keepsToPhasesLocked(now, f) || p.phase.isBurst && p.avoidsBurstsLocked(now, f)
}

// avoidsBurstsLocked reports whether f waits while a rank exchanges a series of messages, each of which it would delay.
func (p *Pacer) avoidsBurstsLocked(now time.Time, f *Frame) bool {
	return p.phase.burstFreeShare >= minBurstFreeShare && f.transfer.mayWaitForRanks(now)
}

// keepsToPhasesLocked reports whether f is sent only while the ranks compute. That costs rate, of which
// more is given up on a path where no rate leaves messages undisturbed.
func (p *Pacer) keepsToPhasesLocked(now time.Time, f *Frame) bool {
	minShare := minComputingShare
	if f.path.filter.isNoisy() {
		minShare = minNoisyComputingShare
	}
	return p.phase.computingShare >= minShare && f.transfer.mayWaitForRanks(now)
}

// compareFrames returns a negative number if a precedes b.
func compareFrames(now time.Time, a, b *Frame) int {
	if order := cmp.Compare(b.getPriority(now), a.getPriority(now)); order != 0 || a.isAdmitted && b.isAdmitted {
		return order
	}
	// The earliest deadline is first, and no deadline is last.
	if first, second := a.transfer.dueTime, b.transfer.dueTime; first.IsZero() || second.IsZero() {
		return second.Compare(first)
	}
	return a.transfer.dueTime.Compare(b.transfer.dueTime)
}

// getPriority extends the order of the classes.
func (f *Frame) getPriority(now time.Time) Class {
	switch {
	case f.isOverdue(now):
		return Urgent + 3
	case f.transfer.GetClass() == Urgent:
		return Urgent + 2
	case f.isAdmitted:
		return Urgent + 1
	case f.transfer.computeCatchUpRate(now) > 0:
		return Urgent
	}
	return f.transfer.GetClass()
}
