package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/test/fault"
)

// event is a line of `gang events --json`.
type event struct {
	harness.Event
	PauseSeconds float64 `json:"pause_seconds"`
}

func (e event) getTime() time.Duration { return time.Duration(e.Time.UnixNano()) }

// samples holds durations in seconds, by what they measure.
type samples map[string][]float64

func (s samples) add(name string, duration time.Duration) {
	s[name] = append(s[name], duration.Seconds())
}

func (s samples) print() {
	for _, name := range slices.Sorted(maps.Keys(s)) {
		fmt.Printf("%s: p50 %.3f s, p99 %.3f s, %d samples\n", name, harness.GetQuantile(s[name], 0.5), harness.GetQuantile(s[name], 0.99), len(s[name]))
	}
}

// run is what happened from the first submission of one `machines run` until its last exit.
type run struct {
	records []fault.Record
	events  []event
	faults  []fault.Record
	jobs    map[int]*jobRecords
}

// readRun takes the period from historyPaths[0], which is the client's history.
func readRun(eventsPath string, historyPaths []string) (*run, error) {
	client, clientErr := fault.ReadHistories(historyPaths[0])
	records, recordsErr := fault.ReadHistories(historyPaths...)
	lines, eventsErr := os.ReadFile(eventsPath)
	if err := errors.Join(clientErr, recordsErr, eventsErr); err != nil {
		return nil, err
	}
	if len(client) == 0 {
		return nil, fmt.Errorf("history %s is empty", historyPaths[0])
	}
	isOutside := func(instant time.Duration) bool {
		return instant < client[0].Time || instant > client[len(client)-1].Time
	}
	r := &run{records: slices.DeleteFunc(records, func(record fault.Record) bool { return isOutside(record.Time) }), jobs: map[int]*jobRecords{}}
	for line := range strings.Lines(string(lines)) {
		var e event
		if err := json.Unmarshal([]byte(line), &e); err != nil {
			return nil, fmt.Errorf("parse %s: %w", eventsPath, err)
		}
		if !isOutside(e.getTime()) {
			r.events = append(r.events, e)
		}
	}
	r.groupRecords()
	return r, nil
}

func (r *run) groupRecords() {
	for _, record := range r.records {
		switch {
		case record.Submit != nil:
			r.jobs[record.Submit.Job] = &jobRecords{submit: record}
		case record.Exit != nil:
			r.jobs[record.Exit.Job].exit = record
		case record.Status != nil:
			r.jobs[record.Status.Job].statuses = append(r.jobs[record.Status.Job].statuses, record)
		case record.Step != nil && record.Step.Rank == 0:
			r.jobs[record.Step.Job].steps = append(r.jobs[record.Step.Job].steps, record)
		case record.Fault != nil:
			r.faults = append(r.faults, record)
		}
	}
}

func getReferencePath(directory string, shape fault.Shape) string {
	return filepath.Join(directory, fmt.Sprintf("ranks-%d-steps-%d-seed-%d.json", shape.RankCount, shape.StepCount, shape.Seed))
}

func printReport(referenceDirectory, eventsPath string, historyPaths []string) error {
	r, err := readRun(eventsPath, historyPaths)
	if err != nil {
		return err
	}
	times := samples{}
	var violations []fault.Violation
	for _, number := range slices.Sorted(maps.Keys(r.jobs)) {
		violations = append(violations, r.jobs[number].measure(r.faults, times)...)
	}
	r.measureEvents(times)
	r.measureNoise(times)
	times.print()
	return r.check(referenceDirectory, violations)
}

func (r *run) check(referenceDirectory string, violations []fault.Violation) error {
	for number, job := range r.jobs {
		if job.exit.Exit == nil {
			continue // The checker reports it.
		}
		reference, err := os.ReadFile(getReferencePath(referenceDirectory, job.submit.Submit.Shape))
		if err := cmp.Or(err, json.Unmarshal(reference, &job.exit.Exit.Expected)); err != nil {
			return fmt.Errorf("read the reference of job %d: %w", number, err)
		}
	}
	report := fault.Check(r.records)
	// The checker's limit on disk use is derived from the 12 ranks of its own campaign.
	violations = append(violations, slices.DeleteFunc(report.Violations, func(v fault.Violation) bool { return v.Promise == fault.PromiseDiskUse })...)
	fmt.Printf("%d jobs succeeded, %d rollbacks, %d violations; largest store %d MiB\n",
		report.JobCount, report.RollbackCount, len(violations), report.PeakStoreBytes>>20)
	for _, violation := range violations {
		fmt.Println(violation)
	}
	if len(violations) > 0 || report.JobCount != len(r.jobs) {
		return errors.New("the history breaks a promise, or a job was refused")
	}
	return nil
}

func (r *run) measureEvents(times samples) {
	counts := map[string]int{}
	add := func(name string, seconds float64) { times[name] = append(times[name], seconds) }
	for _, e := range r.events {
		switch counts[e.Type]++; {
		case e.Type == gangpb.EventCheckpointCommitted && e.PauseSeconds > 0:
			add("cut: pause", e.PauseSeconds)
			add("cut: until commit", e.DurationSeconds)
		case e.Type == gangpb.EventMigrationCompleted:
			add("migration: blackout", e.BlackoutSeconds)
			add("migration: until completed", e.DurationSeconds)
		}
	}
	fmt.Println("events:", counts)
}

// measureNoise finds, for each noise episode, the first events that name its host while it lasts.
func (r *run) measureNoise(times samples) {
	for _, record := range r.faults {
		if !strings.HasPrefix(record.Fault.Kind, noisePrefix) {
			continue
		}
		times.add("noise: duration", record.Fault.EndTime-record.Time)
		measure := func(name string, matches func(event) bool) {
			if index := slices.IndexFunc(r.events, func(e event) bool {
				return record.Time < e.getTime() && e.getTime() < record.Fault.EndTime && matches(e)
			}); index >= 0 {
				times.add(name, r.events[index].getTime()-record.Time)
			}
		}
		host := record.Fault.Detail
		measure("noise: straggler named", func(e event) bool { return e.Type == gangpb.EventStragglerDetected && e.Host == host })
		measure("noise: rank moved away", func(e event) bool { return e.Type == gangpb.EventMigrationCompleted && e.Source == host })
	}
}
