package liveness

import (
	"fmt"
	"time"
)

const (
	// DefaultEvictionTimeout is the longest wait of a job that could restart without its silent host.
	DefaultEvictionTimeout = time.Minute
	// maxEvictionWait is less than the time for which hosts keep their connections to a silent peer.
	maxEvictionWait = 9 * time.Minute
	// longWaitFactor is how much further than the failure timeout a job waits if a restart would gain nothing.
	longWaitFactor = 10
)

// ValidateEvictionTimeout checks the operator's eviction timeout.
func ValidateEvictionTimeout(timeout time.Duration) error {
	if timeout < MinTimeout || timeout > MaxTimeout {
		return fmt.Errorf("eviction-timeout is %v, expected %v to %v", timeout, MinTimeout, MaxTimeout)
	}
	return nil
}

// EvictionLimits bound the wait of a job for a silent host. They count from the start of the silence.
type EvictionLimits struct {
	// Min and Max bound the wait of a job that stands still and could restart.
	Min, Max time.Duration
	// Final bounds every other wait: that of a job that has no slots to restart on, or runs on without the leader.
	Final time.Duration
}

// ComputeEvictionLimits takes the operator's two timeouts. If eviction does not exceed failure, all limits are failure.
func ComputeEvictionLimits(failure, eviction time.Duration) EvictionLimits {
	eviction = max(eviction, failure)
	return EvictionLimits{Min: failure, Max: eviction, Final: min(failure+longWaitFactor*(eviction-failure), maxEvictionWait)}
}

// GetWait returns the wait before a rollback that costs rollbackCost. A job that waits for as long as the
// rollback would cost loses at most twice what it would with foreknowledge of the outage's length.
func (l EvictionLimits) GetWait(rollbackCost time.Duration) time.Duration {
	return min(max(rollbackCost, l.Min), l.Max)
}
