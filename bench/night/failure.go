package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/bench/internal/nightplan"
	"github.com/gang-cluster/gang/bench/internal/nodes"
)

// failureDelay is the time from the start of a save to a failure with --fail-during-save.
const failureDelay = time.Second

// failure is the power loss of a host.
type failure struct {
	Host string
	Time time.Time
}

// injectFailure returns the zero value if the job ended first. The failed host returns after its reboot.
func (g *gangNode) injectFailure(ctx context.Context, origin time.Time) (planned failure, err error) {
	if g.isControl() {
		if planned, err = g.selectFailure(ctx, origin); err != nil {
			return planned, err
		}
	}
	if planned, err = nodes.BroadcastValue(g.peers, planned); err != nil {
		return planned, err
	}
	return planned, g.applyFailure(ctx, planned, min(nightplan.RebootTime, g.duration/2))
}

// applyFailure returns at once on all other nodes than the failed one.
func (g *gangNode) applyFailure(ctx context.Context, planned failure, duration time.Duration) error {
	if planned.Host != nodes.GetHostName(g.nodeIndex) {
		return nil
	}
	err := g.LosePower()
	harness.SleepUntil(ctx, time.Now().Add(duration))
	return errors.Join(err, g.Reboot())
}

func (g *gangNode) selectFailure(ctx context.Context, origin time.Time) (failure, error) {
	crash := g.newNight().DrawCrashes(1, g.duration)[0]
	requestCheckpoint := func() error {
		_, err := g.Client.Run(ctx, "checkpoint", getJobName(crash.JobIndex))
		return err
	}
	if g.requestsCheckpoints {
		if err := requestCheckpoint(); err != nil {
			return failure{}, err
		}
	}
	harness.SleepUntil(ctx, origin.Add(crash.Time))
	if g.requestsCheckpoints && g.failsDuringSave {
		go func() { _ = requestCheckpoint() }() // The failure interrupts it.
	}
	for {
		job, err := g.Client.GetJob(ctx, getJobName(crash.JobIndex))
		if err != nil || slices.Contains([]string{"succeeded", "failed", "canceled"}, job.State) {
			return failure{}, err
		}
		if job.State == "running" && (!g.failsDuringSave || g.isSaving(ctx, job)) {
			return failure{job.Ranks[crash.RankIndex%len(job.Ranks)].Host, time.Now()}, nil
		}
		harness.SleepUntil(ctx, time.Now().Add(failureDelay/2))
	}
}

func (g *gangNode) isSaving(ctx context.Context, job harness.Job) bool {
	events, _ := g.Client.SaveEvents(ctx, g.getResultPath(g.run, "events.json")) // The caller asks again.
	saves := listOperations(selectJobEvents(events, job.ID), saveEvents)
	return len(saves) > 1 && saves[len(saves)-1].end.Type == "" && time.Since(saves[len(saves)-1].start.Time) > failureDelay
}
