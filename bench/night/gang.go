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

// gangRun is one run of all jobs under gang.
type gangRun struct {
	*benchmark
	name   string
	client harness.Cluster
	// local is nil on separate machines, which make their own outside noise and crash.
	local  *cluster
	result runResult
	// hostNames is by the host indexes of the plan, and jobIDs by job index.
	hostNames, jobIDs []string
	// restartedHosts has each job's placement after the crash.
	restartedHosts [][]int
}

func (b *benchmark) runUnderGang(ctx context.Context, name string) (_ runResult, err error) {
	local := newCluster(b.gang, filepath.Join(b.directory, name), b.layout)
	defer func() { err = errors.Join(err, local.stop()) }()
	if err := local.start(ctx); err != nil {
		return runResult{}, err
	}
	return (&gangRun{benchmark: b, name: name, client: local.Cluster, local: local}).run(ctx)
}

func (r *gangRun) run(ctx context.Context) (runResult, error) {
	r.result = r.newRunResult(r.listEpisodes(r.name))
	err := r.runJobs(ctx)
	events, eventsError := r.client.SaveEvents(context.WithoutCancel(ctx), filepath.Join(r.directory, r.name+"-events.json"))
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
	episodes := slices.DeleteFunc(slices.Clone(r.result.episodes), func(e episode) bool { return r.local == nil && !e.IsCommodity })
	noise := startNoise(ctx, episodes, r.result.origin, r.runLoad)
	if modes[r.name].hasCrash {
		jobs.Go(func() error { return r.followCrash(jobContext) })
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
	command := r.client.NewCommand(ctx, slices.Concat([]string{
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

// findHosts records the first placement. On one machine, it gives the hosts their indexes by that
// placement, so that a rank meets the same noise in every mode until it moves.
func (r *gangRun) findHosts(ctx context.Context) error {
	var jobs []harness.Job
	for index := range r.layout.jobCount {
		job, err := r.client.WaitUntilRunning(ctx, getJobName(index))
		if err != nil {
			return err
		}
		jobs, r.jobIDs = append(jobs, job), append(r.jobIDs, job.ID)
		for _, rank := range job.Ranks {
			if r.local != nil {
				r.hostNames = append(r.hostNames, rank.Host)
			}
		}
	}
	for index := range r.layout.hostCount {
		if name := getHostName(index); !slices.Contains(r.hostNames, name) {
			r.hostNames = append(r.hostNames, name)
		}
	}
	for index, job := range jobs {
		r.result.jobs[index].placements[0].hostIndexes = r.listHostIndexes(job)
	}
	return nil
}

func (r *gangRun) listHostIndexes(job harness.Job) (hostIndexes []int) {
	for _, rank := range job.Ranks {
		hostIndexes = append(hostIndexes, slices.Index(r.hostNames, rank.Host))
	}
	return hostIndexes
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
	result, err := r.client.RunBatch(ctx, name, load)
	if err != nil && ctx.Err() == nil {
		// The crash can end a batch job. All of its work counts as lost.
		fmt.Printf("the batch job on %s from %.0f s to %.0f s failed\n", name, e.Start.Seconds(), e.End.Seconds())
	}
	return result, nil
}

// followCrash crashes a local host, and records where the jobs run once the host has returned.
func (r *gangRun) followCrash(ctx context.Context) error {
	crashTime := r.result.origin.Add(r.plan.crash.Time)
	returnTime := crashTime.Add(min(nightplan.RebootTime, r.duration/5))
	if r.local != nil && harness.SleepUntil(ctx, crashTime) {
		if err := r.crashHost(ctx, returnTime); err != nil {
			return err
		}
	}
	harness.SleepUntil(ctx, returnTime)
	for index := range r.layout.jobCount {
		job, err := r.client.GetJob(ctx, getJobName(index))
		if err != nil {
			return err
		}
		r.restartedHosts = append(r.restartedHosts, r.listHostIndexes(job))
	}
	return nil
}

func (r *gangRun) crashHost(ctx context.Context, returnTime time.Time) error {
	job, err := r.client.WaitUntilRunning(ctx, getJobName(r.plan.crash.JobIndex))
	if err != nil {
		return err
	}
	agentIndex := r.findAgentIndex(job.Ranks[r.plan.crash.RankIndex].Host)
	r.local.agents[agentIndex].stop(syscall.SIGKILL)
	harness.SleepUntil(ctx, returnTime)
	// The agent also starts after ctx has ended, because it removes its predecessor's cgroups.
	return r.local.startAgent(agentIndex)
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
	case event.Type == "job_restarted" && jobIndex < len(r.restartedHosts) && len(r.restartedHosts[jobIndex]) == len(hostIndexes):
		hostIndexes = r.restartedHosts[jobIndex]
	default:
		return
	}
	job.placements = append(job.placements, placement{start: event.Time, hostIndexes: hostIndexes})
}
