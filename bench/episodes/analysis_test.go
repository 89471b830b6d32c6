package main

import (
	"io"
	"math"
	"testing"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

func getTime(milliseconds int64) time.Time { return time.UnixMilli(milliseconds) }

// createRecording has noise on rank 1 from 2 s to 6 s, and steps that are 50% slower from 2 s to slowEnd.
func createRecording(slowEnd int64, events ...harness.Event) recording {
	r := recording{
		Start: getTime(0), End: getTime(8000), Events: events,
		Injections: []injection{{episode: episode{Kind: harness.KindCPU, Duration: 4 * time.Second}, Start: getTime(2000), Ranks: []int{1}}},
	}
	for now := int64(0); now < 8000; now += 50 {
		r.Steps = append(r.Steps, getTime(now))
		if now >= 2000 && now < slowEnd {
			now += 25
		}
	}
	return r
}

func TestDetectionAndRecoveryCountFromTheOnset(t *testing.T) {
	r := createRecording(4250,
		harness.Event{Type: "straggler_detected", Rank: 0, Time: getTime(2600)},
		harness.Event{Type: "straggler_detected", Rank: 1, Time: getTime(2700)},
		harness.Event{Type: "zone_throttled", Rank: 1, Time: getTime(2700)},
		harness.Event{Type: "migration_completed", Rank: 1, Time: getTime(4100)},
		harness.Event{Type: "straggler_detected", Rank: 1, Time: getTime(7000)},
	)
	o := r.analyzeInjection(r.Injections[0])
	if o.detectionSeconds != 0.7 || o.remedy != "migration_completed" || math.Abs(o.recoverySeconds-2.25) > 0.1 || math.Abs(o.measuredSlowdown-0.5) > 1e-6 {
		t.Errorf("outcome is %+v, expected a 50%% slowdown, named after 0.7 s and restored by migration after 2.25 s", o)
	}
	var counts detectionCounts
	if counts.add(r); counts != (detectionCounts{injected: 1, uninjected: 1, unfounded: 1}) {
		t.Errorf("detection counts are %+v, expected 1 of each", counts)
	}
}

func TestEndOfTheNoiseIsNotARecovery(t *testing.T) {
	r := createRecording(6000, harness.Event{Type: "migration_completed", Rank: 1, Time: getTime(4000)})
	if o := r.analyzeInjection(r.Injections[0]); o.remedy != "" || !math.IsInf(o.detectionSeconds, 1) {
		t.Errorf("outcome is %+v, expected neither a detection nor a remedy", o)
	}
}

func TestDifferentOutputIsAnError(t *testing.T) {
	if err := writeComparison(io.Discard, []recording{{Stdout: "a\nb\n"}}, []recording{{Stdout: "a\n"}}); err != nil {
		t.Error(err)
	}
	if writeComparison(io.Discard, []recording{{Stdout: "a\nb\n"}}, []recording{{Stdout: "a\nc\n"}}) == nil {
		t.Error("runs with different output passed")
	}
}
