// Command speed measures checkpoints, migrations, restarts and quiet running through the gang
// command, each beside its roofline. It needs 6 idle CPUs and MPICH. docs/performance.md has the
// method and the current figures.
package main

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/gang-cluster/gang/internal/host/machine"
	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

const (
	kibibyte = 1 << 10
	mebibyte = 1 << 20
)

//go:embed guests
var guestSources embed.FS

// benchmark holds the settings of a run.
type benchmark struct {
	binary string
	// directory is temporary, and holds the guests and the clusters' data.
	directory    string
	logDirectory string
	// cpus are those that the benchmark was started on.
	cpus           []int
	mpiSuffix      string
	repeatCount    int
	sizes          []int
	dirtyPercents  []int
	sweepStepCount int
	gatherCount    int
	layout         string
	stagingPercent int
	phases         []string
	// checkpointCount replaces repeatCount for gang's checkpoints, whose cost is near the method's error.
	checkpointCount int
	hostCPUCount    int
	// clusterDirectory and linkMegabits describe a cluster of separate machines.
	clusterDirectory string
	linkMegabits     float64
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newCommand() *cobra.Command {
	b := &benchmark{}
	root := &cobra.Command{Use: "speed", SilenceUsage: true}
	flags := root.PersistentFlags()
	flags.StringVar(&b.binary, "gang", "bin/gang", "the gang executable")
	flags.StringVar(&b.directory, "directory", os.TempDir(), "where checkpoints are written")
	flags.StringVar(&b.logDirectory, "log-directory", "", "where the node logs of the last cluster are kept")
	flags.StringVar(&b.mpiSuffix, "mpi-suffix", ".mpich", "the suffix of MPICH's mpicc and mpirun")
	flags.IntVar(&b.repeatCount, "repeats", 3, "measurements of each figure")
	flags.IntSliceVar(&b.sizes, "mebibytes", []int{64, 1024}, "sizes of the large rank")
	flags.IntSliceVar(&b.dirtyPercents, "dirty-percent", []int{1, 40, 100}, "shares of its memory that change")
	flags.IntVar(&b.sweepStepCount, "sweep-steps", maxSweepStepCount, "steps of about 4 ms in which the guest rewrites its changing memory")
	flags.StringVar(&b.layout, "layout", "scattered", "where the changing memory lies: scattered, contiguous or interleaved")
	flags.IntVar(&b.gatherCount, "gather", 0, "random words that a step reads in place of its 4 ms, which makes it depend on huge pages")
	flags.IntVar(&b.stagingPercent, "staging-percent", 100, "staging memory, as a share of the large rank's limit")
	flags.StringSliceVar(&b.phases, "phases", []string{"checkpoint", "migration", "crash"}, "what the memory command measures")
	flags.IntVar(&b.checkpointCount, "checkpoints", 7, "checkpoints that the memory command measures")
	flags.IntVar(&b.hostCPUCount, "host-cpus", 2, "CPUs of each of the memory command's 3 hosts, one of which is reserved for a rank")
	flags.StringVar(&b.clusterDirectory, "cluster", "", "a directory with the client.yaml of 3 running hosts, for the checkpoint and migration phases")
	flags.Float64Var(&b.linkMegabits, "link-megabits", 0, "the rate between hosts in Mbit/s (default: measured on the loopback interface)")
	root.AddCommand(
		b.newMeasuringCommand("memory", "Checkpoint, migrate and restart a rank", b.measureMemoryCases),
		b.newQuietCommand(),
		b.newBatchCommand(),
		b.newMeasuringCommand("criu", "Checkpoint the memory guest with the criu in PATH", b.measureCRIU),
		b.newMeasuringCommand("dmtcp", "Checkpoint the memory guest with the DMTCP in PATH", b.measureDMTCP),
	)
	return root
}

func (b *benchmark) newMeasuringCommand(name, summary string, run func(context.Context) error) *cobra.Command {
	return &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
		return b.runInDirectory(command.Context(), run)
	}}
}

func (b *benchmark) runInDirectory(ctx context.Context, run func(context.Context) error) (err error) {
	if b.repeatCount < 1 {
		return fmt.Errorf("--repeats is %d, expected at least 1", b.repeatCount)
	}
	if b.binary, err = filepath.Abs(b.binary); err != nil {
		return err
	}
	if b.cpus, err = machine.ListCPUs(); err != nil {
		return err
	}
	if b.directory, err = filepath.Abs(b.directory); err != nil {
		return err
	}
	if b.directory, err = os.MkdirTemp(b.directory, "gang-speed-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(b.directory)) }()
	if err := errors.Join(os.CopyFS(b.directory, guestSources), os.Mkdir(b.getJobDirectory(), 0o755)); err != nil {
		return err
	}
	return run(ctx)
}

func (b *benchmark) getJobDirectory() string { return filepath.Join(b.directory, "job") }

// compileGuest builds guests/NAME.c and returns the program's path.
func (b *benchmark) compileGuest(ctx context.Context, compiler, name string, flags ...string) (string, error) {
	program := filepath.Join(b.directory, "guests", name)
	command := exec.CommandContext(ctx, compiler, append(flags, "-O3", "-o", program, program+".c")...)
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%s: %w\n%s", command, err, output)
	}
	return program, nil
}

// runOnCluster calls run with a new cluster, which it removes afterwards.
func (b *benchmark) runOnCluster(ctx context.Context, options testcluster.Options, run func(*testcluster.Cluster) error) error {
	options.Binary, options.Directory = b.binary, filepath.Join(b.directory, "cluster")
	options.CPUs = b.cpus
	cluster, err := testcluster.Up(ctx, options)
	if err != nil {
		return err
	}
	clients, err := keepClientsOffRanks(ctx, cluster)
	if err == nil {
		err = run(clients)
	}
	err = errors.Join(err, cluster.Down(), setAffinity(os.Getpid(), b.cpus))
	if b.logDirectory != "" {
		err = errors.Join(err, cluster.SaveLogs(b.logDirectory))
	}
	return errors.Join(err, os.RemoveAll(cluster.Directory))
}

// printFigure prints every measurement of a figure, then what it is compared with.
func printFigure(subject, name, unit string, values []float64, comparison string) {
	fmt.Printf("%-16s %-24s %-5s %-32s %s\n", subject, name, unit, fmt.Sprintf("%.5g", values), comparison)
}
