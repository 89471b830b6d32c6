package retry

import "time"

// maxDoublingCount keeps a delay from overflowing.
const maxDoublingCount = 16

// ComputeBackoff returns first, doubled doublingCount times but at most 16, and at most limit.
func ComputeBackoff(first time.Duration, doublingCount int, limit time.Duration) time.Duration {
	return min(first<<min(doublingCount, maxDoublingCount), limit)
}

// DoubleDelay returns the delay that follows previous, between first and limit. The first follows 0.
func DoubleDelay(previous, first, limit time.Duration) time.Duration {
	return min(max(2*previous, first), limit)
}
