package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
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

// getReference returns the results under plain mpirun without noise. They are kept for later runs
// of the same model with the same options.
func (b *benchmark) getReference(ctx context.Context) (reference []jobResult, err error) {
	key, err := os.ReadFile(b.model)
	if err != nil {
		return nil, err
	}
	key = fmt.Append(key, b.layout.jobCount, b.layout.rankCount, b.layout.listModelArguments(0, b.duration))
	path := filepath.Join(b.directory, "reference-"+computeDigest(key)[:12]+".json")
	if contents, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) {
		fmt.Println("reference: from", path)
		return reference, errors.Join(err, json.Unmarshal(contents, &reference))
	}
	fmt.Println("reference: plain mpirun on quiet hosts")
	result, err := b.runUnderMPIRun(ctx, "reference", nil)
	if err != nil {
		return nil, err
	}
	contents, err := json.Marshal(result.jobs)
	if err != nil {
		return nil, err
	}
	return result.jobs, os.WriteFile(path, contents, 0o644)
}

// runUnderMPIRun has no zones, so all of episodes run on the CPUs of the ranks.
func (b *benchmark) runUnderMPIRun(ctx context.Context, name string, episodes []episode) (runResult, error) {
	result := runResult{jobs: make([]jobResult, b.layout.jobCount)}
	noise := startNoise(ctx, episodes, time.Now(), func(ctx context.Context, e episode, load harness.Load) (harness.LoadResult, error) {
		load.CPU = b.layout.getReservedCPU(e.hostIndex)
		return load.Run(ctx)
	})
	jobs, ctx := errgroup.WithContext(ctx)
	for index := range result.jobs {
		jobs.Go(func() (err error) {
			result.jobs[index], err = b.runPlainJob(ctx, name, index)
			return err
		})
	}
	jobError := jobs.Wait()
	analytics, noiseError := noise.stop()
	result.analytics = analytics
	return result, errors.Join(jobError, noiseError)
}

func (b *benchmark) runPlainJob(ctx context.Context, name string, jobIndex int) (jobResult, error) {
	directory, err := b.createOutputDirectory(name, jobIndex)
	if err != nil {
		return jobResult{}, err
	}
	var arguments []string
	for rank := range b.layout.rankCount {
		cpu := b.layout.getReservedCPU(jobIndex*b.layout.rankCount + rank)
		arguments = append(arguments, ":", "-n", "1", "taskset", "-c", strconv.Itoa(cpu), b.model)
		arguments = append(arguments, b.layout.listModelArguments(jobIndex, b.duration)...)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, b.mpirun, arguments[1:]...)
	command.Dir, command.Env, command.Stderr = directory, append(os.Environ(), tcpEnvironment...), &stderr
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	pipe, err := command.StdoutPipe()
	if err != nil {
		return jobResult{}, err
	}
	start := time.Now()
	if err := command.Start(); err != nil {
		return jobResult{}, err
	}
	// The wall time ends with the model's last line, which favors mpirun.
	var wallTime time.Duration
	for lines := bufio.NewScanner(pipe); wallTime == 0 && lines.Scan(); {
		fmt.Fprintln(&stdout, lines.Text())
		if bytes.HasPrefix(lines.Bytes(), []byte("done:")) {
			wallTime = time.Since(start)
			time.AfterFunc(finalizeTimeout, cancel)
		}
	}
	if err := command.Wait(); wallTime == 0 {
		return jobResult{}, fmt.Errorf("job %d did not finish under mpirun: %w: %s", jobIndex, err, getTail(stderr.Bytes()))
	}
	return newJobResult(wallTime.Seconds(), stdout.Bytes(), harness.ParseSteps(stderr.String()), directory)
}

func getTail(output []byte) []byte { return output[max(0, len(output)-1000):] }
