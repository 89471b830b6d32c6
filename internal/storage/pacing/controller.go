package pacing

import (
	"math"
	"time"
)

const (
	mebibyte = 1 << 20
	// Rates are in bytes per second.
	minRate     = 1 * mebibyte
	initialRate = 32 * mebibyte
	// The increase is proportional to the geometric mean of the rate and referenceRate. A slower sender thus
	// gains relatively more, while all decrease by the same factor, so senders on one link converge.
	referenceRate = 100 * mebibyte
	// The relative increase per second is baseGrowth after congestion, and maxGrowth while no limit is known.
	baseGrowth = 0.4
	maxGrowth  = 25.0
	// A relative decrease drains the excess queue within drainTime.
	minDecrease = 0.05
	drainTime   = 50 * time.Millisecond
	maxDecrease = 0.5
)

// controller finds the rate at which no queue stands. It performs no I/O and reads no clock.
type controller struct {
	rate, maxRate float64
	// growthSeconds is how long the rate has grown since the last congestion.
	growthSeconds float64
}

func newController(maxRate float64) controller {
	return controller{rate: min(initialRate, maxRate), maxRate: maxRate, growthSeconds: math.Inf(1)}
}

// increase is for a period without congestion in which the rate was the limit. The growth is slow at first,
// which keeps the queue empty most of the time, and speeds up when the last limit seems to be gone.
func (c *controller) increase(period time.Duration) {
	c.growthSeconds += period.Seconds()
	growth := min(baseGrowth*math.Sqrt(referenceRate/c.rate)*(1+math.Pow(c.growthSeconds, 4)), maxGrowth)
	c.rate = min(c.rate*(1+growth*period.Seconds()), c.maxRate)
}

// decrease is for a probe that found excess delay beyond the target.
func (c *controller) decrease(excess time.Duration) {
	c.growthSeconds = 0
	c.rate = min(max(c.rate*(1-min(minDecrease+float64(excess)/float64(drainTime), maxDecrease)), minRate), c.maxRate)
}
