package fault

import (
	"slices"
	"time"
)

// minGapDuration is the shortest time between two samples that an observer records as a Gap.
const minGapDuration = 10 * samplePeriod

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
	if index := slices.IndexFunc(c.gaps, func(other Period) bool { return other.EndTime >= gap.StartTime }); index >= 0 {
		gap.StartTime, c.gaps = min(gap.StartTime, c.gaps[index].StartTime), c.gaps[:index]
	}
	c.gaps = append(c.gaps, gap)
}

// getDeadline returns the time at which duration has passed since startTime, without the gaps. What happens
// in a gap is recorded only after it.
func (c *checker) getDeadline(startTime, duration time.Duration) time.Duration {
	deadline := startTime + duration
	for _, gap := range c.gaps {
		if gap.StartTime <= deadline && gap.EndTime > startTime {
			deadline += gap.EndTime - max(gap.StartTime, startTime)
		}
	}
	return deadline
}
