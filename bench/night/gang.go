package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

// gangMode is what a run under gang has besides zones.
type gangMode struct {
	mitigation string
	interval   time.Duration
	hasCrash   bool
}

var gangModes = map[string]gangMode{
	"gang":  {mitigation: "auto", interval: checkpointInterval, hasCrash: true},
	"off":   {mitigation: "off", interval: checkpointInterval, hasCrash: true},
	"zones": {mitigation: "off", interval: 24 * time.Hour},
}

// gangRun is one run of all jobs on a new cluster.
type gangRun struct {
	*benchmark
	name    string
	mode    gangMode
	cluster harness.Cluster
	origin  time.Time
	// hosts is by the host indexes of the plan. The other slices are by job index.
	hosts   []harness.Host
	jobIDs  []string
	steps   []harness.Steps
	results []jobResult
}

func (b *benchmark) runUnderGang(ctx context.Context, name string) (result runResult, err error) {
	r := &gangRun{
		benchmark: b, name: name, mode: gangModes[name],
		cluster: harness.Cluster{Binary: b.gang, Directory: filepath.Join(b.directory, name+"-cluster")},
		steps:   make([]harness.Steps, b.layout.jobCount), results: make([]jobResult, b.layout.jobCount),
	}
	defer func() { err = errors.Join(err, r.cluster.Stop()) }()
	if err := r.cluster.Start(ctx, b.layout.hostCount, b.layout.hostCPUCount, 1); err != nil {
		return result, err
	}
	result.analytics, err = r.runJobs(ctx)
	events, eventsError := r.cluster.SaveEvents(context.WithoutCancel(ctx), filepath.Join(b.directory, name+"-events.json"))
	result.jobs = r.results
	r.addEvents(&result, events)
	return result, errors.Join(err, eventsError)
}

func (r *gangRun) runJobs(ctx context.Context) (analytics harness.LoadResult, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	jobs, jobContext := errgroup.WithContext(ctx)
	r.origin = time.Now()
	for index := range r.layout.jobCount {
		jobs.Go(func() error { return r.runJob(jobContext, index) })
	}
	if err := r.findHosts(jobContext); err != nil {
		cancel()
		return analytics, errors.Join(err, jobs.Wait())
	}
	noise := startNoise(ctx, r.plan.episodes, r.origin, r.runLoad)
	if r.mode.hasCrash {
		jobs.Go(func() error { return r.crashHost(jobContext) })
	}
	jobError := jobs.Wait()
	analytics, err = noise.stop()
	return analytics, errors.Join(jobError, err)
}

func getJobName(jobIndex int) string { return "ocean-" + strconv.Itoa(jobIndex) }

func (r *gangRun) runJob(ctx context.Context, jobIndex int) error {
	directory, err := r.createOutputDirectory(r.name, jobIndex)
	if err != nil {
		return err
	}
	command := r.cluster.NewCommand(ctx, slices.Concat([]string{
		"run", "-n", strconv.Itoa(r.layout.rankCount), "--name", getJobName(jobIndex), "--mitigation", r.mode.mitigation,
		"--checkpoint-interval", r.mode.interval.String(), "--memory-per-rank", fmt.Sprintf("%dMiB", r.layout.rankMebibytes+128),
		"--", r.model,
	}, r.layout.listModelArguments(jobIndex, r.duration))...)
	var stdout, stderr bytes.Buffer
	command.Dir, command.Stdout, command.Stderr = directory, &stdout, &stderr
	start := time.Now()
	err = command.Run()
	wallTime := time.Since(start)
	if err := errors.Join(err, os.WriteFile(directory+".stderr", stderr.Bytes(), 0o644)); err != nil {
		return fmt.Errorf("job %d: %w: %s", jobIndex, err, getTail(stderr.Bytes()))
	}
	r.steps[jobIndex] = harness.ParseSteps(stderr.String())
	r.results[jobIndex], err = newJobResult(wallTime.Seconds(), stdout.Bytes(), r.steps[jobIndex], directory)
	return err
}

// findHosts gives the hosts their indexes by the first placement, so that a rank meets the same
// noise in every mode until it moves.
func (r *gangRun) findHosts(ctx context.Context) error {
	hosts, err := r.cluster.ListHosts(ctx)
	if err != nil {
		return err
	}
	for index := range r.layout.jobCount {
		job, err := r.cluster.WaitUntilRunning(ctx, getJobName(index))
		if err != nil {
			return err
		}
		r.jobIDs = append(r.jobIDs, job.ID)
		for _, rank := range job.Ranks {
			r.hosts = append(r.hosts, hosts[rank.Host])
			delete(hosts, rank.Host)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(hosts)) {
		r.hosts = append(r.hosts, hosts[name])
	}
	return nil
}

func (r *gangRun) runLoad(ctx context.Context, e episode, load harness.Load) (harness.LoadResult, error) {
	host := r.hosts[e.hostIndex]
	load.CPU = host.CPUs[0]
	if !e.isCommodity {
		return load.Run(ctx)
	}
	result, err := r.cluster.RunBatch(ctx, host.Name, load)
	if err != nil && ctx.Err() == nil {
		// The crash can end a batch job. All of its work counts as lost.
		fmt.Printf("the batch job on %s from %.0f s to %.0f s failed\n", host.Name, e.start.Seconds(), e.end.Seconds())
	}
	return result, nil
}

func (r *gangRun) crashHost(ctx context.Context) error {
	if !harness.SleepUntil(ctx, r.origin.Add(r.plan.crashTime)) {
		return nil
	}
	job, err := r.cluster.WaitUntilRunning(ctx, getJobName(r.plan.crashJob))
	if err != nil {
		return err
	}
	host := r.hosts[r.findHostIndex(job.Ranks[r.plan.crashRank].Host)]
	if err := syscall.Kill(host.AgentPID, syscall.SIGKILL); err != nil {
		return fmt.Errorf("kill the agent of %s, process %d: %w", host.Name, host.AgentPID, err)
	}
	if !harness.SleepUntil(ctx, time.Now().Add(min(rebootTime, r.duration/5))) {
		return nil
	}
	_, err = r.cluster.Run(ctx, "up", "--data-dir", r.cluster.Directory)
	return err
}

func (r *gangRun) findHostIndex(name string) int {
	return slices.IndexFunc(r.hosts, func(host harness.Host) bool { return host.Name == name })
}

// addEvents counts events, and weighs the migrations. Their cost is taken from the model's own
// clock and includes the noise during the pre-copy, so it is an upper bound.
func (r *gangRun) addEvents(result *runResult, events []harness.Event) {
	result.eventCounts = map[string]int{}
	for _, event := range events {
		result.eventCounts[event.Type]++
		index := slices.Index(r.jobIDs, event.Job)
		if index < 0 || event.Type != "migration_completed" && event.Type != "migration_aborted" {
			continue
		}
		job := r.results[index]
		start := event.Time.Add(-time.Duration(event.DurationSeconds * float64(time.Second)))
		end := event.Time.Add(2 * stepTime)
		// Steps that are repeated after a restart are not printed again. The whole time counts then.
		result.migrationSeconds += min(r.steps[index].GetLostSeconds(start, end, job.MedianStepSeconds), end.Sub(start).Seconds())
		if event.Type == "migration_completed" {
			moveTime, jobEnd := event.Time.Sub(r.origin), time.Duration(job.WallSeconds*float64(time.Second))
			result.curedSeconds += r.plan.getCuredStall(r.findHostIndex(event.Source), moveTime, jobEnd)
		}
	}
}
