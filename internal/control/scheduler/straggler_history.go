package scheduler

import (
	"math"
	"time"
)

const (
	stragglerHalfLife = 12 * time.Hour
	// minEpisodeGap makes the ranks that one episode slows, and its recurrences, count once.
	minEpisodeGap = time.Minute
)

// StragglerHistory counts the episodes in which a host slowed ranks. Noise returns to the same hosts,
// but a host that its ranks have left shows nothing of cache or I/O noise, and it has the most room.
type StragglerHistory struct {
	// count is the decayed number of episodes at lastTime.
	count    float64
	lastTime time.Time
	// namedTime is that of the last call of Add.
	namedTime time.Time
	// hiddenLoss is the highest of the losses that Host.Noise did not show, and hiddenLossTime when it was reported.
	hiddenLoss     float64
	hiddenLossTime time.Time
}

// AddEvidence takes the numbers of a straggler_detected event. Run-queue delay comes from work that
// Host.Noise shows for as long as it lasts. Any other loss may go on unseen.
func (h *StragglerHistory) AddEvidence(now time.Time, evidence map[string]float64) {
	h.Add(now)
	lostShare, isKnown := evidence["lost_time_ratio"]
	if !isKnown {
		lostShare = 1
	}
	if loss := max(0, lostShare-evidence["run_delay_ratio"]); loss >= h.hiddenLoss || now.Sub(h.hiddenLossTime) >= maxDisturbedTime {
		h.hiddenLoss, h.hiddenLossTime = loss, now
	}
}

// GetHiddenLoss returns the value for Host.HiddenLoss.
func (h *StragglerHistory) GetHiddenLoss() *float64 {
	if h.hiddenLossTime.IsZero() {
		return nil
	}
	return new(h.hiddenLoss)
}

// Add records that a straggler was named on the host.
func (h *StragglerHistory) Add(now time.Time) {
	h.namedTime = now
	if h.count == 0 || now.Sub(h.lastTime) >= minEpisodeGap {
		h.count, h.lastTime = h.getDecayedCount(now)+1, now
	}
}

// GetTimeSinceStraggler returns the value for Host.SinceStraggler.
func (h *StragglerHistory) GetTimeSinceStraggler(now time.Time) *time.Duration {
	if h.count == 0 {
		return nil
	}
	return new(now.Sub(h.namedTime))
}

// CountEpisodes returns the number of recent episodes. A single one is forgotten after stragglerHalfLife.
func (h *StragglerHistory) CountEpisodes(now time.Time) int {
	return int(math.Round(h.getDecayedCount(now)))
}

func (h *StragglerHistory) getDecayedCount(now time.Time) float64 {
	if h.count == 0 {
		return 0
	}
	return h.count * math.Exp2(-max(now.Sub(h.lastTime), 0).Hours()/stragglerHalfLife.Hours())
}
