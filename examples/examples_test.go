// Package examples tests the example MPI programs under plain mpirun.
package examples

import (
	"context"
	"errors"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/gang-cluster/gang/guest"
	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
)

// result is everything that a run produced.
type result struct {
	ExitCode       int
	Stdout, Stderr string
	Files          map[string][]byte
}

// runJob runs a program with the guest library, whose blocking lets ranks outnumber CPUs.
func runJob(t *testing.T, rankCount int, environment []string, arguments ...string) result {
	t.Helper()
	directory := t.TempDir()
	page, err := guest.CreateTimingPage(filepath.Join(directory, "page"), false)
	if err = errors.Join(err, guest.GetLibraries().Install(directory)); err != nil {
		t.Fatal(err)
	}
	defer page.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
	defer cancel()
	prefix := []string{"env", "LD_PRELOAD=" + filepath.Join(directory, guest.PreloadLibraryName), guest.TimingPathVariable + "=" + directory + "/page"}
	command := mpitest.FindMPICH(t).NewCommand(ctx, t, rankCount, slices.Concat(prefix, environment, arguments)...)
	var stdout, stderr strings.Builder
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); ctx.Err() != nil || err != nil && !errors.As(err, new(*exec.ExitError)) {
		t.Fatalf("%s: %v\n%s", command, err, &stderr)
	}
	r := result{ExitCode: command.ProcessState.ExitCode(), Stdout: stdout.String(), Stderr: stderr.String(), Files: map[string][]byte{}}
	paths, _ := filepath.Glob(filepath.Join(command.Dir, "*"))
	for _, path := range paths {
		if r.Files[filepath.Base(path)], err = os.ReadFile(path); err != nil {
			t.Fatal(err)
		}
	}
	return r
}

func TestExamples(t *testing.T) {
	directory := mpitest.FindMPICH(t).BuildExamples(t)
	model, checker := filepath.Join(directory, "shallow_water"), filepath.Join(directory, "message_check")

	t.Run("model output does not depend on reduction order or threads", func(t *testing.T) {
		arguments := []string{model, "--steps=12", "--step-ms", "0.5", "--memory-mib", "2", "--imbalance-percent", "50", "--report-interval", "2", "--history-interval", "5"}
		expected := runJob(t, 6, []string{"MPIR_CVAR_ALLREDUCE_INTRA_ALGORITHM=recursive_doubling"}, arguments...)
		actual := runJob(t, 6, []string{"MPIR_CVAR_ALLREDUCE_INTRA_ALGORITHM=nb", "MPIR_CVAR_IALLREDUCE_INTRA_ALGORITHM=sched_naive", "OMP_NUM_THREADS=3", "OMP_WAIT_POLICY=passive"}, arguments...)
		if difference := cmp.Diff(expected, actual); difference != "" {
			t.Errorf("runs differ:\n%s", difference)
		}
		// Three history files, the restart file and the log. The scratch files are unlinked.
		if expected.ExitCode != 0 || len(expected.Files) != 5 || string(expected.Files["model.log"]) != expected.Stdout {
			t.Errorf("exit code is %d with %d files and stderr %q, expected 0, 5 and a log equal to stdout", expected.ExitCode, len(expected.Files), expected.Stderr)
		}
	})

	t.Run("model output does not depend on deferred memory", func(t *testing.T) {
		for _, dirtyPercent := range []string{"0", "37", "100"} {
			arguments := []string{model, "--steps", "23", "--step-ms", "0", "--memory-mib", "19", "--sweep-mib", "3", "--dirty-percent", dirtyPercent}
			expected, actual := runJob(t, 2, nil, arguments...), runJob(t, 2, nil, append(arguments, "--defer-memory")...)
			if difference := cmp.Diff(expected, actual); difference != "" || expected.ExitCode != 0 {
				t.Errorf("with %s%% dirty, the exit code is %d, and the runs differ by:\n%s", dirtyPercent, expected.ExitCode, difference)
			}
		}
	})

	t.Run("model conserves mass", func(t *testing.T) {
		output := runJob(t, 2, nil, model, "--steps", "200", "--sleep", "--step-ms", "0", "--memory-mib", "0", "--timestamps")
		var elevations []float64
		for line := range strings.Lines(output.Stdout) {
			if fields := strings.Fields(line); fields[0] == "step" {
				elevation, _ := strconv.ParseFloat(fields[3], 64)
				elevations = append(elevations, elevation)
			}
		}
		if len(elevations) != 20 || elevations[0] <= 0 || !(math.Abs(slices.Max(elevations)-slices.Min(elevations)) < 1e-10) {
			t.Errorf("mean elevations are %v, expected 20 equal ones", elevations)
		}
		if count := strings.Count(output.Stderr, " time "); count != 201 {
			t.Errorf("stderr has %d timestamps, expected 201", count)
		}
	})

	t.Run("bad options are named", func(t *testing.T) {
		for _, arguments := range [][]string{{model, "--step"}, {model, "--steps", "x"}, {model, "--tile", "1"}, {checker, "--rounds", "0"}} {
			if output := runJob(t, 1, nil, arguments...); output.ExitCode != 2 || !strings.Contains(output.Stderr, arguments[1]) {
				t.Errorf("%v: result is %+v, expected exit code 2 and the option's name", arguments, output)
			}
		}
	})

	t.Run("checker output does not depend on timing", func(t *testing.T) {
		expected := runJob(t, 5, nil, checker, "--rounds", "12", "--report-interval", "3")
		actual := runJob(t, 5, nil, checker, "--rounds", "12", "--report-interval", "3", "--pause-ms", "0", "--child")
		if difference := cmp.Diff(expected, actual); difference != "" || expected.ExitCode != 0 {
			t.Errorf("exit code is %d, and the runs differ by:\n%s", expected.ExitCode, difference)
		}
	})

	for fault, message := range map[string]string{"drop": "number 2, expected 1", "duplicate": "number 0, expected 1", "reorder": "number 1, expected 0", "corrupt": "is corrupt"} {
		t.Run("checker finds "+fault, func(t *testing.T) {
			if output := runJob(t, 2, nil, checker, "--inject", fault); output.ExitCode == 0 || !strings.Contains(output.Stderr, message) {
				t.Errorf("result is %+v, expected a failure with %q", output, message)
			}
		})
	}
}
