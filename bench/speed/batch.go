package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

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
	if total := time.Since(start).Seconds(); err == nil {
		fmt.Printf("%d batch jobs: submitted in %.2f s, succeeded in %.2f s, %.1f jobs/s\n", jobCount, submitTime.Seconds(), total, float64(jobCount)/total)
	}
	return err
}
