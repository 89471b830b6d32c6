package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/bench/internal/nightplan"
)

// gangRun is one run of all jobs on a new cluster.
type gangRun struct {
	*benchmark
	name    string
	cluster *cluster
	result  runResult
	// hostNames is by the host indexes of the plan, and jobIDs by job index.
	hostNames, jobIDs []string
	// restartedHosts is the placement of the job that the crash hit, after its restart.
	restartedHosts []int
}

func (b *benchmark) runUnderGang(ctx context.Context, name string, episodes []episode) (_ runResult, err error) {
	pathPrefix := filepath.Join(b.directory, name)
	r := &gangRun{benchmark: b, name: name, cluster: newCluster(b.gang, pathPrefix, b.layout)}
	defer func() { err = errors.Join(err, r.cluster.stop()) }()
	if err := r.cluster.start(ctx); err != nil {
		return runResult{}, err
	}
	r.result = b.newRunResult(episodes)
	err = r.runJobs(ctx)
	events, eventsError := r.cluster.SaveEvents(context.WithoutCancel(ctx), pathPrefix+"-events.json")
	for _, event := range events {
		r.addEvent(event)
	}
	return r.result, errors.Join(err, eventsError)
}

func (r *gangRun) runJobs(ctx context.Context) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	jobs, jobContext := errgroup.WithContext(ctx)
	for index := range r.layout.jobCount {
		jobs.Go(func() error { return r.runJob(jobContext, index) })
	}
	if err := r.findHosts(jobContext); err != nil {
		cancel()
		return errors.Join(err, jobs.Wait())
	}
	noise := startNoise(ctx, r.result.episodes, r.result.origin, r.runLoad)
	if modes[r.name].hasCrash {
		jobs.Go(func() error { return r.crashHost(jobContext) })
	}
	jobError := jobs.Wait()
	r.result.noise, err = noise.stop()
	return errors.Join(jobError, err)
}

func (r *gangRun) runJob(ctx context.Context, jobIndex int) error {
	directory, err := r.createOutputDirectory(r.name, jobIndex)
	if err != nil {
		return err
	}
	command := r.cluster.NewCommand(ctx, slices.Concat([]string{
		"run", "-n", strconv.Itoa(r.layout.rankCount), "--name", getJobName(jobIndex), "--mitigation", modes[r.name].mitigation,
		"--checkpoint-interval", modes[r.name].interval.String(), "--memory-per-rank", fmt.Sprintf("%dMiB", r.layout.rankMebibytes+128),
		"--", r.model,
	}, r.layout.listModelArguments(jobIndex, countSteps(r.duration)))...)
	var stdout, stderr bytes.Buffer
	command.Dir, command.Stdout, command.Stderr = directory, &stdout, &stderr
	job := &r.result.jobs[jobIndex]
	job.start = time.Now()
	err = command.Run()
	job.end = time.Now()
	if err := errors.Join(err, job.readOutput(stdout.Bytes(), stderr.Bytes(), directory)); err != nil {
		return fmt.Errorf("job %d: %w: %s", jobIndex, err, harness.GetTail(stderr.Bytes()))
	}
	return nil
}

// findHosts gives the hosts their indexes by the first placement, so that a rank meets the same
// noise in every mode until it moves.
func (r *gangRun) findHosts(ctx context.Context) error {
	for index := range r.layout.jobCount {
		job, err := r.cluster.WaitUntilRunning(ctx, getJobName(index))
		if err != nil {
			return err
		}
		r.jobIDs = append(r.jobIDs, job.ID)
		for _, rank := range job.Ranks {
			r.hostNames = append(r.hostNames, rank.Host)
		}
	}
	for index := range r.layout.hostCount {
		if name := getHostName(index); !slices.Contains(r.hostNames, name) {
			r.hostNames = append(r.hostNames, name)
		}
	}
	return nil
}

// findAgentIndex returns a host's index in the layout, which differs from its index in the plan.
func (r *gangRun) findAgentIndex(name string) int {
	return slices.Index(slices.Sorted(slices.Values(r.hostNames)), name)
}

func (r *gangRun) runLoad(ctx context.Context, e episode, load harness.Load) (harness.LoadResult, error) {
	name := r.hostNames[e.HostIndex]
	load.CPU = r.layout.reservedCPUs[r.findAgentIndex(name)]
	if !e.IsCommodity {
		return load.Run(ctx)
	}
	result, err := r.cluster.RunBatch(ctx, name, load)
	if err != nil && ctx.Err() == nil {
		// The crash can end a batch job. All of its work counts as lost.
		fmt.Printf("the batch job on %s from %.0f s to %.0f s failed\n", name, e.Start.Seconds(), e.End.Seconds())
	}
	return result, nil
}

func (r *gangRun) crashHost(ctx context.Context) error {
	if !harness.SleepUntil(ctx, r.result.origin.Add(r.plan.crash.Time)) {
		return nil
	}
	job, err := r.cluster.WaitUntilRunning(ctx, getJobName(r.plan.crash.JobIndex))
	if err != nil {
		return err
	}
	agentIndex := r.findAgentIndex(job.Ranks[r.plan.crash.RankIndex].Host)
	r.cluster.agents[agentIndex].stop(syscall.SIGKILL)
	harness.SleepUntil(ctx, time.Now().Add(min(nightplan.RebootTime, r.duration/5)))
	// The agent also starts after ctx has ended, because it removes its predecessor's cgroups.
	if err := r.cluster.startAgent(agentIndex); err != nil {
		return err
	}
	job, err = r.cluster.WaitUntilRunning(ctx, getJobName(r.plan.crash.JobIndex))
	for _, rank := range job.Ranks {
		r.restartedHosts = append(r.restartedHosts, slices.Index(r.hostNames, rank.Host))
	}
	return err
}

// addEvent adds an event to its job, and follows the job's placement.
func (r *gangRun) addEvent(event harness.Event) {
	jobIndex := slices.Index(r.jobIDs, event.Job)
	if jobIndex < 0 {
		return
	}
	job := &r.result.jobs[jobIndex]
	job.events = append(job.events, event)
	hostIndexes := slices.Clone(job.findHosts(event.Time))
	switch {
	case event.Type == "migration_completed":
		hostIndexes[event.Rank] = slices.Index(r.hostNames, event.Host)
		job.curedSeconds += r.plan.getCuredStall(slices.Index(r.hostNames, event.Source), event.Time.Sub(r.result.origin), job.end.Sub(r.result.origin))
	case event.Type == "job_restarted" && jobIndex == r.plan.crash.JobIndex && r.restartedHosts != nil:
		hostIndexes = r.restartedHosts
	default:
		return
	}
	job.placements = append(job.placements, placement{start: event.Time, hostIndexes: hostIndexes})
}
