package pacing

import (
	"context"
	"math"
	"sync/atomic"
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
	// Urgent transfers have ranks waiting for them, as in a blackout or a restore. They have no rate limit, and
	// pre-empt the other classes. It is the default for reads.
	Urgent
)

const (
	// The bytes of a transfer are due after deadlineShare of the time to its deadline, less commitTime. The
	// rest is for the syncs and the commit.
	deadlineShare = 0.85
	commitTime    = 500 * time.Millisecond
	// From slightLag, a transfer ignores queueing delay. From severeLag, it also ignores the phases of ranks.
	slightLag = 1.1
	severeLag = 1.3
	// The floor is at most maxFloorFactor times the rate needed at the start. If the link cannot carry that,
	// more would only overflow its queue.
	maxFloorFactor = 2
)

// Demand describes the transfers that are made with one context.
type Demand struct {
	Class Class
	// Deadline, unless it is zero, is when the job would be held. The transfer slows ranks down if it
	// cannot otherwise send its expected bytes by then.
	Deadline time.Time
}

// Transfer is a Demand with its progress. It belongs to one Pacer, whose mutex guards it.
type Transfer struct {
	demand Demand
	// dueTime is when the last byte should have been sent, or zero.
	dueTime       time.Time
	expectedBytes atomic.Int64
	targetRate    atomic.Uint64
	admittedBytes int64
	// admissionTime is when the latest frame began.
	startTime, admissionTime time.Time
}

// NewTransfer returns a transfer that has sent nothing.
func NewTransfer(demand Demand) *Transfer {
	now := time.Now()
	t := &Transfer{demand: demand, startTime: now, admissionTime: now}
	if !demand.Deadline.IsZero() {
		t.dueTime = now.Add(time.Duration(deadlineShare*float64(demand.Deadline.Sub(now))) - commitTime)
	}
	return t
}

// GetClass returns the class of the transfer's demand.
func (t *Transfer) GetClass() Class { return t.demand.Class }

// computeRequiredRate returns the bytes per second with which the transfer ends at its due time.
func (t *Transfer) computeRequiredRate(now time.Time) float64 {
	if !now.Before(t.dueTime) {
		return math.Inf(1)
	}
	return float64(max(t.expectedBytes.Load()-t.admittedBytes, 0)) / t.dueTime.Sub(now).Seconds()
}

// computeLag returns the ratio of the required rate to that at the start, or 0 without a deadline.
func (t *Transfer) computeLag(now time.Time) float64 {
	if t.dueTime.IsZero() {
		return 0
	}
	if !now.Before(t.dueTime) {
		return math.Inf(1)
	}
	return t.computeRequiredRate(now) * t.dueTime.Sub(t.startTime).Seconds() / float64(max(t.expectedBytes.Load(), 1))
}

func (t *Transfer) mayWaitForRanks(now time.Time) bool {
	return t.GetClass() < Precopy && t.computeLag(now) < severeLag
}

// SetTargetRate makes the transfer ignore queueing delay below bytesPerSecond, unless it is nil. It still keeps to the phases of ranks.
func (t *Transfer) SetTargetRate(bytesPerSecond uint64) {
	if t != nil {
		t.targetRate.Store(bytesPerSecond)
	}
}

// computeFloorRate returns the bytes per second that the transfer needs whatever the delay, or 0.
func (t *Transfer) computeFloorRate(now time.Time) float64 {
	return max(t.computeCatchUpRate(now), float64(t.targetRate.Load()))
}

// computeCatchUpRate returns the bytes per second with which a late transfer meets its deadline, or 0.
func (t *Transfer) computeCatchUpRate(now time.Time) float64 {
	if t.computeLag(now) <= slightLag {
		return 0
	}
	initialRate := float64(t.expectedBytes.Load()) / max(t.dueTime.Sub(t.startTime), commitTime).Seconds()
	return min(slightLag*t.computeRequiredRate(now), maxFloorFactor*initialRate)
}

type transferKey struct{}

// WithDemand returns a context whose store operations form one transfer with demand.
func WithDemand(ctx context.Context, demand Demand) context.Context {
	return context.WithValue(ctx, transferKey{}, NewTransfer(demand))
}

// WithClass is WithDemand without a deadline.
func WithClass(ctx context.Context, class Class) context.Context {
	return WithDemand(ctx, Demand{Class: class})
}

// AddExpectedBytes changes the size of the transfer, unless it is nil. byteCount may be negative.
func (t *Transfer) AddExpectedBytes(byteCount int64) {
	if t != nil {
		t.expectedBytes.Add(byteCount)
	}
}

// GetExpectedBytes returns the size of the transfer, as far as it is known.
func (t *Transfer) GetExpectedBytes() int64 { return t.expectedBytes.Load() }

// GetTransfer returns the transfer of ctx, or fallback if it has none.
func GetTransfer(ctx context.Context, fallback *Transfer) *Transfer {
	if t, exists := ctx.Value(transferKey{}).(*Transfer); exists {
		return t
	}
	return fallback
}
