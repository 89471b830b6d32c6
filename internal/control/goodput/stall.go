package goodput

// Wait says whether all ranks waited in MPI calls during an interval.
type Wait int

// The time of MayBeStalled is booked with the next interval that has another value.
const (
	NoWait Wait = iota
	MayBeStalled
	Stalled
)

// bookWait returns the seconds of an interval that the other accounts divide.
func (l *Ledger) bookWait(wait Wait, seconds float64) float64 {
	l.closed.ProgressSeconds += seconds // The ranks ran.
	l.undecidedSeconds += seconds
	switch seconds = l.undecidedSeconds; wait {
	case MayBeStalled:
		return 0
	case Stalled:
		l.closed.StallSeconds, l.undecidedSeconds = l.closed.StallSeconds+seconds, 0
		return 0
	default:
		l.closed.ProgressSeconds, l.undecidedSeconds = l.closed.ProgressSeconds-seconds, 0
		return seconds
	}
}
