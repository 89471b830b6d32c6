package gangpb

import "time"

// MaxSignal is the highest signal number.
const MaxSignal = 64

// GetLastSequence returns the sequence of the last of signals, or 0.
func GetLastSequence(signals []*JobSignal) uint64 {
	if len(signals) == 0 {
		return 0
	}
	return signals[len(signals)-1].GetSequence()
}

// IsTransient reports whether the signal belongs to the end of a run, as a warning does, so that a resumed job does not get it.
func (x *JobSignal) IsTransient() bool {
	return x.GetMaxReplayDelay() != nil || x.GetWarningTime() != nil
}

// GetRunTime returns the progress time, which is the clock of JobSignal.RunTime.
func (x *TimeAccount) GetRunTime() time.Duration {
	return time.Duration(x.GetProgressSeconds() * float64(time.Second))
}
