package leader

import (
	"fmt"
	"slices"
)

// transition is one row of a transitionTable.
type transition[State, Trigger comparable] struct {
	trigger Trigger
	from    []State
	to      State
}

// transitionTable lists every permitted change of a state. Rows with one trigger have disjoint source states.
type transitionTable[State, Trigger comparable] []transition[State, Trigger]

// findNextState returns the state that follows current after trigger. If no row permits that, it returns an
// error and the target of the trigger's first row, because the caller has already made the changes that go with it.
func (t transitionTable[State, Trigger]) findNextState(current State, trigger Trigger) (State, error) {
	fallback := current
	for _, row := range slices.Backward(t) {
		if row.trigger == trigger {
			if slices.Contains(row.from, current) {
				return row.to, nil
			}
			fallback = row.to
		}
	}
	return fallback, fmt.Errorf("no transition from state %v on trigger %v", current, trigger)
}

// reportInvalidTransition adds err to the effects, unless it is nil. kind and name identify the job or host.
// A panic would stop every later leader too, since they repeat the decision from the same records.
func (c *Core) reportInvalidTransition(kind, name string, err error) {
	if err != nil {
		c.effects.InvalidTransitions = append(c.effects.InvalidTransitions, fmt.Errorf("%s %s: %w", kind, name, err))
	}
}
