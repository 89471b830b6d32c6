package main

import (
	"math"
	"slices"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

const (
	// The step time is restored when the mean of recoveryStepCount steps is within 5% of that before.
	recoveryStepCount = 10
	recoveryRatio     = 1.05
	quietTime         = 1500 * time.Millisecond
	// A detection this soon after the end of an episode still belongs to it.
	reportDelay = 500 * time.Millisecond
	// Commodity noise must be detected only if the zones let this much of a slowdown through.
	minCommoditySlowdown = 0.15
)

// outcome is what became of one episode. A time that was never reached is +Inf.
type outcome struct {
	injection
	// measuredSlowdown is that of the steps from the start until the first remedy.
	measuredSlowdown float64
	// detectionSeconds is until all of the episode's ranks were named.
	detectionSeconds float64
	// remedy is the type of the event after which the step time was restored, or "".
	remedy          string
	recoverySeconds float64
}

// isStraggler is false for a burst, and for noise that began so late that it became one.
func (o outcome) isStraggler() bool {
	return o.Duration.Seconds() >= detectionLimitSeconds && (o.Target != inCommodityZone || o.measuredSlowdown >= minCommoditySlowdown)
}

func (r recording) listEvents(start, end time.Time, types ...string) []harness.Event {
	return slices.DeleteFunc(slices.Clone(r.Events), func(event harness.Event) bool {
		return event.Time.Before(start) || event.Time.After(end) || !slices.Contains(types, event.Type)
	})
}

func (r recording) analyzeInjection(i injection) outcome {
	o := outcome{injection: i, recoverySeconds: math.Inf(1)}
	detections := r.listEvents(i.Start, i.getEnd().Add(reportDelay), "straggler_detected")
	for _, rank := range i.Ranks {
		seconds := math.Inf(1)
		if index := slices.IndexFunc(detections, func(event harness.Event) bool { return event.Rank == rank }); index >= 0 {
			seconds = detections[index].Time.Sub(i.Start).Seconds()
		}
		o.detectionSeconds = max(o.detectionSeconds, seconds)
	}
	getMedian := func(start, end time.Time) float64 {
		return harness.GetQuantile(r.Steps.GetRange(start, end).ListSeconds(), 0.5)
	}
	quietSeconds, untreatedEnd := getMedian(i.Start.Add(-quietTime), i.Start), i.getEnd()
	remedies := r.listEvents(i.Start, i.getEnd(), "zone_throttled", "migration_completed")
	if len(remedies) > 0 {
		untreatedEnd = remedies[0].Time
		if end, isRestored := findRecovery(r.Steps.GetRange(untreatedEnd, i.getEnd()), quietSeconds); isRestored {
			applied := r.listEvents(i.Start, end, "zone_throttled", "migration_completed")
			o.remedy, o.recoverySeconds = applied[len(applied)-1].Type, end.Sub(i.Start).Seconds()
		}
	}
	o.measuredSlowdown = getMedian(i.Start, untreatedEnd)/quietSeconds - 1
	return o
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

// countDetections counts all detections, and those that name a rank during noise on its host.
func (r recording) countDetections() (correctCount, totalCount int) {
	detections := r.listEvents(r.Start, r.End.Add(reportDelay), "straggler_detected")
	for _, event := range detections {
		if slices.ContainsFunc(r.Injections, func(i injection) bool {
			return slices.Contains(i.Ranks, event.Rank) && event.Time.After(i.Start) && event.Time.Before(i.getEnd().Add(reportDelay))
		}) {
			correctCount++
		}
	}
	return correctCount, len(detections)
}
