package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

// faultPeriod is how long the consequences of a fault are observed. It exceeds every failure timeout.
const faultPeriod = 15 * time.Second

type benchmark struct {
	cluster
	jobIDs []string
}

func printQuantiles(name string, seconds []float64) {
	if len(seconds) > 0 {
		fmt.Printf("  %s: p50 %.3f s, p99 %.3f s, %d samples\n", name, harness.GetQuantile(seconds, 0.5), harness.GetQuantile(seconds, 0.99), len(seconds))
	}
}

func printEventTimes(name string, events []*gangpb.Event, getSeconds func(*gangpb.Event) float64) {
	var seconds []float64
	for _, event := range events {
		seconds = append(seconds, getSeconds(event))
	}
	printQuantiles(name, seconds)
}

// measureLaunch submits all jobs at once. The times include the upload of the input to two hosts.
func (b *benchmark) measureLaunch(ctx context.Context) error {
	inputDirectory, err := os.MkdirTemp("", "input")
	if err != nil {
		return err
	}
	defer os.Remove(inputDirectory)
	// The agents' start-up is not part of the measurement.
	time.Sleep(5 * time.Second)
	b.jobIDs = make([]string, b.jobCount)
	placedSeconds, runningSeconds := make([]float64, b.jobCount), make([]float64, b.jobCount)
	startTime := time.Now()
	var submissions errgroup.Group
	for index := range b.jobIDs {
		submissions.Go(func() error {
			job, err := b.client.SubmitJob(ctx, &gangpb.JobSpec{
				Name: fmt.Sprint("model-", index), CpusPerRank: 1, MemoryBytesPerRank: rankMemoryBytes, NoQueue: true,
				CheckpointInterval: durationpb.New(b.interval), WorkingDirectory: "/job",
				Programs: []*gangpb.Program{{RankCount: uint32(b.rankCount), Path: "/model", Arguments: []string{"model", b.stepDuration.String()}}},
			}, client.SubmitOptions{InputDirectory: inputDirectory})
			if err != nil {
				return err
			}
			if len(job.Ranks) == 0 {
				return fmt.Errorf("job %s was not placed: %s", job.Id, job.Reason)
			}
			b.jobIDs[index], placedSeconds[index] = job.Id, time.Since(startTime).Seconds()
			followCtx, stopFollowing := context.WithCancel(ctx)
			defer stopFollowing()
			_, err = b.client.FollowJob(followCtx, job.Id, func(job *gangpb.Job) {
				if job.State == gangpb.JobState_JOB_STATE_RUNNING && followCtx.Err() == nil {
					runningSeconds[index] = time.Since(startTime).Seconds()
					stopFollowing()
				}
			})
			if runningSeconds[index] == 0 {
				return errors.Join(fmt.Errorf("job %s never ran", job.Id), err)
			}
			return nil
		})
	}
	if err := submissions.Wait(); err != nil {
		return err
	}
	fmt.Println("launch")
	printQuantiles("placed", placedSeconds)
	printQuantiles("running", runningSeconds)
	return b.printDisturbances(ctx, startTime)
}

// measureSteadyState measures the interval after the one in which all jobs take their first cut.
func (b *benchmark) measureSteadyState(ctx context.Context) error {
	warmUpTime := time.Now()
	time.Sleep(b.interval)
	leader, leaderErr := b.findLeader()
	if leaderErr != nil {
		return leaderErr
	}
	startTime := time.Now()
	before, beforeErr := readUsage(leader)
	time.Sleep(b.interval)
	after, afterErr := readUsage(leader)
	events, eventsErr := b.listEvents(ctx, startTime)
	if err := errors.Join(beforeErr, afterErr, eventsErr); err != nil {
		return err
	}
	commits := events[gangpb.EventCheckpointCommitted]
	fmt.Printf("steady state\n  leader: %.3f cores, peak %d MiB, %d KiB written to disk for %d commits\n",
		float64(after.cpuTime-before.cpuTime)/float64(b.interval), after.peakKibibytes>>10, (after.diskWritten-before.diskWritten)>>10, len(commits))
	for _, name := range []string{"pause_seconds", "duration_seconds"} {
		printEventTimes("cut "+name, commits, func(event *gangpb.Event) float64 { return event.Numbers[name] })
	}
	return b.printDisturbances(ctx, warmUpTime)
}

func (b *benchmark) measureReads(ctx context.Context) error {
	fmt.Println("read commands")
	for _, arguments := range [][]string{{"jobs"}, {"hosts"}, {"hosts", "--json"}, {"status", b.jobIDs[0]}, {"events"}, {"logs", b.jobIDs[0]}} {
		var seconds []float64
		for range 5 {
			startTime := time.Now()
			if err := exec.CommandContext(ctx, b.gangPath, append(arguments, "--config", b.getConfigPath())...).Run(); err != nil {
				return fmt.Errorf("run gang %v: %w", arguments, err)
			}
			seconds = append(seconds, time.Since(startTime).Seconds())
		}
		printQuantiles(fmt.Sprint(arguments), seconds)
	}
	return nil
}

func (b *benchmark) measureRackPause(ctx context.Context) error {
	rack, err := b.measureRackFault(ctx, "pause of a rack", syscall.SIGSTOP)
	if err != nil {
		return err
	}
	err = errors.Join(rack.Process.Signal(syscall.SIGCONT), b.waitForHosts(ctx, b.hostCount))
	// The returned hosts kill their stale ranks.
	time.Sleep(5 * time.Second)
	return err
}

func (b *benchmark) measureRackCrash(ctx context.Context) error {
	_, err := b.measureRackFault(ctx, "crash of a rack", syscall.SIGKILL)
	return err
}

// measureRackFault sends signal to the local rack that has the most ranks.
func (b *benchmark) measureRackFault(ctx context.Context, name string, signal syscall.Signal) (*exec.Cmd, error) {
	rankCounts, jobIDs := make([]int, b.hostCount/b.rackSize), map[int]map[string]bool{}
	for _, id := range b.jobIDs {
		job, err := b.client.GetJob(ctx, &gangpb.JobRequest{Job: id})
		if err != nil || len(job.Ranks) == 0 {
			return nil, errors.Join(fmt.Errorf("job %s has no ranks before the %s", id, name), err)
		}
		for _, rank := range append(job.Ranks, &gangpb.RankPlacement{Host: job.Coordinator}) {
			index := b.getRackIndex(rank)
			if rankCounts[index]++; jobIDs[index] == nil {
				jobIDs[index] = map[string]bool{}
			}
			jobIDs[index][id] = true
		}
	}
	rackIndex := slices.Index(rankCounts, slices.Max(rankCounts[:len(b.racks)]))
	fmt.Printf("%s: %d hosts with ranks or coordinators of %d jobs\n", name, b.rackSize, len(jobIDs[rackIndex]))
	return b.racks[rackIndex], b.measureFault(ctx, b.racks[rackIndex], signal)
}

func (b *benchmark) getRackIndex(rank *gangpb.RankPlacement) (index int) {
	_, _ = fmt.Sscanf(rank.Host, "host-%d", &index) // runRack gives every host such a name.
	return index / b.rackSize
}

func (b *benchmark) measureFailover(ctx context.Context) error {
	leader, err := b.findLeader()
	if err != nil {
		return err
	}
	fmt.Println("crash of the leader")
	return errors.Join(b.measureFault(ctx, leader, syscall.SIGKILL), b.waitForHosts(ctx, b.hostCount-b.rackSize))
}

func (b *benchmark) measureFault(ctx context.Context, process *exec.Cmd, signal syscall.Signal) error {
	faultTime := time.Now()
	if err := process.Process.Signal(signal); err != nil {
		return err
	}
	time.Sleep(faultPeriod)
	if err := testcluster.WaitUntil(ctx, "all jobs run", func() (bool, error) {
		reply, err := b.client.ListJobs(ctx, &gangpb.ListJobsRequest{})
		return !slices.ContainsFunc(reply.GetJobs(), func(job *gangpb.Job) bool { return job.State != gangpb.JobState_JOB_STATE_RUNNING }), err
	}); err != nil {
		return err
	}
	return b.printDisturbances(ctx, faultTime)
}

// printDisturbances prints how long after startTime each event occurred that a steady state lacks.
func (b *benchmark) printDisturbances(ctx context.Context, startTime time.Time) error {
	events, err := b.listEvents(ctx, startTime)
	for _, eventType := range []string{
		gangpb.EventLeaderElected, gangpb.EventHostFailed, gangpb.EventJobRestarted, gangpb.EventJobRecovered,
		gangpb.EventJobHeld, gangpb.EventCheckpointAborted, gangpb.EventStragglerDetected,
	} {
		printEventTimes(eventType, events[eventType], func(event *gangpb.Event) float64 { return event.Time.AsTime().Sub(startTime).Seconds() })
	}
	return err
}
