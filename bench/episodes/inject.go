package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

const (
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

func (r *runner) injectEpisodes(ctx context.Context, record *recording) error {
	job, err := r.getJob(ctx)
	if err != nil {
		return err
	}
	record.End = record.Start
	for _, e := range drawEpisodes(r.options, record.Scenario, len(job.Ranks)) {
		next := injection{episode: e, Start: record.End.Add(e.Gap)}
		record.End = next.getEnd()
		if e.Duration == 0 {
			continue
		}
		inject := r.inject
		if r.attachedJob != nil {
			inject = r.injectOnRank
		}
		if err := inject(ctx, &next); err != nil {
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
		job, err := r.getJob(ctx)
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
		for _, name := range names {
			// One instance submits all batch jobs, so that it learns when each began.
			if i.IsCommodity && !r.isNoiseOnly || !i.IsCommodity && (r.host == "" || r.host == name) {
				r.startLoads(ctx, &loads, r.sortCPUs(r.hosts[name], job), i.episode, start, start.Add(sliceDuration))
			}
		}
	}
	err := loads.Wait()
	if !loads.start.IsZero() {
		i.Start, i.Duration = loads.start, i.getEnd().Sub(loads.start)
	}
	return err
}

// sortCPUs returns host with the CPUs of the job's ranks first, because a re-pin changes them.
func (r *runner) sortCPUs(host harness.Host, job harness.Job) harness.Host {
	var rankCPUs, otherCPUs []int
	for _, cpu := range host.CPUs {
		hasRank := false
		for _, placement := range job.Ranks {
			var cpus unix.CPUSet
			isLocal := placement.Host == host.Name && (r.host == "" || r.host == host.Name)
			hasRank = hasRank || isLocal && unix.SchedGetaffinity(placement.PID, &cpus) == nil && cpus.IsSet(cpu)
		}
		if hasRank {
			rankCPUs = append(rankCPUs, cpu)
		} else {
			otherCPUs = append(otherCPUs, cpu)
		}
	}
	host.CPUs = append(rankCPUs, otherCPUs...)
	return host
}

// injectOnRank disturbs the CPU of one rank of the attached job, if that rank is on this host.
func (r *runner) injectOnRank(ctx context.Context, i *injection) error {
	i.Ranks = []int{i.Rank}
	placement := r.attachedJob.Ranks[i.Rank]
	if placement.Host != r.host {
		return nil
	}
	var cpus unix.CPUSet
	if err := unix.SchedGetaffinity(placement.PID, &cpus); err != nil {
		return fmt.Errorf("get the CPUs of rank %d, process %d: %w", i.Rank, placement.PID, err)
	}
	load := harness.Load{Kind: i.Kind, Slowdown: i.Level, Start: i.Start, End: i.getEnd()}
	for !cpus.IsSet(load.CPU) {
		load.CPU++
	}
	_, err := load.Run(ctx)
	return err
}

// loadGroup is the loads of one episode.
type loadGroup struct {
	errgroup.Group
	mu sync.Mutex
	// start is that of the first load.
	start time.Time
}

// add runs a load, which returns the time at which it began.
func (g *loadGroup) add(run func() (time.Time, error)) {
	g.Go(func() error {
		start, err := run()
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.start.IsZero() || start.Before(g.start) {
			g.start = start
		}
		return err
	})
}

func (r *runner) startLoads(ctx context.Context, loads *loadGroup, host harness.Host, e episode, start, end time.Time) {
	reservedCount := min(r.ranksPerHost, len(host.CPUs))
	if e.Kind != harness.KindCPU {
		n := neighbor{Kind: e.Kind, Level: e.Level, CPUs: host.CPUs[reservedCount:], InputPath: r.getInputPath(), End: end}
		loads.add(func() (time.Time, error) {
			if len(n.CPUs) == 0 {
				return start, fmt.Errorf("host %s has CPUs %v, expected more than the %d reserved ones", host.Name, host.CPUs, reservedCount)
			}
			if harness.SleepUntil(ctx, start); e.IsCommodity {
				return n.runAsBatchJob(ctx, r.cluster, host.Name)
			}
			return n.run(ctx)
		})
		return
	}
	for _, cpu := range host.CPUs[:reservedCount] {
		load := harness.Load{Kind: e.Kind, Slowdown: e.Level, CPU: cpu, Start: start, End: end}
		loads.add(func() (time.Time, error) {
			if e.IsCommodity {
				result, err := r.cluster.RunBatch(ctx, load, "--host", host.Name)
				return result.Start, err
			}
			result, err := load.Run(ctx)
			return result.Start, err
		})
	}
}
