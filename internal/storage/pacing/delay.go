package pacing

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A path is congested above minTargetDelay plus jitterFactor times its jitter.
	minTargetDelay = 150 * time.Microsecond
	jitterFactor   = 3
	// The target also has the time of ownQueueBytes at the rate, so the fastest sender on a link yields first.
	ownQueueBytes = 4 << 10
	// On a path beyond noisyRoundTrip and noisyJitter, such as a tunnel in user space, any load delays
	// messages, and a slower transfer costs the ranks more in all (journal/background-transfers.md).
	// Its target only keeps the queue from overflowing.
	noisyRoundTrip   = 500 * time.Microsecond
	noisyJitter      = 200 * time.Microsecond
	noisyTargetDelay = 20 * time.Millisecond
	// A delay counts once it has lasted for recentSampleCount probes. Single probes are late for many reasons.
	recentSampleCount = 4
	// The jitter is the least that the median of historySampleCount probes has been above the base.
	historySampleCount = 64
	// A minimum is that of the last one or two periods, so that it follows a new route.
	minimumPeriod = 10 * time.Minute
)

// recentMinimum is the least of the recent positive values, or 0 if there is none.
type recentMinimum struct {
	current, previous time.Duration
	periodStart       time.Time
}

func (m *recentMinimum) add(now time.Time, value time.Duration) {
	if now.Sub(m.periodStart) > minimumPeriod {
		*m = recentMinimum{value, cmp.Or(m.current, value), now}
	}
	m.current = min(m.current, value)
}

func (m *recentMinimum) get() time.Duration { return min(m.current, m.previous) }

// delayFilter turns the round trips of one path into its queueing delay.
type delayFilter struct {
	base, median recentMinimum
	// history holds the latest round trips, and recent those that were measured beside data.
	history []time.Duration
	recent  [activityCount][]time.Duration
	// isPresumedNoisy stands in for the jitter until that is known.
	isPresumedNoisy bool
}

func appendBounded(durations []time.Duration, newest time.Duration, maxCount int) []time.Duration {
	return append(durations[max(len(durations)+1-maxCount, 0):], newest)
}

func computeMedian(durations []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(durations))[len(durations)/2]
}

func (f *delayFilter) addRoundTrip(now time.Time, roundTrip time.Duration) {
	f.base.add(now, roundTrip)
	if f.history = appendBounded(f.history, roundTrip, historySampleCount); len(f.history) == historySampleCount {
		f.median.add(now, computeMedian(f.history))
	}
}

// measureDelay takes a round trip beside data, and returns the delay that has lasted.
func (f *delayFilter) measureDelay(during activity, roundTrip time.Duration) time.Duration {
	f.recent[during] = appendBounded(f.recent[during], roundTrip, recentSampleCount)
	return slices.Min(f.recent[during]) - f.base.get()
}

// getJitter is at most the base, because on a short path more is a queue that has not drained yet.
func (f *delayFilter) getJitter() time.Duration {
	return min(max(f.median.get()-f.base.get(), 0), f.base.get())
}

func (f *delayFilter) isNoisy() bool {
	return f.base.get() > noisyRoundTrip && (f.getJitter() > noisyJitter || f.isPresumedNoisy && len(f.history) < historySampleCount)
}

func (f *delayFilter) computeTargetDelay(rate float64) time.Duration {
	if f.isNoisy() {
		return noisyTargetDelay
	}
	return minTargetDelay + jitterFactor*min(f.getJitter(), noisyJitter) + time.Duration(ownQueueBytes/rate*float64(time.Second))
}
