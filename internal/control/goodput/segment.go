package goodput

import "math"

const (
	// A segment ends once it has minSegmentSeconds and minSegmentStepCount steps, or maxSegmentSeconds, and has calls.
	minSegmentSeconds, maxSegmentSeconds = 1, 30
	minSegmentStepCount                  = 6
	// A segment with less than maxDisturbedShare of any other activity is quiet.
	maxDisturbedShare = 0.1
	// minWorkSeconds keeps the logarithm finite for a rank that is never outside MPI.
	minWorkSeconds = 1e-9
)

// total is the sum of one activity's intervals in which progress was visible.
type total struct {
	seconds, callCount float64
	// pauseSeconds is a part of seconds, and stallSeconds the detector's estimate of the loss.
	pauseSeconds, stallSeconds float64
}

// usage is a part of the job's time, and the calls that it made in it.
type usage struct {
	totals [activityCount]total
	loads  loadLevels
}

func (u *usage) add(other *usage) {
	for activity, t := range other.totals {
		sum := &u.totals[activity]
		*sum = total{sum.seconds + t.seconds, sum.callCount + t.callCount, sum.pauseSeconds + t.pauseSeconds, sum.stallSeconds + t.stallSeconds}
	}
	u.loads.add(&other.loads)
}

func (u *usage) sumSeconds() (seconds float64) {
	for _, t := range u.totals {
		seconds += t.seconds
	}
	return seconds
}

// segment is the unit of time that belongs to one phase of the program.
type segment struct {
	usage
	// runSeconds is the time in which the ranks were not paused, and quietSeconds a part of it.
	runSeconds, quietSeconds float64
	// loadSeconds is the integral of the load over quietSeconds.
	loadSeconds float64
	// These are sums over the ranks' samples of runSeconds. workSeconds is the time in which they waited for nothing.
	workSeconds, callCount, stepCount float64
}

// isComplete does not wait for the steps of a program that has none, such as one that the guest library cannot time.
func (s *segment) isComplete(rankCount int) bool {
	hasSteps := s.stepCount == 0 || s.stepCount >= minSegmentStepCount*float64(rankCount)
	return s.callCount > 0 && s.runSeconds >= minSegmentSeconds && (hasSteps || s.runSeconds >= maxSegmentSeconds)
}

func (s *segment) isQuiet() bool { return s.quietSeconds > (1-maxDisturbedShare)*s.runSeconds }

// getLoad returns the mean load of a quiet segment.
func (s *segment) getLoad() float64 { return s.loadSeconds / s.quietSeconds }

// getLogWork returns the logarithm of the computation for each call, by which phases differ. The segment must have calls.
func (s *segment) getLogWork() float64 {
	return math.Log(max(s.workSeconds/s.callCount, minWorkSeconds))
}

// getStallShare returns the detector's estimate of the segment's loss.
func (s *segment) getStallShare() (share float64) {
	for _, t := range s.totals {
		share += t.stallSeconds / max(s.runSeconds, minSegmentSeconds)
	}
	return share
}
