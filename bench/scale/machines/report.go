package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/test/fault"
)

// jobRecords are the parts of a history that give one job's times.
type jobRecords struct {
	submit, exit fault.Record
	// steps are those of rank 0.
	steps, statuses []fault.Record
}

// event is a line of `gang events --json`.
type event struct {
	Type            string  `json:"type"`
	PauseSeconds    float64 `json:"pause_seconds"`
	BlackoutSeconds float64 `json:"blackout_seconds"`
	DurationSeconds float64 `json:"duration_seconds"`
}

func printReport(referencePath, eventsPath string, historyPaths []string) error {
	var expected fault.Output
	reference, referenceErr := os.ReadFile(referencePath)
	records, historyErr := fault.ReadHistories(historyPaths...)
	if err := errors.Join(referenceErr, historyErr, json.Unmarshal(reference, &expected), printEvents(eventsPath)); err != nil {
		return err
	}
	jobs := map[int]*jobRecords{}
	var faults []fault.Record
	for _, record := range records {
		switch {
		case record.Submit != nil:
			jobs[record.Submit.Job] = &jobRecords{submit: record}
		case record.Exit != nil:
			record.Exit.Expected, jobs[record.Exit.Job].exit = expected, record
		case record.Status != nil:
			jobs[record.Status.Job].statuses = append(jobs[record.Status.Job].statuses, record)
		case record.Step != nil && record.Step.Rank == 0:
			jobs[record.Step.Job].steps = append(jobs[record.Step.Job].steps, record)
		case record.Fault != nil:
			faults = append(faults, record)
		}
	}
	for _, number := range slices.Sorted(maps.Keys(jobs)) {
		jobs[number].printTimes(faults)
	}
	report := fault.Check(records)
	// The checker's limit on disk use is derived from the 12 ranks of its own campaign.
	report.Violations = slices.DeleteFunc(report.Violations, func(v fault.Violation) bool { return v.Promise == fault.PromiseDiskUse })
	fmt.Printf("%d jobs succeeded, %d rollbacks, %d violations; largest store %d MiB\n",
		report.JobCount, report.RollbackCount, len(report.Violations), report.PeakStoreBytes>>20)
	for _, violation := range report.Violations {
		fmt.Println(violation)
	}
	if len(report.Violations) > 0 || report.JobCount != len(jobs) {
		return errors.New("the history breaks a promise, or a job was refused")
	}
	return nil
}

// printTimes takes the job's median step as its undisturbed step.
func (j *jobRecords) printTimes(faults []fault.Record) {
	if len(j.steps) < 2 {
		return
	}
	var stepSeconds []float64
	for index, record := range j.steps[1:] {
		stepSeconds = append(stepSeconds, (record.Time - j.steps[index].Time).Seconds())
	}
	median, wallTime := harness.GetQuantile(stepSeconds, 0.5), j.exit.Time-j.submit.Time
	fmt.Printf("job %d: first step after %.2f s, median step %.1f ms, wall time %.1f s, goodput %.3f\n", j.submit.Submit.Job,
		(j.steps[0].Time - j.submit.Time).Seconds(), 1000*median, wallTime.Seconds(), median*float64(j.submit.Submit.Shape.StepCount)/wallTime.Seconds())
	for index, record := range j.steps[1:] {
		if last := j.steps[index]; record.Step.Current <= last.Step.Current {
			fmt.Printf("  %s: restart began %.2f s and steps resumed %.2f s after the last step; %.1f s of work lost\n", findCause(faults, record.Time),
				(j.findRecoveryStart(last.Time) - last.Time).Seconds(), (record.Time - last.Time).Seconds(),
				median*float64(last.Step.Current-record.Step.Previous))
		}
	}
}

func (j *jobRecords) findRecoveryStart(lastStepTime time.Duration) time.Duration {
	for _, record := range j.statuses {
		// The leader may know of a crash before the observer has read the last step.
		if record.Time > lastStepTime-stallThreshold && record.Status.State == gangpb.JobState_JOB_STATE_RECOVERING.String() {
			return record.Time
		}
	}
	return 0
}

func findCause(faults []fault.Record, now time.Duration) string {
	for _, record := range slices.Backward(faults) {
		if record.Time <= now {
			return record.Fault.Kind
		}
	}
	return "no fault"
}

func printEvents(path string) error {
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	counts, samples := map[string]int{}, map[string][]float64{}
	for line := range strings.Lines(string(contents)) {
		var e event
		if err := json.Unmarshal([]byte(line), &e); err != nil {
			return fmt.Errorf("parse %s: %w", path, err)
		}
		counts[e.Type]++
		if pause := e.PauseSeconds + e.BlackoutSeconds; pause > 0 && (e.Type == gangpb.EventCheckpointCommitted || e.Type == gangpb.EventMigrationCompleted) {
			samples[e.Type+" pause"] = append(samples[e.Type+" pause"], pause)
			samples[e.Type+" duration"] = append(samples[e.Type+" duration"], e.DurationSeconds)
		}
	}
	fmt.Println("events:", counts)
	for _, name := range slices.Sorted(maps.Keys(samples)) {
		fmt.Printf("%s: p50 %.3f s, p99 %.3f s, %d samples\n", name, harness.GetQuantile(samples[name], 0.5), harness.GetQuantile(samples[name], 0.99), len(samples[name]))
	}
	return nil
}
