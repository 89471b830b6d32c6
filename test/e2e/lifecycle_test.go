package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/testsupport/mpitest"
	tc "github.com/gang-cluster/gang/internal/testsupport/testcluster"
)

// startGatedModel starts the model in a shell that exits only when the gate "exit" is open, so
// that no operation finds the job ended.
func (f *fixture) startGatedModel(flags ...string) (actual, expected execution, g gates) {
	f.t.Helper()
	mpi := mpitest.FindMPICH(f.t)
	examples := getExamples(f.t, mpi)
	w := newModel(examples, 4, 150)
	expected, g = f.startReference(mpi, w), gates(f.t.TempDir())
	w.command = append([]string{"sh", "-c", `"$@" && until [ -e "$0/exit" ]; do sleep 0.1; done`, string(g)}, w.command...)
	actual = f.start(jobName, w, append(flags, "--mount", string(g), "--mount", examples)...)
	f.check(actual.WaitForStdout(f.ctx, "\n"))
	return actual, expected, g
}

func (f *fixture) expectUsedCPUCount(expected int) {
	f.t.Helper()
	f.check(tc.WaitUntil(f.ctx, "the reserved CPUs are released", func() (bool, error) {
		hosts, err := f.ListHosts(f.ctx)
		usedCount := 0
		for _, host := range hosts {
			usedCount += host.Reserved.CPUsUsed
		}
		return usedCount == expected, err
	}))
}

func TestSuspendReleasesHostsAndResumeContinues(t *testing.T) {
	t.Parallel()
	f := newFixture(t, defaultOptions)
	actual, expected, g := f.startGatedModel()
	for range 2 {
		f.waitForState(jobName, "running")
		f.run("suspend", jobName)
		if status := f.waitForState(jobName, "suspended"); status.Checkpoint == nil {
			t.Error("the suspended job has no checkpoint")
		}
		f.expectUsedCPUCount(0)
		f.run("resume", jobName)
	}
	g.open(t, "exit")
	f.expectSameResult(actual, expected)
}

func TestDrainMovesRanksAndCoordinator(t *testing.T) {
	t.Parallel()
	f := newFixture(t, defaultOptions)
	actual, expected, g := f.startGatedModel()
	host := f.waitForState(jobName, "running").Coordinator
	f.run("drain", host)
	tc.Must(f.WaitForStatus(f.ctx, jobName, func(status tc.Status) bool {
		return status.State == "running" && status.Coordinator != host && !slices.ContainsFunc(status.Ranks, func(rank tc.Rank) bool { return rank.Host == host })
	}))(t)
	f.run("undrain", host)
	g.open(t, "exit")
	f.expectSameResult(actual, expected)
}

func TestJobResumesAfterDownAndUp(t *testing.T) {
	t.Parallel()
	f := newFixture(t, defaultOptions)
	actual, expected, g := f.startGatedModel()
	f.run("checkpoint", jobName)
	before := f.waitForState(jobName, "running")
	f.check(f.DownAndCheckLeftovers())
	f.check(f.Revive(f.ctx))
	if after := tc.Must(f.WaitForRestart(f.ctx, jobName, before.Incarnation))(t); after.Checkpoint.ID < before.Checkpoint.ID {
		t.Errorf("checkpoint is %d, expected at least %d", after.Checkpoint.ID, before.Checkpoint.ID)
	}
	g.open(t, "exit")
	f.expectSameResult(actual, expected)
}

func TestDetachedJobKeepsLogsAndFiles(t *testing.T) {
	t.Parallel()
	f := newFixture(t, defaultOptions)
	submission, expected, g := f.startGatedModel("--detach", "--checkpoint-interval", "2s")
	id := strings.TrimSpace(submission.waitForOutput(t))
	tc.Must(f.WaitForStatus(f.ctx, id, func(status tc.Status) bool { return status.Checkpoint != nil && status.Checkpoint.ID >= 2 }))(t)
	status := f.waitForState(id, "running")
	f.check(crashHost(f, status, tc.Rank{Host: status.Coordinator}))
	g.open(t, "exit")
	f.run("wait", id)
	f.check(tc.CompareText(f.run("logs", id), expected.waitForOutput(t)))
	fetched := filepath.Join(t.TempDir(), "fetched")
	f.run("fetch", id, fetched)
	f.check(tc.CompareDirectories(fetched, expected.directory))
}

func TestCutsInInitAndFinalizeAndAfterRanksExit(t *testing.T) {
	forEachImplementation(t, func(t *testing.T, mpi mpitest.Implementation) {
		f, g := newFixture(t, defaultOptions), gates(t.TempDir())
		w := workload{rankCount: 4, command: []string{mpi.Compile(t, "testdata/scenario.c"), "gates", string(g)}}
		actual := f.start(jobName, w, "--mount", string(g))
		for _, phase := range []string{"init", "finalize", "exit"} {
			f.check(actual.WaitForStdout(f.ctx, "before "+phase))
			// Rank 0 waits for the gate. The others are inside the MPI call, or have exited.
			for _, step := range []struct {
				apply operation
				rank  int
			}{{checkpointJob, 0}, {migrateRank, 0}, {migrateRank, 3}, {restartJob, 0}, {checkpointJob, 0}, {crashHost, 2}} {
				status := f.waitForState(jobName, "running")
				if err := step.apply(f, status, status.Ranks[step.rank]); err != nil {
					t.Fatalf("before %s: %v", phase, err)
				}
			}
			g.open(t, phase)
		}
		f.expectSameResult(actual, f.startReference(mpi, w))
	})
}

func TestInterruptCancelsJob(t *testing.T) {
	t.Parallel()
	f := newFixture(t, defaultOptions)
	actual, _, _ := f.startGatedModel()
	f.check(actual.Signal(syscall.SIGINT))
	if result := actual.Wait(); result.ExitCode == 0 {
		t.Errorf("exit code is 0 after SIGINT: %s", result.Stderr)
	}
	f.waitForState(jobName, "canceled")
	f.expectUsedCPUCount(0)
}

func TestAdmissionQueuesOrRefuses(t *testing.T) {
	t.Parallel()
	f := newFixture(t, defaultOptions)
	f.start("first", workload{rankCount: 6, command: []string{"sleep", "1000"}})
	f.waitForState("first", "running")
	w := workload{rankCount: 4, command: []string{"echo", "admitted"}}
	if result := f.start("refused", w, "--no-queue").Wait(); result.ExitCode != 3 || result.Stdout != "" {
		t.Errorf("--no-queue gave %+v, expected exit code 3 and no output", result)
	}
	second := f.start("second", w)
	status := tc.Must(f.WaitForStatus(f.ctx, "second", func(status tc.Status) bool { return strings.Contains(status.Reason, "placeable") }))(t)
	if status.State != "queued" {
		t.Errorf("state is %s, expected queued", status.State)
	}
	f.expectUsedCPUCount(6)
	f.run("cancel", "first")
	f.check(tc.CompareText(second.waitForOutput(t), strings.Repeat("admitted\n", w.rankCount)))
}

// buildWithoutLibrary returns a program whose shared library no longer exists.
func buildWithoutLibrary(t *testing.T, mpi mpitest.Implementation) string {
	t.Helper()
	library := mpi.Compile(t, "testdata/yield.c", "-shared", "-fPIC", "-Wl,-soname,libmissing.so")
	program := mpi.Compile(t, "testdata/scenario.c", "-Wl,--no-as-needed", library)
	tc.MustSucceed(t, os.Remove(library))
	return program
}

func TestBadJobFailsOnceWithItsCause(t *testing.T) {
	forEachImplementation(t, func(t *testing.T, mpi mpitest.Implementation) {
		f, program := newFixture(t, defaultOptions), mpi.Compile(t, "testdata/scenario.c")
		for _, c := range []struct {
			name           string
			command, flags []string
			exitCode       int
			message        string
		}{
			{"missing-program", []string{"./absent"}, nil, 1, "absent"},
			{"missing-library", []string{buildWithoutLibrary(t, mpi)}, nil, 127, "libmissing.so"},
			{"too-many-ranks", []string{program}, []string{"-n", "100"}, 3, "100"},
			{"too-much-memory", []string{program}, []string{"--memory-per-rank", "64GiB"}, 3, "memory"},
			{"abort", []string{program, "abort"}, nil, 17, "rank 1"},
			{"exit", []string{program, "exit"}, nil, 5, "rank 1"},
			{"exit-zero", []string{program, "exit-zero"}, nil, 1, "MPI_Finalize"},
			{"late-exit", []string{program, "late-exit"}, nil, 7, "rank 1"},
			{"segfault", []string{program, "segfault"}, nil, 128 + int(syscall.SIGSEGV), "rank 1"},
			{"allocate", []string{program, "allocate"}, []string{"--memory-per-rank", "128MiB"}, 128 + int(syscall.SIGKILL), "memory"},
			{"message-queue", []string{program, "message-queue"}, []string{"--checkpoint-interval", "2s"}, 1, "message queue"},
		} {
			if c.name == "allocate" && os.Geteuid() != 0 {
				continue // Memory limits need cgroups.
			}
			result := f.start(c.name, workload{rankCount: 3, command: c.command}, c.flags...).Wait()
			t.Logf("%s: exit code %d: %s", c.name, result.ExitCode, result.Stderr)
			if result.ExitCode != c.exitCode || !strings.Contains(result.Stderr, c.message) {
				t.Errorf("%s: exit code %d, expected %d and a message with %q", c.name, result.ExitCode, c.exitCode, c.message)
			}
			if hasRun := len(c.command) > 1; hasRun && result.Stdout != "last line before the failure\n" {
				t.Errorf("%s: stdout is %q, expected the failing rank's last line", c.name, result.Stdout)
			}
		}
		if restarts := f.listEvents("", gangpb.EventJobRestarted); len(restarts) > 0 {
			t.Errorf("a job that failed on its own was restarted: %+v", restarts)
		}
		f.expectUsedCPUCount(0)
	})
}

func TestRootRunsProgramFromPrivateDirectoryOfUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	t.Parallel()
	const userID = 54321
	f, home := newFixture(t, defaultOptions), t.TempDir()
	program := filepath.Join(home, "program")
	f.check(os.WriteFile(program, []byte("#!/bin/sh\necho started\n"), 0o755))
	f.check(errors.Join(os.Chown(home, userID, userID), os.Chmod(home, 0o700)))
	f.check(tc.CompareText(f.start(jobName, workload{rankCount: 1, command: []string{program}}).waitForOutput(t), "started\n"))
}
