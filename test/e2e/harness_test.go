// Package e2e tests the gang binary through its command line, with real MPI programs.
package e2e

import (
	"context"
	"errors"
	"flag"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/host/machine"
	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
	tc "github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

const (
	jobName     = "subject"
	cpusPerTest = 2
)

var testTimeout = flag.Duration("cluster-timeout", 8*time.Minute, "ends a test that hangs, early enough to keep its logs")

// cpuSets holds the disjoint sets of CPUs that no test is using. Parallel clusters would otherwise
// all start at the machine's first CPU.
var cpuSets chan []int

func TestMain(m *testing.M) {
	cpus, err := machine.ListCPUs()
	if err != nil {
		log.Fatal(err)
	}
	cpuSets = make(chan []int, len(cpus))
	for set := range slices.Chunk(cpus, cpusPerTest) {
		if len(set) == cpusPerTest || len(cpuSets) == 0 {
			cpuSets <- set
		}
	}
	os.Exit(tc.RunTests(m))
}

// fixture is a cluster on which one test runs. Its methods fail the test on an error.
type fixture struct {
	*tc.Cluster
	t   *testing.T
	ctx context.Context
}

// defaultOptions do not depend on the machine. A job of four ranks spans hosts, and has a host to
// spare after a failure.
var defaultOptions = tc.Options{HostCount: 4, HostCPUCount: 3, ReservedCPUCount: 2, ReservedMemory: "2GiB"}

// newFixture starts a cluster, on a free set of CPUs unless options name some. When the test ends,
// it checks that `gang down` leaves nothing.
func newFixture(t *testing.T, options tc.Options) *fixture {
	t.Helper()
	if options.CPUs == nil {
		options.CPUs = <-cpuSets
		t.Cleanup(func() { cpuSets <- options.CPUs })
	}
	ctx, cancel := context.WithTimeout(t.Context(), *testTimeout)
	t.Cleanup(cancel)
	f := &fixture{Cluster: tc.New(t, options), t: t, ctx: ctx}
	t.Cleanup(func() {
		if !t.Failed() {
			tc.MustSucceed(t, f.DownAndCheckLeftovers())
		}
	})
	return f
}

func (f *fixture) check(err error) {
	f.t.Helper()
	tc.MustSucceed(f.t, err)
}

func (f *fixture) run(arguments ...string) string {
	f.t.Helper()
	return tc.Must(f.Run(f.ctx, arguments...))(f.t)
}

func (f *fixture) listEvents(job, eventType string) []tc.Event {
	f.t.Helper()
	return tc.FilterEvents(tc.Must(f.ListEvents(f.ctx, job))(f.t), eventType)
}

func (f *fixture) waitForState(job, state string) tc.Status {
	f.t.Helper()
	return tc.Must(f.WaitForState(f.ctx, job, state))(f.t)
}

// workload is an MPI job that gives the same output in every run.
type workload struct {
	rankCount   int
	command     []string
	environment []string
	// inputs maps file names in the job directory to their contents.
	inputs map[string]string
	// normalize, if set, removes what varies between runs under mpirun from the output streams,
	// and returns the text to compare. Otherwise that is standard output.
	normalize func(tc.Result) string
}

func (w workload) createDirectory(t *testing.T) string {
	t.Helper()
	directory := t.TempDir()
	for name, contents := range w.inputs {
		tc.MustSucceed(t, os.WriteFile(filepath.Join(directory, name), []byte(contents), 0o644))
	}
	return directory
}

// execution is a started workload.
type execution struct {
	*tc.Process
	workload
	directory string
}

// start starts an attached `gang run`.
func (f *fixture) start(name string, w workload, flags ...string) execution {
	f.t.Helper()
	arguments := append([]string{"run", "--name", name, "-n", strconv.Itoa(w.rankCount)}, flags...)
	for _, entry := range w.environment {
		arguments = append(arguments, "-x", entry)
	}
	directory := w.createDirectory(f.t)
	process := tc.Must(f.Start(f.ctx, directory, slices.Concat(arguments, []string{"--"}, w.command)...))(f.t)
	f.t.Cleanup(func() {
		if result := process.Wait(); f.t.Failed() {
			f.t.Logf("standard error of job %s ends with:\n%s", name, result.Stderr[max(0, len(result.Stderr)-4096):])
		}
	})
	return execution{process, w, directory}
}

// startReference starts w under mpirun, with MPICH's default transport.
func (f *fixture) startReference(mpi mpitest.Implementation, w workload) execution {
	f.t.Helper()
	command := mpi.NewCommand(f.ctx, f.t, w.rankCount, f.ConfineCommand(w.command...)...)
	command.Dir = w.createDirectory(f.t)
	preload := "LD_PRELOAD=" + mpitest.FindMPICH(f.t).Compile(f.t, "testdata/yield.c", "-shared", "-fPIC", "-Wl,--as-needed")
	command.Env = slices.Concat(os.Environ(), []string{preload}, w.environment)
	process := tc.Must(tc.StartProcess(command))(f.t)
	f.t.Cleanup(func() { process.Wait() })
	return execution{process, w, command.Dir}
}

// expectSameResult waits for both executions to succeed, and compares their output and files.
func (f *fixture) expectSameResult(actual, expected execution) {
	f.t.Helper()
	actualText, expectedText := actual.waitForOutput(f.t), expected.waitForOutput(f.t)
	if expectedText == "" {
		f.t.Fatal("the reference run has no output to compare")
	}
	f.check(errors.Join(tc.CompareText(actualText, expectedText), tc.CompareDirectories(actual.directory, expected.directory)))
}

func (e execution) waitForOutput(t *testing.T) string {
	t.Helper()
	result := tc.Must(e.WaitForSuccess())(t)
	if e.normalize != nil {
		return e.normalize(result)
	}
	return result.Stdout
}

// listImplementations returns MPICH 4 and, if configured, MPICH 5 once: gang selects the network module.
func listImplementations(t *testing.T) []mpitest.Implementation {
	t.Helper()
	return slices.DeleteFunc(mpitest.ListImplementations(t), func(mpi mpitest.Implementation) bool { return strings.HasSuffix(mpi.Name, "-ucx") })
}

// forEachImplementation runs test in parallel for each MPI.
func forEachImplementation(t *testing.T, test func(*testing.T, mpitest.Implementation)) {
	t.Parallel()
	for _, mpi := range listImplementations(t) {
		t.Run(strings.TrimSuffix(mpi.Name, "-ofi"), func(t *testing.T) {
			t.Parallel()
			test(t, mpi)
		})
	}
}

// getExamples returns the directory of the example programs, which are built once for each MPI.
func getExamples(t *testing.T, mpi mpitest.Implementation) string {
	t.Helper()
	examplesMu.Lock()
	defer examplesMu.Unlock()
	directory := filepath.Join(tc.GetSharedDirectory(), mpi.Name)
	if _, err := os.Stat(directory); err != nil {
		tc.MustSucceed(t, os.Rename(mpi.BuildExamples(t), directory))
	}
	return directory
}

var examplesMu sync.Mutex

// newModel returns the Fortran model with steps that sleep, so that tests can share CPUs.
func newModel(examples string, rankCount, stepCount int) workload {
	return workload{rankCount: rankCount, command: []string{
		filepath.Join(examples, "shallow_water"), "--steps", strconv.Itoa(stepCount), "--step-ms", "20", "--sleep",
		"--memory-mib", "4", "--report-interval", "1", "--history-interval", "10",
	}}
}

// gates is a directory whose files let the ranks of a job continue.
type gates string

func (g gates) open(t *testing.T, name string) {
	t.Helper()
	tc.MustSucceed(t, os.WriteFile(filepath.Join(string(g), name), nil, 0o644))
}
