package main

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/bench/internal/harness"
)

const (
	// maxWeakSlowdown bounds the measured slowdown of the episodes that are also reported apart.
	maxWeakSlowdown = 0.3
	// The targets for restoring the step time, without the time for a migration's bytes.
	localLimitSeconds     = 2
	migrationLimitSeconds = 3
	// maxPredictionRatio is the target for the error of a predicted blackout, in either direction.
	maxPredictionRatio = 1.5
)

// writeReport summarizes recordings by scenario and mitigation.
func writeReport(output io.Writer, recordings []recording) error {
	groups := map[string][]recording{}
	for _, r := range recordings {
		name := r.Scenario + ", mitigation " + r.Mitigation
		groups[name] = append(groups[name], r)
	}
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		fmt.Fprintf(output, "\n%s\n", name)
		writeOutcomes(output, groups[name])
		writeMoves(output, groups[name])
		if first := groups[name][0]; first.Mitigation != "off" {
			if err := writeComparison(output, groups[name], groups[first.Scenario+", mitigation off"]); err != nil {
				return err
			}
		}
	}
	return nil
}

func writeOutcomes(output io.Writer, recordings []recording) {
	var all, fresh, weak, minor []outcome
	var counts detectionCounts
	var migrationCount, throttleCount, stragglerCount int
	var seconds float64
	for _, r := range recordings {
		for _, i := range r.Injections {
			all = append(all, r.analyzeInjection(i))
		}
		counts.add(r)
		migrationCount += len(r.listEvents(r.Start, r.End, gangpb.EventMigrationCompleted))
		throttleCount += len(r.listEvents(r.Start, r.End, gangpb.EventZoneThrottled))
		seconds += r.End.Sub(r.Start).Seconds()
	}
	for _, o := range all {
		if !o.isStraggler() {
			minor = append(minor, o)
			continue
		}
		if stragglerCount++; !o.wasNamedBefore {
			fresh = append(fresh, o)
		}
		if !o.wasNamedBefore && o.measuredSlowdown < maxWeakSlowdown {
			weak = append(weak, o)
		}
	}
	fmt.Fprintf(output, "%.0f s, %d episodes, %d stragglers, %d of them named before the onset; %d ranks moved, %d throttles\n",
		seconds, len(all), stragglerCount, stragglerCount-len(fresh), migrationCount, throttleCount)
	fmt.Fprintf(output, "detections: %d of injected noise, %d of other slowdowns, %d without a slowdown\n", counts.injected, counts.uninjected, counts.unfounded)
	if len(all) == 0 {
		return
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SLOWDOWN\tCOUNT\tMEDIAN\tIN TIME\tIN 1 S\tNAMED\tRESTORED BY RE-PIN\tRESTORED BY THROTTLE\tRESTORED BY MIGRATION")
	fmt.Fprintf(table, "any\t%s\nbelow %.0f%%\t%s\nno straggler\t%s\n", formatOutcomes(fresh), 100*maxWeakSlowdown, formatOutcomes(weak), formatOutcomes(minor))
	table.Flush()
}

func writeMoves(output io.Writer, recordings []recording) {
	var blackouts, ratios []float64
	var paidCount, predictedCount int
	for _, r := range recordings {
		// The ranks of one move have the same time.
		moves := r.listEvents(r.Start, r.End, gangpb.EventMigrationCompleted)
		for _, move := range slices.CompactFunc(moves, func(a, b harness.Event) bool { return a.Time.Equal(b.Time) }) {
			ratio := move.BlackoutSeconds / move.PredictedSeconds
			blackouts, ratios = append(blackouts, move.BlackoutSeconds), append(ratios, ratio)
			if max(ratio, 1/ratio) <= maxPredictionRatio {
				predictedCount++
			}
			if r.computeAvoidedSeconds(move) > move.BlackoutSeconds {
				paidCount++
			}
		}
	}
	if len(blackouts) > 0 {
		fmt.Fprintf(output, "moves: %s of blackout; %d paid; %d within %vx of their prediction; cost over prediction: p10 %.2f, p50 %.2f, p90 %.2f\n",
			formatSeconds(blackouts), paidCount, predictedCount, maxPredictionRatio,
			harness.GetQuantile(ratios, 0.1), harness.GetQuantile(ratios, 0.5), harness.GetQuantile(ratios, 0.9))
	}
}

func formatOutcomes(outcomes []outcome) string {
	var slowdowns, detections []float64
	var timelyCount, promptCount int
	recoveries := map[string][]float64{}
	for _, o := range outcomes {
		if !math.IsNaN(o.measuredSlowdown) {
			slowdowns = append(slowdowns, o.measuredSlowdown)
		}
		if o.detectionSeconds <= o.deadlineSeconds {
			timelyCount++
		}
		if o.detectionSeconds <= minDeadline.Seconds() {
			promptCount++
		}
		if !math.IsInf(o.detectionSeconds, 1) {
			detections = append(detections, o.detectionSeconds)
		}
		recoveries[o.remedy] = append(recoveries[o.remedy], o.recoverySeconds)
	}
	return fmt.Sprintf("%d\t%.0f%%\t%d\t%d\t%s\t%s\t%s\t%s", len(outcomes), 100*harness.GetQuantile(slowdowns, 0.5), timelyCount, promptCount,
		formatSeconds(detections), formatRecoveries(recoveries[gangpb.EventRankRepinned], localLimitSeconds),
		formatRecoveries(recoveries[gangpb.EventZoneThrottled], localLimitSeconds),
		formatRecoveries(recoveries[gangpb.EventMigrationCompleted], migrationLimitSeconds))
}

func formatRecoveries(seconds []float64, limitSeconds float64) string {
	timely := slices.DeleteFunc(slices.Clone(seconds), func(value float64) bool { return value > limitSeconds })
	return fmt.Sprintf("%s; %d in %v s", formatSeconds(seconds), len(timely), limitSeconds)
}

func formatSeconds(seconds []float64) string {
	if len(seconds) == 0 {
		return "0"
	}
	return fmt.Sprintf("%d, p50 %.2f s, p99 %.2f s", len(seconds), harness.GetQuantile(seconds, 0.5), harness.GetQuantile(seconds, 0.99))
}

// writeComparison compares the progress of runs with the same episodes, and checks that they computed the same.
func writeComparison(output io.Writer, mitigated, unmitigated []recording) error {
	countSteps := func(r recording) int { return len(r.Steps.GetRange(r.Start, r.End)) }
	for _, r := range mitigated {
		index := slices.IndexFunc(unmitigated, func(other recording) bool { return other.Seed == r.Seed && len(other.Injections) == len(r.Injections) })
		if index < 0 {
			continue
		}
		other := unmitigated[index]
		if !strings.HasPrefix(r.Stdout, other.Stdout) && !strings.HasPrefix(other.Stdout, r.Stdout) {
			return fmt.Errorf("scenario %s, seed %d: stdout differs with and without mitigation", r.Scenario, r.Seed)
		}
		var blackoutSeconds float64
		for _, event := range r.listEvents(r.Start, r.End, gangpb.EventMigrationCompleted, gangpb.EventMigrationAborted) {
			blackoutSeconds += event.BlackoutSeconds
		}
		ratio := float64(countSteps(r)) / float64(countSteps(other))
		fmt.Fprintf(output, "seed %d: %d steps against %d with mitigation off, ratio %.4f, in quiet steps %.4f; blackouts %.2f%% of the time\n",
			r.Seed, countSteps(r), countSteps(other), ratio, ratio*r.getQuietStepSeconds()/other.getQuietStepSeconds(), 100*blackoutSeconds/r.End.Sub(r.Start).Seconds())
	}
	return nil
}
