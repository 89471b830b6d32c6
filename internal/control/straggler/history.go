package straggler

import (
	"time"

	"github.com/gang-cluster/gang/internal/control/straggler/detection"
)

// maxRecordedDurationCount bounds noiseDurations.
const maxRecordedDurationCount = 32

// noiseDurations holds the durations of the job's latest confirmed episodes that outlasted a burst and ended without a remedy.
type noiseDurations []time.Duration

func (d *noiseDurations) add(duration time.Duration) {
	if duration >= 2*minEpisodeAge {
		*d = append((*d)[max(0, len(*d)+1-maxRecordedDurationCount):], duration)
	}
}

// computeMeanRemainder returns how long those that reached age went on, or 0 if none did.
func (d noiseDurations) computeMeanRemainder(age time.Duration) time.Duration {
	var sum, count time.Duration
	for _, duration := range d {
		if duration > age {
			sum, count = sum+duration-age, count+1
		}
	}
	return sum / max(count, 1)
}

// recurrence is the sum of a host's confirmed episodes that have ended. Together with their pauses they have made it a straggler.
type recurrence struct {
	onset time.Time
	stall time.Duration
}

// getLossShare includes the stall of the current episode, which may be nil.
func (r recurrence) getLossShare(now time.Time, current *episode) float64 {
	if r.stall == 0 {
		return 0
	}
	if current != nil {
		r.stall += current.stall
	}
	return r.stall.Seconds() / now.Sub(r.onset).Seconds()
}

func (r recurrence) isActive(now time.Time) bool {
	return r.getLossShare(now, nil) >= detection.MinStallShare
}

// recordEndedEpisode lets the end of e predict the job's later episodes, and those of its host.
func (m *Mitigator) recordEndedEpisode(host *hostState, e *episode) {
	switch {
	case !e.wasConfirmed:
		m.background.addEpisode(e)
	case e.remedyTime.IsZero():
		m.durations.add(e.lossTime.Sub(e.onset))
		if !e.isRecurring {
			host.recurrence = recurrence{onset: e.onset}
		}
		host.recurrence.stall += e.stall
	}
}
