package main

import (
	"testing"
	"time"
)

func TestLossCountsThePauseAndSlowStepsAfterIt(t *testing.T) {
	steps := timeline{time.Unix(0, 0)}
	for _, milliseconds := range []time.Duration{4, 4, 4, 4, 105, 7, 8, 5, 5, 50, 6, 6} {
		steps = append(steps, steps[len(steps)-1].Add(milliseconds*time.Millisecond))
	}
	// The window starts inside the pause, and ends before the step of 50 ms. The baseline is 5 ms.
	pause, total := steps.measureLoss(trial{
		window: window{steps[4].Add(time.Millisecond), steps[9]}, before: window{steps[0], steps[3]}, after: window{steps[11], steps[12]},
	})
	if pause != 100 || total != 105 {
		t.Errorf("pause is %v ms and total is %v ms, expected 100 and 105", pause, total)
	}
}
