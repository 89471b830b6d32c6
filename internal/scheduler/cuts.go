package scheduler

import (
	"slices"
	"time"
)

// Cut is the time from a job's freeze to its commit, and what it uses of each host meanwhile.
type Cut struct {
	Start    time.Time
	Duration time.Duration
	// Shares maps a host's name to the part of its checkpoint budget, from 0 to 1, that the cut uses.
	Shares map[string]float64
}

// ComputeLatestDelay returns how long a cut can wait and still commit within deadline. The slack
// covers variance in the duration, the hosts' early hold, and a late timer. It is small because a
// late commit only holds the job for the excess, whereas every early cut costs a whole pause.
func ComputeLatestDelay(deadline, expectedDuration time.Duration) time.Duration {
	slack := expectedDuration/2 + deadline/40 + 50*time.Millisecond
	return max(deadline-expectedDuration-slack, 0)
}

// ScheduleCut returns the delay from now after which cut should start: the latest up to latestDelay
// at which no host exceeds its budget beside the booked cuts, or else the one with the least excess.
// It does not go below a quarter of latestDelay, because early cuts make cuts more frequent.
func ScheduleCut(now time.Time, latestDelay time.Duration, cut Cut, booked []Cut) time.Duration {
	var competitors []Cut
	delays := []time.Duration{latestDelay}
	for _, other := range booked {
		if !cut.sharesHost(other) {
			continue
		}
		competitors = append(competitors, other)
		if delay := other.Start.Sub(now) - cut.Duration; delay >= latestDelay/4 && delay < latestDelay {
			delays = append(delays, delay)
		}
	}
	slices.Sort(delays)
	var bestDelay time.Duration
	var bestLoad float64
	for index, delay := range slices.Backward(delays) {
		cut.Start = now.Add(delay)
		load := cut.computePeakLoad(competitors)
		if load <= 1 {
			return delay
		}
		if index == len(delays)-1 || load < bestLoad {
			bestDelay, bestLoad = delay, load
		}
	}
	return bestDelay
}

func (c Cut) sharesHost(other Cut) bool {
	for host := range c.Shares {
		if other.Shares[host] > 0 {
			return true
		}
	}
	return false
}

func (c Cut) overlaps(other Cut) bool {
	return c.Start.Before(other.Start.Add(other.Duration)) && other.Start.Before(c.Start.Add(c.Duration))
}

// computePeakLoad returns an upper bound on the summed shares of any of the cut's hosts.
func (c Cut) computePeakLoad(others []Cut) float64 {
	overlapping := slices.DeleteFunc(slices.Clone(others), func(other Cut) bool { return !c.overlaps(other) })
	var peak float64
	for host, load := range c.Shares {
		for _, other := range overlapping {
			load += other.Shares[host]
		}
		peak = max(peak, load)
	}
	return peak
}
