package compatibility

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
	tc "github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

const (
	// modelScript runs a copy of shallow_water from $0, with files open in the job directory and in /tmp.
	// The model then waits for a file in $0, so that the job outlasts the test's steps.
	modelScript = `exec 70>>"rank-$PMI_RANK.log" 80>/tmp/scratch && echo before >&70 && echo scratch >&80 &&
		"$0/shallow_water" --steps 400 --sleep --step-ms "${1:-25}" --memory-mib 2 --solver-iterations 4 &&
		until [ -e "$0/finish" ]; do sleep 0.1; done &&
		echo more >&80 && cat /tmp/scratch input.txt >&70`
	writerScript = `mkdir results && seq 200000 >results/numbers.txt && cat input.txt >results/copy.txt && echo appended >>input.txt && echo written`
)

func newInputDirectory(t *testing.T) string {
	directory := t.TempDir()
	tc.MustSucceed(t, os.WriteFile(filepath.Join(directory, "input.txt"), bytes.Repeat([]byte("bathymetry\n"), 2000), 0o644))
	return directory
}

// storedJobs are a suspended job, "model", and a finished one with unfetched output, "writer".
type storedJobs struct {
	programDirectory, modelDirectory, writerDirectory string
}

func storeJobs(ctx context.Context, t *testing.T, c *tc.Cluster, examplesDirectory string) storedJobs {
	jobs := storedJobs{t.TempDir(), newInputDirectory(t), newInputDirectory(t)}
	runCommand(ctx, t, "", "cp", filepath.Join(examplesDirectory, "shallow_water"), jobs.programDirectory)
	submitJob := func(name, directory string, arguments ...string) {
		words := []string{"run", "--detach", "--name", name, "--mitigation", "off", "--memory-per-rank", "256MiB", "--input", directory, "--output", directory}
		tc.Must(c.Run(ctx, append(words, arguments...)...))(t)
	}
	submitJob("writer", jobs.writerDirectory, "sh", "-c", writerScript)
	tc.Must(c.WaitForState(ctx, "writer", "succeeded"))(t)
	submitJob("model", jobs.modelDirectory, "-n", "2", "--mount", jobs.programDirectory, "bash", "-c", modelScript, jobs.programDirectory)
	tc.MustSucceed(t, tc.WaitUntil(ctx, "the model has printed a line", func() (bool, error) {
		output, _ := c.Run(ctx, "logs", "model") // The job may not run yet.
		return output != "", nil
	}))
	tc.Must(c.Run(ctx, "suspend", "model"))(t)
	// The restore then needs the checkpoint's copy of the program.
	tc.MustSucceed(t, os.Remove(filepath.Join(jobs.programDirectory, "shallow_water")))
	return jobs
}

func (j storedJobs) checkWriter(ctx context.Context, t *testing.T, c *tc.Cluster) {
	expectedDirectory := newInputDirectory(t)
	expectedOutput := runCommand(ctx, t, expectedDirectory, "sh", "-c", writerScript)
	tc.Must(c.Run(ctx, "wait", "writer"))(t)
	tc.MustSucceed(t, tc.CompareText(tc.Must(c.Run(ctx, "logs", "writer"))(t), expectedOutput))
	tc.MustSucceed(t, tc.CompareDirectories(j.writerDirectory, expectedDirectory))
}

// checkModel takes the job through a checkpoint, a migration and a restart, so that its images mix blocks of both releases.
func (j storedJobs) checkModel(ctx context.Context, t *testing.T, c *tc.Cluster, expectedOutput, expectedDirectory string) {
	tc.Must(c.Run(ctx, "resume", "model"))(t)
	tc.Must(c.WaitForState(ctx, "model", "running"))(t)
	tc.Must(c.Run(ctx, "checkpoint", "model"))(t)
	tc.Must(c.Run(ctx, "migrate", "model", "1"))(t)
	tc.Must(c.Run(ctx, "restart", "model"))(t)
	tc.MustSucceed(t, os.WriteFile(filepath.Join(j.programDirectory, "finish"), nil, 0o644))
	tc.Must(c.Run(ctx, "wait", "model"))(t)
	tc.MustSucceed(t, tc.CompareText(tc.Must(c.Run(ctx, "logs", "model"))(t), expectedOutput))
	tc.MustSucceed(t, tc.CompareDirectories(j.modelDirectory, expectedDirectory))
}

// runReference runs modelScript under plain mpirun, where the ranks share /tmp and so need a scratch file each.
func runReference(ctx context.Context, t *testing.T, mpich mpitest.Implementation, examplesDirectory string) (output, directory string) {
	directory, programDirectory := newInputDirectory(t), t.TempDir()
	runCommand(ctx, t, programDirectory, "cp", filepath.Join(examplesDirectory, "shallow_water"), ".")
	runCommand(ctx, t, programDirectory, "touch", "finish")
	script := strings.ReplaceAll(modelScript, "/tmp/scratch", `"$0/scratch-$PMI_RANK"`)
	return runCommand(ctx, t, directory, mpich.Launcher, "-n", "2", "bash", "-c", script, programDirectory, "0"), directory
}

func TestDataOfEachReleaseOpens(t *testing.T) {
	skipIfShort(t)
	mpich := mpitest.FindMPICH(t)
	examplesDirectory := mpich.BuildExamples(t)
	expectedOutput, expectedDirectory := runReference(t.Context(), t, mpich, examplesDirectory)
	runUpgrades(t, releasedCommits, func(ctx context.Context, t *testing.T, c *tc.Cluster, upgradeCluster func()) {
		jobs := storeJobs(ctx, t, c, examplesDirectory)
		upgradeCluster()
		jobs.checkWriter(ctx, t, c)
		jobs.checkModel(ctx, t, c, expectedOutput, expectedDirectory)
	})
}
