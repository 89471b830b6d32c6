package batch

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/host/machine"
	"github.com/gang-cluster/gang/internal/host/zone"
	"github.com/gang-cluster/gang/internal/runtime/vm/sandbox"
	"github.com/gang-cluster/gang/internal/storage/jobfs"
	"github.com/gang-cluster/gang/internal/storage/jobfs/transfer"
	"github.com/gang-cluster/gang/internal/storage/joblog"
	"github.com/gang-cluster/gang/internal/storage/sparse"
	"github.com/gang-cluster/gang/internal/storage/store"
)

const (
	jobID       = "j1"
	testTimeout = time.Minute
)

// fixture is a Runner with real zones and sandboxes.
type fixture struct {
	*Runner
	t *testing.T
	// started is closed when the job has been reported as started.
	started chan struct{}
	results chan *gangpb.JobResult
	// commitErr fails the commit. Otherwise it fills in savedLog and outputDirectory.
	commitErr       error
	savedLog        atomic.Pointer[[]*gangpb.LogBatch]
	outputDirectory string
}

func (f *fixture) commit(ctx context.Context, _ *gangpb.Job, output Output, result *gangpb.JobResult) error {
	var changes bytes.Buffer
	var log []*gangpb.LogBatch
	var volumes []sparse.Reader
	if output.Volume != nil {
		volumes = append(volumes, output.Volume)
	}
	directory, err := jobfs.MergeVolumes(ctx, output.Directory, volumes)
	if err != nil {
		return err
	}
	err = errors.Join(f.commitErr, jobfs.ExportChanges(ctx, directory, &changes),
		joblog.ReadImage(ctx, output.Logs, func(batch *gangpb.LogBatch) error { log = append(log, batch); return nil }))
	if err == nil {
		_, err = transfer.ApplyChanges(ctx, &changes, f.outputDirectory)
	}
	if err == nil {
		f.savedLog.Store(&log)
		f.results <- result
	}
	return err
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	t.Parallel()
	if errs := sandbox.CheckSupport(); !machine.IsPrivileged() || len(errs) > 0 {
		t.Skipf("sandboxes need root and kernel support: %v", errs)
	}
	cpus, err := machine.ListCPUs()
	if err != nil {
		t.Fatal(err)
	}
	logger := slog.New(slog.DiscardHandler)
	zones, err := zone.Open(zone.Config{Name: "host", CPUs: cpus, StateDirectory: t.TempDir(), Logger: logger})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(zones.Close)
	f := &fixture{t: t, outputDirectory: t.TempDir(), started: make(chan struct{}), results: make(chan *gangpb.JobResult, 2)}
	blocks, err := store.Open(store.Config{Directory: t.TempDir(), Logger: logger})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = blocks.Close() })
	f.Runner = NewRunner(Config{
		HostName: "host", Directory: t.TempDir(), ScratchDirectory: t.TempDir(), Store: blocks, Zones: zones, GracePeriod: 2 * time.Second, Logger: logger,
		Commit:  f.commit,
		OnStart: func(context.Context, *gangpb.Job, int) { close(f.started) },
		OnEnd:   func(_ context.Context, _ *gangpb.Job, result *gangpb.JobResult) { f.results <- result },
	})
	t.Cleanup(f.Close)
	return f
}

func describeJob(arguments ...string) *gangpb.Job {
	return &gangpb.Job{Id: jobID, Spec: &gangpb.JobSpec{
		Programs:         []*gangpb.Program{{Path: arguments[0], Arguments: arguments}},
		WorkingDirectory: "/job", Environment: []string{"PATH=/usr/bin:/bin"}, MemoryBytesPerRank: 64 << 20,
	}}
}

func (f *fixture) startScript(script string) *gangpb.Job {
	description := describeJob("/bin/sh", "-c", script)
	f.Assign([]*gangpb.Job{description})
	return description
}

func (f *fixture) expectResult(state gangpb.JobState, exitCode int32, reason string) {
	f.t.Helper()
	select {
	case result := <-f.results:
		if result.State != state || result.ExitCode != exitCode || !strings.Contains(result.Reason, reason) {
			f.t.Fatalf("result is %v, expected %v with exit code %d and reason %q", result, state, exitCode, reason)
		}
	case <-time.After(testTimeout):
		f.t.Fatal("the job did not end")
	}
}

func (f *fixture) readOutput(stream gangpb.LogStream) string {
	f.t.Helper()
	var output strings.Builder
	collect := func(batch *gangpb.LogBatch) error {
		for _, record := range batch.Records {
			if record.Stream == stream {
				output.Write(record.Data)
			}
		}
		return nil
	}
	err := f.ReadLogs(f.t.Context(), jobID, false, collect)
	if saved := f.savedLog.Load(); saved != nil {
		output.Reset()
		for _, batch := range *saved {
			err = collect(batch)
		}
	}
	if err != nil {
		f.t.Fatal(err)
	}
	return output.String()
}

func (f *fixture) waitForStdout(text string) {
	f.t.Helper()
	for deadline := time.Now().Add(testTimeout); !strings.Contains(f.readOutput(gangpb.LogStream_LOG_STREAM_STDOUT), text); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("the job did not print %q", text)
		}
	}
}

func TestFinishedJobLeavesItsFilesAndLogOnlyInTheStore(t *testing.T) {
	f := newFixture(t)
	f.startScript("echo result > file; cat file; printf warning >&2")
	f.expectResult(gangpb.JobState_JOB_STATE_SUCCEEDED, 0, "of CPU time")
	f.Close()
	contents, err := os.ReadFile(filepath.Join(f.outputDirectory, "file"))
	if stdout := f.readOutput(gangpb.LogStream_LOG_STREAM_STDOUT); string(contents) != "result\n" || stdout != "result\n" {
		t.Errorf("the file has %q (error: %v) and stdout %q, expected the line result in both", contents, err, stdout)
	}
	if stderr := f.readOutput(gangpb.LogStream_LOG_STREAM_STDERR); stderr != "warning" {
		t.Errorf("stderr is %q, expected the unfinished line warning", stderr)
	}
	if _, err := os.Stat(filepath.Join(f.config.ScratchDirectory, jobID)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the scratch directory remains: %v", err)
	}
	if ids := f.ListJobs(); len(ids) > 0 {
		t.Errorf("the logs of %v remain outside the store", ids)
	}
}

func TestUnsavedJobFailsAndKeepsItsLogUntilItIsRemoved(t *testing.T) {
	f := newFixture(t)
	f.commitErr = errors.New("rejected")
	f.startScript("echo result > file; cat file; printf warning >&2")
	f.expectResult(gangpb.JobState_JOB_STATE_FAILED, 1, "its files could not be saved: rejected")
	f.Close()
	stdout, stderr := f.readOutput(gangpb.LogStream_LOG_STREAM_STDOUT), f.readOutput(gangpb.LogStream_LOG_STREAM_STDERR)
	if stdout != "result\n" || stderr != "warning" {
		t.Errorf("stdout is %q and stderr %q, expected the line result and the unfinished line warning", stdout, stderr)
	}
	if _, err := os.Stat(filepath.Join(f.config.ScratchDirectory, jobID)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the scratch directory remains: %v", err)
	}
	if ids := f.ListJobs(); !slices.Equal(ids, []string{jobID}) {
		t.Errorf("jobs are %v, expected %s", ids, jobID)
	}
	if err := f.Remove(jobID); err != nil {
		t.Fatal(err)
	}
	if err := f.ReadLogs(t.Context(), jobID, false, nil); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("reading a removed log returned %v, expected fs.ErrNotExist", err)
	}
}

func TestRepeatedAssignmentDoesNotRunAJobTwice(t *testing.T) {
	f := newFixture(t)
	description := f.startScript("exit 7")
	f.expectResult(gangpb.JobState_JOB_STATE_FAILED, 7, "exited with code 7")
	f.Assign([]*gangpb.Job{description})
	f.Close()
	if len(f.results) > 0 {
		t.Errorf("the job ended again, with %v", <-f.results)
	}
}

func TestMissingProgramFailsAsInAShell(t *testing.T) {
	f := newFixture(t)
	f.Assign([]*gangpb.Job{describeJob("/bin/nonexistent")})
	f.expectResult(gangpb.JobState_JOB_STATE_FAILED, 127, "/bin/nonexistent")
}

func TestJobRunsAtIdlePriorityAndIsTheFirstOOMVictim(t *testing.T) {
	f := newFixture(t)
	f.startScript("chrt --pid $$ | grep -q SCHED_IDLE && grep -qx 1000 /proc/self/oom_score_adj")
	f.expectResult(gangpb.JobState_JOB_STATE_SUCCEEDED, 0, "")
}

func TestSignalReachesTheProgram(t *testing.T) {
	f := newFixture(t)
	f.startScript("trap 'exit 5' USR1; echo ready; while :; do sleep 1; done")
	f.waitForStdout("ready")
	if f.Signal("other", syscall.SIGKILL) || !f.Signal(jobID, syscall.SIGUSR1) {
		t.Error("Signal does not report which job is on the host")
	}
	f.expectResult(gangpb.JobState_JOB_STATE_FAILED, 5, "")
	f.Signal(jobID, syscall.SIGUSR1) // It must not block after the end.
}

func TestStopRequestSendsSIGTERMAndThenSIGKILL(t *testing.T) {
	f := newFixture(t)
	const script = "trap 'echo terminated' TERM; echo ready; while :; do sleep 1; done"
	f.startScript(script)
	f.waitForStdout("ready")
	stopped := describeJob("/bin/sh", "-c", script)
	stopped.StopRequest = &gangpb.JobResult{State: gangpb.JobState_JOB_STATE_FAILED, ExitCode: 124, Reason: "time limit"}
	f.Assign([]*gangpb.Job{stopped})
	f.expectResult(gangpb.JobState_JOB_STATE_FAILED, 124, "time limit")
	f.waitForStdout("terminated")
}

func TestWithdrawnJobIsKilled(t *testing.T) {
	f := newFixture(t)
	f.startScript("sleep 600")
	select {
	case <-f.started:
	case result := <-f.results:
		t.Fatalf("the job ended with %v before it started", result)
	}
	f.Assign(nil)
	f.expectResult(gangpb.JobState_JOB_STATE_FAILED, 128+int32(syscall.SIGKILL), "killed")
}

func TestRemoveAcceptsOnlyAJobsOwnDirectory(t *testing.T) {
	runner := NewRunner(Config{Directory: filepath.Join(t.TempDir(), "batch")})
	for _, id := range []string{"", ".", "..", "j1/..", "j1/log"} {
		if runner.Remove(id) == nil {
			t.Errorf("Remove accepted job ID %q", id)
		}
	}
}
