package agent

import (
	"context"
	"log/slog"

	"github.com/gang-cluster/gang/api/gangpb"
)

const (
	// eventQueueLength bounds the events kept while there is no leader. Later ones are only logged.
	eventQueueLength  = 4096
	maxEventBatchSize = 64
)

// eventPublisher sends the events of this host's coordinators to the leader, in order.
type eventPublisher struct {
	control gangpb.ControlClient
	logger  *slog.Logger
	queue   chan queuedEvent
}

// queuedEvent is an event, or a marker whose channel is closed once all before it are sent.
type queuedEvent struct {
	event   *gangpb.Event
	flushed chan struct{}
}

func newEventPublisher(control gangpb.ControlClient, logger *slog.Logger) *eventPublisher {
	return &eventPublisher{control: control, logger: logger, queue: make(chan queuedEvent, eventQueueLength)}
}

func (p *eventPublisher) publish(event *gangpb.Event) {
	select {
	case p.queue <- queuedEvent{event: event}:
	default:
		p.logger.Warn("event dropped: the queue is full", "event", event.Type, "job", event.Job)
	}
}

// flush returns once the events published so far are sent, or ctx ends.
func (p *eventPublisher) flush(ctx context.Context) {
	flushed := make(chan struct{})
	select {
	case p.queue <- queuedEvent{flushed: flushed}:
	case <-ctx.Done():
	}
	select {
	case <-flushed:
	case <-ctx.Done():
	}
}

func (p *eventPublisher) run(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case first := <-p.queue:
			entries := []queuedEvent{first}
			for len(entries) < maxEventBatchSize && len(p.queue) > 0 {
				entries = append(entries, <-p.queue)
			}
			p.send(ctx, entries)
		}
	}
}

func (p *eventPublisher) send(ctx context.Context, entries []queuedEvent) {
	batch := &gangpb.EventBatch{}
	for _, entry := range entries {
		if entry.event != nil {
			batch.Events = append(batch.Events, entry.event)
		} else {
			defer close(entry.flushed)
		}
	}
	if len(batch.Events) == 0 {
		return
	}
	if _, err := p.control.PublishEvents(ctx, batch); err != nil && ctx.Err() == nil {
		p.logger.Warn("events not published", "count", len(batch.Events), "error", err)
	}
}
