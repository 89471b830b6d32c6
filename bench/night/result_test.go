package main

import (
	"math"
	"testing"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

var testOrigin = time.Unix(1e9, 0)

func getTestTime(seconds float64) time.Time {
	return testOrigin.Add(time.Duration(seconds * float64(time.Second)))
}

// appendSteps continues steps with count steps of stepSeconds each.
func appendSteps(steps harness.Steps, count int, stepSeconds float64) harness.Steps {
	for range count {
		steps = append(steps, steps[len(steps)-1].Add(time.Duration(stepSeconds*float64(time.Second))))
	}
	return steps
}

func createJob(steps harness.Steps) jobResult {
	return jobResult{start: steps[0], end: steps[len(steps)-1], steps: steps, placements: []placement{{hostIndexes: []int{0}}}}
}

func TestControlCancelsDriftOfTheMachine(t *testing.T) {
	control := appendSteps(appendSteps(harness.Steps{testOrigin}, 200, 0.05), 2000, 0.055)
	ref := newReference(control, createJob(appendSteps(harness.Steps{testOrigin}, 100, 0.1)))
	goodput, uncorrected := ref.getGoodputs(createJob(appendSteps(harness.Steps{getTestTime(20)}, 500, 0.11)), 500)
	if math.Abs(goodput-1) > 1e-6 || math.Abs(uncorrected-1/1.1) > 1e-6 {
		t.Errorf("goodput is %v and uncorrected %v, expected 1 and 1/1.1", goodput, uncorrected)
	}
}

func TestLossesAreChargedToTheirCauses(t *testing.T) {
	steps := appendSteps(harness.Steps{testOrigin}, 100, 0.1)
	steps = appendSteps(appendSteps(steps, 1, 0.6), 94, 0.1)  // A pause at 10 s.
	steps = appendSteps(appendSteps(steps, 10, 0.2), 80, 0.1) // Noise from 20 s to 22 s.
	steps = appendSteps(appendSteps(steps, 1, 7.1), 10, 0.1)  // A crash at 30 s.
	job := createJob(steps)
	job.events = []harness.Event{
		{Type: "checkpoint_started", Time: getTestTime(10.05)},
		{Type: "checkpoint_committed", Time: getTestTime(12), PauseSeconds: 0.5},
		{Type: "job_restarted", Time: getTestTime(31)},
	}
	result := runResult{origin: testOrigin, episodes: []episode{{start: 19950 * time.Millisecond, end: 22 * time.Second}}}
	actual := result.computeLosses(job, reference{control: appendSteps(harness.Steps{testOrigin}, 1000, 0.05), stepRatio: 2})
	for index, expected := range (losses{causePause: 0.5, causeOutsideNoise: 1, causeRestart: 7}) {
		if math.Abs(actual[index]-expected) > 1e-3 {
			t.Errorf("%s lost %v s, expected %v s", causeNames[index], actual[index], expected)
		}
	}
}

func TestDifferentOutputIsAnError(t *testing.T) {
	expected := []digests{{"stdout": "a", "model.log": "b"}}
	if err := (runResult{jobs: []jobResult{{digests: expected[0]}}}).verifyOutput(expected); err != nil {
		t.Error(err)
	}
	missingFile := runResult{jobs: []jobResult{{digests: digests{"stdout": "a"}}}}
	if missingFile.verifyOutput(expected) == nil {
		t.Error("a run without model.log passed")
	}
}
