// Command zones measures how far storms beside a job slow its steps and its checkpoints when only the
// zones protect it. docs/performance.md describes the method.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/internal/host/machine"
)

const (
	hostCount = 2
	jobName   = "subject"
)

type benchmark struct {
	cluster          harness.Cluster
	model, directory string
	window           time.Duration
	repeatCount      int
	// host runs all ranks of the job, and the storms.
	host     harness.Host
	stepPath string
	// The steps of all quiet windows, and those that ran while their checkpoints were being saved.
	quiet, saving stepSum
	// work is the model's --step-ms.
	work float64
}

func main() {
	runStormIfRequested()
	b := &benchmark{}
	flag.StringVar(&b.cluster.Binary, "gang", "bin/gang", "`path` of the binary under test")
	flag.StringVar(&b.model, "model", "build/examples/shallow_water", "`path` of the model")
	flag.StringVar(&b.directory, "directory", "build/zones", "`directory` for the cluster, on the disk that the storms load")
	flag.DurationVar(&b.window, "window", 4*time.Second, "time over which steps are averaged")
	flag.Float64Var(&b.work, "step-ms", 43, "nominal computation in a step; lower it on an emulated CPU")
	flag.IntVar(&b.repeatCount, "repeats", 3, "measurements of each storm")
	stormList := flag.String("storms", "cpu,cache,disk,memory", "comma-separated `list` of the storms")
	originList := flag.String("origins", "batch,joined,unconfined", "comma-separated `list` of: batch; joined (started outside, and added to the commodity zone);\nunconfined (on all CPUs of the host, except for the memory storm, which would exhaust the machine)")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := b.run(ctx, harness.SplitList(*stormList), harness.SplitList(*originList))
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "zones:", err)
		os.Exit(1)
	}
}

func (b *benchmark) run(ctx context.Context, storms, origins []string) (err error) {
	cpus, err := machine.ListCPUs()
	if err := errors.Join(err, harness.EnterDirectory(&b.directory, &b.cluster.Binary, &b.model)); err != nil {
		return err
	}
	hostCPUCount := len(cpus) / hostCount
	if hostCPUCount < 2 {
		return fmt.Errorf("%d CPUs are available, expected at least %d", len(cpus), 2*hostCount)
	}
	b.cluster.Directory = filepath.Join(b.directory, "cluster")
	defer func() { err = errors.Join(err, b.cluster.Stop()) }()
	if err := b.cluster.Start(ctx, hostCount, hostCPUCount, hostCPUCount/2); err != nil {
		return err
	}
	if err := b.startJob(ctx, hostCPUCount/2); err != nil {
		return err
	}
	for _, storm := range storms {
		for _, origin := range origins {
			if storm == stormMemory && origin == originUnconfined {
				continue
			}
			if err := b.measure(ctx, storm+" storm, "+origin, func(ctx context.Context) error { return b.runStorm(ctx, storm, origin) }); err != nil {
				return err
			}
		}
	}
	fmt.Printf("%-25s step time x %.3f, or %.3f at equal CPU speed, over %d steps\n", "saving a checkpoint:",
		b.saving.getMean()/b.quiet.getMean(), b.saving.getWorkRatio()/b.quiet.getWorkRatio(), b.saving.count)
	return nil
}

// startJob returns once the job has made steps. The job ends with the cluster.
func (b *benchmark) startJob(ctx context.Context, rankCount int) error {
	directory, err := os.MkdirTemp(b.directory, "job-")
	if err != nil {
		return err
	}
	b.stepPath = directory + ".stderr"
	stderr, err := os.Create(b.stepPath)
	if err != nil {
		return err
	}
	defer stderr.Close()
	command := b.cluster.NewCommand(ctx, "run", "-n", strconv.Itoa(rankCount), "--name", jobName, "--mitigation", "off", "--checkpoint-interval", "24h",
		"--", b.model, "--steps", "999999999", "--step-ms", fmt.Sprint(b.work), "--memory-mib", "128", "--sweep-mib", "16", "--history-interval", "20", "--timestamps", "--work-times")
	command.Dir, command.Stderr = directory, stderr
	if err := command.Start(); err != nil {
		return err
	}
	job, err := b.cluster.WaitUntilRunning(ctx, jobName)
	if err != nil {
		return err
	}
	hosts, err := b.cluster.ListHosts(ctx)
	b.host = hosts[job.Ranks[0].Host]
	if err == nil {
		_, err = b.measureWindow(ctx)
	}
	return err
}

// measure alternates quiet windows and windows with a storm, and prints the ratios of each pair.
func (b *benchmark) measure(ctx context.Context, name string, runStorm func(context.Context) error) error {
	var stepRatios, correctedRatios, checkpointRatios []float64
	for range b.repeatCount {
		quiet, err := b.measureWindow(ctx)
		if err != nil {
			return err
		}
		stormContext, stopStorm := context.WithCancel(ctx)
		stormError := make(chan error, 1)
		go func() { stormError <- runStorm(stormContext) }()
		disturbed, err := b.measureWindow(ctx)
		stopStorm()
		if err := errors.Join(err, <-stormError); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		stepRatios = append(stepRatios, disturbed.running.getMean()/quiet.running.getMean())
		correctedRatios = append(correctedRatios, disturbed.running.getWorkRatio()/quiet.running.getWorkRatio())
		checkpointRatios = append(checkpointRatios, disturbed.checkpointSeconds/quiet.checkpointSeconds)
		b.quiet, b.saving = b.quiet.add(quiet.running), b.saving.add(quiet.saving)
	}
	fmt.Printf("%-25s step time x %.3f, or %.3f at equal CPU speed; checkpoint time x %.2f\n", name+":", stepRatios, correctedRatios, checkpointRatios)
	return nil
}
