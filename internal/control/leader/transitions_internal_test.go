package leader

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// checkTable fails unless no two rows apply at once, and exactly expectedStates are reachable from initial.
func checkTable[State, Trigger comparable](t *testing.T, table transitionTable[State, Trigger], initial State, expectedStates []State) {
	t.Helper()
	reached := []State{initial}
	for index := 0; index < len(reached); index++ {
		seenTriggers := map[Trigger]bool{}
		for _, row := range table {
			if !slices.Contains(row.from, reached[index]) {
				continue
			}
			if seenTriggers[row.trigger] {
				t.Errorf("state %v has two rows for trigger %v", reached[index], row.trigger)
			}
			if seenTriggers[row.trigger] = true; !slices.Contains(reached, row.to) {
				reached = append(reached, row.to)
			}
		}
	}
	if len(reached) != len(expectedStates) || slices.ContainsFunc(expectedStates, func(state State) bool { return !slices.Contains(reached, state) }) {
		t.Errorf("reachable states are %v, expected %v", reached, expectedStates)
	}
}

func listEnumValues[Enum ~int32](names map[int32]string) (values []Enum) {
	for number := range names {
		values = append(values, Enum(number))
	}
	return values
}

func TestTransitionTablesAreDeterministicAndReachEveryState(t *testing.T) {
	checkTable(t, jobTransitions, stateUploading, listEnumValues[gangpb.JobState](gangpb.JobState_name))
	checkTable(t, drainTransitions, drainNone, listEnumValues[statepb.Drain](statepb.Drain_name))
	checkTable(t, hostTransitions, hostDown, slices.Collect(maps.Keys(hostPropertiesByState)))
}

func TestInvalidTransitionIsReported(t *testing.T) {
	c := New(Config{}, &statepb.Snapshot{}, [32]byte{}, time.Unix(0, 0))
	j := &job{Job: &gangpb.Job{Id: "j1", State: stateSucceeded}}
	c.changeJobState(j, triggerRequeue)
	const expected = "job j1: no transition from state JOB_STATE_SUCCEEDED on trigger requeue"
	if reported := c.Flush().InvalidTransitions; len(reported) != 1 || reported[0].Error() != expected || j.GetState() != stateQueued {
		t.Errorf("state is %v and errors are %v, expected %v and %q", j.GetState(), reported, stateQueued, expected)
	}
}
