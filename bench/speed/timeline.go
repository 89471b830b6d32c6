package main

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// maxSweepStepCount steps of the memory guest take about a second.
const maxSweepStepCount = 200

// window is the wall time of an operation and of the sweep that follows it.
type window struct{ start, end time.Time }

// timeline holds the times at which the memory guest's steps ended.
type timeline []time.Time

func parseTimeline(output string) (timeline, error) {
	var steps timeline
	for line := range strings.Lines(output) {
		if text, isStep := strings.CutPrefix(line, "step "); isStep {
			nanoseconds, err := strconv.ParseInt(strings.TrimSpace(text), 10, 64)
			if err != nil {
				return nil, fmt.Errorf("parse the guest's line %q: %w", line, err)
			}
			steps = append(steps, time.Unix(0, nanoseconds))
		}
	}
	if len(steps) < 2 {
		return nil, fmt.Errorf("the guest made %d steps, expected at least 2", len(steps))
	}
	return steps, nil
}

// findStep returns the index of the first step that ended at or after instant, or of the last step.
func (t timeline) findStep(instant time.Time) int {
	index, _ := slices.BinarySearchFunc(t, instant, time.Time.Compare)
	return min(index, len(t)-1)
}

// listStepTimes returns the sorted durations of the steps that overlap w.
func (t timeline) listStepTimes(w window) []time.Duration {
	var durations []time.Duration
	for index := max(t.findStep(w.start), 1); index <= t.findStep(w.end); index++ {
		durations = append(durations, t[index].Sub(t[index-1]))
	}
	slices.Sort(durations)
	return durations
}

// measureLoss returns by how much the longest step of w, and all of its steps together, exceeded
// the mean step of quiet, in milliseconds.
func (t timeline) measureLoss(w, quiet window) (pause, total float64) {
	quietSteps, steps := t.listStepTimes(quiet), t.listStepTimes(w)
	baseline := sumDurations(quietSteps) / time.Duration(len(quietSteps))
	return toMilliseconds(steps[len(steps)-1] - baseline), toMilliseconds(sumDurations(steps) - baseline*time.Duration(len(steps)))
}

func sumDurations(durations []time.Duration) (sum time.Duration) {
	for _, duration := range durations {
		sum += duration
	}
	return sum
}

func toMilliseconds(duration time.Duration) float64 {
	return float64(duration.Round(100*time.Microsecond)) / float64(time.Millisecond)
}

// memoryCase is one configuration of the memory guest.
type memoryCase struct{ mebibytes, dirtyPercent, sweepStepCount int }

func (c memoryCase) String() string { return fmt.Sprintf("%d MiB %d%%", c.mebibytes, c.dirtyPercent) }

func (c memoryCase) listArguments() []string {
	return []string{strconv.Itoa(c.mebibytes), strconv.Itoa(c.dirtyPercent), strconv.Itoa(c.sweepStepCount)}
}

func (c memoryCase) getBytes() float64 { return float64(c.mebibytes) * mebibyte }

func (c memoryCase) getDirtyBytes() float64 {
	const unitBytes = 64 * kibibyte
	return float64(c.mebibytes * (mebibyte / unitBytes) * c.dirtyPercent / 100 * unitBytes)
}

// runWindow calls operation, then waits until the guest has rewritten its dirty memory once, so that
// the window includes the page faults that the operation causes later.
func (c memoryCase) runWindow(ctx context.Context, operation func() error) (window, error) {
	const minSweepTime, minRewriteRate = time.Second, 4e9
	start := time.Now()
	if err := operation(); err != nil {
		return window{}, err
	}
	select {
	case <-time.After(minSweepTime + time.Duration(c.getDirtyBytes()/minRewriteRate*float64(time.Second))):
		return window{start, time.Now()}, nil
	case <-ctx.Done():
		return window{}, ctx.Err()
	}
}

// repeatWindow calls runWindow count times.
func (c memoryCase) repeatWindow(ctx context.Context, count int, operation func() error) (windows []window, err error) {
	windows = make([]window, count)
	for index := 0; index < count && err == nil; index++ {
		windows[index], err = c.runWindow(ctx, operation)
	}
	return windows, err
}

// runQuietWindows returns two windows without an operation. The first is the baseline of all losses,
// and the loss of the second shows the error of the method.
func (c memoryCase) runQuietWindows(ctx context.Context) ([]window, error) {
	return c.repeatWindow(ctx, 2, func() error { return nil })
}

func (t timeline) measureLosses(windows []window, quiet window) (pauses, totals []float64) {
	for _, w := range windows {
		pause, total := t.measureLoss(w, quiet)
		pauses, totals = append(pauses, pause), append(totals, total)
	}
	return pauses, totals
}

func (b *benchmark) forEachMemoryCase(measure func(memoryCase) error) error {
	if b.sweepStepCount < 1 || b.sweepStepCount > maxSweepStepCount {
		return fmt.Errorf("--sweep-steps is %d, expected 1 to %d", b.sweepStepCount, maxSweepStepCount)
	}
	for _, mebibytes := range b.sizes {
		for _, dirtyPercent := range b.dirtyPercents {
			c := memoryCase{mebibytes, dirtyPercent, b.sweepStepCount}
			if mebibytes < 7 || dirtyPercent < 1 || dirtyPercent > 100 {
				return fmt.Errorf("case %v: expected at least 7 MiB, and 1%% to 100%% dirty", c)
			}
			if err := measure(c); err != nil {
				return fmt.Errorf("case %v: %w", c, err)
			}
		}
	}
	return nil
}
