package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

// The causes of lost time other than noise.
const (
	causeBlackout   = "blackout"
	causeRestart    = "restart"
	causeOutage     = "outage"
	causePrecopy    = "pre-copy"
	causeCheckpoint = "checkpoint"
	causeOther      = "other"
)

// causeTotal is the steps that are attributed to one cause.
type causeTotal struct {
	seconds, lostSeconds float64
}

func (r timeRange) overlaps(other timeRange) bool {
	return r.start.Before(other.end) && other.start.Before(r.end)
}

// hasRanks reports whether the job had a rank on host at instant. It does not follow restarts.
func (j jobResult) hasRanks(host string, instant time.Time) bool {
	hosts := slices.Clone(j.firstHosts)
	for _, event := range j.events {
		if event.Type == "migration_completed" && event.Time.Before(instant) && event.Rank < len(hosts) {
			hosts[event.Rank] = event.Host
		}
	}
	return slices.Contains(hosts, host)
}

// hasEvent reports whether host had an event of one of types within the range.
func (j jobResult) hasEvent(types []string, host string, within timeRange) bool {
	return slices.ContainsFunc(j.events, func(event harness.Event) bool {
		return slices.Contains(types, event.Type) && (event.Host == host || event.Source == host) && within.overlaps(timeRange{event.Time, event.Time})
	})
}

func (j jobResult) hasOperation(kind operationEvents, within timeRange) bool {
	return slices.ContainsFunc(listOperations(j.events, kind), func(o operation) bool { return within.overlaps(timeRange{o.start.Time, o.end.Time}) })
}

// findEpisode returns the noise that a step met. Load from outside precedes a batch job.
func (r runResult) findEpisode(job jobResult, step timeRange) (found episodeResult, exists bool) {
	for _, e := range r.episodes {
		if step.overlaps(timeRange{e.Start, e.End}) && job.hasRanks(e.Host, step.start) && (!exists || found.IsCommodity) {
			found, exists = e, true
		}
	}
	return found, exists
}

// attributeStep returns the one cause of a step's loss. Noise is undetected until a rank of its host
// is named, then undecided until a remedy starts, and uncured from then on.
func (r runResult) attributeStep(job jobResult, step timeRange) string {
	e, hasNoise := r.findEpisode(job, step)
	switch {
	case job.hasOperation(recoveryEvents, step):
		return causeRestart
	case job.hasOperation(outageEvents, step):
		return causeOutage
	case slices.ContainsFunc(job.events, func(event harness.Event) bool {
		blackout := time.Duration(event.BlackoutSeconds * float64(time.Second))
		return event.Type == "migration_completed" && step.overlaps(timeRange{event.Time.Add(-blackout), event.Time})
	}):
		return causeBlackout
	case job.hasOperation(moveEvents, step):
		return causePrecopy
	case (!hasNoise || e.IsCommodity) && job.hasOperation(saveEvents, step):
		return causeCheckpoint
	case !hasNoise:
		return causeOther
	}
	kind, sinceStart := e.Kind, timeRange{e.Start, step.start}
	if e.IsCommodity {
		kind = "batch"
	}
	switch {
	case r.isPlainMPI:
		return kind
	case job.hasEvent(remedyEvents, e.Host, sinceStart):
		return kind + " uncured"
	case job.hasEvent([]string{"straggler_detected"}, e.Host, sinceStart):
		return kind + " undecided"
	}
	return kind + " undetected"
}

// computeBreakdown divides the job's time among the causes. The losses add up to all time beyond quietSeconds a step.
func (r runResult) computeBreakdown(job jobResult, quietSeconds float64) map[string]causeTotal {
	totals := map[string]causeTotal{}
	for index := 1; index < len(job.steps); index++ {
		step := timeRange{job.steps[index-1], job.steps[index]}
		cause, seconds := r.attributeStep(job, step), step.end.Sub(step.start).Seconds()
		totals[cause] = causeTotal{totals[cause].seconds + seconds, totals[cause].lostSeconds + seconds - quietSeconds}
	}
	return totals
}

func formatBreakdown(totals map[string]causeTotal) string {
	var parts []string
	for _, cause := range slices.Sorted(maps.Keys(totals)) {
		parts = append(parts, fmt.Sprintf("%s %.1f of %.1f", cause, totals[cause].lostSeconds, totals[cause].seconds))
	}
	return strings.Join(parts, ", ")
}
