// Package liveness holds what all failure detectors share: the cluster's failure timeout, a clock
// that omits the observer's own stalls, and the response to overload.
//
// Their verdicts affect only liveness. Clock and Overload perform no I/O and read no clock.
package liveness

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// DefaultTimeout is the silence after which a host is suspected, unless the operator sets another.
	DefaultTimeout = 3 * time.Second
	// MinTimeout leaves room for a pause of 0.8 s between two heartbeats, and for the next heartbeat.
	MinTimeout = 2 * time.Second
	MaxTimeout = 5 * time.Minute
	// MaxFactor bounds how far overload or repeated restarts extend the timeout.
	MaxFactor = 8
)

// ValidateTimeout checks the operator's failure timeout.
func ValidateTimeout(timeout time.Duration) error {
	if timeout < MinTimeout || timeout > MaxTimeout {
		return fmt.Errorf("failure-timeout is %v, expected %v to %v", timeout, MinTimeout, MaxTimeout)
	}
	return nil
}

// Timeout is a host's failure timeout, which the leader sets. It is safe for concurrent use. A nil or
// zero Timeout is DefaultTimeout.
type Timeout struct {
	configured, current atomic.Int64
}

// Set replaces the managers' setting, and the timeout that is in force. Zero selects DefaultTimeout.
func (t *Timeout) Set(configured, current time.Duration) {
	t.configured.Store(int64(configured))
	t.current.Store(int64(current))
}

// Get returns the timeout that is in force.
func (t *Timeout) Get() time.Duration {
	if t == nil {
		return DefaultTimeout
	}
	return cmp.Or(time.Duration(t.current.Load()), DefaultTimeout)
}

// GetConfigured returns the timeout without the leader's extension.
func (t *Timeout) GetConfigured() time.Duration {
	if t == nil {
		return DefaultTimeout
	}
	return cmp.Or(time.Duration(t.configured.Load()), DefaultTimeout)
}
