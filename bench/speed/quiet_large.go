package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

const largeHostCount = 8

var largeFileCases = []fileCase{{"write", 1000, 100}, {"write", 8, mebibyte}, {"read", 8, mebibyte}, {"create", 10, 100}}

// largeJob runs many ranks on a cluster.
type largeJob struct {
	*quietBenchmark
	cluster *testcluster.Cluster
}

func (q *quietBenchmark) measureLargeJob(ctx context.Context) error {
	ticker, tickerErr := q.compileGuest(ctx, "mpicc"+q.mpiSuffix, "ticker")
	files, filesErr := q.compileGuest(ctx, "mpicc"+q.mpiSuffix, "files")
	if err := errors.Join(tickerErr, filesErr); err != nil {
		return err
	}
	run := func(cluster *testcluster.Cluster) error {
		job := largeJob{q, cluster}
		if err := job.measureLifecycle(ctx, ticker); err != nil {
			return err
		}
		return job.measureFiles(ctx, files)
	}
	if q.clusterDirectory != "" {
		return run(&testcluster.Cluster{Options: testcluster.Options{Binary: q.binary, Directory: q.clusterDirectory}})
	}
	ranksPerHost := (q.largeRankCount + largeHostCount - 1) / largeHostCount
	return q.runOnCluster(ctx, testcluster.Options{
		HostCount: largeHostCount, HostCPUCount: ranksPerHost + 2, ReservedCPUCount: ranksPerHost,
		ReservedMemory: fmt.Sprint(128*ranksPerHost, "MiB"),
	}, run)
}

func (j largeJob) getSubject() string { return fmt.Sprint(j.largeRankCount, " ranks") }

func (j largeJob) start(ctx context.Context, directory string, guest []string) (*guestRun, error) {
	arguments := []string{"-n", strconv.Itoa(j.largeRankCount), "--name", jobName, "--memory-per-rank", "128MiB", "--checkpoint-interval", "1h", "--"}
	return startUnderGang(ctx, j.cluster, directory, append(arguments, guest...)...)
}

func (j largeJob) measureLifecycle(ctx context.Context, ticker string) error {
	run, err := j.start(ctx, j.getJobDirectory(), []string{ticker})
	if err != nil {
		return err
	}
	defer run.process.Wait()
	defer func() { _ = run.process.Signal(syscall.SIGTERM) }() // After a failure it has exited.
	if err := run.process.WaitForStdout(ctx, "\n"); err != nil {
		return err
	}
	printFigure(j.getSubject(), "launch", "s", []float64{time.Since(run.startTime).Seconds()}, "")
	var pauses, restarts []float64
	for range j.repeatCount {
		pause, err := j.measurePause(ctx)
		if err != nil {
			return err
		}
		restart, err := j.measureRestart(ctx, run.process)
		if err != nil {
			return err
		}
		pauses, restarts = append(pauses, pause), append(restarts, restart)
	}
	printFigure(j.getSubject(), "pause of a cut", "s", pauses, "")
	printFigure(j.getSubject(), "restart", "s", restarts, "")
	return nil
}

// measurePause takes two checkpoints, because the first after a start reads all memory.
func (j largeJob) measurePause(ctx context.Context) (float64, error) {
	for range 2 {
		if _, err := j.cluster.Run(ctx, "checkpoint", jobName); err != nil {
			return 0, err
		}
	}
	status, err := j.cluster.GetStatus(ctx, jobName)
	if err != nil {
		return 0, err
	}
	return status.Checkpoint.PauseSeconds, nil
}

// measureRestart returns the seconds until the job runs again, and then waits for a further step.
func (j largeJob) measureRestart(ctx context.Context, client *testcluster.Process) (float64, error) {
	startTime := time.Now()
	if _, err := j.cluster.Run(ctx, "restart", jobName); err != nil {
		return 0, err
	}
	seconds := time.Since(startTime).Seconds()
	return seconds, client.WaitForStdout(ctx, fmt.Sprintf("step %d\n", strings.Count(client.GetStdout(), "\n")+1))
}

func (j largeJob) measureFiles(ctx context.Context, program string) error {
	guest := []string{program}
	for _, c := range largeFileCases {
		guest = append(guest, c.listArguments(program)[1:]...)
	}
	directory, err := largeFileCases[2].createDirectory(j.directory)
	if err != nil {
		return err
	}
	result, err := runGuest(ctx, j.start, directory, guest)
	if err != nil {
		return err
	}
	for index, c := range largeFileCases {
		callsPerSecond := 1e3 * float64(j.largeRankCount*c.count) / result.printed[index]
		printFigure(j.getSubject(), c.String(), "ms", result.printed[index:index+1],
			fmt.Sprintf("%.0f operations/s, %.0f MB/s", callsPerSecond, callsPerSecond*float64(c.bytes)/1e6))
	}
	return nil
}
