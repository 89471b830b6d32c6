package main

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/bench/internal/nightplan"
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
	if planned, err = broadcastValue(g.peers, planned); err != nil || planned.Host != getHostName(g.nodeIndex) {
		return planned, err
	}
	// The peers get no reset for the agent's connections, because the host can send nothing.
	err = g.changeBlackhole("add")
	g.daemon.stop(syscall.SIGKILL)
	harness.SleepUntil(ctx, time.Now().Add(min(nightplan.RebootTime, g.duration/2)))
	// The agent also starts after ctx has ended, because it removes its predecessor's cgroups.
	return planned, errors.Join(err, g.changeBlackhole("delete"), g.startAgent())
}

func (g *gangNode) selectFailure(ctx context.Context, origin time.Time) (failure, error) {
	crash := g.newNight().DrawCrashes(1, g.duration)[0]
	harness.SleepUntil(ctx, origin.Add(crash.Time))
	for {
		job, err := g.client.GetJob(ctx, getJobName(crash.JobIndex))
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
	events, _ := g.client.SaveEvents(ctx, g.getResultPath(g.run, "events.json")) // The caller asks again.
	saves := listOperations(selectJobEvents(events, job.ID), saveEvents)
	return len(saves) > 1 && saves[len(saves)-1].end.Type == "" && time.Since(saves[len(saves)-1].start.Time) > failureDelay
}

// changeBlackhole adds or deletes rules that discard all packets to the other nodes.
func (g *gangNode) changeBlackhole(verb string) error {
	var lines []string
	for nodeIndex, address := range g.addresses {
		if nodeIndex != g.nodeIndex {
			lines = append(lines, "ip rule "+verb+" blackhole to "+address)
		}
	}
	return runCommands(lines...)
}
