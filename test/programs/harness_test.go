// Package programs tests MPI programs as users bring them. Each runs under gang through checkpoints,
// migrations and restarts, then under plain mpirun, and both runs must give the same output and files.
//
// The programs take one step for each line of standard input (testdata/steps.h). The harness writes
// lines until the last disturbance is over, so no test depends on the speed of the machine.
package programs

import (
	"context"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
	. "github.com/gang-cluster/gang/internal/testsupport/testcluster" //nolint:staticcheck // Must is in most lines.
)

const (
	rankCount   = 4
	jobName     = "model"
	testTimeout = 4 * time.Minute
	// The interval between steps grows during an operation. The step count, and with it the duration
	// of the reference run, then grows only with the logarithm of a slow machine's delays.
	minStepInterval    = 15 * time.Millisecond
	stepIntervalGrowth = 1.25
	// maxPendingStepCount is the number of steps that the input is ahead of the output.
	maxPendingStepCount = 2
	crashOperation      = "crash"
)

var isFull = flag.Bool("full", false, "use more MPI implementations and operations, and run LAMMPS")

func TestMain(m *testing.M) { os.Exit(RunTests(m)) }

// scenario is a program with its files.
type scenario struct {
	mpi mpitest.Implementation
	// prepare creates the files below root. The program starts in root/run.
	prepare func(root tree)
	// arguments follow "-n rankCount" for both launchers, unless they start with -n.
	arguments []string
	// ranksPerVM, if not 0, divides the ranks among two VMs, and those of the reference among two nodes.
	ranksPerVM int
	// environment has NAME=VALUE entries of the user's shell, with $ROOT for the root directory.
	environment []string
	// shellSetup is a command that the user's shell runs before the launcher.
	shellSetup string
	// beforeOperation, if set, runs before each checkpoint, migration and restart.
	beforeOperation func(root tree)
	// crashesHost adds the crash of rank 1's host to the operations.
	crashesHost bool
	// normalize, if set, removes what differs between two runs under mpirun.
	normalize func(root tree)
}

func newCluster(t *testing.T) *Cluster {
	return New(t, Options{HostCount: 3, HostCPUCount: 5, ReservedCPUCount: 4, ReservedMemory: "4GiB"})
}

// compareWithMpirun runs s under both launchers, at the same path.
func (s scenario) compareWithMpirun(t *testing.T) {
	cluster := newCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	root := tree{t, filepath.Join(t.TempDir(), "root")}
	s.createFiles(root)
	actualOutput, input := s.runDisturbed(ctx, t, cluster, root)
	actualRoot := tree{t, root.directory + "-gang"}
	MustSucceed(t, os.Rename(root.directory, actualRoot.directory))

	s.createFiles(root)
	referenceCtx, cancelReference := context.WithTimeout(t.Context(), testTimeout)
	defer cancelReference()
	reference := s.mpi.NewPlainCommand(referenceCtx, s.listArguments()...)
	if s.ranksPerVM > 0 {
		reference = s.mpi.NewMultiNodeCommand(referenceCtx, t, 2, s.ranksPerVM, s.listArguments()...)
	}
	s.configureCommand(reference, root)
	reference.Stdin = strings.NewReader(input)
	expected := Must(Must(StartProcess(reference))(t).WaitForSuccess())(t)
	if err := CompareText(actualOutput, expected.Stdout); err != nil {
		t.Errorf("standard output: %v", err)
	}
	if s.normalize != nil {
		s.normalize(actualRoot)
		s.normalize(root)
	}
	MustSucceed(t, CompareDirectories(actualRoot.directory, root.directory))
}

func (s scenario) createFiles(root tree) {
	MustSucceed(root.t, os.MkdirAll(root.getPath("run"), 0o755))
	s.prepare(root)
}

func (s scenario) listArguments() []string {
	if s.arguments[0] == "-n" {
		return s.arguments
	}
	return slices.Concat([]string{"-n", strconv.Itoa(rankCount)}, s.arguments)
}

// runDisturbed returns the job's standard output and input.
func (s scenario) runDisturbed(ctx context.Context, t *testing.T, cluster *Cluster, root tree) (output, input string) {
	options := []string{"run", "--name", jobName, "--mitigation", "off", "--ranks-per-vm", strconv.Itoa(max(s.ranksPerVM, 1))}
	command := cluster.NewCommand(ctx, slices.Concat(options, s.listArguments())...)
	s.configureCommand(command, root)
	driver := &stepDriver{
		stdin: Must(command.StdinPipe())(t), stop: make(chan struct{}), stopped: make(chan struct{}), resetInterval: make(chan struct{}, 1),
	}
	command.Stdout = &driver.completed
	driver.process = Must(StartProcess(command))(t)
	go driver.writeSteps(ctx)

	MustSucceed(t, driver.waitForProgress(ctx))
	// The later operations act on ranks that the earlier ones have rebuilt.
	operations := []string{"checkpoint", "restart", "migrate 0", "checkpoint", "migrate 3", "restart"}
	if *isFull {
		operations = slices.Repeat(append(operations, "migrate 1", "migrate 1", "checkpoint"), 2)
	}
	if s.crashesHost {
		operations = append(operations, "checkpoint", crashOperation)
	}
	expectedIncarnation := uint64(1)
	for _, operation := range operations {
		if operation == "restart" || operation == crashOperation {
			expectedIncarnation++
		}
		if s.beforeOperation != nil {
			s.beforeOperation(root)
		}
		if err := runOperation(ctx, cluster, operation); err != nil {
			t.Fatalf("%v\nstandard error of the job:\n%s", err, driver.process.GetStderr())
		}
		if err := driver.waitForProgress(ctx); err != nil {
			t.Fatalf("after %s: %v", operation, err)
		}
	}
	close(driver.stop)
	<-driver.stopped
	result := Must(driver.process.WaitForSuccess())(t)
	// Any other restart would hide a defect, such as a broken stream.
	if status := Must(cluster.GetStatus(ctx, jobName))(t); status.Incarnation != expectedIncarnation {
		t.Errorf("incarnation is %d, expected %d:\n%s", status.Incarnation, expectedIncarnation, result.Stderr)
	}
	return result.Stdout, driver.input.String()
}

// runOperation runs crashOperation or a gang command, such as "migrate 0", on the job.
func runOperation(ctx context.Context, cluster *Cluster, operation string) error {
	if operation == crashOperation {
		status, err := cluster.GetStatus(ctx, jobName)
		if err == nil {
			err = cluster.KillNode(ctx, status.Ranks[1].Host)
		}
		if err == nil {
			_, err = cluster.WaitForRestart(ctx, jobName, status.Incarnation)
		}
		return err
	}
	_, err := cluster.Run(ctx, slices.Insert(strings.Fields(operation), 1, jobName)...)
	return err
}

// stepDriver writes step numbers to a job.
type stepDriver struct {
	process       *Process
	stdin         io.WriteCloser
	completed     stepCounter
	stop, stopped chan struct{}
	resetInterval chan struct{}
	input         strings.Builder // Valid once stopped is closed.
}

func (d *stepDriver) writeSteps(ctx context.Context) {
	defer close(d.stopped)
	defer d.stdin.Close()
	interval := minStepInterval
	for step := int64(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-d.stop:
			return
		case <-d.resetInterval:
			interval = minStepInterval
		case <-time.After(interval):
		}
		if step < d.completed.count.Load()+maxPendingStepCount {
			if _, err := fmt.Fprintln(io.MultiWriter(d.stdin, &d.input), step); err != nil {
				return
			}
			step++
			interval = time.Duration(float64(interval) * stepIntervalGrowth)
		}
	}
}

// waitForProgress returns when the job has completed a step whose input was written after the call.
func (d *stepDriver) waitForProgress(ctx context.Context) error {
	select {
	case d.resetInterval <- struct{}{}:
	default:
	}
	targetCount := d.completed.count.Load() + maxPendingStepCount + 1
	err := WaitUntil(ctx, fmt.Sprintf("%d steps are complete", targetCount), func() (bool, error) {
		if d.process.HasExited() {
			return false, os.ErrProcessDone
		}
		return d.completed.count.Load() >= targetCount, nil
	})
	if err != nil {
		return fmt.Errorf("%w; standard error of the job:\n%s", err, d.process.GetStderr())
	}
	return nil
}
