package scheduler

import (
	"math"
	"slices"
	"time"
)

const (
	// historyLength is the number of recent cuts that predict the next one's duration.
	historyLength = 4
	// earlinessWeight is the contention, as a share of a cut's duration, that is worth as much as
	// taking the cut its whole delay earlier. Early cuts make cuts more frequent.
	earlinessWeight = 0.25
	// maxStartLoad lets a cut start beside cuts that only send a few copies to its hosts.
	maxStartLoad = 1.4
)

// CutHistory holds the durations of a job's recent cuts.
type CutHistory struct {
	durations []time.Duration
}

// Add records the time from a cut's freeze to its commit.
func (h *CutHistory) Add(duration time.Duration) {
	if len(h.durations) == 1 {
		// The first cut writes whole images through cold memory and new connections, so its excess predicts no later one.
		h.durations[0] = min(h.durations[0], duration)
	}
	h.durations = append(h.durations[max(0, len(h.durations)+1-historyLength):], duration)
}

// IsSteady reports whether two cuts have committed. The first writes whole images.
func (h *CutHistory) IsSteady() bool { return len(h.durations) >= 2 }

// EstimateDuration predicts the next cut's duration. It is pessimistic until two cuts have
// committed, because the first may precede the program's use of its memory.
func (h *CutHistory) EstimateDuration(interval time.Duration) time.Duration {
	var minimum time.Duration
	if !h.IsSteady() {
		minimum = interval / 8
	}
	return slices.Max(append([]time.Duration{minimum}, h.durations...))
}

// EstimateRequiredTime returns the duration for which the next cut is scheduled. The second cut of an
// incarnation may be the first to find the program's memory in use, and the first one after a restart sends
// whole images to new replicas. Both therefore get the longest time that a job can sustain.
func (h *CutHistory) EstimateRequiredTime(interval time.Duration) time.Duration {
	if !h.IsSteady() {
		return max(h.EstimateDuration(interval), interval/3)
	}
	return h.EstimateDuration(interval)
}

// ComputeWaitMargin returns the time before its deadline at which a cut waits for others no longer.
// The shortest recent cut is the one that met the least contention. Those that have waited without effect all
// start together, so it gets half as much again. See journal/staggering.md.
func (h *CutHistory) ComputeWaitMargin(interval time.Duration) time.Duration {
	if len(h.durations) == 0 {
		return interval / 2
	}
	return max(interval/8, slices.Min(h.durations)*3/2)
}

// Cut is the time from a job's freeze to its commit, and what it uses of each host meanwhile.
type Cut struct {
	Start    time.Time
	Duration time.Duration
	// Shares maps a host's name to the part of its checkpoint budget, from 0 to 1, that the cut uses.
	Shares map[string]float64
	// Loss is the job time that such a cut has cost, or 0 if that is unknown.
	Loss time.Duration
}

// computeLatestDelay returns how long the cut can wait and still commit within deadline. The slack
// covers variance in the duration, the hosts' early hold, and a late timer. It is small because a
// late commit only holds the job for the excess, whereas every early cut costs a whole pause.
//
// The more of its duration a cut costs, the more an early one wastes and the less a hold adds. A cut that
// has its hosts to itself then gives up part of the slack (journal/cut-slack.md).
//
// A disk completes a sync only after the writes before it, so a short cut that meets a long one takes
// as long. It therefore allows for the longest of the reserved cuts on its hosts, up to a third of deadline.
func (c Cut) computeLatestDelay(deadline time.Duration, reserved []Cut) time.Duration {
	var blocking time.Duration
	for _, other := range reserved {
		for host := range c.Shares {
			blocking = max(blocking, time.Duration(other.Shares[host]*float64(other.Duration)))
		}
	}
	variance := c.Duration / 2
	if blocking == 0 {
		variance = max(variance-c.Loss, c.Duration/8)
	}
	slack := variance + deadline/40 + 50*time.Millisecond
	return max(deadline-max(c.Duration, min(blocking, deadline/3))-slack, 0)
}

// competitor is a reserved cut that, beside another, exceeds some host's budget by excess.
type competitor struct {
	start, end time.Time
	excess     float64
}

// ScheduleCut returns the delay from now after which cut should start, so that it commits within
// deadline and starts within periodEnd, when the job's period ends. Down to a quarter of the delay that
// deadline permits, it is the one at which contention with the reserved cuts and earliness cost least.
func ScheduleCut(now time.Time, deadline, periodEnd time.Duration, cut Cut, reserved []Cut) time.Duration {
	permittedDelay := cut.computeLatestDelay(deadline, reserved)
	latestDelay := min(permittedDelay, max(periodEnd, 0))
	var competitors []competitor
	// The cost is linear between the delays at which the cut touches another.
	delays := []time.Duration{latestDelay}
	for _, other := range reserved {
		if excess := cut.computePeakLoad([]Cut{other}) - 1; excess > 0 {
			end := other.Start.Add(other.Duration)
			competitors = append(competitors, competitor{other.Start, end, excess})
			delays = append(delays, other.Start.Sub(now)-cut.Duration, end.Sub(now))
		}
	}
	bestDelay, bestCost := latestDelay, math.Inf(1)
	for _, delay := range delays {
		if delay < min(permittedDelay/4, latestDelay) || delay > latestDelay {
			continue
		}
		earliness := float64(latestDelay-delay) / float64(max(latestDelay, 1))
		cost := computeContention(now.Add(delay), cut.Duration, competitors) + earlinessWeight*earliness*cut.Duration.Seconds()
		if cost < bestCost {
			bestDelay, bestCost = delay, cost
		}
	}
	return bestDelay
}

// computeContention returns the seconds by which competitors prolong a cut, and it prolongs them.
func computeContention(start time.Time, duration time.Duration, competitors []competitor) (seconds float64) {
	for _, other := range competitors {
		overlap := min(other.end.Sub(start), duration) - max(other.start.Sub(start), 0)
		seconds += max(overlap.Seconds(), 0) * other.excess
	}
	return seconds
}

// MustWait reports whether a cut that is due would contend with reserved cuts that have started. Cuts
// that share a disk all end with the last of them. They then seem long, start early, and meet again.
func (c Cut) MustWait(now time.Time, reserved []Cut) bool {
	started := slices.DeleteFunc(slices.Clone(reserved), func(other Cut) bool { return other.Start.After(now) })
	return c.computePeakLoad(started) > maxStartLoad
}

// GetRetryDelay returns how long a cut that must wait does so before it asks again.
func GetRetryDelay(interval time.Duration) time.Duration { return min(interval/200, time.Second) }

// computePeakLoad returns the largest sum of shares on any of the cut's hosts.
func (c Cut) computePeakLoad(others []Cut) (peak float64) {
	for host, load := range c.Shares {
		for _, other := range others {
			load += other.Shares[host]
		}
		peak = max(peak, load)
	}
	return peak
}
