package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

// finalizeTimeout ends an mpirun whose model has finished: MPICH 4.0 can hang in MPI_Finalize over TCP.
const finalizeTimeout = 2 * time.Second

var tcpEnvironment = []string{
	"UCX_TLS=tcp,self", "UCX_NET_DEVICES=lo", "FI_PROVIDER=tcp", "FI_TCP_IFACE=lo", "MPIR_CVAR_CH4_NETMOD=ofi",
	"MPIR_CVAR_NOLOCAL=1", "HWLOC_COMPONENTS=-gl,-opencl", "HWLOC_PLUGINS_PATH=/nonexistent",
}

// runUnderMPIRun has no zones, so all of episodes run on the CPUs of the ranks.
func (b *benchmark) runUnderMPIRun(ctx context.Context, name string, stepCount int, episodes []episode) (result runResult, err error) {
	result = b.newRunResult(episodes)
	noise := startNoise(ctx, episodes, result.origin, b.runOnReservedCPU)
	jobs, ctx := errgroup.WithContext(ctx)
	for index := range result.jobs {
		jobs.Go(func() error {
			directory, err := b.createOutputDirectory(name, index)
			if err != nil {
				return err
			}
			return b.runPlainJob(ctx, &result.jobs[index], directory, b.layout.listModelArguments(index, stepCount))
		})
	}
	jobError := jobs.Wait()
	result.noise, err = noise.stop()
	return result, errors.Join(jobError, err)
}

func (b *benchmark) runOnReservedCPU(ctx context.Context, e episode, load harness.Load) (harness.LoadResult, error) {
	load.CPU = b.layout.reservedCPUs[e.HostIndex]
	return load.Run(ctx)
}

// newMPIRunCommand returns a command that runs one rank of the model on each of cpus.
func (b *benchmark) newMPIRunCommand(ctx context.Context, cpus []int, directory string, modelArguments []string) *exec.Cmd {
	var arguments []string
	for _, cpu := range cpus {
		arguments = append(arguments, ":", "-n", "1", "taskset", "--cpu-list", strconv.Itoa(cpu), b.model)
		arguments = append(arguments, modelArguments...)
	}
	arguments[0] = b.mpirun
	command := newCommand(ctx, b.layout.poolCPUs, arguments...)
	command.Dir, command.Env = directory, append(os.Environ(), tcpEnvironment...)
	return command
}

func (b *benchmark) runPlainJob(ctx context.Context, job *jobResult, directory string, modelArguments []string) error {
	var cpus []int
	for _, hostIndex := range job.placements[0].hostIndexes {
		cpus = append(cpus, b.layout.reservedCPUs[hostIndex])
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := b.newMPIRunCommand(ctx, cpus, directory, modelArguments)
	command.Stderr = &stderr
	pipe, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	job.start = time.Now()
	if err := command.Start(); err != nil {
		return err
	}
	// The wall time ends with the model's last line, which favors mpirun.
	for lines := bufio.NewScanner(pipe); job.end.IsZero() && lines.Scan(); {
		fmt.Fprintln(&stdout, lines.Text())
		if bytes.HasPrefix(lines.Bytes(), []byte("done:")) {
			job.end = time.Now()
			time.AfterFunc(finalizeTimeout, cancel)
		}
	}
	if err := command.Wait(); job.end.IsZero() {
		return fmt.Errorf("the job in %s did not finish under mpirun: %w: %s", directory, err, harness.GetTail(stderr.Bytes()))
	}
	return job.readOutput(stdout.Bytes(), stderr.Bytes(), directory)
}
