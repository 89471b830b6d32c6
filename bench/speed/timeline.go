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

// trial is a window between two controls, which are windows without an operation. The speed of a
// shared machine drifts within seconds, so only adjacent controls can serve as its baseline.
type trial struct {
	window
	before, after window
}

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

// measureLoss returns by how much the longest step of a trial, and all of its steps together, exceeded
// the mean step of its controls, in milliseconds.
func (t timeline) measureLoss(measured trial) (pause, total float64) {
	baseline := (t.getMeanStepTime(measured.before) + t.getMeanStepTime(measured.after)) / 2
	steps := t.listStepTimes(measured.window)
	return toMilliseconds(steps[len(steps)-1] - baseline), toMilliseconds(sumDurations(steps) - baseline*time.Duration(len(steps)))
}

func (t timeline) measureLosses(trials []trial) (pauses, totals []float64) {
	for _, measured := range trials {
		pause, total := t.measureLoss(measured)
		pauses, totals = append(pauses, pause), append(totals, total)
	}
	return pauses, totals
}

func (t timeline) getMeanStepTime(w window) time.Duration {
	steps := t.listStepTimes(w)
	return sumDurations(steps) / time.Duration(len(steps))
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

// runTrials alternates count windows of operation with controls. prepare, unless it is nil,
// precedes each trial and lies outside of it.
func (c memoryCase) runTrials(ctx context.Context, count int, prepare, operation func() error) (trials []trial, err error) {
	trials = make([]trial, count)
	for index := range trials {
		current := &trials[index]
		if prepare == nil && index > 0 {
			current.before = trials[index-1].after
		} else if current.before, err = c.runControl(ctx, prepare); err != nil {
			return nil, err
		}
		if current.window, err = c.runWindow(ctx, operation); err != nil {
			return nil, err
		}
		if current.after, err = c.runControl(ctx, nil); err != nil {
			return nil, err
		}
	}
	return trials, nil
}

// runControl returns a window without an operation, which follows a window of prepare unless that is nil.
func (c memoryCase) runControl(ctx context.Context, prepare func() error) (window, error) {
	if prepare != nil {
		if _, err := c.runWindow(ctx, prepare); err != nil {
			return window{}, err
		}
	}
	return c.runWindow(ctx, doNothing)
}

func doNothing() error { return nil }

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
