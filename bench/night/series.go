package main

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

// minQuietStepCount quiet steps are needed for a run's own quiet step.
const minQuietStepCount = 10

// series holds the finished runs, on node 0.
type series struct {
	shape    shape
	roofline roofline
	runs     []runResult
}

func (s *series) printHeader(seed uint64) {
	fmt.Printf("%d jobs of %d ranks of %d MiB, %d%% dirty, on %d hosts and %d spares; %s, seed %d\n", s.shape.jobCount, s.shape.rankCount,
		s.shape.rankMebibytes, s.shape.dirtyPercent, s.shape.hostCount, s.shape.spareCount, s.shape.duration, seed)
	fmt.Printf("slowest link %.0f MiB/s, slowest disk %.0f MiB/s, with all hosts at once\n", s.roofline.LinkRate/mebibyte, s.roofline.DiskRate/mebibyte)
}

// addRun checks the run's output against that of all earlier runs, and prints its details.
func (s *series) addRun(run runResult) error {
	for _, earlier := range append(s.runs, run) {
		for index, job := range run.jobs {
			if err := compareOutput(job.stdout, earlier.jobs[0].stdout, run.isTruncated || earlier.isTruncated); err != nil {
				return fmt.Errorf("job %d differs from job 0 of run %s: %w", index, earlier.name, err)
			}
		}
	}
	s.runs = append(s.runs, run)
	for index, job := range run.jobs {
		jobReport{run, job, s.getQuietSeconds(len(s.runs)-1, job), s.shape, s.roofline}.print(index)
	}
	return nil
}

// compareOutput compares only the steps that both runs reported, if one was cut off.
func compareOutput(actual, expected string, isTruncated bool) error {
	actualLines, expectedLines := strings.SplitAfter(actual, "\n"), strings.SplitAfter(expected, "\n")
	if isTruncated {
		// A complete run ends with a report of its last step, a checksum and an empty element.
		count := max(1, min(len(actualLines), len(expectedLines))-3)
		actualLines, expectedLines = actualLines[:count], expectedLines[:count]
	}
	for index := range min(len(actualLines), len(expectedLines)) {
		if actualLines[index] != expectedLines[index] {
			return fmt.Errorf("line %d is %q, expected %q", index+1, actualLines[index], expectedLines[index])
		}
	}
	return nil
}

// getQuietSeconds returns the mean quiet step of job, or that of plain MPI if it has too few.
func (s *series) getQuietSeconds(runIndex int, job jobResult) float64 {
	if seconds := s.runs[runIndex].listQuietSeconds(job); len(seconds) >= minQuietStepCount || runIndex == 0 {
		return computeMean(seconds)
	}
	return s.getReferenceSeconds(runIndex)
}

// getReferenceSeconds returns the mean quiet step of the nearest runs of plain MPI before and after a run.
func (s *series) getReferenceSeconds(runIndex int) float64 {
	var means []float64
	for _, direction := range []int{-1, 1} {
		for index := runIndex + direction; index >= 0 && index < len(s.runs); index += direction {
			var seconds []float64
			for _, job := range s.runs[index].jobs {
				seconds = append(seconds, s.runs[index].listQuietSeconds(job)...)
			}
			if s.runs[index].isReference() && (len(seconds) >= minQuietStepCount || index == 0) {
				means = append(means, computeMean(seconds))
				break
			}
		}
	}
	return computeMean(means)
}

// runSummary holds the means over a run's jobs. A value that the run lacks is NaN.
type runSummary struct {
	quietSeconds, quietRatio, disturbedRatio, goodput, worstGoodput, reported, analytics float64
}

func (s *series) summarizeRun(runIndex int) runSummary {
	var quietSeconds, disturbedRatios, goodputs, reported []float64
	run, referenceSeconds := s.runs[runIndex], s.getReferenceSeconds(runIndex)
	for _, job := range run.jobs {
		quiet := s.getQuietSeconds(runIndex, job)
		if run.isReference() {
			referenceSeconds = quiet
		}
		quietSeconds, reported = append(quietSeconds, quiet), append(reported, job.status.Goodput)
		disturbedRatios, goodputs = append(disturbedRatios, quiet/job.steps.GetMeanSeconds()), append(goodputs, referenceSeconds/job.steps.GetMeanSeconds())
	}
	if run.isPlainMPI {
		reported = nil
	}
	return runSummary{
		quietSeconds: computeMean(quietSeconds), quietRatio: referenceSeconds / computeMean(quietSeconds), disturbedRatio: computeMean(disturbedRatios),
		goodput: computeMean(goodputs), worstGoodput: harness.GetQuantile(goodputs, 0), reported: computeMean(reported), analytics: run.computeAnalyticsShare(),
	}
}

// appendToTable adds a row for each run but the first, which only warms the machine up.
func (s *series) appendToTable(path string, seed uint64) error {
	var rows []harness.NoiseResult
	for runIndex, run := range s.runs[1:] {
		summary := s.summarizeRun(1 + runIndex)
		rows = append(rows, harness.NoiseResult{
			System: run.getSystem(), Level: cmp.Or(run.level, "none"), Seed: seed, QuietMilliseconds: 1000 * summary.quietSeconds,
			DisturbedRatio: summary.disturbedRatio, Reported: summary.reported, Analytics: summary.analytics,
		})
	}
	return harness.AppendNoiseResults(path, rows)
}

func (s *series) printSummary() {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nRUN\tQUIET STEP (ms)\tQUIET RATIO\tDISTURBED RATIO\tGOODPUT\tWORST JOB\tREPORTED\tANALYTICS")
	for runIndex, run := range s.runs {
		summary := s.summarizeRun(runIndex)
		fmt.Fprintf(table, "%s\t%.1f", run.name, 1000*summary.quietSeconds)
		for _, ratio := range []float64{summary.quietRatio, summary.disturbedRatio, summary.goodput, summary.worstGoodput, summary.reported, summary.analytics} {
			fmt.Fprint(table, "\t", formatRatio(ratio))
		}
		fmt.Fprintln(table)
	}
	table.Flush()
	for runIndex, run := range s.runs {
		for jobIndex, job := range run.jobs {
			if !run.isTruncated || run.noise != noNoise {
				fmt.Printf("%s, job %d, seconds lost: %s\n", run.name, jobIndex, formatBreakdown(run.computeBreakdown(job, s.getQuietSeconds(runIndex, job))))
			}
		}
	}
	if index := slices.IndexFunc(s.runs, func(run runResult) bool { return !run.isTruncated && len(run.jobs) > 0 }); index >= 0 {
		fmt.Printf("the whole output has the SHA-256 prefix %.8x\n", sha256.Sum256([]byte(s.runs[index].jobs[0].stdout)))
	}
	if slices.ContainsFunc(s.runs, func(run runResult) bool { return run.isPlainMPI && !run.isTruncated }) {
		fmt.Println("all output equals that of plain MPI")
	} else {
		fmt.Println("all runs have the same output; plain MPI confirmed only its beginning")
	}
}

func formatRatio(ratio float64) string {
	if math.IsNaN(ratio) {
		return "-"
	}
	return fmt.Sprintf("%.3f", ratio)
}
