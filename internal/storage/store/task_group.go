package store

import (
	"context"
	"sync"
)

// sharedSlotCount bounds the batches in flight for all operations of one kind together. One
// connection between data center hosts may carry only 50 MB/s, so a 10 Gbit/s link needs 25.
const sharedSlotCount = 32

// taskSlots is a semaphore that task groups share.
type taskSlots chan struct{}

// taskGroup runs the batches of one operation concurrently. Besides the shared slots it has one of
// its own, so operations that wait for a paused peer can neither block it nor deadlock with it.
type taskGroup struct {
	ctx         context.Context
	cancel      context.CancelCauseFunc
	shared, own taskSlots
	tasks       sync.WaitGroup
}

func newTaskGroup(ctx context.Context, shared taskSlots) *taskGroup {
	ctx, cancel := context.WithCancelCause(ctx)
	return &taskGroup{ctx: ctx, cancel: cancel, shared: shared, own: make(taskSlots, 1)}
}

// start waits for a slot and runs task in it. The first error cancels the group. If ctx ends
// first, that is such an error. After an error of start, task does not run.
func (g *taskGroup) start(ctx context.Context, task func(context.Context) error) error {
	if err := context.Cause(g.ctx); err != nil {
		return err
	}
	var slots taskSlots
	select {
	case g.own <- struct{}{}:
		slots = g.own
	case g.shared <- struct{}{}:
		slots = g.shared
	case <-g.ctx.Done():
		return context.Cause(g.ctx)
	case <-ctx.Done():
		g.cancel(ctx.Err())
		return ctx.Err()
	}
	g.tasks.Go(func() {
		defer func() { <-slots }()
		if err := task(g.ctx); err != nil {
			g.cancel(err)
		}
	})
	return nil
}

// finish cancels the group if err is not nil, waits for all tasks and returns the first error.
func (g *taskGroup) finish(err error) error {
	if err != nil {
		g.cancel(err)
	}
	g.tasks.Wait()
	defer g.cancel(ErrClosed)
	return context.Cause(g.ctx)
}
