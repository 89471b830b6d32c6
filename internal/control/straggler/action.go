package straggler

import (
	"errors"
	"time"

	"github.com/gang-cluster/gang/internal/protocol/stragglerpb"
)

// ErrNoDestination marks a migration that failed because no quiet host had room. Such a failure
// never leads to a restart. A gRPC status of RESOURCE_EXHAUSTED has the same meaning.
var ErrNoDestination = errors.New("no quiet host has a spare slot")

// ErrNoQuietCore marks a Repin action that changed no rank's CPUs.
var ErrNoQuietCore = errors.New("the host has no quieter core")

// The results of Mitigator.ReviewMove.
var (
	ErrNoiseEnded = errors.New("the noise has ended")
	ErrTooCostly  = errors.New("a move would cost more than the noise is expected to")
)

// ActionKind is a remedy. The kinds are in order of cost.
type ActionKind int

const (
	// Repin gives Action.Ranks quieter cores of Action.Host.
	Repin ActionKind = iota + 1
	// Throttle applies Action.Restraint on Action.Host for Action.Duration.
	Throttle
	// Migrate moves Action.Ranks together from Action.Host to hosts outside Action.AvoidHosts.
	Migrate
	// Restart restarts the job from its newest checkpoint, outside Action.AvoidHosts.
	Restart
)

func (k ActionKind) String() string {
	return map[ActionKind]string{Repin: "repin", Throttle: "throttle", Migrate: "migrate", Restart: "restart"}[k]
}

// Action is a remedy that the caller applies and then passes to Mitigator.ReportOutcome.
type Action struct {
	Kind  ActionKind
	Host  string
	Ranks []int
	// Restraint and Duration are set for Throttle. They replace the job's previous ones for that neighbor.
	Restraint *stragglerpb.Restraint
	Duration  time.Duration
	// PredictedCost is the job time that the action is expected to lose.
	PredictedCost time.Duration
	// PredictedPreparation is the least time for which the job runs on before a migration stops it.
	PredictedPreparation time.Duration
	AvoidHosts           []string
	// MaxNoise is the most noise that the destination of a migration may have, from 0 to 1.
	MaxNoise float64
	// MaxDestinationCount is the number of hosts over which a migration may spread Ranks. 0 means 1.
	MaxDestinationCount int
	// IsDirect makes a migration send all memory while the job is stopped, with no pre-copy.
	IsDirect bool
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
	// IsFinal is set if the job is stopped next. Otherwise the other fields are the best case.
	IsFinal bool
}
