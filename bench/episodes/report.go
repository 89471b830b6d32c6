package main

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

// detectionLimitSeconds is the target: 1 s, or 20 steps of 50 ms.
const detectionLimitSeconds = 1

// writeReport summarizes recordings by scenario.
func writeReport(output io.Writer, recordings []recording) error {
	byScenario := map[string][]recording{}
	for _, r := range recordings {
		byScenario[r.Scenario] = append(byScenario[r.Scenario], r)
	}
	for _, name := range slices.Sorted(maps.Keys(byScenario)) {
		mitigated := slices.DeleteFunc(slices.Clone(byScenario[name]), func(r recording) bool { return r.Mitigation != "auto" })
		fmt.Fprintf(output, "\n%s\n", name)
		writeOutcomes(output, mitigated)
		for _, r := range mitigated {
			index := slices.IndexFunc(byScenario[name], func(other recording) bool { return other.Mitigation == "off" && other.Seed == r.Seed })
			if index < 0 {
				continue
			}
			if err := writeComparison(output, r, byScenario[name][index]); err != nil {
				return err
			}
		}
	}
	return nil
}

func writeOutcomes(output io.Writer, recordings []recording) {
	groups := map[string][]outcome{}
	var correctCount, detectionCount, migrationCount, throttleCount int
	var seconds float64
	for _, r := range recordings {
		for _, i := range r.Injections {
			o := r.analyzeInjection(i)
			for _, group := range []string{"all", "kind " + i.Kind, fmt.Sprintf("slowdown %3.0f%%", 100*i.Slowdown)} {
				groups[group] = append(groups[group], o)
			}
		}
		correct, total := r.countDetections()
		correctCount, detectionCount = correctCount+correct, detectionCount+total
		migrationCount += len(r.listEvents(r.Start, r.End, "migration_completed"))
		throttleCount += len(r.listEvents(r.Start, r.End, "zone_throttled"))
		seconds += r.End.Sub(r.Start).Seconds()
	}
	fmt.Fprintf(output, "%.0f s: %d of %d detections are correct; %d ranks moved, %d throttles\n", seconds, correctCount, detectionCount, migrationCount, throttleCount)
	if len(groups) == 0 {
		return
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "EPISODES\tCOUNT\tMEDIAN SLOWDOWN\tSTRAGGLERS\tNAMED IN 1 S\tNAMED\tRESTORED BY THROTTLE\tRESTORED BY MIGRATION")
	for _, group := range slices.Sorted(maps.Keys(groups)) {
		fmt.Fprintf(table, "%s\t%s\n", group, formatOutcomes(groups[group]))
	}
	table.Flush()
}

func formatOutcomes(outcomes []outcome) string {
	var slowdowns, detections []float64
	var stragglerCount, timelyCount int
	recoveries := map[string][]float64{}
	for _, o := range outcomes {
		if !math.IsNaN(o.measuredSlowdown) {
			slowdowns = append(slowdowns, o.measuredSlowdown)
		}
		if !o.isStraggler() {
			continue
		}
		stragglerCount++
		if o.detectionSeconds <= detectionLimitSeconds {
			timelyCount++
		}
		if o.detectionSeconds <= (o.Duration + reportDelay).Seconds() {
			detections = append(detections, o.detectionSeconds)
		}
		recoveries[o.remedy] = append(recoveries[o.remedy], o.recoverySeconds)
	}
	return fmt.Sprintf("%d\t%.0f%%\t%d\t%d\t%s\t%s\t%s", len(outcomes), 100*harness.GetQuantile(slowdowns, 0.5), stragglerCount, timelyCount,
		formatSeconds(detections), formatSeconds(recoveries["zone_throttled"]), formatSeconds(recoveries["migration_completed"]))
}

func formatSeconds(seconds []float64) string {
	if len(seconds) == 0 {
		return "0"
	}
	return fmt.Sprintf("%d, p50 %.2f s, p99 %.2f s", len(seconds), harness.GetQuantile(seconds, 0.5), harness.GetQuantile(seconds, 0.99))
}

// writeComparison compares the progress under the same episodes, and checks that both runs computed the same.
func writeComparison(output io.Writer, mitigated, unmitigated recording) error {
	if !strings.HasPrefix(mitigated.Stdout, unmitigated.Stdout) && !strings.HasPrefix(unmitigated.Stdout, mitigated.Stdout) {
		return fmt.Errorf("scenario %s, seed %d: stdout differs with and without mitigation", mitigated.Scenario, mitigated.Seed)
	}
	countSteps := func(r recording) int { return len(r.Steps.GetRange(r.Start, r.End)) }
	fmt.Fprintf(output, "seed %d: %d steps against %d with mitigation off, ratio %.4f\n",
		mitigated.Seed, countSteps(mitigated), countSteps(unmitigated), float64(countSteps(mitigated))/float64(countSteps(unmitigated)))
	return nil
}
