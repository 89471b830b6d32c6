package main

import (
	"testing"
	"time"
)

func TestLossCountsThePauseAndSlowStepsAfterIt(t *testing.T) {
	steps := timeline{time.Unix(0, 0)}
	for _, milliseconds := range []time.Duration{5, 5, 5, 5, 105, 7, 8, 5, 5, 50} {
		steps = append(steps, steps[len(steps)-1].Add(milliseconds*time.Millisecond))
	}
	// The window starts inside the pause, and ends before the last step.
	pause, total := steps.measureLoss(window{steps[4].Add(time.Millisecond), steps[9]}, window{steps[0], steps[3]})
	if pause != 100 || total != 105 {
		t.Errorf("pause is %v ms and total is %v ms, expected 100 and 105", pause, total)
	}
}
