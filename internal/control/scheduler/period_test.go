package scheduler

import (
	"testing"
	"time"
)

func TestCutPeriodFollowsCostAndFailureRate(t *testing.T) {
	const interval = 10 * time.Minute
	cheap := CutCost{Pause: time.Second / 2, Duration: time.Second / 2}
	// One of the job's 10 hosts fails every 90,000 s, if two failures are counted.
	history := FailureHistory{HostCount: 100, FailureCount: 1, ObservedTime: 5 * time.Hour}
	for name, test := range map[string]struct {
		cost     CutCost
		history  FailureHistory
		expected time.Duration
	}{
		"optimum":          {cheap, history, 300 * time.Second},
		"reliable hosts":   {cheap, FailureHistory{HostCount: 100, ObservedTime: 1000 * time.Hour}, interval},
		"unreliable hosts": {cheap, FailureHistory{HostCount: 100, FailureCount: 500, ObservedTime: time.Hour}, interval / 4},
		"slow storage":     {CutCost{Pause: cheap.Pause / 5, Duration: 20 * time.Second}, history, 400 * time.Second},
		"unmeasured save":  {CutCost{Pause: 600 * time.Millisecond, Duration: 6600 * time.Millisecond}, history, 360 * time.Second},
		"measured save":    {CutCost{Pause: cheap.Pause, Duration: 2 * time.Second, MeanLoss: 1125 * time.Millisecond}, history, 450 * time.Second},
		"long pause":       {CutCost{Pause: 3 * time.Second, Duration: 4 * time.Second}, history, interval},
		"no cut yet":       {CutCost{}, history, interval},
	} {
		if actual := ComputeCutPeriod(interval, test.cost, 10, test.history); actual != test.expected {
			t.Errorf("%s: period is %v, expected %v", name, actual, test.expected)
		}
	}
}
