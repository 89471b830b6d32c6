package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
	tc "github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

// The members fill the cluster. forecast becomes ready only once the gate of alarm is open.
const nightFile = `
defaults: {input: run, output: results, mount: [%[1]s, %[2]s], memory_per_rank: 128MiB}
jobs:
  - {name: prepare, batch: true, command: [sh, -c, 'echo 40 >steps']}
  - name: model
    after: prepare
    ensemble: 2
    ranks: 3
    command: [sh, -c, 'until [ -e %[1]s/model ]; do sleep 0.1; done; echo $GANG_ENSEMBLE_INDEX >index; exec "$@" --steps $(cat steps)', sh, %[3]s]
  - {name: products, after: model, batch: true, command: [sh, -c, 'cat steps model-*/index >summary']}
  - {name: alarm, batch: true, output: flood, command: [sh, -c, 'until [ -e %[1]s/alarm ]; do sleep 0.1; done; echo high >level']}
  - name: forecast
    after: alarm
    priority: 10
    ranks: 4
    output: flood
    command: [sh, -c, '[ $PMI_RANK != 0 ] || echo rising >>level']
`

func (f *fixture) runIn(directory string, arguments ...string) string {
	f.t.Helper()
	return tc.Must(tc.Must(f.Start(f.ctx, directory, arguments...))(f.t).WaitForSuccess())(f.t).Stdout
}

func (f *fixture) expectFile(path, expected string) {
	f.t.Helper()
	f.check(tc.CompareText(string(tc.Must(os.ReadFile(path))(f.t)), expected))
}

func (f *fixture) waitForEvent(job, eventType string) {
	f.t.Helper()
	f.check(tc.WaitUntil(f.ctx, fmt.Sprintf("job %s has the event %s", job, eventType), func() (bool, error) {
		events, err := f.ListEvents(f.ctx, job)
		return len(tc.FilterEvents(events, eventType)) > 0, err
	}))
}

func TestNightRunsUnattendedThroughAPreemptionAndAHostFailure(t *testing.T) {
	t.Parallel()
	f, mpi, g, directory := newFixture(t, defaultOptions), mpitest.FindMPICH(t), gates(t.TempDir()), t.TempDir()
	examples := getExamples(t, mpi)
	w := newModel(examples, 3, 40)
	expected := f.startReference(mpi, w)
	command := `"` + strings.Join(append(w.command[:1:1], w.command[3:]...), `", "`) + `"`
	f.check(os.Mkdir(filepath.Join(directory, "run"), 0o755))
	f.check(os.WriteFile(filepath.Join(directory, "night.yaml"), fmt.Appendf(nil, nightFile, g, examples, command), 0o644))
	f.runIn(directory, "submit", "night.yaml")

	f.waitForState("model-0", "running")
	f.waitForState("model-1", "running")
	g.open(t, "alarm")
	f.waitForEvent("forecast", "output_written")
	f.waitForEvent("model-1", "job_resumed")
	if preemptions := f.listEvents("", "job_preempted"); len(preemptions) != 1 {
		t.Errorf("preemptions are %+v, expected one", preemptions)
	}
	status := f.waitForState("model-1", "running")
	f.check(f.KillNode(f.ctx, status.Ranks[0].Host))
	tc.Must(f.WaitForRestart(f.ctx, "model-1", status.Incarnation))(t)
	g.open(t, "model")
	for _, job := range []string{"model-0", "model-1", "products"} {
		f.waitForEvent(job, "output_written")
	}

	f.expectFile(filepath.Join(directory, "results", "summary"), "40\n0\n1\n")
	f.expectFile(filepath.Join(directory, "flood", "level"), "high\nrising\n")
	expectedText := expected.waitForOutput(t)
	for _, member := range []string{"model-0", "model-1"} {
		f.check(os.Remove(filepath.Join(directory, "results", member, "index")))
		f.check(tc.CompareDirectories(filepath.Join(directory, "results", member), expected.directory))
		f.check(tc.CompareText(f.run("logs", member), expectedText))
	}
	if backups := tc.Must(filepath.Glob(filepath.Join(directory, "*", "*.replaced*")))(t); len(backups) > 0 {
		t.Errorf("the output directories have the backups %v", backups)
	}
	// The output is not written a second time.
	f.check(os.Remove(filepath.Join(directory, "results", "summary")))
	f.run("wait", "products")
	if _, err := os.Stat(filepath.Join(directory, "results", "summary")); err == nil {
		t.Error("gang wait wrote the output again")
	}
}

func TestChainContinuesAfterItsFailedJobIsResumed(t *testing.T) {
	t.Parallel()
	f, g, directory := newFixture(t, defaultOptions), gates(t.TempDir()), t.TempDir()
	f.runIn(directory, "run", "-d", "-J", "first", "--mount", string(g), "sh", "-c", `test -e "$0/fixed" && echo grid >grid`, string(g))
	f.runIn(directory, "batch", "-d", "-J", "second", "--after", "first", "--output", "moved", "cp", "grid", "copy")
	f.expectRefusal("which ended as failed", "wait", "second")
	f.expectRefusal("which ended as failed", "run", "--after", "second", "true")
	f.expectRefusal(`"missing" does not exist`, "run", "--after", "missing", "true")
	// Hosts must not write into another directory at that path, which leaves the output to the client.
	f.check(os.Rename(filepath.Join(directory, "moved"), filepath.Join(directory, "elsewhere")))
	f.check(os.Mkdir(filepath.Join(directory, "moved"), 0o755))
	g.open(t, "fixed")
	f.run("resume", "first")
	f.waitForEvent("second", "output_not_written")
	f.run("wait", "second")
	f.expectFile(filepath.Join(directory, "moved", "copy"), "grid\n")
	f.check(tc.CompareText(f.runIn(t.TempDir(), "run", "--after", "second", "cat", "grid", "copy"), "grid\ngrid\n"))
}

func TestPutSurvivesARestartAndFetchTakesACheckpoint(t *testing.T) {
	t.Parallel()
	f, local, preview := newFixture(t, defaultOptions), t.TempDir(), t.TempDir()
	wind := strings.Repeat("wind\n", 1<<19)
	f.check(os.WriteFile(filepath.Join(local, "wind"), []byte(wind), 0o644))
	f.check(os.WriteFile(filepath.Join(local, "STOP"), nil, 0o644))
	const script = `echo started >status.$PMI_RANK; echo ready; until [ -e STOP ]; do sleep 0.1; done; cp forcing/wind copy.$PMI_RANK`
	running := f.start(jobName, workload{rankCount: 4, command: []string{"sh", "-c", script}})
	f.check(running.WaitForStdout(f.ctx, strings.Repeat("ready\n", 4)))
	f.run("fetch", "--checkpoint", jobName, preview)
	f.expectFile(filepath.Join(preview, "status.3"), "started\n")
	f.runIn(local, "put", jobName, "--to", "forcing", "wind")
	f.expectRefusal("outside the job directory", "put", jobName, "--to", "..", filepath.Join(local, "wind"))
	f.run("restart", jobName)
	f.runIn(local, "put", jobName, "STOP")
	running.waitForOutput(t)
	f.expectFile(filepath.Join(running.directory, "copy.3"), wind)
	f.expectRefusal("in state succeeded", "put", jobName, filepath.Join(local, "wind"))
}

func TestEachProgramHasItsOwnMemoryLimit(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("memory limits need root")
	}
	t.Parallel()
	f := newFixture(t, defaultOptions)
	const allocate = "dd if=/dev/zero of=/dev/null bs=200M count=1"
	f.runIn(t.TempDir(), strings.Fields("run --memory-per-rank 64MiB true : -n 1 --memory-per-rank 512MiB "+allocate)...)
	f.expectRefusal("memory limit of 64 MiB", strings.Fields("run -J subject true : -n 1 --memory-per-rank 64MiB "+allocate)...)
	f.run("resume", jobName, "--memory-per-rank", "512MiB")
	f.waitForState(jobName, "succeeded")
}

func TestResumedBatchJobStartsOverAndContinuesItsChain(t *testing.T) {
	t.Parallel()
	f, g, directory := newFixture(t, defaultOptions), gates(t.TempDir()), t.TempDir()
	const script = `echo attempt | tee -a history; [ -e "$0/fixed" ] || { touch error; exit 7; }`
	f.runIn(directory, "batch", "-d", "-J", "first", "--host", "host-1", "--mount", string(g), "sh", "-c", script, string(g))
	f.runIn(t.TempDir(), "run", "-d", "-J", "second", "--after", "first", "cat", "history")
	f.expectRefusal("continues the chain", "wait", "second")
	f.expectRefusal("exit code 7", "wait", "first")
	g.open(t, "fixed")
	f.run("resume", "first")
	f.run("wait", "first", "second")
	f.check(tc.CompareText(f.run("logs", "first")+f.run("logs", "second"), "attempt\nattempt\n"))
	if entries := tc.Must(os.ReadDir(directory))(t); len(entries) != 1 {
		t.Errorf("the output directory has %v, expected only the history", entries)
	}
}

func TestOutputFollowsOnlyTheSubmittersLinkToAnotherFileSystem(t *testing.T) {
	t.Parallel()
	f, g := newFixture(t, defaultOptions), gates(t.TempDir())
	scratch := tc.Must(os.MkdirTemp("/dev/shm", "gang-test-"))(t)
	t.Cleanup(func() { f.check(os.RemoveAll(scratch)) })
	for _, name := range []string{"kept", "replaced"} {
		directory, target := t.TempDir(), filepath.Join(scratch, name)
		f.check(errors.Join(os.Mkdir(target, 0o755), os.WriteFile(filepath.Join(target, "old"), nil, 0o644), os.Symlink(target, filepath.Join(directory, "out"))))
		const script = `until [ -e "$0/exit" ]; do sleep 0.1; done; ls out >out/listing`
		f.runIn(directory, "batch", "-d", "-J", name, "--output-only", "out", "--mount", string(g), "sh", "-c", script, string(g))
	}
	f.check(errors.Join(os.Rename(filepath.Join(scratch, "replaced"), filepath.Join(scratch, "moved")), os.Mkdir(filepath.Join(scratch, "replaced"), 0o755)))
	g.open(t, "exit")
	f.waitForEvent("kept", "output_written")
	f.expectFile(filepath.Join(scratch, "kept", "listing"), "listing\n")
	f.waitForEvent("replaced", "output_not_written")
	if entries := tc.Must(os.ReadDir(filepath.Join(scratch, "replaced")))(t); len(entries) > 0 {
		t.Errorf("a host wrote %v into another directory", entries)
	}
}

func TestHostWritesTheOutputOfARunThatLostItsTerminal(t *testing.T) {
	t.Parallel()
	f, g, directory := newFixture(t, defaultOptions), gates(t.TempDir()), t.TempDir()
	const script = `echo ready; until [ -e "$0/end" ]; do sleep 0.1; done; echo high >level`
	client := tc.Must(f.Start(f.ctx, directory, "run", "-J", jobName, "--mount", string(g), "sh", "-c", script, string(g)))(t)
	f.check(client.WaitForStdout(f.ctx, "ready\n"))
	f.check(client.Signal(syscall.SIGHUP))
	client.Wait()
	g.open(t, "end")
	f.waitForEvent(jobName, "output_written")
	f.expectFile(filepath.Join(directory, "level"), "high\n")
}

func TestJobKeepsTheOutputThatAHostWroteJustBeforeItsSubmission(t *testing.T) {
	t.Parallel()
	f, directory := newFixture(t, defaultOptions), t.TempDir()
	f.runIn(directory, "run", "-d", "-J", "first", "sh", "-c", "echo first >result")
	f.waitForEvent("first", "output_written")
	f.runIn(directory, "run", "-d", "-J", "second", "sh", "-c", "echo second >result")
	f.run("wait", "first", "second")
	f.expectFile(filepath.Join(directory, "result"), "second\n")
	// After `gang wait`, the result is an input like any other.
	f.runIn(directory, "run", "sh", "-c", "echo third >result")
	f.expectFile(filepath.Join(directory, "result"), "third\n")
	f.expectFile(filepath.Join(directory, "result.replaced"), "first\n")
	if _, err := os.Stat(filepath.Join(directory, "result.replaced-2")); err == nil {
		t.Error("the third job kept a backup of its input")
	}
}
