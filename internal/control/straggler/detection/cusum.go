package detection

const (
	// driftShare is the loss that never raises an alarm. A 20% slowdown loses 0.167.
	driftShare = 0.05
	// maxSpanShare limits what one span adds, so that no burst raises an alarm by its strength alone.
	maxSpanShare = 0.17
	// alarmSpanCount spans at maxSpanShare raise an alarm.
	alarmSpanCount = 3.6
	// maxSpanWeight limits the weight of a span that is longer than the nominal one.
	maxSpanWeight = 3

	alarmSum = alarmSpanCount * (maxSpanShare - driftShare)
)

// cusum is Page's sequential test for a rise in the share of time that a rank loses. Its increments
// are clipped, so an alarm takes at least alarmSpanCount spans, and longer for a smaller loss.
type cusum struct {
	sum float64
	// isAlarm is set from when sum reaches alarmSum until it is zero again.
	isAlarm bool
}

// add takes the lost share of one span, whose length is weight nominal spans.
func (c *cusum) add(share, weight float64) {
	increment := min(weight, maxSpanWeight) * (max(-maxSpanShare, min(share, maxSpanShare)) - driftShare)
	c.sum = max(0, min(c.sum+increment, alarmSum))
	c.isAlarm = c.sum == alarmSum || c.isAlarm && c.sum > 0
}
