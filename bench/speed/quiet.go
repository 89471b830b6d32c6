package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/internal/config"
	"github.com/gang-cluster/gang/internal/mpitest"
	"github.com/gang-cluster/gang/internal/testcluster"
)

// quietCase is a guest that runs alternately under gang and under mpirun over TCP.
type quietCase struct {
	name      string
	guest     string
	arguments []string
	// measuresLaunch selects the time until the guest's result, instead of the time that it prints.
	measuresLaunch bool
}

var quietCases = []quietCase{
	{name: "step", guest: "latency", arguments: []string{"1000"}},
	{name: "launch", guest: "latency", arguments: []string{"1"}, measuresLaunch: true},
	{name: "20000 writes of 100 B", guest: "files", arguments: []string{"20000", "100"}},
	{name: "256 writes of 1 MiB", guest: "files", arguments: []string{"256", "1048576"}},
}

func (b *benchmark) measureQuietRunning(ctx context.Context) error {
	for _, ranksPerHost := range []int{1, 2} {
		subject := map[int]string{1: "across hosts", 2: "within a host"}[ranksPerHost]
		options := testcluster.Options{HostCount: 4 - ranksPerHost, HostCPUCount: ranksPerHost + 1, ReservedCPUCount: ranksPerHost}
		if err := b.runOnCluster(ctx, options, func(cluster *testcluster.Cluster) error {
			cpus, err := b.findRankCPUs(ctx, cluster)
			if err != nil {
				return err
			}
			for _, c := range quietCases {
				if err := b.measureQuietCase(ctx, cluster, cpus, subject, c); err != nil {
					return fmt.Errorf("%s %s: %w", c.name, subject, err)
				}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

func (b *benchmark) measureQuietCase(ctx context.Context, cluster *testcluster.Cluster, cpus []string, subject string, c quietCase) error {
	program, err := b.compileGuest(ctx, "mpicc"+b.mpiSuffix, c.guest)
	if err != nil {
		return err
	}
	guest := append([]string{program}, c.arguments...)
	var gangTimes, mpirunTimes []float64
	for range b.repeatCount {
		gangTime, err := b.runUnderGang(ctx, cluster, c, guest)
		if err != nil {
			return err
		}
		mpirunTime, err := b.runUnderMpirun(ctx, cpus, c, guest)
		if err != nil {
			return err
		}
		gangTimes, mpirunTimes = append(gangTimes, gangTime), append(mpirunTimes, mpirunTime)
	}
	comparison := fmt.Sprintf("mpirun %.5g, ratio of medians %.3f", mpirunTimes, computeMedian(gangTimes)/computeMedian(mpirunTimes))
	printFigure(subject, c.name, "ms", gangTimes, comparison)
	return nil
}

// findRankCPUs returns the CPUs that a job of 2 ranks gets on the idle cluster.
func (b *benchmark) findRankCPUs(ctx context.Context, cluster *testcluster.Cluster) (cpus []string, err error) {
	job, err := cluster.Start(ctx, b.getJobDirectory(), "run", "-n", "2", "--name", jobName, "--", "sleep", "600")
	if err != nil {
		return nil, err
	}
	status, statusErr := cluster.WaitForState(ctx, jobName, "running")
	hosts, hostsErr := cluster.ListHosts(ctx)
	if err := errors.Join(statusErr, hostsErr, job.Signal(syscall.SIGTERM)); err != nil {
		return nil, err
	}
	job.Wait()
	for _, host := range hosts {
		if slices.ContainsFunc(status.Ranks, func(rank testcluster.Rank) bool { return rank.Host == host.Name }) {
			for _, cpu := range host.CPUs[:host.Reserved.CPUsTotal] {
				cpus = append(cpus, strconv.Itoa(cpu))
			}
		}
	}
	if len(cpus) != 2 {
		return nil, fmt.Errorf("the job's hosts reserve CPUs %v, expected 2", cpus)
	}
	return cpus, nil
}

func (b *benchmark) runUnderGang(ctx context.Context, cluster *testcluster.Cluster, c quietCase, guest []string) (milliseconds float64, err error) {
	process, milliseconds, err := b.waitForResult(ctx, cluster.NewCommand(ctx, append([]string{"run", "-n", "2", "--"}, guest...)...), c)
	if err == nil {
		_, err = process.WaitForSuccess()
	}
	return milliseconds, err
}

func (b *benchmark) runUnderMpirun(ctx context.Context, cpus []string, c quietCase, guest []string) (milliseconds float64, err error) {
	// MPICH 4.0.2 can hang in MPI_Finalize over TCP, so mpirun is ended once it has printed the result.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	arguments := []string{"--cpu-list", config.CPUList(b.cpus).String(), "mpirun" + b.mpiSuffix, "-n", "2", "-bind-to", "user:" + strings.Join(cpus, ",")}
	command := exec.CommandContext(ctx, "taskset", append(arguments, guest...)...)
	command.Env = append(os.Environ(), mpitest.ListTCPEnvironment()...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	process, milliseconds, err := b.waitForResult(ctx, command, c)
	if err == nil {
		cancel()
		process.Wait()
	}
	return milliseconds, err
}

// firstWriteClock is an io.Writer that records when it is first written to.
type firstWriteClock chan time.Time

func (c firstWriteClock) Write(data []byte) (int, error) {
	select {
	case c <- time.Now():
	default:
	}
	return len(data), nil
}

func (b *benchmark) waitForResult(ctx context.Context, command *exec.Cmd, c quietCase) (process *testcluster.Process, milliseconds float64, err error) {
	clock, start := make(firstWriteClock, 1), time.Now()
	command.Dir, command.Stdout = b.getJobDirectory(), clock
	if process, err = testcluster.StartProcess(command); err != nil {
		return nil, 0, err
	}
	if err := process.WaitForStdout(ctx, "\n"); err != nil {
		return nil, 0, err
	}
	var seconds float64
	if _, err := fmt.Sscanf(process.GetStdout(), "seconds %g", &seconds); err != nil {
		return nil, 0, fmt.Errorf("parse the guest's output %q: %w", process.GetStdout(), err)
	}
	if c.measuresLaunch {
		seconds = (<-clock).Sub(start).Seconds()
	}
	return process, 1e3 * seconds, nil
}

func computeMedian(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}
