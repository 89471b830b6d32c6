package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

const (
	jobName = "ocean"
	// disturbedRank gets the noisy neighbor, and crashedRank loses its host.
	disturbedRank, crashedRank = 1, 0
	// measuredStepCount is the number of steps over which a step time is measured.
	measuredStepCount = 40
	// mitigationTimeout is how long the demo waits for the cluster to move the rank by itself. The
	// job must outlast it.
	mitigationTimeout = 8 * time.Second
)

// shownEvents are the types of event that the demo prints.
var shownEvents = []string{
	gangpb.EventCheckpointCommitted, gangpb.EventStragglerDetected, gangpb.EventMigrationStarted, gangpb.EventMigrationCompleted,
	gangpb.EventMigrationAborted, gangpb.EventHostFailed, gangpb.EventJobRestarted, gangpb.EventJobRecovered,
}

type settings struct {
	gang, model, mpirun string
	stepCount           int
}

type demo struct {
	settings
	*narrator
	directory string
	layout    testcluster.NoiseLayout

	cluster        *testcluster.Cluster
	reference, job *testcluster.Process
	// processes are all that were started. Each ends with the context of run.
	processes []*testcluster.Process
	// shownSequence is that of the last event that was considered for printing.
	shownSequence uint64
}

func (d *demo) run(ctx context.Context) (err error) {
	if d.layout, err = testcluster.SelectNoiseLayout(); err != nil {
		return err
	}
	for _, section := range []func(context.Context) error{
		d.runReference, d.startCluster, d.startJob, d.injectNoise, d.crashHost, d.compareResults,
	} {
		if err := section(ctx); err != nil {
			return err
		}
	}
	return nil
}

// stop requires that the context of run has ended.
func (d *demo) stop() error {
	for _, process := range d.processes {
		process.Wait()
	}
	if d.cluster == nil {
		return nil
	}
	return d.cluster.Down()
}

func (d *demo) listModelArguments() []string {
	return []string{"--steps", strconv.Itoa(d.stepCount), "--step-ms", "50", "--report-interval", "1"}
}

// startProcess runs command in the named subdirectory of the demo's directory.
func (d *demo) startProcess(command *exec.Cmd, subdirectory string) (*testcluster.Process, error) {
	command.Dir = filepath.Join(d.directory, subdirectory)
	if err := os.MkdirAll(command.Dir, 0o755); err != nil {
		return nil, err
	}
	// Ctrl-C reaches only the demo, which then ends each process once. Linux also divides CPU time
	// among sessions, so the noise gets its share whatever else runs in the user's terminal.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = 5 * time.Second
	process, err := testcluster.StartProcess(command)
	if err == nil {
		d.processes = append(d.processes, process)
	}
	return process, err
}

func (d *demo) runReference(ctx context.Context) (err error) {
	d.beginSection("Run a Fortran ocean model under plain mpirun, for reference")
	rankCount := strconv.Itoa(d.layout.RankCount)
	d.printCommand("mpirun -n %s shallow_water %s", rankCount, strings.Join(d.listModelArguments(), " "))
	arguments := append([]string{"--cpu-list", d.layout.Options.CPUs.String(), d.mpirun, "-n", rankCount, d.model}, d.listModelArguments()...)
	if d.reference, err = d.startProcess(exec.CommandContext(ctx, "taskset", arguments...), "mpirun"); err != nil {
		return err
	}
	if err := d.showProgress(ctx, d.reference); err != nil {
		return err
	}
	d.printLine("finished in %.1f s", time.Since(d.referenceTime).Seconds())
	return nil
}

// showProgress prints a line for each quarter of the steps that is still ahead, and returns when
// process has succeeded.
func (d *demo) showProgress(ctx context.Context, process *testcluster.Process) error {
	for quarter := 1; quarter < 4; quarter++ {
		step := d.stepCount * quarter / 4
		if getStep(process) >= step {
			continue
		}
		if err := waitForStep(ctx, process, step); err != nil {
			return err
		}
		d.printLine("step %d of %d", step, d.stepCount)
	}
	_, err := process.WaitForSuccess()
	return err
}

// getStep returns the number of steps that the model has reported.
func getStep(process *testcluster.Process) int {
	return strings.Count(process.GetStdout(), "\nstep")
}

func waitForStep(ctx context.Context, process *testcluster.Process, step int) error {
	return testcluster.WaitUntil(ctx, fmt.Sprint("the model reaches step ", step), func() (bool, error) {
		if process.HasExited() {
			_, err := process.WaitForSuccess()
			return true, err
		}
		return getStep(process) >= step, nil
	})
}

func (d *demo) startCluster(ctx context.Context) (err error) {
	d.beginSection("Start a cluster on this machine")
	options := d.layout.Options
	options.Binary, options.Directory = d.gang, filepath.Join(d.directory, "cluster")
	d.printCommand("gang up --hosts %d --host-cpus %d --reserved-cpus %d", options.HostCount, options.HostCPUCount, options.ReservedCPUCount)
	if d.cluster, err = testcluster.Up(ctx, options); err != nil {
		return err
	}
	d.printLine("one manager and %d hosts, each a process of its own, on CPUs %s", options.HostCount, options.CPUs)
	if options.HostCount > len(options.CPUs) {
		d.printLine("the hosts share these CPUs, so after a move two ranks share one and steps take longer")
	}
	return nil
}

func (d *demo) startJob(ctx context.Context) (err error) {
	d.beginSection("Run the same binary under gang")
	arguments := []string{"run", "-n", strconv.Itoa(d.layout.RankCount), "--name", jobName, "--"}
	d.printCommand("gang %s shallow_water %s", strings.Join(arguments, " "), strings.Join(d.listModelArguments(), " "))
	command := d.cluster.NewCommand(ctx, slices.Concat(arguments, []string{d.model}, d.listModelArguments())...)
	if d.job, err = d.startProcess(command, "gang"); err != nil {
		return err
	}
	if err := d.showEventsUntil(ctx, gangpb.EventCheckpointCommitted); err != nil {
		return err
	}
	return d.showPlacementAndStepTime(ctx)
}

// showEventsUntil prints new events, up to the first of type lastType.
func (d *demo) showEventsUntil(ctx context.Context, lastType string) error {
	return testcluster.WaitUntil(ctx, "event "+lastType+" occurs", func() (bool, error) {
		hasExited := d.job.HasExited()
		events, err := d.cluster.ListEvents(ctx, "")
		for _, event := range events {
			if event.Sequence <= d.shownSequence {
				continue
			}
			d.shownSequence = event.Sequence
			if slices.Contains(shownEvents, event.Type) {
				d.printEvent(event.Time, event.Type, strings.ReplaceAll(event.Message, cmp.Or(event.Job, jobName), jobName))
			}
			if event.Type == lastType {
				return true, nil
			}
		}
		if hasExited {
			_, jobErr := d.job.WaitForSuccess()
			return false, errors.Join(testcluster.ErrJobEnded, jobErr)
		}
		return false, err
	})
}

func (d *demo) showPlacementAndStepTime(ctx context.Context) error {
	status, err := d.cluster.WaitForState(ctx, jobName, "running")
	if err != nil {
		return err
	}
	var placements []string
	for _, rank := range status.Ranks {
		placements = append(placements, fmt.Sprintf("rank %d on %s", rank.Rank, rank.Host))
	}
	d.printLine("%s", strings.Join(placements, ", "))
	// The first steps are skipped, because their output may have been delayed.
	if err := waitForStep(ctx, d.job, getStep(d.job)+measuredStepCount/4); err != nil {
		return err
	}
	startTime, startStep := time.Now(), getStep(d.job)
	if err := waitForStep(ctx, d.job, startStep+measuredStepCount); err != nil {
		return err
	}
	if step := getStep(d.job); step > startStep {
		d.printLine("at step %d, a step takes %d ms", step, time.Since(startTime).Milliseconds()/int64(step-startStep))
	}
	return nil
}

func (d *demo) injectNoise(ctx context.Context) error {
	host, err := d.cluster.GetHostOfRank(ctx, jobName, disturbedRank)
	if err != nil {
		return err
	}
	d.beginSection(fmt.Sprintf("A noisy neighbor that gang does not control appears on %s", host.Name))
	d.printCommand("%s", strings.Join(testcluster.BuildNoiseCommand("gang", host), " "))
	command := testcluster.BuildNoiseCommand(d.gang, host)
	noise, err := d.startProcess(exec.CommandContext(ctx, command[0], command[1:]...), "noise")
	if err != nil {
		return err
	}
	if err := d.waitForMigration(ctx); err != nil {
		return err
	}
	if err := d.showPlacementAndStepTime(ctx); err != nil {
		return err
	}
	d.printLine("the job was not rolled back; the neighbor now exits")
	return noise.Signal(syscall.SIGTERM)
}

func (d *demo) waitForMigration(ctx context.Context) error {
	mitigationCtx, cancel := context.WithTimeout(ctx, mitigationTimeout)
	defer cancel()
	err := d.showEventsUntil(mitigationCtx, gangpb.EventMigrationCompleted)
	if err == nil || mitigationCtx.Err() == nil || ctx.Err() != nil {
		return err
	}
	d.printLine("gang did NOT move the rank by itself within %v, as happens when other load leaves no quiet host", mitigationTimeout)
	d.printCommand("gang migrate %s %d", jobName, disturbedRank)
	if _, err := d.cluster.Run(ctx, "migrate", jobName, strconv.Itoa(disturbedRank)); err != nil {
		return err
	}
	return d.showEventsUntil(ctx, gangpb.EventMigrationCompleted)
}

func (d *demo) crashHost(ctx context.Context) error {
	host, err := d.cluster.GetHostOfRank(ctx, jobName, crashedRank)
	if err != nil {
		return err
	}
	d.beginSection(fmt.Sprintf("Take a checkpoint; then %s crashes", host.Name))
	d.printCommand("gang checkpoint %s", jobName)
	if _, err := d.cluster.Run(ctx, "checkpoint", jobName); err != nil {
		return err
	}
	if err := d.showEventsUntil(ctx, gangpb.EventCheckpointCommitted); err != nil {
		return err
	}
	if err := waitForStep(ctx, d.job, getStep(d.job)+measuredStepCount/2); err != nil {
		return err
	}
	d.printCommand("kill -KILL %d    # the agent of %s, at step %d", host.AgentPID, host.Name, getStep(d.job))
	if err := d.cluster.KillNode(ctx, host.Name); err != nil {
		return err
	}
	if err := d.showEventsUntil(ctx, gangpb.EventJobRecovered); err != nil {
		return err
	}
	if err := d.showPlacementAndStepTime(ctx); err != nil {
		return err
	}
	return d.showProgress(ctx, d.job)
}

func (d *demo) compareResults(context.Context) error {
	d.beginSection("Compare the results with plain mpirun's")
	actualDirectory, actualStdout := filepath.Join(d.directory, "gang"), d.job.GetStdout()
	err := errors.Join(
		testcluster.CompareText(actualStdout, d.reference.GetStdout()),
		testcluster.CompareDirectories(actualDirectory, filepath.Join(d.directory, "mpirun")),
	)
	if err != nil {
		return fmt.Errorf("the results differ: %w", err)
	}
	files, err := testcluster.DescribeDirectory(actualDirectory)
	if err != nil {
		return err
	}
	names := slices.Sorted(maps.Keys(files))
	d.printLine("stdout under mpirun: %d lines, SHA-256 %.8x", strings.Count(d.reference.GetStdout(), "\n"), sha256.Sum256([]byte(d.reference.GetStdout())))
	d.printLine("stdout under gang:   %d lines, SHA-256 %.8x", strings.Count(actualStdout, "\n"), sha256.Sum256([]byte(actualStdout)))
	d.printLine("files: %s, ..., %s", names[0], strings.Join(names[max(1, len(names)-3):], ", "))
	d.printLine("stdout and all %d files are byte-identical to plain mpirun's", len(names))
	return nil
}
