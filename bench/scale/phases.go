package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/internal/base/retry"
)

// faultDelay separates the request for checkpoints from a fault.
const faultDelay = 200 * time.Millisecond

type benchmark struct {
	cluster
	jobIDs []string
	// savingJobIDs save during the next fault: the first job, and those on the newest selected rack.
	savingJobIDs []string
	// lostHostCount is the number of hosts that were killed.
	lostHostCount int
}

func printQuantiles(name string, seconds []float64) {
	if len(seconds) > 0 {
		fmt.Printf("  %s: p50 %.2f s, max %.2f s, n %d\n", name, harness.GetQuantile(seconds, 0.5), slices.Max(seconds), len(seconds))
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
	rankCounts := slices.Repeat([]int{b.rankCount}, b.jobCount)
	if b.wideRankCount > 0 {
		rankCounts = slices.Insert(rankCounts, 0, b.wideRankCount)
	}
	b.jobIDs = make([]string, len(rankCounts))
	placedSeconds, runningSeconds := make([]float64, len(rankCounts)), make([]float64, len(rankCounts))
	startTime := time.Now()
	var submissions errgroup.Group
	for index := range b.jobIDs {
		submissions.Go(func() error {
			job, err := b.client.SubmitJob(ctx, &gangpb.JobSpec{
				Name: fmt.Sprint("model-", index), CpusPerRank: 1, MemoryBytesPerRank: rankMemoryBytes, NoQueue: true,
				CheckpointInterval: durationpb.New(b.interval), WorkingDirectory: "/job",
				Programs: []*gangpb.Program{{RankCount: uint32(rankCounts[index]), Path: "/model", Arguments: []string{"model", b.stepDuration.String()}}},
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
	b.savingJobIDs = b.jobIDs[:1]
	fmt.Println("launch")
	printQuantiles("placed", placedSeconds)
	printQuantiles("running", runningSeconds)
	return b.printDisturbances(ctx, startTime)
}

// measureSteadyState measures the interval after the one in which all jobs take their first cut.
func (b *benchmark) measureSteadyState(ctx context.Context) error {
	warmUpTime := time.Now()
	time.Sleep(b.interval)
	leader, leaderErr := b.findLeader(ctx)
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
	for _, arguments := range [][]string{{"jobs"}, {"hosts"}, {"hosts", "--json"}, {"status", "model-0"}, {"events"}, {"logs", "model-0"}, {"top"}, {"top", "model-0"}} {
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

// measureRackOutage stops a rack for outageDuration, which the jobs that have enough work at risk wait out.
func (b *benchmark) measureRackOutage(ctx context.Context) error {
	rack, err := b.selectRack(ctx, "outage of a rack")
	if err != nil {
		return err
	}
	return b.measureFault(ctx, func() error {
		err := rack.Process.Signal(syscall.SIGSTOP)
		time.Sleep(b.outageDuration)
		return errors.Join(err, rack.Process.Signal(syscall.SIGCONT), b.waitForHosts(ctx, b.hostCount-b.lostHostCount))
	})
}

// measureRackPause stops a rack until its hosts are evicted.
func (b *benchmark) measureRackPause(ctx context.Context) error {
	rack, err := b.selectRack(ctx, "silent failure of a rack")
	if err != nil {
		return err
	}
	err = b.measureFault(ctx, func() error {
		return errors.Join(rack.Process.Signal(syscall.SIGSTOP), b.waitForHostCount(ctx, gangpb.HostState_HOST_STATE_DOWN, b.lostHostCount+b.rackSize))
	})
	err = errors.Join(err, rack.Process.Signal(syscall.SIGCONT), b.waitForHosts(ctx, b.hostCount-b.lostHostCount))
	// The returned hosts kill their stale ranks.
	time.Sleep(5 * time.Second)
	return err
}

func (b *benchmark) measureRackCrash(ctx context.Context) error {
	rack, err := b.selectRack(ctx, "crash of a rack")
	if err != nil {
		return err
	}
	b.lostHostCount += b.rackSize
	return b.measureFault(ctx, func() error {
		return errors.Join(rack.Process.Kill(), b.waitForHostCount(ctx, gangpb.HostState_HOST_STATE_DOWN, b.lostHostCount))
	})
}

// selectRack returns the local rack that has the most ranks.
func (b *benchmark) selectRack(ctx context.Context, name string) (*exec.Cmd, error) {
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
	jobIDs[rackIndex][b.jobIDs[0]] = true
	b.savingJobIDs = slices.Collect(maps.Keys(jobIDs[rackIndex]))
	return b.racks[rackIndex], nil
}

func (b *benchmark) getRackIndex(rank *gangpb.RankPlacement) (index int) {
	_, _ = fmt.Sscanf(rank.Host, "host-%d", &index) // runRack gives every host such a name.
	return index / b.rackSize
}

func (b *benchmark) measureFailover(ctx context.Context) error {
	leader, err := b.findLeader(ctx)
	if err != nil {
		return err
	}
	fmt.Println("crash of the leader")
	return b.measureFault(ctx, func() error {
		return errors.Join(leader.Process.Kill(), b.waitForHosts(ctx, b.hostCount-b.lostHostCount))
	})
}

// measureFault calls inject while savingJobIDs save a checkpoint, and waits until each has saved one after it.
func (b *benchmark) measureFault(ctx context.Context, inject func() error) error {
	var saves errgroup.Group
	saves.Go(func() error { return b.saveJobs(ctx, b.savingJobIDs) })
	time.Sleep(faultDelay)
	faultTime := time.Now()
	if err := errors.Join(inject(), saves.Wait(), b.saveJobs(ctx, b.savingJobIDs)); err != nil {
		return err
	}
	leader, err := b.findLeader(ctx)
	if err != nil {
		return err
	}
	usage, err := readUsage(leader)
	fmt.Printf("  saved again: %.1f s; leader's peak %d MiB\n", time.Since(faultTime).Seconds(), usage.peakKibibytes>>10)
	return errors.Join(err, b.printDisturbances(ctx, faultTime))
}

func (b *benchmark) saveJobs(ctx context.Context, ids []string) error {
	var saves errgroup.Group
	for _, id := range ids {
		saves.Go(func() error {
			// A job that rolls back aborts the request.
			return retry.Until(ctx, faultDelay, func() (bool, error) {
				_, err := b.client.CheckpointJob(ctx, &gangpb.JobRequest{Job: id})
				return status.Code(err) != codes.Aborted && status.Code(err) != codes.Unavailable, err
			})
		})
	}
	return saves.Wait()
}

// runSoak restarts one job in each checkpoint interval, and prints the nodes' sizes ten times.
func (b *benchmark) runSoak(ctx context.Context) error {
	const sampleCount = 10
	fmt.Println("soak")
	startTime, round := time.Now(), 0
	for sample := range time.Duration(sampleCount) {
		for ; time.Since(startTime) < b.soakDuration*(sample+1)/sampleCount; round++ {
			_, err := b.client.RestartJob(ctx, &gangpb.JobRequest{Job: b.jobIDs[round%len(b.jobIDs)]})
			if err := errors.Join(err, retry.Sleep(ctx, b.interval)); err != nil {
				return err
			}
		}
		fmt.Printf("  round %d: managers %s; racks %s\n", round, formatLargest(b.managers), formatLargest(b.racks))
	}
	return b.printDisturbances(ctx, startTime)
}

// formatLargest omits the processes that were killed.
func formatLargest(processes []*exec.Cmd) string {
	var largest processUsage
	for _, process := range processes {
		usage, _ := readUsage(process)
		largest.anonymousKibibytes, largest.descriptorCount = max(largest.anonymousKibibytes, usage.anonymousKibibytes), max(largest.descriptorCount, usage.descriptorCount)
	}
	return fmt.Sprintf("at most %d MiB and %d descriptors", largest.anonymousKibibytes>>10, largest.descriptorCount)
}

// printDisturbances prints how long after startTime each event occurred that a steady state lacks.
func (b *benchmark) printDisturbances(ctx context.Context, startTime time.Time) error {
	events, err := b.listEvents(ctx, startTime)
	for _, eventType := range []string{
		gangpb.EventLeaderElected, gangpb.EventOutageEnded, gangpb.EventHostFailed, gangpb.EventJobRestarted, gangpb.EventJobRecovered,
		gangpb.EventJobHeld, gangpb.EventCheckpointAborted, gangpb.EventStragglerDetected,
	} {
		printEventTimes(eventType, events[eventType], func(event *gangpb.Event) float64 { return event.Time.AsTime().Sub(startTime).Seconds() })
	}
	return err
}
