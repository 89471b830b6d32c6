package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/base/proctree"
	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

// batchPollInterval keeps `gang jobs` from taking a CPU from the jobs, which have idle priority.
const batchPollInterval = 250 * time.Millisecond

func (b *benchmark) newBatchCommand() *cobra.Command {
	var jobCount, hostCount int
	command := b.newMeasuringCommand("batch", "Start many batch jobs from one job file", func(ctx context.Context) error {
		for range b.repeatCount {
			if err := b.measureBatchRate(ctx, jobCount, hostCount); err != nil {
				return err
			}
		}
		return nil
	})
	command.Flags().IntVar(&jobCount, "jobs", 500, "jobs in the file, each of which runs `true`")
	command.Flags().IntVar(&hostCount, "hosts", 4, "hosts, which divide the CPUs")
	return command
}

// measureBatchRate counts from the start of `gang submit` until every job has succeeded.
func (b *benchmark) measureBatchRate(ctx context.Context, jobCount, hostCount int) (err error) {
	directory, err := os.MkdirTemp(b.directory, "batch-")
	if err != nil {
		return err
	}
	input := filepath.Join(directory, "input")
	file := "jobs:\n" + strings.Repeat("  - {batch: true, command: \"true\"}\n", jobCount)
	if err := errors.Join(os.Mkdir(input, 0o755), os.WriteFile(filepath.Join(input, "jobs.yaml"), []byte(file), 0o644)); err != nil {
		return err
	}
	cluster, err := testcluster.Up(ctx, testcluster.Options{Binary: b.binary, Directory: filepath.Join(directory, "cluster"), HostCount: hostCount, CPUs: b.cpus})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Down()) }()
	initialTimes, err := readClusterTimes(ctx, cluster)
	if err != nil {
		return err
	}
	start := time.Now()
	submitter, err := cluster.Start(ctx, input, "submit", "jobs.yaml")
	if err == nil {
		_, err = submitter.WaitForSuccess()
	}
	submitTime := time.Since(start)
	for succeededCount := 0; err == nil && succeededCount < jobCount; {
		time.Sleep(batchPollInterval)
		var jobs []testcluster.Status
		jobs, err = cluster.ListJobs(ctx)
		succeededCount = 0
		for _, job := range jobs {
			switch job.State {
			case "succeeded":
				succeededCount++
			case "failed":
				err = fmt.Errorf("job %s has failed: %s", job.ID, job.Reason)
			}
		}
	}
	if err != nil {
		return err
	}
	total := time.Since(start).Seconds()
	finalTimes, err := readClusterTimes(ctx, cluster)
	fmt.Printf("%d batch jobs: submitted in %.2f s, succeeded in %.2f s, %.1f jobs/s; CPU ms for each job:", jobCount, submitTime.Seconds(), total, float64(jobCount)/total)
	for _, part := range slices.Sorted(maps.Keys(finalTimes)) {
		fmt.Printf(" %s %.1f", part, (finalTimes[part]-initialTimes[part]).Seconds()*1000/float64(jobCount))
	}
	fmt.Println()
	return err
}

// readClusterTimes returns the CPU times of the manager, the agents, their reaped children, and the clients that have exited.
func readClusterTimes(ctx context.Context, cluster *testcluster.Cluster) (map[string]time.Duration, error) {
	const clockTick = 10 * time.Millisecond
	hosts, hostsErr := cluster.ListHosts(ctx)
	managerPID, managerErr := cluster.GetNodePID("manager-0")
	managerTime, timeErr := readProcessCPUTime(managerPID)
	var usage unix.Rusage
	err := errors.Join(hostsErr, managerErr, timeErr, unix.Getrusage(unix.RUSAGE_CHILDREN, &usage))
	times := map[string]time.Duration{"manager": managerTime, "clients": time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}
	for _, host := range hosts {
		ownTime, timeErr := readProcessCPUTime(host.AgentPID)
		stat, statErr := proctree.ReadStat(host.AgentPID)
		times["agents"] += ownTime
		times["children"] += time.Duration(stat.CPUTicks)*clockTick - ownTime
		err = errors.Join(err, timeErr, statErr)
	}
	return times, err
}
