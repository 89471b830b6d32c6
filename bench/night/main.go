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

const modesUsage = `comma-separated ` + "`list`" + ` of:
  gang    zones, mitigation, checkpoints, noise and a crash
  off     the same without mitigation
  zones   zones and noise only
  mpirun  the same noise without gang, and no crash
  idle    gang with checkpoints, and neither noise nor a crash
  quiet   mpirun without noise, whose distance from 1 is the error of the method
Empty only stores the expected output`

type benchmark struct {
	gang, model, mpirun string
	directory           string
	duration            time.Duration
	layout              layout
	plan                plan
	machines            separateMachines
}

func main() {
	harness.RunLoadIfRequested()
	b := &benchmark{}
	flag.StringVar(&b.gang, "gang", "bin/gang", "`path` of the binary under test")
	flag.StringVar(&b.model, "model", "build/examples/shallow_water", "`path` of the model")
	flag.StringVar(&b.mpirun, "mpirun", "mpirun.mpich", "`launcher` of the MPI that the model was built with")
	flag.StringVar(&b.directory, "directory", "build/night", "`directory` for the cluster, the outputs and the digests of the expected output")
	flag.DurationVar(&b.duration, "duration", 15*time.Minute, "length of a job on quiet hosts; the interval and the episode statistics do not depend on it")
	seed := flag.Uint64("seed", 1, "seed of the noise and the crash")
	modeList := flag.String("modes", "gang", modesUsage)
	b.machines.addFlags()
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := b.prepare(*seed)
	if err == nil {
		err = b.runModes(ctx, harness.SplitList(*modeList))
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
	if b.machines.hostCount > 0 {
		b.layout, err = newSeparateLayout(cpus, b.machines.hostCount)
	} else {
		b.layout, err = newLayout(cpus, memoryBytes)
	}
	if err != nil {
		return err
	}
	l := b.layout
	b.plan = newPlan(l, seed, b.duration, timeoutFactor*b.duration)
	fmt.Printf("night of %s, seed %d: %d hosts, %d unreserved CPUs, %d jobs of %d ranks of %d MiB, a crash at %.0f s\n",
		b.duration, seed, l.hostCount, len(l.poolCPUs), l.jobCount, l.rankCount, l.rankMebibytes, b.plan.crash.Time.Seconds())
	return confineProcess(l.poolCPUs)
}

func (b *benchmark) runModes(ctx context.Context, names []string) error {
	for _, name := range names {
		if _, exists := modes[name]; !exists {
			return fmt.Errorf("--modes has %q, expected gang, off, zones, mpirun, idle or quiet", name)
		}
	}
	if len(names) == 0 {
		_, err := b.getExpectedDigests(ctx)
		return err
	}
	if b.machines.hostCount > 0 {
		return b.runOnSeparateMachines(ctx, names)
	}
	for _, name := range names {
		fmt.Println("mode:", name)
		if err := b.measureMode(ctx, name); err != nil {
			return fmt.Errorf("mode %s: %w", name, err)
		}
	}
	return nil
}

// measureMode runs the night between two calibrations, verifies its output, and prints its report.
func (b *benchmark) measureMode(ctx context.Context, name string) error {
	before, err := b.runUnderMPIRun(ctx, "calibration", calibrationStepCount, nil)
	if err != nil {
		return err
	}
	result, err := b.runMode(ctx, name)
	if err != nil {
		return err
	}
	after, err := b.runUnderMPIRun(ctx, "calibration", calibrationStepCount, nil)
	if err != nil {
		return err
	}
	if err := b.verifyOutput(ctx, result); err != nil {
		return err
	}
	for index := range result.jobs {
		fmt.Printf("job %d: mpirun's step was %.4f times its work before the night, and %.4f after\n",
			index, newReference(before.jobs[index]).stepRatio, newReference(after.jobs[index]).stepRatio)
	}
	fmt.Printf("outside noise got %.4f of its CPU time\n", getReceivedShare(result.noise.outside))
	result.printReport(func(jobIndex int) reference { return selectReference(before.jobs[jobIndex], after.jobs[jobIndex]) })
	return nil
}

func (b *benchmark) runMode(ctx context.Context, name string) (runResult, error) {
	ctx, cancel := context.WithTimeout(ctx, timeoutFactor*b.duration)
	defer cancel()
	if modes[name].usesMPIRun {
		return b.runUnderMPIRun(ctx, name, countSteps(b.duration), b.listEpisodes(name))
	}
	return b.runUnderGang(ctx, name)
}

func (b *benchmark) listEpisodes(modeName string) []episode {
	if !modes[modeName].hasNoise {
		return nil
	}
	return b.plan.episodes
}

func (b *benchmark) verifyOutput(ctx context.Context, result runResult) error {
	expected, err := b.getExpectedDigests(ctx)
	if err != nil {
		return err
	}
	return result.verifyOutput(expected, countSteps(b.duration))
}

// createOutputDirectory returns an empty directory for one job of a run.
func (b *benchmark) createOutputDirectory(runName string, jobIndex int) (string, error) {
	directory := filepath.Join(b.directory, runName+"-"+getJobName(jobIndex))
	return directory, errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o755))
}

// mode is what a run has of the night. Under gang, it always has zones.
type mode struct {
	usesMPIRun, hasNoise, hasCrash bool
	mitigation                     string
	interval                       time.Duration
}

var modes = map[string]mode{
	"gang":   {hasNoise: true, hasCrash: true, mitigation: "auto", interval: checkpointInterval},
	"off":    {hasNoise: true, hasCrash: true, mitigation: "off", interval: checkpointInterval},
	"zones":  {hasNoise: true, mitigation: "off", interval: 24 * time.Hour},
	"mpirun": {hasNoise: true, usesMPIRun: true},
	"idle":   {mitigation: "auto", interval: checkpointInterval},
	"quiet":  {usesMPIRun: true},
}
