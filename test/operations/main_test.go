// Package operations tests what operators do: packaging, metrics, certificate renewal, backup and
// restore, and upgrades.
package operations

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
	"github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

const (
	testTimeout    = 4 * time.Minute
	repositoryRoot = "../.."
)

func TestMain(m *testing.M) {
	os.Exit(testcluster.RunTests(m))
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func runProgram(t *testing.T, program string, arguments ...string) string {
	t.Helper()
	process := testcluster.Must(testcluster.StartProcess(exec.CommandContext(t.Context(), program, arguments...)))(t)
	return testcluster.Must(process.WaitForSuccess())(t).Stdout
}

// model is a run of shallow_water that then waits for a file to appear in its mounted directory, so
// that it outlasts the test's steps on a machine of any speed.
type model struct {
	directory, script string
	// reference is the same run under plain mpirun.
	reference *testcluster.Process
}

// newModel returns a run that sleeps for 25 ms in each step.
func newModel(t *testing.T, stepCount int) model {
	mpich := mpitest.FindMPICH(t)
	directory := mpich.BuildExamples(t)
	run := fmt.Sprintf(`"$0/shallow_water" --steps %d --sleep --step-ms 25 --memory-mib 2 --solver-iterations 4 --history-interval 0`, stepCount)
	// The default transport is used, because MPICH 4.0 can hang in MPI_Finalize over TCP.
	command := exec.CommandContext(newContext(t), mpich.Launcher, "-n", "2", "sh", "-c", run+" --step-ms 0", directory)
	command.Dir = t.TempDir()
	reference := testcluster.Must(testcluster.StartProcess(command))(t)
	return model{directory, run + ` && until [ -e "$0/finish" ]; do sleep 0.1; done`, reference}
}

// submit starts a job of two ranks and returns once it has saved a checkpoint.
func (m model) submit(ctx context.Context, t *testing.T, c *testcluster.Cluster, name string) {
	t.Helper()
	directory := t.TempDir()
	testcluster.Must(c.Run(ctx, "run", "--detach", "-n", "2", "--name", name, "--mitigation", "off", "--memory-per-rank", "256MiB",
		"--input", directory, "--output", directory, "--mount", m.directory, "sh", "-c", m.script, m.directory))(t)
	testcluster.Must(c.WaitForStatus(ctx, name, func(status testcluster.Status) bool { return status.Checkpoint != nil }))(t)
}

// finish lets the job end, and compares its output with that of plain mpirun.
func (m model) finish(ctx context.Context, t *testing.T, c *testcluster.Cluster, name string) {
	t.Helper()
	testcluster.MustSucceed(t, os.WriteFile(filepath.Join(m.directory, "finish"), nil, 0o644))
	testcluster.Must(c.WaitForState(ctx, name, "succeeded"))(t)
	if expected, actual := testcluster.Must(m.reference.WaitForSuccess())(t).Stdout, testcluster.Must(c.Run(ctx, "logs", name))(t); actual != expected {
		t.Errorf("output of %s:\n%s\nexpected:\n%s", name, actual, expected)
	}
}

func waitForReadyHosts(ctx context.Context, t *testing.T, c *testcluster.Cluster, expectedCount int) {
	t.Helper()
	testcluster.MustSucceed(t, testcluster.WaitUntil(ctx, "all hosts are ready", func() (bool, error) {
		hosts, _ := c.ListHosts(ctx) // There may be no leader yet.
		return len(slices.DeleteFunc(hosts, func(host testcluster.Host) bool { return host.State != "ready" })) == expectedCount, nil
	}))
}

func expectSubstring(t *testing.T, text, expected string) {
	t.Helper()
	if !strings.Contains(text, expected) {
		t.Errorf("no %q in:\n%s", expected, text)
	}
}
