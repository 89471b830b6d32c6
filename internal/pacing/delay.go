package pacing

import (
	"slices"
	"time"
)

const (
	// A path is congested above minTargetDelay plus jitterFactor times its jitter. Congestion that lasts looks
	// like jitter, so that part is at most maxBaseFactor times the base round trip.
	minTargetDelay = 150 * time.Microsecond
	jitterFactor   = 6
	maxBaseFactor  = 12
	// The target also has the time of ownQueueBytes at the rate, so the fastest sender on a link yields first.
	ownQueueBytes = 4 << 10
	// A delay counts once it has lasted for recentSampleCount probes. Single probes are late for many reasons.
	recentSampleCount = 4
	// The jitter is the lower quartile of the delays of historySampleCount probes.
	historySampleCount = 128
	// On a path with more than noisyJitter, any load delays messages, as behind a tunnel in user space.
	noisyJitter = 200 * time.Microsecond
	// A path's base round trip is the least of the last one or two periods, so that it follows a new route.
	basePeriod = 10 * time.Minute
)

// delayFilter turns the round trips of one path into its queueing delay.
type delayFilter struct {
	// minimums are those of the current and the previous period.
	minimums    [2]time.Duration
	periodStart time.Time
	// history holds the latest round trips, and recent those that were measured beside data.
	history, recent []time.Duration
	jitter          time.Duration
}

func appendBounded(durations []time.Duration, newest time.Duration, maxCount int) []time.Duration {
	return append(durations[max(len(durations)+1-maxCount, 0):], newest)
}

func computeQuantile(durations []time.Duration, fraction float64) time.Duration {
	return slices.Sorted(slices.Values(durations))[int(fraction*float64(len(durations)))]
}

func (f *delayFilter) addRoundTrip(now time.Time, roundTrip time.Duration) {
	if f.periodStart.IsZero() {
		f.minimums, f.periodStart = [2]time.Duration{roundTrip, roundTrip}, now
	} else if now.Sub(f.periodStart) > basePeriod {
		f.minimums, f.periodStart = [2]time.Duration{roundTrip, f.minimums[0]}, now
	}
	f.minimums[0] = min(f.minimums[0], roundTrip)
	f.history = appendBounded(f.history, roundTrip, historySampleCount)
	f.jitter = min(max(computeQuantile(f.history, 0.25)-f.getBaseRoundTrip(), 0), f.getBaseRoundTrip()*maxBaseFactor/jitterFactor)
}

// measureDelay takes a round trip beside data, and returns the delay that has lasted.
func (f *delayFilter) measureDelay(roundTrip time.Duration) time.Duration {
	f.recent = appendBounded(f.recent, roundTrip, recentSampleCount)
	return slices.Min(f.recent) - f.getBaseRoundTrip()
}

func (f *delayFilter) getBaseRoundTrip() time.Duration { return min(f.minimums[0], f.minimums[1]) }

func (f *delayFilter) computeTargetDelay(rate float64) time.Duration {
	return minTargetDelay + jitterFactor*f.jitter + time.Duration(ownQueueBytes/rate*float64(time.Second))
}

func (f *delayFilter) isNoisy() bool { return f.jitter > noisyJitter }
