// Command night compresses a night of ocean models, noisy neighbors and one host crash into 15
// minutes, and reports goodput. docs/performance.md describes the method.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/internal/machine"
)

// timeoutFactor times the duration bounds a run. Under mpirun, noise can make it several times longer.
const timeoutFactor = 10

type benchmark struct {
	gang, model, mpirun string
	directory           string
	duration            time.Duration
	layout              layout
	plan                plan
}

func main() {
	harness.RunLoadIfRequested()
	b := &benchmark{}
	flag.StringVar(&b.gang, "gang", "bin/gang", "`path` of the binary under test")
	flag.StringVar(&b.model, "model", "build/examples/shallow_water", "`path` of the model")
	flag.StringVar(&b.mpirun, "mpirun", "mpirun.mpich", "`launcher` of the MPI that the model was built with")
	flag.StringVar(&b.directory, "directory", "build/night", "`directory` for the cluster, the outputs and the reference results")
	flag.DurationVar(&b.duration, "duration", 15*time.Minute, "length of a job on quiet hosts; the interval and the episode statistics do not depend on it")
	seed := flag.Uint64("seed", 1, "seed of the noise and the crash")
	modes := flag.String("modes", "gang", "comma-separated `list` of: gang; off (no mitigation); zones (also no periodic checkpoints and no crash);\nmpirun (the same noise without gang, and no crash). Empty runs only the reference")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := b.prepare(*seed)
	if err == nil {
		err = b.runModes(ctx, harness.SplitList(*modes))
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "night:", err)
		os.Exit(1)
	}
}

func (b *benchmark) prepare(seed uint64) (err error) {
	if b.duration < 10*time.Second {
		return fmt.Errorf("--duration is %s, expected at least 10s", b.duration)
	}
	cpus, cpuError := machine.ListCPUs()
	memoryBytes, memoryError := machine.GetMemoryBytes()
	if err := errors.Join(cpuError, memoryError, harness.EnterDirectory(&b.directory, &b.gang, &b.model)); err != nil {
		return err
	}
	if b.layout, err = newLayout(cpus, memoryBytes); err != nil {
		return err
	}
	l := b.layout
	b.plan = newPlan(l, seed, b.duration, timeoutFactor*b.duration)
	fmt.Printf("night of %s, seed %d: %d hosts of %d CPUs, %d jobs of %d ranks of %d MiB, a crash at %.0f s\n",
		b.duration, seed, l.hostCount, l.hostCPUCount, l.jobCount, l.rankCount, l.rankMebibytes, b.plan.crashTime.Seconds())
	return nil
}

func (b *benchmark) runModes(ctx context.Context, modes []string) error {
	for _, mode := range modes {
		if _, exists := gangModes[mode]; !exists && mode != "mpirun" {
			return fmt.Errorf("--modes has %q, expected gang, off, zones or mpirun", mode)
		}
	}
	reference, err := b.getReference(ctx)
	if err != nil {
		return err
	}
	for _, mode := range modes {
		fmt.Println("mode:", mode)
		result, err := b.runMode(ctx, mode)
		if err == nil {
			err = result.verifyOutput(reference)
		}
		if err != nil {
			return fmt.Errorf("mode %s: %w", mode, err)
		}
		result.printReport(reference)
	}
	return nil
}

func (b *benchmark) runMode(ctx context.Context, mode string) (runResult, error) {
	ctx, cancel := context.WithTimeout(ctx, timeoutFactor*b.duration)
	defer cancel()
	if mode == "mpirun" {
		return b.runUnderMPIRun(ctx, mode, b.plan.episodes)
	}
	return b.runUnderGang(ctx, mode)
}

// createOutputDirectory returns an empty directory for one job of a run.
func (b *benchmark) createOutputDirectory(runName string, jobIndex int) (string, error) {
	directory := filepath.Join(b.directory, runName+"-"+getJobName(jobIndex))
	return directory, errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o755))
}
