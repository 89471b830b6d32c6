package main

import (
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

// runResult is what node 0 knows after a run.
type runResult struct {
	runSpec
	origin   time.Time
	jobs     []jobResult
	episodes []episodeResult
	failure  failure
}

type jobResult struct {
	submit time.Time
	stdout string
	steps  harness.Steps
	// firstHosts is the host of each rank at the first step.
	firstHosts []string
	// events and status come from the product. They say when an operation ran, never what it cost.
	events []harness.Event
	status harness.Job
}

func (n *node) recordSteps(run runSpec, jobIndex int, stderr string) (harness.Steps, error) {
	steps := harness.ParseSteps(stderr)
	if err := os.WriteFile(n.getResultPath(run, getJobName(jobIndex)+".steps"), []byte(stderr), 0o644); err != nil {
		return nil, err
	}
	if !run.isTruncated && !run.isFaultSequence && len(steps) != n.stepCount+1 {
		return nil, fmt.Errorf("job %d printed the times of %d steps, expected %d", jobIndex, len(steps)-1, n.stepCount)
	}
	return steps, nil
}

func selectJobEvents(events []harness.Event, jobID string) []harness.Event {
	return slices.DeleteFunc(slices.Clone(events), func(event harness.Event) bool { return event.Job != jobID })
}

// operationEvents names the event that starts an operation, and those that end it.
type operationEvents struct {
	start string
	ends  []string
}

var (
	saveEvents     = operationEvents{"checkpoint_started", []string{"checkpoint_committed", "checkpoint_aborted", "job_restarted", "job_ended"}}
	moveEvents     = operationEvents{"migration_started", []string{"migration_completed", "migration_aborted", "job_restarted", "job_ended"}}
	outageEvents   = operationEvents{"outage_started", []string{"outage_ended", "job_restarted", "job_ended"}}
	recoveryEvents = operationEvents{"job_restarted", []string{"job_recovered", "job_ended"}}
)

// operation has a zero end while it runs.
type operation struct {
	start, end harness.Event
}

// listOperations counts operations that start together, such as the moves of several ranks, as one.
func listOperations(events []harness.Event, kind operationEvents) (operations []operation) {
	for _, event := range events {
		isRunning := len(operations) > 0 && operations[len(operations)-1].end.Type == ""
		if isRunning && slices.Contains(kind.ends, event.Type) {
			operations[len(operations)-1].end = event
		} else if !isRunning && event.Type == kind.start {
			// The steps during a presave are not quiet.
			event.Time = event.Time.Add(-time.Duration(event.PresaveSeconds * float64(time.Second)))
			operations = append(operations, operation{start: event})
		}
	}
	return operations
}

type timeRange struct {
	start, end time.Time
}

// listDisturbances returns every save, move, outage, recovery and noise episode of job.
func (r runResult) listDisturbances(job jobResult) (ranges []timeRange) {
	for _, kind := range []operationEvents{saveEvents, moveEvents, outageEvents, recoveryEvents} {
		for _, o := range listOperations(job.events, kind) {
			ranges = append(ranges, timeRange{o.start.Time, o.end.Time})
		}
	}
	for _, e := range r.episodes {
		if e.HadRanks {
			ranges = append(ranges, timeRange{e.Start, e.End})
		}
	}
	return ranges
}

// listQuietSeconds returns the lengths of the steps that overlap no disturbance. It omits the first, which waits
// for the slowest rank to fill its memory.
func (r runResult) listQuietSeconds(job jobResult) (seconds []float64) {
	disturbances := r.listDisturbances(job)
	for index := 2; index < len(job.steps); index++ {
		start, end := job.steps[index-1], job.steps[index]
		if !slices.ContainsFunc(disturbances, func(d timeRange) bool { return start.Before(d.end) && d.start.Before(end) }) {
			seconds = append(seconds, end.Sub(start).Seconds())
		}
	}
	return seconds
}

func computeMean(values []float64) float64 {
	sum := 0.0
	for _, value := range values {
		sum += value
	}
	return sum / float64(len(values))
}

// computeExcessSeconds returns how much longer than stepSeconds the steps took that overlap within.
// It is negative if they were faster.
func (j jobResult) computeExcessSeconds(within timeRange, stepSeconds float64) (excess float64) {
	for index := 1; index < len(j.steps); index++ {
		if start, end := j.steps[index-1], j.steps[index]; start.Before(within.end) && within.start.Before(end) {
			excess += end.Sub(start).Seconds() - stepSeconds
		}
	}
	return excess
}

// findRestoreTime returns the start of the first window of steps within the range whose mean is at
// most limitSeconds, or false.
func (j jobResult) findRestoreTime(within timeRange, limitSeconds float64) (time.Time, bool) {
	const windowStepCount = 10
	steps := j.steps.GetRange(within.start, within.end)
	for index := 0; index+windowStepCount < len(steps); index++ {
		if steps[index:][:windowStepCount+1].GetMeanSeconds() <= limitSeconds {
			return steps[index], true
		}
	}
	return time.Time{}, false
}

// computeAnalyticsShare returns the part of their demand that the batch jobs got, or NaN without any.
func (r runResult) computeAnalyticsShare() float64 {
	var received, requested float64
	for _, e := range r.episodes {
		if e.IsCommodity && e.IsComplete {
			received, requested = received+e.ReceivedSeconds, requested+e.GetShare()*e.End.Sub(e.Start).Seconds()
		}
	}
	if requested == 0 {
		return math.NaN()
	}
	return received / requested
}
