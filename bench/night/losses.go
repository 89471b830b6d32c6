package main

import (
	"fmt"
	"strings"
	"time"
)

// cause is what a job loses time to. Where several apply to a step, the lowest counts.
type cause int

const (
	causeRestart cause = iota
	causeMigration
	causePause
	causeOutsideNoise
	causeSave
	causeCommodityNoise
	causeQuiet
	causeLaunch
	causeCount
)

var causeNames = [causeCount]string{
	"restarts", "migrations", "checkpoint pauses", "outside noise", "saving", "commodity noise", "quiet steps", "launch and end",
}

// losses holds the seconds by which a job took longer than its reference.
type losses [causeCount]float64

func (l losses) String() string {
	parts := make([]string, causeCount)
	for index, seconds := range l {
		parts[index] = fmt.Sprintf("%s %.1f", causeNames[index], seconds)
	}
	return strings.Join(parts, ", ")
}

// operation is a period in which gang worked on a job.
type operation struct {
	cause      cause
	start, end time.Time
}

func (j jobResult) listOperations() (operations []operation) {
	var cutTime time.Time
	for _, event := range j.events {
		switch event.Type {
		case "job_restarted":
			operations = append(operations, operation{causeRestart, event.Time, event.Time})
		case "migration_completed", "migration_aborted":
			operations = append(operations, operation{causeMigration, event.GetStartTime(), event.Time.Add(stepTime)})
		case "checkpoint_started":
			cutTime = event.Time
		case "checkpoint_committed":
			if !cutTime.IsZero() {
				// The steps after a pause take the page faults of dirty tracking.
				pauseEnd := cutTime.Add(time.Duration(event.PauseSeconds*float64(time.Second)) + stepTime)
				operations = append(operations, operation{causePause, cutTime, pauseEnd}, operation{causeSave, pauseEnd, event.Time})
			}
			cutTime = time.Time{}
		}
	}
	return operations
}

// listCauses returns one cause for each of the job's steps after step 0.
func (r runResult) listCauses(job jobResult) []cause {
	operations, noise := job.listOperations(), plan{episodes: r.episodes}
	causes := make([]cause, len(job.workSeconds))
	for index := range causes {
		start, end := job.steps[index], job.steps[index+1]
		causes[index] = causeQuiet
		if hosts := job.findHosts(start); noise.isNoisy(hosts, false, start.Sub(r.origin)) {
			causes[index] = causeOutsideNoise
		} else if noise.isNoisy(hosts, true, start.Sub(r.origin)) {
			causes[index] = causeCommodityNoise
		}
		for _, o := range operations {
			if !o.start.After(end) && !start.After(o.end) {
				causes[index] = min(causes[index], o.cause)
			}
		}
	}
	return causes
}

// computeLosses charges each step's excess over the reference to its cause. The steps that a restart
// repeats are not printed again, so the step that spans it holds the whole rollback.
func (r runResult) computeLosses(job jobResult, ref reference) (result losses) {
	stepSeconds := job.steps.ListSeconds()
	for index, stepCause := range r.listCauses(job) {
		result[stepCause] += stepSeconds[index] - ref.stepRatio*job.workSeconds[index]
	}
	result[causeLaunch] = job.getLaunchSeconds() - ref.launchSeconds
	return result
}
