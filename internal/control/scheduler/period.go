package scheduler

import (
	"math"
	"time"
)

// These bound the storage load of cuts that the interval does not require.
const (
	// With periodPerCutDuration, a job spends at most a twentieth of its time saving them.
	periodPerCutDuration = 20
	maxCutsPerInterval   = 4
)

// minSaveSlowdown is the least share of its duration that a save costs the job.
const minSaveSlowdown = 0.02

// FailureHistory is what has been observed of the failures of a cluster's hosts.
type FailureHistory struct {
	HostCount, FailureCount int
	ObservedTime            time.Duration
}

// estimateSecondsToFailure returns the mean time until one of hostCount hosts fails. It counts one
// failure more than was seen, so that a short history without any is no evidence of reliability.
func (h FailureHistory) estimateSecondsToFailure(hostCount int) float64 {
	return h.ObservedTime.Seconds() * float64(h.HostCount) / float64(h.FailureCount+1) / float64(max(hostCount, 1))
}

// CutCost is what a job's cuts take.
type CutCost struct {
	// Pause is the time for which the previous one stopped the job, and Duration that from its freeze to its commit.
	Pause, Duration time.Duration
	// MeanLoss is the measured job time that one has cost, with the slowdown during its save, or 0.
	MeanLoss time.Duration
}

// estimateLoss assumes at least minSaveSlowdown, which would vanish in the jitter of the job's steps.
func (c CutCost) estimateLoss() time.Duration {
	pause := max(c.Pause, 0)
	return max(c.MeanLoss, pause+time.Duration(minSaveSlowdown*float64(max(c.Duration-pause, 0))))
}

// ComputeCutPeriod returns the time between the cuts of a job on hostCount hosts at which it loses
// the least, or interval if that is shorter or cost is unknown. A period p loses loss/p to cuts and
// p/2 to each failure, which is least at Young's sqrt(2 x loss x mean time to failure).
func ComputeCutPeriod(interval time.Duration, cost CutCost, hostCount int, history FailureHistory) time.Duration {
	if cost.Duration <= 0 {
		return interval
	}
	optimalSeconds := math.Sqrt(2 * cost.estimateLoss().Seconds() * history.estimateSecondsToFailure(hostCount))
	seconds := max(optimalSeconds, periodPerCutDuration*cost.Duration.Seconds(), interval.Seconds()/maxCutsPerInterval)
	if seconds >= interval.Seconds() {
		return interval
	}
	return time.Duration(seconds * float64(time.Second))
}
