package agent

import (
	"testing"
	"time"
)

func TestStoppingAgentWaitsAMinuteForAbsentManagers(t *testing.T) {
	for absence, expected := range map[time.Duration]bool{15 * time.Second: true, 61 * time.Second: false} {
		a := &agent{}
		a.stop.hasJobs.Store(true)
		a.leaderContactTime.Store(new(time.Now().Add(-absence)))
		if actual := a.expectsLeader(); actual != expected {
			t.Errorf("after %v without a leader, expectsLeader is %t, expected %t", absence, actual, expected)
		}
	}
}
