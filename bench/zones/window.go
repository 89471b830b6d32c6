package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

// windowResult is a period of steps, followed by one checkpoint.
type windowResult struct {
	stepSeconds, checkpointSeconds float64
	// savingStepSeconds is the mean step between the checkpoint's pause and its commit, or NaN if
	// no whole step fits.
	savingStepSeconds float64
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
	steps, err := b.waitForStepAfter(ctx, commit.Time)
	resumeTime := commit.GetStartTime().Add(time.Duration(commit.PauseSeconds * float64(time.Second)))
	return windowResult{
		stepSeconds: steps.GetRange(start, end).GetMeanSeconds(), checkpointSeconds: commit.DurationSeconds,
		savingStepSeconds: steps.GetRange(resumeTime, commit.Time).GetMeanSeconds(),
	}, err
}

// waitForStepAfter returns all steps, once the job's output has passed instant.
func (b *benchmark) waitForStepAfter(ctx context.Context, instant time.Time) (harness.Steps, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		output, err := os.ReadFile(b.stepPath)
		if steps := harness.ParseSteps(string(output)); err != nil || len(steps) > 0 && steps[len(steps)-1].After(instant) {
			return steps, err
		}
		if !harness.SleepUntil(ctx, time.Now().Add(100*time.Millisecond)) {
			return nil, fmt.Errorf("wait for a step: %w: %s", ctx.Err(), harness.GetTail(output))
		}
	}
}
