package main

import (
	"maps"
	"testing"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

func TestBreakdownFollowsAnEpisodeUntilItsRanksHaveLeft(t *testing.T) {
	getTime := func(seconds float64) time.Time { return time.UnixMilli(int64(1000 * seconds)) }
	job := jobResult{firstHosts: []string{"noisy", "quiet"}, events: []harness.Event{
		{Type: "straggler_detected", Host: "noisy", Time: getTime(2.5)},
		{Type: "migration_started", Source: "noisy", Host: "spare", Time: getTime(6.5)},
		{Type: "migration_completed", Source: "noisy", Host: "spare", Time: getTime(15.5), BlackoutSeconds: 5},
	}}
	for _, seconds := range []float64{0, 1, 3, 6, 10, 16, 17} {
		job.steps = append(job.steps, getTime(seconds))
	}
	run := runResult{episodes: []episodeResult{{Host: "noisy", Load: harness.Load{Kind: harness.KindAllCPUs, Start: getTime(1), End: getTime(60)}}}}
	expected := map[string]causeTotal{
		causeOther: {2, 0}, "all-cpus undetected": {2, 1}, "all-cpus undecided": {3, 2}, causePrecopy: {4, 3}, causeBlackout: {6, 5},
	}
	if actual := run.computeBreakdown(job, 1); !maps.Equal(actual, expected) {
		t.Errorf("the breakdown is %v, expected %v", actual, expected)
	}
}
