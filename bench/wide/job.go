package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/bench/internal/nodes"
)

const (
	jobName = "wide"
	// settlingStepCount steps follow each operation.
	settlingStepCount = 8
)

// benchmark is one node's state. Only node 0 runs the job.
type benchmark struct {
	options
	client harness.Cluster
	peers  nodes.Group
	cpus   []int

	output modelOutput
	// stepSeconds is the median of the undisturbed steps.
	stepSeconds    float64
	phases         []phase
	hasNamedVictim bool
}

// phase is an operation that the benchmark has timed.
type phase struct {
	name       string
	start, end time.Time
}

func (b *benchmark) measureJob(ctx context.Context) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer func() { err = errors.Join(err, b.reportEvents(context.WithoutCancel(ctx))) }()
	// An agent with ranks would stop only after a handover. A job that has ended cannot be canceled.
	defer func() {
		cancel() // The ranks that outlive their peers print errors.
		_, _ = b.client.Run(context.WithoutCancel(ctx), "cancel", jobName)
	}()
	idleMebibytes := b.readOverheadMebibytes(ctx)
	if err := b.measureLaunch(ctx); err != nil {
		return err
	}
	for _, name := range []string{"first_checkpoint", "checkpoint"} {
		if err := b.measureCommand(ctx, name, "checkpoint", jobName); err != nil {
			return err
		}
	}
	if b.controlAddress == "" {
		fmt.Printf("memory: %.1f MiB for each rank, besides the model\n", (b.readOverheadMebibytes(ctx)-idleMebibytes)/float64(b.rankCount))
	}
	if err := b.measureCommand(ctx, "move", "migrate", jobName, strconv.Itoa(b.rankCount/2)); err != nil {
		return err
	}
	if err := b.measureCommand(ctx, "last_checkpoint", "checkpoint", jobName); err != nil {
		return err
	}
	if err := b.measureCommand(ctx, "restart", "restart", jobName); err != nil {
		return err
	}
	if b.controlAddress != "" {
		if err := b.measurePowerLoss(ctx); err != nil {
			return err
		}
	}
	log, err := b.client.Run(ctx, "logs", jobName)
	if err != nil {
		return err
	}
	stepCount, err := verifyLog(string(log), b.rankCount)
	if err == nil {
		fmt.Printf("verified %d steps of %d ranks\n", stepCount, b.rankCount)
	}
	return err
}

func (b *benchmark) runPhase(name string, operation func() error) (phase, error) {
	stopProfiler, err := b.startProfiler(name)
	if err != nil {
		return phase{}, err
	}
	defer stopProfiler()
	userBefore, kernelBefore := readBusySeconds(b.cpus)
	timed := phase{name: name, start: time.Now()}
	err = operation()
	timed.end = time.Now()
	b.phases = append(b.phases, timed)
	if user, kernel := readBusySeconds(b.cpus); b.controlAddress == "" {
		user, kernel, factor := user-userBefore, kernel-kernelBefore, 1000/float64(b.rankCount)
		fmt.Printf("%s: %.0f ms of CPU time for each rank, %.0f of them in the kernel; %.0f%% idle\n", name, (user+kernel)*factor, kernel*factor,
			100-100*(user+kernel)/float64(len(b.cpus))/timed.end.Sub(timed.start).Seconds())
	}
	return timed, err
}

func (b *benchmark) startJob(ctx context.Context) (err error) {
	command := b.client.NewCommand(ctx, "run", "-n", strconv.Itoa(b.rankCount), "-ppn", strconv.Itoa(b.ranksPerVM), "--name", jobName,
		"--memory-per-rank", fmt.Sprint(rankMebibytes, "MiB"), "--mitigation", "off", b.model)
	stdout, err := command.StdoutPipe()
	command.Dir, command.Stderr = filepath.Join(b.dataDirectory, "run"), command.Stdout
	if err = errors.Join(err, os.Mkdir(command.Dir, 0o755)); err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	go func() {
		b.output.readLines(stdout)
		_ = command.Wait() // waitForSteps reports an early end.
	}()
	return nil
}

func (b *benchmark) measureLaunch(ctx context.Context) error {
	launch, err := b.runPhase("launch", func() error {
		startTime := time.Now()
		err := b.startJob(ctx)
		if err == nil {
			_, err = b.output.waitForSteps(ctx, startTime, 1)
		}
		return err
	})
	if err != nil {
		return err
	}
	steps, err := b.output.waitForSteps(ctx, launch.end, settlingStepCount)
	if err != nil {
		return err
	}
	b.stepSeconds = harness.GetQuantile(steps.ListSeconds(), 0.5)
	fmt.Printf("launch: %.2f s until the end of the first step; then %.3f s a step\n", steps[0].Sub(launch.start).Seconds(), b.stepSeconds)
	job, err := b.client.GetJob(ctx, jobName)
	if err != nil {
		return err
	}
	b.output.mu.Lock()
	defer b.output.mu.Unlock()
	printHostTimes("all ranks of a host in main", job, b.output.mainTimes, launch.start)
	printHostTimes("all ranks of a host past MPI_Init", job, b.output.initializedTimes, launch.start)
	return nil
}

// measureCommand prints the command's duration, and the longest step beyond the median.
func (b *benchmark) measureCommand(ctx context.Context, name string, arguments ...string) error {
	timed, err := b.runPhase(name, func() error {
		_, err := b.client.Run(ctx, arguments...)
		return err
	})
	if err != nil {
		return err
	}
	return b.reportStall(ctx, timed)
}

func (b *benchmark) reportStall(ctx context.Context, timed phase) error {
	steps, err := b.output.waitForSteps(ctx, timed.end, settlingStepCount)
	if err != nil {
		return err
	}
	previousIndex := len(steps.GetRange(time.Time{}, timed.start)) - 1
	stallSeconds := slices.Max(steps[max(previousIndex, 0):].ListSeconds()) - b.stepSeconds
	fmt.Printf("%s: %.2f s; the job stalled for %.2f s\n", timed.name, timed.end.Sub(timed.start).Seconds(), stallSeconds)
	return nil
}

func (b *benchmark) measurePowerLoss(ctx context.Context) error {
	before, err := b.client.GetJob(ctx, jobName)
	if err != nil {
		return err
	}
	timed, err := b.runPhase("power_loss", func() error {
		b.hasNamedVictim = true
		if _, err := nodes.BroadcastValue(b.peers, before.Ranks[len(before.Ranks)/2].Host); err != nil {
			return err
		}
		// The host needs a moment to receive that, and no step ends without it.
		_, err := b.output.waitForSteps(ctx, time.Now().Add(2*time.Second), 1)
		return err
	})
	if err != nil {
		return err
	}
	return b.reportStall(ctx, timed)
}
