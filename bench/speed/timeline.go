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

// step is one step of the memory guest.
type step struct {
	end time.Time
	// rewriteTime is the CPU time of its rewriting, which includes page faults and waits for memory.
	rewriteTime time.Duration
}

type timeline []step

func parseTimeline(output string) (timeline, error) {
	var steps timeline
	for line := range strings.Lines(output) {
		if strings.HasPrefix(line, "step ") {
			var end, rewriteTime int64
			if _, err := fmt.Sscanf(line, "step %d %d", &end, &rewriteTime); err != nil {
				return nil, fmt.Errorf("parse the guest's line %q: %w", line, err)
			}
			steps = append(steps, step{time.Unix(0, end), time.Duration(rewriteTime)})
		}
	}
	if len(steps) < 2 {
		return nil, fmt.Errorf("the guest made %d steps, expected at least 2", len(steps))
	}
	return steps, nil
}

// findStep returns the index of the first step that ended at or after instant, or of the last step.
func (t timeline) findStep(instant time.Time) int {
	index, _ := slices.BinarySearchFunc(t, instant, func(s step, instant time.Time) int { return s.end.Compare(instant) })
	return min(index, len(t)-1)
}

// stepTimes summarizes the steps that overlap a window, in nanoseconds.
type stepTimes struct{ count, longest, mean, meanRewrite float64 }

func (t timeline) summarize(w window) (times stepTimes) {
	for index := max(t.findStep(w.start), 1); index <= t.findStep(w.end); index++ {
		duration := t[index].end.Sub(t[index-1].end)
		times.count++
		times.longest = max(times.longest, float64(duration))
		times.mean += float64(duration)
		// A restore starts the guest's CPU clock anew.
		times.meanRewrite += float64(min(max(t[index].rewriteTime, 0), duration))
	}
	times.mean, times.meanRewrite = times.mean/times.count, times.meanRewrite/times.count
	return times
}

// losses has one value for each trial, in milliseconds above the mean step of its controls.
type losses struct {
	// pauses are those of the longest step, and totals those of all steps together.
	pauses, totals []float64
	// rewrites are the part of totals by which the guest's rewriting was slower.
	rewrites []float64
}

func (t timeline) measureLosses(trials []trial) (lost losses) {
	for _, measured := range trials {
		during, before, after := t.summarize(measured.window), t.summarize(measured.before), t.summarize(measured.after)
		baseline, rewriteBaseline := (before.mean+after.mean)/2, (before.meanRewrite+after.meanRewrite)/2
		lost.pauses = append(lost.pauses, toMilliseconds(time.Duration(during.longest-baseline)))
		lost.totals = append(lost.totals, toMilliseconds(time.Duration(during.count*(during.mean-baseline))))
		lost.rewrites = append(lost.rewrites, toMilliseconds(time.Duration(during.count*(during.meanRewrite-rewriteBaseline))))
	}
	return lost
}

func toMilliseconds(duration time.Duration) float64 {
	return float64(duration.Round(100*time.Microsecond)) / float64(time.Millisecond)
}

// memoryCase is one configuration of the memory guest.
type memoryCase struct {
	mebibytes, dirtyPercent, sweepStepCount, gatherCount int
	layout                                               string
}

func (c memoryCase) String() string { return fmt.Sprintf("%d MiB %d%%", c.mebibytes, c.dirtyPercent) }

func (c memoryCase) listArguments() []string {
	return []string{strconv.Itoa(c.mebibytes), strconv.Itoa(c.dirtyPercent), strconv.Itoa(c.sweepStepCount), c.layout, strconv.Itoa(c.gatherCount)}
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
	if !slices.Contains([]string{"scattered", "contiguous", "interleaved"}, b.layout) {
		return fmt.Errorf("--layout is %q, expected scattered, contiguous or interleaved", b.layout)
	}
	for _, mebibytes := range b.sizes {
		for _, dirtyPercent := range b.dirtyPercents {
			c := memoryCase{mebibytes, dirtyPercent, b.sweepStepCount, b.gatherCount, b.layout}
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
