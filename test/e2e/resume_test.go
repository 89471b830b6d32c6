package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
	tc "github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

func (f *fixture) expectRefusal(message string, arguments ...string) {
	f.t.Helper()
	if result := tc.Must(f.Start(f.ctx, f.t.TempDir(), arguments...))(f.t).Wait(); result.ExitCode == 0 || !strings.Contains(result.Stderr, message) {
		f.t.Errorf("gang %v gave %+v, expected an error with %q", arguments, result, message)
	}
}

func (f *fixture) expectExitCode(stopped execution, expected int) {
	f.t.Helper()
	if result := stopped.Wait(); result.ExitCode != expected {
		f.t.Fatalf("exit code is %d, expected %d: %s", result.ExitCode, expected, result.Stderr)
	}
}

// expectResumedResult waits for the resumed job, and compares its logs and files with those of expected.
func (f *fixture) expectResumedResult(stopped, expected execution) {
	f.t.Helper()
	f.run("wait", jobName)
	f.check(tc.CompareText(f.run("logs", jobName), expected.waitForOutput(f.t)))
	f.check(tc.CompareDirectories(stopped.directory, expected.directory))
}

func TestModelResumesAfterCancellationAndTimeLimit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, defaultOptions)
	stopped, expected, g := f.startGatedModel()
	f.check(stopped.Signal(syscall.SIGINT))
	f.expectExitCode(stopped, 128+int(syscall.SIGINT))
	f.run("resume", jobName)
	f.run("cancel", "--force", jobName)
	f.expectRefusal("is used up", "resume", jobName, "--time-limit", "1ms")
	f.run("resume", jobName)
	// The limit must exceed the running time so far, which depends on the machine's load.
	for limit := 2; ; limit++ {
		if _, err := f.Run(f.ctx, "update", jobName, "--time-limit", fmt.Sprint(limit, "s")); err == nil {
			break
		} else if !strings.Contains(err.Error(), "is used up") {
			t.Fatal(err)
		}
	}
	if status := f.waitForState(jobName, "failed"); *status.ExitCode != 124 {
		t.Fatalf("status is %+v, expected exit code 124", status)
	}
	f.expectRefusal("is used up", "resume", jobName)
	f.run("resume", jobName, "--time-limit", "1h")
	g.open(t, "exit")
	f.expectResumedResult(stopped, expected)
}

func TestModelResumesWithMoreMemory(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("memory limits need root")
	}
	t.Parallel()
	f, mpi, g := newFixture(t, defaultOptions), mpitest.FindMPICH(t), gates(t.TempDir())
	examples := getExamples(t, mpi)
	w := newModel(examples, 2, 50)
	expected := f.startReference(mpi, w)
	const script = `until [ -e "$0/start" ]; do sleep 0.1; done; dd if=/dev/zero of=/dev/null bs=300M count=1 2>/dev/null && exec "$@"`
	w.command = slices.Concat([]string{"sh", "-c", script, string(g)}, w.command)
	stopped := f.start(jobName, w, "--memory-per-rank", "128MiB", "--mount", string(g), "--mount", examples)
	tc.Must(f.WaitForStatus(f.ctx, jobName, func(status tc.Status) bool { return status.Checkpoint != nil }))(t)
	g.open(t, "start")
	f.expectExitCode(stopped, 128+int(syscall.SIGKILL))
	f.expectRefusal("memory limit of 128 MiB", "resume", jobName)
	f.expectRefusal("never fit", "resume", jobName, "--memory-per-rank", "64GiB")
	f.run("resume", jobName, "--memory-per-rank", "512MiB")
	f.expectResumedResult(stopped, expected)
}

func TestSIGTERMHandlerOutlastsTheIntervalAndIsRolledBackByAResume(t *testing.T) {
	t.Parallel()
	f, g := newFixture(t, defaultOptions), gates(t.TempDir())
	const script = `trap 'sleep 4; echo stopped | tee -a history; exit' TERM; echo started | tee history
		until [ -e "$0/exit" ]; do sleep 0.1; done; echo finished | tee -a history`
	stopped := f.start(jobName, workload{rankCount: 1, command: []string{"sh", "-c", script, string(g)}}, "--checkpoint-interval", "1s", "--mount", string(g))
	expectHistory := func(expected string) {
		t.Helper()
		f.check(tc.CompareText(f.run("logs", jobName), expected))
		f.check(tc.CompareText(string(tc.Must(os.ReadFile(filepath.Join(stopped.directory, "history")))(t)), expected))
	}
	f.check(stopped.WaitForStdout(f.ctx, "started"))
	f.run("cancel", jobName)
	f.expectExitCode(stopped, 128+int(syscall.SIGTERM))
	expectHistory("started\nstopped\n")
	g.open(t, "exit")
	f.run("resume", jobName)
	f.run("wait", jobName)
	expectHistory("started\nfinished\n")
}

func TestResumeRestoresTheInputsThatTheStoppedJobChanged(t *testing.T) {
	t.Parallel()
	f, g, directory := newFixture(t, defaultOptions), gates(t.TempDir()), t.TempDir()
	inputs := []string{"overwritten", "removed", "renamed", "tree/branch/leaf", "kept/overwritten"}
	for _, name := range inputs {
		f.check(os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o755))
		f.check(os.WriteFile(filepath.Join(directory, name), []byte(name), 0o644))
	}
	const script = `trap 'echo stopped | tee overwritten kept/overwritten; rm -r removed tree; mv renamed renamed.old; exit' TERM
		echo started; until [ -e "$0/exit" ]; do sleep 0.1; done`
	stopped := tc.Must(f.Start(f.ctx, directory, "run", "--name", jobName, "--mount", string(g), "sh", "-c", script, string(g)))(t)
	f.check(stopped.WaitForStdout(f.ctx, "started"))
	f.run("cancel", jobName)
	stopped.Wait()
	f.check(tc.CompareText(string(tc.Must(os.ReadFile(filepath.Join(directory, "renamed.old")))(t)), "renamed"))
	g.open(t, "exit")
	f.run("resume", jobName)
	// The second transfer must not take the restored inputs for obsolete output.
	for _, arguments := range [][]string{{"wait", jobName}, {"fetch", jobName, directory}} {
		f.run(arguments...)
		for _, name := range inputs {
			f.check(tc.CompareText(string(tc.Must(os.ReadFile(filepath.Join(directory, name)))(t)), name))
		}
		if entries := tc.Must(os.ReadDir(directory))(t); len(entries) != len(inputs) {
			t.Errorf("after %v the directory has %v, expected only the inputs", arguments, entries)
		}
	}
}
