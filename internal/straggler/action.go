package straggler

import (
	"errors"
	"time"
)

// ErrNoDestination marks a migration that failed because no quiet host had room. Such a failure
// never leads to a restart. A gRPC status of RESOURCE_EXHAUSTED has the same meaning.
var ErrNoDestination = errors.New("no quiet host has a spare slot")

// ErrNoiseEnded marks a migration that was aborted because Mitigator.HasNoiseEnded.
var ErrNoiseEnded = errors.New("the noise has ended")

// ActionKind is a remedy. The kinds are in order of cost.
type ActionKind int

const (
	// Throttle cuts the commodity zone of Action.Host for Action.Duration.
	Throttle ActionKind = iota + 1
	// Migrate moves Action.Ranks together from Action.Host to a host outside Action.AvoidHosts.
	Migrate
	// Restart restarts the job from its newest checkpoint, outside Action.AvoidHosts.
	Restart
)

func (k ActionKind) String() string {
	return map[ActionKind]string{Throttle: "throttle", Migrate: "migrate", Restart: "restart"}[k]
}

// Action is a remedy that the caller applies and then passes to Mitigator.ReportOutcome.
type Action struct {
	Kind  ActionKind
	Host  string
	Ranks []int
	// Duration is set for Throttle.
	Duration time.Duration
	// PredictedCost is the job time that the action is expected to lose.
	PredictedCost time.Duration
	AvoidHosts    []string
	// MaxNoise is the most noise that the destination of a migration may have, or 0 for any.
	MaxNoise float64
	// MaxDestinationCount is the number of hosts over which a migration may spread Ranks. 0 means 1.
	MaxDestinationCount int
	// Reason is one sentence for people.
	Reason string
}

// Outcome is the result of an Action.
type Outcome struct {
	Err error
	// JobTimeLost is how long the action stopped the job.
	JobTimeLost time.Duration
}

// MoveMeasurement is what a pre-copy round has shown about a migration.
type MoveMeasurement struct {
	// ChangedBytes would have to be copied while the job is stopped.
	ChangedBytes      uint64
	BytesPerSecond    float64
	PredictedBlackout time.Duration
	// IsFinal is set if the job is stopped next, and no further round follows.
	IsFinal bool
}

// ReviewMove returns an error if the migration for action should be aborted before it stops the job.
func (m *Mitigator) ReviewMove(_ time.Time, _ Action, _ MoveMeasurement) error {
	if m.HasNoiseEnded() {
		return ErrNoiseEnded
	}
	return nil
}
