// Package guard holds the rules that a host enforces on its own, whatever a coordinator sends or fails
// to send: stale commands are rejected, ranks never run more than one interval past the newest
// saved cut, and no rank gets a signal twice. It performs no I/O and reads no clock.
package guard

import (
	"fmt"

	"github.com/gang-cluster/gang/internal/worker/workerpb"
)

// Fence admits the commands of one incarnation. The zero value is ready for use.
type Fence struct {
	operation uint64
	settled   bool
	sequence  uint64
}

// Admit returns an error if command is a step of an operation that is over, or was admitted before.
// Otherwise it returns the number at or below which all operations are now over.
func (f *Fence) Admit(command *workerpb.Command) (settledOperation uint64, err error) {
	switch {
	case command.GetSettle() != nil:
		if command.Operation >= f.operation {
			f.operation, f.settled = command.Operation, true
		}
	case command.Operation < f.operation || (command.Operation == f.operation && f.settled):
		return 0, workerpb.NewFailure(workerpb.Stale, fmt.Errorf("operation %d is over", command.Operation))
	case command.Sequence <= f.sequence:
		return 0, workerpb.NewFailure(workerpb.Stale, fmt.Errorf("command sequence %d, expected more than %d", command.Sequence, f.sequence))
	default:
		f.operation, f.settled, f.sequence = command.Operation, false, command.Sequence
	}
	if f.settled {
		return f.operation, nil
	}
	return f.operation - 1, nil
}
