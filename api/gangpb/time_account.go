package gangpb

import (
	"cmp"
	"time"
)

// Loss is the time that a job lost to one cause.
type Loss struct {
	// Cause is checkpoint, migration, straggler, directory, hold, outage, stall, unexplained, rollback or recovery.
	Cause   string  `json:"cause"`
	Seconds float64 `json:"seconds"`
}

// Add returns a new account with the sums of x and other. Either may be nil.
func (x *TimeAccount) Add(other *TimeAccount) *TimeAccount {
	return &TimeAccount{
		ProductiveSeconds:  x.GetProductiveSeconds() + other.GetProductiveSeconds(),
		CheckpointSeconds:  x.GetCheckpointSeconds() + other.GetCheckpointSeconds(),
		MigrationSeconds:   x.GetMigrationSeconds() + other.GetMigrationSeconds(),
		StragglerSeconds:   x.GetStragglerSeconds() + other.GetStragglerSeconds(),
		DirectorySeconds:   x.GetDirectorySeconds() + other.GetDirectorySeconds(),
		ProgressSeconds:    x.GetProgressSeconds() + other.GetProgressSeconds(),
		UnpausedSeconds:    x.GetUnpausedSeconds() + other.GetUnpausedSeconds(),
		HoldSeconds:        x.GetHoldSeconds() + other.GetHoldSeconds(),
		OutageSeconds:      x.GetOutageSeconds() + other.GetOutageSeconds(),
		StallSeconds:       x.GetStallSeconds() + other.GetStallSeconds(),
		UnexplainedSeconds: x.GetUnexplainedSeconds() + other.GetUnexplainedSeconds(),
		RollbackSeconds:    x.GetRollbackSeconds() + other.GetRollbackSeconds(),
		RecoverySeconds:    x.GetRecoverySeconds() + other.GetRecoverySeconds(),
	}
}

// GetUnpausedTime returns the job's clock. The checkpoints of earlier releases have only progress_seconds.
func (x *TimeAccount) GetUnpausedTime() time.Duration {
	return time.Duration(cmp.Or(x.GetUnpausedSeconds(), x.GetProgressSeconds()) * float64(time.Second)).Round(time.Millisecond)
}

// ListLosses returns every cause, in a fixed order.
func (x *TimeAccount) ListLosses() []Loss {
	return []Loss{
		{"checkpoint", x.GetCheckpointSeconds()},
		{"migration", x.GetMigrationSeconds()},
		{"straggler", x.GetStragglerSeconds()},
		{"directory", x.GetDirectorySeconds()},
		{"hold", x.GetHoldSeconds()},
		{"outage", x.GetOutageSeconds()},
		{"stall", x.GetStallSeconds()},
		{"unexplained", x.GetUnexplainedSeconds()},
		{"rollback", x.GetRollbackSeconds()},
		{"recovery", x.GetRecoverySeconds()},
	}
}

// SumLostSeconds returns the total of ListLosses.
func (x *TimeAccount) SumLostSeconds() (seconds float64) {
	for _, loss := range x.ListLosses() {
		seconds += loss.Seconds
	}
	return seconds
}

// GetGoodput returns the productive share of the time. isKnown is false if no time has passed.
func (x *TimeAccount) GetGoodput() (goodput float64, isKnown bool) {
	totalSeconds := x.GetProductiveSeconds() + x.SumLostSeconds()
	if totalSeconds <= 0 {
		return 0, false
	}
	return x.GetProductiveSeconds() / totalSeconds, true
}
