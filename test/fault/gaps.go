package fault

import (
	"slices"
	"time"
)

const (
	// minGapDuration is the shortest time between two samples that an observer records as a Gap.
	minGapDuration = 10 * samplePeriod
	// catchUpDuration is the time after a gap in which the statuses that arrived during it are recorded.
	catchUpDuration = time.Second
)

// Period is a time span on the history's clock.
type Period struct {
	StartTime time.Duration `json:"start_time"`
	EndTime   time.Duration `json:"end_time"`
}

func (p Period) getDuration() time.Duration { return p.EndTime - p.StartTime }

func (p Period) contains(now time.Duration) bool { return p.StartTime <= now && now <= p.EndTime }

// measureOverlap returns how much of p lies in periods, which do not overlap each other.
func (p Period) measureOverlap(periods []Period) (overlap time.Duration) {
	for _, other := range periods {
		overlap += max(0, min(p.EndTime, other.EndTime)-max(p.StartTime, other.StartTime))
	}
	return overlap
}

// addGap merges gap into c.gaps. No earlier gap ends after it.
func (c *checker) addGap(gap Period) {
	c.observerGaps = append(c.observerGaps, gap)
	if index := slices.IndexFunc(c.gaps, func(other Period) bool { return other.EndTime >= gap.StartTime }); index >= 0 {
		gap.StartTime, c.gaps = min(gap.StartTime, c.gaps[index].StartTime), c.gaps[:index]
	}
	c.gaps = append(c.gaps, gap)
}

// getDeadline returns the latest time of the record of something that happens within duration after startTime. What happens
// in a gap is recorded only after it. Gaps before the deadline delay no later record, and do not extend it.
func (c *checker) getDeadline(startTime, duration time.Duration) time.Duration {
	deadline := startTime + duration
	for _, gap := range slices.Backward(c.observerGaps) {
		if gap.contains(deadline) {
			return gap.EndTime + catchUpDuration
		}
	}
	return deadline
}
