package main

import (
	"math"
	"slices"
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

func createJob(steps harness.Steps, workSeconds float64) jobResult {
	return jobResult{
		start: steps[0], end: steps[len(steps)-1], steps: steps,
		workSeconds: slices.Repeat([]float64{workSeconds}, len(steps)-1), placements: []placement{{hostIndexes: []int{0}}},
	}
}

func TestSlowerCPUIsNoLoss(t *testing.T) {
	ref := newReference(createJob(appendSteps(harness.Steps{testOrigin}, 100, 0.1), 0.05))
	goodput, uncorrected := ref.getGoodputs(createJob(appendSteps(harness.Steps{testOrigin}, 500, 0.11), 0.055))
	if math.Abs(goodput-1) > 1e-6 || math.Abs(uncorrected-1/1.1) > 1e-6 {
		t.Errorf("goodput is %v and uncorrected %v, expected 1 and 1/1.1", goodput, uncorrected)
	}
}

func TestDisturbedCalibrationIsLeftOut(t *testing.T) {
	quiet, disturbed := createJob(appendSteps(harness.Steps{testOrigin}, 100, 0.1), 0.1), createJob(appendSteps(harness.Steps{testOrigin}, 100, 0.2), 0.1)
	for _, ref := range []reference{selectReference(quiet, disturbed), selectReference(disturbed, quiet)} {
		if math.Abs(ref.stepRatio-1) > 1e-6 {
			t.Errorf("step ratio is %v, expected 1", ref.stepRatio)
		}
	}
}

func TestJumpOfTheCPUClockIsIgnored(t *testing.T) {
	actual := harness.ParseWorkSeconds("step 0 time 1.0 work 0.0E+00\nstep 1 time 1.1 work 4.0E-02\nnotice\nstep 2 time 1.2 work -9.0E+01\nstep 3 time 1.3 work 5.0E-02\n")
	if expected := []float64{0.04, 0.04, 0.05}; !slices.Equal(actual, expected) {
		t.Errorf("work is %v, expected %v", actual, expected)
	}
}

func TestLossesAreChargedToTheirCauses(t *testing.T) {
	steps := appendSteps(harness.Steps{testOrigin}, 100, 0.1)
	steps = appendSteps(appendSteps(steps, 1, 0.6), 94, 0.1)  // A pause at 10 s.
	steps = appendSteps(appendSteps(steps, 10, 0.2), 80, 0.1) // Noise from 20 s to 22 s.
	steps = appendSteps(appendSteps(steps, 1, 7.1), 10, 0.1)  // A crash at 30 s.
	job := createJob(steps, 0.05)
	job.events = []harness.Event{
		{Type: "checkpoint_started", Time: getTestTime(10.05)},
		{Type: "checkpoint_committed", Time: getTestTime(12), PauseSeconds: 0.5},
		{Type: "job_restarted", Time: getTestTime(31)},
	}
	result := runResult{origin: testOrigin, episodes: []episode{{Start: 19950 * time.Millisecond, End: 22 * time.Second}}}
	actual := result.computeLosses(job, reference{stepRatio: 2})
	for index, expected := range (losses{causePause: 0.5, causeOutsideNoise: 1, causeRestart: 7}) {
		if math.Abs(actual[index]-expected) > 1e-3 {
			t.Errorf("%s lost %v s, expected %v s", causeNames[index], actual[index], expected)
		}
	}
}

func TestDifferentOutputIsAnError(t *testing.T) {
	expected := []digests{{"stdout": "a", "model.log": "b"}}
	if err := (runResult{jobs: []jobResult{{digests: expected[0]}}}).verifyOutput(expected, 0); err != nil {
		t.Error(err)
	}
	missingFile := runResult{jobs: []jobResult{{digests: digests{"stdout": "a"}}}}
	if missingFile.verifyOutput(expected, 0) == nil {
		t.Error("a run without model.log passed")
	}
}
