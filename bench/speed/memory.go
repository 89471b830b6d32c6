package main

import (
	"context"
	"fmt"
	"math"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/testcluster"
)

const (
	jobName = "speed"
	// warmUpCount checkpoints precede the measured ones. They are reported separately, because they
	// store the whole image and decide which memory is tracked.
	warmUpCount = 2
	// overheadMebibytes is added to a rank's memory limit for MPI and page tables.
	overheadMebibytes = 256
)

// memoryRun is a job of two ranks, on two of three hosts. Only rank 0 is large.
type memoryRun struct {
	*benchmark
	memoryCase
	limits  roofline
	cluster *testcluster.Cluster
	job     *testcluster.Process

	quiet, warmUps, checkpoints, migrations []window
	saved                                   []*testcluster.Checkpoint
	moves                                   []testcluster.Event
	crashTimes                              []time.Time
}

func (b *benchmark) measureMemoryCases(ctx context.Context) error {
	program, err := b.compileGuest(ctx, "mpicc"+b.mpiSuffix, "memory")
	if err != nil {
		return err
	}
	return b.forEachMemoryCase(func(c memoryCase) error {
		limits, err := measureRoofline(b.directory)
		if err != nil {
			return err
		}
		size := fmt.Sprintf("%dMiB", c.mebibytes+overheadMebibytes)
		options := testcluster.Options{
			HostCount: 3, HostCPUCount: 2, ReservedCPUCount: 1, ReservedMemory: size,
			ExtraArguments: []string{"--staging-memory", size},
		}
		return b.runOnCluster(ctx, options, func(cluster *testcluster.Cluster) (err error) {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			r := &memoryRun{benchmark: b, memoryCase: c, limits: limits, cluster: cluster}
			arguments := []string{"run", "-n", "2", "--name", jobName, "--memory-per-rank", size, "--checkpoint-interval", "1h", "--mitigation", "off", "--", program}
			if r.job, err = cluster.Start(ctx, b.getJobDirectory(), append(arguments, c.listArguments()...)...); err != nil {
				return err
			}
			return r.measure(ctx)
		})
	})
}

func (r *memoryRun) measure(ctx context.Context) error {
	if err := r.warmUp(ctx); err != nil {
		return err
	}
	phases := map[string]func(context.Context) error{"checkpoint": r.runCheckpoints, "migration": r.runMigrations, "crash": r.runCrashes}
	for _, name := range r.phases {
		if phases[name] == nil {
			return fmt.Errorf("--phases has %q, expected checkpoint, migration or crash", name)
		}
		if err := phases[name](ctx); err != nil {
			return err
		}
	}
	if err := r.job.Signal(syscall.SIGUSR1); err != nil {
		return err
	}
	result, err := r.job.WaitForSuccess()
	if err != nil {
		return err
	}
	steps, err := parseTimeline(result.Stdout)
	if err != nil {
		return err
	}
	fmt.Printf("%-16v %v\n", r.memoryCase, r.limits)
	r.printCheckpoints(steps)
	r.printMigrations(steps)
	r.printCrashes(steps)
	return nil
}

func (r *memoryRun) takeCheckpoint(ctx context.Context) error {
	_, err := r.cluster.Run(ctx, "checkpoint", jobName)
	return err
}

func (r *memoryRun) warmUp(ctx context.Context) (err error) {
	if err := r.job.WaitForStdout(ctx, "ready"); err != nil {
		return err
	}
	// The job's first cut is automatic.
	if _, err := r.cluster.WaitForStatus(ctx, jobName, func(status testcluster.Status) bool { return status.Checkpoint != nil }); err != nil {
		return err
	}
	if r.warmUps, err = r.repeatWindow(ctx, warmUpCount, func() error { return r.takeCheckpoint(ctx) }); err != nil {
		return err
	}
	r.quiet, err = r.runQuietWindows(ctx)
	return err
}

func (r *memoryRun) runCheckpoints(ctx context.Context) (err error) {
	r.checkpoints, err = r.repeatWindow(ctx, r.repeatCount, func() error {
		if err := r.takeCheckpoint(ctx); err != nil {
			return err
		}
		status, err := r.cluster.GetStatus(ctx, jobName)
		r.saved = append(r.saved, status.Checkpoint)
		return err
	})
	return err
}

// runMigrations moves rank 0 to the free host and back, with a checkpoint after each move.
func (r *memoryRun) runMigrations(ctx context.Context) error {
	for range r.repeatCount {
		move, err := r.runWindow(ctx, func() error {
			_, err := r.cluster.Run(ctx, "migrate", jobName, "0")
			return err
		})
		if err != nil {
			return err
		}
		r.migrations = append(r.migrations, move)
		if _, err := r.runWindow(ctx, func() error { return r.takeCheckpoint(ctx) }); err != nil {
			return err
		}
	}
	events, err := r.cluster.ListEvents(ctx, jobName)
	r.moves = testcluster.FilterEvents(events, gangpb.EventMigrationCompleted)
	return err
}

// runCrashes kills the host of rank 0 after a checkpoint, and starts it again after the restart.
func (r *memoryRun) runCrashes(ctx context.Context) error {
	_, err := r.repeatWindow(ctx, r.repeatCount, func() error {
		if err := r.takeCheckpoint(ctx); err != nil {
			return err
		}
		status, err := r.cluster.GetStatus(ctx, jobName)
		if err != nil {
			return err
		}
		r.crashTimes = append(r.crashTimes, time.Now())
		if err := r.cluster.KillNode(ctx, status.Ranks[0].Host); err != nil {
			return err
		}
		if _, err := r.cluster.WaitForRestart(ctx, jobName, status.Incarnation); err != nil {
			return err
		}
		nodes := *r.cluster
		nodes.CPUs = r.cpus
		return nodes.Revive(ctx)
	})
	return err
}

func (r *memoryRun) printFigure(name, unit string, values []float64, format string, arguments ...any) {
	if len(values) > 0 {
		printFigure(r.String(), name, unit, values, fmt.Sprintf(format, arguments...))
	}
}

func (r *memoryRun) printCheckpoints(steps timeline) {
	_, quietLoss := steps.measureLoss(r.quiet[1], r.quiet[0])
	_, warmUpLosses := steps.measureLosses(r.warmUps, r.quiet[0])
	pauses, losses := steps.measureLosses(r.checkpoints, r.quiet[0])
	var storedRatios, rates []float64
	for _, saved := range r.saved {
		storedRatios = append(storedRatios, float64(saved.StoredBytes)/r.getDirtyBytes())
		seconds := saved.CommitTime.Sub(saved.CutTime).Seconds() - saved.PauseSeconds
		rates = append(rates, math.Round(float64(saved.StoredBytes)/seconds/1e6))
	}
	r.printFigure("warm-up time lost", "ms", warmUpLosses, "")
	r.printFigure("checkpoint pause", "ms", pauses, "copy of the changed bytes %.1f", 1e3*r.getDirtyBytes()/r.limits.copyRate)
	r.printFigure("checkpoint time lost", "ms", losses, "without a checkpoint %.1f", quietLoss)
	r.printFigure("stored / changed bytes", "", storedRatios, "changed %.1f MiB", r.getDirtyBytes()/mebibyte)
	r.printFigure("replication", "MB/s", rates, "link, or disk for two copies %.0f", min(r.limits.linkRate, r.limits.diskRate/2)/1e6)
}

func (r *memoryRun) printMigrations(steps timeline) {
	blackouts, losses := steps.measureLosses(r.migrations, r.quiet[0])
	var durations, sizes []float64
	for _, move := range r.moves {
		durations = append(durations, math.Round(1e3*move.Numbers["duration_seconds"]))
		sizes = append(sizes, math.Round(10*move.Numbers["blackout_bytes"]/mebibyte)/10)
	}
	transferTime := 1e3 * r.getDirtyBytes() / r.limits.linkRate
	r.printFigure("migration blackout", "ms", blackouts, "T %.1f, target %.1f", transferTime, 25+1.2*transferTime)
	r.printFigure("migration time lost", "ms", losses, "")
	r.printFigure("sent in the blackout", "MiB", sizes, "changing %.1f", r.getDirtyBytes()/mebibyte)
	r.printFigure("migration duration", "ms", durations, "the image on the link %.0f", 1e3*r.getBytes()/r.limits.linkRate)
}

func (r *memoryRun) printCrashes(steps timeline) {
	var recoveryTimes []float64
	for _, crashTime := range r.crashTimes {
		recoveryTimes = append(recoveryTimes, toMilliseconds(steps[steps.findStep(crashTime)].Sub(crashTime)))
	}
	transferTime := 1e3 * r.getBytes() / r.limits.linkRate
	r.printFigure("crash to next step", "ms", recoveryTimes, "T %.0f, target %.0f", transferTime, 3000+transferTime)
}
