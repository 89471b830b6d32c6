package memory

import (
	"context"
	"time"
)

// Two scans tell stable memory from changing memory only if a whole sweep lies between them. An observer finds the end of
// that sweep: the set of changed chunks has stopped growing. Its choices affect speed only.
const (
	observerPollInterval = 100 * time.Millisecond
	// A burst has 1/burstShareDivisor of the watched memory, so that a slowly growing array prolongs no observation.
	burstShareDivisor = 512
	// An irregular sweep may halt for 1/idleShareDivisor of its duration so far.
	idleShareDivisor = 8
)

type observer struct {
	pid          int
	chunks       []watchedChunk
	watchedBytes uint64
	cadence      writeCadence
	// changedBytes is the size of the chunks that have changed, and burstBytes its value at the latest burst.
	changedBytes, burstBytes uint64
	// rewrittenBytes is the size of the chunks that have changed again since that burst.
	rewrittenBytes uint64
}

// GetUnsampledBytes returns the size of the chunks that no earlier capture had seen. Nothing tells yet whether they keep changing.
func (s *Snapshot) GetUnsampledBytes() uint64 { return s.unsampledBytes }

// ObserveSweep returns when the process has made one sweep over the memory that a snapshot with Options.IsPresave has omitted,
// or at deadline, or when a longer wait would be out of proportion to the size of that memory.
func (s *Snapshot) ObserveSweep(ctx context.Context, deadline time.Time) {
	o := s.newObserver(time.Now())
	o.cadence.limitWait(estimateTransferTime(o.watchedBytes))
	for now := o.cadence.startTime; len(o.chunks) > 0 && now.Before(deadline) && !o.isFinished(now); o.poll(now) {
		select {
		case now = <-time.After(observerPollInterval):
		case <-ctx.Done():
			return
		}
	}
	s.tracker.recordSweep(o.cadence.describeSweep())
}

func (s *Snapshot) newObserver(now time.Time) *observer {
	o := &observer{pid: s.tracker.pid, chunks: newWatchedChunks(s.changing), watchedBytes: s.changing.countBytes(), cadence: s.cadence}
	o.cadence.start(now)
	o.poll(now)
	return o
}

func (o *observer) poll(now time.Time) {
	sampleChunks(o.pid, o.chunks, now)
	o.changedBytes, o.rewrittenBytes = 0, 0
	for _, c := range o.chunks {
		if !c.changeTime.IsZero() {
			o.changedBytes += c.pages.countBytes()
		}
		if c.rewriteTime.After(o.cadence.burstTime) {
			o.rewrittenBytes += c.pages.countBytes()
		}
	}
	if o.isBurst(o.changedBytes - o.burstBytes) {
		o.burstBytes, o.rewrittenBytes = o.changedBytes, 0
		o.cadence.recordBurst(now)
	}
}

func (o *observer) isBurst(byteCount uint64) bool {
	return byteCount > o.watchedBytes/burstShareDivisor
}

// isFinished follows a poll at now.
func (o *observer) isFinished(now time.Time) bool {
	if now.Sub(o.cadence.startTime) < minRewrittenTime {
		return false
	}
	isIdle := o.cadence.isIdle(now, o.watchedBytes, o.isBurst(o.rewrittenBytes))
	return o.cadence.hasTimedOut(now) || !o.isBurst(o.watchedBytes-o.changedBytes) ||
		isIdle && now.Sub(o.cadence.burstTime) >= o.cadence.describeSweep().duration/idleShareDivisor
}
