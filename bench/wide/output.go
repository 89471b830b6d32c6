package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

const (
	stepTimeout  = 5 * time.Minute
	pollInterval = 20 * time.Millisecond
	stepFormat   = "step %d time %f sum %d"
	// repeatedLinePrefix ends the notice with which `gang run` shows a line that a rollback has changed.
	repeatedLinePrefix = "differs and now reads: "
)

// modelOutput holds what the model has printed so far. Steps that a rollback repeats appear again.
type modelOutput struct {
	mu    sync.Mutex
	steps harness.Steps
	// mainTimes and initializedTimes are by rank.
	mainTimes, initializedTimes []time.Time
	hasEnded                    bool
}

func convertUnixSeconds(seconds float64) time.Time { return time.UnixMicro(int64(seconds * 1e6)) }

func (o *modelOutput) readLines(stdout io.Reader) {
	for lines := bufio.NewScanner(stdout); lines.Scan(); {
		o.addLine(lines.Text())
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.hasEnded = true
}

func (o *modelOutput) addLine(line string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if _, repeated, isRepeated := strings.Cut(line, repeatedLinePrefix); isRepeated {
		line = repeated
	}
	var index, sum int
	var first, second float64
	if _, err := fmt.Sscanf(line, stepFormat, &index, &first, &sum); err == nil {
		o.steps = append(o.steps, convertUnixSeconds(first))
	} else if _, err := fmt.Sscanf(line, "rank %d main %f initialized %f", &index, &first, &second); err == nil {
		o.mainTimes, o.initializedTimes = append(o.mainTimes, convertUnixSeconds(first)), append(o.initializedTimes, convertUnixSeconds(second))
	} else {
		fmt.Println(line)
	}
}

// waitForSteps returns all steps, once stepCount have ended after startTime.
func (o *modelOutput) waitForSteps(ctx context.Context, startTime time.Time, stepCount int) (harness.Steps, error) {
	for deadline := time.Now().Add(stepTimeout); ; {
		o.mu.Lock()
		steps, hasEnded := slices.Clone(o.steps), o.hasEnded
		o.mu.Unlock()
		if len(steps.GetRange(startTime, deadline)) >= stepCount {
			return steps, nil
		}
		if hasEnded || time.Now().After(deadline) || !harness.SleepUntil(ctx, time.Now().Add(pollInterval)) {
			return nil, fmt.Errorf("expected %d further steps within %v; the job has ended: %v", stepCount, stepTimeout, hasEnded)
		}
	}
}

// verifyLog returns the number of steps in the job's log, which must have each once, in order, with the right sum.
func verifyLog(log string, rankCount int) (stepCount int, err error) {
	for line := range strings.Lines(log) {
		if strings.HasPrefix(line, "rank ") {
			continue
		}
		var step, sum int
		_, err := fmt.Sscanf(line, stepFormat, &step, new(float64), &sum)
		if expectedSum := stepCount*rankCount*rankCount + rankCount*(rankCount-1)/2; err != nil || step != stepCount || sum != expectedSum {
			return 0, fmt.Errorf("the log has the line %q, expected step %d with the sum %d", line, stepCount, expectedSum)
		}
		stepCount++
	}
	return stepCount, nil
}
