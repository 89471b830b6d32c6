// Command stagger runs several jobs of different sizes at once on the cluster in $GANG_CONFIG, whose
// disks should be capped, and reports whether their checkpoints stay within the interval.
// journal/staggering.md describes the method.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/internal/testsupport/mutation"
)

const (
	stepTime  = 50 * time.Millisecond
	rankCount = 2
)

// sizeFactors scale the memory of the jobs in turn. Their mean is 1.
var sizeFactors = []float64{0.5, 1, 2, 0.5}

// withoutStaggering makes the leader plan each cut as if no other job had reserved one.
var withoutStaggering = []mutation.Substitution{{
	File: "internal/control/leader/plan.go", Old: "if other != j && other.cut != nil {", New: "if false {",
}}

type benchmark struct {
	cluster                 harness.Cluster
	model, directory        string
	jobCount, rankMebibytes int
	duration, interval      time.Duration
}

func main() {
	b := &benchmark{}
	flag.StringVar(&b.cluster.Binary, "gang", "bin/gang", "`path` of the command")
	flag.StringVar(&b.model, "model", "build/examples/shallow_water", "`path` of the model, on every host")
	flag.StringVar(&b.directory, "directory", "build/stagger", "`directory` for the outputs and the events")
	flag.IntVar(&b.jobCount, "jobs", 12, "number of jobs")
	flag.IntVar(&b.rankMebibytes, "memory-mib", 64, "mean memory of a rank, all of which keeps changing")
	flag.DurationVar(&b.duration, "duration", 5*time.Minute, "length of a job")
	flag.DurationVar(&b.interval, "interval", time.Minute, "checkpoint interval")
	unstaggeredPath := flag.String("build-unstaggered", "", "only write a gang binary whose manager does not stagger cuts to this `path`")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	if *unstaggeredPath != "" {
		err = buildUnstaggered(*unstaggeredPath)
	} else {
		err = b.run(ctx)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "stagger:", err)
		os.Exit(1)
	}
}

func buildUnstaggered(path string) error {
	directory, err := os.MkdirTemp("", "gang-overlay-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	overlayPath, err := mutation.WriteOverlay(directory, withoutStaggering)
	if err != nil {
		return err
	}
	command := exec.Command("go", "build", "-overlay", overlayPath, "-o", path, "github.com/gang-cluster/gang/cmd/gang")
	command.Env, command.Stderr = append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
	return command.Run()
}

func (b *benchmark) run(ctx context.Context) error {
	if err := harness.EnterDirectory(&b.directory, &b.cluster.Binary, &b.model); err != nil {
		return err
	}
	jobs := make([]job, b.jobCount)
	group, jobContext := errgroup.WithContext(ctx)
	for index := range jobs {
		jobs[index] = job{
			name:          fmt.Sprintf("stagger-%d-%d", os.Getpid(), index),
			rankMebibytes: int(sizeFactors[index%len(sizeFactors)] * float64(b.rankMebibytes)),
		}
		group.Go(func() error { return b.runJob(jobContext, &jobs[index]) })
	}
	jobError := group.Wait()
	events, err := b.cluster.SaveEvents(ctx, filepath.Join(b.directory, "events.json"))
	if err := errors.Join(jobError, err, verifyOutput(jobs)); err != nil {
		return err
	}
	b.printReport(jobs, events)
	return nil
}

func (b *benchmark) runJob(ctx context.Context, j *job) error {
	directory, err := os.MkdirTemp(b.directory, j.name+"-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	command := b.cluster.NewCommand(ctx, "run", "-n", strconv.Itoa(rankCount), "--name", j.name, "--mitigation", "off",
		"--checkpoint-interval", b.interval.String(), "--memory-per-rank", fmt.Sprintf("%dMiB", j.rankMebibytes+64), "--",
		b.model, "--steps", strconv.Itoa(int(b.duration/stepTime)), "--sleep", "--solver-iterations", "4", "--timestamps",
		"--memory-mib", strconv.Itoa(j.rankMebibytes), "--dirty-percent", "100", "--sweep-mib", "1", "--report-interval", "200", "--history-interval", "0")
	var stdout, stderr bytes.Buffer
	command.Dir, command.Stdout, command.Stderr = directory, &stdout, &stderr
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	finished := make(chan error, 1)
	go func() { finished <- command.Run() }()
	status, statusError := b.cluster.WaitUntilRunning(ctx, j.name)
	if err := errors.Join(<-finished, statusError); err != nil {
		return fmt.Errorf("job %s: %w: %s", j.name, err, harness.GetTail(stderr.Bytes()))
	}
	j.id, j.stdout, j.steps = status.ID, stdout.String(), harness.ParseSteps(stderr.String())
	return nil
}

// verifyOutput returns an error unless jobs of one size, which are cut at different times, printed the same.
func verifyOutput(jobs []job) error {
	for index := len(sizeFactors); index < len(jobs); index++ {
		if j, twin := jobs[index], jobs[index-len(sizeFactors)]; j.stdout != twin.stdout {
			return fmt.Errorf("job %s printed %q, expected what %s printed, %q", j.name, j.stdout, twin.name, twin.stdout)
		}
	}
	return nil
}
