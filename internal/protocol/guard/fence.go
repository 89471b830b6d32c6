// Package guard holds the rules that a host enforces on its own, whatever a coordinator sends or fails
// to send: stale commands are rejected, ranks never run more than one interval past the newest
// saved cut, and no rank gets a signal twice. It performs no I/O and reads no clock.
package guard

import (
	"fmt"
	"slices"

	"github.com/gang-cluster/gang/internal/protocol/stepfailure"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// Fence admits the commands of one incarnation. The zero value is ready for use.
//
// An operation that is over stays so. Each command's list of such operations therefore holds whenever the
// command arrives, and the fence keeps the union of the lists.
type Fence struct {
	// Every operation up to newestOperation is over, except those in open.
	newestOperation uint64
	open            []openOperation
}

type openOperation struct {
	number uint64
	// sequence is that of the operation's newest admitted step.
	sequence uint64
}

// Admit returns an error if command is a step of an operation that is over, or was admitted before.
func (f *Fence) Admit(command *workerpb.Command) error {
	isFinish := command.GetFinish() != nil
	open := command.OpenOperations
	if !isFinish {
		open = append(slices.Clip(open), command.Operation)
	}
	f.closeOperations(max(command.NewestOperation, command.Operation), open)
	switch index := f.findOperation(command.Operation); {
	case isFinish:
	case index < 0:
		return stepfailure.New(workerpb.Stale, fmt.Errorf("operation %d is over", command.Operation))
	case command.Sequence <= f.open[index].sequence:
		return stepfailure.New(workerpb.Stale, fmt.Errorf("command sequence %d, expected more than %d", command.Sequence, f.open[index].sequence))
	default:
		f.open[index].sequence = command.Sequence
	}
	return nil
}

// IsOver reports whether a command has shown that operation is over.
func (f *Fence) IsOver(operation uint64) bool {
	return operation <= f.newestOperation && f.findOperation(operation) < 0
}

// closeOperations records that every operation up to newestOperation is over, except those in open.
func (f *Fence) closeOperations(newestOperation uint64, open []uint64) {
	f.open = slices.DeleteFunc(f.open, func(o openOperation) bool { return o.number <= newestOperation && !slices.Contains(open, o.number) })
	for _, number := range open {
		if number > f.newestOperation && f.findOperation(number) < 0 {
			f.open = append(f.open, openOperation{number: number})
		}
	}
	f.newestOperation = max(f.newestOperation, newestOperation)
}

func (f *Fence) findOperation(number uint64) int {
	return slices.IndexFunc(f.open, func(o openOperation) bool { return o.number == number })
}
