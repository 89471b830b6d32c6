package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/test/fault"
)

// jobRecords are the parts of a history that give one job's times.
type jobRecords struct {
	submit, exit fault.Record
	// steps are those of rank 0.
	steps, statuses []fault.Record
}

// measure prints the job's times and adds them to times. It also checks P2 in wall time. That is
// stricter than the checker's running time, which omits holds and pauses.
func (j *jobRecords) measure(faults []fault.Record, times samples) (violations []fault.Violation) {
	if len(j.steps) < 2 || j.exit.Exit == nil {
		return nil
	}
	var stepSeconds []float64
	for index, record := range j.steps[1:] {
		stepSeconds = append(stepSeconds, (record.Time - j.steps[index].Time).Seconds())
	}
	number, shape := j.submit.Submit.Job, j.submit.Submit.Shape
	fmt.Printf("job %d: %d steps, median step %.1f ms, wall time %.1f s\n",
		number, shape.StepCount, 1000*harness.GetQuantile(stepSeconds, 0.5), (j.exit.Time - j.submit.Time).Seconds())
	times.add("launch: first step", j.steps[0].Time-j.submit.Time)
	times.add("end: last step until exit", j.exit.Time-j.steps[len(j.steps)-1].Time)
	if placed, found := j.findStatus(func(record fault.Record) bool { return len(record.Status.Hosts) > 0 }); found {
		times.add("launch: placed", placed.Time-j.submit.Time)
	}
	for index := 1; index < len(j.steps); index++ {
		if j.steps[index].Step.Current > j.steps[index-1].Step.Current {
			continue
		}
		lostTime := j.getLostTime(index)
		times.add("rollback: work lost", lostTime)
		j.measureRecovery(j.steps[index-1].Time, j.steps[index].Time, faults, times)
		if lostTime > shape.Interval {
			message := fmt.Sprintf("job %d lost %v at %v, expected at most %v", number, lostTime, j.steps[index].Time, shape.Interval)
			violations = append(violations, fault.Violation{Promise: fault.PromiseLostWork, Message: message})
		}
	}
	return violations
}

// getLostTime returns how long the job had run since it first completed the step at index, which
// follows a rollback.
func (j *jobRecords) getLostTime(index int) time.Duration {
	first := index - 1
	for first > 0 && j.steps[first-1].Step.Current >= j.steps[index].Step.Current && j.steps[first-1].Step.Current < j.steps[first].Step.Current {
		first--
	}
	return j.steps[index-1].Time - j.steps[first].Time
}

// measureRecovery measures a rollback from the fault that caused it, or else from the last step.
func (j *jobRecords) measureRecovery(lastStepTime, resumeTime time.Duration, faults []fault.Record, times samples) {
	kind, faultTime, previous := "no fault", lastStepTime, j.getStatus(lastStepTime-stallThreshold)
	if index := slices.IndexFunc(faults, func(record fault.Record) bool {
		return record.Time < resumeTime && lastStepTime < record.Fault.EndTime &&
			slices.ContainsFunc(record.Fault.Hosts, func(host string) bool { return slices.Contains(previous.Hosts, host) })
	}); index >= 0 {
		kind, faultTime = faults[index].Fault.Kind, faults[index].Time
	}
	if ended, found := j.findStatus(func(record fault.Record) bool {
		return record.Time > faultTime && (record.Status.Incarnation > previous.Incarnation || len(record.Status.Hosts) == 0)
	}); found {
		times.add(kind+": restart begins", ended.Time-faultTime)
	}
	times.add(kind+": steps resume", resumeTime-faultTime)
	fmt.Printf("  %s: steps resumed after %.2f s, and stalled for %.2f s\n", kind, (resumeTime - faultTime).Seconds(), (resumeTime - lastStepTime).Seconds())
}

func (j *jobRecords) findStatus(matches func(fault.Record) bool) (fault.Record, bool) {
	if index := slices.IndexFunc(j.statuses, matches); index >= 0 {
		return j.statuses[index], true
	}
	return fault.Record{}, false
}

// getStatus returns the newest status at instant.
func (j *jobRecords) getStatus(instant time.Duration) *fault.Status {
	for _, record := range slices.Backward(j.statuses) {
		if record.Time <= instant {
			return record.Status
		}
	}
	return &fault.Status{}
}
