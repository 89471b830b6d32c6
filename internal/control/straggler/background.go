package straggler

import (
	"math"
	"time"
)

// Other tenants of a server slow its memory for seconds at a time, on every host, so no move escapes them. A loss that
// neither the host's counters nor the job's pace confirm therefore counts only once it has outlasted the job's earlier ones.
const (
	minUnusualAge, maxUnusualAge = 3 * time.Second, time.Minute
	unusualAgeRatio              = 2
	backgroundHalfLife           = time.Hour
)

// background is the history of the episodes that ended without having been confirmed.
type background struct {
	// startTime is when the job was first observed.
	startTime time.Time
	// longest is the decayed duration of the longest one, as of endTime.
	longest time.Duration
	endTime time.Time
}

func (b *background) addEpisode(e *episode) {
	b.longest, b.endTime = max(b.getLongest(e.lossTime), e.lossTime.Sub(e.onset)), e.lossTime
}

func (b *background) getLongest(now time.Time) time.Duration {
	return scaleDuration(b.longest, math.Exp2(-now.Sub(b.endTime).Seconds()/backgroundHalfLife.Seconds()))
}

// getUnusualAge returns the age from which an episode that began at onset is no background. A young job has not met its own yet.
func (b *background) getUnusualAge(onset time.Time) time.Duration {
	return min(maxUnusualAge, max(minUnusualAge, unusualAgeRatio*b.getLongest(onset), maxUnusualAge-onset.Sub(b.startTime)))
}
