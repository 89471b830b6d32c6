package main

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

// noiseResult sums the episodes in the commodity zone, and those outside the manager's control.
type noiseResult struct {
	analytics, outside harness.LoadResult
}

// noise runs a plan's episodes.
type noise struct {
	cancel context.CancelFunc
	loads  errgroup.Group

	mu     sync.Mutex
	result noiseResult
}

type loadRunner func(context.Context, episode, harness.Load) (harness.LoadResult, error)

func startNoise(ctx context.Context, episodes []episode, origin time.Time, runLoad loadRunner) *noise {
	ctx, cancel := context.WithCancel(ctx)
	n := &noise{cancel: cancel}
	for _, e := range episodes {
		n.loads.Go(func() error {
			load := harness.Load{Kind: e.Kind, Slowdown: e.Slowdown, Start: origin.Add(e.Start), End: origin.Add(e.End)}
			if !harness.SleepUntil(ctx, load.Start) {
				return nil
			}
			result, err := runLoad(ctx, e, load)
			// An episode that outlasts the jobs is not counted.
			if ctx.Err() == nil {
				n.addLoad(e, load, result)
			}
			return err
		})
	}
	return n
}

func (n *noise) addLoad(e episode, load harness.Load, result harness.LoadResult) {
	n.mu.Lock()
	defer n.mu.Unlock()
	sum := &n.result.outside
	if e.IsCommodity {
		sum = &n.result.analytics
	}
	sum.ReceivedSeconds += result.ReceivedSeconds
	sum.RequestedSeconds += load.GetShare() * (e.End - e.Start).Seconds()
}

func (n *noise) stop() (noiseResult, error) {
	n.cancel()
	err := n.loads.Wait()
	return n.result, err
}
