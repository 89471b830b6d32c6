package web

import (
	"slices"
	"sync"

	"github.com/gang-cluster/gang/api/gangpb"
)

const maxEventCount = 100_000

type eventView struct {
	TimeMilliseconds int64   `json:"time_milliseconds"`
	Type             string  `json:"type"`
	Job              string  `json:"job"`
	Rank             *uint32 `json:"rank"`
	Message          string  `json:"message"`
}

// eventLog mirrors the cluster's newest events, so that a refresh costs the leader nothing for them.
type eventLog struct {
	mu     sync.Mutex
	events []eventView
}

func (l *eventLog) add(event *gangpb.Event) error {
	if event.GetType() == gangpb.EventCheckpointStarted || event.GetType() == gangpb.EventMigrationStarted {
		return nil // The event for the outcome follows.
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.events = append(l.events[max(0, len(l.events)+1-maxEventCount):], eventView{
		TimeMilliseconds: convertTime(event.GetTime()), Type: event.GetType(), Job: event.GetJob(), Rank: event.Rank, Message: event.GetMessage(),
	})
	return nil
}

// listNewest returns up to limit events that match, newest first.
func (l *eventLog) listNewest(limit int, matches func(eventView) bool) []eventView {
	l.mu.Lock()
	defer l.mu.Unlock()
	selected := []eventView{}
	for _, event := range slices.Backward(l.events) {
		if len(selected) == limit {
			break
		}
		if matches(event) {
			selected = append(selected, event)
		}
	}
	return selected
}
