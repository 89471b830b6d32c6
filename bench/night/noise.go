package main

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

// noise runs a plan's episodes, and sums the work of those that belong to the analytics group.
type noise struct {
	cancel context.CancelFunc
	loads  errgroup.Group

	mu        sync.Mutex
	analytics harness.LoadResult
}

type loadRunner func(context.Context, episode, harness.Load) (harness.LoadResult, error)

func startNoise(ctx context.Context, episodes []episode, origin time.Time, runLoad loadRunner) *noise {
	ctx, cancel := context.WithCancel(ctx)
	n := &noise{cancel: cancel}
	for _, e := range episodes {
		n.loads.Go(func() error {
			load := harness.Load{Kind: e.kind, Slowdown: e.slowdown, Start: origin.Add(e.start), End: origin.Add(e.end)}
			if !harness.SleepUntil(ctx, load.Start) {
				return nil
			}
			result, err := runLoad(ctx, e, load)
			// An episode that outlasts the jobs is not counted.
			if e.isCommodity && ctx.Err() == nil {
				n.mu.Lock()
				defer n.mu.Unlock()
				n.analytics.ReceivedSeconds += result.ReceivedSeconds
				n.analytics.RequestedSeconds += load.GetShare() * (e.end - e.start).Seconds()
			}
			return err
		})
	}
	return n
}

func (n *noise) stop() (analytics harness.LoadResult, err error) {
	n.cancel()
	err = n.loads.Wait()
	return n.analytics, err
}
