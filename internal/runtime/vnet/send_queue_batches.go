package vnet

import (
	"context"
	"fmt"
	"sync"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

type sendQueueEntries = []*vnetpb.SendQueueRequest_Entry

// sendQueueBatcher merges the requests that the ranks of this host make to one other host in a cut. No more are in
// flight than there are idle sessions, because a new session costs three round trips while the job is frozen.
type sendQueueBatcher struct {
	// query returns one queue for each entry.
	query   func(context.Context, sendQueueEntries) ([]*vnetpb.SendQueue, error)
	permits chan struct{}

	mu sync.Mutex
	// pending waits for a permit, and accepts further entries. It may be nil.
	pending *sendQueueBatch
}

type sendQueueBatch struct {
	entries sendQueueEntries
	done    chan struct{}
	// queues is valid once done is closed, and nil after an error.
	queues []*vnetpb.SendQueue
}

func newSendQueueBatcher(query func(context.Context, sendQueueEntries) ([]*vnetpb.SendQueue, error)) *sendQueueBatcher {
	return &sendQueueBatcher{query: query, permits: make(chan struct{}, maxIdleSessionCount)}
}

// fetchQueues has the result of query. Entries whose batch fails are sent again alone, so that no caller gets another's error.
func (b *sendQueueBatcher) fetchQueues(ctx context.Context, entries sendQueueEntries) ([]*vnetpb.SendQueue, error) {
	b.mu.Lock()
	if b.pending == nil {
		b.pending = &sendQueueBatch{done: make(chan struct{})}
	}
	batch, firstIndex := b.pending, len(b.pending.entries)
	batch.entries = append(batch.entries, entries...)
	b.mu.Unlock()
	if firstIndex == 0 {
		if err := b.sendBatch(ctx, batch); err != nil && len(batch.entries) == len(entries) {
			return nil, err
		}
	}
	select {
	case <-batch.done:
		if batch.queues != nil {
			return batch.queues[firstIndex:][:len(entries)], nil
		}
	case <-ctx.Done():
	}
	return b.query(ctx, entries)
}

func (b *sendQueueBatcher) sendBatch(ctx context.Context, batch *sendQueueBatch) (err error) {
	defer close(batch.done)
	select {
	case b.permits <- struct{}{}:
		defer func() { <-b.permits }()
	case <-ctx.Done(): // The query reports it.
	}
	b.mu.Lock()
	b.pending = nil
	b.mu.Unlock()
	batch.queues, err = b.query(ctx, batch.entries)
	return err
}

func (j *Job) getSendQueueBatcher(location Location) *sendQueueBatcher {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.sendQueueBatchers[location] == nil {
		j.sendQueueBatchers[location] = newSendQueueBatcher(func(ctx context.Context, entries sendQueueEntries) ([]*vnetpb.SendQueue, error) {
			return j.querySendQueues(ctx, location, entries)
		})
	}
	return j.sendQueueBatchers[location]
}

// querySendQueues repeats its request while the answers are partial.
func (j *Job) querySendQueues(ctx context.Context, location Location, entries sendQueueEntries) (queues []*vnetpb.SendQueue, err error) {
	for len(queues) < len(entries) {
		request := &vnetpb.SendQueueRequest{Entries: entries[len(queues):]}
		response, err := j.query(ctx, location, &vnetpb.Request{Kind: &vnetpb.Request_SendQueues{SendQueues: request}})
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrTransient, err)
		}
		if count := len(response.SendQueues); count == 0 || count > len(request.Entries) {
			return nil, fmt.Errorf("host %s returned %d of %d send queues (%s): %w", location.Host, count, len(request.Entries), response.Status, ErrTransient)
		}
		queues = append(queues, response.SendQueues...)
	}
	return queues, nil
}
