package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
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

	quiet, warmUps, checkpoints, migrations []trial
	saved                                   []*testcluster.Checkpoint
	moves, firstEvents                      []testcluster.Event
	crashTimes                              []time.Time
	// agentTimes has one entry before each measured checkpoint, and one after the last.
	agentTimes []agentTimes
	// steadyStates has one entry for the start, and one for the end of each phase.
	steadyStates []steadyState
}

func (b *benchmark) measureMemoryCases(ctx context.Context) error {
	program, err := b.compileGuest(ctx, "mpicc"+b.mpiSuffix, "memory")
	if err != nil {
		return err
	}
	if b.clusterDirectory != "" {
		// Other machines receive the program as input.
		if err := os.Rename(program, filepath.Join(b.getJobDirectory(), "memory")); err != nil {
			return err
		}
		program = "./memory"
	}
	return b.forEachMemoryCase(func(c memoryCase) error {
		limits, err := measureRoofline(b.directory, 2*int(c.getDirtyBytes()))
		if err != nil {
			return err
		}
		size := fmt.Sprintf("%dMiB", c.mebibytes+overheadMebibytes)
		options := testcluster.Options{
			HostCount: 3, HostCPUCount: b.hostCPUCount, ReservedCPUCount: 1, ReservedMemory: size,
			ExtraArguments: []string{"--staging-memory", fmt.Sprintf("%dMiB", (c.mebibytes+overheadMebibytes)*b.stagingPercent/100)},
		}
		if b.linkMegabits > 0 {
			limits.linkRate = b.linkMegabits * 1e6 / 8
			options.ExtraArguments = append(options.ExtraArguments, "--storage-bandwidth", fmt.Sprintf("%.0fB", limits.linkRate))
		}
		run := func(cluster *testcluster.Cluster) (err error) {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			r := &memoryRun{benchmark: b, memoryCase: c, limits: limits, cluster: cluster}
			arguments := []string{"run", "-n", "2", "--name", jobName, "--memory-per-rank", size, "--checkpoint-interval", "1h", "--mitigation", "off", "--", program}
			if r.job, err = cluster.Start(ctx, b.getJobDirectory(), append(arguments, c.listArguments()...)...); err != nil {
				return err
			}
			return r.measure(ctx)
		}
		if b.clusterDirectory != "" {
			return run(&testcluster.Cluster{Options: testcluster.Options{Binary: b.binary, Directory: b.clusterDirectory}})
		}
		return b.runOnCluster(ctx, options, run)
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
		if err := r.recordSteadyState(ctx, "after "+name); err != nil {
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
	return r.printSteadyStates(ctx, steps)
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
	if r.warmUps, err = r.runTrials(ctx, warmUpCount, nil, func() error { return r.takeCheckpoint(ctx) }); err != nil {
		return err
	}
	if r.firstEvents, err = r.cluster.ListEvents(ctx, jobName); err != nil {
		return err
	}
	return r.recordSteadyState(ctx, "after the start")
}

func (r *memoryRun) runCheckpoints(ctx context.Context) (err error) {
	if r.quiet, err = r.runTrials(ctx, 1, nil, doNothing); err != nil {
		return err
	}
	r.checkpoints, err = r.runTrials(ctx, r.checkpointCount, nil, func() error {
		if err := errors.Join(r.recordAgentTimes(ctx), r.takeCheckpoint(ctx)); err != nil {
			return err
		}
		status, err := r.cluster.GetStatus(ctx, jobName)
		r.saved = append(r.saved, status.Checkpoint)
		return err
	})
	return errors.Join(err, r.recordAgentTimes(ctx))
}

// runMigrations moves rank 0 to the free host and back, with a checkpoint before each move.
func (r *memoryRun) runMigrations(ctx context.Context) (err error) {
	r.migrations, err = r.runTrials(ctx, r.repeatCount, func() error { return r.takeCheckpoint(ctx) }, func() error {
		_, err := r.cluster.Run(ctx, "migrate", jobName, "0")
		return err
	})
	if err != nil {
		return err
	}
	events, err := r.cluster.ListEvents(ctx, jobName)
	r.moves = testcluster.FilterEvents(events, gangpb.EventMigrationCompleted)
	return err
}

func (r *memoryRun) runCrashes(ctx context.Context) (err error) {
	for index := 0; index < r.repeatCount && err == nil; index++ {
		if _, err = r.runWindow(ctx, func() error { return r.takeCheckpoint(ctx) }); err == nil {
			_, err = r.runWindow(ctx, func() error { return r.crashHost(ctx) })
		}
	}
	return err
}

// crashHost kills the host of rank 0, and starts it again after the restart.
func (r *memoryRun) crashHost(ctx context.Context) error {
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
	nodes := &testcluster.Cluster{Options: r.cluster.Options}
	nodes.CPUs = r.cpus
	return nodes.Revive(ctx)
}

func (r *memoryRun) printFigure(name, unit string, values []float64, format string, arguments ...any) {
	if len(values) > 0 {
		printFigure(r.String(), name, unit, values, fmt.Sprintf(format, arguments...))
	}
}

func (r *memoryRun) printCheckpoints(steps timeline) {
	quiet, warmUp, lost := steps.measureLosses(r.quiet), steps.measureLosses(r.warmUps), steps.measureLosses(r.checkpoints)
	var storedRatios, rates []float64
	for _, saved := range r.saved {
		storedRatios = append(storedRatios, float64(saved.StoredBytes)/r.getDirtyBytes())
		seconds := saved.CommitTime.Sub(saved.CutTime).Seconds() - saved.PauseSeconds
		rates = append(rates, math.Round(float64(saved.StoredBytes)/seconds/1e6))
	}
	var firstPauses, firstSizes, firstDurations []float64
	for _, event := range testcluster.FilterEvents(r.firstEvents, gangpb.EventCheckpointCommitted) {
		firstPauses = append(firstPauses, math.Round(1e3*event.Numbers["pause_seconds"]))
		firstSizes = append(firstSizes, math.Round(event.Numbers["stored_bytes"]/mebibyte))
		firstDurations = append(firstDurations, math.Round(1e3*event.Numbers["duration_seconds"]))
	}
	r.printFigure("first cuts' pauses", "ms", firstPauses, "stored MiB %.0f, committed after ms %.0f", firstSizes, firstDurations)
	r.printFigure("warm-up time lost", "ms", warmUp.totals, "pause %.1f", warmUp.pauses)
	r.printFigure("checkpoint pause", "ms", lost.pauses, "copy of the changed bytes %.1f", 1e3*r.getDirtyBytes()/r.limits.copyRate)
	r.printFigure("checkpoint time lost", "ms", lost.totals, "without a checkpoint %.1f", quiet.totals)
	r.printFigure("of it slower rewriting", "ms", lost.rewrites, "")
	r.printFigure("stored / changed bytes", "", storedRatios, "changed %.1f MiB", r.getDirtyBytes()/mebibyte)
	r.printFigure("replication", "MB/s", rates, "roofline %.0f", r.getReplicationRoofline()/1e6)
	r.printAgentTimes()
}

// getReplicationRoofline returns the rate of the link or of the disk, which the hosts of a local cluster share.
func (r *memoryRun) getReplicationRoofline() float64 {
	if r.clusterDirectory != "" {
		return min(r.limits.linkRate, r.limits.diskRate)
	}
	return min(r.limits.linkRate, r.limits.diskRate/2)
}

func (r *memoryRun) printMigrations(steps timeline) {
	lost := steps.measureLosses(r.migrations)
	var durations, sizes []float64
	for _, move := range r.moves {
		durations = append(durations, math.Round(1e3*move.Numbers["duration_seconds"]))
		sizes = append(sizes, math.Round(10*move.Numbers["blackout_bytes"]/mebibyte)/10)
	}
	transferTime := 1e3 * r.getDirtyBytes() / r.limits.linkRate
	r.printFigure("migration blackout", "ms", lost.pauses, "T %.1f, target %.1f", transferTime, 25+1.2*transferTime)
	r.printFigure("migration time lost", "ms", lost.totals, "")
	r.printFigure("sent in the blackout", "MiB", sizes, "changing %.1f", r.getDirtyBytes()/mebibyte)
	r.printFigure("migration duration", "ms", durations, "the image on the link %.0f", 1e3*r.getBytes()/r.limits.linkRate)
}

func (r *memoryRun) printCrashes(steps timeline) {
	var recoveryTimes []float64
	for _, crashTime := range r.crashTimes {
		recoveryTimes = append(recoveryTimes, toMilliseconds(steps[steps.findStep(crashTime)].end.Sub(crashTime)))
	}
	transferTime := 1e3 * r.getBytes() / r.limits.linkRate
	r.printFigure("crash to next step", "ms", recoveryTimes, "T %.0f, target %.0f; the image on the disk %.0f",
		transferTime, 3000+transferTime, 1e3*r.getBytes()/r.limits.diskRate)
}
