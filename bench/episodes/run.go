package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/internal/machine"
)

const (
	// warmUpTime covers the job's start and its first checkpoint.
	warmUpTime = 5 * time.Second
	// lookupTime is how long before the noise its rank's host is looked up.
	lookupTime = 400 * time.Millisecond
	// followInterval is how often noise that follows a rank looks for it.
	followInterval = 500 * time.Millisecond
)

// injection is an episode as it ran.
type injection struct {
	episode
	Start time.Time
	// Ranks is those on the noisy hosts at Start.
	Ranks []int
}

func (i injection) getEnd() time.Time { return i.Start.Add(i.Duration) }

// recording is one run of a scenario.
type recording struct {
	Scenario, Mitigation string
	Seed                 uint64
	Start, End           time.Time
	Injections           []injection
	Steps                harness.Steps
	Events               []harness.Event
	Stdout               string
}

// runner runs a scenario once.
type runner struct {
	options
	scenario scenario
	cluster  harness.Cluster
	hosts    map[string]harness.Host
	jobName  string
}

func recordScenario(ctx context.Context, o options, name, mitigation string) (record recording, err error) {
	record = recording{Scenario: name, Mitigation: mitigation, Seed: o.seed}
	r := &runner{options: o, scenario: scenarios[name], cluster: harness.Cluster{Binary: o.gang}, jobName: fmt.Sprint("episodes-", o.startSecond)}
	submitTime := time.Unix(o.startSecond, 0)
	if o.host == "" {
		r.cluster.Directory = o.getPath(record) + "-cluster"
		defer func() { err = errors.Join(err, r.cluster.Stop()) }()
		if err := r.startCluster(ctx); err != nil {
			return record, err
		}
		submitTime = time.Now()
	} else if time.Until(submitTime) < 0 {
		return record, fmt.Errorf("--start is %d, expected a time in the future", o.startSecond)
	}
	harness.SleepUntil(ctx, submitTime)
	if r.hosts, err = r.cluster.ListHosts(ctx); err != nil {
		return record, err
	}
	record.Start = submitTime.Add(warmUpTime)
	if o.isNoiseOnly {
		return record, r.injectEpisodes(ctx, &record)
	}
	if err := r.runJob(ctx, &record); err != nil {
		return record, err
	}
	record.Events, err = r.cluster.SaveEvents(ctx, o.getPath(record)+".events")
	return record, err
}

func (r *runner) startCluster(ctx context.Context) error {
	cpus, err := machine.ListCPUs()
	if err != nil {
		return err
	}
	hostCount, reservedCount := r.scenario.countHosts(), r.scenario.ranksPerHost
	if len(cpus) < hostCount*reservedCount {
		return fmt.Errorf("%d CPUs are available, expected at least %d", len(cpus), hostCount*reservedCount)
	}
	return r.cluster.Start(ctx, hostCount, len(cpus)/hostCount, reservedCount)
}

// runJob runs the model for as long as the episodes last.
func (r *runner) runJob(ctx context.Context, record *recording) error {
	var stdout, stderr bytes.Buffer
	command := r.cluster.NewCommand(ctx, slices.Concat([]string{
		"run", "-n", strconv.Itoa(r.scenario.rankCount), "--name", r.jobName, "--mitigation", record.Mitigation,
		"--checkpoint-interval", r.interval.String(), "--", r.model,
		"--steps", "999999999", "--step-ms", "45", "--solver-iterations", "4", "--history-interval", "0", "--timestamps",
	}, r.scenario.modelArguments)...)
	command.Dir, command.Stdout, command.Stderr = r.getPath(*record)+"-input", &stdout, &stderr
	if err := os.MkdirAll(command.Dir, 0o755); err != nil {
		return err
	}
	defer os.RemoveAll(command.Dir)
	if err := command.Start(); err != nil {
		return err
	}
	err := r.injectEpisodes(ctx, record)
	_, cancelError := r.cluster.Run(ctx, "cancel", r.jobName)
	if cancelError != nil {
		_ = command.Process.Kill() // It may have exited.
	}
	_ = command.Wait() // A canceled job has a nonzero exit code.
	record.Stdout, record.Steps = stdout.String(), harness.ParseSteps(stderr.String())
	return errors.Join(err, cancelError)
}

func (r *runner) injectEpisodes(ctx context.Context, record *recording) error {
	if _, err := r.cluster.WaitUntilRunning(ctx, r.jobName); err != nil {
		return err
	}
	record.End = record.Start
	for _, e := range r.scenario.drawEpisodes(r.seed, r.duration) {
		next := injection{episode: e, Start: record.End.Add(e.Gap)}
		record.End = next.getEnd()
		if e.Duration == 0 {
			continue
		}
		if err := r.inject(ctx, &next); err != nil {
			return err
		}
		record.Injections = append(record.Injections, next)
	}
	harness.SleepUntil(ctx, record.End.Add(time.Second))
	return ctx.Err()
}

// inject generates the noise of i, sets its Ranks, and corrects its Start if the noise began late.
func (r *runner) inject(ctx context.Context, i *injection) error {
	sliceDuration := i.Duration
	if i.Target == followingRank {
		sliceDuration = followInterval
	}
	var loads loadGroup
	for start := i.Start; start.Before(i.getEnd()) && harness.SleepUntil(ctx, start.Add(-lookupTime)); start = start.Add(sliceDuration) {
		job, err := r.cluster.WaitUntilRunning(ctx, r.jobName)
		if err != nil {
			return errors.Join(err, loads.Wait())
		}
		names := []string{job.Ranks[i.Rank].Host}
		if i.Target == onAllHosts {
			names = slices.Collect(maps.Keys(r.hosts))
		}
		for rank, placement := range job.Ranks {
			if start.Equal(i.Start) && slices.Contains(names, placement.Host) {
				i.Ranks = append(i.Ranks, rank)
			}
		}
		load := harness.Load{Kind: i.Kind, Slowdown: i.Slowdown, Start: start, End: start.Add(sliceDuration)}
		for _, name := range names {
			if r.host == "" || r.host == name {
				r.startLoads(ctx, &loads, r.hosts[name], i.Target, load)
			}
		}
	}
	err := loads.Wait()
	if !loads.start.IsZero() {
		i.Start, i.Duration = loads.start, i.getEnd().Sub(loads.start)
	}
	return err
}

// loadGroup is the loads of one episode.
type loadGroup struct {
	errgroup.Group
	mu sync.Mutex
	// start is that of the first load.
	start time.Time
}

func (r *runner) startLoads(ctx context.Context, loads *loadGroup, host harness.Host, where target, load harness.Load) {
	cpus := host.CPUs[:r.scenario.ranksPerHost]
	if where == inCommodityZone && len(host.CPUs) > len(cpus) {
		cpus = host.CPUs[len(cpus):]
	}
	for _, cpu := range cpus {
		loads.Go(func() (err error) {
			var result harness.LoadResult
			load := load
			if load.CPU = cpu; where == inCommodityZone {
				result, err = r.cluster.RunBatch(ctx, host.Name, load)
			} else {
				result, err = load.Run(ctx)
			}
			loads.mu.Lock()
			defer loads.mu.Unlock()
			if loads.start.IsZero() || result.Start.Before(loads.start) {
				loads.start = result.Start
			}
			return err
		})
	}
}
