package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

// stepSum adds up steps, and their work: the CPU time of their fixed arithmetic, which shows the
// speed of the CPUs.
type stepSum struct {
	count                int
	seconds, workSeconds float64
}

// sumSteps returns the steps that lie wholly between start and end.
func sumSteps(stderr string, start, end time.Time) (sum stepSum) {
	steps := harness.ParseSteps(stderr)
	for index, workSeconds := range harness.ParseWorkSeconds(stderr) {
		if steps[index].After(start) && steps[index+1].Before(end) {
			sum = sum.add(stepSum{1, steps[index+1].Sub(steps[index]).Seconds(), workSeconds})
		}
	}
	return sum
}

func (s stepSum) add(other stepSum) stepSum {
	return stepSum{s.count + other.count, s.seconds + other.seconds, s.workSeconds + other.workSeconds}
}

func (s stepSum) getMean() float64 { return s.seconds / float64(s.count) }

func (s stepSum) getWorkRatio() float64 { return s.seconds / s.workSeconds }

// windowResult is a period of steps, followed by one checkpoint.
type windowResult struct {
	// saving is the steps between the checkpoint's pause and its commit.
	running, saving   stepSum
	checkpointSeconds float64
}

// measureWindow first waits half a window, in which a storm starts or its effects end.
func (b *benchmark) measureWindow(ctx context.Context) (result windowResult, err error) {
	start := time.Now().Add(b.window / 2)
	end := start.Add(b.window)
	harness.SleepUntil(ctx, end)
	if _, err := b.cluster.Run(ctx, "checkpoint", jobName); err != nil {
		return result, err
	}
	events, err := b.cluster.SaveEvents(ctx, filepath.Join(b.directory, "events.json"))
	if err != nil {
		return result, err
	}
	var commit harness.Event
	for _, event := range events {
		switch event.Type {
		case "checkpoint_committed":
			commit = event
		case "job_restarted":
			return result, fmt.Errorf("the zones did not protect the job: %s", event.Message)
		}
	}
	stderr, err := b.waitForStepAfter(ctx, commit.Time)
	resumeTime := commit.GetStartTime().Add(time.Duration(commit.PauseSeconds * float64(time.Second)))
	return windowResult{sumSteps(stderr, start, end), sumSteps(stderr, resumeTime, commit.Time), commit.DurationSeconds}, err
}

// waitForStepAfter returns the job's stderr, once it has passed instant.
func (b *benchmark) waitForStepAfter(ctx context.Context, instant time.Time) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		output, err := os.ReadFile(b.stepPath)
		if steps := harness.ParseSteps(string(output)); err != nil || len(steps) > 0 && steps[len(steps)-1].After(instant) {
			return string(output), err
		}
		if !harness.SleepUntil(ctx, time.Now().Add(100*time.Millisecond)) {
			return "", fmt.Errorf("wait for a step: %w: %s", ctx.Err(), harness.GetTail(output))
		}
	}
}
