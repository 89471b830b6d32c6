package worker

import (
	"context"
	"errors"
	"sync"

	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

var errRedirected = errors.New("the image has another replica host")

// replicaHost is where an image's second copy goes. It is zero in a cluster of one host.
type replicaHost struct {
	name, address string
}

// replicaChoice is the replica host of one image, which a Redirect command can replace once.
type replicaChoice struct {
	planned replicaHost
	// redirected ends once replacement is set.
	redirected     context.Context
	markRedirected context.CancelFunc
	replacement    replicaHost
}

func newReplicaChoice(planned replicaHost) *replicaChoice {
	choice := &replicaChoice{planned: planned}
	choice.redirected, choice.markRedirected = context.WithCancel(context.Background())
	return choice
}

func (c *replicaChoice) getCurrent() replicaHost {
	if c.redirected.Err() != nil {
		return c.replacement
	}
	return c.planned
}

// watchRedirection returns a context that ends with errRedirected once host is no longer the choice.
func (c *replicaChoice) watchRedirection(ctx context.Context, host replicaHost) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(c.redirected, func() {
		if c.replacement != host {
			cancel(errRedirected)
		}
	})
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// rankReplicas holds the choices of the newest Save or Presave step.
type rankReplicas struct {
	mu        sync.Mutex
	operation uint64
	byRank    map[int]*replicaChoice
}

func (r *rankReplicas) replace(operation uint64, byRank map[int]*replicaChoice) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.operation, r.byRank = operation, byRank
}

func (r *rankReplicas) redirect(step *workerpb.Redirect) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for rank, name := range step.Replicas {
		if choice := r.byRank[int(rank)]; choice != nil && step.Operation == r.operation && choice.redirected.Err() == nil {
			choice.replacement = replicaHost{name, step.Addresses[name]}
			choice.markRedirected()
		}
	}
}
