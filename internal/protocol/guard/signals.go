package guard

import (
	"slices"

	"github.com/gang-cluster/gang/api/gangpb"
)

// Signals holds the job's signals that are due. The zero value has none.
type Signals struct {
	due []*gangpb.JobSignal
}

// Update takes the signals of a command, which may be a repeat or may have been overtaken.
func (s *Signals) Update(due []*gangpb.JobSignal) {
	if gangpb.GetLastSequence(due) > gangpb.GetLastSequence(s.due) {
		s.due = due
	}
}

// Take returns the signals that a rank lacks whose newest has the given sequence, and advances sequence.
func (s *Signals) Take(sequence *uint64) []*gangpb.JobSignal {
	index := slices.IndexFunc(s.due, func(signal *gangpb.JobSignal) bool { return signal.Sequence > *sequence })
	if index < 0 {
		return nil
	}
	*sequence = gangpb.GetLastSequence(s.due)
	return s.due[index:]
}
