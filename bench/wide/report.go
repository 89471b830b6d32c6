package main

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

var omittedEventTypes = []string{
	"host_joined", "leader_elected", "checkpoint_started", "migration_started", "straggler_detected", "straggler_ended", "replica_repaired",
}

// printHostTimes takes a time for each rank. A host has finished with its last rank.
func printHostTimes(label string, job harness.Job, rankTimes []time.Time, startTime time.Time) {
	secondsByHost, slowestHost := map[string]float64{}, ""
	for rank, instant := range rankTimes[:min(len(rankTimes), len(job.Ranks))] {
		host := job.Ranks[rank].Host
		if secondsByHost[host] = max(secondsByHost[host], instant.Sub(startTime).Seconds()); secondsByHost[host] >= secondsByHost[slowestHost] {
			slowestHost = host
		}
	}
	seconds := slices.Collect(maps.Values(secondsByHost))
	fmt.Printf("  %s: half of the hosts %.2f s, 90%% %.2f s, all %.2f s (%s)\n", label,
		harness.GetQuantile(seconds, 0.5), harness.GetQuantile(seconds, 0.9), harness.GetQuantile(seconds, 1), slowestHost)
}

// reportEvents prints the job's operations and faults, each with the phase in which it occurred.
func (b *benchmark) reportEvents(ctx context.Context) error {
	events, err := b.client.SaveEvents(ctx, filepath.Join(b.results, "events.json"))
	for _, event := range events {
		if !slices.Contains(omittedEventTypes, event.Type) {
			fmt.Printf("%s: %s: %s\n", b.describeTime(event.Time), event.Type, event.Message)
		}
		if event.Type == "job_recovered" {
			fmt.Printf("  %+v\n", event.RecoveryTimes)
		}
	}
	return err
}

func (b *benchmark) describeTime(instant time.Time) string {
	for _, timed := range slices.Backward(b.phases) {
		if !instant.Before(timed.start) {
			return fmt.Sprintf("%s + %.2f s", timed.name, instant.Sub(timed.start).Seconds())
		}
	}
	return "before the launch"
}
