package main

import (
	"context"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gang-cluster/gang/bench/internal/harness"
	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
	tc "github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

func TestMain(m *testing.M) { os.Exit(tc.RunTests(m)) }

func getTime(seconds float64) time.Time { return time.UnixMilli(int64(1000 * seconds)) }

func newJobResult(stepSeconds ...float64) (job jobResult) {
	job.steps = harness.Steps{getTime(0)}
	for _, seconds := range stepSeconds {
		job.steps = append(job.steps, job.steps[len(job.steps)-1].Add(time.Duration(seconds*float64(time.Second))))
	}
	return job
}

func TestQuietStepsLieOutsideSavesAndNoise(t *testing.T) {
	job := newJobResult(1, 1, 3, 2, 1, 4, 1.5, 1)
	job.events = []harness.Event{{Type: "checkpoint_started", Time: getTime(2.5)}, {Type: "checkpoint_committed", Time: getTime(6)}}
	run := runResult{episodes: []episodeResult{
		{Load: harness.Load{Start: getTime(9), End: getTime(11)}, HadRanks: true},
		{Load: harness.Load{Start: getTime(0), End: getTime(20)}},
	}}
	// The first step is never quiet.
	if actual, expected := run.listQuietSeconds(job), []float64{1, 1, 1.5, 1}; !slices.Equal(actual, expected) {
		t.Errorf("quiet steps %v, expected %v", actual, expected)
	}
	save := listOperations(job.events, saveEvents)[0]
	if lostSeconds := (jobReport{job: job, quietSeconds: 1}).computeLoss(save); math.Abs(lostSeconds-3) > 1e-9 {
		t.Errorf("the save lost %v s, expected 3", lostSeconds)
	}
}

func TestDifferentOutputIsRejected(t *testing.T) {
	const complete = "title\nstep 10 a\nstep 20 b\nstep 25 c\ndone: 1\n"
	for _, c := range []struct {
		output               string
		isTruncated, isEqual bool
	}{
		{complete, false, true},
		{strings.Replace(complete, "done: 1", "done: 2", 1), false, false},
		{strings.TrimSuffix(complete, "done: 1\n"), false, false},
		{"title\nstep 10 a\nstep 20 b\nstep 30 d\nstep 40 e\nstep 50", true, true},
		{"title\nstep 10 a\nstep 20 x\nstep 30 d\nstep 40 e\nstep 50", true, false},
	} {
		if err := compareOutput(c.output, complete, c.isTruncated); (err == nil) != c.isEqual {
			t.Errorf("comparison of %q gives %v, expected equality to be %v", c.output, err, c.isEqual)
		}
	}
}

// TestLocalShapeSurvivesASilentFailure checks behavior on a limited link, and no speed. The steps'
// arithmetic alone outlasts the time of the failure.
func TestLocalShapeSurvivesASilentFailure(t *testing.T) {
	if testing.Short() || os.Geteuid() != 0 {
		t.Skip("a cluster in network namespaces needs root, and -short skips it")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
	defer cancel()
	directory := t.TempDir()
	program := filepath.Join(directory, "night")
	runCommand := func(words ...string) string {
		command := exec.CommandContext(ctx, words[0], words[1:]...)
		command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
		return tc.Must(tc.Must(tc.StartProcess(command))(t).WaitForSuccess())(t).Stdout
	}
	runCommand("go", "build", "-buildvcs=false", "-o", program, ".")
	report := runCommand(program, "--gang", tc.GetTestBinary(t), "--model", filepath.Join(mpitest.FindMPICH(t).BuildExamples(t), "shallow_water"),
		"--directory", filepath.Join(directory, "data"), "--results", directory, "--runs", "failure,complete", "--shared-link", "400mbit",
		"--ranks", "4", "--rank-mib", "16", "--steps", "150", "--step-ms", "100", "--duration", "8s", "--interval", "10s", "--reference-duration", "2s")
	for _, expected := range []string{"save at", "restart at", "all output equals that of plain MPI"} {
		if !strings.Contains(report, expected) {
			t.Errorf("no %q in the report:\n%s", expected, report)
		}
	}
}
