package main

import (
	"testing"
	"time"
)

func TestLossCountsThePauseAndSlowStepsAfterIt(t *testing.T) {
	steps := timeline{{end: time.Unix(0, 0)}}
	for _, milliseconds := range []time.Duration{4, 4, 4, 4, 105, 7, 8, 5, 5, 50, 6, 6} {
		steps = append(steps, step{end: steps[len(steps)-1].end.Add(milliseconds * time.Millisecond)})
	}
	// The window starts inside the pause, and ends before the step of 50 ms. The baseline is 5 ms.
	lost := steps.measureLosses([]trial{{
		window: window{steps[4].end.Add(time.Millisecond), steps[9].end},
		before: window{steps[0].end, steps[3].end}, after: window{steps[11].end, steps[12].end},
	}})
	if lost.pauses[0] != 100 || lost.totals[0] != 105 {
		t.Errorf("pause is %v ms and total is %v ms, expected 100 and 105", lost.pauses[0], lost.totals[0])
	}
}
