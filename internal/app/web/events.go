package web

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
)

// Incidents and checkpoints have separate limits, so that checkpoints displace no incident.
const (
	maxIncidentCount   = 100_000
	maxCheckpointCount = 50_000
)

type eventView struct {
	TimeMilliseconds int64   `json:"time_milliseconds"`
	Type             string  `json:"type"`
	Job              string  `json:"job"`
	Rank             *uint32 `json:"rank"`
	Message          string  `json:"message"`
	sequence         uint64
	concernsCluster  bool
}

// eventLog mirrors the cluster's newest events, so that a refresh costs the leader nothing for them.
type eventLog struct {
	mu                     sync.Mutex
	incidents, checkpoints []eventView
	// summaries covers the jobs that have an event in incidents.
	summaries map[string]*jobSummary
	// failureTimes has an entry for each host that has failed and not returned.
	failureTimes map[string]time.Time
}

type jobSummary struct {
	eventCounts         map[string]int
	requeueMilliseconds int64
	lastSequence        uint64
}

func (l *eventLog) add(event *gangpb.Event) error {
	if event.GetType() == gangpb.EventCheckpointStarted || event.GetType() == gangpb.EventMigrationStarted {
		return nil // The event for the outcome follows.
	}
	view := eventView{convertTime(event.GetTime()), event.GetType(), event.GetJob(), event.Rank, event.GetMessage(), event.GetSequence(), isClusterIncident(event)}
	l.mu.Lock()
	defer l.mu.Unlock()
	if event.IsRoutine() {
		l.checkpoints = append(l.checkpoints[max(0, len(l.checkpoints)+1-maxCheckpointCount):], view)
		return nil
	}
	l.trackOutageLocked(event, &view)
	if len(l.incidents) == maxIncidentCount {
		if oldest := l.incidents[0]; l.summaries[oldest.Job].lastSequence == oldest.sequence {
			delete(l.summaries, oldest.Job)
		}
		l.incidents = l.incidents[1:]
	}
	l.incidents = append(l.incidents, view)
	l.addToSummaryLocked(view)
	return nil
}

// trackOutageLocked makes the return of a failed host an incident.
func (l *eventLog) trackOutageLocked(event *gangpb.Event, view *eventView) {
	host, eventTime := event.GetHost(), event.GetTime().AsTime()
	switch failureTime, hasFailed := l.failureTimes[host]; {
	case event.GetType() == gangpb.EventHostFailed && !hasFailed:
		if l.failureTimes == nil {
			l.failureTimes = map[string]time.Time{}
		}
		l.failureTimes[host] = eventTime
	case event.GetType() == gangpb.EventHostJoined && hasFailed:
		delete(l.failureTimes, host)
		view.concernsCluster, view.Message = true, fmt.Sprintf("host %s returned after %v", host, eventTime.Sub(failureTime).Round(time.Second))
	}
}

func (l *eventLog) addToSummaryLocked(event eventView) {
	if l.summaries == nil {
		l.summaries = map[string]*jobSummary{}
	}
	if l.summaries[event.Job] == nil {
		l.summaries[event.Job] = &jobSummary{eventCounts: map[string]int{}}
	}
	summary := l.summaries[event.Job]
	summary.eventCounts[event.Type]++
	summary.lastSequence = event.sequence
	if event.Type == gangpb.EventJobResumed || event.Type == gangpb.EventJobPreempted {
		summary.requeueMilliseconds = event.TimeMilliseconds
	}
}

// summarizeJob returns the number of a job's incidents by type, and the time at which it last returned to the queue, or 0.
func (l *eventLog) summarizeJob(jobID string) (eventCounts map[string]int, requeueMilliseconds int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if summary := l.summaries[jobID]; summary != nil {
		return maps.Clone(summary.eventCounts), summary.requeueMilliseconds
	}
	return nil, 0
}

// clusterIncidentTypes leaves out what each job has many of, and the steps of its ordinary life.
var clusterIncidentTypes = []string{
	gangpb.EventJobRestarted, gangpb.EventJobHeld, gangpb.EventOutageStarted, gangpb.EventJobStalled, gangpb.EventJobPreempted, gangpb.EventJobSuspended, gangpb.EventJobResumed,
	gangpb.EventJobExpired, gangpb.EventOutputNotWritten, gangpb.EventSignalMissed, gangpb.EventCheckpointAborted,
}

func isClusterIncident(event *gangpb.Event) bool {
	switch {
	case event.GetJob() == "":
		return event.GetType() != gangpb.EventHostJoined
	case event.GetType() == gangpb.EventJobEnded:
		faults := []gangpb.CauseKind{gangpb.CauseHostFailed, gangpb.CauseHostError, gangpb.CauseDiskFull, gangpb.CauseImageLost, gangpb.CauseRestartLimit}
		return slices.Contains(faults, event.GetCause().GetKind())
	}
	return slices.Contains(clusterIncidentTypes, event.GetType()) && event.GetLabels()[gangpb.LabelJobEnded] == ""
}

// listIncidents returns up to limit of the events that concern the cluster, newest first, and the number of all.
func (l *eventLog) listIncidents(limit int) (events []eventView, totalCount int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	events = []eventView{}
	for _, event := range slices.Backward(l.incidents) {
		if event.concernsCluster {
			if totalCount++; totalCount <= limit {
				events = append(events, event)
			}
		}
	}
	return events, totalCount
}

// listJobEvents returns all events of a job, newest first.
func (l *eventLog) listJobEvents(jobID string) []eventView {
	l.mu.Lock()
	defer l.mu.Unlock()
	events := []eventView{}
	for _, list := range [][]eventView{l.incidents, l.checkpoints} {
		for _, event := range list {
			if event.Job == jobID {
				events = append(events, event)
			}
		}
	}
	slices.SortFunc(events, func(a, b eventView) int { return int(b.sequence - a.sequence) })
	return events
}
