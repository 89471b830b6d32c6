// Package pacing decides when a host sends image data, so that transfers use only the bandwidth that
// ranks leave.
package pacing

import (
	"context"
	"time"
)

// Class orders transfers. One of a higher class takes the link first.
type Class uint32

const (
	// Repair restores a lost copy.
	Repair Class = iota + 1
	// Save replicates a checkpoint, an input or an output. It is the default for writes.
	Save
	// Precopy moves a rank that is still running.
	Precopy
	// Urgent transfers have ranks waiting for them, as in a blackout or a restore. They are not paced, and
	// pre-empt the other classes. It is the default for reads.
	Urgent
)

// Demand describes the transfers that are made with one context.
type Demand struct {
	Class Class
	// Deadline, unless it is zero, is when the job would be held. The transfer slows ranks down if it
	// cannot otherwise send ByteCount bytes by then.
	Deadline  time.Time
	ByteCount uint64
}

type demandKey struct{}

// WithDemand returns a context whose store operations have demand.
func WithDemand(ctx context.Context, demand Demand) context.Context {
	return context.WithValue(ctx, demandKey{}, demand)
}

// WithClass is WithDemand without a deadline.
func WithClass(ctx context.Context, class Class) context.Context {
	return WithDemand(ctx, Demand{Class: class})
}
