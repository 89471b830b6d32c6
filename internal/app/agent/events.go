package agent

import (
	"context"
	"log/slog"
	"slices"
	"sync"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/leader"
)

const maxEventBatchSize = 64

// eventPublisher sends the events of this host's coordinators to the leader, in order. While no manager leads, it keeps all
// that the leader's log would keep: the newest leader.MaxJobEventCount of each job and type.
type eventPublisher struct {
	control gangpb.ControlClient
	logger  *slog.Logger
	// changed has a buffer of one.
	changed chan struct{}

	mu     sync.Mutex
	queue  []queuedEvent
	counts map[eventGroup]int
}

// queuedEvent is an event, or a marker whose channel is closed once all before it are sent.
type queuedEvent struct {
	event   *gangpb.Event
	flushed chan struct{}
}

type eventGroup struct{ job, eventType string }

func (e queuedEvent) getGroup() eventGroup { return eventGroup{e.event.GetJob(), e.event.GetType()} }

func newEventPublisher(control gangpb.ControlClient, logger *slog.Logger) *eventPublisher {
	return &eventPublisher{control: control, logger: logger, changed: make(chan struct{}, 1), counts: map[eventGroup]int{}}
}

func (p *eventPublisher) publish(event *gangpb.Event) { p.enqueue(queuedEvent{event: event}) }

// flush returns once the events published so far are sent, or ctx ends.
func (p *eventPublisher) flush(ctx context.Context) {
	flushed := make(chan struct{})
	p.enqueue(queuedEvent{flushed: flushed})
	select {
	case <-flushed:
	case <-ctx.Done():
	}
}

func (p *eventPublisher) enqueue(entry queuedEvent) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if group := entry.getGroup(); p.counts[group] < leader.MaxJobEventCount {
		p.counts[group]++
	} else {
		oldest := slices.IndexFunc(p.queue, func(other queuedEvent) bool { return other.getGroup() == group })
		p.queue = slices.Delete(p.queue, oldest, oldest+1)
	}
	p.queue = append(p.queue, entry)
	select {
	case p.changed <- struct{}{}:
	default:
	}
}

func (p *eventPublisher) takeBatch() []queuedEvent {
	p.mu.Lock()
	defer p.mu.Unlock()
	entries := slices.Clone(p.queue[:min(len(p.queue), maxEventBatchSize)])
	p.queue = slices.Delete(p.queue, 0, len(entries))
	for _, entry := range entries {
		if p.counts[entry.getGroup()]--; p.counts[entry.getGroup()] == 0 {
			delete(p.counts, entry.getGroup())
		}
	}
	return entries
}

func (p *eventPublisher) run(ctx context.Context) error {
	for ctx.Err() == nil {
		if entries := p.takeBatch(); len(entries) > 0 {
			p.send(ctx, entries)
			continue
		}
		select {
		case <-ctx.Done():
		case <-p.changed:
		}
	}
	return nil
}

// send repeats its call, since the leader skips the events that it has.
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
	err := callUntilAnswered(ctx, func() error {
		_, err := p.control.PublishEvents(ctx, batch)
		return err
	})
	if err != nil && ctx.Err() == nil {
		p.logger.Warn("the leader rejected events", "count", len(batch.Events), "error", err)
	}
}
