package main

import (
	"testing"
	"time"

	"github.com/gang-cluster/gang/test/fault"
)

// newJobRecords returns a job with one step each second, and an interval of 3 s.
func newJobRecords(steps ...int) *jobRecords {
	j := &jobRecords{submit: fault.Record{Submit: &fault.Submit{Shape: fault.Shape{Interval: 3 * time.Second}}}, exit: fault.Record{Exit: &fault.Exit{}}}
	for index, step := range steps {
		j.steps = append(j.steps, fault.Record{Time: time.Duration(index) * time.Second, Step: &fault.Step{Previous: step - 1, Current: step}})
	}
	return j
}

func TestLostWorkIsJudgedInWallTime(t *testing.T) {
	for _, test := range []struct {
		steps         []int
		expectedCount int
	}{
		{[]int{1, 2, 3, 4, 5, 2, 3}, 0},
		{[]int{1, 2, 3, 4, 5, 6, 2, 3}, 1},
		// Each rollback loses only the steps since the previous one.
		{[]int{1, 2, 3, 4, 2, 3, 4, 2, 3}, 0},
	} {
		if violations := newJobRecords(test.steps...).measure(nil, samples{}); len(violations) != test.expectedCount {
			t.Errorf("steps %v have violations %v, expected %d", test.steps, violations, test.expectedCount)
		}
	}
}

func TestScheduleGivesEveryJobEveryKind(t *testing.T) {
	s := schedule{period: time.Second, kinds: []string{"crash", "pause", "partition"}, jobCount: 3, rankCount: 1}
	seen := map[disturbance]bool{}
	for index := range 9 {
		seen[s.getDisturbance(1000+index)] = true
	}
	if len(seen) != 9 {
		t.Errorf("nine periods have the disturbances %v, expected nine different ones", seen)
	}
}
