package main

import (
	"math"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/bench/internal/harness"
)

const (
	// A rank must be named within the longer of these.
	minDeadline   = time.Second
	deadlineSteps = 20
	// The step time is restored when the mean of recoveryStepCount steps is within 5% of that before.
	recoveryStepCount = 10
	recoveryRatio     = 1.05
	quietTime         = 1500 * time.Millisecond
	// A detection this soon after the end of an episode still belongs to it.
	reportDelay = 500 * time.Millisecond
	// Noise whose effect is not set, but measured, counts from this slowdown on.
	minMeasuredSlowdown = 0.2
	// A detection without injected noise is of a real slowdown if steps were this much longer.
	minUninjectedSlowdown = 0.08
)

var remedyTypes = []string{gangpb.EventRankRepinned, gangpb.EventZoneThrottled, gangpb.EventMigrationCompleted}

// outcome is what became of one episode. A time that was never reached is +Inf.
type outcome struct {
	injection
	// measuredSlowdown is that of the steps from the start until the deadline or the first remedy.
	measuredSlowdown float64
	deadlineSeconds  float64
	// wasNamedBefore: other noise had made one of the ranks a straggler, and it still was at the start.
	wasNamedBefore   bool
	detectionSeconds float64
	// remedy is the type of the event after which the step time was restored, or "".
	remedy          string
	recoverySeconds float64
}

// isStraggler is false for a burst, and for noise that did not reach the job.
func (o outcome) isStraggler() bool {
	isSlowdownSet := o.Kind == harness.KindCPU && !o.IsCommodity
	return o.Duration >= minDeadline && (isSlowdownSet || o.measuredSlowdown >= minMeasuredSlowdown)
}

func (r recording) listEvents(start, end time.Time, types ...string) (events []harness.Event) {
	for _, event := range r.Events {
		if !event.Time.Before(start) && !event.Time.After(end) && slices.Contains(types, event.Type) {
			events = append(events, event)
		}
	}
	return events
}

// getStepSeconds returns the median step time in a span, or NaN.
func (r recording) getStepSeconds(start, end time.Time) float64 {
	return harness.GetQuantile(r.Steps.GetRange(start, end).ListSeconds(), 0.5)
}

// getQuietStepSeconds returns the median step time just before the episodes. Progress in that unit
// does not depend on the speed that the machine happened to have.
func (r recording) getQuietStepSeconds() float64 {
	if len(r.Injections) == 0 {
		return r.getStepSeconds(r.Start, r.End)
	}
	var seconds []float64
	for _, i := range r.Injections {
		seconds = append(seconds, r.Steps.GetRange(i.Start.Add(-quietTime), i.Start).ListSeconds()...)
	}
	return harness.GetQuantile(seconds, 0.5)
}

func (r recording) analyzeInjection(i injection) outcome {
	quietSeconds := r.getStepSeconds(i.Start.Add(-quietTime), i.Start)
	o := outcome{injection: i, recoverySeconds: math.Inf(1), deadlineSeconds: minDeadline.Seconds(), detectionSeconds: r.getDetectionSeconds(i)}
	if deadlineSteps*quietSeconds > o.deadlineSeconds {
		o.deadlineSeconds = deadlineSteps * quietSeconds
	}
	o.wasNamedBefore = slices.ContainsFunc(i.Ranks, func(rank int) bool { return r.isNamed(rank, i.Start) })
	untreatedEnd := i.Start.Add(time.Duration(o.deadlineSeconds * float64(time.Second)))
	if remedies := r.listEvents(i.Start, i.getEnd(), remedyTypes...); len(remedies) > 0 {
		untreatedEnd = slices.MinFunc([]time.Time{untreatedEnd, remedies[0].Time}, time.Time.Compare)
		if end, isRestored := findRecovery(r.Steps.GetRange(remedies[0].Time, i.getEnd()), quietSeconds); isRestored {
			applied := r.listEvents(i.Start, end, remedyTypes...)
			o.remedy, o.recoverySeconds = applied[len(applied)-1].Type, end.Sub(i.Start).Seconds()
		}
	}
	o.measuredSlowdown = r.getStepSeconds(i.Start, untreatedEnd)/quietSeconds - 1
	return o
}

// computeAvoidedSeconds returns what the job gained from a move until the end of its noise, by the step
// times before and after. It is 0 for a move without injected noise.
func (r recording) computeAvoidedSeconds(move harness.Event) float64 {
	for _, i := range r.Injections {
		if move.Time.After(i.Start) && move.Time.Before(i.getEnd()) {
			return i.getEnd().Sub(move.Time).Seconds() * (1 - r.getStepSeconds(move.Time, i.getEnd())/r.getStepSeconds(i.Start, move.GetStartTime()))
		}
	}
	return 0
}

// getDetectionSeconds returns the time until all ranks of CPU noise were named. Other noise slows
// a host's ranks unevenly, so one of them is enough.
func (r recording) getDetectionSeconds(i injection) float64 {
	detections := r.listEvents(i.Start, i.getEnd().Add(reportDelay), gangpb.EventStragglerDetected)
	seconds := slices.Repeat([]float64{math.Inf(1)}, len(i.Ranks))
	for _, event := range slices.Backward(detections) {
		if index := slices.Index(i.Ranks, event.Rank); index >= 0 {
			seconds[index] = event.Time.Sub(i.Start).Seconds()
		}
	}
	if i.Kind == harness.KindCPU {
		return slices.Max(seconds)
	}
	return slices.Min(seconds)
}

func (r recording) isNamed(rank int, instant time.Time) bool {
	for _, event := range slices.Backward(r.listEvents(time.Time{}, instant, gangpb.EventStragglerDetected, gangpb.EventStragglerEnded, gangpb.EventMigrationCompleted)) {
		if event.Rank == rank {
			return event.Type == gangpb.EventStragglerDetected
		}
	}
	return false
}

// findRecovery returns the start of the first run of steps that is as fast as before the noise.
func findRecovery(steps harness.Steps, quietSeconds float64) (start time.Time, isRestored bool) {
	for index := 0; index+recoveryStepCount < len(steps); index++ {
		if steps[index+recoveryStepCount].Sub(steps[index]).Seconds() <= recoveryStepCount*recoveryRatio*quietSeconds {
			return steps[index], true
		}
	}
	return start, false
}

// detectionCounts divides detections by what the job was going through.
type detectionCounts struct {
	// injected: noise ran on the rank's host. uninjected: it did not, but the steps were slower than
	// the best of the 5 s before, as when another tenant of the server is noisy.
	injected, uninjected, unfounded int
}

func (c *detectionCounts) add(r recording) {
	for _, event := range r.listEvents(r.Start, r.End.Add(reportDelay), gangpb.EventStragglerDetected) {
		isInjected := func(i injection) bool {
			return slices.Contains(i.Ranks, event.Rank) && event.Time.After(i.Start) && event.Time.Before(i.getEnd().Add(reportDelay))
		}
		earlier := r.Steps.GetRange(event.Time.Add(-5*time.Second), event.Time).ListSeconds()
		switch {
		case slices.ContainsFunc(r.Injections, isInjected):
			c.injected++
		case r.getStepSeconds(event.Time.Add(-reportDelay), event.Time) >= (1+minUninjectedSlowdown)*harness.GetQuantile(earlier, 0.25):
			c.uninjected++
		default:
			c.unfounded++
		}
	}
}
