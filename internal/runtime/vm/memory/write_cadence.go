package memory

import (
	"slices"
	"time"
)

// A rank writes in bursts, one in each step, and a step takes milliseconds or minutes. So an observer or a follower measures
// its time windows in steps. journal/sweep-windows.md has the measurements behind these values.
const (
	// A process has stopped writing new chunks after idleStepCount steps without one, and at least minIdleTime.
	idleStepCount = 3
	minIdleTime   = 250 * time.Millisecond
	// While its step time is unknown, that takes minRewrittenTime, and a second for each idleBytesPerSecond that are at stake.
	idleBytesPerSecond = 512 << 20
	minStepWindow      = 100 * time.Millisecond
	// A gap between two bursts is forgotten after gapLifetimeFactor times its length, so one slow step has no lasting effect.
	gapLifetimeFactor = 4
	// A wait for a sweep lasts at most maxWaitFactor times the transfer that it can save. A move has measured its link, and a cut
	// assumes assumedBytesPerSecond.
	maxWaitFactor         = 8
	assumedBytesPerSecond = 128 << 20
)

// StepTimeFunc is the type of Options.GetStepTime.
type StepTimeFunc func() (stepTime time.Duration, isKnown bool)

// sweepHistory describes the latest sweep that an observer or a follower has seen to its end.
type sweepHistory struct {
	duration, longestGap time.Duration
}

type writeGap struct {
	length  time.Duration
	endTime time.Time
}

// writeCadence estimates the time between two bursts of writes, from the steps of the process and from the bursts so far.
type writeCadence struct {
	getStepTime StepTimeFunc
	previous    sweepHistory
	// timeout counts from startTime. 0 means none.
	timeout time.Duration
	// burstTime is that of the latest burst, or startTime before the first.
	startTime, burstTime time.Time
	recentGaps           []writeGap
	longestGap           time.Duration
}

func (c *writeCadence) start(now time.Time) { c.startTime, c.burstTime = now, now }

// limitWait takes the duration of the transfer that the wait can save.
func (c *writeCadence) limitWait(savedTime time.Duration) { c.timeout = maxWaitFactor * savedTime }

// hasTimedOut is true from the start if the timeout is too short to contain a burst for certain.
func (c *writeCadence) hasTimedOut(now time.Time) bool {
	return c.timeout > 0 && max(now.Sub(c.startTime), c.computeStepWindow()) >= c.timeout
}

// estimateTransferTime returns the argument of limitWait for a cut, which can always afford minRewrittenTime.
func estimateTransferTime(byteCount uint64) time.Duration {
	return max(minRewrittenTime/maxWaitFactor, time.Duration(float64(byteCount)/assumedBytesPerSecond*float64(time.Second)))
}

func (c *writeCadence) recordBurst(now time.Time) {
	gap := writeGap{now.Sub(c.burstTime), now}
	if c.burstTime.Equal(c.startTime) {
		gap.length = 0 // The process may have waited for others to fill their memory.
	}
	c.recentGaps = append(slices.DeleteFunc(c.recentGaps, func(older writeGap) bool {
		return older.length <= gap.length || now.Sub(older.endTime) > gapLifetimeFactor*older.length
	}), gap)
	c.burstTime, c.longestGap = now, max(c.longestGap, gap.length)
}

func (c *writeCadence) estimatePeriod() (period time.Duration, isStepKnown bool) {
	if isStepKnown = true; c.getStepTime != nil {
		period, isStepKnown = c.getStepTime()
	}
	if len(c.recentGaps) > 0 {
		period = max(period, c.recentGaps[0].length)
	}
	return period, isStepKnown
}

// computeStepWindow returns a duration that contains at least one burst.
func (c *writeCadence) computeStepWindow() time.Duration {
	period, _ := c.estimatePeriod()
	return max(minStepWindow, period*3/2)
}

// isIdle reports whether no further burst is expected for watchedBytes. isRewriting says that the process is known to make progress.
func (c *writeCadence) isIdle(now time.Time, watchedBytes uint64, isRewriting bool) bool {
	period, isStepKnown := c.estimatePeriod()
	timeout := max(minIdleTime, idleStepCount*max(period, c.previous.longestGap))
	if !isStepKnown && !isRewriting {
		timeout = max(timeout, minRewrittenTime, time.Duration(float64(watchedBytes)/idleBytesPerSecond*float64(time.Second)))
	}
	return now.Sub(c.burstTime) >= timeout
}

func (c *writeCadence) describeSweep() sweepHistory {
	return sweepHistory{c.burstTime.Sub(c.startTime), c.longestGap}
}

func (t *Tracker) recordSweep(sweep sweepHistory) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.policy.sweep = sweep
}
